#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"

namespace tercet::gateway {

using KeyHash = uint32_t;  // Never zero.

// What a library's next connection has in common with its last. Each part is a hash, or zero if it is not known.
struct Sender {
  uint64_t host = 0;
  uint64_t user = 0;
  uint64_t program = 0;  // As in FarEnd.
  uint64_t image = 0;    // Only release 0.5.0 uses it.

  auto operator<=>(const Sender&) const = default;
};

// A transaction that a connection has begun.
struct Unfinished {
  std::optional<Slot> watched_slot;
  uint64_t watched_keys = 0;       // Only release 0.5.0 uses it.
  std::optional<Slot> multi_slot;  // If a MULTI is open. It is kSlotCount until that names a key.
  std::vector<KeyHash> watched;    // If there are none, any key of the slot may be.
};

// What a connection's sender must be kept from, should the connection end badly.
struct Remains {
  Sender sender;
  int64_t opened_ns = 0;  // By the clock that all processes of the machine share.
  std::vector<Slot> written;
  Unfinished unfinished;
  bool has_written = false;  // This, `warned` and `write_warned` stand for a ConnectionTracker::Knowledge.
  bool pipelines = false;    // Its last input may have been a piece of a longer call.
  bool warned = false;
  bool write_warned = false;
  std::vector<KeyHash> written_keys;  // One for each of `written`. If there are none, those slots count whole.
  std::string name;                   // The sender, for operators.
};

}  // namespace tercet::gateway
