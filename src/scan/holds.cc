#include "scan/holds.h"

#include <algorithm>

namespace tercet::scan {
namespace {

// Writes are held for at most one part in this many of the time.
constexpr int kTimeShare = 3;
constexpr Duration kOverdraftPerRefusal = 20ms;
constexpr uint32_t kMostCountedRefusals = 8;

}  // namespace

bool Holds::Blocks(std::string_view key) {
  if (std::ranges::none_of(ranges_, [key](const auto& hold) { return hold.second.Contains(key); })) return false;
  if (!blocking_) Settle();
  blocking_ = true;
  return true;
}

bool Holds::Begin(uint64_t id, const KeyRange& range, Duration duration, uint32_t refusals) {
  Settle();
  if (credit_ + kOverdraftPerRefusal * std::min(refusals, kMostCountedRefusals) <= Duration::zero()) return false;
  if (runtime_.Chaos("scan.refuse_hold")) return false;
  ranges_.emplace(id, range);
  runtime_.After(std::min(duration, kLongest), life_.Bind([this, id] {
    if (ranges_.contains(id)) runtime_.Count("scan.hold_expired");
    End(id);
  }));
  return true;
}

void Holds::End(uint64_t id) {
  if (ranges_.erase(id) == 0) return;
  Settle();
  blocking_ = blocking_ && any();
  on_end_();
}

void Holds::Settle() {
  const Duration elapsed = runtime_.Now() - settled_;
  settled_ += elapsed;
  // A paused process is not charged for more than a hold could have lasted.
  const Duration held = blocking_ ? std::min(elapsed, kLongest) : Duration::zero();
  credit_ = std::min(credit_ + elapsed / kTimeShare - held, kFullCredit);
}

}  // namespace tercet::scan
