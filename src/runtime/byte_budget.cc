#include "runtime/byte_budget.h"

namespace tercet {
namespace {

constexpr Duration kExpireEvery = 20ms;

}  // namespace

ByteBudget::Grant& ByteBudget::Grant::operator=(Grant&& other) noexcept {
  if (this == &other) return *this;
  Release();
  budget_ = std::move(other.budget_);
  bytes_ = other.bytes_;
  return *this;
}

void ByteBudget::Grant::Release() {
  const auto held = std::exchange(budget_, {}).lock();
  if (!held) return;
  ByteBudget& budget = **held;
  budget.reserved_ -= bytes_;
  if (!budget.line_.empty()) budget.admit_.Request();
}

ByteBudget::ByteBudget(Runtime& runtime, uint64_t bytes, Error refusal)
    : runtime_(runtime), limit_(bytes), refusal_(std::move(refusal)), admit_(runtime, [this] { Admit(); }) {}

ByteBudget::Grant ByteBudget::Take(uint64_t bytes) {
  reserved_ += bytes;
  Grant grant;
  grant.budget_ = self_;
  grant.bytes_ = bytes;
  return grant;
}

ByteBudget::Grant ByteBudget::TryReserve(uint64_t bytes) {
  return line_.empty() && Fits(bytes) ? Take(bytes) : Grant();
}

void ByteBudget::Reserve(uint64_t bytes, Instant deadline, Callback<Result<Grant>> done) {
  if (Grant grant = TryReserve(bytes)) return done(std::move(grant));
  line_.push_back({bytes, deadline, std::move(done)});
  ExpireSoon();
}

// Work that ends at once gives its bytes back at once, so one turn admits no more than the budget.
void ByteBudget::Admit() {
  for (uint64_t admitted = 0; !line_.empty() && Fits(line_.front().bytes);) {
    if (admitted >= limit_) return runtime_.After({}, life_.Bind([this] { Admit(); }));
    Waiter waiter = std::move(line_.front());
    line_.pop_front();
    admitted += waiter.bytes;
    waiter.done(Take(waiter.bytes));
  }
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
