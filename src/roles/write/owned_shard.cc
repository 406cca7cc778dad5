#include "roles/write/owned_shard.h"

#include <functional>

#include "roles/common/messages.h"
#include "roles/common/timely_read.h"
#include "store/paging.h"

namespace tercet {
namespace {

constexpr Duration kBackupTimeout = 100ms;
constexpr Duration kReplayWait = 10ms;
// A log that holds no writes is trimmed when it is this long.
constexpr uint64_t kIdleLogBytes = 128 * kKiB;
// Past this, a node's reads wait for their confirmation first.
constexpr uint64_t kMostUnconfirmedAnswerBytes = 8 * kMiB;
// The faster of two members confirms sooner, but a node that is crowded with reads gains more by waking only one.
constexpr uint64_t kCrowdOfKeys = 32;
constexpr Duration kAskAllEvery = 4ms;

Manifest ManifestOf(const Checkpoint& checkpoint) {
  Manifest manifest = checkpoint.manifest.empty() ? Manifest{} : Decode<Manifest>(checkpoint.manifest).value();
  manifest.covered = checkpoint.covered;
  return manifest;
}

}  // namespace

struct OwnedShard::EarlyRead {
  Query query;
  Instant deadline;
  AnswerCallback done;
  std::optional<Epoch> epoch;  // In which the top was asked. None if it was not, or its answer is not to be used.
  std::optional<Result<Answer>> answer;
  uint64_t bytes = 0;
  bool confirmed = false;
};

OwnedShard::OwnedShard(WriteContext& context, ShardId shard)
    : context_(context),
      shard_(shard),
      log_(context.logs.Of(shard)),
      batches_(context, shard),
      readers_(context.node.runtime, std::bind_front(&OwnedShard::ReadConfirmed, this)),
      lookups_(context.node.runtime, std::bind_front(&OwnedShard::ReadCommitted, this)),
      queue_(context, shard, batches_, clock_, std::bind_front(&ReadBatcher::Read, &lookups_)) {}

void OwnedShard::OnCommitted(const Record& record) {
  commit_ = record.index();
  switch (record.kind()) {
    case RecordKind::kWrites:
      context_.scans.OnCommitted(shard_, record.batch());
      return batches_.OnCommitted(record);
    case RecordKind::kInstall: {
      const Manifest manifest = ManifestOf(Decode<Checkpoint>(record.body()).value());
      OnManifest(manifest);
      return steward_->OnCommitted(manifest);
    }
    default:
      return BeginServing(*log_.serving());
  }
}

void OwnedShard::BeginServing(const Leader& leader) {
  if (!top_) {
    top_ = std::make_unique<FedTop>(context_.node.runtime, context_.tops, shard_, log_, clock_,
                                    context_.stewards.Reader(shard_), [this] { OfferTop(); });
  }
  Manifest opening = ManifestOf(leader.opening().checkpoint);
  OnManifest(opening);
  top_->Repair();
  log_.Pump();
  replaying_ = top_->applied() < commit_;

  Stewards::Hooks hooks{[this](const Manifest& manifest) {
                          log_.serving()->AppendInstall({manifest.covered, Bytes(Encode(manifest))});
                        },
                        [this] {
                          if (steward_) top_->top().Forget(steward_->readable());
                        }};
  steward_ = context_.stewards.Create(shard_, leader.placement(), std::move(opening), std::move(hooks));
  if (leader.opening().salvaged) steward_->Salvage();
  OfferTop();

  batches_.Resolve(leader.epoch(), leader.opening().lineage);
  if (!confirming_.empty()) AskForConfirmation();
  if (!queue_.idle()) context_.on_queued();
}

void OwnedShard::OnManifest(const Manifest& manifest) {
  top_->SetBeneath({manifest.covered, manifest.time});
  next_forgetting_ = kNever;
  for (const RunInfo& run : manifest.runs) {
    if (run.forget_by > manifest.time) next_forgetting_ = std::min(next_forgetting_, run.forget_by);
  }
}

bool OwnedShard::StampIfPast(UnixMs due) {
  const UnixMs now = clock_.Now();
  if (now < due || !queue_.ready()) return false;
  if (batches_.stamped() >= due) return true;
  clock_.Observe(now);
  batches_.Stamp(now);
  return true;
}

void OwnedShard::LogTimeIfPast(UnixMs due, Callback<Result<bool>> done) {
  if (!StampIfPast(due)) return done(Fail(Code::kUnavailable, "the time has not come, or can't be logged"));
  batches_.WhenCommitted(
      std::nullopt, context_.Deadline(),
      [done = std::move(done)](const Result<>& committed) mutable { done(committed.map([] { return true; })); });
}

void OwnedShard::OfferTop() {
  if (!steward_) return;
  if (auto run = top_->top().offer()) steward_->Offer(std::move(run));
}

void OwnedShard::OnSealing() {
  steward_.reset();
  queue_.Unlock();
  batches_.OnSealed();
}

void OwnedShard::OnMapChanged() {
  if (!elsewhere()) return;
  queue_.RefuseAll(Moved());
  readers_.Flush();
  confirming_.FailAll(Moved());
  if (const std::unique_ptr<FedTop> top = std::move(top_)) top->FailWaiting(Moved());
}

void OwnedShard::Tick() {
  OnMapChanged();
  batches_.Tick();
  queue_.Advance();
  if (!confirming_.empty()) confirming_.Expire(context_.node.runtime.Now(), Down());
  if (!top_) return;
  top_->Tick();
  replaying_ = top_->applied() < commit_ && (replaying_ || context_.tops.has_room());
  const Leader* leader = log_.serving();
  if (leader == nullptr || replaying_) return;
  if (next_forgetting_ != kNever && top_->top().time() < next_forgetting_) StampIfPast(next_forgetting_);
  if (!top_->top().empty()) return;
  if (leader->covered() < leader->opening().index() || context_.logs.store().bytes(shard_) > kIdleLogBytes) {
    steward_->SkipTo(top_->applied(), top_->top().time());
  }
}

void OwnedShard::WhenConfirmed(Instant deadline, Callback<Result<>> done) {
  confirming_.Add(++confirmations_asked_, deadline, std::move(done));
  ask_.Request();
}

void OwnedShard::AskForConfirmation() {
  Runtime& runtime = context_.node.runtime;
  if (context_.unconfirmed_keys < kCrowdOfKeys && !runtime.Chaos("write.ask_one_member")) return Ask(Leader::Ask::kAll);
  Ask(Leader::Ask::kOne);
  if (std::exchange(will_ask_all_, true)) return;
  AtNextBeat(runtime, kAskAllEvery, life_.Bind([this] {
    will_ask_all_ = false;
    if (!confirming_.empty()) Ask(Leader::Ask::kAll);
  }));
}

void OwnedShard::Ask(Leader::Ask whom) {
  if (Leader* leader = log_.serving())
    leader->Confirm([this, asked = confirmations_asked_] { confirming_.Release(asked); }, whom);
}

void OwnedShard::Read(Query query, AnswerCallback done) {
  ++reads_;
  ++context_.totals.reads;
  if (query.shows_versions) {
    auto again = [this, query](AnswerCallback then) { readers_.Read(query, context_.Deadline(), std::move(then)); };
    done = KeepingTime(context_.node, shard_, clock_.Now(), life_.Bind(std::move(again)), std::move(done));
  }
  readers_.Read(std::move(query), context_.Deadline(), std::move(done));
}

// The read and its confirmation go side by side. A confirmation shows that no later epoch had begun when the read
// arrived, so whatever this epoch has committed since then is new enough. It shows nothing of an earlier epoch.
void OwnedShard::ReadConfirmed(Query query, Instant deadline, AnswerCallback done) {
  if (batches_.in_doubt()) {
    return batches_.AfterDoubt(
        deadline, [this, query = std::move(query), deadline, done = std::move(done)](const Result<>& settled) mutable {
          if (!settled) return done(Fail(Down()));
          ReadConfirmed(std::move(query), deadline, std::move(done));
        });
  }
  const auto read = std::make_shared<EarlyRead>(EarlyRead{std::move(query), deadline, std::move(done)});
  context_.unconfirmed_keys += read->query.keys.size();
  WhenConfirmed(deadline, [this, read](const Result<>& confirmed) { OnConfirmed(*read, confirmed); });
  const Leader* leader = log_.serving();
  if (leader == nullptr || !steward_ || !top_ || top_->applied() < leader->commit()) return;
  if (context_.unconfirmed_answer_bytes >= kMostUnconfirmedAnswerBytes) return;
  read->epoch = leader->epoch();
  top_->Read(leader->commit(), read->query, deadline,
             life_.Bind([this, read](Result<Answer> answer) { OnEarlyAnswer(*read, std::move(answer)); }));
}

void OwnedShard::OnEarlyAnswer(EarlyRead& read, Result<Answer> answer) {
  if (!read.epoch) return;
  if (read.confirmed) return read.done(std::move(answer));
  if (context_.unconfirmed_answer_bytes >= kMostUnconfirmedAnswerBytes ||
      context_.node.runtime.Chaos("write.drop_early_answer")) {
    return read.epoch.reset();
  }
  if (answer) read.bytes = ReplyBytes(*answer);
  context_.unconfirmed_answer_bytes += read.bytes;
  read.answer = std::move(answer);
}

void OwnedShard::OnConfirmed(EarlyRead& read, const Result<>& confirmed) {
  context_.unconfirmed_keys -= read.query.keys.size();
  context_.unconfirmed_answer_bytes -= read.bytes;
  const Leader* leader = log_.serving();
  read.confirmed = confirmed && leader != nullptr && leader->epoch() == read.epoch;
  if (read.confirmed) {
    if (read.answer) read.done(std::move(*read.answer));
    return;
  }
  read.epoch.reset();
  if (!confirmed) return read.done(Fail(confirmed.error()));
  context_.node.runtime.Count("write.read_after_confirmation");
  ReadCommitted(std::move(read.query), read.deadline, std::move(read.done));
}

void OwnedShard::ReadCommitted(Query query, Instant deadline, AnswerCallback done) {
  if (!top_) return done(Fail(elsewhere() ? Moved() : Down()));
  Leader* leader = log_.serving();
  if (replaying_ && leader != nullptr && top_->applied() < commit_) {
    top_->top().ExpectReads();
    for (const NodeId backup : leader->Readers()) {
      if (context_.node.peers.Suspected(backup)) continue;
      leader->Announce();
      return ReadFromBackup(backup, std::move(query), deadline, std::move(done));
    }
    // A backup may become able to answer before the replay ends.
    if (context_.node.runtime.Now() < deadline) return ReadAgainSoon(std::move(query), deadline, std::move(done));
  }
  top_->Read(commit_, std::move(query), deadline, std::move(done));
}

void OwnedShard::ReadFromBackup(NodeId backup, Query query, Instant deadline, AnswerCallback done) {
  context_.node.runtime.Count("write.read_from_backup");
  const ReadForOwner request{shard_, query, commit_};
  auto on_reply = [this, query = std::move(query), deadline, done = std::move(done)](Result<Answer> answer) mutable {
    if (answer || answer.error().code == Code::kInvalid) return done(std::move(answer));
    if (context_.node.runtime.Now() >= deadline) return done(Fail(StillReplaying()));
    ReadAgainSoon(std::move(query), deadline, std::move(done));
  };
  // A large read may need longer than a frozen backup is worth, so each try gets as long as all before it took.
  const Duration timeout = kBackupTimeout + (context_.Deadline() - deadline);
  context_.node.peers.Call(backup, request, timeout, life_.Bind(std::move(on_reply)));
}

void OwnedShard::ReadAgainSoon(Query query, Instant deadline, AnswerCallback done) {
  context_.node.runtime.After(kReplayWait,
                              life_.Bind([this, query = std::move(query), deadline, done = std::move(done)]() mutable {
                                ReadCommitted(std::move(query), deadline, std::move(done));
                              }));
}

void OwnedShard::Pin(Query query, Callback<Result<ScanHost::Pinned>> done) {
  const Leader* leader = log_.serving();
  if (leader == nullptr || !top_ || batches_.in_doubt()) return done(Fail(Down()));
  if (top_->applied() >= commit_) return done(ScanHost::Pinned{leader->epoch(), top_->Pin(std::move(query))});
  top_->WhenApplied(commit_, context_.Deadline(),
                    [this, query = std::move(query), done = std::move(done)](const Result<>& applied) mutable {
                      if (!applied) return done(Fail(applied.error()));
                      Pin(std::move(query), std::move(done));
                    });
}

void OwnedShard::Confirm(Epoch epoch, Callback<Result<>> done) {
  WhenConfirmed(context_.Deadline(), [this, epoch, done = std::move(done)](const Result<>& confirmed) mutable {
    const Leader* leader = log_.serving();
    if (confirmed && (leader == nullptr || leader->epoch() != epoch))
      return done(Fail(Code::kUnavailable, "the slot changed hands"));
    done(confirmed);
  });
}

void OwnedShard::Drain(Callback<Result<>> done) {
  if (log_.serving() == nullptr) return done(Fail(Down()));
  // The scan holds writes on every owner until it has pinned, which would take the rest of the replay.
  if (replaying_ && top_->applied() < commit_) return done(Fail(StillReplaying()));
  batches_.WhenCommitted(std::nullopt, context_.Deadline(), std::move(done));
}

void OwnedShard::TrimLogSoon() {
  if (!top_ || replaying_ || top_->top().offer()) return;
  if (context_.logs.store().bytes(shard_) > top_->top().bytes() * 5 / 4) top_->top().HandOverSoon();
}

void OwnedShard::Describe(ShardReport& report) {
  report.replaying = replaying_;
  report.debt_bytes = debt_bytes();
  report.writes = batches_.writes();
  report.write_bytes = batches_.write_bytes();
  report.reads = reads_;
  if (steward_) steward_->Describe(report);
}

}  // namespace tercet
