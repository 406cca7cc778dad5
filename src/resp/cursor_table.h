#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace tercet::resp {

// SCAN's cursors. Clients parse one as a number, some as a double, so it can't hold a key: it holds a shard and the
// name of a remembered place. Nothing is known of a walk whose cursor has been forgotten, so that starts again and
// takes in every shard. If it is forgotten once more, it only starts its shard again. Keys repeat, and none is skipped.
class CursorTable {
 public:
  struct Place {
    ShardId shard = 0;
    std::string from;              // The first key not yet seen.
    std::optional<Instant> began;  // Empty for a walk that takes in every shard, in their order.
    std::vector<bool> done;        // By shard. Only with `began`.
    // With nothing left to list: since when an owner to which the walk leaves shards has not answered.
    std::optional<Instant> in_doubt_since;
  };

  // `seed` keeps another process's cursors from being taken for ours.
  explicit CursorTable(uint64_t seed);

  Place Find(uint64_t cursor, Instant now) const;
  // Returns the cursor that follows `previous`. When full, forgets the oldest.
  uint64_t Save(Place place, uint64_t previous);

 private:
  struct Saved {
    uint64_t cursor = 0;
    Place place;
    uint64_t previous = 0;
  };

  std::map<uint64_t, Saved> saved_;  // By name.
  uint64_t next_name_;
};

}  // namespace tercet::resp
