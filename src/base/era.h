#pragma once

// Once the clocks have been set back, one time of day names two instants. The era tells them apart: it counts the steps
// back of the cluster's time since features::kEras. So all that an earlier release wrote is of era zero.

#include <compare>

#include "base/units.h"

namespace tercet {

using ClockEra = uint32_t;

// Names one second of the archive. It rises along each shard's log, but for a fall too small to begin an era, and
// for nodes that have lost or missed their era. So readers of the archive go by the order of the log.
struct RestorePoint {
  ClockEra era = 0;
  UnixMs second = 0;

  friend auto operator<=>(const RestorePoint&, const RestorePoint&) = default;
};

}  // namespace tercet
