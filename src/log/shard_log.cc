#include "log/shard_log.h"

#include "log/epoch/salvage_mark.h"

namespace tercet {
namespace {

constexpr Duration kStarvedAfter = 3s;
constexpr Duration kSecondLookAfter = 1s;

}  // namespace

ShardLog::ShardLog(LogContext& context, Sequencer& sequencer, ShardId shard, LogListener& listener)
    : context_(context),
      sequencer_(sequencer),
      progress_(context.tracks[shard]),
      shard_(shard),
      listener_(listener),
      fed_(context.runtime.Now()) {
  // No later change of the map may come to end a follower of an epoch that has ended already.
  const std::vector<ShardEntry>& entries = context.map.shards;
  if (shard < entries.size() && entries[shard].active) promised_ = entries[shard].active->epoch;
}

void ShardLog::SetConsumer(Consumer* consumer) {
  log_reader_ =
      consumer != nullptr ? std::make_unique<LogReader>(context_, shard_, *consumer, [this] { Pump(); }) : nullptr;
  progress_.consumer = consumer;
  progress_.reader_idle = true;
}

void ShardLog::Offer(const Record& record) {
  if (!log_reader_ || follower_->sealed()) return;
  log_reader_->Offer(record, *follower_);
  progress_.reader_idle = false;
}

void ShardLog::Pump() {
  if (!log_reader_ || !follower_) return;
  log_reader_->Pump(*follower_);
  progress_.reader_idle = log_reader_->idle();
}

void ShardLog::TellNews() {
  context_.news.insert(shard_);
  listener_.OnNews();
}

Epoch ShardLog::promised() const { return std::max(promised_, context_.store.LatestEpoch(shard_)); }

void ShardLog::Promise(Epoch epoch) {
  ++context_.epochs_stamp;
  promised_ = std::max(promised_, epoch);
  if (leader_ && leader_->epoch() < epoch) StopLeading(epoch.number);
  if (follower_ && follower_->epoch() < epoch) follower_->Seal(epoch);
}

std::unique_ptr<Leader> ShardLog::StopLeading(uint64_t superseded_by) {
  if (leader_->serving()) {
    listener_.OnSealing(shard_);
    led_ = {leader_->epoch(), leader_->commit()};
    context_.store.NoteLastCommit(shard_, {leader_->epoch(), leader_->commit()});
  }
  leader_->Stop();
  const bool was_active = leader_->last() > leader_->opening().index();
  ended_ = ShardReport{shard_, leader_->epoch(), was_active ? ShardPhase::kSealed : ShardPhase::kOutbid, superseded_by};
  std::unique_ptr<Leader> stopped = std::move(leader_);
  second_look_.reset();
  TellNews();
  return stopped;
}

void ShardLog::OnMapChanged(const ShardEntry& entry) {
  const Process& self = context_.peers.self();
  if (entry.active) {
    const Placement& active = *entry.active;
    Promise(active.epoch);
    unopened_.erase(unopened_.begin(), unopened_.lower_bound(active.epoch));
    if (leader_ && leader_->epoch() == active.epoch) leader_->Activate();
    if (follower_ && follower_->epoch() < active.epoch && !active.HasFollower(self)) {
      follower_.reset();
      listener_.OnFollowing(shard_);
    }
  }
  const Epoch wanted = entry.proposal ? entry.proposal->next.epoch : Epoch{};
  if (candidate_ && candidate_->proposal().next.epoch != wanted) {
    if (leader_ && leader_->epoch() == candidate_->proposal().next.epoch) StopLeading(leader_->epoch().number);
    heard_marks_ = candidate_->marks();
    candidate_.reset();
  }
  // A mark also confirms a disk, and one from before the shard last served would confirm an old image.
  const Epoch active = entry.active ? entry.active->epoch : Epoch{};
  if (std::exchange(heard_under_, active) != active || !entry.proposal) heard_marks_.clear();
  if (entry.proposal && entry.proposal->next.owner() == self && wanted != last_stood_) Stand(entry, *entry.proposal);
  if (ended_ && entry.active && entry.active->epoch > ended_->epoch) ended_.reset();
}

// An owner that stays knows where its log ends, so it sends the open record along with the seals, and one sync serves
// both. That is only a guess until they are answered, since etcd may have forgotten a later epoch.
void ShardLog::Stand(const ShardEntry& entry, const Proposal& proposal) {
  const Epoch epoch = proposal.next.epoch;
  const Epoch latest = std::max(promised(), last_stood_);
  if (epoch < latest || (follower_ && follower_->epoch() == epoch)) {
    ended_ = ShardReport{shard_, epoch, ShardPhase::kOutbid, latest.number};
    return TellNews();
  }
  last_stood_ = epoch;
  // Its last records must leave before its seals, or the members would refuse them and then have to fetch them.
  const bool stays = serving() != nullptr && entry.active && entry.active->epoch == leader_->epoch() &&
                     proposal.waiver == Waiver::kNone;
  const std::unique_ptr<Leader> old = leader_ ? StopLeading(epoch.number) : nullptr;
  if (old) Promise(epoch);
  Candidate::Hooks hooks{[this, epoch](Opening opening) {
                           context_.runtime.Post(life_.Bind([this, epoch, opening = std::move(opening)]() mutable {
                             if (candidate_ && candidate_->proposal().next.epoch == epoch)
                               OnDecided(std::move(opening));
                           }));
                         },
                         [this] { TellNews(); },
                         [this](const Checkpoint& logged, const IndexRanges& left, Callback<Checkpoint> done) {
                           listener_.RecallCheckpoint(shard_, logged, left, std::move(done));
                         },
                         [this](NodeId owner, Task done) { listener_.PrepareMove(shard_, owner, std::move(done)); }};
  candidate_ = std::make_unique<Candidate>(context_, shard_, entry.active, proposal, std::move(hooks), unopened_,
                                           std::exchange(heard_marks_, {}));
  unopened_.insert(epoch);
  if (RestsOnItsOwner(proposal.next)) context_.store.NoteUnopened(shard_, epoch);
  if (!stays || context_.runtime.Chaos("log.no_guess")) return;
  guessed_ = epoch;
  Lead(Guess(old->opening(), old->last(), old->commit(), old->checkpoint(), proposal.next));
}

void ShardLog::OnDecided(Opening opening) {
  const Epoch epoch = opening.placement.epoch;
  const Waiver waiver = candidate_->proposal().waiver;
  may_activate_alone_ = candidate_->CertainToBeFound();
  candidate_.reset();
  if (guessed_ != epoch && promised() <= epoch) {
    if (MarkIfSalvaged(opening, waiver)) listener_.MarkManifest(opening.checkpoint, waiver);
    return Lead(std::move(opening));
  }
  if (leader_ && ContinueAlike(leader_->opening(), opening)) return AdvanceOpening();
  if (leader_) {
    context_.runtime.Count("log.guess_wrong");
    StopLeading(epoch.number);
  }
  if (!ended_ || ended_->epoch != epoch) ended_ = ShardReport{shard_, epoch, ShardPhase::kOutbid, promised().number};
  TellNews();
}

void ShardLog::AdvanceOpening() {
  if (candidate_ || !leader_->opened()) return;
  if (!context_.store.NoteOpened(shard_, leader_->epoch())) return AnnounceOpening();
  context_.store.wal().AfterSync(life_.Bind([this, epoch = leader_->epoch()] {
    if (leader_ && leader_->epoch() == epoch) AnnounceOpening();
  }));
}

// After a right guess the owner does not wait for etcd. Any later proposal seals a party that this one has sealed, and
// so finds this epoch, as it would one that etcd had forgotten.
void ShardLog::AnnounceOpening() {
  unopened_.erase(leader_->epoch());
  confirmation_ = {};
  TellNews();
  if (guessed_ != leader_->epoch() || !may_activate_alone_) return;
  context_.runtime.Count("log.activated_alone");
  leader_->Activate();
}

void ShardLog::Lead(Opening opening) {
  const Epoch epoch = opening.placement.epoch;
  Promise(epoch);
  ended_.reset();
  sealed_at_ = context_.runtime.Now();
  would_open_with_ = Waiver::kNone;
  context_.runtime.Count("log.epoch_opened");
  NoteEarlierSalvage(opening);
  const Process self = context_.peers.self();
  follower_ = std::make_unique<Follower>(context_, shard_, opening, [this, self](const Ack& ack) { OnAck(self, ack); });
  Leader::Hooks hooks{[this](const Append& append, const Record* record) { Deliver(append, record); },
                      [this](const Record& record) { Offer(record); }, [this] { AdvanceOpening(); }};
  leader_ = std::make_unique<Leader>(context_, sequencer_, shard_, std::move(opening), std::move(hooks));
  listener_.OnFollowing(shard_);
  leader_->Start();
}

// The only copy of the tail may have been lost since the seal. An opening is never changed, so if the seals would now
// give an earlier end, the epoch makes way for another.
void ShardLog::Reconsider() {
  if (!leader_ || leader_->opened() || candidate_) return second_look_.reset();
  if (second_look_) return second_look_->Tick();
  if (context_.runtime.Now() - sealed_at_ < kSecondLookAfter) return;
  const ShardEntry& entry = context_.map.shards[shard_];
  if (!entry.proposal || entry.proposal->next.epoch != leader_->epoch() || entry.proposal->waiver == Waiver::kLoss)
    return;
  const auto on_decided = [this](const Opening& opening) {
    context_.runtime.Post(life_.Bind([this, opening] { OnSecondLook(opening); }));
  };
  second_look_ =
      std::make_unique<Candidate>(context_, shard_, entry.active, *entry.proposal, Candidate::Hooks{on_decided, [] {}});
}

void ShardLog::OnSecondLook(const Opening& opening) {
  if (!leader_ || leader_->epoch() != opening.placement.epoch || leader_->opened() || !second_look_) return;
  const std::unique_ptr<Candidate> look = std::move(second_look_);
  would_open_with_ = Waiver::kNone;
  for (const Waiver waiver : {Waiver::kSilence, Waiver::kUnaided}) {
    const std::optional<Opening> waived = look->Successor(waiver);
    if (waived && waived->index() < leader_->opening().resumes_at()) would_open_with_ = waiver;
  }
  sealed_at_ = context_.runtime.Now();
  if (opening.index() >= leader_->opening().resumes_at()) return;
  context_.runtime.Count("log.opening_given_up");
  StopLeading(leader_->epoch().number);
}

// A member must not acknowledge an opening on the strength of a trim in a history that was given up. The salvage's own
// epoch may yet come to nothing, so that one is noted only when it commits.
void ShardLog::NoteEarlierSalvage(const Opening& opening) {
  if (opening.checkpoint.salvaged == opening.placement.epoch) return;
  context_.store.RememberSalvage(shard_, opening.checkpoint.salvaged, opening.lineage, opening.checkpoint.cuts);
}

bool ShardLog::Join(const Process& from, const Record& record) {
  auto opening = Decode<Opening>(record.body());
  if (!opening || !opening->well_formed() || opening->copy_after > opening->index() ||
      opening->placement.owner() != from || opening->placement.epoch != record.epoch() ||
      !opening->placement.HasFollower(context_.peers.self())) {
    return false;
  }
  // A controller that has forgotten the shard must not be able to create it again.
  const bool recreates = opening->index() == 1 && context_.store.memory(shard_).active.has_value();
  if (record.epoch() < promised() || recreates) {
    context_.runtime.Count("log.stale_opening_refused");
    context_.outbox.Send(from.node, Ack{.shard = shard_, .epoch = record.epoch(), .sealed_by = promised().number});
    return false;
  }
  Promise(record.epoch());
  NoteEarlierSalvage(*opening);
  follower_ =
      std::make_unique<Follower>(context_, shard_, std::move(*opening),
                                 [this, owner = from.node](const Ack& ack) { context_.outbox.Send(owner, ack); });
  listener_.OnFollowing(shard_);
  return true;
}

void ShardLog::OnAppend(const Process& from, const Append& append) {
  if (append.record.empty()) return OnAppend(from, append, nullptr);
  const auto record = Record::Parse(append.record);
  if (!record || record->shard() != shard_ || record->epoch() != append.epoch)
    return context_.runtime.Count("log.bad_record_received");
  OnAppend(from, append, &*record);
}

void ShardLog::OnAppend(const Process& from, const Append& append, const Record* record) {
  const bool bad_record = record != nullptr && (record->kind() == RecordKind::kMemory || record->index() > append.last);
  if (bad_record || !LogProgress::InOrder(append.covered, append.commit, append.last))
    return context_.runtime.Count("log.bad_record_received");
  if (!follower_ || follower_->epoch() != append.epoch) {
    if (record != nullptr && record->kind() == RecordKind::kOpen) {
      if (!Join(from, *record)) return;
    } else {
      if (append.epoch < promised()) {
        context_.runtime.Count("log.stale_append_refused");
        context_.outbox.Send(from.node, Ack{.shard = shard_, .epoch = append.epoch, .sealed_by = promised().number});
      }
      return;
    }
  }
  if (progress_.part == LogProgress::Part::kOwner) return context_.runtime.Count("log.bad_record_received");
  if (record != nullptr) Offer(*record);
  Deliver(append, record);
}

void ShardLog::Deliver(const Append& append, const Record* record) {
  follower_->OnAppend(append, record);
  Pump();
}

void ShardLog::OnAck(const Process& from, const Ack& ack) {
  if (!leader_ || leader_->epoch() != ack.epoch) return;
  if (ack.sealed_by == 0) return leader_->OnAck(from, ack);
  if (leader_->placement().HasFollower(from)) StopLeading(ack.sealed_by);
}

bool ShardLog::calm() const {
  return !candidate_ && (!leader_ || leader_->serving()) && (!follower_ || follower_->calm());
}

void ShardLog::OnSeal(const Seal& seal, const Identity& identity, Responder<Seal> respond) {
  if (seal.proposal.epoch < promised()) return respond(SealReply{.promised = promised()});
  Promise(seal.proposal.epoch);
  const auto& active = context_.store.memory(shard_).active;
  if (!active || active->epoch < seal.proposal.epoch)
    context_.store.RememberProposal(shard_, seal.proposal, seal.abandoned);

  const bool went_back = context_.marks.WentBack(seal.member);
  SealReply reply{.promised = seal.proposal.epoch,
                  .same_disk = Contains(identity.incarnations, seal.member) && !went_back,
                  .same_process = seal.member == context_.peers.self().incarnation,
                  .never_opened = unopened_.contains(seal.epoch),
                  .clean_shutdown = Contains(identity.finished, seal.member) && !went_back,
                  .ended = PositionOf(seal.member, identity.log_ends),
                  .marks = context_.marks.Of(seal.parties),
                  .second = context_.tracks[shard_].second};
  if (const CommitPoint known = context_.store.KnownCommit(shard_); known.epoch == seal.epoch)
    reply.commit = known.index;
  if (follower_ && follower_->epoch() == seal.epoch) reply.commit = follower_->commit();
  if (led_.epoch == seal.epoch) reply.commit = led_.index;
  auto answer = [this, seal, reply = std::move(reply), respond = std::move(respond)]() mutable {
    reply.memory = context_.store.memory(shard_);
    reply.holding = context_.store.Holding(shard_, seal.epoch);
    if (seal.salvage) reply.extents = context_.store.Extents(shard_);
    respond(std::move(reply));
  };
  // A repeat awaits the same sync as the first: that covers the promise, and all that was taken before it.
  const SealId id{seal.proposal.epoch, seal.epoch, seal.member};
  if (!unsynced_seals_.insert_or_assign(id, std::move(answer)).second)
    return context_.runtime.Count("log.seals_merged");
  const auto answer_after_sync = [this, id] {
    context_.store.wal().AfterSync(life_.Bind([this, id] { unsynced_seals_.extract(id).mapped()(); }));
  };
  seal.salvage ? context_.gleaner.TakeBack(shard_, life_.Bind(answer_after_sync)) : answer_after_sync();
}

void ShardLog::OnStoreChanged(bool damage) {
  if (damage && leader_) leader_->RestoreUncommitted();
  if (follower_) follower_->OnStoreChanged(damage);
}

void ShardLog::Tick() {
  if (candidate_) candidate_->Tick();
  if (serving() != nullptr && !leader_->files_found() && listener_.FilesFound(shard_)) leader_->NoteFilesFound();
  if (leader_) leader_->Tick();
  if (follower_) follower_->Tick();
  Pump();
  if (!(follower_ && follower_->starved()) && !(log_reader_ && log_reader_->starved())) fed_ = context_.runtime.Now();
  Reconsider();
}

Result<EpochStatus> ShardLog::standing() {
  const Leader* leader = serving();
  if (leader == nullptr) return Fail(Code::kUnavailable, "this node does not serve the shard");
  return EpochStatus{leader->placement(), leader->opening().lineage, leader->copied() && listener_.FilesFound(shard_),
                     leader->opening().checkpoint.salvaged, leader->opening().checkpoint.cuts};
}

void ShardLog::OnKeeperPromised(NodeId keeper, Epoch epoch) {
  if (serving() != nullptr && leader_->epoch() < epoch && !Names(leader_->placement().members, keeper))
    StopLeading(epoch.number);
}

bool ShardLog::leftover() const {
  const bool keeps = context_.store.HasRecords(shard_) || !context_.store.memory(shard_).proposals.empty();
  return keeps && !(follower_ && follower_->votes());
}

bool ShardLog::stranded() const {
  if (!follower_ || follower_->commit() != 0 || shard_ >= context_.map.shards.size()) return false;
  const ShardEntry& entry = context_.map.shards[shard_];
  return entry.active && !entry.proposal && entry.active->epoch < follower_->epoch();
}

void ShardLog::OnStanding(const EpochStatus& standing) {
  const Placement& placement = standing.placement;
  // A member that has restarted still vouches for this epoch. And a later epoch may count on what this node holds,
  // though the owner that answered knows nothing of it.
  if (Names(placement.members, context_.peers.self().node) || promised() > placement.epoch) return;
  if (!standing.copied || !leftover()) return;
  context_.runtime.Count("log.released");
  Promise(placement.epoch);
  context_.store.RememberSalvage(shard_, standing.salvaged, standing.lineage, standing.cuts);
  context_.store.Release(shard_, placement);
}

std::optional<ShardReport> ShardLog::Report() {
  std::optional<ShardReport> report = Describe();
  if (!report) return report;
  report->needs_no_operator &= TrustsDisks(context_.map.settings);
  if (!report->needs_no_operator) return report;
  const Instant now = context_.runtime.Now();
  confirmation_.Renew(now);
  report->confirmed_ms = (now - confirmation_.since()) / 1ms;
  return report;
}

std::optional<ShardReport> ShardLog::Describe() const {
  if (candidate_) {
    const uint64_t outbid_by = candidate_->outbid_by();
    ShardReport report{shard_, candidate_->proposal().next.epoch,
                       outbid_by != 0 ? ShardPhase::kOutbid : ShardPhase::kSealing, outbid_by};
    candidate_->Describe(report);
    return report;
  }
  if (ended_) return ended_;
  if (!leader_) return std::nullopt;
  ShardReport report{shard_, leader_->epoch(), ShardPhase::kSealing, leader_->epoch().number};
  const bool announced = leader_->opened() && !unopened_.contains(leader_->epoch());
  if (announced) report.phase = leader_->serving() ? ShardPhase::kServing : ShardPhase::kOpened;
  report.needs_no_record = announced && may_activate_alone_;
  if (context_.runtime.Now() - fed_ > kStarvedAfter)
    report.waiting_for = "a node that holds part of its log to come back";
  if (would_open_with_ != Waiver::kNone && !leader_->opened()) {
    report.needs = Waiver::kSilence;
    report.needs_no_operator = would_open_with_ == Waiver::kUnaided;
    report.waiting_for =
        std::string("a damaged record at the end of its log, which no other member has. If it stays unreadable, ") +
        kPlainSalvage;
  }
  report.copying_tail = !leader_->opened() && follower_->fetching();
  leader_->Describe(report);
  return report;
}

}  // namespace tercet
