#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "control/health/detector.h"
#include "control/placement/balance.h"
#include "control/shards/change_budget.h"
#include "control/shards/lull.h"
#include "control/shards/publisher.h"
#include "control/shards/shard.h"
#include "control/state/metadata_store.h"

namespace tercet::control {

// Takes each shard from epoch to epoch: records proposals, replaces those that can't succeed, and activates.
//
// A recorded proposal is never just withdrawn, since members may have been sealed for it.
class Shards {
 public:
  Shards(Runtime& runtime, MetadataStore& metadata_store, ClusterModel& model, Publisher& publisher);

  // Before anything else. The detector is made later than this.
  void Consult(Detector& detector) { detector_ = &detector; }
  // Once, when the cluster's shard count is known.
  void Open(uint32_t count, const std::vector<ShardRecord>& records);
  // Nothing is proposed or activated before this.
  void Start();
  // Every node has told of the epochs that it knows. In a cluster that is new, the other shards may then start empty.
  void NoteAllHeard(bool cluster_is_new);
  bool all_heard() const { return all_heard_; }
  bool blank_allowed() const { return blank_allowed_; }

  const std::vector<Shard>& all() const { return shards_; }
  ShardEntry EntryOf(ShardId id) const;
  Readiness ReadinessOf(ShardId id) const;
  // The same, even if it has yet to be reviewed for the latest news of the nodes.
  Readiness ProgressOf(ShardId id) const;
  // Whether it serves by a report that is not stale.
  bool Serves(ShardId id) const;

  // Returns false if the node knows of an epoch that this leader does not.
  bool OnReport(const Process& from, const ShardReport& report);
  // Takes a node's word for an active epoch, if that is later than etcd's. Returns whether it did.
  bool Adopt(const KnownEpoch& known);
  // If the epoch is a salvage's leap beyond all that is known, the known history may have been given up. The shard then
  // waits for that epoch's nodes, or for another salvage. A holder's trace also shows that the epoch has served.
  void NoteTrace(const KnownEpoch& trace);
  // This controller proposed and activated the epoch in an earlier term, and nobody else has led since.
  void NoteOwn(ShardId id, Epoch epoch);
  void OnNodeChanged(NodeId node);
  // The detector has news of the node, which a change may be waiting for.
  void OnFinding(NodeId node);
  // With each of the node's reports: whether it has a scan that changes of placement hold up.
  void NoteScans(NodeId node, bool held_up);
  // To be called about ten times a second, with the commit p99 of the slowest owner, and what a sync takes on most
  // nodes.
  void Tick(Duration commit_p99, Duration usual_sync);
  // Drains go as this plan says, and wait a little for it to be brought up to date.
  void Follow(const Plan& plan) { plan_ = &plan; }

  // Proposes the placement that the fleet now has for the shard. Requires: the shard serves.
  void ProposeAssigned(ShardId id);
  // Whether the node must wait for its turn before a change that no fault forces.
  bool Busy(NodeId node) const { return lull_.on() || !budget_.HasRoom(node, Priority::kAtLeisure, runtime_.Now()); }
  // An operator's word. It is never taken from etcd, so it ends with this leader. One that accepts a loss also ends if
  // another node goes down, since that could widen the loss.
  void Salvage(const std::vector<ShardId>& ids);
  // The processes that a salvage would count on.
  std::vector<Process> Running() const;
  // Returns a mark above every epoch that the shard can have had. Its next epoch lies above that.
  uint64_t GiveUpEpochs(ShardId id);
  // A controller's folder has this mark, which etcd may have lost. It counts as a trace.
  void NoteGivenUp(ShardId id, uint64_t mark);

 private:
  void Refine();
  void ReviewAll();
  void Unsettle(const KnownEpoch& trace);
  void Request(ShardId id);
  void ReviewRequested();
  void Review(ShardId id);
  void ReviewWaiver(ShardId id, Shard& shard);
  void ReviewProposal(ShardId id, Shard& shard);
  void ReviewActive(ShardId id, Shard& shard);
  // Whether it has lost a member, which no backoff may delay.
  bool Maimed(const Placement& placement) const;
  // Whether no proposal could fence its active epoch before a node that is down returns.
  bool AwaitsParty(const Shard& shard) const;
  // Whether `next` could open only with nodes that may have died with their zone. If so, it has them probed.
  bool AwaitsSignOfLife(ShardId id, const Placement& next);
  Assurance AssuranceFor(const Shard& shard) const;
  bool AllHaveReturned(const ShardRecord& record) const;
  std::optional<Placement> Repaired(ShardId id, bool new_epoch) const;
  bool AwaitsPlan() const;
  // Returns whether the budget lets the change begin, and then charges it.
  bool Afford(ShardId id, const Placement& next, Priority priority);
  void Charge(ShardId id, const Placement& next, Priority priority);
  void Propose(ShardId id, Placement next);
  void Activate(ShardId id);
  void Store(ShardId id);

  Runtime& runtime_;
  MetadataStore& metadata_store_;
  ClusterModel& model_;
  Publisher& publisher_;
  Detector* detector_ = nullptr;
  std::map<NodeId, std::set<ShardId>> awaiting_;
  ChangeBudget budget_{model_};
  const Plan* plan_ = nullptr;
  Instant plan_suited_at_;
  Lull lull_;
  Duration usual_sync_{};
  std::vector<Shard> shards_;
  bool started_ = false;
  bool all_heard_ = false;
  bool blank_allowed_ = false;
  bool refining_ = false;  // The first placements are still drafts.
  // For each shard with a waiver, the processes that ran when it was given.
  std::map<ShardId, std::shared_ptr<const std::vector<Process>>> counted_on_;
  std::set<ShardId> urgent_;
  std::set<ShardId> routine_;
  Deferred review_;
  Lifetime life_;
};

}  // namespace tercet::control
