#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "runtime/runtime.h"

namespace tercet {

// Under a steady stream of writes, owners append them at this beat.
inline constexpr Duration kFlushBeat = 4ms;
// Or at this one, if its gateways spread it over many far nodes. See gateway/pacing.h.
inline constexpr Duration kFarBeat = 2 * kFlushBeat;
// The far beat where packets are dear. See shard/write/packet_cost.h.
inline constexpr Duration kLongFarBeat = 2 * kFarBeat;

// How long ago the wall clock showed a multiple of `period`. So machines whose clocks agree keep the same beat.
inline Duration SinceBeat(Runtime& runtime, Duration period) {
  return (runtime.WallClock() % period + period) % period;
}

// Runs `task` when that is next `phase`. Many such tasks share one turn of the loop.
template <class F>
void AtNextBeat(Runtime& runtime, Duration period, F task, Duration phase = {}) {
  runtime.After(period - (SinceBeat(runtime, period) + period - phase) % period, std::move(task));
}

// What nobody waits for is done at multiples of this on the wall clock, or of half of it. So a process wakes once for
// all its chores, each link gets one packet for them, and those of all peers arrive together. See
// journal/one-slow-tick.md.
inline constexpr Duration kSlowTick = 100ms;

// The time until the multiple of `period` that is nearest to `delay` from now, among those that are still to come.
inline Duration RoundToBeat(Runtime& runtime, Duration delay, Duration period) {
  const Duration since = SinceBeat(runtime, period);
  return std::max((since + delay + period / 2) / period * period, period) - since;
}

// The slow tick or half of it, if a chore's `interval` is a multiple of that.
constexpr std::optional<Duration> BeatOfChore(Duration interval) {
  for (const Duration period : {kSlowTick, kSlowTick / 2}) {
    if (interval >= period && interval % period == Duration()) return period;
  }
  return std::nullopt;
}

// The time until a chore is next due.
inline Duration UntilChore(Runtime& runtime, Duration interval) {
  const std::optional<Duration> beat = BeatOfChore(interval);
  return beat ? RoundToBeat(runtime, interval, *beat) : interval;
}

// Runs a task at a fixed interval, as UntilChore rounds it, until it is destroyed. The task may destroy it.
class Ticker {
 public:
  Ticker(Runtime& runtime, Duration interval, Task task)
      : runtime_(runtime), interval_(interval), task_(std::move(task)) {
    // The first run is never put off, since a new leader's work may wait for it.
    const std::optional<Duration> beat = BeatOfChore(interval);
    Arm(beat ? interval - SinceBeat(runtime, *beat) : interval);
  }

 private:
  void Arm(Duration delay) {
    runtime_.After(delay, life_.Bind([this] {
      Arm(UntilChore(runtime_, interval_));
      task_();
    }));
  }

  Runtime& runtime_;
  Duration interval_;
  Task task_;
  Lifetime life_;
};

// Runs a task once later in this turn of the loop, however often it is requested.
class Deferred {
 public:
  Deferred(Runtime& runtime, Task task) : runtime_(runtime), task_(std::move(task)) {}

  void Request() {
    if (std::exchange(requested_, true)) return;
    runtime_.Post(life_.Bind([this] {
      requested_ = false;
      task_();
    }));
  }

 private:
  Runtime& runtime_;
  Task task_;
  bool requested_ = false;
  Lifetime life_;
};

}  // namespace tercet
