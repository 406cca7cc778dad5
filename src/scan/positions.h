#pragma once

#include <vector>

#include "cluster/cluster_map.h"
#include "peer/peers.h"

namespace tercet::scan {

// One attempt to learn where the logs of all shards stood at one instant. It is a cut over all keys that reads none, so
// commits wait for one round trip to the slowest owner.
void CutPositions(Runtime& runtime, Peers& peers, const ClusterMap& map,
                  Callback<Result<std::vector<CommitPoint>>> done);

}  // namespace tercet::scan
