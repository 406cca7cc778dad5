#pragma once

#include <algorithm>
#include <optional>

#include "base/hedge_delay.h"
#include "base/ids.h"
#include "runtime/schedule.h"

namespace tercet {

// How long to wait for a partner before turning to the third member.
//
// It times one wait after another, whoever ends them. So a partner that is slow for long does not become the measure.
class Patience {
 public:
  // The limit is that many `medians` of the waits.
  Patience(Runtime& runtime, double medians, Task look)
      : runtime_(runtime), look_(std::move(look)), limit_({medians, kLeast, kMost}, kLeast) {}

  // Runs `look` at the first beat at which a wait that began at `oldest` has passed the limit, in place of any look
  // that was planned. Call it again when that wait ends, so that a loop whose partners are in time never wakes for
  // this.
  void Watch(std::optional<Instant> oldest) {
    // Where waits are this short, moving the timer for each would cost more than a needless look.
    if (oldest == watched_ || (watched_ && limit() < kFlushBeat && (!oldest || *oldest > *watched_))) return;
    if (std::exchange(watched_, oldest)) timer_.Reset();
    if (!oldest) return;
    const Instant now = runtime_.Now();
    const Duration left = std::max(*oldest + limit() - now, Duration());
    const Instant due = now + left + kFlushBeat - (SinceBeat(runtime_, kFlushBeat) + left) % kFlushBeat;
    runtime_.After(due - now, timer_.Bind([this, due] {
      // A loop that has stalled waits as long again, since its question or the answer may have been held up too.
      const Duration late = runtime_.Now() - due;
      late < kStall ? Look() : runtime_.After(std::min(late, limit()), timer_.Bind([this] { Look(); }));
    }));
  }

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
  static constexpr Duration kStall = 1ms;
  static constexpr Duration kLeast = 3ms;
  static constexpr Duration kMost = 30ms;

  struct Timed {
    ShardId shard;
    uint64_t goal;
    Instant began;
  };

  void Look() {
    watched_.reset();
    look_();
  }
  void Learn(Instant now) {
    limit_.Learn(now - timed_->began);
    timed_.reset();
  }

  Runtime& runtime_;
  Task look_;
  std::optional<Instant> watched_;
  HedgeDelay limit_;
  std::optional<Timed> timed_;
  Lifetime timer_;
};

}  // namespace tercet
