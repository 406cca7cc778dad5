#pragma once

#include <algorithm>

#include "base/units.h"

namespace tercet {

// How long to wait for one node before turning to another: a multiple of the median wait. A fixed time would be too
// long on a short link, and always be passed on a long one or by a full loop, where the extra work does harm.
class HedgeDelay {
 public:
  struct Rule {
    double medians = 0;
    Duration least{};
    Duration most{};
  };

  HedgeDelay(const Rule& rule, Duration first) : rule_(rule), delay_(first) {}

  Duration get() const { return delay_; }
  // A stall moves it no further than any other wait above the median.
  void Learn(Duration took) {
    delay_ = std::clamp(delay_ + (rule_.medians * took > delay_ ? delay_ : -delay_) / 16, rule_.least, rule_.most);
  }

 private:
  Rule rule_;
  Duration delay_;
};

}  // namespace tercet
