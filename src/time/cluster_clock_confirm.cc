// How a ClusterClock obeys an operator's confirmation, or learns of one that it missed.

#include "cluster/features.h"
#include "time/cluster_clock.h"

namespace tercet {
namespace {

constexpr Duration kOrderLasts = 3 * ClockPoller::kLongestRoundTrip;

}  // namespace

// The operator speaks of the clocks as they are now, and the shown time may be from before they were set. The order is
// repeated until no node doubts.
void ClusterClock::OnTrust() {
  if (!ordered_at_ || runtime_.Now() - *ordered_at_ > kOrderLasts) {
    ordered_at_ = runtime_.Now();
    poller_.ChooseContacts();
    poller_.AskContacts();
  }
  if (runtime_.Now() - *ordered_at_ < kLongestRoundTrip) return;
  if (lacks_votes()) Begin(Voters::kAskedAnew);
  const std::optional<Bounds> clocks = Count(Voters::kAskedAnew);
  if (Doubt() == 0s || !clocks || !clocks->Holds(times_->shown, kMostDrift)) return;
  memory_.NoteConfirmation(memory_.confirmations() + 1, Doubt(), ToNow(times_->shown));
  const Duration least = times_->resumed ? kLeastEraFall : kLeastEraStep;
  if (Doubt() <= -least && features::kEras.In(control_.version())) memory_.RaiseEra(era() + 1);
  Believe();
  times_->provisional = false;
  // The last votes of machines that are down would demand the old time.
  for (auto& [machine, vote] : votes_) {
    if (vote.wall && vote.asked_at < *ordered_at_ && std::chrono::abs(*vote.wall - times_->shown) > kMostDrift)
      vote = {.lead = vote.lead};
  }
}

bool ClusterClock::LacksConfirmation(const ClockReading& reading) const {
  return reading.confirmations < memory_.confirmations();
}

// Its time may have been the right one, so it is no leave for the wall clocks to decide alone.
bool ClusterClock::HasVoidTime(const ClockReading& reading) const {
  return reading.voided || (LacksConfirmation(reading) && reading.settled());
}

void ClusterClock::RememberVoid(bool heard_of_one) {
  memory_.NoteVoid(!settled() && (heard_of_one || voided_ || memory_.knows_of_void()));
}

// The step need not fit this node's time: it may include a stop or a pause that only the confirmers had.
void ClusterClock::CatchUpWith(const ClockReading& reading, const Times& theirs) {
  const Duration step = reading.step_ms * 1ms;
  const bool is_next = reading.confirmations == memory_.confirmations() + 1;
  memory_.NoteConfirmation(reading.confirmations, step, reading.last_known);
  if (settled() && reading.settled() && !Differs(theirs)) return;
  const std::optional<Times> kept = settled() ? times_ : std::nullopt;
  ForgetTime();
  if (kept && is_next && Bounds{step, step}.Holds(OwnWall() - kept->steady, kError)) {
    next_steady_ = kept->steady + step;
    times_ = Times{.steady = next_steady_, .shown = next_steady_, .agreed = true, .dissent = kept->dissent};
  } else if (kept) {
    voided_ = true;
  }
  poller_.ChooseContacts();
  poller_.AskContacts();
}

// Else those who missed a confirmation could all copy one wrong boot clock, and outvote the right ones.
bool ClusterClock::MayReplaceVoidTime(const Times& theirs) const {
  if (!theirs.agreed || theirs.resumed) return false;
  const auto agrees = [&theirs](Duration wall) { return std::chrono::abs(wall - theirs.steady) <= kMostDrift; };
  const std::optional<Bounds> most = Count();
  return agrees(OwnWall()) || (most && agrees(most->reached) && agrees(most->not_passed));
}

}  // namespace tercet
