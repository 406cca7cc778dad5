#pragma once

// While no controller leads, a node that has taken a shard over tells the others itself, and each amends its own map.

#include <string_view>
#include <vector>

#include "cluster/cluster_map.h"
#include "cluster/report.h"

namespace tercet {

// These epochs are active, though etcd may not say so.
struct EpochAnnouncement {
  static constexpr std::string_view kName = "control.enactment";

  NodeInfo owner;
  std::vector<KnownEpoch> epochs;
};

// Of an owner's `reports`, the proposals that may serve with no controller's word. None of them is a salvage's.
std::vector<KnownEpoch> ReadyToEnact(const ClusterMap& map, const std::vector<ShardReport>& reports);
// Does to the map what a leader would. Returns the shards that changed.
std::vector<ShardId> Enact(const EpochAnnouncement& epoch_announcement, ClusterMap& map);

}  // namespace tercet
