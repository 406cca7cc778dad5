#include "store/block_map.h"

#include <utility>

namespace tercet {

void BlockMap::Insert(BlockCache::Key key, uint64_t hash, Bytes block) {
  if (2 * ++used_ > items_.size()) Resize(2 * items_.size());
  PlaceOf(key, hash) = {key, std::move(block), hash, true};
}

// Later items move back into the hole, unless that would put them before their first choice.
void BlockMap::Erase(Item& item) {
  const size_t mask = items_.size() - 1;
  auto hole = static_cast<size_t>(&item - items_.data());
  for (size_t at = (hole + 1) & mask; items_[at].used; at = (at + 1) & mask) {
    if (((at - items_[at].hash) & mask) < ((at - hole) & mask)) continue;
    items_[std::exchange(hole, at)] = std::move(items_[at]);
  }
  items_[hole] = {};
  --used_;
}

void BlockMap::Resize(size_t size) {
  for (Item& item : std::exchange(items_, std::vector<Item>(size))) {
    if (item.used) PlaceOf(item.key, item.hash) = std::move(item);
  }
  start_.store(items_.data(), std::memory_order_relaxed);
  mask_.store(size - 1, std::memory_order_relaxed);
}

}  // namespace tercet
