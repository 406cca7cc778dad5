#pragma once

// What the leader says to an operator who asks for a change.

#include <string>
#include <vector>

#include "control/view/outlook.h"

namespace tercet::control {

// Fails with kInvalid if the nodes that would remain could not keep the promises.
Result<> CheckRemoval(const Outlook& outlook, const Node& node);
// What a draining node still does or keeps. Empty once it can be switched off.
std::string DrainProgress(const Outlook& outlook, const Node& node);
// The same for one that is down, and so can't say what it keeps. Empty once every shard is on two other machines.
std::string StillNeeded(const Outlook& outlook, const Node& node);

// What a shard that can't go on is waiting for, in plain words. Empty if it is not stuck.
std::string StuckOn(const Outlook& outlook, ShardId id);

// Such as "0-255".
std::string SlotsOf(const Outlook& outlook, ShardId id);

}  // namespace tercet::control
