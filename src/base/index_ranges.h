#pragma once

#include <algorithm>
#include <map>

#include "base/ids.h"

namespace tercet {

// Some indexes of a shard's log. A range runs from after its first bound, up to and with its second.
class IndexRanges {
 public:
  void Add(LogIndex after, LogIndex upto) { ranges_[after] = std::max(ranges_[after], upto); }

  bool HasAny(LogIndex after, LogIndex upto) const {
    return std::ranges::any_of(
        ranges_, [&](const auto& range) { return std::max(range.first, after) < std::min(range.second, upto); });
  }
  bool HasAll(LogIndex after, LogIndex upto) const {
    for (const auto& [from, to] : ranges_) {
      if (from <= after) after = std::max(after, to);
    }
    return after >= upto;
  }

 private:
  std::map<LogIndex, LogIndex> ranges_;
};

}  // namespace tercet
