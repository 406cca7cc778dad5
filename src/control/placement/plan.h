#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control/placement/round.h"

namespace tercet::control {

// The owner and the standby that each shard is to end up with.
//
// It is worked out whole on a copy of the model, drains included, before anything moves. There a shard may pass through
// several hands at no cost, and those that change anyway are moved first. In the cluster it then changes once.
//
// Holders are left out: a shard changes one at a time in any case, as fast as files are copied.
class Plan {
 public:
  Plan() = default;
  // Shards that are not ready stay where they are. `weights` gives each shard's load on its owner, with a mean of
  // about 1. Empty: all are alike.
  //
  // The work is bounded, so a huge change takes several plans. Once one is empty with every shard settled, so is the
  // next, until the nodes or the weights change.
  Plan(const ClusterModel& model, std::vector<Readiness> readiness, const std::vector<double>& weights);

  // Of the model that it suits.
  uint64_t version() const { return version_; }
  // The members of each shard that is to change.
  const std::map<ShardId, std::vector<Process>>& goals() const { return goals_; }
  // The shard's placement with those members. Empty if it has no goal, has reached it, or no longer can.
  std::optional<Placement> Step(const ClusterModel& model, ShardId shard) const;
  void Drop(ShardId shard) { goals_.erase(shard); }

 private:
  uint64_t version_ = 0;
  std::map<ShardId, std::vector<Process>> goals_;
};

// Whether a write node that is being removed is a member.
bool AwaitsDrain(const ClusterModel& model, const Placement& placement);

}  // namespace tercet::control
