#pragma once

#include <map>
#include <optional>

#include "deep/holder/holder_parts.h"
#include "deep/merge/garbage_estimator.h"

namespace tercet::deep {

// A merger's copy of the tombstones of an offer that has no room. Merging by them makes that room, and ties the result
// to readers who have the log as far as the offer: see Manifest::deleted_upto.
class EarlyDeletions {
 public:
  // `on_update` runs when it may have a new plan.
  EarlyDeletions(HolderParts& parts, ShardId shard, RunInfo info, Task on_update);
  ~EarlyDeletions();

  const RunInfo& info() const { return info_; }
  // Set whenever it has a plan.
  const std::shared_ptr<const Run>& run() const { return run_; }

  void Reconcile();
  void AddWantsTo(std::map<FileId, Puller::Want>& wants, NodeId owner) const;
  // `runs` are those of `shape`.
  void AddPlanTo(std::vector<MergePlan>& plans, ShardShape shape, Runs runs);

 private:
  HolderParts& parts_;
  const ShardId shard_;
  const RunInfo info_;
  std::shared_ptr<const Run> run_;
  bool pulls_ = false;
  GarbageEstimator garbage_estimator_;
};

}  // namespace tercet::deep
