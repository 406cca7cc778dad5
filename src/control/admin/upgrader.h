#pragma once

#include "control/admin/admin_messages.h"
#include "control/admin/configurator.h"
#include "control/nodes/control_watch.h"
#include "control/nodes/roster.h"

namespace tercet::control {

// Looks after the cluster's version, which says what processes may write and only ever rises.
//
// Invariant: every node that is admitted speaks it, and nodes learn of a rise only once etcd has it.
class Upgrader {
 public:
  // `cluster` is the leader's, and has no id until the cluster is found or founded. `lacks_admins` is as in
  // ControllerOptions.
  Upgrader(Runtime& runtime, MetadataStore& metadata_store, const Roster& roster, const ControlWatch& watch,
           const Configurator& configurator, const Build& own, bool lacks_admins, ClusterRecord& cluster);

  // The newest version that every listed node and every running controller speaks.
  Version Attainable() const;
  // To be called once `cluster` is known.
  void Open();
  // Whether the cluster is known, and has a version below those that this program speaks. Nothing may serve then.
  bool Outdated() const { return cluster_.cluster_id != 0 && cluster_.version < own_.oldest; }
  // Gives such a cluster this program's oldest version. Requires: no node of the old program runs.
  void CatchUp();
  // What nodes may go by. Zero until etcd has a version that this program speaks.
  Version Settled();

  // Gives the reply that keeps the node out, if there is cause. A node also tells of a rise that etcd has lost.
  std::optional<CheckInReply> Admit(const CheckIn& check_in);
  Result<Admittance> OnAskEntry(const AskEntry& ask);
  // Carries out `tercet upgrade`. To be repeated until it has finished.
  Result<AdminReply> Upgrade();

 private:
  // Every process, by name.
  std::vector<std::pair<std::string, Build>> Builds() const;
  // Fails if only some of them speak a later version than the cluster's.
  Result<> CheckNoneIsBehind() const;
  Result<> CheckSpoken(const Build& build) const;
  void Raise(Version version);

  Runtime& runtime_;
  MetadataStore& metadata_store_;
  const Roster& roster_;
  const ControlWatch& watch_;
  const Configurator& configurator_;
  ClusterRecord& cluster_;
  const VersionRange own_;
  const bool lacks_admins_;
  Version settled_ = 0;
  std::optional<std::string> upgrading_;  // Until etcd has the rise: what there is to say of the settings.
};

}  // namespace tercet::control
