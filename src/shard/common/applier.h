#pragma once

#include <memory>

#include "log/shard_log.h"
#include "shard/common/wait_list.h"
#include "top/top.h"

namespace tercet {

inline Error StillReplaying() { return {Code::kUnavailable, "this node is still replaying the slot's log"}; }

// A shard's top, kept up to date from its log, and the reads that are answered through it. Owners and backups share it.
class Applier : public Consumer {
 public:
  // `on_offer` is null for a backup. Requires: the log has a follower.
  Applier(Runtime& runtime, Tops& tops, ShardId shard, ShardLog& log, DeepReader deep, std::function<void()> on_offer);
  ~Applier() override;

  Top& top() { return *top_; }
  // `listener` sees each record that is applied from now on. It may see one twice, or miss some.
  void OnRecord(Callback<const Record&> listener) { on_record_ = std::move(listener); }
  // Call it before the first read, and whenever the deep levels cover more.
  void SetBeneath(const Beneath& beneath);
  const Beneath& beneath() const { return beneath_; }
  // Starts again from the deep levels if a file of the top is damaged, or it holds records that a salvage gave up.
  // Call it whenever the log has joined another epoch.
  void Repair();

  // `done` runs once the top has applied `position`, or fails with kUnavailable at `deadline`.
  void WhenApplied(LogIndex position, Instant deadline, Callback<Result<>> done);
  // The top, if it can be read now at `position` or later. No later read is then older.
  Top* Show(LogIndex position) {
    if (top_->applied() < LeastToShow(position)) return nullptr;
    shown_ = top_->applied();
    return top_.get();
  }
  // One attempt to read at `position` or later. It fails if the deep levels move on meanwhile.
  void Read(LogIndex position, Query query, Instant deadline, AnswerCallback done);
  // A read view at `position` or later, as soon as that is applied.
  void Pin(LogIndex position, Query query, Instant deadline, SnapshotCallback done);
  // About how many writes it has applied since the last call.
  uint64_t TakeWriteCount() { return std::exchange(writes_, 0); }
  void Tick();
  // Call it before destroying this object, unless the node is ending.
  void FailWaiting(const Error& error);

  LogIndex applied() const override { return top_->applied(); }
  bool has_room() const override { return tops_.has_room(); }
  bool has_room_to_replay() const override { return tops_.has_spare_room(); }
  void Apply(const Record& record) override;
  void PassOver(LogIndex last) override { top_->Apply(last, {}); }
  void SkipTo(LogIndex covered) override { top_->Forget(covered); }
  void PrefetchForApply(int step, size_t bytes) const override {
    step == 0 ? PrefetchBytes(top_.get(), 2 * kCacheLineBytes) : top_->PrefetchForApply(step - 1, bytes);
  }
  void OnProgress() override;

 private:
  void ApplyWrites(LogIndex index, std::string_view batch);
  LogIndex LeastToShow(LogIndex position) const { return std::max({position, shown_, beneath_.covered}); }
  void Rebuild();
  // Null unless the last process left runs of the log as this epoch has it.
  std::unique_ptr<Top> Inherit(const Follower& follower);
  std::unique_ptr<Top> Create(LogIndex floor);
  // Returns whether the records that it has applied still stand.
  bool Follow(const Opening& opening);
  void SaveRuns();

  Callback<const Record&> on_record_;
  Tops& tops_;
  std::unique_ptr<Top> top_;
  uint64_t writes_ = 0;
  WaitList waiting_;

  // A record touches nothing from here on.
  Runtime& runtime_;
  const ShardId shard_;
  ShardLog& log_;
  DeepReader deep_;
  Beneath beneath_;
  std::function<void()> on_offer_;
  std::weak_ptr<const Runs> saved_;
  Lineage lineage_;     // Under which it has applied its records.
  Epoch salvaged_;      // As in that opening's checkpoint.
  LogIndex shown_ = 0;  // Reads never go back before this, even when the top is rebuilt.
};

}  // namespace tercet
