#include "top/shard_top.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "base/check.h"
#include "runtime/reserve.h"
#include "top/read_views.h"

namespace tercet {
namespace {

// Runs are merged among themselves only past these counts, which steady hand-offs do not reach. A backup also holds
// what its owner has on offer.
constexpr size_t kMostOwnerRuns = 12;
constexpr size_t kMostBackupRuns = 20;
constexpr Duration kRetryAfter = 200ms;
constexpr Duration kSiftAfter = 2s;  // A shorter wait for room ends by itself.
// As in the log, so that a lone stamp is handed over too.
constexpr uint64_t kLeastRecordBytes = 128;
// A read looks in each memtable, so the older ones are flushed past this count, even if memory is plentiful.
constexpr size_t kMostFrozen = 16;
// Bound the memory for sorting an offer, and the time for which its memtables can't be freed.
constexpr size_t kMostOfferedKeys = 500'000;
constexpr uint64_t kMostOfferedBytes = 256 * kMiB;
// To copy and index this much takes the loop about a millisecond.
constexpr uint64_t kMostRecopiedBytes = 2 * kMiB;

}  // namespace

ShardTop::ShardTop(const TopContext& context, ShardId shard, LogIndex floor, Task on_offer)
    : context_(context),
      applied_(floor),
      notes_upto_(on_offer ? UINT64_MAX : 0),
      shard_(shard),
      on_offer_(std::move(on_offer)),
      floor_(floor) {
  context_.budget.Join(this);
  ReplaceActive();
  if (on_offer_) unoffered_.emplace(context_.pacer, [this] { HandOverSoon(); });
}

ShardTop::~ShardTop() {
  EndMerge();
  context_.budget.ChangeMemory(memory_bytes_, 0);
  context_.budget.ChangeDisk(disk_bytes_, 0);
  context_.budget.ChangeFilters(filter_bytes_, 0);
  context_.budget.Leave(this);
}

void ShardTop::Apply(LogIndex index, std::string_view batch) {
  TERCET_CHECK(index > applied_);
  if (applied_ < beneath_.covered) ceiling_.reset();
  const LogIndex previous = std::exchange(applied_, index);
  if (batch.empty()) return;
  if (dead_) {
    dead_->OnApplied(batch);
    if (dead_.use_count() == 1 && dead_->empty()) dead_ = nullptr;
  }
  const size_t with_stamps = batch.size();
  if (const ShardTime stamps = TakeStamps(batch); batch.size() < with_stamps) {
    time_.RaiseTo(stamps);
    if (stamps.wall != 0) last_wall_ = {index, stamps.wall};
    // The time of day may be logged every second, and needs no hand-off: any later run or manifest records it.
    if (batch.empty() && stamps.measured == 0) return;
  }
  last_write_ = index;
  if (index <= notes_upto_) context_.versions.NoteLater(batch);
  if (batch.empty() || !active_.TryAppend(batch)) Append(previous, batch);
}

void ShardTop::Append(LogIndex previous, std::string_view batch) {
  const uint64_t bytes = active_.CloseWindow() + batch.size();
  if (!active_writes_) active_writes_ = context_.runtime.Now();
  unoffered_ ? unoffered_->Add(std::max(bytes, kLeastRecordBytes)) : active_->Mark(previous);
  active_->Append(batch);
  CountMemory();
  if (active_->bytes() < context_.budget.memtable_limit() && !active_->crowded()) return active_.OpenWindow();
  Freeze();
  Advance();
}

void ShardTop::Inherit(Runs runs) {
  TERCET_CHECK(applied_ == floor_ && runs.back()->info().after <= floor_);
  const RunInfo& newest = runs.front()->info();
  if (newest.upto <= floor_) return;
  applied_ = active_after_ = last_write_ = newest.upto;
  time_ = newest.logged();
  last_wall_ = {newest.upto, time_.wall};
  unseen_ = {};
  SetRuns(std::move(runs));
  if (unoffered_) unoffered_->Add(disk_bytes_);
}

ValueStock ShardTop::stock() const {
  ValueStock stock{.runs = *runs_};
  for (auto frozen = frozen_.rbegin(); frozen != frozen_.rend(); ++frozen) frozen->memtable->AddTo(stock);
  active_.get()->AddTo(stock);
  return stock;
}

void ShardTop::Forget(LogIndex covered) {
  if (covered <= floor_) return;
  floor_ = covered;
  const Instant now = context_.runtime.Now();
  floor_lasted_ = now - std::exchange(floor_moved_, now);
  gaps_ = nullptr;
  const bool skips = covered > applied_;
  if (skips) {
    dead_ = nullptr;
    unseen_ = {};
  }
  applied_ = std::max(applied_, covered);
  if (offer_ && offer_->info().upto <= covered) offer_.reset();
  if (deletions_ && deletions_->info().upto <= covered) deletions_.reset();

  // With no write above the floor every piece can go, though it may end in later records that hold none.
  const bool drop_all = empty() && !offer_;
  const LogIndex drop_upto = drop_all ? applied_ : covered;
  if (merge_ && merge_->inputs().back()->info().upto <= drop_upto) {
    context_.runtime.Count("top.merge_abandoned");
    EndMerge();
  }
  Runs runs = *runs_;
  const auto first_dropped = std::ranges::find_if(runs, [&](const auto& run) { return run->info().upto <= drop_upto; });
  // Only runs have filters.
  if (skips || !on_offer_ || (!frozen_.empty() && frozen_.back().upto <= drop_upto) || (drop_all && active_writes_)) {
    DropCachedRows();
  } else if (first_dropped != runs.end()) {
    changes_ = nullptr;
    changes_ = context_.rows->Succeed(era_, Runs(first_dropped, runs.end()));
  }
  runs.erase(first_dropped, runs.end());
  SetRuns(std::move(runs));
  while (!frozen_.empty() && frozen_.back().upto <= drop_upto) {
    to_flush_ = nullptr;
    frozen_.pop_back();
  }
  if (drop_all) {
    ReplaceActive();
    active_after_ = floor_;
    if (unoffered_) unoffered_->Clear();
  }
  if (!on_offer_) DropCoveredWrites();
  CountMemory();
  Advance();
}

void ShardTop::DropCachedRows() {
  era_ = context_.rows->NewEra();
  changes_ = nullptr;
}

void ShardTop::NoteLoaded(LogIndex upto, uint64_t stamp) {
  stamp_ = stamp;
  if (upto <= knows_from_) return;
  knows_from_ = upto;
  dead_ = nullptr;
  unseen_ = {};
  ceiling_.reset();
  Forget(upto);
  DropCachedRows();
}

void ShardTop::NoteSetBack(LogIndex at) {
  if (at <= set_back_at_) return;
  set_back_at_ = at;
  DropCachedRows();
  time_.wall = last_wall_.first > at ? last_wall_.second : 0;
  if (time_.forgotten > time_.wall) time_.forgotten = 0;
}

bool ShardTop::Shed(LogIndex cut) {
  if (floor_ < cut) return false;
  if (active_after_ < cut) {
    Freeze();
    Advance();
  }
  return (frozen_.empty() || frozen_.back().after >= cut) && (runs_->empty() || runs_->back()->info().after >= cut);
}

ShardTime ShardTop::time() const {
  ShardTime time = time_;
  if (beneath_.covered <= applied_)
    time.RaiseTo(beneath_.covered >= set_back_at_ ? beneath_.time : ShardTime{beneath_.time.measured});
  return time;
}

// A backup does not know where its owner will cut an offer, so its oldest memtable is mostly covered, but not quite.
void ShardTop::DropCoveredWrites() {
  if (to_flush_) return;
  const Memtable* oldest = frozen_.empty() ? active_.get() : frozen_.back().memtable.get();
  const Memtable::Tail tail = oldest->TailAfter(floor_);
  if (tail.after == 0) return;
  // Frozen, it goes whole with the next hand-off.
  if (tail.bytes > kMostRecopiedBytes) return frozen_.empty() ? Freeze() : void();
  std::unique_ptr<Memtable> rest = NewMemtable(oldest);
  for (const std::string_view batch : tail.batches) rest->Append(batch);
  if (frozen_.empty()) {
    active_.Replace(std::move(rest));
    active_after_ = tail.after;
  } else {
    frozen_.back().memtable = std::move(rest);
    frozen_.back().after = tail.after;
  }
}

void ShardTop::SetBeneath(const Beneath& beneath) {
  time_ = time();
  beneath_ = beneath;
  ceiling_.reset();
}

std::unique_ptr<ReadView> ShardTop::Pin(Query query, DeepReader deep) {
  boost::container::small_vector<Memtable*, 4> memtables{active_.get()};
  for (const Frozen& frozen : frozen_) memtables.push_back(frozen.memtable.get());
  const bool across_tags = query.range && !EntryIndex::GroupOf(*query.range);
  if (query.range && !dead_) dead_ = std::make_shared<DeadRanges>();
  if (across_tags && !gaps_) gaps_ = std::make_shared<DeepGaps>();
  LowerLevels lower{runs_,
                    std::move(deep),
                    floor_,
                    applied_,
                    time(),
                    context_.rows,
                    era_,
                    across_tags ? gaps_ : nullptr,
                    query.range ? dead_ : nullptr,
                    context_.settings.request_timeout,
                    &context_.searches};
  const std::span newest(memtables.data(), memtables.size());
  auto read_view = query.range ? PinRange(context_.runtime, newest, std::move(lower), std::move(query))
                               : PinKeys(*this, newest, std::move(lower), std::move(query));
  CountMemory();  // Reads build indexes.
  return read_view;
}

const EntryIndex* ShardTop::MemtableIndex(size_t level) {
  if (level > frozen_.size()) return nullptr;
  Memtable& memtable = level == 0 ? *active_.get() : *frozen_[level - 1].memtable;
  const size_t keys = memtable.keys();
  memtable.PrepareToRead();
  if (memtable.keys() != keys) CountMemory();
  return &memtable.index();
}

void ShardTop::PassDown(Sought& sought) const {
  static constexpr char kAbsent = static_cast<char>(Form::kTombstone);
  if (floor_ > 0) {
    sought.era = era_;
  } else {
    sought.entry = {sought.key, {&kAbsent, 1}};
  }
}

const Ceiling& ShardTop::UnseenVersions() {
  context_.versions.Settle();
  // The earliest is kept, since a later one would be as recent as the top's own last flush.
  if (!unseen_.known && CeilingBeneathMemtables().known) unseen_ = CeilingBeneathMemtables();
  return unseen_;
}

std::optional<Row> ShardTop::Peek(std::string_view key, uint64_t hash, const Need& need) {
  if (need.newer && on_offer_ && UnseenVersions().IsBelow(*need.newer, key) &&
      context_.versions.BoundOf(hash) < *need.newer) {
    return Row();
  }
  std::optional<Entry> entry = active_->Find(key, hash);
  for (size_t i = 0; !entry && i < frozen_.size(); ++i) entry = frozen_[i].memtable->Find(key, hash);
  if (entry && need.value && entry->state.size() > kMostEagerStateBytes) return std::nullopt;
  std::optional<Row> row = entry ? RowOf(entry->state, !need.value).value() : PeekBeneathMemtables(key, need);
  if (row) row->AgeTo(time());
  return row;
}

std::optional<Row> ShardTop::PeekBeneathMemtables(std::string_view key, const Need& need) {
  const uint64_t newer = need.newer.value_or(0);
  if (CeilingBeneathMemtables().IsBelow(newer, key)) return Row();

  context_.runtime.Count("top.peeked_in_runs");
  const bool deep_matters = floor_ > 0 && !DeepCeiling().IsBelow(newer, key);
  const Query query{.keys = {key}, .keys_only = !need.value, .newer = {newer}};
  Result<Found> found = Search({}, *runs_, query, deep_matters, Io::kMemoryOnly);
  if (!found) return std::nullopt;
  if (deep_matters) context_.rows->Find(era_, query, *found);
  if (deep_matters && !found->decided.front()) return std::nullopt;
  return std::move(found->rows.front());
}

const Ceiling& ShardTop::CeilingBeneathMemtables() {
  if (!ceiling_) {
    ceiling_ = DeepCeiling();
    for (const auto& run : *runs_) ceiling_->Include(run->info().ceiling);
  }
  return *ceiling_;
}

// A key with no write in the top is the same at every position from the floor to applied().
const Ceiling& ShardTop::DeepCeiling() const {
  static const Ceiling kEmpty{.known = true};
  static const Ceiling kUnknown;
  if (floor_ == 0) return kEmpty;
  return floor_ <= beneath_.covered && beneath_.covered <= applied_ ? beneath_.ceiling : kUnknown;
}

bool ShardTop::damaged() const {
  const uint64_t damages = context_.store->damages();
  if (damages == sound_at_damages_) return false;
  if (std::ranges::any_of(*runs_, [](const auto& run) { return run->damaged(); })) return true;
  sound_at_damages_ = damages;
  return false;
}

void ShardTop::Advance() {
  if (!offer_wanted()) next_offer_upto_ = wanted_upto_;
  if (unoffered_) unoffered_->SetBusy(offer_ || offer_wanted());
  if (backing_off_) return;
  if (offer_wanted() && active_after_ < next_offer_upto_) Freeze();
  if (!flushing_ && !frozen_.empty()) {
    const bool offered = offer_wanted() && frozen_.back().after < next_offer_upto_;
    if (offered || frozen_.back().upto <= flush_upto_ || frozen_.size() > kMostFrozen) StartFlush();
  }
  if (merge_) return;
  if (offer_flushed() && runs_->size() == 1 && !HasWaste(runs_->front()->info(), waste_)) SetOffer(runs_->front());
  if (offer_flushed() || !TierToMerge().empty()) context_.budget.RequestMerge(this);
}

void ShardTop::BackOff(std::string_view what, const Error& error) {
  context_.runtime.Count(fmt::format("top.{}_failed", what));
  if (!std::exchange(failing_, true)) {
    context_.runtime.Log(Severity::kWarning,
                         fmt::format("shard {}: a {} failed and will be retried: {}", shard_, what, error.message));
  }
  // Only a hand-off makes room, and that of a run as it is needs none.
  if (error.code == Code::kNoSpace && on_offer_ && !offer_ && !merge_ && !runs_->empty()) {
    context_.runtime.Count("top.offered_unmerged");
    SetOffer(runs_->back());
  }
  if (std::exchange(backing_off_, true)) return;
  context_.runtime.After(kRetryAfter, life_.Bind([this] {
    backing_off_ = false;
    Advance();
  }));
}

// Other files live for seconds and never leave the node, so compressing them would be wasted.
WriteOptions ShardTop::Options(bool for_offer) const {
  return {.shard = shard_,
          .large_value_bytes = context_.settings.large_value_bytes,
          .compress = for_offer,
          .keep_filter = context_.budget.has_room_for_filters(),
          .stamp = stamp_,
          .local_wall = static_cast<UnixMs>(context_.runtime.WallClock() / 1ms)};
}

uint64_t ShardTop::flushable_bytes() const {
  uint64_t bytes = active_writes_ ? active_->bytes() : 0;
  for (size_t i = 0; i + (to_flush_ ? to_flush_->size() : 0) < frozen_.size() && frozen_[i].upto > flush_upto_; ++i)
    bytes += frozen_[i].memtable->bytes();
  return bytes;
}

// It expects this floor to last as long as the one before. If that has proved wrong, it may last much longer.
double ShardTop::staying(Instant now) const {
  const double passed = std::chrono::duration<double>(now - floor_moved_) / (floor_lasted_ + 1ms);
  return std::min(2 * std::abs(1 - passed), 1.0);
}

void ShardTop::Flush() {
  flush_upto_ = applied_;
  if (active_writes_) Freeze();
  Advance();
}

std::unique_ptr<Memtable> ShardTop::NewMemtable(const Memtable* previous) const {
  return std::make_unique<Memtable>(context_.budget.chunks(), previous);
}

std::unique_ptr<Memtable> ShardTop::ReplaceActive() {
  active_after_ = applied_;
  active_writes_.reset();
  return active_.Replace(NewMemtable(active_.get()));
}

void ShardTop::Freeze() {
  const LogIndex after = active_after_;
  frozen_.insert(frozen_.begin(), Frozen{ReplaceActive(), after, applied_, time()});
}

void ShardTop::StartFlush() {
  // A gap would become a run that claims records which it lacks.
  TERCET_CHECK(runs_->empty() ? frozen_.back().after <= floor_ : frozen_.back().after == flushed_upto());
  // With no runs to merge, the offer is written straight from the memtables. The next one takes those that it leaves.
  const bool for_offer = offer_wanted() && runs_->empty();
  to_flush_ = std::make_shared<std::vector<std::shared_ptr<SortedEntries>>>();
  size_t keys = 0;
  uint64_t bytes = 0;
  auto newest = frozen_.rbegin();
  for (;; ++newest) {
    to_flush_->insert(to_flush_->begin(), newest->memtable->Sorted());
    keys += newest->memtable->keys();
    bytes += newest->memtable->bytes();
    // A disk that is nearly full has room kept for only one memtable.
    if (!for_offer || failing_ || newest->upto >= next_offer_upto_) break;
    if (keys >= kMostOfferedKeys || bytes >= kMostOfferedBytes) break;
  }
  if (for_offer) next_offer_upto_ = std::min(next_offer_upto_, newest->upto);
  WriteOptions options = Options(for_offer);
  options.time = newest->time;
  flushing_ = true;
  context_.runtime.Compute(
      Pool::kFlush,
      [&disk = context_.runtime.disk(), segment = context_.settings.log_segment_bytes, store = context_.store, options,
       weak = std::weak_ptr(to_flush_), after = frozen_.back().after,
       upto = newest->upto]() -> Result<std::shared_ptr<const Run>> {
        const auto memtables = weak.lock();
        if (!memtables) return Fail(Code::kStale, "the memtables are no longer needed");
        std::vector<std::span<const Entry>> lists;
        for (const auto& sorted : *memtables) lists.push_back(sorted->Get());
        const std::vector<Entry> merged = lists.size() > 1 ? MergeKeepingFirst(lists) : std::vector<Entry>();
        const std::span<const Entry> entries = lists.size() > 1 ? merged : lists.front();
        uint64_t raw_bytes = 0;
        for (const auto& [key, state] : entries) raw_bytes += key.size() + state.size();
        if (auto room = CheckRoom(disk, Claimant::kTopFile, segment, raw_bytes); !room) return Fail(room.error());
        return WriteRun(*store, options, entries, after, upto);
      },
      life_.Bind([this](Result<std::shared_ptr<const Run>> run) { OnFlushed(std::move(run)); }));
}

void ShardTop::OnFlushed(Result<std::shared_ptr<const Run>> run) {
  flushing_ = false;
  if (!to_flush_) return Advance();
  const size_t flushed = std::exchange(to_flush_, nullptr)->size();
  if (!run) return BackOff("flush", run.error());
  context_.runtime.Count("top.flushed_bytes", DiskBytes((*run)->info()));
  failing_ = false;
  frozen_.resize(frozen_.size() - flushed);
  Runs runs{std::move(*run)};
  runs.insert(runs.end(), runs_->begin(), runs_->end());
  SetRuns(std::move(runs));
  CountMemory();
  Advance();
}

void ShardTop::CountMemory() {
  uint64_t bytes = active_->bytes();
  for (const Frozen& frozen : frozen_) bytes += frozen.memtable->bytes();
  if (bytes != memory_bytes_) context_.budget.ChangeMemory(std::exchange(memory_bytes_, bytes), bytes);
}

void ShardTop::SetRuns(Runs runs) {
  uint64_t bytes = 0;
  uint64_t filter_bytes = 0;
  LogIndex newer_begins = applied_;
  for (const auto& run : runs) {
    const RunInfo& info = run->info();
    TERCET_CHECK(info.WellFormed() && info.upto <= newer_begins);
    newer_begins = info.after;
    bytes += DiskBytes(info);
    filter_bytes += run->filter_bytes();
  }
  context_.budget.ChangeFilters(std::exchange(filter_bytes_, filter_bytes), filter_bytes);
  context_.budget.ChangeDisk(std::exchange(disk_bytes_, bytes), bytes);
  runs_ = std::make_shared<const Runs>(std::move(runs));
  ceiling_.reset();
  sound_at_damages_ = 0;
}

Runs ShardTop::TierToMerge() const {
  std::span<const std::shared_ptr<const Run>> runs = *runs_;
  // A run that straddles the floor is left to be forgotten: merged with newer ones, its old entries would never go.
  if (offer_ || (!runs.empty() && runs.back()->info().after < floor_)) runs = runs.first(runs.size() - 1);
  return runs.size() > (on_offer_ ? kMostOwnerRuns : kMostBackupRuns) ? PickTier(runs) : Runs();
}

Runs ShardTop::RunsToOffer() const {
  const RunInfo& oldest = runs_->back()->info();
  return oldest.upto >= next_offer_upto_ && HasWaste(oldest, waste_) ? Runs{runs_->back()} : *runs_;
}

bool ShardTop::StartMerge() {
  if (merge_ || backing_off_) return false;
  if (std::exchange(sift_wanted_, false) && offer_) {
    StartSifting();
    return true;
  }
  const bool for_offer = offer_flushed();
  Runs inputs = for_offer ? RunsToOffer() : TierToMerge();
  if (inputs.empty()) return false;
  merge_ = std::make_unique<SmallMerge>(
      context_.runtime, context_.store, std::move(inputs),
      SmallMerge::Options{Options(for_offer), waste_, context_.settings.log_segment_bytes},
      [this, for_offer](Result<std::shared_ptr<const Run>> output) { OnMerged(std::move(output), for_offer); });
  return true;
}

void ShardTop::OnMerged(Result<std::shared_ptr<const Run>> output, bool for_offer) {
  const Runs inputs = merge_->inputs();
  EndMerge();
  if (!output) return BackOff("merge", output.error());
  context_.runtime.Count(for_offer ? "top.merged_for_offer" : "top.merged_tier");
  context_.runtime.Count("top.merged_bytes", (*output)->info().table.bytes);
  failing_ = false;
  Runs runs = *runs_;
  const auto first = std::ranges::find(runs, inputs.front());
  *first = *output;
  runs.erase(first + 1, first + std::ssize(inputs));
  SetRuns(std::move(runs));

  // Only a merge finds out which values were overwritten. A second one, of its output alone, leaves them behind.
  if (for_offer && (inputs.size() == 1 || !HasWaste((*output)->info(), waste_))) SetOffer(*output);
  Advance();
}

void ShardTop::EndMerge() {
  if (!merge_) return;
  merge_.reset();
  context_.budget.MergeEnded();
}

void ShardTop::ShrinkOffer(UnixMs wall) {
  const Instant now = context_.runtime.Now();
  const Duration patience = context_.settings.hand_off_after;
  if (!offer_ || merge_ || now - offered_at_ < patience) return;
  const bool expired = offer_->info().wall < wall && wall <= time().wall;
  // A run has the time of its last record, so the stamp needs one, though it may be empty.
  if (expired && runs_->front()->info().wall < wall && frozen_.empty() && active_after_ < applied_) Freeze();
  if ((active_writes_ && now - *active_writes_ >= patience / 2) || (!frozen_.empty() && active_after_ > flush_upto_))
    Flush();
  if (flushing_) return;
  const auto deletes = [&](const auto& run) {
    return run->info().tombstones > 0 || (expired && run->info().wall >= wall);
  };
  if (std::none_of(runs_->begin(), runs_->end() - 1, deletes) && !HasWaste(offer_->info(), Waste::kTenth)) return;
  context_.runtime.Count("top.offer_shrunk");
  offer_ = nullptr;
  waste_ = Waste::kTenth;
  next_offer_upto_ = flushed_upto();
  wanted_upto_ = std::max(wanted_upto_, next_offer_upto_);
  Advance();
}

void ShardTop::SiftOffer() {
  if (!offer_ || merge_ || backing_off_ || context_.runtime.Now() - offered_at_ < kSiftAfter) return;
  if (deletions_ && deletions_->info().upto >= offer_->info().upto && !deletions_->damaged()) return;
  sift_wanted_ = true;
  context_.budget.RequestMerge(this);
}

void ShardTop::StartSifting() {
  SmallMerge::Options options{Options(true), waste_, context_.settings.log_segment_bytes};
  options.write.only_tombstones = true;
  options.write.keep_filter = false;
  merge_ = std::make_unique<SmallMerge>(context_.runtime, context_.store, Runs{offer_}, options,
                                        [this](Result<std::shared_ptr<const Run>> output) {
                                          EndMerge();
                                          if (!output) return BackOff("merge", output.error());
                                          deletions_ = std::move(*output);
                                          Advance();
                                        });
}

void ShardTop::HandOverSoon() {
  if (!unoffered_) return;
  wanted_upto_ = applied_;
  active_.CloseWindow();  // The next write must open the account again.
  unoffered_->Clear();
  Advance();
}

void ShardTop::SetLogBytes(uint64_t bytes) {
  if (unoffered_) unoffered_->RaiseTo(std::max(bytes, this->bytes()));
}

void ShardTop::SetOffer(std::shared_ptr<const Run> run) {
  TERCET_CHECK(run == runs_->back() && run->info().after <= floor_ && floor_ < run->info().upto);
  offer_ = std::move(run);
  offered_at_ = context_.runtime.Now();
  waste_ = Waste::kHalf;
  context_.runtime.Post(life_.Bind([this] {
    if (offer_) on_offer_();
  }));
}

}  // namespace tercet
