#pragma once

// When an owner's machine is too weak to own any shard, as one is whose cores are mostly stolen.
//
// Its delays swing around the floors of relief.h and seldom stay above them, so that rule sees it only now and then.
// And a smaller share is no cure: a pipeline spans all owners, so it waits for this one as long as it has one shard.
// So this rule has lower floors, demands that they are passed for most of a longer time, and takes every shard. The
// floors are from a run on 27 virtual machines. See journal/weak-machines.md.

#include <algorithm>
#include <cmath>

#include "base/units.h"
#include "control/health/relief.h"

namespace tercet::control {

class WeakMachine {
 public:
  // Stolen time shows in the two probes by turns.
  static Duration LagOf(const Delays& delays) { return delays.loop + delays.link; }
  // This needs no load.
  static bool Lags(const Delays& own, const Delays& usual) {
    return LagOf(own) > std::max<Duration>(kLeastLag, kLagFactor * LagOf(usual));
  }
  // A node whose loop has next to no part in its lag is far away, or on a bad link.
  static HealthFault CauseOf(const Delays& own) {
    return kLagsPerPromptLoop * own.loop < LagOf(own) ? HealthFault::kSlowLink : HealthFault::kSlowCpu;
  }
  // Whether clients wait longer for it than for its peers, and its lag accounts for that. Where all lag, work is why.
  static bool Drags(const Delays& own, const Delays& usual, Duration wait, Duration usual_wait) {
    return Lags(own, usual) && LagOf(usual) < 2 * kLeastLag &&
           wait > std::max<Duration>(kLeastWait, usual_wait * 3 / 2) && kLagsPerWait * LagOf(own) >= wait - usual_wait;
  }
  // Whether its `peers`, whose loops work for this share of the time, can take all its shards, though `relieved` of
  // them lack a share already.
  static bool CanBeSpared(size_t peers, size_t relieved, double busy) {
    const auto working = static_cast<double>(peers - std::min(peers, relieved));
    return relieved * kOwnersForEachRelieved <= peers && busy * (working + 1) < kMostBusy * working;
  }

  // Only while it has clients, and has no more load than its peers.
  void Note(bool drags, Duration elapsed) {
    share_ += ((drags ? 1 : 0) - share_) * (1 - std::exp(-Seconds(elapsed) / Seconds(kMemory)));
  }
  bool proven() const { return share_ > kProof; }
  // A relapse is then proven in a third of the time.
  void NoteRelief() { share_ = kAfterRelief; }

 private:
  static constexpr Duration kLeastLag = 25ms;
  static constexpr int kLagFactor = 3;
  static constexpr int kLagsPerPromptLoop = 20;
  static constexpr Duration kLeastWait = 100ms;
  // The probes are means, and the wait is a p99.
  static constexpr int kLagsPerWait = 8;
  // So it takes 14 s with no break.
  static constexpr Duration kMemory = 20s;
  static constexpr double kProof = 0.5;
  static constexpr double kAfterRelief = 0.37;
  static constexpr size_t kOwnersForEachRelieved = 8;
  static constexpr double kMostBusy = 0.9;

  double share_ = 0;  // Of the recent time, in which it has dragged.
};

}  // namespace tercet::control
