#include "scan/holds.h"

#include <algorithm>

#include "store/batch.h"

namespace tercet::scan {
namespace {

// Writes are held for at most one part in this many of the time.
constexpr int kTimeShare = 3;
constexpr Duration kOverdraftPerRefusal = 20ms;
constexpr uint32_t kMostCountedRefusals = 8;

}  // namespace

bool Touches(std::string_view batch, const KeyRange& range) {
  while (const auto entry = TakeEntry(batch)) {
    if (range.Contains(entry->key)) return true;
  }
  return false;
}

Holds::Holds(Runtime& runtime, Callback<ShardId> resume)
    : runtime_(runtime),
      resume_(runtime,
              [this, resume = std::move(resume)]() mutable {
                Settle();
                for (const ShardId shard : std::exchange(blocked_, {})) resume(shard);
              }),
      settled_(runtime.Now()) {}

bool Holds::Blocks(ShardId shard, std::string_view batch) {
  if (ranges_.empty()) return false;
  if (blocked_.contains(shard)) return true;
  if (std::ranges::none_of(ranges_, [batch](const auto& hold) { return Touches(batch, hold.second); })) return false;
  runtime_.Count("scan.commit_put_off");
  Settle();
  blocked_.insert(shard);
  return true;
}

void Holds::Begin(uint64_t id, const KeyRange& range, Duration duration, uint32_t refusals) {
  Settle();
  if (credit_ + kOverdraftPerRefusal * std::min(refusals, kMostCountedRefusals) <= Duration::zero() ||
      runtime_.Chaos("scan.refuse_hold")) {
    return runtime_.Count("scan.hold_refused");
  }
  ranges_.emplace(id, range);
  runtime_.After(std::min(duration, kLongest), life_.Bind([this, id] {
    if (ranges_.contains(id)) runtime_.Count("scan.hold_expired");
    End(id);
  }));
}

void Holds::End(uint64_t id) {
  if (ranges_.erase(id) > 0 && !blocked_.empty()) resume_.Request();
}

void Holds::Settle() {
  const Duration elapsed = runtime_.Now() - settled_;
  settled_ += elapsed;
  // A paused process is not charged for more than a hold could have lasted.
  const Duration held = blocked_.empty() ? Duration::zero() : std::min(elapsed, kLongest);
  rested_ = std::min(std::max(rested_, settled_) + kTimeShare * held, settled_ + kTimeShare * kLongest);
  credit_ = std::min(credit_ + elapsed / kTimeShare - held, kFullCredit);
}

}  // namespace tercet::scan
