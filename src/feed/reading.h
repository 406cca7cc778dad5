#pragma once

#include "feed/source.h"
#include "feed/xread.h"
#include "resp/commands/permit.h"

namespace tercet::feed {

// The outcome of one look at the archive for an XREAD.
struct Reading {
  std::optional<resp::Reply> reply;  // Empty if no stream has an entry yet.
  // For the next look, if there is no reply. It starts after what the user may not see, and has the present as an id.
  Xread rest;
  bool more = false;  // It stopped to give others a turn, and not at the archive's end.
};

// Blocks. The streams share `most_bytes`, and each may go over its share by one entry.
Result<Reading> Read(const Source& source, Xread xread, const resp::Permit& permit, resp::Protocol protocol,
                     size_t most_bytes);

// Fills the cache with about `bytes` of what a reader that is behind will need next. Blocks.
void ReadAhead(const Source& source, const Xread& xread, size_t bytes);

}  // namespace tercet::feed
