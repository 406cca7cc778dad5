#pragma once

// The durations on which a promise rests, and how they relate. Each compares one machine's clock with another's, so
// each needs a margin. The time of day has its own bounds, in ClusterClock. Every other duration only paces work.

#include "base/units.h"

namespace tercet {

// Whether `wait` by one clock outlasts `lease` by another, if each may run this many percent fast or slow.
constexpr bool Outlasts(Duration wait, Duration lease, int percent) {
  return wait * (100 - percent) > lease * (100 + percent);
}
inline constexpr int kClockDriftPercent = 2;

// The owners' lease. See owner_lease.h.

// Owners serve for this long with no controller.
inline constexpr Duration kPromisedWithNoController = 15min;
// By the owner's clock, from when it asked.
inline constexpr Duration kOwnerLease = 15min + 30s;
// A leader renews leases only this long after etcd last vouched for its term.
inline constexpr Duration kLongestLeaderOverlap = 20s;
// By a controller's clock, from when it answered.
inline constexpr Duration kOwnerLeaseWait = 17min;
// For an owner that is descheduled between its look at the lease and its reply.
inline constexpr Duration kOwnerLeaseMargin = 25s;

static_assert(kOwnerLease * 100 > kPromisedWithNoController * (100 + kClockDriftPercent));
static_assert(Outlasts(kOwnerLeaseWait, kOwnerLease + kLongestLeaderOverlap + kOwnerLeaseMargin, kClockDriftPercent));

// A source's lease from its archive's place. See source_lease.h.

// A backup looks each second and an owner asks twice a second, so even the shortest outlasts a few slow looks.
inline constexpr Duration kShortestSourceLease = 10s;
inline constexpr Duration kLongestSourceLease = 1h;
// By the follower's clock, from when its fence was in the place.
constexpr Duration SourceLeaseWait(Duration lease) { return lease + lease / 16; }

static_assert(Outlasts(SourceLeaseWait(kShortestSourceLease), kShortestSourceLease, kClockDriftPercent));
static_assert(Outlasts(SourceLeaseWait(kLongestSourceLease), kLongestSourceLease, kClockDriftPercent));

// Reads of a backup's own copy.

inline constexpr Duration kPromisedStaleness = 2s;
// How long the owner's word of its commit position serves, from when it was asked for. The gateway and the backup
// each count it, so one right clock is enough.
inline constexpr Duration kFreshFor = 1800ms;

static_assert(kFreshFor * 100 <= kPromisedStaleness * 90, "a clock may run a tenth slow");

}  // namespace tercet
