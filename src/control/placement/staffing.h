#pragma once

#include <optional>

#include "control/placement/cluster_model.h"

namespace tercet::control {

// The placement under `owner` that keeps as much of `old` as the fleet's condition allows and fills the gaps. It has
// the epoch of `old`, which may be blank. Empty if the log can't have a second machine, or a second zone
// that it needs.
std::optional<Placement> Staff(const ClusterModel& model, ShardId shard, const Placement& old, const Worker& owner);

// Whether `member` is in the zone of the only backup that could vote under `owner`.
bool DisplacesVoter(const Placement& placement, const Process& owner, const Process& member);
inline bool DisplacesVoter(const Placement& placement, const Process& member) {
  return DisplacesVoter(placement, placement.owner(), member);
}

// How much `holder` would have in common with the merger and the backups, in place of `replaced`. It is 0 in a zone of
// its own, and the most on the machine of another.
int Crowding(const Placement& placement, const Process& replaced, const Process& holder);

}  // namespace tercet::control
