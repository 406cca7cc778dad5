#pragma once

#include <map>
#include <set>

#include "cluster/report.h"
#include "log/epoch/commit_probe.h"
#include "log/epoch/may_open.h"
#include "log/epoch/watermark_check.h"
#include "log/protocol/succession.h"
#include "log/replication/context.h"

namespace tercet {

// How status names the way out, and what that assumes.
inline constexpr const char* kPlainSalvage =
    "run `tercet salvage`: a salvage loses nothing unless another node runs on an old image of its disk, or has lost "
    "its last write";

// The owner of a proposal, sealing what came before it.
//
// etcd may have gone backward, so the active epoch that it names is only where the search starts. Every later proposal
// that a sealed member reports is sealed too, and the log continues from the latest that was activated.
class Candidate {
 public:
  struct Hooks {
    Callback<Opening> on_decided;  // At most once.
    Task on_outbid;
    // For a salvage: the log's last checkpoint, or a later one that a holder of deep files remembers, less the files
    // that are lost. It covers less if the records that are left can stand in for those. It gives no answer if a holder
    // that is up gave none.
    Callback<const Checkpoint&, const IndexRanges&, Callback<Checkpoint>> recall_checkpoint;
    // If set, a planned move seals nothing until this calls back. It gets the active epoch's owner.
    Callback<NodeId, Task> prepare_move;
  };

  // `abandoned` are earlier proposals that are known never to become active. `marks` are those that the last
  // candidate heard, maybe from parties to those, whom this one will not ask. Its waiver may rest on them.
  Candidate(LogContext& context, ShardId shard, const std::optional<Placement>& active, Proposal proposal, Hooks hooks,
            std::set<Epoch> abandoned = {}, WatermarkCheck::Words marks = {});

  const Proposal& proposal() const { return proposal_; }
  const WatermarkCheck::Words& marks() const { return watermark_check_.words(); }
  // The number of a later proposal that makes this one hopeless, or zero.
  uint64_t outbid_by() const { return outbid_by_; }
  // Says what it waits for, once it has been stuck for a while.
  void Describe(ShardReport& report) const;
  std::optional<Opening> Successor(Waiver waiver) const { return OpeningWith(Facts(), waiver); }
  // See IsCertainToBeFound.
  bool CertainToBeFound() const;

  void Tick();

 private:
  void Learn(const Placement& placement, bool activated);
  bool IsPlannedMove() const;
  void StopPreparing();
  void SendSeals();
  void SendSeal(Epoch epoch, const Process& member);
  bool MayRelaySeals() const;
  void OnReply(Epoch epoch, NodeId node, SealReply reply);
  void HearMarks(NodeId keeper, const std::vector<SyncWatermark>& marks);
  void DropAbandoned();
  void TellOfAbandoned();
  void Decide();
  bool salvages() const { return proposal_.waiver == Waiver::kLoss; }
  OpeningFacts Facts() const;
  void AskBystanders();
  std::vector<NodeId> SilentButUp() const;
  const SealedEpoch& LatestWithLog() const;
  std::vector<NodeId> UnheardLogs() const;
  std::optional<Opening> DecideSalvage();
  bool AwaitsUsefulAnswer(const SealedEpoch& parent) const;
  std::string WordsFor(const OpeningVerdict& verdict) const;
  std::string WhatSalvageAwaits() const;
  std::string AnswersOf(const std::vector<NodeId>& nodes) const;
  std::string NamesOf(const std::vector<NodeId>& nodes) const;
  // The latest activated epoch, and all that follow it.
  SealedEpochs::const_iterator parent() const { return ParentIn(epochs_); }

  LogContext& context_;
  const ShardId shard_;
  const Proposal proposal_;
  Hooks hooks_;
  Instant began_;  // To seal.
  Instant not_before_;
  SealedEpochs epochs_;
  std::set<Epoch> abandoned_;
  std::map<NodeId, std::vector<Epoch>> remembered_;  // The proposals that each node last listed.
  std::map<std::pair<Epoch, NodeId>, Instant> ask_at_;
  std::map<std::pair<Epoch, NodeId>, Instant> relay_at_;
  std::optional<Epoch> recalled_for_;
  std::vector<Process> recalled_from_;  // Every recall that still counts has asked these.
  Instant recall_at_;
  std::optional<Checkpoint> recalled_;
  Lifetime recall_;
  WatermarkCheck watermark_check_;
  CommitProbe commit_probe_{context_, shard_, [this](NodeId holder, const std::vector<SyncWatermark>& marks) {
                              HearMarks(holder, marks);
                              Decide();
                            }};
  uint64_t outbid_by_ = 0;
  bool preparing_ = false;
  bool decided_ = false;
  Lifetime life_;
};

}  // namespace tercet
