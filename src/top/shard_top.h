#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "top/active_memtable.h"
#include "top/budget.h"
#include "top/dead_ranges.h"
#include "top/deep_gaps.h"
#include "top/hand_off_pacer.h"
#include "top/recent_versions.h"
#include "top/row_cache.h"
#include "top/searches.h"
#include "top/small_merge.h"
#include "top/top.h"

namespace tercet {

struct TopContext {
  Runtime& runtime;
  const Settings& settings;
  std::shared_ptr<FileStore> store;
  TopBudget& budget;
  HandOffPacer& pacer;
  RecentVersions& versions;  // Only owners use it.
  std::shared_ptr<RowCache> rows;
  TopSearches& searches;
};

// Writes stay in memtables until they are handed over, unless the node runs short of memory. So a backup normally never
// sorts them, and an owner writes them once, as its offer.
//
// Invariant: the runs, the frozen memtables and the active one tile the log, in that order, from floor() or earlier to
// applied(). So an entry from below the floor is either still its key's latest or hidden by a newer piece.
class ShardTop final : public Top, private TopBudget::Member {
 public:
  ShardTop(const TopContext& context, ShardId shard, LogIndex floor, Task on_offer);
  ~ShardTop() override;

  LogIndex floor() const override { return floor_; }
  LogIndex applied() const override { return applied_; }
  void Apply(LogIndex index, std::string_view batch) override;
  void Forget(LogIndex covered) override;
  void NoteLoaded(LogIndex upto, uint64_t stamp) override;
  void NoteSetBack(LogIndex at) override;
  void SetBeneath(const Beneath& beneath) override;
  ShardTime time() const override;
  std::unique_ptr<ReadView> Pin(Query query, DeepReader deep) override;
  std::optional<Row> Peek(std::string_view key, uint64_t hash, const Need& need) override;
  void PrefetchForApply(int step, size_t bytes) const override {
    if (step == 0) active_.PrefetchWindow(bytes);
    if (active_.Fits(bytes)) return;
    if (step == 0) PrefetchBytes(&active_writes_, 2 * kCacheLineBytes);
    active_.PrefetchMemtable(step);
  }
  const EntryIndex* MemtableIndex(size_t level) override;
  void PassDown(Sought& sought) const override;
  bool KeptRow(std::string_view key) const override { return changes_ && !changes_->MayHold(key); }
  const Ceiling& UnseenVersions() override;
  void NoteVersionsUpTo(LogIndex index) override { notes_upto_ = index; }
  const std::shared_ptr<const Runs>& runs() const override { return runs_; }
  ValueStock stock() const override;
  void Inherit(Runs runs) override;
  std::shared_ptr<const Run> offer() const override { return offer_; }
  bool Shed(LogIndex cut) override;
  void HandOverSoon() override;
  void SetLogBytes(uint64_t bytes) override;
  void ShrinkOffer(UnixMs wall) override;
  void SiftOffer() override;
  std::shared_ptr<const Run> deletions() const override { return deletions_; }
  LogIndex last_write() const override { return last_write_; }
  uint64_t bytes() const override { return memory_bytes_ + disk_bytes_; }
  bool damaged() const override;

 private:
  struct Frozen {
    std::unique_ptr<Memtable> memtable;
    LogIndex after = 0;
    LogIndex upto = 0;
    ShardTime time;
  };

  uint64_t flushable_bytes() const override;
  void Flush() override;
  double staying(Instant now) const override;
  bool StartMerge() override;

  std::optional<Row> PeekBeneathMemtables(std::string_view key, const Need& need);
  const Ceiling& CeilingBeneathMemtables();
  const Ceiling& DeepCeiling() const;

  void DropCachedRows();

  // Starts whatever work is due. Safe to call at any time.
  void Advance();
  // Pauses flushes and merges for a while, and keeps their inputs.
  void BackOff(std::string_view what, const Error& error);
  WriteOptions Options(bool for_offer) const;

