#pragma once

#include <span>
#include <vector>

#include "cluster/archive_order.h"

namespace tercet::archive {

// A run of seconds that every shard has in one era. No state takes shards from two eras, since it would mix two times.
struct EraSpan {
  ClockEra era = 0;
  TimeSpan seconds;

  friend bool operator==(const EraSpan&, const EraSpan&) = default;
};

// An operator names only a second, so each is left to one era. `spans` are in the order in which they were logged, and
// the result is in the order of its seconds.
//
// A later span revokes all seconds of other eras from its first on, since their clocks were ahead. But if it has ended
// before it caught up, and is not the last, then its own clocks were behind, and the earlier span stands.
std::vector<EraSpan> SeparateEras(std::span<const EraSpan> spans);

}  // namespace tercet::archive
