// How a running ClusterClock follows most machines.

#include <fmt/core.h>

#include <algorithm>

#include "base/quantity.h"
#include "time/cluster_clock.h"

namespace tercet {
namespace {

// The steady time follows a difference of up to kMostDrift, once that has stood for this long.
constexpr Duration kSteadyLag = 15min;
constexpr size_t kMostAskedInEachPoll = 14;  // See ClockPoller::AskInTurn.

}  // namespace

// This machine's wall clock has jumped to the other's later time, so it is the boot clock that is wrong.
bool ClusterClock::HasMissedPause(const Times& theirs) const {
  const Duration time = std::min(theirs.steady, theirs.shown);
  return agreed() && MayHaveStoodStill() && theirs.agreed && time > *latest_zero() + kError &&
         std::chrono::abs(OwnWall() - time) <= kError / 2;
}

// Where a right steady time may lie, by this vote. Each node follows drift at a moment of its own.
ClusterClock::Bounds ClusterClock::SteadyRange(const Vote& vote) {
  const Duration steady = vote.times->steady;
  const Duration next = std::chrono::abs(vote.times->shown - steady) <= kMostDrift ? vote.times->shown : steady;
  return {std::min(steady, next) - vote.error, std::max(steady, next) + vote.error};
}

void ClusterClock::YieldToMost() {
  if (!settled() || Silence() > 0s) return;
  const auto is_fresh = [this, now = runtime_.Now()](const Vote& vote) {
    return now - vote.asked_at <= kPollEvery + kLongestRoundTrip && vote.asked_at >= silent_until_;
  };
  const Duration own = times_->steady;
  std::vector<Bounds> steady{{own, own}};
  std::vector<Bounds> walls{{OwnWall(), OwnWall()}};
  for (const auto& [machine, vote] : votes_) {
    if (!vote.times || !is_fresh(vote) || Outranks(*vote.times)) continue;
    steady.push_back(SteadyRange(vote));
    walls.push_back({*vote.wall, *vote.wall});
  }
  const size_t voters = std::max({poller_.MachinesUp(), size_t{2}, steady.size()});
  const std::optional<Bounds> most = TallyClocks(steady, voters);
  if (!most) {
    // Each poll has asked enough for a vote, so this node is cut off from most. Those that it reaches may be right.
    if (steady.size() > 1 && (other_machines().size() <= kMostAskedInEachPoll || MayHaveSlewed() > 0s)) {
      const Bounds heard = DissentFrom(own, steady, steady.size());
      Bounds& dissent = times_->dissent;
      dissent = {std::min(dissent.reached, heard.reached), std::max(dissent.not_passed, heard.not_passed)};
    }
    return;
  }
  confirmed_at_ = runtime_.Now();
  Duration best = most->Holds(own, kMostStray) ? own : most->Nearest(own);
  // The wall clocks break a tie, if they all but agree with the other side.
  const Bounds tie = DissentFrom(best, steady, voters);
  const Bounds most_walls = TallyClocks(walls, voters).value();
  const Duration by_walls = most_walls.Nearest(best);
  for (const Duration side : {tie.reached, tie.not_passed}) {
    if (std::chrono::abs(side) > kMostStray &&
        std::chrono::abs(best + side - by_walls) <= std::min(kError, std::chrono::abs(side) / 2)) {
      best += side;
      break;
    }
  }
  steady.front() = {best, best};
  times_->dissent = DissentFrom(best, steady, voters);
  if (times_->dissent.reached >= -kError) unwitnessed_ = 0s;
  if (best == own) return;
  runtime_.Count("clock.strayed");
  next_steady_ = times_->steady = best;
  times_->shown = most_walls.Nearest(times_->shown + best - own);
  // Older votes have strayed with this boot clock.
  last_count_.reset();
  for (auto& [machine, vote] : votes_) {
    if (!is_fresh(vote)) vote.wall = vote.level = std::nullopt;
  }
}

// Drift and the length of a stop go on to move the steady time, so only a step is left to the machines that are up.
// They may raise a doubt, but end none that most of all still demand.
std::optional<ClusterClock::Bounds> ClusterClock::Demand() const {
  const std::optional<Bounds> up = settled() ? Count(Voters::kUp) : std::nullopt;
  const std::optional<Bounds> all = Count();
  const auto steps = [this](const std::optional<Bounds>& most) {
    return most && !most->Holds(times_->steady, kMostDrift);
  };
  return steps(up) || (up && Doubt() != 0s && !steps(all)) ? up : all;
}

void ClusterClock::Steer() {
  Duration& steady = times_->steady;
  Duration& shown = times_->shown;
  // Two polls in a row must demand a move, since one may catch the clocks halfway through being set.
  const std::optional<Bounds> before = std::exchange(last_count_, Demand());
  if (before && last_count_) {
    shown = std::clamp(shown, std::min(before->reached, last_count_->reached),
                       std::max(before->not_passed, last_count_->not_passed));
    next_steady_ = std::clamp(steady, std::min(next_steady_, shown), std::max(next_steady_, shown));
    if (runtime_.Now() - watched_since_ <= kSteadyLag) return;
    if (Doubt() == 0s) steady = next_steady_;
  }
  next_steady_ = shown;
  watched_since_ = runtime_.Now();
}

void ClusterClock::WarnOfOwnClock() {
  const Duration error = OwnWall() - times_->shown;
  const bool outvoted = std::chrono::abs(error) > kSplit;
  if (std::exchange(warned_, outvoted) || !outvoted) return;
  runtime_.Count("clock.outvoted");
  runtime_.Log(Severity::kWarning,
               fmt::format("this machine's clock is {} {} the cluster's, and is ignored",
                           FormatDuration(std::chrono::abs(error)), error > 0s ? "ahead of" : "behind"));
}

}  // namespace tercet