  // For a batch that the window has no room for. It follows the record `previous`.
  void Append(LogIndex previous, std::string_view batch);
  std::unique_ptr<Memtable> NewMemtable(const Memtable* previous) const;
  std::unique_ptr<Memtable> ReplaceActive();
  void Freeze();
  void DropCoveredWrites();
  void StartFlush();
  void OnFlushed(Result<std::shared_ptr<const Run>> run);
  void CountMemory();
  void SetRuns(Runs runs);

  Runs TierToMerge() const;
  Runs RunsToOffer() const;
  void OnMerged(Result<std::shared_ptr<const Run>> output, bool for_offer);
  void StartSifting();
  void EndMerge();

  bool offer_wanted() const { return !offer_ && next_offer_upto_ > floor_; }
  bool offer_flushed() const { return offer_wanted() && flushed_upto() >= next_offer_upto_; }
  LogIndex flushed_upto() const { return runs_->empty() ? 0 : runs_->front()->info().upto; }
  void SetOffer(std::shared_ptr<const Run> run);

  const TopContext& context_;
  // A usual Apply touches only this first group, which callers prefetch.
  LogIndex applied_;
  LogIndex last_write_ = 0;
  LogIndex notes_upto_;
  ActiveMemtable active_;
  std::shared_ptr<DeadRanges> dead_;  // Made by a scan. Dropped if it has nothing to keep, or the top skips records.
  Beneath beneath_;

  const ShardId shard_;
  Task on_offer_;
  LogIndex floor_;
  LogIndex knows_from_ = floor_;  // It has learnt nothing of the deep levels as they were before this.
  ShardTime time_;
  uint64_t stamp_ = 0;
  LogIndex set_back_at_ = 0;
  std::pair<LogIndex, UnixMs> last_wall_;           // The last stamp of the time of day, and its record.
  std::optional<HandOffPacer::Account> unoffered_;  // The writes after `wanted_upto_`. A backup has none.
  RowCache::Era era_ = context_.rows->NewEra();
  std::unique_ptr<RowCache::Changes> changes_;  // Since the era before, if this one succeeds it.
  std::shared_ptr<DeepGaps> gaps_;              // Made by the first scan of an era.

  LogIndex active_after_ = 0;
  std::optional<Instant> active_writes_;  // When the first arrived.
  std::vector<Frozen> frozen_;            // Newest first. Bounded by the budget.
  uint64_t memory_bytes_ = 0;
  LogIndex flush_upto_ = 0;  // Memtables up to here are to be flushed.
  // A flush is with the workers. There is one at most, even if its memtables have been forgotten and the disk hangs.
  bool flushing_ = false;
  // Of the oldest frozen memtables, newest first. The worker holds them only while it writes.
  std::shared_ptr<std::vector<std::shared_ptr<SortedEntries>>> to_flush_;

  std::shared_ptr<const Runs> runs_ = std::make_shared<Runs>();
  std::optional<Ceiling> ceiling_;         // Of the runs and the deep levels. Made when it is needed.
  Ceiling unseen_;                         // Of the keys whose latest write this top was never given.
  mutable uint64_t sound_at_damages_ = 0;  // The store's count when the runs were last found sound.
  uint64_t filter_bytes_ = 0;
  uint64_t disk_bytes_ = 0;
  std::unique_ptr<SmallMerge> merge_;
  bool backing_off_ = false;
  bool failing_ = false;

  Instant floor_moved_ = context_.runtime.Now();
  Duration floor_lasted_ = context_.settings.hand_off_after;  // The one before.
  std::shared_ptr<const Run> offer_;                          // The oldest run, when set.
  Instant offered_at_;
  bool sift_wanted_ = false;
  std::shared_ptr<const Run> deletions_;
  Waste waste_ = Waste::kHalf;    // That the next offer may have.
  LogIndex wanted_upto_ = 0;      // Offers follow one another until the floor reaches this.
  LogIndex next_offer_upto_ = 0;  // Fixed while an offer is made, so that new wishes cannot put it off for ever.
  Lifetime life_;
};

}  // namespace tercet
