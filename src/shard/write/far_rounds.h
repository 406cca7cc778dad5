#pragma once

#include <algorithm>
#include <memory>

#include "runtime/schedule.h"

namespace tercet {

// Tells when the gateways' round is in at an owner. Gateways that keep a far beat each send their writes once in it,
// and a pipeline waits for the last of its writes. So the best moment to flush is just after the last has entered.
//
// That can't be read from the wall clock: clocks and links differ by much of a beat, and some gateway is always late.
// Nor can the links be counted off, since a thin stream leaves many empty. So a round is in once no write has arrived
// for a moment and the lookups are back. What comes later gets a flush of its own, if that is not too often.
// See journal/flush-when-the-round-is-in.md.
class FarRounds {
 public:
  // A write's lookup keeps one until it is answered or given up.
  using Hold = std::shared_ptr<const void>;

  Duration beat() const { return beat_; }
  void set_beat(Duration beat) { beat_ = beat; }

  void OnArrival(Instant now) { arrived_ = now; }
  // Whether such writes have come lately.
  bool live(Instant now) const { return arrived_ > now - kBeatsRemembered * beat_; }
  Hold HoldForLookup() const { return lookups_; }

  // For the lookups that have waited for company since `began`.
  Instant LookupsDue(Instant began) const { return std::min(arrived_ + lull(), began + 2 * lull()); }
  // For the writes that have waited since `began`. It is less than a beat later, whatever is still missing.
  Instant Due(Instant began) const {
    const Instant latest = began + spacing();
    return lookups_.use_count() > 1 ? latest : std::min(std::max(arrived_ + lull(), affordable_at_), latest);
  }
  // A second flush may follow at once. But writes that keep trickling in get only four in three beats.
  void OnFlush(Instant now) { affordable_at_ = std::clamp(affordable_at_ + spacing(), now, now + spacing()); }

 private:
  static constexpr int kBeatsRemembered = 4;

  // Every pipeline waits this long, so it is short unless packets are dear.
  Duration lull() const { return beat_ > kFarBeat ? beat_ / 8 : 400us; }
  Duration spacing() const { return beat_ * 3 / 4; }

  Duration beat_ = kFarBeat;
  Instant arrived_ = Instant::min();
  Instant affordable_at_;
  Hold lookups_ = std::make_shared<bool>();
};

}  // namespace tercet
