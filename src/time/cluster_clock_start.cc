// How a ClusterClock that has no settled time gets one: from a running node, or else from the wall clocks.

#include <algorithm>

#include "time/cluster_clock.h"

namespace tercet {

bool ClusterClock::OwnClockIsSynced() const {
  const std::optional<Duration> bound = runtime_.WallClockBound();
  return bound && *bound <= kMostDrift;
}

// After a power cut, a wall clock shows what the hardware clock kept, which may be hours off on every machine alike.
// If a daemon used to keep it, the clock has no vote until something vouches for it: the daemon, or a time that has
// come from other clocks or from an operator.
void ClusterClock::WatchTimeDaemon() {
  if (awaits_sync_ && !OwnClockIsSynced() && !(settled() && OwnClockShows(times_->steady))) return;
  awaits_sync_ = false;
  memory_.NoteSynced(runtime_.WallClockBound().has_value());
}

// It then takes the time from the others, as if it had just started.
void ClusterClock::ForgetTime() {
  times_.reset();
  waiting_since_ = runtime_.Now();
  heard_nodes_.clear();
  last_count_.reset();
  for (auto& [machine, vote] : votes_) vote = {.lead = vote.lead};
}

void ClusterClock::Seek() {
  if (times_) seeker_.reset();
  if (settled()) return;
  poller_.AskContacts();
  poller_.AskOtherNodes(heard_nodes_);
}

void ClusterClock::Learn(Times theirs, Duration their_wall, Duration own_wall, Duration unconfirmed_for) {
  const Bounds doubts = std::exchange(theirs.dissent, {});
  const Duration correction = doubts.Nearest(own_wall - theirs.steady);
  theirs.steady += correction;
  theirs.shown += doubts.Nearest(own_wall - theirs.shown);
  if (agreed() ? !Weigh(theirs, their_wall) : !theirs.agreed && Count()) return;
  if (!agreed()) times_ = theirs;
  voided_ = false;
  next_steady_ = times_->steady;
  // This wall clock may be as wrong as that boot clock, as it is on the same machine.
  unwitnessed_ = correction - doubts.reached > kError ? correction - doubts.reached : 0s;
  woke_at_ = runtime_.Now();
  // A slew is only possible, so no wall clock settles it. The copy is as uncertain as the original.
  confirmed_at_ = runtime_.Now() - unconfirmed_for;
}

// Only a time that came from the wall clocks yields. One that has kept running is moved by no other node's guess.
bool ClusterClock::Weigh(const Times& theirs, Duration their_wall) {
  if (!theirs.agreed || theirs.resumed) return false;
  const auto is_theirs = [&theirs](Duration time) { return std::chrono::abs(time - theirs.steady) <= kError; };
  if (!times_->resumed && (!times_->provisional || theirs.provisional || !is_theirs(their_wall))) return false;
  times_->steady = is_theirs(times_->shown) ? times_->shown : theirs.steady;
  times_->resumed = false;
  times_->provisional = theirs.provisional;
  return true;
}

// A contact that has yet to answer may have run all along, and then knows better than the wall clocks.
void ClusterClock::Begin(Voters voters) {
  if (!std::ranges::all_of(poller_.contacts(), [this](MachineId machine) { return votes_[machine].tried; })) return;
  const std::optional<Bounds> bounds = Count(voters);
  if (!bounds) return;
  const bool agree = bounds->not_passed - bounds->reached <= (voters == Voters::kAll ? kError : kSplit);
  if (agreed() && !agree) return;
  UnixMs last_known = memory_.last_known();
  for (const auto& [machine, vote] : votes_) last_known = std::max(last_known, vote.last_known);
  times_ = Times{bounds->reached, bounds->not_passed, agree, agree && last_known != 0, true};
  unwitnessed_ = 0s;
  confirmed_at_ = runtime_.Now();
  voided_ = false;
  // However the clocks are split, nothing expires by them yet.
  const Duration saved = static_cast<int64_t>(last_known) * 1ms - runtime_.Now().time_since_epoch();
  if (last_known != 0) times_->steady = saved;
}

// If the wall clocks put this machine's boot where it was before the stop, it has not rebooted and they have not moved.
bool ClusterClock::IsVouchedFor(Duration stop) const {
  constexpr Duration kBelievedByEarlierReleases = 5min;
  return stop <= (memory_.lacked_booted() ? kBelievedByEarlierReleases : kMostDrift) ||
         (OwnClockIsSynced() && OwnClockShows(times_->shown)) ||
         std::chrono::abs(times_->shown - memory_.booted()) <= kMostDrift;
}

// A machine that has not been heard may have kept running, and would then know that the clocks are wrong.
void ClusterClock::Settle() {
  if (!times_->resumed && !times_->provisional) return;
  bool all_heard = true;
  bool one_is_up = false;
  for (const auto& [id, node] : map_.nodes) {
    if (id == peers_.self().node || heard_nodes_.contains(id)) continue;
    const auto vote = votes_.find(node.process.machine);
    const bool in_reach = node.process.machine == peers_.self().machine || (vote != votes_.end() && vote->second.wall);
    one_is_up |= node.up;
    all_heard &= in_reach && !node.up;
  }
  if (all_heard || runtime_.Now() - waiting_since_ > kMostBelievedLeap) times_->provisional = false;
  const Duration stop = times_->shown - times_->steady;
  if (!times_->resumed || stop < -kMostDrift || stop > kMostBelievedLeap) return;
  if (!IsVouchedFor(stop)) return;
  // The saved time may be that old with no stop at all.
  const Duration wait = std::min(stop - ClockMemory::kSaveEvery, kLongestWait);
  const bool none_ran = all_heard || (!one_is_up && runtime_.Now() - waiting_since_ >= wait);
  if (wait <= 0s || (none_ran && !memory_.knows_of_void())) Believe();
}

void ClusterClock::Believe() {
  next_steady_ = times_->steady = times_->shown;
  times_->resumed = false;
  memory_.NoteVoid(false);
}

}  // namespace tercet
