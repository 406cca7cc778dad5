#include "api/watches.h"

#include <algorithm>

#include "base/hash.h"
#include "base/slot.h"

namespace tercet {
namespace {

// A gateway sends a transaction again if its reply needs more room, and may have to wait for that. So a watch that has
// ended lasts this much longer. Such watches are at the front of the list, in no order.
constexpr Duration kAfterlife = 15s;

}  // namespace

void Watches::Begin(std::string_view key, uint64_t id, bool live) {
  const Name name{Checksum(key), id};
  if (by_name_.contains(name)) return;
  groups_.resize(GroupOf(UINT32_MAX) + 1);
  tenures_.resize(kSlotCount);
  for (bool goes = by_age_.size() == kMost; goes;) {
    Erase(by_age_.front().name, by_age_.front().name);
    goes = !empty() && now_ - by_age_.front().since >= kLongest - kAfterlife;
  }
  by_name_[name] = by_age_.insert(by_age_.end(), {name, now_, tenures_[SlotOf(key)], live});
  groups_[GroupOf(name.key_hash)] = true;
}

bool Watches::End(std::string_view key, uint64_t id, bool live) {
  const Name name{Checksum(key), id};
  const auto found = by_name_.find(name);
  if (found == by_name_.end()) return false;
  by_age_.splice(by_age_.begin(), by_age_, found->second);
  Watch& watch = by_age_.front();
  watch.since = std::min(watch.since, now_ - kLongest + kAfterlife);
  return watch.live == live && watch.tenure == tenures_[SlotOf(key)];
}

void Watches::ForgetSlots(size_t first, size_t end) {
  for (size_t slot = first; slot < end && !empty(); ++slot) ++tenures_[slot];
}

void Watches::Tick(Instant now) {
  now_ = now;
  quiet_keys_.Tick(now);
  for (auto next = by_age_.begin(); next != by_age_.end() && now - next->since >= kLongest - kAfterlife;) {
    const Watch& watch = *next++;
    if (now - watch.since > kLongest) Erase(watch.name, watch.name);
  }
}

void Watches::Erase(Name first, Name last) {
  for (auto next = by_name_.lower_bound(first); next != by_name_.end() && next->first <= last;) {
    by_age_.erase(next->second);
    next = by_name_.erase(next);
  }
  const uint32_t group = GroupOf(first.key_hash);
  const auto left = by_name_.lower_bound({group << kUngroupedBits});
  groups_[group] = left != by_name_.end() && GroupOf(left->first.key_hash) == group;
}

}  // namespace tercet
