#pragma once

#include <vector>

#include "control/placement/round.h"

namespace tercet::control {

// Moves shards in `model` towards a spread of each duty that follows capacity, holders in distinct zones, and few peers
// for each node, and returns them. Each changes in one duty, and no node is given more than it can take in at once, so
// call it again as shards settle and the brake lets go. Once it returns nothing with every shard settled, it does so
// until the fleet or the weights change.
//
// `weights` gives each shard's load on its owner, with a mean of about 1. Empty: all are alike.
std::vector<ShardId> Balance(ClusterModel& model, std::vector<Readiness> readiness, const std::vector<double>& weights,
                             const Brake& brake);

}  // namespace tercet::control
