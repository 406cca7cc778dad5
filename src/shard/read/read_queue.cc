#include "shard/read/read_queue.h"

#include "base/prefetch.h"
#include "store/paging.h"
#include "store/room.h"
#include "time/cluster_clock.h"

namespace tercet {
namespace {

constexpr Duration kRetry = 5ms;
constexpr size_t kKeptWaiters = 16;  // Places, by an idle shard.
constexpr uint64_t kLargeReadBytes = 64 * kMiB;
// For other shards, while some hold all of that. It lets the largest value pass.
constexpr uint64_t kSpareReadBytes = 32 * kMiB;
// Each range that is being read looks at every record of its shard.
constexpr uint64_t kMostRangesAtOnce = 256;
// A read that is made again, once the time is logged, has at least this long.
constexpr Duration kLeastTimeToRepeat = 500ms;

}  // namespace

ShardTime DeadlinesIn(const Answer& answer, bool shows_versions) {
  PrefetchBytes(answer.rows.data(), std::min(answer.rows.size() * sizeof(Row), 4 * kKiB));
  ShardTime due;
  for (const Row& row : answer.rows) {
    if (!row.ages()) continue;
    if (row.live) {
      KeepEarlier(due.wall, row.expires_at);
    } else if (shows_versions) {
      KeepEarlier(due.measured, row.forget_at);
      KeepEarlier(due.forgotten, row.expires_at);
    }
  }
  return due;
}

Error FailedAttempt(const Error& cause) {
  if (cause.code == Code::kInvalid) return cause;
  return {cause.code == Code::kOverloaded ? Code::kOverloaded : Code::kUnavailable,
          "the slot's data can't be read now: " + cause.message};
}

ReadMemory::ReadMemory(Runtime& runtime)
    : large(runtime, runtime.Fitted(kLargeReadBytes),
            {Code::kOverloaded, "too many large reads are under way on this node"}, runtime.Fitted(kSpareReadBytes)),
      fetches(runtime) {}

ReadQueue::ReadQueue(Runtime& runtime, const ClusterClock& clock, Host& host, ReadMemory& memory)
    : runtime_(runtime), clock_(clock), host_(host), memory_(memory), ask_(runtime, [this] {
        if (awaits_confirmation()) host_.AskForConfirmation();
      }) {}

void ReadQueue::Add(Read read, AnswerCallback done) {
  const bool needs_confirmation = !read.position;
  read.as_logged |= read.query.as_logged;
  const auto added =
      reads_.emplace_hint(reads_.end(), ++newest_, Entry{std::move(read), std::move(done), needs_confirmation});
  if (needs_confirmation) AwaitConfirmation(added->first, added->second);
  Step(added);
}

void ReadQueue::AwaitConfirmation(uint64_t number, Entry& entry) {
  entry.position.reset();
  newest_unconfirmed_ = number;
  ask_.Request();
}

void ReadQueue::OnConfirmed(uint64_t newest, LogIndex position) {
  // A waiter's call may add others, at the end.
  size_t told = 0;
  for (; told < waiters_.size() && waiters_[told].number <= newest; ++told)
    waiters_[told].waiter->OnConfirmed(position);
  waiters_.erase(waiters_.begin(), waiters_.begin() + static_cast<ptrdiff_t>(told));
  // A step may add or remove any read.
  while (confirmed_ < newest) {
    const auto read = reads_.upper_bound(confirmed_);
    if (read == reads_.end() || read->first > newest) break;
    confirmed_ = read->first;
    if (read->second.position) continue;
    read->second.position = position;
    Step(read);
  }
  confirmed_ = std::max(confirmed_, newest);
}

void ReadQueue::Dismiss(const Error* error) {
  ++epochs_ended_;
  for (const Waiting& waiting : std::exchange(waiters_, {})) waiting.waiter->OnUnconfirmed(error);
}

bool ReadQueue::MayHavePassed(const ShardTime& due, const Answer& answer) {
  return (due.wall != 0 && clock_.awaits_witnesses()) || host_.OwnersTime(answer).ReachesAnyOf(due);
}

void ReadQueue::Advance() {
  if (!waiters_.empty()) {
    std::vector<Waiter*> late;
    std::erase_if(waiters_, [&late, now = runtime_.Now()](const Waiting& waiting) {
      if (waiting.deadline < now) late.push_back(waiting.waiter);
      return waiting.deadline < now;
    });
    const Error excuse = late.empty() ? Error() : host_.Excuse(std::nullopt);
    for (Waiter* waiter : late) waiter->OnUnconfirmed(&excuse);
  } else if (waiters_.capacity() > kKeptWaiters) {
    waiters_.shrink_to_fit();
  }
  for (auto read = reads_.begin(); read != reads_.end();) {
    const uint64_t number = read->first;
    Step(read);
    read = reads_.upper_bound(number);
  }
}

void ReadQueue::Step(Entries::iterator read) {
  Entry& entry = read->second;
  const bool confirmed = entry.position.has_value();
  if (confirmed && entry.early) return Deliver(read, *std::exchange(entry.early, std::nullopt));
  if (entry.reserving || (confirmed && entry.fetching && host_.AwaitsLateAttempts())) return;
  if (runtime_.Now() > entry.deadline) return Finish(read, Fail(host_.Excuse(std::move(entry.error))));
  if (entry.fetching || entry.early) return;
  const bool large = IsLarge(entry.query);
  if (!confirmed && (large || !entry.may_be_early || memory_.full())) return;
  if (!large && !entry.query.range) return FetchInTurn(read, {});
  entry.reserving = true;
  auto reserved = epoch_.Bind(
      [this, number = read->first](Result<ByteBudget::Grant> grant) { OnReserved(number, std::move(grant)); });
  if (large) return memory_.large.Reserve(MostAnswerBytes(entry.query), entry.deadline, std::move(reserved), this);
  if (!range_turns_) {
    range_turns_ = std::make_unique<ByteBudget>(runtime_, kMostRangesAtOnce,
                                                Error{Code::kOverloaded, "too many scans are under way in this shard"});
  }
  range_turns_->Reserve(1, entry.deadline, std::move(reserved));
}

void ReadQueue::OnReserved(uint64_t number, Result<ByteBudget::Grant> grant) {
  const auto read = reads_.find(number);
  if (read == reads_.end()) return;
  read->second.reserving = false;
  grant ? FetchInTurn(read, std::move(*grant)) : Finish(read, Fail(host_.Excuse(std::move(grant.error()))));
}

// One confirmation may free the reads of many turns.
void ReadQueue::FetchInTurn(Entries::iterator read, ByteBudget::Grant grant) {
  if (memory_.fetches.open()) return Fetch(read, std::move(grant));
  read->second.reserving = true;
  memory_.fetches.Wait(epoch_.Bind([this, number = read->first, grant = std::move(grant)]() mutable {
    const auto waited = reads_.find(number);
    if (waited == reads_.end()) return;
    waited->second.reserving = false;
    runtime_.Now() > waited->second.deadline ? Step(waited) : Fetch(waited, std::move(grant));
  }));
}

// The grant lasts as long as the attempt, which may be longer than the read.
void ReadQueue::Fetch(Entries::iterator read, ByteBudget::Grant grant) {
  Entry& entry = read->second;
  entry.fetching = true;
  if (entry.stamped_at) entry.as_logged = runtime_.Now() - *entry.stamped_at <= kStampServesFor;
  auto fetched = epoch_.Bind([this, number = read->first, least = entry.position.value_or(0)](Result<Answer> answer) {
    TERCET_CHECK(!answer || answer->position >= least);
    OnFetched(number, std::move(answer));
  });
  auto done = [fetched = std::move(fetched), grant = std::move(grant)](Result<Answer> answer) mutable {
    const ByteBudget::Grant ending = std::move(grant);
    fetched(std::move(answer));
  };
  if (host_.Fetch(entry, std::move(done))) return;
  entry.fetching = false;
  if (entry.position) AdvanceSoon();
}

void ReadQueue::OnFetched(uint64_t number, Result<Answer> answer) {
  const auto read = reads_.find(number);
  if (read == reads_.end()) return;
  Entry& entry = read->second;
  entry.fetching = false;
  if (!answer && !IsFinal(answer.error().code)) {
    runtime_.Count("read.repeated");
    entry.error = std::move(answer.error());
    return AdvanceSoon();
  }
  if (entry.position) return Deliver(read, std::move(answer));
  entry.may_be_early = answer && !memory_.full() && !runtime_.Chaos("read.drop_early_answer");
  if (!entry.may_be_early) return;
  entry.early_bytes = ReplyBytes(*answer);
  memory_.early_bytes += entry.early_bytes;
  entry.early = std::move(*answer);
}

void ReadQueue::Deliver(Entries::iterator read, Result<Answer> answer) {
  Entry& entry = read->second;
  ShardTime due = answer && !entry.as_logged ? DeadlinesIn(*answer, entry.query.shows_versions) : ShardTime();
  // Just after a stall no TTL can be worked out, and the time is back within a round trip.
  if (due.wall != 0 && clock_.awaits_witnesses()) {
    Uncharge(entry);
    return OnFetched(read->first, Fail(TimeUnknown()));
  }
  if (IsTooLarge(answer) && !entry.as_logged && !entry.stamped_at) {
    due.wall = 1;  // Expired keys may be the cause.
  } else if (due == ShardTime() || !host_.OwnersTime(*answer).ReachesAnyOf(due)) {
    return Finish(read, std::move(answer));
  }
  runtime_.Count("time.asked_by_read");
  Uncharge(entry);
  entry.fetching = true;
  host_.LogTime(
      due, epoch_.Bind([this, number = read->first, answer = std::move(answer)](const Result<bool>& logged) mutable {
        OnTimeLogged(number, logged, std::move(answer));
      }));
}

void ReadQueue::OnTimeLogged(uint64_t number, const Result<bool>& logged, Result<Answer> answer) {
  if (!logged && answer) return OnFetched(number, Fail(Code::kUnavailable, logged.error().message));
  const auto read = reads_.find(number);
  if (read == reads_.end()) return;
  if (!logged.value_or(false)) return Finish(read, std::move(answer));
  // As a new read, whose confirmation covers the stamp.
  Entry entry = std::move(reads_.extract(read).mapped());
  const Instant deadline = std::max(entry.deadline, runtime_.Now() + kLeastTimeToRepeat);
  Add({.query = std::move(entry.query), .deadline = deadline, .stamped_at = runtime_.Now()}, std::move(entry.done));
}

void ReadQueue::AdvanceSoon() {
  if (std::exchange(timer_set_, true)) return;
  runtime_.After(kRetry, life_.Bind([this] {
    timer_set_ = false;
    Advance();
  }));
}

void ReadQueue::Restart() {
  epoch_.Reset();
  confirmed_ = newest_unconfirmed_ = 0;
  for (auto& [number, entry] : reads_) {
    if (entry.early) runtime_.Count("read.answer_outlived_epoch");
    Uncharge(entry);
    entry.early.reset();
    entry.reserving = entry.fetching = false;
    if (entry.needs_confirmation) AwaitConfirmation(number, entry);
  }
  Dismiss(nullptr);
  if (!reads_.empty()) AdvanceSoon();
}

void ReadQueue::FailAll(const Error& error) {
  Dismiss(&error);
  while (!reads_.empty()) Finish(reads_.begin(), Fail(error));
}

void ReadQueue::Finish(Entries::iterator read, Result<Answer> answer) {
  TERCET_CHECK(!answer || read->second.position);
  Uncharge(read->second);
  AnswerCallback done = std::move(read->second.done);
  reads_.erase(read);
  done(std::move(answer));
}

}  // namespace tercet
