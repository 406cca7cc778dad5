#pragma once

#include <algorithm>

#include "cluster/cluster_clock.h"

namespace tercet {

// The time that a shard would log now: the cluster's, unless the shard has logged a later one. Then it runs on from
// there, a little slowly so that the cluster's time overtakes it. If it stood still, clocks that were once a year
// ahead would stop every deadline for a year.
class ShardClock {
 public:
  ShardClock(Runtime& runtime, const ClusterClock& cluster) : runtime_(runtime), cluster_(cluster) {}

  // The shard has logged `time`, or is about to.
  void Observe(UnixMs time) {
    if (time <= logged_) return;
    logged_ = time;
    if (time <= RunningOn()) return;
    base_ = time;
    base_seen_ = runtime_.Now();
  }

  // At least every time observed.
  UnixMs Now() const { return std::max(cluster_.Now(), RunningOn()); }
  // The time at which `span` will surely have passed.
  UnixMs After(Duration span) const {
    return std::max(cluster_.Now() + static_cast<UnixMs>(cluster_.doubt() / 1ms), RunningOn()) +
           static_cast<UnixMs>(span / 1ms);
  }

 private:
  static constexpr int kSlowByOneIn = 16;

  UnixMs RunningOn() const {
    const Duration passed = base_ == 0 ? 0s : runtime_.Now() - base_seen_;
    return base_ + static_cast<UnixMs>((passed - passed / kSlowByOneIn) / 1ms);
  }

  Runtime& runtime_;
  const ClusterClock& cluster_;
  UnixMs logged_ = 0;
  UnixMs base_ = 0;
  Instant base_seen_;
};

}  // namespace tercet
