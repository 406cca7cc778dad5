#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/units.h"

namespace tercet::resp {

inline constexpr std::string_view kInvalidCursor = "ERR invalid cursor";
inline constexpr std::string_view kLostWalk =
    "ERR this walk would never end, as its cursors are unknown here time after time: send all of its pages to the same "
    "gateway or node, and keep fewer walks open";

// SCAN's cursors. Clients parse one as a number, some as a double, so it can't hold a key: it holds a shard's first
// slot and the name of a remembered key. A cursor that has been forgotten starts that slot's shard again, however many
// shards there are by then. Keys repeat, and none is skipped.
class CursorTable {
 public:
  struct Place {
    ShardId shard = 0;
    std::string from;  // The first key not yet seen.
  };

  // `seed` keeps another process's cursors from being taken for ours.
  explicit CursorTable(uint64_t seed);

  // Returns nothing if the walk has had to start this shard again twice already, and this process has made a walk do so
  // before. So a walk that only meets reloads goes on.
  std::optional<Place> Find(uint64_t cursor, size_t shards) const;
  // Returns the cursor that follows `previous`. When full, forgets the oldest.
  uint64_t Save(Place place, uint64_t previous, size_t shards);

 private:
  struct Saved {
    uint64_t cursor = 0;
    Place place;
    uint64_t previous = 0;
  };

  const Saved* Recall(uint64_t cursor) const;
  void Forget(uint64_t cursor);

  std::map<uint64_t, Saved> saved_;  // By name.
  std::set<ShardId> started_again_;
  size_t bytes_ = 0;
  uint64_t next_name_;
};

}  // namespace tercet::resp
