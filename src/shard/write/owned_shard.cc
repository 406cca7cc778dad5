#include "shard/write/owned_shard.h"

#include "deep/common/disk_room.h"
#include "shard/common/messages.h"
#include "shard/common/recall.h"
#include "shard/write/merge_deadlines.h"
#include "store/room.h"

namespace tercet {
namespace {

constexpr Duration kBackupTimeout = 100ms;
// A log that holds no writes is trimmed when it is this long, besides its last install.
constexpr uint64_t kIdleLogBytes = 128 * kKiB;
// A hand-off costs the cluster more than a replay of this fraction of `top_bytes`.
constexpr uint64_t kSoonReplayedShare = 65536;

}  // namespace

OwnedShard::OwnedShard(WriteContext& context, ShardId shard)
    : context_(context),
      shard_(shard),
      log_(context.logs.Of(shard)),
      batches_(context, shard),
      read_queue_(context.node.runtime, context.node.clock, *this, context.node.reads),
      queue_(context, shard, batches_, clock_, *this) {}

void OwnedShard::OnCommitted(const Record& record) {
  commit_ = record.index();
  switch (record.kind()) {
    case RecordKind::kWrites:
    case RecordKind::kPacked:
      context_.scans.OnCommitted(shard_, record.batch());
      if (const ShardLine& line = context_.open.line(shard_); !line.passable || line.has_lanes) queue_.OnCommitting();
      receipts_.OnCommitted(record);
      return batches_.OnCommitted(record);
    case RecordKind::kInstall: {
      const Manifest manifest = ManifestOf(Decode<Checkpoint>(record.body()).value());
      OnManifest(manifest);
      install_bytes_ = record.bytes().size();
      moves_.Release(manifest.covered);
      return manifest_owner_->OnCommitted(manifest);
    }
    case RecordKind::kActive:
      return BeginServing(*log_.serving());
    case RecordKind::kOpen:
    case RecordKind::kMemory:
    case RecordKind::kSecond:
      return;
  }
}

void OwnedShard::BeginServing(const Leader& leader) {
  const Lineage& lineage = leader.opening().lineage;
  // The log goes straight on from the epoch last served here. Another owner's epoch, or a salvage's leap, would lie
  // between the two.
  const Epoch follows = lineage.At(leader.opening().index() - 1).epoch;
  const bool continues = std::exchange(served_, leader.epoch()) == follows;
  if (!continues || leader.opening().salvaged) context_.scans.ForgetKeys(shard_);
  context_.scans.OnServing(shard_, leader.epoch(), leader.opening().salvaged ? Epoch() : follows);
  serving_since_ = context_.node.runtime.Now();
  if (!top_) {
    top_ = std::make_unique<Applier>(context_.node.runtime, context_.tops, shard_, log_,
                                     context_.manifest_owners.Reader(shard_), [this] { OfferTop(); });
    inherited_bytes_ = 0;
  }
  Manifest opening = ManifestOf(leader.opening().checkpoint);
  OnManifest(opening);
  receipts_.OnServing(leader.opening());
  FollowReplay();
  top_->Repair();
  top_->top().NoteVersionsUpTo(commit_);
  log_.Pump();
  lag_ = top_->applied() < commit_ ? Lag::kReplay : Lag::kPassing;

  clock_.Inherit(opening);
  keeps_ms_ = opening.keeps_ms;
  ManifestOwners::Hooks hooks{[this](const Manifest& manifest) { AppendInstall(manifest); },
                              [this] {
                                if (serving()) top_->top().Forget(manifest_owner_->readable());
                              }};
  manifest_owner_ =
      context_.manifest_owners.Create(shard_, leader.placement(), follows, std::move(opening), std::move(hooks));
  restore_desk_.SetManifestOwner(manifest_owner_.get());
  TERCET_CHECK(state_ == State::kWaiting && batches_.logged() == 0);
  state_ = State::kServing;
  OfferTop();

  batches_.Resolve(leader.epoch(), lineage);
  if (!continues) queue_.BarGatewaysWrites();
  if (read_queue_.awaits_confirmation()) AskForConfirmation();
  read_queue_.Advance();
  context_.on_progress(shard_);
}

void OwnedShard::FollowReplay() {
  if (top_) top_->OnRecord([this](const Record& record) { receipts_.OnReplayed(record); });
}

Fate OwnedShard::FateOf(WriteId id, const Moment& since, uint64_t latest_epoch) {
  if (!readable() || served_.number < latest_epoch) return {};
  Fate fate = receipts_.FateOf(id, since);
  if (fate.kind == Fate::Kind::kApplied && !context_.fences.MayAcknowledge(shard_)) return {};
  fate.position = commit_;
  return fate;
}

void OwnedShard::AppendInstall(Manifest manifest) {
  manifest.marks = RemembersExpiredKeys(manifest) ? clock_.MarksUpTo(manifest.time) : std::vector<ClockSample>();
  keeps_ms_ = manifest.keeps_ms = clock_.KeepsMs();
  log_.serving()->AppendInstall({.covered = manifest.covered,
                                 .manifest = Bytes(Encode(manifest)),
                                 .receipts = receipts_.Carry(manifest.covered)});
}

void OwnedShard::OnManifest(const Manifest& manifest) {
  const Settings& settings = context_.node.settings;
  restore_desk_.OnManifest(manifest, top_->top());
  top_->SetBeneath({manifest.covered, manifest.logged(), manifest.CeilingOfAll()});
  clock_.NoteWall(manifest.wall);
  erasure_ = manifest.erasure;
  if (manifest.restoration.filling()) purge_cut_.reset();
  expiry_weighed_until_ = context_.node.runtime.Now() + settings.hand_off_after;
  merge_deadlines_ = MergeDeadlines(manifest);
  // Each costs an install, and values may expire all the time.
  if (merge_deadlines_.wall != 0)
    merge_deadlines_.wall = std::max(merge_deadlines_.wall, manifest.wall + settings.hand_off_after / 4ms);
  for (const RunInfo& run : manifest.runs) clock_.NoteDeadline(run.forget_by);
  if (RemembersExpiredKeys(manifest))
    clock_.NoteDeadline(manifest.time + std::max<uint64_t>(manifest.keeps_ms, VersionLife(settings) / 1ms));
  deep_has_deadlines_ = HasDeadlines(manifest);
}

void OwnedShard::KeepTime() {
  if (restore_desk_.filling()) return;
  const ShardTime logged = top_->top().time();
  if (CurrentTop() != nullptr) clock_.Start(logged);
  if (CurrentTop() != nullptr && !deep_has_deadlines_ && top_->top().empty() && batches_.uncommitted_bytes() == 0)
    clock_.DropLongerPromises();
  clock_.Tick(queue_.ready());
  ShardTime due{.measured = clock_.NextStamp(batches_.stamped().measured)};
  for (const auto kind : ShardTime::Kinds()) {
    if (clock_.started() && merge_deadlines_.*kind > std::max(logged.*kind, batches_.stamped().*kind))
      KeepEarlier(due.*kind, merge_deadlines_.*kind);
  }
  // A shard that has never logged the time of day has no use for it.
  if (StampIfPast(due) && logged.wall != 0) batches_.Stamp({.forgotten = clock_.Read().forgotten});
}

// A stamp of the measured time leads to a hand-off, and one of the time of day holds up scans, so each is made only for
// a deadline of its own.
bool OwnedShard::StampIfPast(const ShardTime& due) {
  const ShardTime now = clock_.Read();
  if (!now.ReachesAnyOf(due) || !queue_.ready() || restore_desk_.filling()) return false;
  if (HasPassed(due.measured, now.measured) && batches_.stamped().measured < due.measured)
    batches_.Stamp({.measured = now.measured});
  if (HasPassed(due.wall, now.wall)) batches_.Stamp({.wall = now.wall, .forgotten = now.forgotten});
  if (HasPassed(due.forgotten, now.forgotten)) batches_.Stamp({.forgotten = now.forgotten});
  return true;
}

// A read that meets a deadline that only may have passed is tried again.
ShardTime OwnedShard::OwnersTime(const Answer& /*answer*/) {
  ShardTime now = clock_.Read();
  now.wall = std::max({now.wall, context_.node.clock.UnsureUpTo(), restore_desk_.unsure_up_to()});
  return now;
}

void OwnedShard::LogTime(const ShardTime& due, Callback<Result<bool>> done) {
  if (!queue_.ready()) return done(Fail(Code::kUnavailable, batches_.WhyStalled().message));
  if (HasPassed(due.wall, restore_desk_.unsure_up_to()))
    return done(
        Fail(Code::kUnavailable, "this standby can't tell whether the key expired in its source's last second"));
  if (HasPassed(due.wall, context_.node.clock.UnsureUpTo())) {
    // That doubt may last for hours, so the next try must be refused only for deadlines that lie within it.
    if (context_.node.clock.MayHaveSlewed() > 0s) StampIfPast(due);
    return done(Fail(TimeUnknown()));
  }
  if (!StampIfPast(due)) return done(false);
  batches_.WhenCommitted(context_.Deadline(), [done = std::move(done)](const Result<>& committed) mutable {
    done(committed.map([] { return true; }));
  });
}

void OwnedShard::OfferTop() {
  if (!serving()) return;
  auto run = top_->top().offer();
  offer_awaits_receipts_ = run && !receipts_.MayCover(run->info().upto);
  if (run && !offer_awaits_receipts_) manifest_owner_->Offer(std::move(run));
}

void OwnedShard::OnSealing() {
  context_.scans.OnSealed(shard_);
  state_ = State::kWaiting;
  restore_desk_.SetManifestOwner(nullptr);
  manifest_owner_.reset();
  purge_cut_.reset();
  loan_.reset();
  moves_.FailAll(Down());
  clock_.Reset();
  if (top_) top_->top().NoteVersionsUpTo(UINT64_MAX);
  queue_.OnSealing();
  read_queue_.Restart();
  batches_.OnSealed();
  receipts_.OnSealing(commit_);
  FollowReplay();
}

void OwnedShard::OnMapChanged() {
  if (!elsewhere()) return;
  queue_.RefuseAll(Moved());
  queue_.ForgetStall();
  context_.reads.Flush();
  read_queue_.FailAll(Moved());
  if (!top_) return;
  context_.scans.ForgetKeys(shard_);
  receipts_.Clear();
  std::exchange(top_, nullptr)->FailWaiting(Moved());
}

void OwnedShard::Tick() {
  OnMapChanged();
  batches_.Tick();
  queue_.Tick();
  restore_desk_.Tick();
  read_queue_.Advance();
  if (!top_) return;
  top_->Tick();
  receipts_.Tick();
  if (receipts_.whole()) top_->OnRecord(nullptr);
  if (offer_awaits_receipts_) OfferTop();
  if (!moves_.empty()) moves_.Expire(context_.node.runtime.Now(), Down());
  KeepTime();
  lag_ = top_->applied() < commit_ && (replaying() || context_.tops.has_room()) ? Lag::kReplay : Lag::kPassing;
  Leader* leader = log_.serving();
  if (leader == nullptr || replaying()) return;
  loan_.reset();
  const bool life_raised = std::chrono::milliseconds(keeps_ms_ + 1) <= VersionLife(context_.node.settings);
  const uint64_t debt = debt_bytes();
  const ShardPressure pressure{debt, leader->TakeMostDebt(), context_.budget.room().Hurries(debt), life_raised};
  if (const auto reason = ReasonToHandOver(pressure)) HandOverEarly(*reason);
  HandOverForExpiry();
  if (manifest_owner_->offer_lacks_room()) ShrinkOffer();
  if (!top_->top().empty()) return top_->top().SetLogBytes(log_bytes());
  // The archive keeps the log of all shards from the oldest base's last record on. An idle log has a record each
  // second.
  constexpr uint64_t kFewRecords = 4;
  const ArchiveOrder& archive = context_.node.control.archive().order();
  const bool pins_archive =
      archive.on() && !archive.only_for_snapshot() &&
      commit_ > manifest_owner_->latest().covered + kFewRecords + archive.base_every_ms / kSecondMs / 2;
  if (top_->top().time().ReachesAnyOf(merge_deadlines_) || leader->covered() < leader->opening().index() ||
      idle_log_is_long() || life_raised || pins_archive) {
    if (receipts_.MayCover(top_->applied())) manifest_owner_->SkipTo(top_->applied(), top_->top().time());
  }
}

Top* OwnedShard::CurrentTop() { return serving() && top_->applied() >= commit_ ? &top_->top() : nullptr; }

void OwnedShard::LookUp(Query query, bool can_wait, AnswerCallback done) {
  context_.reads.LookUp(*this, std::move(query), commit_, can_wait, std::move(done));
}

void OwnedShard::AskForConfirmation() {
  if (Leader* leader = log_.serving())
    leader->Confirm([this, newest = read_queue_.newest()] { read_queue_.OnConfirmed(newest, commit_); });
}

void OwnedShard::CountRead() {
  ++reads_;
  ++context_.totals.reads;
  if (batches_.in_doubt()) context_.node.runtime.Count("write.read_behind_uncertain");
}

void OwnedShard::Read(Query query, AnswerCallback done) {
  CountRead();
  if (!batches_.overdue())
    return context_.reads.Add(*this, {std::move(query), context_.reads.Deadline()}, std::move(done));
  AfterCommit([this, query = std::move(query), done = std::move(done)](const Result<>& ready) mutable {
    ready ? context_.reads.Add(*this, {std::move(query), context_.reads.Deadline()}, std::move(done))
          : done(Fail(ready.error()));
  });
}

void OwnedShard::AfterCommit(Callback<Result<>> read) {
  context_.node.runtime.Count("write.read_behind_deadline");
  // The commit is still being handled when its waiters are told.
  batches_.WhenCommitted(context_.Deadline(), [this, read = std::move(read)](const Result<>& committed) mutable {
    context_.node.runtime.Post(life_.Bind(
        [this, read = std::move(read), committed]() mutable { read(elsewhere() ? Fail(Moved()) : committed); }));
  });
}

void OwnedShard::Get(std::string_view key, ReadListener& listener, Ticket ticket) {
  CountRead();
  if (!batches_.overdue()) return context_.reads.Get(*this, key, std::nullopt, listener, ticket);
  AfterCommit([this, key = std::string(key), &listener, ticket](const Result<>& ready) {
    ready ? context_.reads.Get(*this, key, std::nullopt, listener, ticket)
          : listener.OnRead({&ticket, 1}, Fail(ready.error()));
  });
}

// A confirmation shows that no later epoch had begun when the read arrived, so whatever this epoch has committed since
// then is new enough, even before the confirmation.
bool OwnedShard::Fetch(const ReadQueue::Read& read, AnswerCallback done) {
  if (log_.serving() == nullptr || !serving() || batches_.LeavesInDoubt(read.query)) return false;
  if (restore_desk_.refuses_reads()) {
    done(Fail(restore_desk_.RefusalOfReads()));
    return true;
  }
  if (top_->applied() < commit_) {
    if (!read.position) return false;
    if (replaying()) return FetchFromBackup(*log_.serving(), read, std::move(done));
  }
  top_->Read(commit_, read.query, read.deadline, std::move(done));
  return true;
}

bool OwnedShard::FetchFromBackup(Leader& leader, const ReadQueue::Read& read, AnswerCallback done) {
  Peers& peers = context_.node.peers;
  const std::vector<NodeId> backups = leader.Readers();
  const auto backup = std::ranges::find_if(backups, [&peers](NodeId id) { return !peers.Suspected(id); });
  if (backup == backups.end()) return false;
  context_.node.runtime.Count("write.read_from_backup");
  leader.Announce();
  if (!read.query.newer.empty()) {
    if (!loan_) loan_ = std::make_unique<CeilingLoan>(context_, shard_, *top_);
    loan_->Ask(*backup, commit_);
  }
  // A large read may need longer than a frozen backup is worth, so each try gets as long as all before it took.
  const Duration timeout = kBackupTimeout + (context_.Deadline() - read.deadline);
  peers.Call(*backup, ReadForOwner{shard_, read.query, commit_}, timeout,
             [done = std::move(done), least = commit_](Result<Answer> answer) mutable {
               const bool serves = answer ? answer->position >= least : answer.error().code == Code::kInvalid;
               done(serves ? std::move(answer) : Fail(StillReplaying()));
             });
  return true;
}

Error OwnedShard::Excuse(std::optional<Error> last) {
  if (last) return std::move(*last);
  if (!queue_.ready() || batches_.in_doubt()) return batches_.WhyStalled();
  if (replaying()) return StillReplaying();
  const Instant arrived = context_.node.runtime.Now() - context_.node.settings.request_timeout;
  const auto in_touch = [&](const Process& member) { return context_.node.peers.InTouchSince(member.node, arrived); };
  const Leader& leader = *log_.serving();
  if (serving_since_ > arrived || std::ranges::none_of(leader.placement().members, in_touch)) return Down();
  return {Code::kOverloaded, "this node or its links can't keep up with reads"};
}

void OwnedShard::Pin(Query query, SnapshotCallback done) {
  if (!top_) return done(Fail(Down()));
  if (restore_desk_.refuses_reads()) return done(Fail(restore_desk_.RefusalOfReads()));
  // A scan asks for an empty view before it cuts, where a wait holds up no write.
  const LogIndex position =
      log_.serving() != nullptr && batches_.overdue() && !query.range ? log_.serving()->last() : commit_;
  top_->Pin(position, std::move(query), context_.Deadline(), std::move(done));
}

LogIndex OwnedShard::AnnounceCommit() {
  Leader* leader = log_.serving();
  if (leader == nullptr) return commit_;
  leader->Announce();
  return leader->commit();
}

bool OwnedShard::ReadsOnBackup() {
  if (!replaying() || !readable() || top_->applied() >= commit_ || restore_desk_.refuses_reads()) return false;
  return !std::ranges::all_of(log_.serving()->Readers(),
                              [this](NodeId id) { return context_.node.peers.Suspected(id); });
}

bool OwnedShard::idle_log_is_long() const { return log_bytes() > kIdleLogBytes + install_bytes_; }

uint64_t OwnedShard::debt_bytes() const {
  if (!top_) return 0;
  // Nothing will trim this log, so as debt it could hold writers back for ever.
  if (top_->top().empty() && top_->applied() >= commit_ && !idle_log_is_long()) return batches_.uncommitted_bytes();
  return std::max(top_->top().bytes() + batches_.uncommitted_bytes(), log_bytes());
}

uint64_t OwnedShard::TakeInheritedBytes() {
  if (!inherited_bytes_) return 0;
  const uint64_t gained = std::max(debt_bytes(), *inherited_bytes_) - *inherited_bytes_;
  inherited_bytes_ = replaying() ? std::optional(*inherited_bytes_ + gained) : std::nullopt;
  return gained;
}

void OwnedShard::HandOverEarly(HandOffReason reason) {
  if (top_) tercet::HandOverEarly(context_.node.runtime, top_->top(), reason);
}

// Among many shards, a top's turn may be minutes away.
void OwnedShard::HandOverForExpiry() {
  const Instant now = context_.node.runtime.Now();
  if (now < expiry_weighed_until_ || !HasPassed(merge_deadlines_.wall, top_->top().time().wall)) return;
  expiry_weighed_until_ = now + context_.node.settings.hand_off_after / 4;
  if (top_->top().empty() || !MuchHasExpired(manifest_owner_->latest(), clock_.Wall())) return;
  LogTime({.wall = clock_.Wall()}, life_.Bind([this](const Result<bool>&) {
    // The top has the stamp by then.
    context_.node.runtime.Post(life_.Bind([this] { HandOverEarly(HandOffReason::kExpiry); }));
  }));
}

// Expiry frees a holder's disk only through a hand-off, so it must count as a deletion for one that waits for room.
void OwnedShard::ShrinkOffer() {
  Top& top = top_->top();
  const std::shared_ptr<const Run> offer = top.offer();
  if (!offer) return;
  if (const UnixMs then = offer->info().wall; offer_wanted_as_of_ <= then) {
    const UnixMs now = std::max(then, clock_.Wall());
    uint64_t bytes = 0;
    uint64_t expired = 0;
    const auto weigh = [&](const RunInfo& run) {
      bytes += run.LiveBytes() - run.ExpiredBytes(then);
      expired += run.ExpiredBytes(now) - run.ExpiredBytes(then);
    };
    for (const auto& run : *top.runs()) weigh(run->info());
    for (const RunInfo& run : manifest_owner_->latest().runs) weigh(run);
    if (expired > bytes / 10) offer_wanted_as_of_ = now;
  }
  if (batches_.stamped().wall < offer_wanted_as_of_) StampIfPast({.wall = offer_wanted_as_of_});
  top.ShrinkOffer(offer_wanted_as_of_);
  if (deep::NeedOf(manifest_owner_->latest(), offer->info()).deleted > 0) top.SiftOffer();
  manifest_owner_->OfferDeletions(top.deletions());
}

void OwnedShard::HandOverForMove(Callback<Result<>> done) {
  Runtime& runtime = context_.node.runtime;
  // A node that is stopping has only so long to be rid of its shards.
  if (context_.node.leaving || !readable() || batches_.stalled() || top_->top().empty()) return done({});
  if (log_bytes() < context_.node.settings.top_bytes / kSoonReplayedShare) return done({});
  HandOverEarly(HandOffReason::kMove);
  moves_.Add(top_->top().last_write(), runtime.Now() + ShortenLog::kLongest, std::move(done));
  moves_.Release(log_.serving()->covered());
}

bool OwnedShard::CutForPurge(uint64_t purge) {
  if (!readable() || !queue_.ready() || !clock_.started() || restore_desk_.filling()) return false;
  if (manifest_owner_->latest().erasure.purge == purge) return false;
  Leader& leader = *log_.serving();
  if (!purge_cut_ || purge_cut_->purge() != purge) {
    if (context_.node.clock.UnsureUpTo() != 0) return false;
    // A stamp would keep an empty cluster from being restored into.
    if (!top_->top().empty() || batches_.uncommitted_bytes() > 0 || top_->applied() < commit_ ||
        !manifest_owner_->latest().runs.empty()) {
      StampIfPast(clock_.Read());
    }
    batches_.Flush();
    purge_cut_.emplace(purge, leader.last());
  }
  purge_cut_->Advance({context_.node.runtime, leader, top_->top(), receipts_, *manifest_owner_});
  return true;
}

std::optional<PurgeGoal> OwnedShard::GoalOfPurge(uint64_t purge) {
  if (!readable() || erasure_.purge != purge || erasure_.stage != Erasure::Stage::kDone) return std::nullopt;
  return PurgeGoal{shard_, erasure_.epoch, erasure_.cut, erasure_.done_at};
}

void OwnedShard::Describe(ShardReport& report) {
  report.replaying = replaying();
  report.stalled = batches_.stalled();
  report.debt_bytes = debt_bytes();
  report.writes = batches_.writes();
  report.write_bytes = batches_.write_bytes();
  report.reads = reads_;
  restore_desk_.Describe(report);
  if (serving()) manifest_owner_->Describe(report);
}

}  // namespace tercet
