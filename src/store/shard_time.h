#pragma once

#include <algorithm>
#include <array>

#include "base/units.h"

namespace tercet {

// Zero stands for no deadline in these two.
inline bool HasPassed(UnixMs deadline, UnixMs time) { return deadline != 0 && deadline <= time; }
inline void KeepEarlier(UnixMs& earliest, UnixMs deadline) {
  if (earliest == 0 || HasPassed(deadline, earliest)) earliest = deadline;
}

// A read that had the time logged may go by that stamp for this long. Else it would never end while keys keep expiring.
inline constexpr Duration kStampServesFor = 500ms;

// A shard's logged times. Every deadline is compared with one of them, and never with a machine's clock, so all copies
// agree on whether it has passed. Each only rises. See docs/time.md.
struct ShardTime {
  UnixMs measured = 0;   // A deleted key forgets its version by this.
  UnixMs wall = 0;       // The time of day. A value expires by this.
  UnixMs forgotten = 0;  // A key that expired at or before this time of day has forgotten its version.

  // A stamp names its time by its place here.
  static constexpr auto Kinds() { return std::array{&ShardTime::measured, &ShardTime::wall, &ShardTime::forgotten}; }

  void RaiseTo(const ShardTime& other) {
    for (const auto kind : Kinds()) this->*kind = std::max(this->*kind, other.*kind);
  }
  bool ReachesAnyOf(const ShardTime& deadlines) const {
    return std::ranges::any_of(Kinds(), [&](const auto kind) { return HasPassed(deadlines.*kind, this->*kind); });
  }

  friend bool operator==(const ShardTime&, const ShardTime&) = default;
};

}  // namespace tercet
