#pragma once

#include <string>

#include "base/settings.h"
#include "cluster/cluster_map.h"

namespace tercet::cli {

// Lowers the budgets that the operator has not set, so that a node of this role fits into `limit` bytes. Returns a
// warning for the log if it lowered any, or if the node does not fit all the same.
std::string FitToMemory(Settings& settings, Role role, uint64_t limit);

// What is then left for requests, replies and backlogs, as a share of their usual limits.
uint64_t PerMilleOfLimits(const Settings& settings, Role role, uint64_t limit);

}  // namespace tercet::cli
