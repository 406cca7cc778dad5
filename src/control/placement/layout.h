#pragma once

#include "control/placement/fleet.h"

namespace tercet::control {

// Gives every shard of a new cluster its first placement, in balance. Each node gets whole ranges of shards, so it has
// few peers whatever the size of the cluster. Shards that an earlier leader has placed stay as they are.
void LayOut(Fleet& fleet);

}  // namespace tercet::control
