#pragma once

#include <boost/container/small_vector.hpp>

#include "control/placement/cluster_model.h"

namespace tercet::control {

using Partners = boost::container::small_vector<NodeId, 8>;

// The nodes that a duty ties a node to.
Partners PartnersOf(const Placement& placement, Duty duty);

// What one more shard with these partners adds to the node's ties: 1 for each new peer, and the less for an old one the
// more shards they have in common. So shards gather where their like are. `own` is 1 for a shard that it has already.
double TieCost(const Worker& node, Duty duty, const Partners& partners, uint32_t own = 0);

}  // namespace tercet::control
