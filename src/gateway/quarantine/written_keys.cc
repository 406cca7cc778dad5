#include "gateway/quarantine/written_keys.h"

#include <algorithm>

namespace tercet::gateway {

void WrittenKeys::Set::Add(Key key) {
  if (!slots && key.hash != 0) {
    if (!keys.empty() && keys.back() == key) return;
    if (keys.size() < kMostKeys) return keys.push_back(key);
    // Unless that frees much room, it would have to be done again too soon.
    std::ranges::sort(keys);
    keys.erase(std::ranges::unique(keys).begin(), keys.end());
    if (keys.size() <= kMostKeys * 3 / 4) return keys.push_back(key);
  }
  if (!slots) {
    slots = std::make_unique<std::bitset<kSlotCount>>();
    for (const Key kept : std::exchange(keys, std::vector<Key>())) slots->set(kept.slot);
  }
  slots->set(key.slot);
}

void WrittenKeys::OnUnsent(uint64_t order) {
  const auto before = [order](const Pending& pending) { return pending.order < order; };
  auto next = std::partition_point(pending_.begin(), pending_.end(), before);
  for (; next != pending_.end() && next->order == order; ++next) next->key.hash = 0;
}

void WrittenKeys::DropOlder() {
  constexpr size_t kKeptCapacity = 16;  // So that a small call allocates nothing.
  if (older_.slots || older_.keys.capacity() > kKeptCapacity) older_ = {};
  older_.keys.clear();
}

void WrittenKeys::Import(const Remains& remains) {
  const bool keyed = remains.written_keys.size() == remains.written.size();
  for (size_t i = 0; i < remains.written.size(); ++i)
    Add(remains.written[i] % kSlotCount, keyed ? remains.written_keys[i] : 0);
}

void WrittenKeys::Export(Remains& remains, Function<bool(uint64_t)> counts) const {
  Set all;
  for (const Set* set : {&older_, &newer_}) {
    for (const Key key : set->keys) all.Add(key);
    for (Slot slot = 0; set->slots && slot < kSlotCount; ++slot) {
      if (set->slots->test(slot)) all.Add({slot});
    }
  }
  for (const auto& [order, key] : pending_) {
    if (key.hash != 0 && counts(order)) all.Add(key);
  }
  for (const auto& [slot, hash] : all.keys) {
    remains.written.push_back(slot);
    remains.written_keys.push_back(hash);
  }
  for (Slot slot = 0; all.slots && slot < kSlotCount; ++slot) {
    if (all.slots->test(slot)) remains.written.push_back(slot);
  }
}

}  // namespace tercet::gateway
