#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace tercet::gateway {

// What a library's next connection has in common with its last. Each part is a hash, or zero if it is not known.
struct Sender {
  uint64_t host = 0;
  uint64_t user = 0;
  uint64_t program = 0;  // As in FarEnd.
  uint64_t image = 0;    // As in FoundImage.

  auto operator<=>(const Sender&) const = default;
};

// A transaction that a connection has begun.
struct Unfinished {
  std::optional<Slot> watched_slot;
  uint64_t watched_keys = 0;       // A hash of them all.
  std::optional<Slot> multi_slot;  // If a MULTI is open. It is kSlotCount until that names a key.
};

// What a connection's sender must be kept from, should the connection end badly.
struct Remains {
  Sender sender;
  int64_t opened_ns = 0;  // By the clock that all processes of the machine share.
  std::vector<Slot> written;
  Unfinished unfinished;
  bool has_written = false;  // Ever, or has tried to.
  bool pipelines = false;    // Its last input may have been a piece of a longer call.
  bool warned = false;       // Its program has learnt that an earlier connection's transaction is over.
  bool write_warned =
      false;  // It has learnt so only of a MULTI, by a plain write's refusal. It may still trust a watch.
};

}  // namespace tercet::gateway
