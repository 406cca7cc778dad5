#pragma once

// What several machines' clocks say together.

#include <optional>
#include <vector>

#include "base/units.h"

namespace tercet {

// Of one vote: the times that it allows. Of a tally: most machines have reached the first, and most have not passed
// the second, whatever the unheard ones show.
struct TimeBounds {
  Duration reached{};
  Duration not_passed{};

  bool Holds(Duration time, Duration slack) const { return time >= reached - slack && time <= not_passed + slack; }
  Duration Nearest(Duration time) const;
};

// Empty unless most of the voters have voted.
std::optional<TimeBounds> TallyClocks(std::vector<TimeBounds> votes, size_t voters);

// How far half of the voters may put the time below and above `time`. Requires: most have voted.
TimeBounds DissentFrom(Duration time, std::vector<TimeBounds> votes, size_t voters);

}  // namespace tercet
