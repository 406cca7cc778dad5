#pragma once

#include <algorithm>

#include "log/wal/beats.h"

namespace tercet {

// Runs a task after it is requested: in this turn of the loop while requests are rare, and at slow ticks otherwise.
class Paced {
 public:
  // `task` hears whether it runs at a tick, and returns what its run has cost, as the gap that such runs should keep.
  // Up to `credit` of that is forgiven.
  Paced(Runtime& runtime, Duration credit, Function<Duration(bool)> task)
      : runtime_(runtime), credit_(credit), task_(std::move(task)) {}

  void Request() {
    if (Owed() > Duration()) return RequestAtTick();
    if (!std::exchange(requested_, true)) runtime_.Post(Run(false));
  }
  // As Request, but not before the next slow tick.
  void RequestAtTick() {
    if (std::exchange(requested_, true)) return;
    AfterOtherTimers(runtime_, RoundToBeat(runtime_, std::max(Owed(), Duration()), kSlowTick), Run(true));
  }
  // As Request, but whatever the earlier runs have cost.
  void Hurry() {
    life_.Reset();
    requested_ = false;
    paid_at_ = runtime_.Now();
    Request();
  }

 private:
  Duration Owed() const { return paid_at_ - credit_ - runtime_.Now(); }
  Task Run(bool at_tick) {
    return life_.Bind([this, at_tick] {
      requested_ = false;
      // A run at a tick leaves no credit, or the next would fall between two ticks.
      paid_at_ = std::max(paid_at_, runtime_.Now() + (at_tick ? credit_ : Duration())) + task_(at_tick);
    });
  }

  Runtime& runtime_;
  const Duration credit_;
  Function<Duration(bool)> task_;
  Instant paid_at_;
  bool requested_ = false;
  Lifetime life_;
};

}  // namespace tercet
