#include "time/clock_tally.h"

#include <algorithm>
#include <functional>

namespace tercet {

// The bounds of a tally cross where most votes overlap.
Duration TimeBounds::Nearest(Duration time) const {
  return std::clamp(time, std::min(reached, not_passed), std::max(reached, not_passed));
}

std::optional<TimeBounds> TallyClocks(std::vector<TimeBounds> votes, size_t voters) {
  const size_t majority = voters / 2 + 1;
  if (votes.size() < majority) return std::nullopt;
  std::ranges::sort(votes, std::greater(), &TimeBounds::reached);
  const Duration reached = votes[majority - 1].reached;
  std::ranges::sort(votes, {}, &TimeBounds::not_passed);
  return TimeBounds{reached, votes[majority - 1].not_passed};
}

TimeBounds DissentFrom(Duration time, std::vector<TimeBounds> votes, size_t voters) {
  for (TimeBounds& vote : votes) vote.reached = vote.not_passed = vote.Nearest(time) - time;
  const TimeBounds half = TallyClocks(std::move(votes), voters).value();
  return {std::min<Duration>(half.reached, 0s), std::max<Duration>(half.not_passed, 0s)};
}

}  // namespace tercet
