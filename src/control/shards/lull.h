#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "base/ids.h"
#include "base/units.h"

namespace tercet::control {

// A scan across shards can't cut a shard that was sealed with a write in its range under way, and overlapping moves
// may always have such a shard. So while a node says that they hold up a scan, no change begins that can wait. A scan
// may be held up for good, so the lulls spend an allowance, which grows only between them. They spend none until the
// changes that had begun have ended, since a lull that stopped sooner would have been for nothing.
class Lull {
 public:
  // With each report. The word holds until the next, or until `expires`.
  void Note(NodeId node, bool wanted, Instant expires) {
    if (wanted) {
      wanted_until_[node] = expires;
    } else {
      wanted_until_.erase(node);
    }
  }

  // Call it about ten times a second. Returns whether a lull has begun.
  bool Tick(Instant now, bool changes_under_way) {
    const Duration elapsed = now - std::exchange(ticked_at_, now);
    const Duration spent = changes_under_way ? Duration() : elapsed;
    allowance_ = std::clamp<Duration>(allowance_ + (on_ ? -spent : kRegained * elapsed), 0s, kLongest);
    std::erase_if(wanted_until_, [now](const auto& word) { return word.second < now; });
    const bool was_on = on_;
    on_ = !wanted_until_.empty() && allowance_ > (was_on ? Duration() : kLongest / 2);
    return on_ && !was_on;
  }

  bool on() const { return on_; }

 private:
  static constexpr Duration kLongest = 4s;
  static constexpr int kRegained = 2;  // So changes have at least a third of the time.

  std::map<NodeId, Instant> wanted_until_;
  Duration allowance_ = kLongest;
  Instant ticked_at_;
  bool on_ = false;
};

}  // namespace tercet::control
