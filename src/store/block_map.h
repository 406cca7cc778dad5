#pragma once

#include <atomic>
#include <vector>

#include "base/prefetch.h"
#include "store/block_cache.h"

namespace tercet {

// The blocks of one stripe of the cache, by open addressing. Unlike a library's map, it can fetch a key's place from
// memory while another thread holds the stripe's lock. Only Prefetch is thread-safe.
class BlockMap {
 public:
  struct alignas(kCacheLineBytes) Item {
    BlockCache::Key key;
    Bytes block;
    uint64_t hash = 0;
    bool used = false;
    bool referenced = false;  // A hit only sets this, and so touches no queue; eviction does the moving.
  };

  BlockMap() { Resize(kLeastItems); }

  void Prefetch(uint64_t hash) const {
    PrefetchBytes(start_.load(std::memory_order_relaxed) + (hash & mask_.load(std::memory_order_relaxed)), 1);
  }
  // Null if the key is absent. Insert and Erase move items.
  Item* Find(BlockCache::Key key, uint64_t hash) {
    Item& item = PlaceOf(key, hash);
    return item.used ? &item : nullptr;
  }
  // Requires: the key is absent.
  void Insert(BlockCache::Key key, uint64_t hash, Bytes block);
  void Erase(Item& item);

 private:
  static constexpr size_t kLeastItems = 16;

  Item& PlaceOf(BlockCache::Key key, uint64_t hash) {
    const size_t mask = items_.size() - 1;
    size_t at = hash & mask;
    while (items_[at].used && items_[at].key != key) at = (at + 1) & mask;
    return items_[at];
  }
  void Resize(size_t size);

  std::vector<Item> items_;  // A power of two, and at most half are used.
  size_t used_ = 0;
  // Copies for Prefetch, which may see one old and one new.
  std::atomic<const Item*> start_;
  std::atomic<size_t> mask_;
};

}  // namespace tercet
