#pragma once

#include "control/health/chart.h"

namespace tercet::control {

// Finds out whether the node can work at all: its disk may be full, hung or failing, or its address wrong. Such a node
// loses its duties at once, with none of the restraint of relief.h. `choked` is as in Detector.
void CheckAbility(const Patient& patient, Duration usual_disk_wait, bool choked, Instant now);

}  // namespace tercet::control
