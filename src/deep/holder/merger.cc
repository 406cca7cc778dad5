#include "deep/holder/merger.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "deep/common/files.h"
#include "deep/common/install_check.h"
#include "deep/merge/lifetimes.h"
#include "runtime/damage.h"

namespace tercet::deep {
namespace {

constexpr Duration kPauseAfterFailure = 2s;
// A merge's inputs stay on the disks for some seconds, in which several more may begin.
constexpr uint64_t kPurgeShareOfSpareRoom = 4;
constexpr Duration kShortestPurgeRest = 1s;
constexpr Duration kLongestPurgeRest = 10s;
constexpr Duration kLongWait = 1s;
constexpr Duration kReplanEvery = 2s;  // Plans also depend on how long the shard has been idle.

std::vector<FileInfo> NewFiles(const RunInfo& output, const std::vector<RunInfo>& inputs) {
  std::set<FileId> old;
  for (const RunInfo& input : inputs) {
    for (const ValueFileUse& use : input.values) old.insert(use.file.id);
  }
  std::vector<FileInfo> files = output.Files();
  std::erase_if(files, [&old](const FileInfo& file) { return old.contains(file.id); });
  return files;
}

}  // namespace

Merger::Merger(HolderParts& parts, ShardId shard, const Manifest& committed, const Trees& trees, Task on_change)
    : parts_(parts),
      shard_(shard),
      stagger_(parts.merges.NextStagger()),
      committed_(committed),
      trees_(trees),
      on_change_(std::move(on_change)),
      proposer_(parts, shard, committed),
      garbage_estimator_(parts.runtime, [this] { on_change_(); }),
      admitted_at_(parts.runtime.Now()) {}

Merger::~Merger() {
  for (const Running& running : running_) running.job->done = nullptr;
  parts_.merges.Withdraw(shard_);
  DropOffer();
}

void Merger::BeginEpoch(Placement placement) {
  DropOffer();
  SetDeletions(std::nullopt);
  proposer_.Settle();
  proposer_.BeginEpoch(std::move(placement));
}

void Merger::Resign() {
  proposer_.Settle();
  proposer_.CountAllRefused();
  parts_.totals.installs_refused += running_.size();
  parts_.runtime.Count("deep.merges_abandoned", running_.size());
}

void Merger::OnOffer(const Offer& offer) {
  const RunInfo& run = offer.run;
  if (offer.epoch != proposer_.placement().epoch) return;
  if (run.after > committed_.covered || run.upto <= committed_.covered) return;
  if (offer.deletions && offer.deletions->upto > (deletions_ ? deletions_->info().upto : committed_.covered)) {
    SetDeletions(offer.deletions);
    on_change_();
  }
  if (offer_ == run) return;
  offer_ = run;
  lender_ = offer.lender;
  offered_at_ = parts_.runtime.Now();
  admitted_ = false;
  on_change_();
}

void Merger::SetDeletions(const std::optional<RunInfo>& deletions) {
  std::erase_if(plans_, [](const MergePlan& plan) { return plan.deletes_early; });
  deletions_ = nullptr;
  if (deletions) deletions_ = std::make_unique<EarlyDeletions>(parts_, shard_, *deletions, [this] { on_change_(); });
}

void Merger::Reconcile() {
  proposer_.Settle();
  // A merge's damaged output has no other copy to be repaired from, so the merge is done again.
  proposer_.Withdraw([this](const Edit& edit) {
    if (edit.IsHandOff() || AllSound(*parts_.store, shard_, edit.new_files)) return false;
    ReportDamage(parts_.runtime, "the output of a merge is damaged; merging again");
    return true;
  });
  // Later deletions may make for a smaller output, if this one does not keep its inputs from them.
  proposer_.Withdraw([this, refused = proposer_.merges_refused()](const Edit& edit) {
    if (edit.IsHandOff() || !refused) return false;
    parts_.runtime.Count("deep.merges_out_of_space");
    no_merge_before_ = parts_.runtime.Now() + kPauseAfterFailure;
    return true;
  });
  running_.remove_if([this](const Running& running) {
    if (!Settled(committed_, running.edit)) return false;
    running.job->done = nullptr;
    return true;
  });
  if (deletions_ && deletions_->info().upto <= committed_.covered) SetDeletions(std::nullopt);
  if (deletions_) deletions_->Reconcile();
  Replan();
  AdvanceHandOff();
  proposer_.Advance();
}

void Merger::Tick() {
  proposer_.Advance();
  if (offer_ && !admitted_ && runs_here_ > kSlowAtRuns && Spaced()) on_change_();
  if (proposer_.merges_refused()) on_change_();
  if (parts_.runtime.Now() >= replan_at_) Replan();
}

void Merger::AdvanceHandOff() {
  if (offer_ && offer_->upto <= committed_.covered) DropOffer();
  if (!offer_) return;
  proposer_.Withdraw([this](const Edit& edit) { return edit.IsHandOff() && edit.output != offer_; });
  std::vector<FileInfo> files = offer_->Files();
  const uint64_t lacking = BytesOf(Lacking(*parts_.store, shard_, files));
  DiskRoom& room = parts_.room;
  lacks_room_ = !room.Book(shard_, DiskRoom::Use::kHandOff, lacking, room.MarginFor(NeedOf(committed_, *offer_)));
  if (lacks_room_) return;
  if (!admitted_) {
    if (!Spaced() || !parts_.intake.Ask(shard_, offer_->LiveBytes())) return;
    if (holding_back()) parts_.runtime.Count("deep.hand_offs_slowed");
    admitted_ = true;
    admitted_at_ = parts_.runtime.Now();
  }
  if (proposer_.hand_off() == nullptr && lacking == 0) {
    proposer_.Add({.output = offer_, .new_files = std::move(files)});
  }
}

void Merger::DropOffer() {
  offer_.reset();
  parts_.intake.Withdraw(shard_);
  parts_.room.Book(shard_, DiskRoom::Use::kHandOff, 0, 0);
}

bool Merger::AnyHolderFull() const {
  return std::ranges::any_of(proposer_.placement().Holders(), [this](const Process& holder) {
    const NodeInfo* node = parts_.map.Find(holder.node);
    return node != nullptr && node->up && node->health_fault == HealthFault::kFullDisk;
  });
}

// The other holders tell of theirs with each hand-off, and a merge may have to wait that long for its turn.
uint64_t Merger::SpareBytes() const {
  return AnyHolderFull() ? 0 : proposer_.least_spare_bytes(parts_.settings.hand_off_after);
}

bool Merger::Cramped() const { return AnyHolderFull() || parts_.merges.bulk().garbage_bytes > SpareBytes(); }

// It spares the room that writes need. A disk that is full takes none anyway.
uint64_t Merger::PurgeBytes() const {
  const uint64_t free = std::min(parts_.room.free_bytes(), proposer_.second_room_bytes());
  const uint64_t spare = std::min({free, parts_.room.spare_bytes(), proposer_.least_spare_bytes()});
  return (AnyHolderFull() ? free : spare) / kPurgeShareOfSpareRoom;
}

// The room that the last step took has come back, or others have used it.
bool Merger::PurgeRested() const {
  const Duration rested = parts_.runtime.Now() - parts_.purged_at;
  return rested >= kLongestPurgeRest ||
         (rested >= kShortestPurgeRest && parts_.merges.idle() && parts_.store->total_bytes() <= parts_.purged_beside);
}

bool Merger::Spaced() const { return parts_.runtime.Now() - admitted_at_ >= HandOffSpacing(runs_here_); }

bool Merger::holding_back() const {
  if (!offer_ || lacks_room_ || lender_) return false;
  if (!admitted_) return runs_here_ > kSlowAtRuns || parts_.runtime.Now() - offered_at_ > kLongWait;
  // The owner is heard, and yet its files don't get here. Another merge node may do better.
  const auto unfindable = [this](const FileInfo& file) { return parts_.puller.Unfindable(shard_, file.id); };
  return !parts_.peers.Suspected(proposer_.placement().owner().node) &&
         std::ranges::any_of(offer_->Files(), unfindable);
}

void Merger::AddWantsTo(std::map<FileId, Puller::Want>& wants) const {
  if (deletions_) deletions_->AddWantsTo(wants, proposer_.placement().owner().node);
  if (!offer_ || !admitted_ || lacks_room_) return;
  for (const FileInfo& file : Lacking(*parts_.store, shard_, offer_->Files())) {
    wants[file.id] = {file, {lender_.value_or(proposer_.placement().owner().node)}, true};
  }
}

void Merger::AddFilesTo(std::vector<FileInfo>& files) const {
  proposer_.AddFilesTo(files);
  if (deletions_) files.push_back(deletions_->info().table);
  if (!offer_ || lacks_room_) return;
  std::ranges::copy(offer_->Files(), std::back_inserter(files));
}

uint64_t Merger::debt_bytes() const {
  uint64_t bytes = plans_.empty() || plans_.front().can_wait ? 0 : plans_.front().work_bytes;
  for (const Running& running : running_) bytes += running.job->bytes_left;
  return bytes;
}

void Merger::Replan() {
  const Instant now = parts_.runtime.Now();
  // At random times, or else the shards that were published together would all be planned in one turn of the loop.
  replan_at_ = now + kReplanEvery / 2 + Duration(parts_.runtime.Random() % (kReplanEvery / 2).count());
  ShardShape shape{.runs = committed_.runs, .idle = now - admitted_at_, .time = committed_.logged()};
  shape.room_bytes = std::min(parts_.room.free_bytes(), proposer_.second_room_bytes());
  if (parts_.runtime.Chaos("deep.no_room_to_merge")) shape.room_bytes = 0;
  shape.cramped = Cramped();
  shape.spare_bytes = SpareBytes();
  shape.local_wall = parts_.runtime.WallClock() / 1ms;
  shape.stagger = stagger_;
  shape.erasure = committed_.erasure;
  shape.purge_bytes = PurgeBytes();
  shape.purge_rested = PurgeRested();
  shape.drop_expired_after = parts_.settings.hand_off_after * 4 / 3;
  const SharedSetting* garbage = Find(parts_.map.settings, "garbage_percent");
  shape.steady_garbage =
      static_cast<double>(garbage != nullptr ? garbage->value : parts_.settings.garbage_percent) / 100;
  shape.settle_after = 2 * parts_.settings.hand_off_after;
  runs_here_ = 0;
  const bool whole = trees_.sound() && trees_.newest()->mark.version == committed_.version;
  if (whole) garbage_estimator_.Follow(trees_.newest()->runs);
  for (const RunInfo& run : shape.runs) {
    const bool here =
        !committed_.restoration.IsOld(run) && (trees_.Held(run) || AllSound(*parts_.store, shard_, run.Files()));
    runs_here_ += here ? 1 : 0;
    shape.shadowed.push_back(garbage_estimator_.ShareOf(run));
    shape.free.push_back(here && !InUse(run.table.id));
  }
  // Only once all of the shard's files are here can its garbage be merged away.
  const Bulk bulk = runs_here_ > 0 && runs_here_ == committed_.runs.size() ? BulkOf(shape) : Bulk();
  plans_.clear();
  if (now >= no_merge_before_ && !Replaced()) {
    plans_ = PlanMerges(shape);
    if (deletions_ && whole) deletions_->AddPlanTo(plans_, shape, trees_.newest()->runs);
  }
  parts_.merges.Update(shard_, *this, bulk, shape.spare_bytes);
}

// Only saves work: the map may be stale, and the manifest owner is what fences a replaced merger.
bool Merger::Replaced() const {
  if (shard_ >= parts_.map.shards.size()) return false;
  const std::optional<Placement>& active = parts_.map.shards[shard_].active;
  return active && active->epoch > proposer_.placement().epoch &&
         (active->mergers.empty() || active->mergers.front() != parts_.peers.self());
}

bool Merger::InUse(FileId table) const {
  return proposer_.HasInput(table) || std::ranges::any_of(running_, [table](const Running& running) {
           return Contains(running.edit.inputs, table);
         });
}

void Merger::Start(MergePlan plan) {
  // Other shards may have used the room since this was planned.
  if (plan.purges && plan.work_bytes > PurgeBytes() && !PurgeRested()) return Replan();
  if (plan.purges) {
    parts_.purged_at = parts_.runtime.Now();
    parts_.purged_beside = parts_.store->total_bytes();
  }
  TERCET_CHECK(plan.count > 0 && plan.first + plan.count <= committed_.runs.size());
  TERCET_CHECK(!plan.includes_oldest || plan.first + plan.count == committed_.runs.size());
  Running running{.edit = {.drops_tombstones = plan.includes_oldest}};
  Runs inputs;
  const size_t masks = plan.thins ? plan.first : 0;
  for (const RunInfo& info : std::span(committed_.runs).subspan(plan.first - masks, masks + plan.count)) {
    TERCET_CHECK(!InUse(info.table.id));
    const auto held = trees_.Held(info);
    auto run = held ? held : Run::Open(*parts_.store, shard_, info);
    if (!run) {
      plans_.clear();
      on_change_();
      return;
    }
    inputs.push_back(std::move(*run));
    if (inputs.size() <= masks) continue;
    running.inputs.push_back(info);
    running.edit.inputs.push_back(info.table.id);
  }
  RunMerge::Options options{{.shard = shard_,
                             .large_value_bytes = parts_.settings.large_value_bytes,
                             .time = committed_.logged(),
                             .stamp = committed_.Stamp(),
                             .local_wall = static_cast<UnixMs>(parts_.runtime.WallClock() / 1ms)},
                            plan.includes_oldest,
                            std::move(plan.reclaim),
                            masks,
                            std::move(plan.cohorts)};
  if (plan.deletes_early) {
    TERCET_CHECK(deletions_->info().upto > committed_.covered);
    parts_.runtime.Count("deep.early_deletions_started");
    inputs.insert(inputs.begin(), deletions_->run());
    ++options.masks;
    options.write.time.RaiseTo({.wall = deletions_->info().wall});
    running.edit.deleted_upto = deletions_->info().upto;
  }
  if (plan.thins) parts_.runtime.Count("deep.thinnings_started");
  const auto job = std::make_shared<MergePool::Job>();
  job->shard = shard_;
  job->includes_oldest = plan.includes_oldest;
  job->purges = plan.purges;
  job->bytes_left = plan.work_bytes;
  job->merge = RunMerge::Start(parts_.store, std::move(inputs), std::move(options));
  running.job = job;
  job->done = [this, entry = running_.insert(running_.end(), std::move(running))](
                  const Result<std::shared_ptr<const Run>>& output) { OnMerged(entry, output); };
  parts_.merges.Add(job);
  Replan();
}

void Merger::OnMerged(std::list<Running>::iterator running, const Result<std::shared_ptr<const Run>>& output) {
  if (output) {
    Edit edit = std::move(running->edit);
    if (const RunInfo& info = (*output)->info(); info.entries > 0) {
      TERCET_CHECK(info.WellFormed());
      TERCET_CHECK(info.after == running->inputs.back().after && info.upto == running->inputs.front().upto);
      edit.output = info;
      DateValueFiles(*edit.output, running->inputs, committed_.covered);
      edit.new_files = NewFiles(info, running->inputs);
    }
    proposer_.Add(std::move(edit));
  } else {
    parts_.runtime.Count(output.error().code == Code::kNoSpace ? "deep.merges_out_of_space" : "deep.merges_failed");
    parts_.runtime.Log(Severity::kWarning, fmt::format("shard {}: a merge failed and will be tried again: {}", shard_,
                                                       output.error().message));
    no_merge_before_ = parts_.runtime.Now() + kPauseAfterFailure;
  }
  running_.erase(running);
  on_change_();
}

}  // namespace tercet::deep
