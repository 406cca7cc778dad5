#pragma once

#include <cmath>
#include <cstdint>
#include <optional>

#include "base/units.h"

namespace tercet::control {

// The rate of a total that is reported from time to time, and that starts again when its process does.
class Meter {
 public:
  void Note(uint64_t total, Instant now) {
    if (at_ && now - *at_ < kShortestSpan) return;
    if (at_ && total >= total_) rate_ = static_cast<double>(total - total_) / Seconds(now - *at_);
    total_ = total;
    at_ = now;
  }

  // Takes the next total as a new start, and keeps the rate until there is another.
  void Restart() { at_.reset(); }

  double rate() const { return rate_; }
  uint64_t whole_rate() const { return static_cast<uint64_t>(std::llround(rate_)); }

 private:
  static constexpr Duration kShortestSpan = 400ms;

  uint64_t total_ = 0;
  std::optional<Instant> at_;
  double rate_ = 0;
};

}  // namespace tercet::control
