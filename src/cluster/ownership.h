#pragma once

#include "cluster/cluster_map.h"

namespace tercet {

// Whether the map gives the shard to another node, and no change of owner is under way. With no leader, one that
// does not concern this node may never end.
inline bool OwnedElsewhere(const ClusterMap& map, ShardId shard, NodeId self) {
  const ShardEntry& entry = map.shards[shard];
  if (!entry.active || entry.active->owner().node == self) return false;
  if (!entry.proposal || entry.proposal->next.owner() == entry.active->owner()) return true;
  return map.control == ControlState::kDown && entry.proposal->next.owner().node != self;
}

}  // namespace tercet
