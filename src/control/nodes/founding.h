#pragma once

#include <optional>
#include <string>

#include "control/nodes/roster.h"
#include "control/placement/fleet.h"

namespace tercet::control {

// What a leader does with an etcd that holds no cluster.
struct Founding {
  enum class Step : uint8_t { kWait, kCreate, kRebuild };

  Step step = Step::kWait;
  std::string why;  // For kWait, in plain words.
  // For kRebuild: what the controller remembers, or else what most nodes carry.
  uint64_t cluster_id = 0;
  uint32_t shard_count = 0;
};

// Never creates a cluster while the controller remembers one, or a node carries the id of one. `quiet` is the time
// since a node last arrived. A leader that `succeeds` another does not stop waiting when the expected nodes are in.
Founding DecideFounding(const std::optional<ClusterRecord>& remembered, const Roster& roster, const Fleet& fleet,
                        uint32_t expected_nodes, bool succeeds, Duration quiet);

}  // namespace tercet::control
