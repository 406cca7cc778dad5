#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>

#include "deep/common/trees.h"
#include "deep/holder/early_deletions.h"
#include "deep/holder/proposer.h"
#include "deep/merge/garbage_estimator.h"

namespace tercet::deep {

// The duties of one shard's first merger: it admits hand-offs while the runs are in shape, and merges runs. It lives
// through changes of epoch for as long as this process is the first merger in each, and hears of each.
class Merger final : private MergePool::Client {
 public:
  // `committed` is the holder's newest manifest: call Reconcile at once when it changes. `on_change` asks for a
  // Reconcile soon, because the files that this wants or keeps may have changed.
  Merger(HolderParts& parts, ShardId shard, const Manifest& committed, const Trees& trees, Task on_change);
  ~Merger() override;

  void BeginEpoch(Placement placement);
  // Another process is the first merger now, or may have been, so whatever is unfinished counts as refused.
  void Resign();
  void OnOffer(const Offer& offer);
  void OnStaged(const Process& from, const Staged& staged) { proposer_.OnStaged(from, staged); }
  void Reconcile();
  void Tick();

  void AddWantsTo(std::map<FileId, Puller::Want>& wants) const;
  void AddFilesTo(std::vector<FileInfo>& files) const;
  uint64_t debt_bytes() const;
  uint64_t hand_off_bytes() const { return offer_ && admitted_ ? offer_->LiveBytes() : 0; }
  uint64_t sample_bytes() const { return garbage_estimator_.memory_bytes(); }
  bool holding_back() const;
  // Whether garbage must go now, before it makes a disk full.
  bool Cramped() const;
  bool lacks_room() const { return offer_ && lacks_room_; }  // For the offer.
  // Whether it may have a message to repeat.
  bool restless() const { return offer_ || !proposer_.idle(); }

 private:
  struct Running {
    std::vector<RunInfo> inputs;
    Edit edit;
    std::shared_ptr<MergePool::Job> job;
  };

  const std::vector<MergePlan>& plans() const override { return plans_; }
  void Start(MergePlan plan) override;
  void OnMerged(std::list<Running>::iterator running, const Result<std::shared_ptr<const Run>>& output);
  void Replan();
  void AdvanceHandOff();
  void DropOffer();
  void SetDeletions(const std::optional<RunInfo>& deletions);
  uint64_t SpareBytes() const;
  uint64_t PurgeBytes() const;
  bool PurgeRested() const;
  bool Spaced() const;
  bool AnyHolderFull() const;
  bool Replaced() const;
  bool InUse(FileId table) const;

  HolderParts& parts_;
  ShardId shard_;
  const double stagger_;
  const Manifest& committed_;
  const Trees& trees_;
  Task on_change_;
  Proposer proposer_;
  GarbageEstimator garbage_estimator_;
  std::optional<RunInfo> offer_;
  std::optional<NodeId> lender_;  // As in that Offer.
  bool admitted_ = false;         // The offer's files are being pulled, or are here.
  bool lacks_room_ = false;
  std::unique_ptr<EarlyDeletions> deletions_;  // They end after `committed_.covered`.
  Instant offered_at_;
  Instant admitted_at_;
  size_t runs_here_ = 0;
  std::list<Running> running_;
  std::vector<MergePlan> plans_;
  Instant replan_at_;
  Instant no_merge_before_;
};

}  // namespace tercet::deep
