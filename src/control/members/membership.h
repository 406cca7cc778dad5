#pragma once

#include <optional>
#include <set>
#include <vector>

#include "control/health/address_check.h"
#include "control/health/assessor.h"
#include "control/members/key_vetting.h"
#include "control/members/machines.h"
#include "control/shards/shards.h"

namespace tercet::control {

// The nodes of the cluster. Whatever it learns of one, it passes on to the fleet, the map and the node's shards.
class Membership {
 public:
  struct Parts {
    MetadataStore& metadata_store;
    ClusterModel& model;
    Publisher& publisher;
    Shards& shards;
    const ControlWatch& watch;
  };

  Membership(Runtime& runtime, Peers& peers, Duration suspect_after, const Parts& parts, const Records& records);

  const Roster& roster() const { return roster_; }
  const Detector& detector() const { return detector_; }
  const SlowNodeDetector& slow_node_detector() const { return assessor_.slow_node_detector(); }
  const Machines& machines() const { return machines_; }
  AddressCheck& addresses() { return addresses_; }
  KeyVetting& key_vetting() { return key_vetting_; }
  // Requires: the node is listed.
  Node& Of(NodeId id) { return *roster_.Find(id); }
  // Its entry in the map.
  NodeInfo InfoOf(const Node& node) const;

  // As Roster::Admit, once the node gives the right name, machine and zone.
  std::optional<CheckInReply> Admit(const CheckIn& check_in);
  void OnReport(Node& node, const CheckIn& check_in);
  auth::KeyringVerdict JudgeKeyring(Node& node, const auth::KeyringState& state);
  bool TakeTurnToMove(const Node& node) { return machines_.TakeTurnToMove(node); }
  void OnLinkBroken(NodeId node) { detector_.OnLinkBroken(node); }
  // These list nodes that only others have spoken of.
  void ListAbsent(const NodeInfo& info);
  void NoteEnded(const Process& process) { roster_.NoteEnded(process); }
  void ListAbsentees(const Placement& placement);

  void SetDraining(NodeId id, bool draining);
  void NoteDrainCommand(NodeId id, uint64_t command) { roster_.NoteDrainCommand(id, command); }
  void TakeOrders(const OrderBook& orders);
  void Remove(NodeId id, bool emptied);
  void RecallRemoval(const NodeInfo& info);
  void ConfirmErased(const OrderBook::Entry& folder) { roster_.ConfirmErased(folder); }
  void RecallFolder(const KnownNode& known) { roster_.RecallFolder(known); }
  // Drops a node as if it had never been listed.
  void Expel(NodeId id);
  // Drops the nodes that carry the id of another cluster.
  void ExpelStrays(uint64_t cluster_id);

  // To be called about ten times a second.
  void Tick();
  // Passes on now what would otherwise wait for the end of this turn of the loop.
  void RefreshChanged();

 private:
  bool Placed(NodeId node, Incarnation run) const;
  void CountAbsences();
  void OnChanged(NodeId id);
  void OnListed(NodeId id);
  void OnDelisted(NodeId id);
  void Refresh(const Node& node);

  Runtime& runtime_;
  Peers& peers_;
  ClusterModel& model_;
  Publisher& publisher_;
  Shards& shards_;
  Roster roster_;
  Detector detector_;
  Machines machines_;
  Assessor assessor_;
  AddressCheck addresses_;
  KeyVetting key_vetting_;
  std::set<NodeId> changed_;
  Instant assess_at_;
  Instant absences_counted_at_ = runtime_.Now();
  Deferred refresh_;
};

}  // namespace tercet::control
