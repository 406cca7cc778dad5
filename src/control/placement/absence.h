#pragma once

// A backup that is down most often returns with its files, and copying them takes longer than a reboot. So it keeps its
// place for a while in each shard that is safe without it. See journal/reboots.md.

#include "control/placement/cluster_model.h"

namespace tercet::control {

// Whether all the other holders in `placement` work and have every file, on two machines, and in two zones if the
// holders span two. It is also false if a node needs the shard to be fully copied before it can delete its files.
bool CanWaitFor(const ClusterModel& model, ShardId shard, const Placement& placement, NodeId absent);

}  // namespace tercet::control
