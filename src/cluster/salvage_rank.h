#pragma once

#include <algorithm>

#include "base/ids.h"
#include "base/units.h"
#include "cluster/placement.h"

// A salvage can't know how far the history that it does not see went, and that history may hold salvages of its own.
// Yet what is written afterwards must outrank all of it. So the salvage's epoch is numbered by the wall clock, and its
// log indexes and manifest versions follow from that number. None of the three is used up as fast as the clock makes
// room for it.

namespace tercet {

// In the year 2109. It keeps a wrong clock from using up the indexes, and leaves as much room again for later salvages.
inline constexpr uint64_t kLastSalvageTime = uint64_t{1} << 42;
inline constexpr uint64_t kLastSalvageRank = 2 * kLastSalvageTime - 1;
inline constexpr uint64_t kSalvageEpochLeap = 1024;

// Whether there is room for a salvage between the two.
inline bool LeapsOver(Epoch later, uint64_t number) { return later.number >= number + kSalvageEpochLeap; }

// If the clock is behind, this still leaps over the epochs that an old etcd is likely to have forgotten.
inline uint64_t SalvageEpochNumber(uint64_t highest_known, Duration wall_clock) {
  const auto now_ms = static_cast<uint64_t>(std::max<Duration>(wall_clock, 0ms) / 1ms);
  return std::max(highest_known + kSalvageEpochLeap, std::min(now_ms, kLastSalvageTime));
}

inline LogIndex LeastIndexOfSalvage(Epoch epoch) { return std::min(epoch.number, kLastSalvageRank) << 20; }
inline uint64_t LeastVersionOfSalvage(Epoch epoch) { return std::min(epoch.number, kLastSalvageRank) << 10; }

}  // namespace tercet
