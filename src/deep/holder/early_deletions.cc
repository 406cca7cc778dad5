#include "deep/holder/early_deletions.h"

#include "deep/common/files.h"

namespace tercet::deep {

EarlyDeletions::EarlyDeletions(HolderParts& parts, ShardId shard, RunInfo info, Task on_update)
    : parts_(parts), shard_(shard), info_(std::move(info)), garbage_estimator_(parts.runtime, std::move(on_update)) {}

EarlyDeletions::~EarlyDeletions() { parts_.room.Book(shard_, DiskRoom::Use::kDeletions, 0, 0); }

void EarlyDeletions::Reconcile() {
  const uint64_t lacking = BytesOf(Lacking(*parts_.store, shard_, info_.Files()));
  pulls_ = parts_.room.Book(shard_, DiskRoom::Use::kDeletions, lacking, 0) && lacking > 0;
  run_ = lacking > 0 ? nullptr : Run::Open(*parts_.store, shard_, info_).value_or(nullptr);
}

void EarlyDeletions::AddWantsTo(std::map<FileId, Puller::Want>& wants, NodeId owner) const {
  if (pulls_) wants[info_.table.id] = {info_.table, {owner}, true, std::nullopt, Claimant::kMergedFile};
}

void EarlyDeletions::AddPlanTo(std::vector<MergePlan>& plans, ShardShape shape, Runs runs) {
  if (!run_) return;
  runs.insert(runs.begin(), run_);
  garbage_estimator_.Follow(runs);
  for (size_t i = 0; i < shape.runs.size(); ++i) {
    const RunInfo& run = shape.runs[i];
    const double expired = static_cast<double>(run.ExpiredBytes(info_.wall)) / static_cast<double>(run.LiveBytes());
    shape.shadowed[i] = 1 - (1 - garbage_estimator_.ShareOf(run)) * (1 - expired);
  }
  AddEarlyDeletion(shape, plans);
}

}  // namespace tercet::deep
