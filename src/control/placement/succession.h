#pragma once

// Who takes the place of an owner or of a standby. See journal/one-standby.md.
//
// Each standby costs its owner a frame and an acknowledgement for every flush, so an owner has one. That node only
// stores the log, which any heir can fetch, so the shards of a lost owner go to many nodes. Where the model does not
// allow one standby, an owner's shards are spread over several, and those are its heirs.

#include <utility>

#include "control/placement/cluster_model.h"

namespace tercet::control {

// The node with the lowest comes first.
using Claim = std::pair<double, double>;

// How many standbys an owner should have, if there are that many.
size_t StandbysOfAnOwner(const ClusterModel& model);
// For one more of the owner's shards. With one standby, that one comes first, and then a node that is nobody's.
Claim ClaimToStandBy(const ClusterModel& model, const Worker& owner, const Worker& node);
// Whether the owner's shards stay well spread over its standbys if one of them passes between these two.
bool KeepsStandbysSpread(const ClusterModel& model, const Worker& owner, const Worker& from, const Worker& to);

// All nodes are alike until they have taken over as much as an heir should at once. Beyond that they take turns.
Claim ClaimToInherit(const ClusterModel& model, const Worker& node);
// Whether a shard goes to this standby of its own before any other node.
bool InheritsAsStandby(const ClusterModel& model, const Worker& standby);
// How ill the node suits the shard's other nodes as its owner. It is 0 if they all can stay, and its standby fits in.
int MisfitAsHeir(const ClusterModel& model, const Placement& placement, const Worker& node);

}  // namespace tercet::control
