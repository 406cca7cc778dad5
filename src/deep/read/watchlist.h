#pragma once

#include <deque>
#include <memory>

#include "runtime/runtime.h"

namespace tercet::deep {

// Tells which reads still exist a fixed time after they began. Nearly all have ended by then, and a timer for each
// would wake the loop for nothing. So only the oldest has one.
template <class Read>
class Watchlist {
 public:
  using Overdue = Callback<std::shared_ptr<Read>, Instant /*added*/>;

  Watchlist(Runtime& runtime, Duration wait, Overdue overdue)
      : runtime_(runtime), wait_(wait), overdue_(std::move(overdue)) {}

  void Add(const std::shared_ptr<Read>& read) {
    entries_.push_back({read, runtime_.Now()});
    if (entries_.size() == 1) LookAfter(wait_);
  }

 private:
  struct Entry {
    std::weak_ptr<Read> read;
    Instant added;
  };

  void LookAfter(Duration delay) {
    runtime_.After(delay, life_.Bind([this] { Look(); }));
  }
  // An entry stays while it is told of, so that Add sets no second timer.
  void Look() {
    for (const Instant now = runtime_.Now(); !entries_.empty(); entries_.pop_front()) {
      std::shared_ptr<Read> read = entries_.front().read.lock();
      const Instant added = entries_.front().added;
      if (read && now < added + wait_) return LookAfter(added + wait_ - now);
      if (read) overdue_(std::move(read), added);
    }
  }

  Runtime& runtime_;
  const Duration wait_;
  Overdue overdue_;
  std::deque<Entry> entries_;
  Lifetime life_;
};

}  // namespace tercet::deep
