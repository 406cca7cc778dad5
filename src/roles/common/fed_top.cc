#include "roles/common/fed_top.h"

#include "runtime/damage.h"

namespace tercet {
namespace {

LogIndex LastLoss(const Lineage& lineage) {
  LogIndex last = 0;
  for (size_t i = 0; i + 1 < lineage.spans.size(); ++i) {
    if (lineage.spans[i].lost()) last = lineage.spans[i + 1].first;
  }
  return last;
}

}  // namespace

FedTop::FedTop(Runtime& runtime, Tops& tops, ShardId shard, ShardLog& log, ShardClock& clock, DeepReader deep,
               std::function<void()> on_offer)
    : runtime_(runtime),
      tops_(tops),
      shard_(shard),
      log_(log),
      clock_(clock),
      deep_(std::move(deep)),
      on_offer_(std::move(on_offer)) {
  Rebuild();
}

FedTop::~FedTop() { log_.SetConsumer(nullptr); }

void FedTop::Rebuild() {
  // Until the epoch commits, `covered` is zero; the feed then skips to it.
  const Follower& follower = *log_.follower();
  top_ = tops_.Create(shard_, follower.covered(), on_offer_ ? Task(on_offer_) : Task());
  top_->SetBeneath(beneath_);
  last_loss_ = LastLoss(follower.opening().lineage);
  log_.SetConsumer(this);
}

void FedTop::SetBeneath(const Beneath& beneath) {
  beneath_ = beneath;
  top_->SetBeneath(beneath);
  clock_.Observe(beneath.time);
}

void FedTop::OnProgress() {
  clock_.Observe(top_->time());
  waiting_.Release(top_->applied());
}

void FedTop::Repair() {
  const Follower* follower = log_.follower();
  if (follower == nullptr || !(top_->damaged() || LastLoss(follower->opening().lineage) > last_loss_)) return;
  runtime_.Count("top.rebuilt");
  if (top_->damaged()) ReportDamage(runtime_, "a file of the top levels is damaged; rebuilding them from the log");
  Rebuild();
}

void FedTop::WhenApplied(LogIndex position, Instant deadline, Callback<Result<>> done) {
  if (top_->applied() >= position) return done({});
  waiting_.Add(position, deadline, std::move(done));
}

void FedTop::Pin(LogIndex position, Query query, Instant deadline, SnapshotCallback done) {
  position = std::max({position, shown_, beneath_.covered});
  if (top_->applied() < position) {
    waiting_.Add(
        position, deadline,
        [this, position, query = std::move(query), deadline, done = std::move(done)](Result<> reached) mutable {
          if (!reached) return done(Fail(reached.error()));
          Pin(position, std::move(query), deadline, std::move(done));
        });
    return;
  }
  shown_ = top_->applied();
  done(top_->Pin(std::move(query), deep_));
}

void FedTop::Read(LogIndex position, Query query, Instant deadline, AnswerCallback done) {
  Pin(position, std::move(query), deadline, [done = std::move(done)](Result<std::unique_ptr<Snapshot>> pinned) mutable {
    if (!pinned) return done(Fail(pinned.error()));
    (*pinned)->Read([done = std::move(done)](Result<Answer> answer) mutable {
      if (answer || answer.error().code == Code::kInvalid) return done(std::move(answer));
      done(Fail(answer.error().code == Code::kOverloaded ? Code::kOverloaded : Code::kUnavailable,
                "the slot's data can't be read now: " + answer.error().message));
    });
  });
}

void FedTop::Tick() {
  Repair();
  OnProgress();
  if (!waiting_.empty()) waiting_.Expire(runtime_.Now(), StillReplaying());
}

void FedTop::FailWaiting(const Error& error) { waiting_.FailAll(error); }

}  // namespace tercet
