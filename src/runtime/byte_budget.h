#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "base/result.h"
#include "runtime/schedule.h"

namespace tercet {

// Memory that work reserves before it begins. What finds too little waits in line, in order, until its deadline.
// Work that needs more than the whole budget runs when nothing else does. For the event loop only.
//
// A budget may have spare bytes besides, so that one user's slow work does not stop the others'. Work that would wait
// takes them out of turn, if its user then holds no more in all than three quarters of the spare bytes that were free.
// So each user leaves some to the next, and nobody in line waits longer for it.
class ByteBudget {
 public:
  using User = const void*;  // Only an identity.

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
    User user_ = nullptr;
    bool spare_ = false;
  };

  // `refusal` is the error of those that wait in vain.
  ByteBudget(Runtime& runtime, uint64_t bytes, Error refusal, uint64_t spare_bytes = 0);

  // Empty unless there is room, and nobody waits.
  Grant TryReserve(uint64_t bytes);
  // `done` may run before this returns. Work that names no user gets no spare bytes.
  void Reserve(uint64_t bytes, Instant deadline, Callback<Result<Grant>> done, User user = nullptr);

  uint64_t reserved_bytes() const { return reserved_; }

 private:
  struct Waiter {
    uint64_t bytes = 0;
    Instant deadline;
    Callback<Result<Grant>> done;
    User user = nullptr;
  };

  bool Fits(uint64_t bytes) const { return reserved_ == 0 || reserved_ + bytes <= limit_; }
  bool MayPass(uint64_t bytes, User user) const;
  Grant Take(uint64_t bytes, User user, bool spare);
  void Admit();
  void AdmitOutOfTurn();
  void ExpireSoon();

  Runtime& runtime_;
  const uint64_t limit_;
  const Error refusal_;
  uint64_t reserved_ = 0;  // Spare bytes are not counted.
  uint64_t free_spare_;
  std::map<User, uint64_t> held_;
  std::deque<Waiter> line_;
  bool timer_set_ = false;
  Deferred admit_;
  std::shared_ptr<ByteBudget*> self_ = std::make_shared<ByteBudget*>(this);
  Lifetime life_;
};

}  // namespace tercet
