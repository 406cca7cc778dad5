#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/placement/cluster_model.h"

namespace tercet::control {

struct RepairNeeds {
  // A new epoch is due whatever the placement, so its owner must be in touch with the controller.
  bool new_epoch = false;
  std::vector<Process> to_seal;    // The active epoch's members, which the owner should be able to reach.
  std::vector<Process> to_hear;    // The epoch can't open unless its owner reaches all of these.
  std::optional<Placement> start;  // What to change, in place of the fleet's placement.
};

// The least change that suits the shard's placement in `model` to the condition of the nodes: the same placement if it
// needs none. Empty if no placement is possible.
std::optional<Placement> Repair(const ClusterModel& model, ShardId shard, const RepairNeeds& needs = {});

// `wanted`, changed so that every member of it is a process that the leader has heard. Empty if no such log is
// possible.
//
// An etcd that has gone backward lists processes that are long dead, and whose disks may have been replaced since. Such
// a member could never vouch, so the epoch would begin with its one loss already spent. A witness stays: it usually
// can vouch, and one that can't counts as none.
std::optional<Placement> WithHeardParties(const ClusterModel& model, ShardId shard, Placement wanted);

// Why no shard can be placed, in plain words. Empty if they can.
std::string WhyUnplaceable(const ClusterModel& model);

}  // namespace tercet::control
