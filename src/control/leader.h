#pragma once

#include <array>
#include <optional>
#include <set>
#include <string>

#include "control/admin_messages.h"
#include "control/balancer.h"
#include "control/cluster_memory.h"
#include "control/controller.h"
#include "control/view/status.h"

namespace tercet::control {

// One term of one controller. It starts from what etcd holds, finds or founds the cluster, listens until the nodes
// have reported, and from then on keeps every shard placed.
class Leader {
 public:
  Leader(Runtime& runtime, Peers& peers, const ControllerOptions& options, ClusterMemory& memory, Ledger& ledger,
         const Records& records);

  CheckInReply OnCheckIn(const CheckIn& check_in);
  void OnLinkBroken(NodeId node) { detector_.OnLinkBroken(node); }
  Result<AdminReply> OnAdmin(const AdminRequest& request);

  // Large clusters get a recent document again, so that watchers can't keep the leader busy.
  const std::string& Status(Format format);
  std::optional<Address> AddressOf(NodeId node) const;
  // How many nodes are in touch. All, while they are still arriving.
  size_t audience() const;

 private:
  enum class Stage : uint8_t { kFounding, kRecording, kListening, kActing };

  struct Rendered {
    std::string text;
    Instant stale_at;
  };

  void Tick();
  void Advance();
  void Found();
  void Listen(const ClusterRecord& cluster, const std::vector<ShardRecord>& shards);
  void Act();
  bool AllGaveEpochs() const;

  std::optional<CheckInReply> Admit(const CheckIn& check_in);
  void TakeMemories(Node& node, const CheckIn& check_in);
  void ListNodes(const std::vector<NodeInfo>& nodes, bool complete);
  void ListAbsentees(const Placement& placement);
  void OnListed(NodeId id);
  void OnDelisted(NodeId id);
  void RefreshChanged();
  void Refresh(const Node& node);
  NodeInfo InfoOf(const Node& node) const;

  Outlook Look();
  Result<AdminReply> Remove(const std::string& name);
  Result<AdminReply> Salvage();

  Runtime& runtime_;
  const ControllerOptions& options_;
  ClusterMemory& memory_;
  Ledger& ledger_;
  uint64_t term_;
  Stage stage_ = Stage::kFounding;
  Instant stage_since_;
  Instant arrival_at_;
  Instant ask_for_map_at_;
  ClusterRecord cluster_;
  bool created_ = false;  // By this leader, so that no shard can have a past.
  std::string founding_waits_for_;

  Roster roster_;
  Detector detector_;
  Assessor assessor_;
  Fleet fleet_;
  Publisher publisher_;
  Shards shards_;
  Balancer balancer_;

  std::set<NodeId> changed_;
  std::array<Rendered, 3> rendered_;
  Deferred refresh_;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet::control
