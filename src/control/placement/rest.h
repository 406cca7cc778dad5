#pragma once

// Whether the cluster can do without a node. A drain begins, goes on and ends only while it can.

#include <map>
#include <vector>

#include "base/result.h"
#include "control/placement/cluster_model.h"

namespace tercet::control {

// The nodes that are up, able to work and not draining, besides the one that is to be removed.
struct Rest {
  Rest(const ClusterModel& model, NodeId removed);

  std::map<Role, std::vector<Process>> of_role;
  std::vector<Process> members;  // Those that could keep a log.
  std::vector<Process> holders;
};

// Fails with kInvalid if the rest could not keep the promises.
Result<> CheckRemoval(const ClusterModel& model, const NodeInfo& node);

}  // namespace tercet::control
