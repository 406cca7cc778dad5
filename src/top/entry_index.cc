#include "top/entry_index.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/hash.h"
#include "base/prefetch.h"
#include "base/slot.h"

namespace tercet {
namespace {

// Cells, then nodes, then keys are prefetched for this many keys at a time, so that their cache misses overlap.
constexpr size_t kPrefetchKeys = 32;

constexpr size_t kAheadBytes = 1024;

std::optional<std::string_view> GroupOfKey(std::string_view key) {
  const auto tag = TagOf(key);
  if (!tag) return std::nullopt;
  return key.substr(0, tag->data() + tag->size() + 1 - key.data());
}

constexpr uint32_t kNoGroup = 0;

uint32_t HashOfGroup(std::optional<std::string_view> group) {
  return group ? std::max(Checksum(*group), 1U) : kNoGroup;
}

// Groups with one hash share a list, so that linking them touches no key.
bool AnyNode(uint32_t /*node*/) { return true; }

}  // namespace

template <class Matches>
size_t EntryIndex::Table::Probe(uint32_t hash, Matches matches) const {
  const size_t mask = cells_.size() - 1;
  size_t at = hash & mask;
  while (cells_[at].node != kNone && (cells_[at].hash != hash || !matches(cells_[at].node))) at = (at + 1) & mask;
  return at;
}

template <class Matches>
uint32_t EntryIndex::Table::Get(uint32_t hash, Matches matches) const {
  return cells_.empty() ? kNone : cells_[Probe(hash, matches)].node;
}

template <class Matches>
uint32_t& EntryIndex::Table::Put(uint32_t hash, Matches matches) {
  Cell& cell = cells_[Probe(hash, matches)];
  used_ += cell.node == kNone ? 1 : 0;
  cell.hash = hash;
  return cell.node;
}

void EntryIndex::Table::Reserve(size_t more) {
  const size_t needed = 2 * (used_ + more);
  if (needed <= cells_.size()) return;
  const std::vector<Cell> old = std::exchange(cells_, std::vector<Cell>(std::bit_ceil(needed)));
  for (const Cell& cell : old) {
    if (cell.node != kNone) cells_[Probe(cell.hash, [](uint32_t) { return false; })] = cell;
  }
}

void EntryIndex::Add(std::string_view batch) {
  std::array<Entry, kPrefetchKeys> entries;
  std::array<uint32_t, kPrefetchKeys> hashes{};
  std::array<uint32_t, kPrefetchKeys> likely{};
  size_t fetched_bytes = 0;
  for (size_t count = kPrefetchKeys; count == kPrefetchKeys;) {
    for (count = 0; count < kPrefetchKeys; ++count) {
      const size_t left = batch.size();
      for (; fetched_bytes < std::min(left, kAheadBytes); fetched_bytes += kCacheLineBytes)
        __builtin_prefetch(batch.data() + fetched_bytes);
      const auto entry = TakeEntry(batch);
      if (!entry) break;
      fetched_bytes -= std::min(fetched_bytes, left - batch.size());
      entries[count] = *entry;
    }
    keys_.Reserve(count);
    for (size_t i = 0; i < count; ++i) {
      hashes[i] = Checksum(entries[i].key);
      keys_.Prefetch(hashes[i]);
    }
    for (size_t i = 0; i < count; ++i) {
      likely[i] = keys_.Get(hashes[i], AnyNode);
      if (likely[i] != kNone) __builtin_prefetch(&nodes_[likely[i]]);
    }
    for (size_t i = 0; i < count; ++i) {
      if (likely[i] != kNone) __builtin_prefetch(nodes_[likely[i]].key);
    }
    for (size_t i = 0; i < count; ++i) Insert(entries[i], hashes[i]);
  }
}

void EntryIndex::Insert(const Entry& entry, uint32_t hash) {
  uint32_t& id = keys_.Put(hash, [&](uint32_t node) { return nodes_[node].entry().key == entry.key; });
  if (id == kNone) {
    id = static_cast<uint32_t>(nodes_.size());
    nodes_.push_back({entry.key.data(), nullptr, static_cast<uint32_t>(entry.key.size()), 0,
                      HashOfGroup(GroupOfKey(entry.key)), kNone});
  }
  nodes_[id].state = entry.state.data();
  nodes_[id].state_size = static_cast<uint32_t>(entry.state.size());
}

std::optional<Entry> EntryIndex::Find(std::string_view key) const {
  const uint32_t id = keys_.Get(Checksum(key), [&](uint32_t node) { return nodes_[node].entry().key == key; });
  if (id == kNone) return std::nullopt;
  return nodes_[id].entry();
}

void EntryIndex::Prefetch(std::string_view key) const { keys_.Prefetch(Checksum(key)); }

std::optional<std::string_view> EntryIndex::GroupOf(const KeyRange& range) {
  const auto group = GroupOfKey(range.start);
  if (!group) return std::nullopt;
  const std::string_view end = range.end;
  // A prefix scan ends at the group with its closing brace raised by one.
  const bool ends_just_past =
      end.size() == group->size() && end.back() == '}' + 1 && end.starts_with(group->substr(0, group->size() - 1));
  return ends_just_past || end.starts_with(*group) ? group : std::nullopt;
}

void EntryIndex::LinkGroups() {
  while (linked_ < nodes_.size()) {
    const size_t end = std::min(nodes_.size(), linked_ + kPrefetchKeys);
    groups_.Reserve(end - linked_);
    for (size_t i = linked_; i < end; ++i) groups_.Prefetch(nodes_[i].group);
    for (; linked_ < end; ++linked_) {
      Node& node = nodes_[linked_];
      if (node.group == kNoGroup) continue;
      node.next_in_group = std::exchange(groups_.Put(node.group, AnyNode), static_cast<uint32_t>(linked_));
    }
  }
}

std::optional<std::vector<Entry>> EntryIndex::FindGroup(std::string_view group, size_t most) {
  LinkGroups();
  std::vector<Entry> entries;
  uint32_t id = groups_.Get(HashOfGroup(group), AnyNode);
  for (; id != kNone; id = nodes_[id].next_in_group) {
    if (entries.size() == most) return std::nullopt;
    entries.push_back(nodes_[id].entry());
  }
  return entries;
}

}  // namespace tercet
