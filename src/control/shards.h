#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/report.h"
#include "control/meter.h"
#include "control/placement/balance.h"
#include "control/placement/pace.h"
#include "control/publisher.h"
#include "control/state/ledger.h"
#include "control/state/records.h"

namespace tercet::control {

struct Shard {
  struct Word {
    ShardReport report;
    Instant at;
  };

  ShardRecord record;    // As etcd has it, or soon will.
  bool storing = false;  // Until etcd has it, nodes are not told and nothing else is decided.
  Instant changed_at;
  uint64_t highest_epoch = 0;
  std::optional<Word> of_active;    // The last that the active epoch's owner said.
  std::optional<Word> of_proposal;  // The last that the proposal's owner said.
  Instant alive_at;                 // When it last served, or its epoch last changed, or it said what it waits for.
  std::vector<Process> readers;
  std::vector<Process> whole;  // The holders that have the files, as far as is known. For status alone.
  Meter writes, reads;

  bool needs_epoch = false;
  Waiver waiver = Waiver::kNone;
  unsigned attempts = 0;  // Proposals in close succession.
  Instant proposed_at;
  uint64_t repaired_for = 0;         // The version of the fleet that the placement is known to suit.
  Instant turn_ends;                 // Of its last change. See Pace.
  std::optional<Instant> mended_at;  // When a fault last called for a change, unless it is known to be over.

  // The active owner's report, if that says that it serves.
  const ShardReport* serving() const;
  // What it is stuck on, in the words of the owner. Empty if it is not.
  std::string waiting_for() const;
  // The least that lets it go on, if it is stuck.
  Waiver needs() const;
};

// Takes each shard from epoch to epoch: records proposals, replaces those that can't succeed, and activates.
//
// A recorded proposal is never just withdrawn, since members may have been sealed for it.
class Shards {
 public:
  Shards(Runtime& runtime, Ledger& ledger, Fleet& fleet, Publisher& publisher);

  // Once, when the cluster's shard count is known.
  void Open(uint32_t count, const std::vector<ShardRecord>& records);
  // Nothing is proposed or activated before this.
  void Start();
  // Lets shards with no known active epoch start empty. Requires: no node can know of one.
  void AllowBlank();
  bool blank_allowed() const { return blank_allowed_; }

  const std::vector<Shard>& all() const { return shards_; }
  ShardEntry EntryOf(ShardId id) const;
  Readiness ReadinessOf(ShardId id) const;
  // Whether it serves by a report that is not stale.
  bool Serves(ShardId id) const;

  // Returns false if the node knows of an epoch that this leader does not.
  bool OnReport(const Process& from, const ShardReport& report);
  // Takes a node's word for an active epoch, if that is later than etcd's. Returns whether it did.
  bool Adopt(const KnownEpoch& known);
  void OnNodeChanged(NodeId node);
  // To be called about ten times a second.
  void Tick();

  // Proposes the placement that the fleet now has for the shard. Requires: the shard serves.
  void ProposeAssigned(ShardId id);
  // Whether the node must wait for its turn before a change that no fault forces.
  bool Busy(NodeId node) const { return pace_.Busy(node, Haste::kAtLeisure, runtime_.Now()); }
  void Salvage(ShardId id);

 private:
  void Request(ShardId id);
  void ReviewRequested();
  void Review(ShardId id);
  void ReviewProposal(ShardId id, Shard& shard);
  void ReviewActive(ShardId id, Shard& shard);
  // Whether it has lost a member, which no backoff may delay.
  bool Maimed(const Placement& placement) const;
  bool Stalled(const Shard& shard) const;
  bool BackingOff(const Shard& shard) const;
  std::optional<Placement> Repaired(ShardId id, bool new_epoch) const;
  void TakeTurn(Shard& shard, const Placement& next, Haste haste);
  void Propose(ShardId id, Placement next);
  void Activate(ShardId id);
  void Store(ShardId id);

  Runtime& runtime_;
  Ledger& ledger_;
  Fleet& fleet_;
  Publisher& publisher_;
  Pace pace_{fleet_};
  std::vector<Shard> shards_;
  bool started_ = false;
  bool blank_allowed_ = false;
  std::set<ShardId> urgent_;
  std::set<ShardId> routine_;
  Deferred review_;
  Lifetime life_;
};

}  // namespace tercet::control
