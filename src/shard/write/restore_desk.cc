#include "shard/write/restore_desk.h"

#include "archive/format.h"
#include "base/check.h"
#include "cluster/features.h"
#include "deep/common/install_check.h"
#include "shard/common/recall.h"
#include "shard/write/early_hand_offs.h"
#include "top/recent_versions.h"

namespace tercet {
namespace {

using restore::Stage;

constexpr Duration kLongestAnswer = 1s;
constexpr Duration kOfferLapsesAfter = 4s;
// A promotion that was interrupted must not fence the source when a follower next starts.
constexpr Duration kAskLapsesAfter = 4s;
constexpr Duration kRenewEvery = 1min;

auto Busy() { return Fail(Code::kUnavailable, "the shard is changing"); }

bool MayShift(Stage from, Stage to) {
  switch (from) {
    case Stage::kOpen:
      return to == Stage::kDemoted;
    case Stage::kLoading:
      return to == Stage::kLoaded || to == Stage::kOpen;
    case Stage::kLoaded:
      return to == Stage::kOpen || to == Stage::kStandby || to == Stage::kFollowing;
    case Stage::kStandby:
      return to == Stage::kOpen || to == Stage::kFollowing;
    case Stage::kFollowing:
      return to == Stage::kOpen;
    case Stage::kDemoted:
      return to == Stage::kOpen || to == Stage::kDemoted;
  }
  return false;
}

Closure ClosureOf(Stage stage) {
  switch (stage) {
    case Stage::kOpen:
      break;
    case Stage::kLoading:
    case Stage::kLoaded:
      return Closure::kLoading;
    case Stage::kStandby:
      return Closure::kStandby;
    case Stage::kFollowing:
      return Closure::kFollowing;
    case Stage::kDemoted:
      return Closure::kDemoted;
  }
  return Closure::kNone;
}

std::optional<Error> RefusalOfWrites(const Restoration& restoration, bool fenced) {
  if (restoration.filling()) return Loading();
  if (fenced) return Error{Code::kReadOnly, "this cluster takes no writes, since its standby has been promoted"};
  if (restoration.stage == Stage::kOpen) return std::nullopt;
  return Error{Code::kReadOnly, std::string("this cluster ") +
                                    (restoration.standby() ? "is a standby" : "was demoted") +
                                    ", and takes no writes until `tercet promote`"};
}

}  // namespace

void ServeCharts(NodeContext& node, const Lifetime& life) {
  using restore::AskChart;
  node.peers.Serve<AskChart>(life.Bind([&node](const Process&, const AskChart&, Responder<AskChart> respond) {
    const ClusterMap& map = node.map();
    if (map.shards.empty()) return respond(Fail(NoMap()));
    restore::Chart chart{map.cluster_id};
    for (const auto& [id, info] : map.nodes) chart.nodes.push_back(info);
    for (const ShardEntry& shard : map.shards)
      chart.owners.push_back((shard.active ? shard.active->owner() : node.peers.self()).node);
    respond(std::move(chart));
  }));
}

RestoreDesk::RestoreDesk(WriteContext& context, ShardId shard, Batches& batches, ShardClock& clock, WriteQueue& queue,
                         WriteQueue::Source& source)
    : context_(context), shard_(shard), batches_(batches), clock_(clock), queue_(queue), source_(source) {}

void RestoreDesk::OnManifest(const Manifest& manifest, Top& top) {
  const Restoration before = std::exchange(committed_, manifest.restoration);
  emptied_ = EmptiedAndClosed(manifest);
  top.NoteLoaded(committed_.loaded, manifest.Stamp());
  top.NoteSetBack(committed_.set_back_at);
  if (before.set_back_at != committed_.set_back_at) batches_.ForgetTimeOfDay();
  if (owner_ != nullptr && before == committed_) return;
  const bool fills = before.filling() || committed_.filling() || before.torn();
  if (fills) context_.scans.ForgetKeys(shard_);  // Loaded runs bring keys that no write tells of.
  if (owner_ != nullptr && fills) {
    // None of what this epoch has learnt of the shard's versions and times still holds.
    context_.open.line(shard_).unseen_versions = {};
    clock_.Reset();
  }
  SetGates(committed_);
  if (owner_ == nullptr) return;
  context_.fences.SetLease(shard_, committed_.lease);
  context_.node.runtime.Post(life_.Bind([this] { AnswerWaiters(); }));
}

Error RestoreDesk::RefusalOfReads() const {
  if (filling_) return Loading();
  if (committed_.torn())
    return {Code::kUnavailable,
            "this standby has only part of a large second, until `tercet restore --follow` goes on"};
  return {Code::kLoading, "a salvage has emptied this shard, and it waits for `tercet restore` or `tercet promote`"};
}

void RestoreDesk::SetGates(const Restoration& restoration) {
  filling_ = restoration.filling();
  clock_.HoldWall(restoration.filling() || restoration.standby());
  const bool fenced = restoration.fenced || Fenced(restoration);
  queue_.SetRefusal(RefusalOfWrites(restoration, fenced));
  context_.fences.SetFenced(shard_, fenced);
}

void RestoreDesk::SetManifestOwner(ManifestOwner* owner) {
  owner_ = owner;
  context_.fences.SetLease(shard_, owner != nullptr ? std::optional(committed_.lease) : std::nullopt);
  seeks_contact_ = false;
  asked_ = {};
  drained_ = 0;
  reopening_since_.reset();
  for (Waiter& waiter : std::exchange(waiters_, {})) waiter.done(Busy());
}

bool RestoreDesk::Fenced(const Restoration& restoration) const {
  return std::ranges::any_of(context_.fences.found(), [&](const std::string& path) {
    return archive::PromotionFence::Parse(path).Binds(restoration.term) && !Contains(restoration.overruled, path);
  });
}

void RestoreDesk::HeedFences() {
  const bool open = committed_.stage == Stage::kOpen;
  if (!Fenced(committed_) || !(open || committed_.recalled)) return;
  // The look that found the fence has renewed the lease, so this must not wait for the log.
  if (owner_ == nullptr || open || settled()) SetGates(owner_ != nullptr ? owner_->latest().restoration : committed_);
  if (!CheckReady()) return;
  Manifest next = owner_->latest();
  next.restoration.time = {};
  next.restoration.recalled = false;
  next.restoration.fenced = open;
  SetStage(std::move(next), Stage::kDemoted);
}

// The new round tells the leader when the archive has the change.
void RestoreDesk::LogLease() {
  if (owner_ == nullptr || filling_) return;
  const SourceLease lease = context_.fences.NextLease(committed_.lease);
  if (lease == committed_.lease || !CheckReady()) return;
  TERCET_CHECK(committed_.stage != Stage::kOpen || !Fenced(committed_));  // HeedFences comes first.
  Manifest next = owner_->latest();
  next.restoration.lease = lease;
  SetStage(std::move(next), committed_.stage);
}

// A standby leaves its fence and then reads the log, and this shard has had its recall archived and then looks for a
// fence. So at least one of the two sees the other.
Result<> RestoreDesk::CheckCallOff(const restore::Shift& shift) {
  const auto refuse = [](const std::string& why) {
    return Fail(Code::kInvalid, why +
                                    ". To open this cluster all the same, make sure that no standby of it takes writes "
                                    "or will be promoted, and add --take-over");
  };
  if (committed_.fenced || Fenced(committed_)) return refuse("a standby has been promoted in this cluster's place");
  const ArchiveOrder& order = context_.node.control.archive().order();
  if (!order.on() || (committed_.demoted_in != 0 && committed_.demoted_in != order.label_id))
    return refuse(
        "the archive has been stopped or moved since the demotion, so a standby can't learn that the switch is off");
  if (shift.recalls) return {};
  if (!committed_.recalled) return Fail(Code::kInvalid, "the cluster has just been demoted: run the command again");
  if (features::kArchivedRecalls.In(context_.node.control.version()) &&
      !context_.fences.IsArchived(shard_, committed_.round))
    return Fail(Code::kUnavailable, "the archive does not say yet that the switch is off");
  reopening_since_ = reopening_since_.value_or(context_.node.runtime.Now());
  if (context_.fences.LookedAfter(*reopening_since_)) return {};
  return Fail(Code::kUnavailable, "no backup has looked yet whether a standby has been promoted");
}

void RestoreDesk::RenewManifest() {
  const ArchiveLink& archive = context_.node.control.archive();
  if (!archive.awaits_bases()) return;
  const Instant now = context_.node.runtime.Now();
  if ((renewed_for_ == archive.order().run && now - renewed_at_ < kRenewEvery) || filling_ || !CheckReady()) return;
  renewed_for_ = archive.order().run;
  renewed_at_ = now;
  owner_->Restate(owner_->latest());
}

void RestoreDesk::SeekContact() {
  if (!context_.fences.wants_contact() || owner_ == nullptr || context_.logs.Of(shard_).serving() == nullptr) return;
  if (std::exchange(seeks_contact_, true)) return;
  leader().Confirm(life_.Bind([this, asked = context_.node.runtime.Now()] {
    seeks_contact_ = false;
    context_.fences.NoteContact(asked);
  }));
}

void RestoreDesk::Tick() {
  SeekContact();
  RenewManifest();
  HeedFences();
  LogLease();
  if (!filling_ || owner_ == nullptr || context_.logs.Of(shard_).serving() == nullptr) return;
  // No install of the run is accepted once the deep levels cover its place in the log.
  if (owner_->loading() && context_.node.runtime.Now() > lent_until_) owner_->SkipTo(leader().commit(), {});
  AnswerWaiters();
}

void RestoreDesk::Describe(ShardReport& report) {
  report.closure = ClosureOf(committed_.stage);
  report.fenced = committed_.fenced;
  report.source_lease = committed_.lease;
  report.round = committed_.round;
  report.source_lease_lapsed = committed_.stage == Stage::kOpen && context_.fences.LeaseLapsed();
  if (const Top* top = report.closure == Closure::kFollowing ? source_.CurrentTop() : nullptr)
    report.behind_ms = std::max(context_.node.clock.Steady(), top->time().wall) - top->time().wall;
}

Result<> RestoreDesk::CheckReady() {
  if (owner_ == nullptr || !queue_.ready()) return Fail(Down());
  return source_.CurrentTop() != nullptr && settled() ? Result<>() : Busy();
}

bool RestoreDesk::Used(const Top& top) const {
  const Manifest& latest = owner_->latest();
  const bool restored = committed_.origin.label_id != 0;
  return !top.empty() || batches_.uncommitted_bytes() > 0 ||
         (!restored && (committed_.took_over || top.time() != ShardTime())) ||
         std::max(latest.handed_over, latest.runs.empty() ? 0 : latest.runs.front().upto) > committed_.loaded;
}

Manifest RestoreDesk::Retaining(const std::function<bool(const RunInfo&)>& stays) const {
  Manifest next = owner_->latest();
  std::erase_if(next.runs, std::not_fn(stays));
  next.restoration.loaded = next.covered = leader().commit();
  return next;
}

// So that all that any top holds lies at or before `loaded`. Only a following shard has any writes to keep.
Result<> RestoreDesk::EmptyTop() {
  batches_.Flush();
  if (leader().last() != leader().commit()) return Busy();
  Top& top = *source_.CurrentTop();
  if (committed_.stage != Stage::kFollowing || top.empty()) return {};
  HandOverEarly(context_.node.runtime, top, HandOffReason::kRestore);
  return owner_->offer_lacks_room() ? Fail(NoRoom()) : Busy();
}

bool RestoreDesk::LostSome() const {
  const Manifest& latest = owner_->latest();
  return !latest.salvaged_whole && !latest.descent().Includes(committed_.begun_in);
}

// A shard closes at once, and opens only when that has committed.
void RestoreDesk::SetStage(Manifest next, Stage stage) {
  next.restoration.stage = stage;
  next.restoration.round = committed_.round + 1;
  reopening_since_.reset();
  if (stage == Stage::kLoading || stage == Stage::kDemoted) SetGates(next.restoration);
  batches_.Flush();
  owner_->Restate(std::move(next));
}

Result<> RestoreDesk::Take(NodeId /*from*/, const restore::Inspect& inspect) {
  if (inspect.ask == 0) return {};
  asked_ = inspect;
  asked_at_ = context_.node.runtime.Now();
  return {};
}

Result<> RestoreDesk::Take(NodeId /*from*/, const restore::Begin& begin) {
  Top& top = *source_.CurrentTop();
  const bool replaceable =
      committed_.filling() || committed_.stage == Stage::kFollowing || (committed_.origin.label_id == 0 && !Used(top));
  if (begin.round != committed_.round || !replaceable) return {};
  const bool falls = top.time().wall > begin.origin.time;
  if (falls && !begin.sets_back) return Fail(Code::kInvalid, "the cluster has reached a later time already");
  if (committed_.torn()) return DropParts();
  if (Result<> emptied = EmptyTop(); !emptied) return emptied;
  const bool follows = committed_.stage == Stage::kFollowing;
  Manifest next = Retaining([&](const RunInfo& run) { return follows || committed_.IsOld(run); });
  next.RaiseTimeTo(top.time());
  next.erasure = {};  // A purge that is under way begins again on the new runs.
  next.restoration = {.origin = begin.origin,
                      .loaded = next.covered,
                      .old_upto = follows ? next.covered : committed_.old_upto,
                      .time = follows ? top.time() : committed_.time,
                      .begun_in = next.version + 1,
                      .set_back_at = falls ? next.covered : committed_.set_back_at,
                      .lease = committed_.lease};
  if (falls) {
    next.wall = begin.origin.time;
    next.forgotten = 0;
  }
  SetStage(std::move(next), Stage::kLoading);
  return {};
}

Result<> RestoreDesk::Take(NodeId from, const restore::Load& load) {
  if (load.round != committed_.round || committed_.stage != Stage::kLoading || load.number != committed_.runs)
    return {};
  if (committed_.BeganOtherThan(load.base)) return {};
  // The sender has missed the answer, and another's run has come since. A second install would be refused for ever.
  if (!owner_->loading() && deep::HasRun(owner_->latest(), load.run.table.id)) {
    Manifest next = owner_->latest();
    next.restoration.last_table = load.run.table.id;
    owner_->Restate(std::move(next));
    return {};
  }
  if (!owner_->loading()) {
    RunInfo run = load.run;
    run.after = owner_->latest().covered;
    run.upto = leader().commit();
    run.time = run.wall = run.forgotten = 0;  // Times can't fall, so they wait until the shard opens.
    if (run.upto <= run.after) return Busy();
    if (!run.WellFormed() || run.entries == 0) return Fail(Code::kInvalid, "the archive has a malformed run");
    Restoration then = committed_;
    ++then.runs;
    then.loaded = run.upto;
    then.last_table = run.table.id;
    then.base = load.base;
    lender_ = from;
    lent_table_ = run.table.id;
    owner_->Load(std::move(run), from, std::move(then));
  }
  if (from == lender_ && load.run.table.id == lent_table_)
    lent_until_ = context_.node.runtime.Now() + kOfferLapsesAfter;
  return owner_->offer_lacks_room() ? Fail(NoRoom()) : Result<>();
}

Result<> RestoreDesk::Take(NodeId /*from*/, const restore::Shift& shift) {
  if (shift.round != committed_.round || !MayShift(committed_.stage, shift.to)) return {};
  const bool replaces_source = shift.takes_over && (committed_.standby() || committed_.refilling());
  if (replaces_source && !shift.proven && features::kSourceLease.In(context_.node.control.version()))
    return Fail(Code::kInvalid,
                "this command is of an earlier release, and takes silence for a proof that the source has stopped: run "
                "that of the cluster's release");
  if (shift.to == Stage::kLoaded && committed_.BeganOtherThan(shift.base)) return {};
  if (committed_.refilling()) {
    EndRefill(shift);
    return {};
  }
  if (committed_.torn()) return DropParts();
  if (owner_->loading()) return Busy();
  const bool reopens = committed_.stage == Stage::kDemoted && (shift.to == Stage::kOpen || shift.recalls);
  if (reopens && !shift.takes_over) {
    if (Result<> safe = CheckCallOff(shift); !safe) return safe;
  }
  Manifest next = owner_->latest();
  next.restoration.recalled = shift.recalls;
  const bool blank = committed_.origin.label_id == 0 && committed_.demoted_in == 0;  // As a salvage leaves a standby's.
  next.restoration.took_over |= (committed_.standby() || blank) && shift.takes_over;
  next.restoration.switched = committed_.standby() && shift.switches;
  if (next.restoration.switched) next.restoration.term = shift.term;
  if (reopens && shift.to == Stage::kOpen) next.restoration.term = std::max(committed_.term, shift.term) + 1;
  if (reopens && shift.takes_over) {
    next.restoration.fenced = false;
    if (Fenced(committed_)) next.restoration.overruled = context_.fences.found();
  }
  if (committed_.stage == Stage::kLoading && shift.to == Stage::kOpen) {
    if (committed_.runs > 0) return {};
    next.restoration.origin = {};  // The restore is called off.
  }
  if (shift.to == Stage::kLoaded) {
    next.restoration.time = shift.time;
    next.restoration.chains = shift.chains;
  }
  if (committed_.stage == Stage::kLoaded) next.RaiseTimeTo(committed_.time);
  if (committed_.standby()) next.restoration.time.wall = Reached();
  if (shift.to == Stage::kDemoted) next.restoration.time = {};
  if (committed_.stage == Stage::kOpen) next.restoration.demoted_in = context_.node.control.archive().order().label_id;
  SetStage(std::move(next), shift.to);
  return {};
}

// Either the new runs are whole, and the old ones go, or a promotion can't wait for that.
void RestoreDesk::EndRefill(const restore::Shift& shift) {
  const bool whole = shift.to == Stage::kLoaded;
  Manifest next = Retaining([&](const RunInfo& run) { return committed_.IsOld(run) != whole; });
  if (whole) {
    next.RaiseTimeTo(shift.time);
    next.restoration.chains = shift.chains;
  } else {
    next.RaiseTimeTo(committed_.time);
  }
  next.restoration.old_upto = 0;
  next.restoration.took_over = shift.takes_over;
  next.restoration.origin.time = next.restoration.time.wall = next.wall;
  SetStage(std::move(next), whole ? Stage::kFollowing : Stage::kOpen);
}

Result<> RestoreDesk::Take(NodeId /*from*/, const restore::Apply& apply) {
  if (apply.round != committed_.round || committed_.stage != Stage::kFollowing) return {};
  const UnixMs reached = Reached();
  // A second follower, whose wait for the lease began later, takes no proof back.
  const bool news = apply.drained != drained_ || apply.source != restore::SourceEnd::kLeased;
  if (apply.drained != 0 && reached >= apply.to && news) {
    drained_ = apply.drained;
    source_end_ = apply.source;
    source_term_ = apply.term;
    source_lease_ms_ = apply.lease_ms;
  }
  if (reached < apply.from || reached >= apply.to) return {};
  if (apply.rest != 0 ? reached != apply.from : apply.to < committed_.ahead_until) return {};
  if (committed_.torn() && (!apply.in_parts || apply.rest != committed_.rest)) return DropParts();
  if (apply.rest != committed_.rest) {
    SetRest(apply);
    return {};
  }
  if (committed_.torn() && apply.entries.empty()) return KeepParts(apply);
  if (!committed_.torn() && apply.in_parts && !apply.entries.empty() &&
      features::kWholeSteps.In(context_.node.control.version()))
    return BeginParts().and_then([]() -> Result<> { return Busy(); });
  if (const bool spent = queue_.members_spent(); !context_.budget.Admits(false, spent))
    return Fail(Code::kOverloaded, RefusalFor(context_.budget.Limit(false, spent)).message);
  return Enter(apply);
}

Result<> RestoreDesk::BeginParts() {
  return EmptyTop().map([this] {
    Manifest next = Retaining([](const RunInfo&) { return true; });
    next.RaiseTimeTo(source_.CurrentTop()->time());
    next.restoration.torn_after = next.covered;
    owner_->Restate(std::move(next));
  });
}

Result<> RestoreDesk::KeepParts(const restore::Apply& apply) {
  return EmptyTop().map([&] {
    Manifest next = Retaining([](const RunInfo&) { return true; });
    next.RaiseTimeTo(source_.CurrentTop()->time());
    if (apply.last) next.RaiseTimeTo({.wall = apply.to});
    next.restoration.torn_after = 0;
    owner_->Restate(std::move(next));
  });
}

Result<> RestoreDesk::DropParts() {
  return EmptyTop().map([this] {
    Manifest next = Retaining([this](const RunInfo& run) { return committed_.IsOld(run); });
    next.RaiseTimeTo(source_.CurrentTop()->time());
    next.restoration.torn_after = 0;
    SetStage(std::move(next), Stage::kFollowing);
  });
}

void RestoreDesk::SetRest(const restore::Apply& apply) {
  Manifest next = owner_->latest();
  next.restoration.rest = apply.rest;
  if (apply.rest != 0) next.restoration.ahead_until = std::max(committed_.ahead_until, apply.to);
  SetStage(std::move(next), Stage::kFollowing);
}

// The source measured its own time, so a deleted key's version gets its whole life again here.
Result<> RestoreDesk::Enter(const restore::Apply& apply) {
  const std::string_view entries = apply.entries.view();
  clock_.Start(source_.CurrentTop()->time());
  Buffer batch;
  const char* start = entries.data();
  bool sound = true;
  const auto on_entry = [&](const Entry& entry) {
    const std::string_view whole(std::exchange(start, entry.end()), entry.end());
    const Result<State> state = ParseState(entry.state);
    sound = sound && state && state->form != Form::kPointer;
    if (!sound || !state->remembers()) return batch.Append(whole);
    AppendMutation(batch, {.key = entry.key, .version = state->version, .forget_at = clock_.NewDeadline()}, 0);
    batches_.Stamp({.measured = clock_.Now()});
  };
  const auto on_stamp = [&sound](const ShardTime&) { sound = false; };
  if (!TryVisitBatch(entries, on_stamp, on_entry) || !sound)
    return Fail(Code::kInvalid, "the archive has writes of a kind that the cluster does not know; upgrade it");
  // The time comes first, since large entries close their batch at once.
  if (apply.last) {
    clock_.NoteWall(apply.to);
    batches_.Stamp({.wall = apply.to});
  }
  if (batch.empty()) return {};
  context_.tops.versions().Note(batch.view());
  context_.open.Enter(shard_, OpenBatches::kNoTicket, batch.view());
  return {};
}

void RestoreDesk::Answer(Done done, bool awaits_load) {
  waiters_.push_back({std::move(done)});
  if (awaits_load) waiters_.back().for_load_until = context_.node.runtime.Now() + kLongestAnswer;
  AnswerWaiters();
}

void RestoreDesk::AnswerWaiters() {
  if (waiters_.empty() || !settled()) return;
  waiters_.remove_if([this](Waiter& waiter) {
    if (owner_->loading() && waiter.for_load_until > context_.node.runtime.Now()) return false;
    batches_.WhenCommitted(context_.Deadline(), [this, done = std::move(waiter.done)](const Result<>& logged) mutable {
      if (!logged) return done(Fail(logged.error()));
      // The top has the last batch by then.
      context_.node.runtime.Post(life_.Bind([this, done = std::move(done)]() mutable { Confirm(std::move(done)); }));
    });
    return true;
  });
}

void RestoreDesk::Confirm(Done done) {
  if (const Result<> ready = CheckReady(); !ready) return done(Fail(ready.error()));
  const Top& top = *source_.CurrentTop();
  const std::vector<Process>& mergers = leader().placement().mergers;
  if (context_.node.runtime.Now() - asked_at_ > kAskLapsesAfter) asked_ = {};
  restore::ShardState state{committed_,
                            top.time(),
                            Used(top),
                            mergers.empty() ? NodeId{} : mergers.front().node,
                            context_.node.clock.Certain(),
                            asked_.ask,
                            drained_,
                            asked_.fence,
                            source_end_,
                            LostSome(),
                            asked_.planned,
                            source_term_,
                            asked_.switched_off,
                            source_lease_ms_,
                            features::kSourceLease.In(context_.node.control.version()),
                            features::kEras.In(context_.node.control.version())};
  leader().Confirm([state = std::move(state), done = std::move(done)]() mutable { done(std::move(state)); });
}

}  // namespace tercet
