#pragma once

#include <list>
#include <utility>

#include "base/callback.h"
#include "base/result.h"
#include "base/units.h"

namespace tercet {

// Requests that wait for a rising number to reach theirs. Each callback runs exactly once, and may add another.
class WaitList {
 public:
  void Add(uint64_t number, Instant deadline, Callback<Result<>> done) {
    auto place = waiters_.end();
    while (place != waiters_.begin() && std::prev(place)->number > number) --place;
    waiters_.insert(place, {number, deadline, std::move(done)});
  }

  void Release(uint64_t reached) {
    while (!waiters_.empty() && waiters_.front().number <= reached) {
      Callback<Result<>> done = std::move(waiters_.front().done);
      waiters_.pop_front();
      done({});
    }
  }

  // Fails those whose deadline is before `now`.
  void Expire(Instant now, const Error& error) {
    if (waiters_.empty()) return;
    std::list<Waiter> expired;
    for (Waiter& waiter : std::exchange(waiters_, {}))
      (waiter.deadline < now ? expired : waiters_).push_back(std::move(waiter));
    for (Waiter& waiter : expired) waiter.done(Fail(error));
  }

  void FailAll(const Error& error) { Expire(Instant::max(), error); }
  bool empty() const { return waiters_.empty(); }

 private:
  struct Waiter {
    uint64_t number = 0;
    Instant deadline;
    Callback<Result<>> done;
  };

  std::list<Waiter> waiters_;  // Each shard has some, and an empty deque takes memory.
};

}  // namespace tercet
