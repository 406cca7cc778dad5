#include "scan/tenures.h"

#include <algorithm>

#include "scan/limits.h"

namespace tercet::scan {

Tenures::Tenure& Tenures::Of(ShardId shard) {
  if (tenures_.size() <= shard) tenures_.resize(shard + 1);
  return tenures_[shard];
}

const Tenures::Tenure& Tenures::At(ShardId shard) const {
  static const Tenure kAway;
  return shard < tenures_.size() ? tenures_[shard] : kAway;
}

bool Tenures::OnServing(ShardId shard, Epoch epoch, Epoch follows) {
  Tenure& tenure = Of(shard);
  const bool stays = tenure.state == State::kSealed && tenure.epoch == follows;
  if (tenure.state != State::kServing) served_.insert(std::ranges::lower_bound(served_, shard), shard);
  tenure = {State::kServing, epoch, follows, ++begun_};
  return stays;
}

void Tenures::OnSealed(ShardId shard, Instant now) {
  if (!Serves(shard)) return;
  std::erase(served_, shard);
  Of(shard).state = State::kSealed;
  Of(shard).sealed_at = now;
}

void Tenures::Forget(ShardId shard) {
  if (!Serves(shard)) Of(shard) = {.epoch = EpochOf(shard)};
}

Result<Tenures::Held> Tenures::HeldFor(const std::vector<ShardId>& asked, bool outlasts_epochs, Instant now) const {
  if (!std::ranges::is_sorted(asked)) return Fail(Code::kInvalid, "a scan's shards are out of order");
  if (asked == served_) return Held{asked};
  Held held;
  for (const ShardId shard : asked) {
    const Tenure& tenure = At(shard);
    const bool stuck = tenure.state == State::kSealed && now - tenure.sealed_at >= kLongestChange;
    if (stuck || (tenure.state != State::kServing && !outlasts_epochs)) return ChangingHands(shard);
    (tenure.state == State::kAway ? held.holdings.lacking : held.shards).push_back(shard);
  }
  for (const ShardId shard : served_) {
    if (!outlasts_epochs || std::ranges::binary_search(asked, shard)) continue;
    held.holdings.gained.push_back({shard, EpochOf(shard)});
    held.shards.push_back(shard);
  }
  std::ranges::sort(held.shards);
  return held;
}

Tenures::Succession Tenures::SuccessionOf(const ShardEpoch& ended, uint64_t since) const {
  const Tenure& tenure = At(ended.shard);
  if (tenure.epoch <= ended.epoch) return Succession::kNotYet;
  const bool direct = tenure.state == State::kServing && tenure.follows == ended.epoch && tenure.begun > since;
  return direct ? Succession::kDirect : Succession::kUnknown;
}

}  // namespace tercet::scan
