#pragma once

#include <algorithm>
#include <optional>

#include "base/hedge_delay.h"
#include "base/ids.h"
#include "log/wal/beats.h"

namespace tercet {

// How long to wait for a partner before turning to the third member.
//
// It times one wait after another, whoever ends them. So a partner that is slow for long does not become the measure.
class Patience {
 public:
  // The limit is that many `medians` of the waits.
  Patience(Runtime& runtime, double medians, Task look)
      : runtime_(runtime), look_(std::move(look)), limit_({medians, kLeast, kMost}, kLeast) {}

  // Runs `look` at the next beat.
  void LookSoon() {
    if (std::exchange(looking_, true)) return;
    AtNextBeat(runtime_, kFlushBeat, life_.Bind([this, due = runtime_.Now() + kFlushBeat] {
      excused_ += std::max(runtime_.Now() - due, Duration());
      looking_ = false;
      look_();
    }));
  }
  // The clock to hold against limit(). It leaves out the time by which looks were late, since an answer may have been
  // lying unread meanwhile.
  Instant Now() const { return runtime_.Now() - excused_; }

  // The shard has begun to wait for `goal`, which is a record or a round.
  void OnWaiting(ShardId shard, uint64_t goal) {
    const Instant now = runtime_.Now();
    if (timed_ && now - timed_->began > limit()) Learn(now);
    if (!timed_) timed_ = {shard, goal, now};
  }
  void OnReached(ShardId shard, uint64_t reached) {
    if (timed_ && timed_->shard == shard && timed_->goal <= reached) Learn(runtime_.Now());
  }
  Duration limit() const { return limit_.get(); }

 private:
  static constexpr Duration kLeast = 3ms;
  static constexpr Duration kMost = 30ms;

  struct Timed {
    ShardId shard;
    uint64_t goal;
    Instant began;
  };

  void Learn(Instant now) {
    limit_.Learn(now - timed_->began);
    timed_.reset();
  }

  Runtime& runtime_;
  Task look_;
  bool looking_ = false;
  Duration excused_{};
  HedgeDelay limit_;
  std::optional<Timed> timed_;
  Lifetime life_;
};

}  // namespace tercet
