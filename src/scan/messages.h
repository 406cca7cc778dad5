#pragma once

// What a scan's coordinator asks of the owners, in this order. Each owner gets one message for all its shards.

#include "base/units.h"
#include "store/query.h"

namespace tercet::scan {

// A linearizable read of one shard, for a node that does not own it.
struct ReadShard {
  static constexpr std::string_view kName = "scan.ReadShard";
  using Reply = Answer;

  ShardId shard = 0;
  Query query;
};

// Which keys lie at the start of a range. The answer only sizes the range that is pinned: no safety rests on it.
struct Survey {
  static constexpr std::string_view kName = "scan.Survey";
  struct Part {
    ShardId shard = 0;
    std::optional<std::string> after;
  };
  struct Key {
    std::string key;
    uint64_t value_bytes = 0;
  };
  struct Reply {
    std::vector<std::vector<Key>> parts;
  };

  KeyRange range;
  bool reverse = false;
  uint32_t limit = 0;  // For each part.
  std::vector<Part> parts;
};

// Take snapshots, and watch for writes that land in their range.
struct Pin {
  static constexpr std::string_view kName = "scan.Pin";
  struct Reply {
    // Names these very snapshots. A late copy of the request may pin others, which must not pass for them.
    uint64_t ticket = 0;
  };

  uint64_t attempt = 0;  // Random.
  std::vector<ShardId> shards;
  Query query;
  Duration keep_for{};
  Duration hold_for{};    // Zero for no hold.
  uint32_t refusals = 0;  // Of this scan's earlier holds. They give it priority.
};

// Sent once every owner has pinned. Ends the hold, and succeeds only if every epoch still stands.
struct Check {
  static constexpr std::string_view kName = "scan.Check";
  struct Reply {
    bool written = false;  // A write landed in the range after its shard was pinned.
  };

  uint64_t attempt = 0;
  uint64_t ticket = 0;
};

// Read the snapshots, merge them, and let them go.
struct Fetch {
  static constexpr std::string_view kName = "scan.Fetch";
  struct Reply {
    std::vector<Row> rows;
  };

  uint64_t attempt = 0;
  uint64_t ticket = 0;
};

// The attempt has failed. Only saves the wait for its hold and snapshots to expire.
struct Release {
  static constexpr std::string_view kName = "scan.Release";

  uint64_t attempt = 0;
};

}  // namespace tercet::scan
