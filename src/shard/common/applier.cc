#include "shard/common/applier.h"

#include "runtime/damage.h"
#include "shard/read/read_queue.h"
#include "top/saved_tops.h"

namespace tercet {
namespace {

bool HasLossUpTo(const Lineage& lineage, LogIndex index) {
  return std::ranges::any_of(lineage.spans, [index](const Span& span) { return span.lost() && span.first <= index; });
}

}  // namespace

Applier::Applier(Runtime& runtime, Tops& tops, ShardId shard, ShardLog& log, DeepReader deep,
                 std::function<void()> on_offer)
    : tops_(tops), runtime_(runtime), shard_(shard), log_(log), deep_(std::move(deep)), on_offer_(std::move(on_offer)) {
  Rebuild();
}

Applier::~Applier() {
  log_.SetConsumer(nullptr);
  tops_.saved().Drop(shard_);
}

void Applier::Rebuild() {
  // Until the epoch commits, `covered` is zero; the log reader then skips to it.
  const Follower& follower = *log_.follower();
  top_ = Inherit(follower);
  if (!top_) top_ = Create(follower.covered());
  top_->SetBeneath(beneath_);
  lineage_ = follower.opening().lineage;
  salvaged_ = follower.opening().checkpoint.salvaged;
  log_.SetConsumer(this);
}

std::unique_ptr<Top> Applier::Create(LogIndex floor) {
  return tops_.Create(shard_, floor, on_offer_ ? Task(on_offer_) : Task());
}

// Only a salvage changes what has committed. It leaves a gap in the lineage, or gives a record's index to another
// epoch.
std::unique_ptr<Top> Applier::Inherit(const Follower& follower) {
  std::optional<SavedTops::Left> left = tops_.saved().Take(shard_);
  if (!left) return nullptr;
  const Opening& opening = follower.opening();
  const LogIndex covered = std::max(follower.covered(), opening.checkpoint.covered);
  const LogIndex upto = left->runs.front()->info().upto;
  if (left->saved.floor > covered || upto <= covered || HasLossUpTo(opening.lineage, upto) ||
      opening.lineage.At(upto).epoch.nonce != left->saved.epochs.front()) {
    return nullptr;
  }
  runtime_.Count("top.inherited");
  std::unique_ptr<Top> top = Create(left->saved.floor);
  top->Inherit(std::move(left->runs));
  top->Forget(follower.covered());
  return top;
}

void Applier::SaveRuns() {
  const std::shared_ptr<const Runs>& runs = top_->runs();
  if (log_.follower() == nullptr || saved_.lock() == runs) return;
  saved_ = runs;
  SavedTop saved{shard_, top_->floor()};
  for (const auto& run : *runs) {
    saved.runs.push_back(run->info());
    saved.epochs.push_back(log_.follower()->opening().lineage.At(run->info().upto).epoch.nonce);
  }
  tops_.saved().Set(std::move(saved));
}

void Applier::SetBeneath(const Beneath& beneath) {
  beneath_ = beneath;
  top_->SetBeneath(beneath);
}

void Applier::Apply(const Record& record) {
  if (on_record_) on_record_(record);
  switch (record.kind()) {  // There is no default, so that the compiler finds a missing kind.
    case RecordKind::kWrites:
    case RecordKind::kPacked:
      return ApplyWrites(record.index(), record.batch());
    case RecordKind::kOpen:
    case RecordKind::kActive:
    case RecordKind::kInstall:
    case RecordKind::kMemory:
    case RecordKind::kSecond:
      return PassOver(record.index());
  }
}

void Applier::ApplyWrites(LogIndex index, std::string_view batch) {
  top_->Apply(index, batch);
  TakeStamps(batch);
  // As if all were the size of the first.
  if (!batch.empty()) writes_ += batch.size() / (FirstEntry(batch).end() - batch.data());
}

void Applier::OnProgress() { waiting_.Release(top_->applied()); }

// A salvage may change the deep levels too, so any salvage ends a top. One of release 0.2.0 may have left no mark, and
// shows only by giving the indexes of committed records to its own.
bool Applier::Follow(const Opening& opening) {
  const Lineage& lineage = opening.lineage;
  if (lineage.spans.back().epoch == lineage_.spans.back().epoch) return true;
  const Lineage old = std::exchange(lineage_, lineage);
  const LogIndex applied = top_->applied();
  const bool both_tell = applied >= std::max({top_->floor() + 1, old.spans.front().first, lineage.spans.front().first});
  if (opening.checkpoint.salvaged == salvaged_ && (!both_tell || old.At(applied).epoch == lineage.At(applied).epoch))
    return true;
  shown_ = 0;
  return false;
}

void Applier::Repair() {
  const Follower* follower = log_.follower();
  if (follower == nullptr || (Follow(follower->opening()) && !top_->damaged())) return;
  runtime_.Count("top.rebuilt");
  if (top_->damaged()) ReportDamage(runtime_, "a file of the top levels is damaged; rebuilding them from the log");
  Rebuild();
}

void Applier::WhenApplied(LogIndex position, Instant deadline, Callback<Result<>> done) {
  if (top_->applied() >= position) return done({});
  waiting_.Add(position, deadline, std::move(done));
}

void Applier::Pin(LogIndex position, Query query, Instant deadline, SnapshotCallback done) {
  if (Top* top = Show(position)) {
    // A backup learns the time of the records that it has skipped only from its own tree.
    if (!on_offer_ && top->floor() > beneath_.covered) return done(Fail(StillReplaying()));
    return done(top->Pin(std::move(query), deep_));
  }
  position = LeastToShow(position);
  waiting_.Add(position, deadline,
               [this, position, query = std::move(query), deadline, done = std::move(done)](Result<> reached) mutable {
                 if (!reached) return done(Fail(reached.error()));
                 Pin(position, std::move(query), deadline, std::move(done));
               });
}

void Applier::Read(LogIndex position, Query query, Instant deadline, AnswerCallback done) {
  const bool scans = query.range.has_value();
  Pin(position, std::move(query), deadline,
      [&runtime = runtime_, scans, deadline, done = std::move(done)](Result<std::unique_ptr<ReadView>> pinned) mutable {
        if (!pinned) return done(Fail(pinned.error()));
        (*pinned)->Read([&runtime, scans, deadline, done = std::move(done)](Result<Answer> answer) mutable {
          if (answer) return done(std::move(answer));
          // While there is time, a read that is unavailable is tried again.
          if (scans && answer.error().code == Code::kStale && runtime.Now() >= deadline)
            return done(Fail(Code::kOverloaded, "the scan outlasted its snapshot: try again, or set a smaller LIMIT"));
          done(Fail(FailedAttempt(answer.error())));
        });
      });
}

void Applier::Tick() {
  Repair();
  SaveRuns();
  OnProgress();
  if (!waiting_.empty()) waiting_.Expire(runtime_.Now(), StillReplaying());
}

void Applier::FailWaiting(const Error& error) { waiting_.FailAll(error); }

}  // namespace tercet
