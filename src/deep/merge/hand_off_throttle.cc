#include "deep/merge/hand_off_throttle.h"

#include <algorithm>

#include "deep/common/pacing.h"

namespace tercet::deep {
namespace {

// What a merged byte earns at a strain of one half.
constexpr double kGear = 0.5;
// About where the strain settles. Gearing from less would let hand-offs slow down for as long as it takes to get there.
constexpr double kEngageAt = 0.5;
constexpr Duration kRateWindow = 15s;

}  // namespace

bool HandOffThrottle::Ask(ShardId shard, uint64_t bytes) {
  if (called_.erase(shard) > 0) return true;
  if (line_.empty() && open()) {
    Take(bytes);
    return true;
  }
  if (std::ranges::find(line_, shard, &Waiting::shard) == line_.end()) line_.push_back({shard, bytes});
  return false;
}

void HandOffThrottle::Take(uint64_t bytes) {
  credit_ -= static_cast<double>(bytes);
  bytes_per_second_ += static_cast<double>(bytes) / Seconds(kRateWindow);
}

void HandOffThrottle::Withdraw(ShardId shard) {
  called_.erase(shard);
  std::erase_if(line_, [shard](const Waiting& waiting) { return waiting.shard == shard; });
}

void HandOffThrottle::Tick(double strain, uint64_t merged_bytes) {
  bytes_per_second_ *= 1 - Seconds(kTick) / Seconds(kRateWindow);
  // Credit is not saved: a tick at a slight strain earns enough to outlast a severe one.
  const bool binding = engaged_ && (credit_ < 0 || !line_.empty());
  if (!engaged_ || credit_ > 0) credit_ = 0;
  engaged_ = strain >= kEngageAt || (binding && strain > 0);
  if (strain > 0 && strain < 1) credit_ += static_cast<double>(merged_bytes) * kGear * (1 - strain) / strain;
  while (!line_.empty() && open()) {
    const Waiting next = line_.front();
    line_.pop_front();
    Take(next.bytes);
    called_.insert(next.shard);
    on_turn_(ShardId{next.shard});
  }
}

}  // namespace tercet::deep
