#pragma once

#include <string>
#include <vector>

#include "control/admin/first_values.h"
#include "control/admin/settings_messages.h"
#include "control/members/membership.h"
#include "control/nodes/control_watch.h"
#include "control/shards/shards.h"

namespace tercet::control {

// Looks after the settings that belong to the whole cluster. They lie in the cluster's record, beside its version.
//
// Invariant: the nodes and the placement go by a value only once etcd has it. Nodes get it in the map, so none can own
// a shard without the values that were in force when it was given that.
class Configurator {
 public:
  struct Parts {
    MetadataStore& metadata_store;
    ClusterModel& model;
    Publisher& publisher;
    const Membership& members;
    const ControlWatch& watch;
    const Shards& shards;
  };

  // `own` are this controller's. `cluster` is the leader's, and has no id until the cluster is found or founded.
  Configurator(Runtime& runtime, const Parts& parts, const Settings& own, ClusterRecord& cluster);

  // Gives each setting that `cluster` lacks its first value, if its version allows. The caller stores the record.
  // Returns a line for each setting on which the processes disagree.
  std::string Complete(ClusterRecord& cluster, Origin origin) const;
  // A node may tell of a change that etcd has lost.
  void OnReport(const CheckIn& check_in);
  // Puts in force what etcd has stored.
  void EnforceStored();

  Result<AdminReply> Handle(const GetSettings& request) const;
  Result<AdminReply> Handle(const ChangeSetting& request);

 private:
  std::vector<Opinion> Opinions() const;
  std::optional<ShardId> FindUnreadyForLowering(const ChangeSetting& request) const;
  void Store(const SharedSettings& changes);
  void Enforce(const SharedSettings& changes);

  Runtime& runtime_;
  const Parts parts_;
  const Settings& own_;
  ClusterRecord& cluster_;
  SharedSettings in_force_;
};

}  // namespace tercet::control
