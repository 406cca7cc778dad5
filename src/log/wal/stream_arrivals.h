#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "runtime/schedule.h"

namespace tercet {

// Foresees whose records a log is about to get, so that one sync can serve them all. Each owner that streams to it
// flushes every so many beats, though a busy one takes a millisecond or two over that.
class StreamArrivals {
 public:
  void Note(NodeId owner, Instant now) {
    std::erase_if(streams_, [now](const Stream& stream) { return now - stream.last > kForgottenAfter; });
    const auto known = std::ranges::find(streams_, owner, &Stream::owner);
    if (known == streams_.end()) return streams_.push_back({owner, now, now});
    const Duration gap = (now - known->last + kFlushBeat / 2) / kFlushBeat * kFlushBeat;
    if (gap > Duration()) *known = {owner, now, now + gap};  // Else it is more of the same flush.
  }

  // Whether any is expected before `until`, and is not so late that it must have changed its beat.
  bool AnyExpected(Instant now, Instant until) const {
    return std::ranges::any_of(streams_, [&](const Stream& stream) {
      return stream.next > stream.last && stream.next < until && now - stream.next < kFlushBeat / 2;
    });
  }

  bool AnyBut(NodeId owner) const {
    return std::ranges::any_of(streams_, [owner](const Stream& stream) { return stream.owner != owner; });
  }

 private:
  static constexpr Duration kForgottenAfter = 8 * kFlushBeat;

  struct Stream {
    NodeId owner{};
    Instant last;
    Instant next;  // The same, until it has come twice.
  };

  std::vector<Stream> streams_;
};

}  // namespace tercet
