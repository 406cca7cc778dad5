#pragma once

#include <functional>

#include "control/placement/cluster_model.h"

namespace tercet::control {

// Drafts a first placement for every shard of a new cluster. Each node gets a few ranges of shards, so it has few peers
// whatever the size of the cluster. Shards that an earlier leader has placed stay as they are.
void LayOut(ClusterModel& model);
// Makes one round of moves among the drafts. Returns false once they are in balance, which can take a hundred rounds.
bool RefineLayout(ClusterModel& model, const std::function<bool(ShardId)>& is_draft);

}  // namespace tercet::control
