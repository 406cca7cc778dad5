#include "scan/holds.h"

#include <algorithm>

#include "base/prefetch.h"
#include "scan/limits.h"
#include "store/batch.h"
#include "store/range_check.h"

namespace tercet::scan {
namespace {

// A few holds in a row are no reason to make scans wait.
constexpr Duration kFreeExcess = 20ms;
constexpr Duration kRemembersWrites = 1s;
constexpr size_t kMostPrefetchedBytes = 16 * kKiB;

}  // namespace

bool Touches(std::string_view batch, const Concern& concern) {
  // Each entry says where the next begins, so without this the cache misses would come one after another.
  PrefetchBytes(batch.data(), std::min(batch.size(), kMostPrefetchedBytes));
  const RangeCheck check(concern.range);
  bool touches = false;
  const auto may_expire_keys = [&](const ShardTime& stamp) {
    touches = touches || (concern.stamps && stamp.wall != 0);
  };
  VisitBatch(batch, may_expire_keys, [&](const Entry& entry) { touches = touches || check.Contains(entry.key); });
  return touches;
}

Holds::Holds(Runtime& runtime, Callback<ShardId> resume)
    : runtime_(runtime), resume_shard_(std::move(resume)), resume_(runtime, [this] { Resume(); }) {}

bool Holds::Blocks(ShardId shard, std::string_view batch) {
  // The shard may have been blocked in its last epoch. The next one's active record must pass, since only an epoch that
  // serves is resumed.
  if (ranges_.empty() || batch.empty()) return false;
  if (blocked_.contains(shard)) return true;
  if (std::ranges::none_of(ranges_, [batch](const auto& hold) { return Touches(batch, hold.second); })) return false;
  runtime_.Count("scan.commit_put_off");
  blocked_.insert(shard);
  if (!blocked_since_) blocked_since_ = runtime_.Now();
  met_writes_until_ = runtime_.Now() + kRemembersWrites;
  return true;
}

void Holds::Begin(uint64_t id, const Concern& concern, Duration duration) {
  if ((blocked_since_ && runtime_.Now() - *blocked_since_ > kLongestHold) || runtime_.Chaos("scan.refuse_hold")) {
    return runtime_.Count("scan.hold_refused");
  }
  Settle();
  ranges_.emplace(id, concern);
  runtime_.After(std::min(duration, kLongestHold), life_.Bind([this, id] {
    if (ranges_.contains(id)) runtime_.Count("scan.hold_expired");
    End(id);
  }));
}

void Holds::End(uint64_t id) {
  Settle();
  if (ranges_.erase(id) > 0 && !blocked_.empty()) resume_.Request();
}

void Holds::Resume() {
  for (const ShardId shard : std::exchange(blocked_, {})) resume_shard_(shard);
  if (blocked_.empty()) blocked_since_.reset();
}

Duration Holds::Rest() {
  Settle();
  if (next_turn_ <= settled_ && excess_ > kFreeExcess && settled_ < met_writes_until_) {
    runtime_.Count("scan.rested");
    next_turn_ = settled_ + excess_ - kFreeExcess / 2;
  }
  return std::max(next_turn_ - settled_, Duration::zero());
}

// All owners hold at about the same times, so each can judge for the cluster, though a writer waits on only one.
void Holds::Settle() {
  const Duration elapsed = runtime_.Now() - settled_;
  settled_ += elapsed;
  excess_ = std::clamp(excess_ + (ranges_.empty() ? -elapsed : elapsed * 3 / 2), Duration::zero(), 2 * kLongestHold);
}

}  // namespace tercet::scan
