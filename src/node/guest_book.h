#pragma once

#include <deque>
#include <string>
#include <vector>

#include "cluster/gateway_note.h"

namespace tercet {

// The latest notes that gateways have left at a node.
class GuestBook {
 public:
  static constexpr size_t kMostNotes = 256;
  // So that one machine can't push out the others.
  static constexpr size_t kMostOfOneHost = 16;
  // A gateway that has died is listed for this long.
  static constexpr Duration kKeptFor = 10min;

  // Returns the answer. The note is kept only if the host is `known` by a login, or is listed already.
  std::string Take(const std::string& host, bool known, std::string_view text, uint64_t cluster_id, Instant now);
  std::vector<GatewayNote> Notes(Instant now) const;

 private:
  struct Entry {
    GatewayNote note;
    Instant at;
  };

  std::deque<Entry> entries_;  // Oldest first.
};

}  // namespace tercet
