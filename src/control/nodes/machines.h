#pragma once

#include <optional>

#include "control/nodes/detector.h"
#include "control/nodes/roster.h"

namespace tercet::control {

// Decides the machine of a node that was not given one, and so offers its host name and the id of its kernel. A host
// name alone would make each container a machine. A kernel's id alone would make a new machine of each reboot, beside
// the nodes of the same host that have yet to return. So the machine is, in this order:
//  1. that of the listed nodes on the same kernel;
//  2. the one that the node was on before, if other nodes are listed there and none of them runs;
//  3. the one that it offers.
// Returns the reply that corrects the node, if it needs one.
std::optional<CheckInReply> CorrectMachine(const Roster& roster, const Detector& detector, const CheckIn& check_in);

}  // namespace tercet::control
