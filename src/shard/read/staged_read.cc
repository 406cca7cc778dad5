#include "shard/read/staged_read.h"

#include <algorithm>

#include "store/key.h"
#include "store/room.h"
#include "store/rows.h"

namespace tercet {
namespace {

constexpr uint64_t kMostExpandedBytes = 64 * kKiB;  // A larger value may want a worker.
constexpr uint64_t kLeastAskedAboutBytes = 16 * kKiB;
constexpr size_t kMostKeptKeyBytes = 4 * kKiB;  // By a record that is not in use.

}  // namespace

char* StagedRead::PutKey(char* at, std::string_view key) {
  at = PutVarint(at, key.size());
  CopyShort(at, key);
  return at + key.size();
}

void StagedRead::Reset(ReadStage::Shard& shard, Instant deadline, const std::optional<LogIndex>& position) {
  shard_ = &shard;
  deadline_ = deadline;
  confirmed_ = position.has_value();
  least_ = position.value_or(0);
  keeps_position_ = confirmed_ || stage_.read_index_ == nullptr;
  progress_ = Progress::kStaged;
  expires_at_ = 0;
  given_ = has_rows_ = can_wait = false;
}

void StagedRead::SetGet(std::string_view key, Ticket ticket) {
  is_get_ = true;
  ticket_ = ticket;
  char* const start = key.size() < short_key_.size() ? short_key_.data() : RoomForKeys(key.size() + kMostNumberBytes);
  ask = {.keys = {start, PutKey(start, key)}, .count = 1};
  key_bytes_ = static_cast<uint16_t>(key.size());
}

void StagedRead::SetQuery(Query query, bool as_logged, AnswerCallback done) {
  is_get_ = false;
  More& more = this->more();
  more.as_logged = as_logged || query.as_logged;
  more.query = std::move(query);
  more.done = std::move(done);
}

void StagedRead::Take(Top& top, std::span<const Sought> found, Values& values, uint32_t deep_share) {
  epoch_ = shard_->read_queue().epoch();
  ask.newest = top.applied();
  ask.room = static_cast<uint32_t>(is_get_ ? kSmallRoom : more_->query.room);
  const ShardTime time = top.time();
  wall_ = time.wall;
  if (!is_get_) more_->time = time;
  deep_rows_ = 0;
  progress_ = Progress::kAnswered;
  for (size_t i = 0; i < found.size() && progress_ != Progress::kStuck; ++i) {
    const Sought& sought = found[i];
    // The cache may have a row without its value.
    if (sought.era != 0 && (!sought.found() || (FormOf(sought.entry.state) == Form::kCompressed && wants_values()))) {
      deep_rows_ |= 1U << i;
      era_ = sought.era;
    } else if (!TakeState(i, sought.entry.state, values)) {
      progress_ = Progress::kStuck;
    }
  }
  if (deep_rows_ == 0 || progress_ == Progress::kStuck) return;
  progress_ = Progress::kAsking;
  ask.shard = shard_->id();
  ask.oldest = top.floor();
  ask.room = is_get_ ? std::min(ask.room, deep_share) : std::max(ask.room, 1U);
  if (!is_get_) NameDeepKeys();
}

void StagedRead::GoOn() {
  if (progress_ == Progress::kStuck || HoldsTooMuchToWait()) return StartAgain();
  if (progress_ == Progress::kAsking) {
    awaits_deep_ = true;
    (can_wait ? stage_.gathered_ : stage_.askers_).push_back(this);
  }
  if (confirmed_) return Advance();
  awaits_confirmation_ = true;
  stage_.Confirm(*this);
}

void StagedRead::AwaitShardsConfirmation() {
  awaits_confirmation_ = true;
  shard_->read_queue().Await(*this, deadline_);
}

void StagedRead::OnEcho(const ReadIndex::Echo* echo, bool& leased) {
  if (ended() || !in_its_epoch()) return OnUnconfirmed(nullptr);
  leased = leased || (echo != nullptr && shard_->LeaseLasts());
  const bool stands = echo != nullptr && leased && shard_->IsConfirmedBy(*echo);
  stands ? OnConfirmed(ask.newest) : AwaitShardsConfirmation();
}

void StagedRead::StartAgain(std::optional<Error> error) {
  if (given_) return End(Answer{{{.withheld = true}}});
  ReadQueue::Read again{.deadline = deadline_, .error = std::move(error)};
  if (keeps_position_ && confirmed_) again.position = least_;
  AnswerCallback done;
  if (is_get_) {
    again.query = {.keys = {key(0)}, .room = kSmallRoom};
    done = [&listener = *stage_.listener_, ticket = ticket_](Result<Answer> answer) {
      if (answer && answer->rows.size() != 1) answer = Fail(Code::kUnavailable, "a read had a malformed answer");
      listener.OnRead({&ticket, 1}, answer);
    };
  } else {
    again.query = std::move(more_->query);
    again.as_logged = more_->as_logged;
    done = std::exchange(more_->done, nullptr);
  }
  ReadQueue& queue = shard_->read_queue();
  MarkEnded();
  queue.Add(std::move(again), std::move(done));
}

void StagedRead::OnConfirmed(LogIndex position) {
  awaits_confirmation_ = false;
  confirmed_ = true;
  least_ = position;
  progress_ == Progress::kStaged ? stage_.Stage(*this) : Advance();
}

void StagedRead::OnUnconfirmed(const Error* error) {
  awaits_confirmation_ = false;
  if (ended()) return MarkEnded();
  if (error != nullptr) return End(Fail(*error));
  if (progress_ == Progress::kAnswered) stage_.runtime_.Count("read.answer_outlived_epoch");
  StartAgain();
}

void StagedRead::OnStates(std::string_view states) {
  awaits_deep_ = false;
  if (ended()) return MarkEnded();
  Values values{kSmallRoom};
  // One buffer for them all.
  if (!is_get_ && wants_values()) states = (values.shared = Bytes::Copy(states)).view();
  bool taken = true;
  ForEachDeepRow([&](size_t row) {
    std::string_view text;
    taken = taken && deep::TakeString(states, text) && TakeState(row, text, values);
    if (taken && may_cache()) stage_.tops_.rows().Add(era_, key(row), text);
  });
  if (!taken) return StartAgain();
  progress_ = Progress::kAnswered;
  Advance();
}

void StagedRead::OnAnswer(Result<Answer> answer) {
  awaits_deep_ = false;
  if (ended()) return MarkEnded();
  if (!answer && answer.error().code == Code::kWouldBlock) return StartAgain();
  if (!answer) return StartAgain(FailedAttempt(answer.error()));
  auto next = answer->rows.begin();
  ForEachDeepRow([&](size_t index) {
    if (may_cache()) stage_.tops_.rows().Add(era_, key(index), *next);
    Row& row = RowAt(index) = std::move(*next++);
    row.AgeTo(time());
    Hold(row.value.size());
  });
  progress_ = Progress::kAnswered;
  Advance();
}

bool StagedRead::TakeState(size_t index, std::string_view text, Values& values) {
  Result<State> state = ParseState(text);
  if (!state) return false;
  state->AgeTo(time());
  const uint64_t bytes = wants_values() ? state->size : 0;
  const bool fits = bytes <= std::min<uint64_t>(ask.room, values.room) &&
                    (!is_get_ || bytes < kLeastAskedAboutBytes || stage_.listener_->HasRoomFor(ticket_, bytes));
  if (!fits && !is_get_) return false;
  if (fits) {
    ask.room -= bytes;
    values.room -= bytes;
    if (bytes > kMostExpandedBytes || (bytes > 0 && state->form == Form::kPointer)) return false;
    if (is_get_ && Give(*state)) return true;
  }
  Row& row = RowAt(index);
  if (fits && bytes > 0 && state->form == Form::kCompressed) {
    Result<Row> expanded = RowOf(text, false);
    if (!expanded) return false;
    row.value = std::move(expanded->value);
  } else if (fits && bytes > 0) {
    row.value = values.shared.empty() ? values.copies.Copy(state->stored) : values.shared.Share(state->stored);
  }
  Describe(row, *state);
  row.withheld = !fits;
  Hold(row.value.size());
  return true;
}

bool StagedRead::Give(const State& state) {
  if (state.form != Form::kPlain && state.form != Form::kTombstone) return false;
  const auto value = state.form == Form::kPlain ? std::optional(state.stored) : std::nullopt;
  expires_at_ = value ? state.expires_at : 0;
  return given_ = stage_.listener_->OnFoundEarly(ticket_, value, ask.newest);
}

void StagedRead::Hold(uint64_t bytes) {
  more_->held_bytes += bytes;
  stage_.memory_.early_bytes += bytes;
}

void StagedRead::NameDeepKeys() {
  const Query& query = more_->query;
  char* const start = RoomForKeys(query.keys.bytes() + 2 * kMostNumberBytes * query.keys.size());
  char* end = start;
  ForEachDeepRow([&](size_t row) {
    end = PutKey(end, query.keys[row]);
    if (!query.newer.empty()) end = PutVarint(end, query.newer[row]);
  });
  ask.keys = {start, end};
  ask.count = static_cast<uint8_t>(std::popcount(deep_rows_));
  ask.keys_only = query.keys_only;
  ask.has_newer = !query.newer.empty();
}

void StagedRead::Advance() {
  if (ended()) return MarkEnded();
  if (progress_ != Progress::kAnswered) return;
  if (!in_its_epoch()) {
    stage_.runtime_.Count("read.answer_outlived_epoch");
    return StartAgain();
  }
  if (HoldsTooMuchToWait()) return StartAgain();
  if (!confirmed_) return;
  Answer answer{{}, ask.newest, time().measured, wall_};
  ShardTime due{.wall = expires_at_};
  if (!given_) {
    answer.rows = std::move(more_->rows);
    const bool as_logged = !is_get_ && more_->as_logged;
    due = as_logged ? ShardTime() : DeadlinesIn(answer, !is_get_ && more_->query.shows_versions);
  }
  if (due != ShardTime() && shard_->read_queue().MayHavePassed(due, answer)) return StartAgain();
  if (!given_) return End(std::move(answer));
  stage_.listener_->OnConfirmed(ticket_);
  MarkEnded();
}

void StagedRead::End(Result<Answer> answer) {
  AnswerCallback done = is_get_ ? nullptr : std::exchange(more_->done, nullptr);
  ReadListener* const listener = stage_.listener_;
  const Ticket ticket = ticket_;
  MarkEnded();
  done ? done(std::move(answer)) : listener->OnRead({&ticket, 1}, answer);
}

void StagedRead::MarkEnded() {
  progress_ = Progress::kEnded;
  if (std::exchange(has_rows_, false)) {
    more_->rows.clear();
    stage_.memory_.early_bytes -= std::exchange(more_->held_bytes, 0);
  }
  if (awaits_confirmation_ || awaits_deep_) return;
  const bool used_more = !is_get_ || key_bytes_ >= short_key_.size();
  if (used_more && more_->keys.capacity() + more_->query.keys.bytes() > kMostKeptKeyBytes) more_.reset();
  stage_.free_.push_back(this);
}
}  // namespace tercet
