#pragma once

#include "control/placement/round.h"

namespace tercet::control {

// One pass towards one standby for each owner, and one owner for each standby. Requires: the round is a draft.
//
// A batch is the shards that have one owner and one standby. A batch joins larger ones of its owner, and a node that
// stands by for too much passes a batch on. An owner keeps a second batch if some of its shards can't have the standby
// of the first, which would take the zone of their only voting backup.
//
// The moves end: each of the first kind leaves fewer batches, and each of the second splits none and evens the load.
void GatherStandbys(Round& round);

}  // namespace tercet::control
