#pragma once

#include <optional>
#include <vector>

#include "cluster/cluster_map.h"
#include "scan/messages.h"

namespace tercet::scan {

// A node that a scan asks, and what about.
struct Party {
  NodeId node{};
  std::vector<ShardId> shards;
  std::vector<Piece> pieces;
  uint64_t ticket = 0;
  bool pinned = false;
  uint64_t fetches = 0;
  Holdings holdings;
  std::vector<ShardId> without;   // It has cut these, but another node's cut counts.
  std::vector<ShardEpoch> ended;  // It is to vouch for these.
};

// Adds the node if it is new. Requires: `parties` are sorted by node.
Party& PartyOf(std::vector<Party>& parties, NodeId node);

// Decides from the owners' holdings whose cut counts for each shard, and sets the others' `without`. Fails if a shard
// is with none. Any choice is safe, since each cut that counts is checked, and the latest epoch's is likeliest to pass.
Result<> ChooseOwners(std::vector<Party>& owners, const ClusterMap& map);

}  // namespace tercet::scan
