#pragma once

#include <algorithm>

#include "base/settings.h"
#include "cluster/cluster_clock.h"

namespace tercet {

// How far ahead a deletion sets its version's deadline. That is before it commits, so the margin covers the slowest
// commit that is still acknowledged.
inline Duration VersionLife(const Settings& settings) {
  if (settings.keep_versions_for == 0s) return 0s;
  return settings.keep_versions_for + 2 * settings.request_timeout + ClusterClock::kError;
}

// The time that a shard would log now: the cluster's, unless the shard has logged a later one. Then it runs on from
// there, a little slowly so that the cluster's time overtakes it. If it stood still, clocks that were once a year
// ahead would stop every deadline for a year.
class ShardClock {
 public:
  static constexpr UnixMs kNever = UINT64_MAX;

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
  UnixMs Now() const { return std::max(cluster_.Earliest(), RunningOn()); }
  // The time at which `span` will surely have passed. While the cluster's time is not known, only kNever is sure.
  UnixMs After(Duration span) const {
    if (span == 0s) return Now();
    const std::optional<UnixMs> latest = cluster_.Latest();
    if (!latest) runtime_.Count("time.deadline_left_open");
    return latest ? std::max(*latest, RunningOn()) + static_cast<UnixMs>(span / 1ms) : kNever;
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
