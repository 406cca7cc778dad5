#pragma once

#include <vector>

#include "control/placement/plan.h"

namespace tercet::control {

// Moves shards in `model` and returns them: owners and standbys as `plan` says, and holders towards shares that follow
// capacity, distinct zones, and few peers. No node is given more files than it can take in at once, so call it again as
// shards settle and the brake lets go. It drops the goals that it has dealt with.
std::vector<ShardId> Balance(ClusterModel& model, Plan& plan, std::vector<Readiness> readiness, const Brake& brake);

// With a new plan and no brake. Once it returns nothing with every shard settled, it does so until the nodes or the
// weights change.
std::vector<ShardId> Balance(ClusterModel& model, std::vector<Readiness> readiness,
                             const std::vector<double>& weights = {});

}  // namespace tercet::control
