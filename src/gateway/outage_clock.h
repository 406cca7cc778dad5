#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ring.h"
#include "base/units.h"

namespace tercet::gateway {

// Tells how long a connection's input has waited behind commands that met an outage. That counts toward its deadline.
// Waiting behind commands that are being served does not, or a long pipeline could wait out no move.
class OutageClock {
 public:
  // An order has waited from `since` until `now`.
  void Count(Instant since, Instant now) {
    total_ += now - std::min(now, std::max(since, counted_until_));
    counted_until_ = now;
  }

  // The next two get places in the connection's input.
  void OnArrival(uint64_t end, Instant now) {
    constexpr Duration kGrain = 100ms;
    if (arrivals_.empty() || total_ - arrivals_.back().total >= kGrain) return arrivals_.push_back({end, total_, now});
    arrivals_.back().end = end;
    arrivals_.back().at = now;
  }
  void OnDispatched(uint64_t end) {
    while (!arrivals_.empty() && arrivals_.front().end <= end) arrivals_.pop_front();
  }

  // For the command that is being dispatched.
  Duration Waited(Instant now) const {
    return arrivals_.empty() ? Duration() : std::min(total_ - arrivals_.front().total, now - arrivals_.front().at);
  }

 private:
  struct Arrival {
    uint64_t end = 0;
    Duration total{};
    Instant at;
  };

  Ring<Arrival> arrivals_;
  Duration total_{};
  Instant counted_until_;
};

}  // namespace tercet::gateway
