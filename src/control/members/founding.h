#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/messages.h"
#include "control/nodes/roster.h"
#include "control/placement/cluster_model.h"

namespace tercet::control {

// What a leader does with an etcd that holds no cluster.
struct Founding {
  enum class Step : uint8_t { kWait, kRefuse, kCreate, kRebuild };
  // An operator's word that the cluster is new.
  struct Order {
    uint32_t nodes = 0;  // How many it has. Zero: those that have come when the arrivals pause.
  };

  Step step = Step::kWait;
  std::string why;  // For kWait and kRefuse, in plain words.
  // For kRebuild: what the controller remembers, or else what most nodes carry.
  uint64_t cluster_id = 0;
  uint32_t shard_count = 0;
};

// What a leader has heard, beside its nodes' reports.
struct Hearing {
  std::optional<ClusterRecord> remembered;  // By the controller's own folder.
  std::map<NodeId, AskEntry> at_the_door;   // Nodes on folders of an earlier release, which do not report yet.
  Duration quiet{};                         // Since a node last arrived.
  bool succeeds = false;                    // An earlier leader may have given nodes an id.
  std::optional<Founding::Order> order;
  std::string exposure;  // As in ControllerOptions.
};

// Never creates a cluster unasked, since those who remember one may only be late, nor while anybody does remember one.
Founding DecideFounding(const Hearing& hearing, const Roster& roster, const ClusterModel& model);

}  // namespace tercet::control
