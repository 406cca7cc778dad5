#pragma once

#include <string_view>

#include "base/units.h"
#include "store/ceiling.h"
#include "store/query.h"

namespace tercet {

// From an owner that is still replaying its log, to a backup: answer this at `position` or later.
struct ReadForOwner {
  static constexpr std::string_view kName = "backup.read";
  using Reply = Answer;
  ShardId shard = 0;
  Query query;
  LogIndex position = 0;
};

// Likewise: bound the versions in your top, once that has applied `position`.
struct LendCeiling {
  static constexpr std::string_view kName = "backup.lend_ceiling";
  struct Reply {
    Ceiling ceiling;
    LogIndex floor = 0;  // It says nothing of the records up to here.
  };
  ShardId shard = 0;
  LogIndex position = 0;
};

// From a shard's next owner to its present one: hand the top over, so that there is little log to copy and replay.
struct ShortenLog {
  static constexpr std::string_view kName = "write.shorten_log";
  static constexpr Duration kLongest = 1s;  // Then the move goes ahead all the same.
  struct Reply {};
  ShardId shard = 0;
};

// Write node to holder. The reply is how many more bytes of writes it can take before its disk counts as full.
struct AskRoom {
  static constexpr std::string_view kName = "write.ask_room";
  bool refusing = false;  // It has just told a client that the holders' disks are full.
  struct Reply {
    uint64_t spare_bytes = 0;
  };
};

}  // namespace tercet
