#pragma once

#include <algorithm>
#include <deque>

#include "store/steps.h"

namespace tercet {

// The latest few ranges in which one shard's deep levels had no key. A scan across shards first surveys each shard and
// then reads it, and most have nothing on its page, so this spares them the second question. Use it on the loop only.
//
// A gap holds for every later pin of the same top at the same floor: a key that is live then, and was not at the
// position of the gap, has a write in the top. It says nothing to an earlier pin, whose keys may have been deleted
// since.
class DeepGaps {
 public:
  // Notes what lies before the first of `rows`, which answer a query of `range` for a pin at `position`.
  void Learn(KeyRange range, bool reverse, const std::vector<Row>& rows, LogIndex position) {
    if (!rows.empty()) {
      std::string bound = ScanPlace{rows.front().key, !rows.front().stops}.Bound(reverse);
      if (bound.empty()) return;
      range = RangeFrom(range, std::move(bound), !reverse);
    }
    if (range.start.size() + range.end.size() > kMostKeyBytes) return;
    if (gaps_.size() == kMostGaps) gaps_.pop_front();
    gaps_.push_back({std::move(range), position});
  }

  bool Covers(const KeyRange& range, LogIndex position) const {
    return std::ranges::any_of(gaps_, [&range, position](const Gap& known) {
      const KeyRange& gap = known.range;
      return known.position <= position && gap.start <= range.start &&
             (gap.end.empty() || (!range.end.empty() && range.end <= gap.end));
    });
  }

 private:
  static constexpr size_t kMostGaps = 16;
  static constexpr size_t kMostKeyBytes = 512;

  struct Gap {
    KeyRange range;
    LogIndex position = 0;
  };

  std::deque<Gap> gaps_;
};

}  // namespace tercet
