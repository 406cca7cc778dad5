#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <vector>

#include "base/units.h"

namespace tercet {

// Tells how long the slowest tenth of requests wait in their sockets while a loop gets no CPU. The
// node can't time that wait, since it has not read them. But they arrive at any time, so it follows from the lengths of
// the stalls.
class StallMeter {
 public:
  void Note(Duration stall, Instant now) {
    stalls_.push_back({now, stall});
    while (now - stalls_.front().ended > kWindow) stalls_.pop_front();
  }

  Duration Wait(Instant now) const {
    std::vector<Duration> lengths;
    Duration recent{};
    for (const auto& [ended, length] : stalls_) {
      lengths.push_back(length);
      if (now - ended < kOverAfter) recent = std::max(recent, length);
    }
    std::ranges::sort(lengths, std::greater());
    // A request waits for over `wait` if it arrives in the first `length - wait` of a stall.
    Duration wait{};
    Duration sum{};
    for (size_t i = kExcused; i < lengths.size(); ++i) {
      sum += lengths[i];
      wait = std::max(wait, (sum - kWindow / 10) / static_cast<int64_t>(i + 1 - kExcused));
    }
    return std::min(wait, recent);
  }

 private:
  struct Stall {
    Instant ended;
    Duration length;
  };

  static constexpr Duration kWindow = 4s;
  static constexpr size_t kExcused = 2;  // A freeze or two say nothing of the next request.
  static constexpr Duration kOverAfter = 1200ms;

  std::deque<Stall> stalls_;
};

}  // namespace tercet
