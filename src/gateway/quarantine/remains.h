#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "gateway/quarantine/mark.h"

namespace tercet::gateway {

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
  int64_t opened_ns = 0;      // By the clock that all processes of the machine share.
  std::vector<Slot> written;  // They count whole, unless there is a Trail.
  Unfinished unfinished;
  bool has_written = false;  // This, `warned` and `write_warned` stand for a ConnectionTracker::Knowledge.
  bool pipelines = false;    // Its last input may have been a piece of a longer call.
  bool warned = false;
  bool write_warned = false;
  std::vector<KeyHash> written_keys;  // Only release 0.6.0 uses it.
  std::string name;                   // The sender, for operators.
};

// All else that a ConnectionTracker knows, for another thread or process to go on with. Times are by the same clock.
struct Trail {
  struct Age {
    uint64_t marks = 0;  // So many had been answered by then.
    Duration at{};
  };
  struct Refusals {
    Duration first{};
    Duration last{};
  };

  std::string marks;  // These five, `refusals` and `unsent` are its RecentWrites.
  std::vector<Age> ages;
  std::vector<Slot> guarded_slots;
  std::vector<Slot> versioned_slots;
  Duration slots_at{};
  uint64_t user = 0;
  bool many_users = false;
  bool local = false;
  bool read_all = false;
  uint64_t carried_bytes = 0;  // Of the stream's unconsumed input, which it has seen.
  uint64_t piece_bytes = 0;
  Duration call_began_at{};
  Duration cancels_until{};
  Duration moved_at{};
  Duration input_at{};
  Duration pause_ended_at{};
  Duration attempt_began_at{};
  uint64_t admitted = 0;
  uint64_t refused = 0;
  bool first_call = false;
  Duration first_call_until{};
  std::optional<Refusals> refusals;
  uint64_t unsent = 0;
  uint64_t surplus_bytes = 0;
  uint64_t repeated = 0;
  Duration unrefused_at{};
};

}  // namespace tercet::gateway
