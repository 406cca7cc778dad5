#pragma once

#include <memory>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "store/query.h"

namespace tercet {

// The ranges of one shard in which scans have stepped over many tombstones and found no live key. Later scans leave
// them out, so the head of a queue is passed once and not by every consumer. Use it on the loop only.
//
// Invariant: no key in such a range is live at the top's applied position.
class DeadRanges {
 public:
  // What has been written in the range of a scan since it was pinned.
  struct Watch {
    KeyRange scanned;  // What the scan has left after its last row.
    KeyRange range;    // The same, but past many writes it loses the end that the scan comes to last.
    bool reverse = false;
    std::set<std::string, std::less<>> written;  // The keys in `range` that have been made live.
    std::optional<KeyRange> deleted;             // It holds every key in `scanned` that has been deleted.
    std::optional<std::string> digging_at;       // The bound of a step under way, in a run of tombstones.

    // The scan has come to a live row with this key.
    void Pass(const std::string& key);
  };

  // How a scan has passed a run of tombstones.
  enum class Run : uint8_t { kInOneStep, kInSteps, kUnfinished };

  // Starts to watch the range of a scan, for as long as the result is held.
  std::shared_ptr<Watch> BeginWatch(const KeyRange& range, bool reverse);
  // Notes that `range` had no live key when `watch` began. One that took steps is not pushed out by the others.
  void Learn(const KeyRange& range, const Watch& watch, Run run);
  // What is left of `range` without the dead ranges, in the order of the keys.
  std::vector<KeyRange> Rest(const KeyRange& range);
  // A range that holds the start of `unread`, in the direction of the scan, and had no live key when `watch` began.
  std::optional<KeyRange> Ahead(const KeyRange& unread, const Watch& watch) const;
  // Whether a long dead range ends at this bound only because a step did.
  bool UnfinishedAt(std::string_view bound, bool reverse) const;
  // Whether a scan is digging at this bound.
  bool UnderWay(std::string_view bound, bool reverse) const;

  void OnApplied(std::string_view batch);
  bool empty() const { return dead_.empty(); }

 private:
  struct Dead {
    KeyRange range;
    bool reverse = false;  // A write that lands in it cuts off the end that a scan in this direction comes to last.
    bool took_steps = false;
    bool unfinished = false;
    uint64_t number = 0;  // They rise in the order of learning.
  };

  // Those that overlap `range`.
  std::span<const Dead> In(const KeyRange& range) const;

  std::vector<Dead> dead_;  // Disjoint, not empty, and in the order of the keys.
  uint64_t learned_ = 0;
  std::vector<std::weak_ptr<Watch>> watches_;
  uint64_t bytes_since_use_ = 0;
};

}  // namespace tercet
