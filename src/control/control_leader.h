#pragma once

#include <optional>
#include <string>

#include "control/admin/configurator.h"
#include "control/admin/operations.h"
#include "control/admin/upgrader.h"
#include "control/controller.h"
#include "control/members/founding.h"
#include "control/members/membership.h"
#include "control/members/outreach.h"
#include "control/shards/balancer.h"
#include "control/state/cluster_memory.h"
#include "control/state/inherited_epochs.h"
#include "control/status/ready_check.h"

namespace tercet::control {

// One term of one controller. It starts from what etcd holds, finds or founds the cluster, listens until the nodes
// have reported, and from then on keeps every shard placed.
class ControlLeader {
 public:
  ControlLeader(Runtime& runtime, Peers& peers, const ControllerOptions& options, ClusterMemory& memory,
                const ControlWatch& watch, LeaseGranter& lease_granter, MetadataStore& metadata_store,
                const Records& records, const Election& election);

  void OnCheckIn(const CheckIn& check_in, Responder<CheckIn> respond);
  void OnLinkBroken(NodeId node) { members_.OnLinkBroken(node); }
  tl::expected<Operations*, Redirect> operations();
  Result<Admittance> OnAskEntry(NodeId from, const AskEntry& ask);

  // Those on two machines, where it matters. Requires: acting().
  std::vector<OwnEpoch> OwnEpochs() const;
  void Inherit(const std::vector<OwnEpoch>& epochs);
  // Makes the hash in the cluster's record that of the present secret.
  void SignCluster();
  bool acting() const { return stage_ == Stage::kActing; }

  StatusCache& status() { return status_; }
  KeyVetting& key_vetting() { return members_.key_vetting(); }
  ReadyCheck& ready_check() { return ready_check_; }
  std::optional<Address> AddressOf(NodeId node) const;
  // How many nodes are in touch. All, while they are still arriving. Lacking an heir counts as one less.
  size_t audience() const;
  const Roster& roster() const { return members_.roster(); }
  const ClusterModel& model() const { return model_; }
  const Shards& shards() const { return shards_; }
  Version version() { return upgrader_.Settled(); }

 private:
  enum class Stage : uint8_t { kFounding, kRecording, kListening, kActing };

  void Tick();
  void Advance();
  Founding::Step Found(std::optional<Founding::Order> order);
  Version LeastVersionOf(uint64_t cluster_id) const;
  // On the word of a node at the door. To be repeated until it has taken effect.
  void LeaveEarlierRelease(Version of_folder);
  void Record(const ClusterRecord& cluster);
  void Listen(const ClusterRecord& cluster, const std::vector<ShardRecord>& shards);
  bool KnowsThePast() const;
  // It has listened, and only an operator's word can make it act.
  bool AwaitsConfirmation() const;
  void Act();
  bool MayBalance() const;
  bool AllGaveEpochs() const;
  // Whether a shard has no owner, and a member that could take it over is heard by other nodes but not by this leader.
  bool LacksAnHeir() const;

  CheckInReply Answer(const CheckIn& check_in);
  std::optional<CheckInReply> Admit(const CheckIn& check_in);
  CheckInReply Hear(Node& node, const CheckIn& check_in);
  void TakeMemories(Node& node, const CheckIn& check_in);
  void TakeEpochs(const CheckIn& check_in);
  void Adopt(const KnownEpoch& known);
  void ListNodes(const std::vector<NodeInfo>& nodes, bool complete);
  void NoteAllListed();

  StatusInput Look();
  Result<AdminReply> Create(Founding::Order order);
  Result<AdminReply> ConfirmNodes();

  Runtime& runtime_;
  const ControllerOptions& options_;
  ClusterMemory& memory_;
  const ControlWatch& watch_;
  MetadataStore& metadata_store_;
  const bool succeeds_;  // An earlier leader may have given nodes a cluster id that etcd has lost.
  uint64_t term_;
  Stage stage_ = Stage::kFounding;
  Instant stage_since_;
  Instant arrival_at_;
  Instant ask_for_map_at_;
  Instant balance_at_;
  ClusterRecord cluster_;
  bool created_ = false;  // By this leader, so that no shard can have a past.
  std::string founding_waits_for_;
  std::map<NodeId, AskEntry> at_the_door_;
  std::optional<Instant> stateless_until_;  // See LeaveEarlierRelease.

  ClusterModel model_;
  Publisher publisher_;
  Shards shards_;
  Membership members_;
  Outreach outreach_;
  Balancer balancer_;
  Configurator configurator_;
  Upgrader upgrader_;
  LeaseWatch leases_;
  LivenessPoll liveness_poll_;
  StatusCache status_;
  ReadyCheck ready_check_;
  Operations operations_;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet::control
