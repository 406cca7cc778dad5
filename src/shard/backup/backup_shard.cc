#include "shard/backup/backup_shard.h"

#include <algorithm>

#include "cluster/safety_times.h"
#include "shard/common/recall.h"
#include "shard/common/timely_read.h"
#include "top/stock_ceiling.h"

namespace tercet {
namespace {

constexpr Duration kProofRenewal = 250ms;
constexpr Duration kStockPatience = 100ms;
constexpr Duration kMostLag = 1s;

Descent DescentOf(ShardLog& log) { return ManifestOf(log.follower()->opening().checkpoint).descent(); }

}  // namespace

BackupShard::BackupShard(NodeContext& node, ShardId shard, ShardLog& log, Tops& tops, Holder& holder, ReadStage& stage,
                         archive::Archiver& archiver)
    : node_(node),
      shard_(shard),
      log_(log),
      tops_(tops),
      holder_(holder),
      stage_(stage),
      archiver_(archiver),
      descent_(DescentOf(log)),
      reads_(node.runtime, node.clock, *this, node.reads),
      caught_up_(node.runtime.Now()),
      skipped_(!Covered()) {
  StartTop();
  if (skipped_) top_->top().Forget(log.follower()->opening().index());
}

void BackupShard::StartTop() {
  noted_version_ = 0;
  top_.emplace(node_.runtime, tops_, shard_, log_, holder_.Reader(shard_, descent_), nullptr);
  // A usual record does not touch this object, which would be a cache miss.
  top_->OnRecord([this, &archiver = archiver_](const Record& record) {
    archiver.OnApplied(record);
    if (record.kind() == RecordKind::kInstall && may_load_)
      NoteManifest(ManifestOf(Decode<Checkpoint>(record.body()).value()));
  });
  NoteManifest(ManifestOf(log_.follower()->opening().checkpoint));
}

std::optional<Manifest> BackupShard::WholeManifest() const {
  std::optional<Manifest> whole = Covered() ? holder_.LastWholeManifest(shard_) : std::nullopt;
  const Manifest* latest = holder_.FindManifest(shard_);
  if (!whole || latest == nullptr) return whole;
  if (latest->restoration.torn() || whole->covered < latest->restoration.loaded) return std::nullopt;
  if (latest->erasure.cut <= whole->covered) whole->erasure = latest->erasure;
  return whole;
}

// It goes by the log, since the holder may hear of a restore later, and its tree must not answer until then.
void BackupShard::NoteManifest(const Manifest& manifest) {
  const Restoration& restoration = manifest.restoration;
  if (manifest.version < noted_version_) return;
  noted_version_ = manifest.version;
  filling_ = restoration.filling() || restoration.torn() || EmptiedAndClosed(manifest);
  standby_ = restoration.standby();
  contents_ = {restoration.round, restoration.loaded};
  may_load_ = filling_ || restoration.standby() || manifest.runs.empty();
  top_->top().NoteLoaded(restoration.loaded, manifest.Stamp());
  top_->top().NoteSetBack(restoration.set_back_at);
}

void BackupShard::ReplayIfStillSkipped() {
  const std::optional<LogIndex> covered = Covered();
  const Follower& follower = *log_.follower();
  if (!covered || follower.commit() == 0) return;
  skipped_ = false;
  if (std::max(*covered, follower.covered()) >= top_->top().floor()) return;
  node_.runtime.Count("backup.skipped_log_replayed");
  Redirect();
  StartTop();
}

// The tops are only a cache, and may have the very room that the hand-offs which would end them wait for. No hand-off
// need ever cover the records after the last write, so the floor stays below those.
void BackupShard::YieldRoom() {
  Top& top = top_->top();
  if (!top.empty() && tops_.bytes() > RoomForTops(node_) && holder_.room().starved()) {
    top.Forget(top.last_write());
    yielded_ = true;
  } else if (yielded_ && !node_.disk.full && holder_.room().idle()) {
    yielded_ = false;
    skipped_ = !whole();
  }
}

void BackupShard::LimitTop(uint64_t bytes) {
  if (top_->top().bytes() > bytes) log_.follower()->AskForHandOff(bytes);
}

bool BackupShard::whole() {
  const std::optional<LogIndex> covered = Covered();
  return covered && *covered >= top_->top().floor();
}

void BackupShard::AskForConfirmation() {
  last_asked_ = node_.runtime.Now();
  log_.follower()->Freshen(
      life_.Bind([this, newest = reads_.newest(), asked = last_asked_, wall = node_.runtime.WallClock()] {
        proof_ = Proof{asked, wall, log_.follower()->commit()};
        reads_.OnConfirmed(newest, proof_->position);
      }));
}

ShardTime BackupShard::OwnersTime(const Answer& answer) { return GuessOwnersTime(node_, answer); }

void BackupShard::LogTime(const ShardTime& due, Callback<Result<bool>> done) {
  AskOwnerToLogTime(node_, shard_, due, std::move(done));
}

// A paused virtual machine's boot clock may stand still, and a wall clock may be set, so the larger age counts.
Duration BackupShard::ProofAge(Instant now) const {
  return std::max<Duration>(now - proof_->asked,
                            std::chrono::abs(node_.runtime.WallClock() - proof_->asked_by_wall_clock));
}

std::optional<LogIndex> BackupShard::ProvedPosition(const ReadMode& mode) {
  if (!mode.local_since || !proof_ || proof_->asked <= *mode.local_since || top_->applied() < mode.at_least)
    return std::nullopt;
  const Instant now = node_.runtime.Now();
  if (ProofAge(now) >= kFreshFor) return std::nullopt;
  if (now - last_asked_ > kProofRenewal) AskForConfirmation();
  return proof_->position;
}

void BackupShard::Read(Query query, const ReadMode& mode, AnswerCallback done) {
  if (!takes_reads()) return done(Fail(Moved()));
  stage_.Add(*this, {std::move(query), stage_.Deadline(), ProvedPosition(mode)}, std::move(done));
}

void BackupShard::Get(std::string_view key, const ReadMode& mode, ReadListener& listener, Ticket ticket) {
  if (!takes_reads()) return listener.OnRead({&ticket, 1}, Fail(Moved()));
  stage_.Get(*this, key, ProvedPosition(mode), listener, ticket);
}

// A backup learns the time of the records that it has skipped only from its own tree. A flat ask names no descent.
Top* BackupShard::TopToRead(LogIndex position) {
  const bool usual = readable_ && !filling_ && top_->top().floor() <= top_->beneath().covered && descent_.since == 0;
  return usual ? top_->Show(position) : nullptr;
}

void BackupShard::ReadAt(LogIndex position, Query query, AnswerCallback done) {
  if (!readable_ || !whole()) return done(Fail(Moved()));
  reads_.Add({std::move(query), node_.runtime.Now() + kPatience, position, true}, std::move(done));
}

template <class T>
Callback<Result<T>> BackupShard::UnlessLoading(Callback<Result<T>> done) {
  if (!may_load_) return done;
  return life_.Bind([this, contents = contents_, done = std::move(done)](Result<T> result) mutable {
    done(filling_ || contents != contents_ ? Fail(Moved()) : std::move(result));
  });
}

void BackupShard::Pin(LogIndex position, Query query, SnapshotCallback done) {
  if (!readable_ || !whole()) return done(Fail(Moved()));
  node_.runtime.Count("backup.pinned_for_scan");
  top_->Pin(position, std::move(query), node_.runtime.Now() + kPatience, UnlessLoading(std::move(done)));
}

bool BackupShard::Fetch(const ReadQueue::Read& read, AnswerCallback done) {
  if (!read.position) return false;
  top_->Read(*read.position, read.query, read.deadline, UnlessLoading(std::move(done)));
  return true;
}

// A hand-off can overtake its last records, so a backup that is keeping up waits a moment for them.
void BackupShard::GiveStock(LogIndex upto, Callback<ValueStock> done) {
  if (top_->applied() >= upto || !readable_) return done(top_->top().stock());
  top_->WhenApplied(upto, node_.runtime.Now() + kStockPatience,
                    [this, done = std::move(done)](const Result<>& applied) mutable {
                      done(applied ? top_->top().stock() : ValueStock());
                    });
}

void BackupShard::Lend(LogIndex position, Callback<Result<LendCeiling::Reply>> done) {
  if (!readable_) return done(Fail(Moved()));
  auto lend = [this, done = std::move(done)](const Result<>& applied) mutable {
    if (!applied) return done(Fail(applied.error()));
    auto bound = [stock = top_->top().stock(), floor = top_->top().floor()] {
      return LendCeiling::Reply{CeilingOf(stock), floor};
    };
    node_.runtime.Compute(Pool::kFlush, std::move(bound), life_.Bind(std::move(done)));
  };
  top_->WhenApplied(position, node_.runtime.Now() + kPatience, std::move(lend));
}

void BackupShard::OnNewEpoch() {
  if (const Descent descent = DescentOf(log_); std::exchange(descent_, descent) != descent) {
    Redirect();
    proof_.reset();
    StartTop();
  }
  top_->Repair();
  if (may_load_) NoteManifest(ManifestOf(log_.follower()->opening().checkpoint));
  Advertise();
  if (reads_.awaits_confirmation()) AskForConfirmation();
}

void BackupShard::OnTreeChanged() {
  const std::optional<LogIndex> covered = Covered();
  if (!covered) return;
  // The files of a step's first parts may be here before the record which says that the step is torn.
  if (const Manifest* latest = may_load_ ? holder_.FindManifest(shard_) : nullptr; latest && latest->restoration.torn())
    NoteManifest(*latest);
  top_->top().Forget(*covered);
  top_->SetBeneath({*covered, holder_.TimeCovered(shard_)});
}

void BackupShard::Tick() {
  const Instant now = node_.runtime.Now();
  Follower& follower = *log_.follower();
  if (skipped_) ReplayIfStillSkipped();
  OnTreeChanged();
  // With no tree under it, or none in sight, what the deep levels already cover is only a burden.
  if (!whole() || tops_.bytes() > node_.settings.debt_limit_bytes * 2) top_->top().Forget(follower.covered());
  YieldRoom();
  top_->Tick();
  log_.Pump();
  reads_.Advance();

  const bool caught_up = follower.commit() != 0 && top_->applied() >= follower.commit();
  behind_ = !caught_up && follower.commit() != 0;
  if (!behind_) caught_up_ = now;
  // A node that leaves answers for as long as the map lists it, or a client would be sent back to it again and again.
  const auto listed = [this] {
    return shard_ < node_.map().shards.size() && Contains(node_.map().shards[shard_].readers, node_.peers.self().node);
  };
  const bool gone = node_.leaving && (node_.closing || !listed());
  readable_ = whole() && !gone && (caught_up || (readable_ && lag() < kMostLag));
  Advertise();
}

void BackupShard::Advertise() { log_.follower()->SetReadable(readable_ && !node_.leaving); }

void BackupShard::Redirect() {
  readable_ = false;
  stage_.Flush();
  reads_.FailAll(Moved());
  top_->FailWaiting(Moved());
}

}  // namespace tercet
