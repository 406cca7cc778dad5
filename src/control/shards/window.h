#pragma once

#include <map>

#include "base/ids.h"
#include "base/units.h"
#include "peer/process.h"

namespace tercet::control {

// Bounds the epoch changes that each owner has under way. Thousands at once would keep its nodes too busy to be heard,
// and each node that seems down sets off thousands more.
class Window {
 public:
  // Returns whether the shard's next change may begin at `owner`, and then counts it.
  bool Admit(ShardId shard, NodeId owner, Instant now) {
    Leave(shard);
    Changes& changes = by_owner_[owner];
    if (changes.size() >= kMostChanges && now >= swept_at_[owner] + kLongestChange / 4) {
      swept_at_[owner] = now;
      std::erase_if(changes, [now](const auto& change) { return now - change.second > kLongestChange; });
    }
    if (changes.size() >= kMostChanges) return false;
    changes[shard] = now;
    owners_[shard] = owner;
    return true;
  }

  // The shard serves, or waits for something other than its turn.
  void Leave(ShardId shard) {
    if (const auto owner = owners_.extract(shard)) by_owner_[owner.mapped()].erase(shard);
  }

 private:
  using Changes = std::map<ShardId, Instant>;
  static constexpr size_t kMostChanges = 512;
  static constexpr Duration kLongestChange = 4s;  // One that takes longer must not hold the others up.

  std::map<NodeId, Changes> by_owner_;
  std::map<NodeId, Instant> swept_at_;
  std::map<ShardId, NodeId> owners_;
};

}  // namespace tercet::control
