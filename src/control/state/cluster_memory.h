#pragma once

#include <optional>

#include "control/state/records.h"
#include "runtime/runtime.h"

namespace tercet::control {

// Which cluster this controller serves, kept on its disk, so that an emptied etcd and blank nodes can't pass for a new
// cluster. A cluster is remembered only once some node carries its id: before that it can't have taken a write.
class ClusterMemory {
 public:
  ClusterMemory(Runtime& runtime, Registry& registry) : runtime_(runtime), registry_(registry) {}

  // Blocks. Then it learns the cluster from etcd, also while another controller leads.
  Result<> Open();

  const std::optional<ClusterRecord>& cluster() const { return cluster_; }
  // Whether etcd holds another cluster that has no active shard. That says no more than an empty etcd does.
  bool FindsFalseStart(const Records& records) const;
  // Fails if etcd holds another cluster.
  Result<> Check(const Records& records) const;
  // Blocks the first time. It never changes its mind.
  void Remember(const ClusterRecord& cluster);

 private:
  void AskEtcd();

  Runtime& runtime_;
  Registry& registry_;
  std::optional<ClusterRecord> cluster_;
  Lifetime life_;
};

}  // namespace tercet::control
