#include "top/entry_index.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/hash.h"
#include "base/prefetch_list.h"
#include "store/key.h"

namespace tercet {
namespace {

// Cells are prefetched for this many keys at a time, so that their cache misses overlap.
constexpr size_t kPrefetchKeys = 64;
constexpr size_t kUsualKeyBytes = 32;  // With the lengths before it.
// A table that is far from its usual size grows by this much, which spares most of the rehashing.
constexpr size_t kFastGrowth = 8;

constexpr auto kAnyValue = [](uint32_t /*value*/) { return true; };

// Groups with one hash share a list, so that linking them touches no key.
uint32_t HashOfGroup(std::string_view group) { return Checksum(group) >> 1; }

// Each step along a list is a cache miss that can't begin before the last has ended. So a group has several lists,
// which are walked side by side. All entries of one key are in the same.
constexpr uint32_t kListsOfGroup = 8;
// Their cells lie apart, or they would make long runs in the table.
uint32_t HashOfList(uint32_t group, uint32_t key) { return group + key % kListsOfGroup * 0x0779b1c3; }

}  // namespace

template <class Matches>
inline EntryIndex::Table::Cell& EntryIndex::Table::Probe(uint32_t hash, const Matches& matches) {
  const size_t mask = cells_.size() - 1;
  for (size_t at = hash & mask;; at = (at + 1) & mask) {
    Cell& cell = cells_[at];
    if (cell.value == kNone || (SameHash(cell.hash, hash) && (!cell.exact || matches(cell.value)))) return cell;
  }
}

template <class Matches>
inline EntryIndex::Table::Cell* EntryIndex::Table::Get(uint32_t hash, const Matches& matches) {
  if (cells_.empty()) return nullptr;
  Cell& cell = Probe(hash, matches);
  return cell.value != kNone ? &cell : nullptr;
}

template <class Matches>
inline EntryIndex::Table::Cell& EntryIndex::Table::Put(uint32_t hash, const Matches& matches) {
  bool exact = false;
  Cell& cell = Probe(hash, [&](uint32_t value) {
    exact = true;
    return matches(value);
  });
  used_ += cell.value == kNone ? 1 : 0;
  return cell = {hash, exact, cell.value};
}

void EntryIndex::Table::Reserve(size_t more, size_t usual) {
  const size_t needed = 2 * (used_ + more);
  if (needed <= cells_.size()) return;
  const size_t size = std::bit_ceil(std::max(needed, std::min(2 * usual, kFastGrowth * cells_.size())));
  for (const Cell& cell : std::exchange(cells_, std::vector<Cell>(size))) {
    if (cell.value != kNone) Probe(cell.hash, [](uint32_t) { return false; }) = cell;
  }
}

const char* EntryIndex::AddressOf(uint32_t place) const {
  return extents_[place / kMostExtentBytes].data() + place % kMostExtentBytes;
}

uint32_t EntryIndex::EndPlace() const {
  if (extents_.empty()) return 0;
  return static_cast<uint32_t>((extents_.size() - 1) * kMostExtentBytes +
                               std::min(extents_.back().size(), kMostExtentBytes));
}

inline Entry EntryIndex::EntryAt(uint32_t place) const {
  return FirstEntry(extents_[place / kMostExtentBytes].substr(place % kMostExtentBytes));
}

std::vector<EntryIndex::Item>& EntryIndex::OpenPage() {
  if (items_ == pages_.size() * kItemsInPage) pages_.emplace_back();
  std::vector<Item>& page = pages_.back();
  if (page.size() < page.capacity()) return page;
  page.reserve(std::clamp(2 * items_, 4U, kItemsInPage));
  item_bytes_ += (page.capacity() - page.size()) * sizeof(Item);
  return page;
}

inline void EntryIndex::Enter(const Item& item) const {
  const auto same_key = [&](uint32_t old) __attribute__((cold)) { return EntryAt(old).key == EntryAt(item.place).key; };
  keys_.Put(item.hash, same_key).value = item.place;
}

void EntryIndex::Add(size_t extent, std::string_view entries) {
  TERCET_CHECK(extent < kNone / kMostExtentBytes);
  const char* const start = extents_[extent].data();
  while (!entries.empty()) {
    std::vector<Item>& page = OpenPage();
    std::array<Item, kPrefetchKeys> room;
    const size_t most = std::min(room.size(), page.capacity() - page.size());
    size_t count = 0;
    for (; count < most && !entries.empty(); ++count) {
      const auto place = static_cast<uint32_t>(extent * kMostExtentBytes + (entries.data() - start));
      const Entry entry = FirstEntry(entries);
      entries.remove_prefix(entry.end() - entries.data());
      const std::string_view group = TagPrefix(entry.key);
      room[count] = {Checksum(entry.key), place, group.empty() ? kNone : HashOfGroup(group)};
    }
    const std::span added(room.data(), count);
    keys_.Reserve(count, usual_keys_);
    for (const Item& item : added) keys_.Prefetch(item.hash);
    page.insert(page.end(), added.begin(), added.end());
    items_ += count;
    for (const Item& item : added) Enter(item);
  }
}

void EntryIndex::MakeExact(Table::Cell& cell) const {
  const uint32_t hash = cell.hash;
  cell.exact = true;
  for (const Item& item : std::views::join(pages_)) {
    if (!Table::SameHash(item.hash, hash)) continue;
    keys_.Reserve(1, 0);
    Enter(item);
  }
}

std::optional<Entry> EntryIndex::Find(std::string_view key, uint64_t hash) const {
  Entry entry;
  const auto matches = [&](uint32_t place) { return SameKey((entry = EntryAt(place)).key, key); };
  Table::Cell* const cell = keys_.Get(static_cast<uint32_t>(hash), matches);
  if (cell == nullptr) return std::nullopt;
  if (cell->exact || matches(cell->value)) return entry;
  MakeExact(*cell);
  return Find(key, hash);
}

const char* EntryIndex::Likely(uint64_t hash) const {
  const Table::Cell* cell = keys_.Get(static_cast<uint32_t>(hash), kAnyValue);
  return cell != nullptr ? AddressOf(cell->value) : nullptr;
}

std::optional<std::string_view> EntryIndex::GroupOf(const KeyRange& range) {
  const std::string_view group = TagPrefix(range.start);
  if (group.empty()) return std::nullopt;
  const std::string_view end = range.end;
  // A prefix scan ends at the group with its closing brace raised by one.
  const bool ends_just_past =
      end.size() == group.size() && end.back() == '}' + 1 && end.starts_with(group.substr(0, group.size() - 1));
  return ends_just_past || end.starts_with(group) ? std::optional(group) : std::nullopt;
}

void EntryIndex::LinkGroups() {
  while (linked_ < items_) {
    const uint32_t end = std::min<uint32_t>(items_, linked_ + kPrefetchKeys);
    PrefetchBytes(&ItemAt(end - 1), kPrefetchKeys * sizeof(Item));
    groups_.Reserve(end - linked_, usual_lists_);
    for (uint32_t number = linked_; number < end; ++number)
      groups_.Prefetch(HashOfList(ItemAt(number).link, ItemAt(number).hash));
    for (; linked_ < end; ++linked_) {
      Item& item = ItemAt(linked_);
      if (item.link == kNone) continue;
      item.link = std::exchange(groups_.Put(HashOfList(item.link, item.hash), kAnyValue).value, linked_);
    }
  }
}

// It takes the overwritten entries out of the lists, so only one scan pays for each.
std::optional<std::vector<Entry>> EntryIndex::FindGroup(std::string_view group, uint32_t end, uint32_t least_end) {
  struct List {
    uint32_t* kept = nullptr;  // The link of the last item that stays.
    uint32_t next = kNone;
  };
  LinkGroups();
  std::array<List, kListsOfGroup> lists;
  const uint32_t hash = HashOfGroup(group);
  for (uint32_t i = 0; i < kListsOfGroup; ++i) groups_.Prefetch(HashOfList(hash, i));
  for (uint32_t i = 0; i < kListsOfGroup; ++i) {
    if (Table::Cell* const head = groups_.Get(HashOfList(hash, i), kAnyValue)) lists[i] = {&head->value, head->value};
  }
  const auto unread = [&lists] {
    return std::ranges::any_of(lists, [](const List& list) { return list.next != kNone; });
  };
  std::vector<Entry> entries;
  if (!unread()) return entries;
  entries.reserve(kPrefetchKeys);
  std::array<uint16_t, 2 * kMostGroupKeys> found{};  // By hash. It numbers `entries` from 1.
  std::array<uint32_t, kMostGroupKeys> last_met;     // The place of the oldest entry so far with the key of each.
  while (unread()) {
    boost::container::static_vector<std::pair<Item*, List*>, kPrefetchKeys> items;
    while (items.size() + kListsOfGroup <= items.capacity() && unread()) {
      for (List& list : lists) {
        if (list.next == kNone) continue;
        Item& item = ItemAt(list.next);
        items.emplace_back(&item, &list);
        list.next = item.link;
        if (list.next != kNone) PrefetchLine(&ItemAt(list.next).link);
      }
    }
    PrefetchList<2 * kPrefetchKeys> keys;
    for (const auto& [item, list] : items) keys.AddEnds(AddressOf(item->place), kUsualKeyBytes);
    keys.Fetch();
    for (const auto& [item, list] : items) {
      bool stays = true;
      if (item->place < end) {
        const Entry entry = EntryAt(item->place);
        size_t at = item->hash % found.size();
        while (found[at] != 0 && !SameKey(entries[found[at] - 1].key, entry.key)) at = (at + 1) % found.size();
        if (found[at] != 0) {
          stays = last_met[found[at] - 1] >= least_end;
        } else {
          if (entries.size() == kMostGroupKeys) return std::nullopt;
          entries.push_back(entry);
          found[at] = static_cast<uint16_t>(entries.size());
        }
        last_met[found[at] - 1] = item->place;
      }
      stays ? void(list->kept = &item->link) : void(*list->kept = item->link);
    }
  }
  return entries;
}

}  // namespace tercet
