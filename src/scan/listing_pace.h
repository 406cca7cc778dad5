#pragma once

#include <cstdint>
#include <utility>

#include "runtime/runtime.h"

namespace tercet::scan {

// Keeps the listing of a new owner's tags from overloading its loop. Unchecked, it takes a fifth of the loop's time or
// more, just when the node has joined because the others were full. See journal/new-owners.md.
class ListingPace {
 public:
  explicit ListingPace(Runtime& runtime) : runtime_(runtime), measured_at_(runtime.Now()) {}

  void NoteRows(uint64_t rows) { own_work_ += kWorkPerRow * static_cast<int64_t>(rows); }

  // How long to wait before the next page.
  Duration Rest() {
    if (const Duration span = runtime_.Now() - measured_at_; span >= kLeastSpan) {
      measured_at_ += span;
      const Duration before = std::exchange(busy_, runtime_.LoopBusyTime());
      full_ = Seconds(busy_ - before - std::exchange(own_work_, {})) > kFullLoop * Seconds(span);
    }
    return full_ ? kRest : Duration();
  }

 private:
  static constexpr Duration kWorkPerRow = 3us;
  static constexpr Duration kLeastSpan = 50ms;
  static constexpr double kFullLoop = 0.7;
  // Pages of 1,024 rows then take 3% of the time.
  static constexpr Duration kRest = 100ms;

  Runtime& runtime_;
  Instant measured_at_;
  Duration busy_{};
  Duration own_work_{};  // Since then.
  bool full_ = false;
};

}  // namespace tercet::scan
