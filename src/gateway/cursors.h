#pragma once

#include <mutex>
#include <utility>

#include "resp/commands/cursor_table.h"

namespace tercet::gateway {

// SCAN's cursors. A pool may bring the next page's command to another thread, so any thread may use this.
class Cursors {
 public:
  using Place = resp::CursorTable::Place;

  explicit Cursors(uint64_t seed) : table_(seed) {}

  std::optional<Place> Find(uint64_t cursor, size_t shards) {
    const std::lock_guard lock(mutex_);
    return table_.Find(cursor, shards);
  }
  uint64_t Save(Place place, uint64_t previous, size_t shards) {
    const std::lock_guard lock(mutex_);
    return table_.Save(std::move(place), previous, shards);
  }

 private:
  std::mutex mutex_;
  resp::CursorTable table_;
};

}  // namespace tercet::gateway
