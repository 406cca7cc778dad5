#pragma once

#include <string>
#include <vector>

#include "control/status/node_row.h"
#include "control/status/shard_tally.h"
#include "control/status/status_input.h"

namespace tercet::control {

// Each reason in plain words. The cluster is healthy exactly if there is none.
std::vector<std::string> WhyNotHealthy(const StatusInput& status_input, const ShardTally& tally,
                                       const std::vector<NodeRow>& rows);

}  // namespace tercet::control
