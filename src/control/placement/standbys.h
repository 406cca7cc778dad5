#pragma once

#include "control/placement/round.h"

namespace tercet::control {

// One pass towards one standby for each owner, and one owner for each standby. Requires: the round is a draft.
//
// A batch is the shards that have one owner and one standby. A shard joins a batch of its owner that is no smaller than
// its own, and a node that stands by for too much passes a whole batch on. A shard stays behind where the standby
// would take the zone of its only voting backup.
//
// The moves end: each of the first kind makes batches larger, and each of the second splits none and evens the load.
void GatherStandbys(Round& round);

}  // namespace tercet::control
