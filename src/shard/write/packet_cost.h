#pragma once

#include <utility>

#include "runtime/schedule.h"

namespace tercet {

// Chooses the far beat that an owner asks its gateways for, by what packets cost its loop.
//
// That is the loop's overhead: the share of the time in which it has work and does not compute, but is in the kernel or
// waits for a core. Twice the beat halves the packets, and cuts the overhead by as much or somewhat more. So the long
// beat ends only at a far lower overhead than it began at, and only once that has lasted.
// See journal/beat-by-the-cost-of-packets.md.
class PacketCost {
 public:
  static constexpr double kDear = 0.10;
  static constexpr double kCheap = 0.025;
  // One stall must not begin the long beat, nor a lull end it.
  static constexpr int kDearPeriods = 3;
  static constexpr int kCheapPeriods = 60;

  // Call it about once a second. `overhead` is the total so far.
  void EndPeriod(Instant now, Duration overhead) {
    const Duration length = now - std::exchange(began_, now);
    const double share = Seconds(overhead - std::exchange(overhead_, overhead)) / Seconds(length);
    contrary_periods_ = (dear_ ? share < kCheap : share > kDear) ? contrary_periods_ + 1 : 0;
    if (contrary_periods_ < (dear_ ? kCheapPeriods : kDearPeriods)) return;
    dear_ = !dear_;
    contrary_periods_ = 0;
  }

  Duration beat() const { return dear_ ? kLongFarBeat : kFarBeat; }

 private:
  Instant began_;
  Duration overhead_{};
  bool dear_ = false;
  int contrary_periods_ = 0;  // In a row.
};

}  // namespace tercet
