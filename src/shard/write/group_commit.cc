#include "shard/write/group_commit.h"

#include "base/check.h"
#include "log/replication/outbox.h"

namespace tercet {
namespace {

// If a stream's commits take longer than a beat, more flushes would only add to their queue.
constexpr Duration kLongestStreamWait = BeatPacer::kLongest;
// Clients that each wait for a reply fill the loop before they make a flush this large, so resting can't slow them.
constexpr uint64_t kHeavyWrites = 256;
// A record costs all its nodes as much as a write does. Many batches with fewer writes than this are thin.
constexpr uint64_t kWritesInThinBatch = 3;
// Thin batches, and a heavy stream whose node is behind, skip the beats between these. Owners that each chose their own
// time would share no sync, and a pipeline's replies would wait for one after another.
constexpr Duration kEvenBeat = 2 * kFlushBeat;
// A loop that rests between its turns runs a timer up to a millisecond late.
constexpr Duration kMostLateness = 1250us;

}  // namespace

void GroupCommit::Begin() {
  TERCET_CHECK(awaits_ == Awaits::kWrite);
  awaits_ = Awaits::kDueTime;
  const Instant now = runtime_.Now();
  far_ = rounds_.live(now);
  stream_ = far_ || (stream_ && now - began_ < 4 * kLongestStreamWait);
  began_ = now;
  overlapped_ = in_flight() > 0;
  beat_ = stream_ ? beat() : kFlushBeat;
  if (far_) return AwaitRound();
  if (stream_ || sparing_) return AwaitBeat(beat_);
  runtime_.Post(wait_.Bind([this] { OnDue(); }));
}

void GroupCommit::AwaitBeat(Duration beat) {
  awaited_beat_ = (runtime_.WallClock() / beat + 1) * beat;
  AtNextBeat(runtime_, beat, wait_.Bind([this, beat] { OnBeat(beat); }));
}

Instant GroupCommit::RoundDue() const {
  return std::min(std::max(rounds_.Due(began_), began_ + (sparing_ ? kFlushBeat : Duration())), hurried_to_);
}

// It looks after the other work of its turn, in which more of the round may have arrived.
void GroupCommit::AwaitRound() {
  wait_.Reset();
  awaited_round_ = RoundDue();
  const auto look = [this] {
    runtime_.Post(wait_.Bind([this] { RoundDue() <= runtime_.Now() ? OnBeat(rounds_.beat()) : AwaitRound(); }));
  };
  const Duration left = awaited_round_ - runtime_.Now();
  left > Duration() ? runtime_.After(left, wait_.Bind(look)) : look();
}

void GroupCommit::OnLookedUp() {
  if (far_ && awaits_ == Awaits::kDueTime && RoundDue() < awaited_round_) AwaitRound();
}

void GroupCommit::Hurry() {
  hurried_ = true;
  if (std::exchange(beat_, kFlushBeat) == kFlushBeat || awaits_ != Awaits::kDueTime) return;
  if (far_) {
    hurried_to_ = runtime_.Now() + kFlushBeat - SinceBeat(runtime_, kFlushBeat);
    return AwaitRound();
  }
  wait_.Reset();
  AwaitBeat(kFlushBeat);
}

Duration GroupCommit::patience() const { return began_ + (stream_ ? kLongestStreamWait : kFlushBeat) - runtime_.Now(); }

void GroupCommit::OnBeat(Duration beat) {
  const bool keeps_up = logged() && (far_ || SinceBeat(runtime_, beat) < kMostLateness);
  const bool thin = open_batches_ >= kHeavyWrites && waiting_writes_ < kWritesInThinBatch * open_batches_;
  const bool behind = heavy_ && !keeps_up && in_flight() > put_off_;
  // The beat that was awaited may be long past.
  const Duration to_even = awaited_beat_ % kEvenBeat == 0ms ? 0ms : awaited_beat_ + kFlushBeat - runtime_.WallClock();
  if ((thin || behind) && beat == kFlushBeat && to_even > 0ms && to_even <= std::min(patience(), kFlushBeat))
    return AwaitBeat(kFlushBeat);
  runtime_.Count("write.waited_for_beat", waiting_writes_);
  keeps_up || (logged() && heavy_ && runtime_.Now() - began_ >= kEvenBeat - kMostLateness) ? Flush() : OnDue();
}

void GroupCommit::OnDue() {
  if (in_flight() <= put_off_) return Flush();
  awaits_ = Awaits::kCommit;
  runtime_.After(std::max(patience(), Duration()), wait_.Bind([this] { Flush(); }));
}

Task GroupCommit::WhenLogged() {
  ++unlogged_flushes_;
  return life_.Bind([this] {
    --unlogged_flushes_;
    FlushIfFree();
  });
}

void GroupCommit::OnSettled() {
  TERCET_CHECK(in_flight() > 0);
  ++settled_;
  if (timed_ && settled_ >= timed_->appended) {
    pacer_.OnCommitted(runtime_.Now() - timed_->flushed);
    timed_.reset();
  }
  FlushIfFree();
}

void GroupCommit::SetPutOff(size_t batches) {
  put_off_ = batches;
  FlushIfFree();
}

void GroupCommit::FlushIfFree() {
  if (awaits_ != Awaits::kCommit || (in_flight() > put_off_ && !(far_ && logged()))) return;
  awaits_ = Awaits::kTurnEnd;
  runtime_.Post(wait_.Bind([this] { Flush(); }));
}

void GroupCommit::Flush() {
  const Instant now = runtime_.Now();
  flush_();
  awaits_ = Awaits::kWrite;
  wait_.Reset();
  runtime_.Count("write.flushes");
  const bool waited_long = beat_ > kFlushBeat;
  if (waited_long) runtime_.Count("write.long_beats");
  if (!timed_ && in_flight() > 0) timed_ = {appended_, now};
  gauge_.OnWrites(runtime_.Now(), waiting_writes_, overlapped_);
  pacer_.OnFlush({now, runtime_.WallClock(), waiting_writes_, stream_, waited_long});
  lone_writers_.OnFlush();
  heavy_ = waiting_writes_ >= kHeavyWrites * (beat_ / kFlushBeat) || runtime_.Chaos("write.heavy_flush");
  if (heavy_) runtime_.ExpectStream(2 * kLongestStreamWait);
  rounds_.OnFlush(now);
  hurried_to_ = Instant::max();
  if (far_) runtime_.Count("write.far_beats");
  stream_ = heavy_ || far_ || gauge_.streaming() || (pacer_.beat() > kFlushBeat && !hurried_);
  hurried_ = false;
  waiting_writes_ = open_batches_ = 0;
}

}  // namespace tercet
