#pragma once

#include <algorithm>

#include "base/result.h"
#include "base/units.h"

namespace tercet {

// The cluster's time, as two bounds. Deadlines pass by the earlier and are set by the later, so that a doubt can only
// make a key live longer. Each is zero if it is not known.
struct TimeOfDay {
  UnixMs earliest = 0;
  UnixMs latest = 0;
  uint64_t doubt_ms = 0;  // How far the time will move, or stay off, if an operator's word is needed. Otherwise zero.

  bool known() const { return latest != 0; }
  // Whether a span from now is good to a thousandth, as on a boot clock, however the doubt ends.
  bool Measures(uint64_t span_ms) const { return known() && doubt_ms <= span_ms / 1000; }
  // Where a span begins in a shard that has logged this time. Right clocks may have put that a little ahead.
  UnixMs StartIn(UnixMs logged) const {
    constexpr UnixMs kMostLeadMs = 3000;
    return logged > latest && logged <= latest + kMostLeadMs ? logged : latest;
  }
};

// The earliest and the latest of the times of day that a write names as deadlines.
struct NamedDeadlines {
  UnixMs first = UINT64_MAX;
  UnixMs last = 0;
  bool followed = false;  // A later command of the write's transaction may meet a key that has got one.

  bool any() const { return last != 0; }
  // Zero stands for none.
  void Add(UnixMs deadline) {
    if (deadline != 0) *this = {std::min(first, deadline), std::max(last, deadline), followed};
  }
};

inline Error TimeUnknown() {
  return {Code::kUnavailable,
          "the time is not known until most machines are up and their clocks agree, or `tercet confirm-time` is run"};
}

inline Error DeadlineBehindLog() {
  return {Code::kInvalid,
          "this key's shard logged a time past that deadline while the clocks were ahead, so the key would expire at "
          "once: give a later deadline, or wait until the clocks have caught up"};
}

}  // namespace tercet
