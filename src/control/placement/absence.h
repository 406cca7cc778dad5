#pragma once

// A holder that is down most often returns with its files, and copying them takes longer than a reboot. So each shard
// that is safe without it waits for a while. A backup keeps its place meanwhile. Hand-offs need a merger, so a merge
// node gets a substitute, which defers the old files. See journal/reboots.md.

#include "control/placement/cluster_model.h"

namespace tercet::control {

// Whether all the other holders in `placement` work and have every file, on two machines, and in two zones if the
// holders span two. It is also false if a node needs the shard to be fully copied before it can delete its files.
bool CanWaitFor(const ClusterModel& model, ShardId shard, const Placement& placement, NodeId absent);

// The merge node whose return would spare the shard's merger the copying of the old files, if the shard can wait for
// it.
const Worker* AwaitedMerger(const ClusterModel& model, ShardId shard);
bool IsAwaitedMerger(const ClusterModel& model, NodeId node);  // By any shard.
// A new leader can't name that node until the shard's owner has reported. Meanwhile this says whether a wait may go on.
bool MayStillAwaitMerger(const ClusterModel& model, ShardId shard);

}  // namespace tercet::control
