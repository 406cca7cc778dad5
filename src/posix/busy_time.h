#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace tercet::posix {

// For how long a loop has had work. Two clocks each miss a part of that, and they overlap, so the one that has run
// further counts.
class BusyTime {
 public:
  // Both are totals. The time for which it was `awake` lacks the wait for a core that follows each sleep. The time for
  // which the kernel ran or queued it lacks stolen time on some kernels, and is lower when it could not be read.
  Duration Note(Duration awake, Duration runnable) {
    const Duration earlier = std::exchange(runnable_, std::max(runnable, runnable_));
    return total_ += std::max(awake - std::exchange(awake_, awake), runnable_ - earlier);
  }

 private:
  Duration awake_{};
  Duration runnable_{};
  Duration total_{};
};

}  // namespace tercet::posix
