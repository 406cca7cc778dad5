#include "api/quiet_keys.h"

#include "base/glob.h"
#include "base/hash.h"

namespace tercet {
namespace {

// For matching one pattern. The keys that are left then count as written.
constexpr uint64_t kMostGlobSteps = 1'000'000;

std::pair<Slot, std::string_view> WithSlot(std::string_view key) { return {SlotOf(key), key}; }

size_t TrackedBytesOf(std::string_view key) { return key.size() + 160; }

}  // namespace

bool QuietKeys::IsUnwrittenAfter(std::string_view key, LogIndex index) {
  const auto found = by_key_.find(WithSlot(key));
  if (found == by_key_.end()) {
    Track(key);
    return false;
  }
  by_age_.splice(by_age_.end(), by_age_, found->second);
  Quiet& quiet = *found->second;
  quiet.asked = now_;
  FollowEpoch(quiet);
  return quiet.since.last < index && index <= place_.last;
}

void QuietKeys::Track(std::string_view key) {
  while (bytes_ + TrackedBytesOf(key) > kMostBytes) {
    if (!EraseOldest(kShortest)) return;
  }
  groups_.resize(kGroups);
  uint8_t& count = groups_[Checksum(key) % kGroups];
  if (count == UINT8_MAX) return;
  ++count;
  bytes_ += TrackedBytesOf(key);
  const auto quiet = by_age_.insert(by_age_.end(), {std::string(key), place_, now_});
  by_key_.emplace(WithSlot(quiet->key), quiet);
}

// Others may have written meanwhile, and the last records of this owner may be lost.
void QuietKeys::FollowEpoch(Quiet& quiet) const {
  if (quiet.since.epoch_nonce == place_.epoch_nonce) return;
  quiet.since = place_;
  quiet.deadline = UINT64_MAX;
}

void QuietKeys::OnDeadline(std::string_view key, UnixMs deadline) {
  const auto found = by_key_.find(WithSlot(key));
  if (found == by_key_.end()) return;
  Quiet& quiet = *found->second;
  FollowEpoch(quiet);
  if (deadline >= quiet.deadline) return;
  quiet.since = place_;
  quiet.deadline = deadline;
}

void QuietKeys::OnWritten(const NoOp& keys) {
  if (keys.is_deadline()) return OnDeadline(keys.key_of_deadline(), keys.deadline());
  const Slot slot = keys.slot();
  const std::string_view start = keys.is_pattern() ? GlobPrefix(keys.pattern()) : keys.key;
  uint64_t steps = 0;
  for (auto next = by_key_.lower_bound({slot, start}); next != by_key_.end() && next->first.first == slot;) {
    const std::string_view key = next->first.second;
    if (keys.is_pattern() ? !key.starts_with(start) : !keys.Names(key)) break;
    const bool named = !keys.is_pattern() || steps > kMostGlobSteps || GlobMatches(keys.pattern(), key, steps);
    next = named ? Erase(next) : std::next(next);
  }
}

void QuietKeys::Tick(Instant now) {
  now_ = now;
  while (EraseOldest(kLongest)) continue;
  if (empty()) groups_ = std::vector<uint8_t>();
}

QuietKeys::ByKey::iterator QuietKeys::Erase(ByKey::iterator entry) {
  const auto quiet = entry->second;
  --groups_[Checksum(quiet->key) % kGroups];
  bytes_ -= TrackedBytesOf(quiet->key);
  const auto next = by_key_.erase(entry);
  by_age_.erase(quiet);
  return next;
}

bool QuietKeys::EraseOldest(Duration age) {
  if (empty() || now_ - by_age_.front().asked < age) return false;
  Erase(by_key_.find(WithSlot(by_age_.front().key)));
  return true;
}

}  // namespace tercet
