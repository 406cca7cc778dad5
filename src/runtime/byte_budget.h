#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "base/result.h"
#include "runtime/schedule.h"

namespace tercet {

// Memory that work reserves before it begins. What finds too little waits in line, in order, until its deadline.
// Work that needs more than the whole budget runs when nothing else does. For the event loop only.
class ByteBudget {
 public:
  // Gives its bytes back when it is destroyed. It may outlive the budget.
  class Grant {
   public:
    Grant() = default;
    Grant(Grant&& other) noexcept = default;
    Grant& operator=(Grant&& other) noexcept;
    ~Grant() { Release(); }

    explicit operator bool() const { return !budget_.expired(); }

   private:
    friend class ByteBudget;

    void Release();

    std::weak_ptr<ByteBudget*> budget_;
    uint64_t bytes_ = 0;
  };

  // `refusal` is the error of those that wait in vain.
  ByteBudget(Runtime& runtime, uint64_t bytes, Error refusal);

  // Empty unless there is room, and nobody waits.
  Grant TryReserve(uint64_t bytes);
  // `done` may run before this returns.
  void Reserve(uint64_t bytes, Instant deadline, Callback<Result<Grant>> done);

  uint64_t reserved_bytes() const { return reserved_; }

 private:
  struct Waiter {
    uint64_t bytes = 0;
    Instant deadline;
    Callback<Result<Grant>> done;
  };

  bool Fits(uint64_t bytes) const { return reserved_ == 0 || reserved_ + bytes <= limit_; }
  Grant Take(uint64_t bytes);
  void Admit();
  void ExpireSoon();

  Runtime& runtime_;
  const uint64_t limit_;
  const Error refusal_;
  uint64_t reserved_ = 0;
  std::deque<Waiter> line_;
  bool timer_set_ = false;
  Deferred admit_;
  std::shared_ptr<ByteBudget*> self_ = std::make_shared<ByteBudget*>(this);
  Lifetime life_;
};

}  // namespace tercet
