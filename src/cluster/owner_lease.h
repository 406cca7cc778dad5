#pragma once

// A salvage that accepts a loss may go without an owner that still runs, cut off with another member of its log. The
// lease makes that owner stop first. No other change of epoch waits for it, or rests on it. See docs/control.md.

#include <algorithm>
#include <optional>
#include <vector>

#include "base/hash.h"
#include "cluster/placement.h"
#include "cluster/safety_times.h"
#include "runtime/runtime.h"

namespace tercet {

// For each shard, the highest epoch number that a salvage has given up. They only ever rise.
struct EpochFloors {
  std::vector<uint64_t> by_shard;  // Ends with the last that is not zero.

  uint64_t Of(ShardId shard) const { return shard < by_shard.size() ? by_shard[shard] : 0; }
  void Raise(ShardId shard, uint64_t number) {
    if (number <= Of(shard)) return;
    by_shard.resize(std::max<size_t>(by_shard.size(), shard + 1));
    by_shard[shard] = number;
  }
  void Merge(const EpochFloors& other) {
    for (ShardId shard = 0; shard < other.by_shard.size(); ++shard) Raise(shard, other.by_shard[shard]);
  }
  // Names this state of them. Zero if there are none.
  uint64_t Stamp() const {
    const std::string_view bytes(reinterpret_cast<const char*>(by_shard.data()), by_shard.size() * sizeof(uint64_t));
    return by_shard.empty() ? 0 : Hash(bytes);
  }
};

// A controller's renewal. It never covers an epoch that the controller's marks give up.
struct LeaseGrant {
  uint64_t stamp = 0;  // Of those marks.
  EpochFloors marks;   // Left out if the node has said that it has them.
};

// When a node asked, by both of its clocks.
struct AskedAt {
  Instant boot;
  Duration wall{};

  static AskedAt Now(Runtime& runtime) { return {runtime.Now(), runtime.WallClock()}; }
  // A paused virtual machine's boot clock may stand still, so the larger age counts.
  Duration Age(Runtime& runtime) const { return std::max<Duration>(runtime.Now() - boot, runtime.WallClock() - wall); }
};

// What a node holds. LeaseKeeper keeps it current.
struct OwnerLease {
  bool binds = false;  // Only write nodes need one, and only from version 3 on.
  std::optional<AskedAt> renewed;
  EpochFloors marks;
  // It has run out, or would before a new write had committed. This reads no clock, and safety does not rest on it.
  bool ending = false;

  // Requires: binds.
  Duration Left(Runtime& runtime) const {
    return renewed ? std::max<Duration>(kOwnerLease - renewed->Age(runtime), 0s) : 0s;
  }
  // Whether the owner of this epoch may commit a record or confirm a read now.
  bool Covers(Runtime& runtime, ShardId shard, Epoch epoch) const { return Includes(shard, epoch) && Lasts(runtime); }
  // The two halves of that.
  bool Includes(ShardId shard, Epoch epoch) const { return !binds || epoch.number > marks.Of(shard); }
  bool Lasts(Runtime& runtime) const { return !binds || Left(runtime) > 0s; }
};

inline Error LeaseRanOut() {
  return {
      Code::kUnavailable,
      "the owner's lease has run out, as it reaches neither a leading controller nor a majority of the controllers; "
      "it serves again as soon as it does"};
}

}  // namespace tercet
