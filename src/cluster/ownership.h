#pragma once

#include "cluster/cluster_map.h"

namespace tercet {

// Whether the map gives the shard to another node, and no change of owner is under way.
inline bool OwnedElsewhere(const ClusterMap& map, ShardId shard, NodeId self) {
  const ShardEntry& entry = map.shards[shard];
  if (!entry.active || entry.active->owner().node == self) return false;
  return !entry.proposal || entry.proposal->next.owner() == entry.active->owner();
}

}  // namespace tercet
