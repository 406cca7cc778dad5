#pragma once

#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "store/batch.h"
#include "store/query.h"

namespace tercet {

// Finds the latest entry of a key, and the entries of one tag, by hashing. Hashes of keys come from Hash.
//
// Every write is indexed on three nodes, and few are read. So a write compares no keys, which would cost a cache miss:
// it takes the cell of whatever had its hash. A read compares them, and mends the table if it finds another key there.
class EntryIndex {
 public:
  static constexpr size_t kMostExtentBytes = 256 * kKiB;  // Unless it is one entry.
  static constexpr size_t kMostGroupKeys = 512;

  // `extents` are runs of whole entries. They outlive this, and are only added to. It expects about as much as
  // `previous` has, which may be null.
  EntryIndex(const std::vector<std::string_view>& extents, const EntryIndex* previous)
      : extents_(extents),
        usual_keys_(previous != nullptr ? previous->keys() : 0),
        usual_lists_(previous != nullptr ? previous->groups_.size() : 0) {}

  // `entries` lie in that extent, and follow all that was added before.
  void Add(size_t extent, std::string_view entries);
  std::optional<Entry> Find(std::string_view key, uint64_t hash) const;
  // Where the entry that Find would give most likely lies. Null if there is surely none.
  const char* Likely(uint64_t hash) const;
  // Brings the place of the next items towards the processor, one pointer further with each step from 0.
  void PrefetchEnd(int step) const {
    if (pages_.empty()) return;
    step == 0 ? PrefetchLine(&pages_.back())
              : PrefetchBytes(pages_.back().data() + pages_.back().size(), 3 * kCacheLineBytes);
  }
  void Prefetch(uint64_t hash) const { keys_.Prefetch(static_cast<uint32_t>(hash)); }

  // The start of every key in `range`, through the end of a complete {tag}, if they all have the same.
  static std::optional<std::string_view> GroupOf(const KeyRange& range);
  // It is above the place of each entry in the extents, and of no later one.
  uint32_t EndPlace() const;
  // The latest entries before `end` of the keys that start with `group`, unsorted, and rarely of others. Nothing if
  // there are more than kMostGroupKeys. No later call may have an `end` before `least_end`.
  std::optional<std::vector<Entry>> FindGroup(std::string_view group, uint32_t end, uint32_t least_end);

  size_t keys() const { return keys_.size(); }  // Keys with one hash may count as one.
  uint64_t bytes() const { return item_bytes_ + keys_.bytes() + groups_.bytes(); }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;
  static constexpr uint32_t kItemsInPage = 4096;

  // One for each entry.
  struct Item {
    uint32_t hash;
    uint32_t place;
    // The hash of its group, or kNone if it has no tag. Once it is linked, the number of the item before it in
    // its list.
    uint32_t link;
  };

  // Open addressing. A cell keeps 31 bits of its hash, so that neither a miss nor growth touches a key.
  class Table {
   public:
    struct Cell {
      uint32_t hash : 31 = 0;
      // Each key with this hash has a cell of its own. Otherwise they share this one, which has the last one's value.
      uint32_t exact : 1 = 0;
      uint32_t value = kNone;
    };

    static bool SameHash(uint32_t a, uint32_t b) { return (a ^ b) << 1 == 0; }

    // Makes room for `more` calls of Put, and for more still if it is on its way to `usual` values.
    void Reserve(size_t more, size_t usual);
    void Prefetch(uint32_t hash) const {
      if (!cells_.empty()) PrefetchLine(&cells_[hash & (cells_.size() - 1)]);
    }
    // The cell that has `hash`, and whose value `matches` if it is exact. Null if there is none.
    template <class Matches>
    Cell* Get(uint32_t hash, const Matches& matches);
    // The same, or a new one, which holds kNone until the caller fills it.
    template <class Matches>
    Cell& Put(uint32_t hash, const Matches& matches);
    size_t size() const { return used_; }
    uint64_t bytes() const { return cells_.capacity() * sizeof(Cell); }

   private:
    template <class Matches>
    Cell& Probe(uint32_t hash, const Matches& matches);

    std::vector<Cell> cells_;
    size_t used_ = 0;
  };

  // A place is an entry's extent and its offset there, in 32 bits.
  const char* AddressOf(uint32_t place) const;
  Entry EntryAt(uint32_t place) const;
  Item& ItemAt(uint32_t number) { return pages_[number / kItemsInPage][number % kItemsInPage]; }
  // The last page, which has room for an item.
  std::vector<Item>& OpenPage();
  void Enter(const Item& item) const;
  // Gives each key that has the cell's hash a cell of its own.
  void MakeExact(Table::Cell& cell) const;
  void LinkGroups();

  const std::vector<std::string_view>& extents_;
  mutable Table keys_;  // The place of each key's latest entry.
  const size_t usual_keys_;
  const size_t usual_lists_;
  std::vector<std::vector<Item>> pages_;
  uint64_t item_bytes_ = 0;
  uint32_t items_ = 0;
  uint32_t linked_ = 0;  // Items before this one are in one of their group's lists.
  Table groups_;         // The newest item of each list. Built only once a tag is scanned.
};

}  // namespace tercet
