#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace tercet::gateway {

// The times in which a thread did not run, as its ticks show them.
class Stalls {
 public:
  explicit Stalls(Instant now) : ticked_at_(now) {}

  void OnTick(Instant now) {
    if (Present(now) > Duration()) {
      stood_for_ = Latest(now);
      woke_at_ = now;
    }
    tick_gap_ = now - std::exchange(ticked_at_, now);
  }

  // The one that no tick has ended yet. Zero if there is none.
  Duration Present(Instant now) const { return now - ticked_at_ > 300ms ? now - ticked_at_ : Duration(); }
  // For how long the thread has just stood still. A shorter stall hides no longer one until it has run for a second.
  Duration Latest(Instant now) const {
    return std::max(Present(now), now - Present(now) - woke_at_ < 1s ? stood_for_ : Duration());
  }
  // About how long new input may have waited for the thread, which should `tick` so often.
  Duration Lag(Instant now, Duration tick) const {
    return std::max({tick_gap_ - tick, now - ticked_at_ - tick, Latest(now)});
  }

 private:
  Instant ticked_at_;
  Instant woke_at_;
  Duration stood_for_{};
  Duration tick_gap_{};  // Before the last tick.
};

}  // namespace tercet::gateway
