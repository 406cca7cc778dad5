#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "store/query.h"

namespace tercet {

// The few ranges of one shard in which scans have stepped over many tombstones and found no live key. Later scans leave
// them out, so the head of a queue is passed once and not by every consumer. Use it on the loop only.
//
// Invariant: no key in such a range is live at the top's applied position.
class DeadRanges {
 public:
  // Part of a range in which no live key has been written since some position. A write that lands in it cuts off the
  // end that a scan in its direction comes to last.
  struct Unwritten {
    KeyRange range;
    bool reverse = false;
    bool empty = false;
  };

  // Starts to watch the range of a scan, for as long as the result is held.
  std::shared_ptr<const Unwritten> Watch(const KeyRange& range, bool reverse);
  // Notes that `range` had no live key when `watch` began.
  void Learn(const KeyRange& range, const Unwritten& watch);
  // What is left of `range` without the dead ranges, in the order of the keys.
  std::vector<KeyRange> Rest(const KeyRange& range);

  void OnApplied(std::string_view batch);

 private:
  std::vector<Unwritten> dead_;  // Disjoint, the oldest first.
  std::vector<std::weak_ptr<Unwritten>> watches_;
  uint64_t bytes_since_use_ = 0;
};

}  // namespace tercet
