#pragma once

#include <optional>

#include "base/units.h"

namespace tercet::control {

// The rate from which a copy's time left is worked out: a mean over about the last quarter of the copy so far. The
// present rate swings as the copy backs off, and the mean of it all would be slow to forget the start.
class CopyPace {
 public:
  void Note(bool copying, double bytes_per_second, Instant now) {
    if (!copying) {
      *this = {};
      return;
    }
    if (!began_) began_ = now;
    const double span = Seconds(now - *began_) / 4;
    const double step = Seconds(now - noted_);
    rate_ += (bytes_per_second - rate_) * (step < span ? step / span : 1);
    noted_ = now;
  }

  double bytes_per_second() const { return rate_; }
  // Since when the node has lacked some file in every report.
  std::optional<Instant> began() const { return began_; }

 private:
  std::optional<Instant> began_;
  Instant noted_;
  double rate_ = 0;
};

}  // namespace tercet::control
