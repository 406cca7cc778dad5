#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "base/ids.h"

namespace tercet {

// One object for each of some shards, found in one step. Objects never move.
template <class T>
class ByShard {
 public:
  T* Find(ShardId shard) const { return shard < items_.size() ? items_[shard].get() : nullptr; }

  // Makes the object from `arguments` if there is none.
  template <class... Arguments>
  T& Get(ShardId shard, Arguments&&... arguments) {
    if (T* found = Find(shard)) return *found;
    auto made = std::make_unique<T>(std::forward<Arguments>(arguments)...);
    items_.resize(std::max<size_t>(items_.size(), shard + 1));
    ids_.insert(std::ranges::lower_bound(ids_, shard), shard);
    return *(items_[shard] = std::move(made));
  }

  std::unique_ptr<T> Take(ShardId shard) {
    if (Find(shard) == nullptr) return nullptr;
    ids_.erase(std::ranges::lower_bound(ids_, shard));
    return std::move(items_[shard]);
  }

  const std::vector<ShardId>& ids() const { return ids_; }  // In order.

  // Calls `visit(shard, object)` in order. Visits may add and take objects.
  template <class Visit>
  void ForEach(const Visit& visit) const {
    for (const ShardId shard : std::vector(ids_)) {
      if (T* item = Find(shard)) visit(shard, *item);
    }
  }

  // The same, for a chore that is due at each tick but can be put off. Up to 128 shards all get their turn each time,
  // and more than that take turns, so that each has one in eight calls at least.
  template <class Visit>
  void ForEachInTurn(const Visit& visit) {
    const size_t every = std::min<size_t>(1 + (std::max<size_t>(ids_.size(), 1) - 1) / 128, 8);
    const std::vector<ShardId> ids = ids_;
    for (size_t i = turn_++ % every; i < ids.size(); i += every) {
      if (T* item = Find(ids[i])) visit(ids[i], *item);
    }
  }

 private:
  std::vector<std::unique_ptr<T>> items_;
  std::vector<ShardId> ids_;
  size_t turn_ = 0;
};

}  // namespace tercet
