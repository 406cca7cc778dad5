// What a ClusterClock says of the time, given its doubts.

#include <algorithm>

#include "base/check.h"
#include "cluster/features.h"
#include "time/cluster_clock.h"

namespace tercet {

bool ClusterClock::ready() const {
  return times_ || (seeking_since_ && runtime_.Now() - *seeking_since_ > kLongestRoundTrip + kSeekEvery);
}

// Longer would hold writes back for a node that is not coming, and must stay well under a gateway's deadline.
bool ClusterClock::awaits_restarts() const {
  constexpr Duration kRestartsWithin = 5s;
  return times_ && times_->resumed && !unbounded() && runtime_.Now() - waiting_since_ < kRestartsWithin;
}

bool ClusterClock::lacks_votes() const {
  return ready() && (!agreed() || Dispute() > 0s || ((unwitnessed_ > 0s || Unconfirmed() > 0s) && !awaits_witnesses()));
}

bool ClusterClock::awaits_witnesses() const {
  return Unwitnessed() > 0s && (Silence() > 0s || runtime_.Now() - woke_at_ <= kLongestRoundTrip);
}

UnixMs ClusterClock::Earliest() const {
  if (!times_) return 0;
  return ToNow(std::min(times_->steady, times_->shown) - MayLead() - MayHaveSlewed());
}

UnixMs ClusterClock::Steady() const {
  if (!times_ || Unwitnessed() > 0s || Dispute() > 0s) return 0;
  // A slew may have gone either way, so it leaves the best guess where it is.
  return ToNow(Doubt() == 0s ? std::min(times_->steady, times_->shown) - MayLead() : times_->steady - BootClockLeap());
}

// The archive has a hole over a longer stop in any case.
UnixMs ClusterClock::OfArchive() const {
  if (settled()) return Steady();
  const bool presumes = names_seconds() && features::kPresumedSeconds.In(control_.version()) && !awaits_restarts() &&
                        !memory_.knows_of_void() && Steady() != 0 && Doubt() > 0s && Doubt() <= kLongestWait;
  return presumes ? Steady() + Doubt() / 1ms : 0;
}

std::optional<UnixMs> ClusterClock::Latest() const {
  if (!times_ || unbounded() || MayHaveStoodStill() || Unwitnessed() > 0s) return std::nullopt;
  // Every doubt moves the bounds apart, so the earliest time never exceeds the latest.
  TERCET_CHECK(times_->dissent.reached <= 0s && times_->dissent.not_passed >= 0s);
  return ToNow(*latest_zero() + times_->dissent.not_passed + MayHaveSlewed());
}

UnixMs ClusterClock::UnsureUpTo() const {
  if (voided_) return UINT64_MAX;
  if (agreed()) {
    if (unbounded()) return UINT64_MAX;
    // After a step ahead the boot clocks still tell what has expired. In any other doubt either time may be right.
    const bool torn = times_->resumed || Doubt() < 0s || Unwitnessed() > 0s || Dispute() > 0s || MayHaveSlewed() > 0s;
    return std::max(torn ? ToNow(*latest_zero() + times_->dissent.not_passed + MayHaveSlewed()) : 0,
                    MayHaveStoodStill() ? ToNow(OwnWall()) : 0);
  }
  UnixMs latest = std::max({ToNow(OwnWall()), Latest().value_or(0), memory_.last_known()});
  size_t heard = awaits_sync_ ? 0 : 1;
  size_t all = std::max<size_t>(other_machines().size() + 1, machine_count_.value());
  for (const auto& [machine, vote] : votes_) {
    if (!vote.wall) continue;
    if (!vote.awaits_sync) ++heard;
    all = std::max<size_t>(all, vote.machines);
    latest = std::max({latest, ToNow(*vote.wall), vote.last_known});
  }
  // Fewer than half of the clocks may all be behind.
  return heard > 1 && 2 * heard >= all && ready() ? latest : UINT64_MAX;
}

Duration ClusterClock::Doubt() const {
  const Duration lead = agreed() ? times_->shown - times_->steady : 0s;
  return std::chrono::abs(lead) > kMostDrift ? lead : 0s;
}

Duration ClusterClock::Dispute() const {
  const Duration width = times_ ? times_->dissent.not_passed - times_->dissent.reached : 0s;
  return width > kMostDrift ? width : 0s;
}

Duration ClusterClock::Unconfirmed() const {
  const Duration width = 2 * MayHaveSlewed();
  return width > kMostDrift ? width : 0s;
}

Duration ClusterClock::MayLead() const { return std::max(BootClockLeap(), Unwitnessed()) - times_->dissent.reached; }

Duration ClusterClock::MayHaveSlewed() const {
  if (poller_.MachinesUp() == 1 || !settled()) return 0s;
  return std::max<Duration>((runtime_.Now() - confirmed_at_ - kConfirmedFor) / (kConfirmedFor / kError), 0s);
}

// A look that is long overdue means a pause, or a leap of the boot clock.
Duration ClusterClock::Silence() const {
  const Duration silence = runtime_.Now() - looked_at_;
  return silence < kError ? 0s : silence;
}

// The wall clock may have leapt too. Then only most machines can tell whether that time has passed.
Duration ClusterClock::Unwitnessed() const { return other_machines().empty() ? 0s : unwitnessed_ + Silence(); }

// What the wall clock has not seen of the silence.
Duration ClusterClock::BootClockLeap() const {
  const Duration silence = Silence();
  if (silence == 0s) return 0s;
  // A wall clock that has lost more than the whole silence was set back.
  const Duration unseen = own_wall_at_look_ - OwnWall();
  return unseen > kError && unseen <= silence + kError ? std::min(unseen, silence) : 0s;
}

// The wall clock has been set forward, or the boot clock has missed a pause. Only another machine can tell which.
bool ClusterClock::MayHaveStoodStill() const {
  return !other_machines().empty() && OwnWall() - own_wall_compared_ > kError;
}

bool ClusterClock::KeepsUpWith(MachineId machine, const ClockReading& reading) const {
  const auto vote = votes_.find(machine);
  const auto own = std::max(latest_zero(), vote != votes_.end() ? vote->second.level : std::nullopt);
  return own && std::min(reading.steady, reading.shown) <= ToNow(*own + kError);
}

}  // namespace tercet
