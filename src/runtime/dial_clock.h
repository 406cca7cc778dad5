#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/network.h"

namespace tercet {

// Times the wait for the answer to a dial. It adds up ticks, so that a pause of this process counts against nobody.
//
// A dial is given up only if a new one might do better, as after lost packets, when TCP waits ever longer. One that
// waits for its turn at a TLS handshake, at either end, would only pay for it again at the back of the same queue. If
// all dials did that, none would ever open. See journal/handshakes.md.
class DialClock {
 public:
  enum class Verdict : uint8_t {
    kWait,
    kLate,  // Nobody should wait for it, but it goes on. This comes each time that the patience runs out.
    kGiveUp,
  };

  // The other machine may have vanished since it took the bytes.
  static constexpr Duration kLongestWait = 10s;

  Verdict Tick(Stream::Holdup holdup, Duration tick, Duration patience) {
    if (holdup == Stream::Holdup::kHere) return Verdict::kWait;
    waited_ += tick;
    if (holdup == Stream::Holdup::kThere) delivered_at_ = waited_;
    if (waited_ - delivered_at_ >= patience || waited_ >= std::max(kLongestWait, patience)) return Verdict::kGiveUp;
    if (waited_ - late_at_ < patience) return Verdict::kWait;
    late_at_ = waited_;
    return Verdict::kLate;
  }
  bool late() const { return late_at_ > Duration(); }

 private:
  Duration waited_{};
  Duration delivered_at_{};  // These two are as `waited_` then was.
  Duration late_at_{};
};

}  // namespace tercet
