#pragma once

// What the leader says to an operator who asks for a change.

#include <string>
#include <vector>

#include "control/status/status_input.h"

namespace tercet::control {

// What a draining node still does or keeps. Empty once it can be switched off.
std::string DrainProgress(const StatusInput& status_input, const Node& node);
// The same for one that is down or can't work, and so can't say. Empty once every shard is on two other machines.
std::string StillNeeded(const StatusInput& status_input, const NodeInfo& node);
// Whether every shard serves and has no epoch in doubt. Until then even a node that keeps nothing may have to say so,
// about an epoch that etcd has forgotten or a proposal that was replaced.
bool AllSettled(const StatusInput& status_input);

// What a shard that can't go on is waiting for, in plain words. Empty if it is not stuck.
std::string StuckOn(const StatusInput& status_input, ShardId id);

// Such as "0-255".
std::string SlotsOf(const StatusInput& status_input, ShardId id);

}  // namespace tercet::control
