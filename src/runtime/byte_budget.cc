#include "runtime/byte_budget.h"

#include <vector>

namespace tercet {
namespace {

constexpr Duration kExpireEvery = 20ms;

}  // namespace

ByteBudget::Grant& ByteBudget::Grant::operator=(Grant&& other) noexcept {
  if (this == &other) return *this;
  Release();
  budget_ = std::move(other.budget_);
  bytes_ = other.bytes_;
  user_ = other.user_;
  spare_ = other.spare_;
  return *this;
}

void ByteBudget::Grant::Release() {
  const auto held = std::exchange(budget_, {}).lock();
  if (!held) return;
  ByteBudget& budget = **held;
  if (spare_) {
    budget.free_spare_ += bytes_;
  } else {
    budget.reserved_ -= bytes_;
  }
  if (const auto own = budget.held_.find(user_); own != budget.held_.end()) {
    own->second -= bytes_;
    if (own->second == 0) budget.held_.erase(own);
  }
  if (!budget.line_.empty()) budget.admit_.Request();
}

ByteBudget::ByteBudget(Runtime& runtime, uint64_t bytes, Error refusal, uint64_t spare_bytes)
    : runtime_(runtime), limit_(bytes), refusal_(std::move(refusal)), free_spare_(spare_bytes), admit_(runtime, [this] {
        Admit();
      }) {}

bool ByteBudget::MayPass(uint64_t bytes, User user) const {
  if (user == nullptr) return false;
  const auto held = held_.find(user);
  return bytes + (held == held_.end() ? 0 : held->second) <= free_spare_ / 4 * 3;
}

ByteBudget::Grant ByteBudget::Take(uint64_t bytes, User user, bool spare) {
  if (spare) {
    free_spare_ -= bytes;
  } else {
    reserved_ += bytes;
  }
  if (user != nullptr) held_[user] += bytes;
  Grant grant;
  grant.budget_ = self_;
  grant.bytes_ = bytes;
  grant.user_ = user;
  grant.spare_ = spare;
  return grant;
}

ByteBudget::Grant ByteBudget::TryReserve(uint64_t bytes) {
  return line_.empty() && Fits(bytes) ? Take(bytes, nullptr, false) : Grant();
}

void ByteBudget::Reserve(uint64_t bytes, Instant deadline, Callback<Result<Grant>> done, User user) {
  if (line_.empty() && Fits(bytes)) return done(Take(bytes, user, false));
  if (MayPass(bytes, user)) return done(Take(bytes, user, true));
  line_.push_back({bytes, deadline, std::move(done), user});
  ExpireSoon();
}

// Work that ends at once gives its bytes back at once, so one turn admits no more than the budget.
void ByteBudget::Admit() {
  for (uint64_t admitted = 0; !line_.empty() && Fits(line_.front().bytes);) {
    if (admitted >= limit_) return runtime_.After({}, life_.Bind([this] { Admit(); }));
    Waiter waiter = std::move(line_.front());
    line_.pop_front();
    admitted += waiter.bytes;
    waiter.done(Take(waiter.bytes, waiter.user, false));
  }
  if (free_spare_ != 0) AdmitOutOfTurn();
}

// The work begins only once the line is whole again, since it may reserve more.
void ByteBudget::AdmitOutOfTurn() {
  std::vector<std::pair<Callback<Result<Grant>>, Grant>> passing;
  for (Waiter& waiter : std::exchange(line_, {})) {
    if (MayPass(waiter.bytes, waiter.user)) {
      passing.emplace_back(std::move(waiter.done), Take(waiter.bytes, waiter.user, true));
    } else {
      line_.push_back(std::move(waiter));
    }
  }
  if (!passing.empty() && !line_.empty()) admit_.Request();  // Another may be first now.
  for (auto& [done, grant] : passing) done(std::move(grant));
}

void ByteBudget::ExpireSoon() {
  if (line_.empty() || std::exchange(timer_set_, true)) return;
  runtime_.After(kExpireEvery, life_.Bind([this] {
    timer_set_ = false;
    const Instant now = runtime_.Now();
    std::deque<Waiter> late;
    for (Waiter& waiter : std::exchange(line_, {})) (waiter.deadline < now ? late : line_).push_back(std::move(waiter));
    ExpireSoon();
    if (!late.empty()) admit_.Request();
    for (Waiter& waiter : late) waiter.done(Fail(refusal_));
  }));
}

}  // namespace tercet
