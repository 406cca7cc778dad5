#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/control_link.h"
#include "cluster/machine_count.h"
#include "peer/peers.h"
#include "runtime/schedule.h"
#include "time/clock_memory.h"
#include "time/clock_poller.h"
#include "time/clock_tally.h"

namespace tercet {

// The time of day, as two bounds: deadlines pass by the earlier and are set by the later, so that a doubt about the
// time can only make them last longer. It needs no controller.
//
// The bounds are two times that both run on this machine's boot clock:
//  - The shown time is moved only as far as most of all listed machines demand: forward to a time that most have
//    reached, or back to one that most have not passed. A machine that is not heard demands nothing.
//    A doubt destroys nothing, so most of those that are up are enough to raise one.
//  - The steady time follows only its drift, so no jump of any number of wall clocks ends a deadline early.
//
// A boot clock may be slewed, or leap. So a node whose steady time most machines contradict takes their times.
// If only half do, either side may be right, and the bounds cover both. Time that most machines have not confirmed is
// uncertain, by all of a silence and by as much of the rest as a slew can make, and the bounds cover that too.
//
// A node that starts takes both from one that runs, and settles that node's doubts by its own wall clock, so that its
// vote is no mere copy. Only if none runs do the wall clocks decide alone. The list may be incomplete then, so that
// takes most of as many machines as this node, or any that it hears, remembers. A wall clock that a time daemon
// used to keep has no vote until the daemon has synced it again, or it agrees with a settled time.
//
// Values expire by it, and deadlines may lie years ahead. A step of the clocks is a doubt, which lasts until they are
// set right or an operator confirms them. After a stop the steady time resumes from the saved one, and the stop counts
// once no machine can have kept running, unless it is below zero or above kMostBelievedLeap. Something other than the
// wall clocks must vouch for its length: a daemon that has synced one, or a boot clock that has run through it.
//
// The invariants, which TimeSeeds and ConfirmationSeeds check:
//  1. A deadline passes only once every time that may be right has reached it, and is set by the latest of them.
//  2. A step of the wall clocks moves a running steady time only through a confirmation.
//  3. A node's count of confirmations never falls, across restarts too, and it takes no time that has a lower one.
//  4. A confirmation travels as a step, and lends its sender's time no weight. A node that missed it adds the step to
//     its own time. Unless its wall clock agrees with the sum, that time is void.
//  5. Only a running time that wall clocks agree with, or an operator, replaces a void time. No stop counts meanwhile.
//     Every node that hears of it remembers that until it is settled, across restarts too, and tells the others.
class ClusterClock {
 public:
  // Machines that etcd has forgotten are awaited for `longest_deadline`. `on_lead` gets how far this
  // machine's wall clock is ahead of at least half of all listed machines, as each was last heard. One that has not
  // been heard counts as level.
  ClusterClock(Runtime& runtime, Peers& peers, const ControlLink& control, Duration longest_deadline,
               Function<std::vector<NodeId>()> neighbours, Callback<Duration> on_lead);

  // Two nodes' readings of the same clocks may differ by this much.
  static constexpr Duration kError = 1s;
  static constexpr Duration kMostDrift = 2 * kError;  // A larger difference is a step.
  static constexpr Duration kMostBelievedLeap = 24h;
  static constexpr Duration kPollEvery = 1s;
  // A confirmed step back of this much begins an era. After a smaller one, the archive's seconds only stand still.
  static constexpr Duration kLeastEraStep = 4s;

  // False for the first moments, in which it is worth waiting for other machines' answers.
  bool ready() const;
  // It has just started after a stop of all nodes, and trusts the wall clocks as soon as the others have answered.
  bool awaits_restarts() const;
  // Zero if the time is not known.
  UnixMs Earliest() const;
  std::optional<UnixMs> Latest() const;
  // The best single time, which no step of the wall clocks moves. Zero if there is none.
  UnixMs Steady() const;
  // The same if no stop is left to count, and else zero.
  UnixMs Certain() const { return settled() ? Steady() : 0; }
  // The time that names the archive's seconds, or zero. After a short stop it is that of most wall clocks, even while a
  // machine that may know better is awaited. Nothing expires by it, and if it turns out to be ahead, an era begins.
  UnixMs OfArchive() const;
  UnixMs OfArchiveOrSteady() const { return OfArchive() != 0 ? OfArchive() : Steady(); }
  // Of that time. It never falls, and nodes that have had the same confirmations agree on the highest that any has.
  ClockEra era() const { return memory_.era(); }
  // If not, the two bounds may be as far apart as the wrongest clock is from the others.
  bool agreed() const { return times_ && times_->agreed; }
  // This node can't tell whether a deadline up to this has passed. Zero if it is sure of the time.
  UnixMs UnsureUpTo() const;
  // After the clocks went back: the later time, which may be the wrong one. Otherwise zero.
  UnixMs SetBackFrom() const { return Doubt() < 0s ? Steady() : 0; }
  // Whether expiry waits for more machines, or for an operator.
  bool lacks_votes() const;
  // It has just come out of a silence, and should know the time again within a round trip.
  bool awaits_witnesses() const;
  // How far the wall clocks are ahead of the steady time, if that is too far to be believed. Otherwise zero.
  Duration Doubt() const;
  // How far half of the machines are from this one's steady time, if that is more than drift. Otherwise zero.
  Duration Dispute() const;
  // How far a slew may have moved the time either way since most machines confirmed it, beyond kError.
  Duration MayHaveSlewed() const;
  // How far that has parted the bounds, if that is more than drift. Otherwise zero.
  Duration Unconfirmed() const;
  void OnMapChanged();

  // For ClockCheck. Each listed machine but this one, with a node to ask.
  const std::map<MachineId, NodeId>& other_machines() const { return poller_.machines(); }
  // The later time as of the boot clock's zero, which changes only when the time is moved.
  std::optional<Duration> latest_zero() const {
    return times_ ? std::optional(std::max(times_->steady, times_->shown)) : std::nullopt;
  }
  // False if that machine's fresh reading is later than this one's time, and has not merely drifted there.
  bool KeepsUpWith(MachineId machine, const ClockReading& reading) const;

 private:
  using Bounds = TimeBounds;
  using Question = ClockPoller::Question;

  // While the archive is on, each poll saves the time. So no second that it has named is over kPollEvery ahead of the
  // saved time, and a fall of kLeastEraStep ends at least this far behind that, across a restart too.
  static constexpr Duration kLeastEraFall = kLeastEraStep - kPollEvery;
  static_assert(kLeastEraFall > kMostDrift, "following drift must cost no shard a new base");

  static constexpr Duration kSeekEvery = 100ms;
  static constexpr int kLooksPerPoll = 4;  // At the boot clock, so that a silence of kError is no late timer.
  // A time daemon slews by at most a twelfth, so the boot clock is within kError for this long after most confirmed it.
  static constexpr Duration kConfirmedFor = 12 * kError;
  // For machines that are listed as down, and may yet be running behind a link that comes up late.
  static constexpr Duration kLongestWait = 5min;
  static constexpr Duration kLongestRoundTrip = ClockPoller::kLongestRoundTrip;
  static constexpr Duration kSplit = 10s;             // Clocks that differ by more are not just a little off.
  static constexpr Duration kMostStray = kError / 4;  // Of a node's steady time from most others'.

  // Every time here is kept as the time of day at which it puts the zero of this machine's boot clock.
  struct Times {
    Duration steady{};
    Duration shown{};
    bool agreed = false;   // If not, the clocks were split at the start, and these are only the bounds of the split.
    bool resumed = false;  // The steady time goes on from before a stop, whose length is not known.
    bool provisional = false;    // It is from wall clocks alone, and a machine that was not heard may know better.
    uint32_t confirmations = 0;  // Only of another node's.
    Bounds dissent;              // From the steady time, by half of the machines.
  };

  struct Vote {
    std::optional<Duration> wall;
    std::optional<Times> times;  // If they are settled, and rank no lower than this node's.
    Instant asked_at{};
    Duration error{};               // Of the answer, from the delay of its link.
    std::optional<Duration> level;  // The earlier of its two times, when this machine last kept up with it.
    Duration lead{};                // Of this machine's wall clock over that one's.
    uint32_t machines = 0;
    UnixMs last_known = 0;
    bool tried = false;
    bool awaits_sync = false;
  };

  // Whose majority decides: that of all machines, of those that are up, or of those as heard since `ordered_at_`.
  enum class Voters : uint8_t { kAll, kUp, kAskedAnew };

  // Gathering votes.
  ClockReading Answer() const;
  void Look();
  void Poll();
  void AskWitnesses();
  void ListMachines();
  void OnAnswer(const Question& question, const Result<ClockReading>& reading);
  void Hear(const Question& question, const ClockReading& reading);
  bool Differs(const Times& theirs) const;
  bool Outranks(const Times& theirs) const;
  Duration Lead() const;
  bool BelievesList() const;
  std::optional<Bounds> Count(Voters voters = Voters::kAll) const;
  Duration OwnWall() const { return WallClockAtBoot(runtime_); }
  UnixMs ToNow(Duration time) const;
  bool names_seconds() const;  // Of an archive.
  bool settled() const { return agreed() && !times_->resumed; }

  // cluster_clock_bounds.cc
  Duration MayLead() const;
  Duration Silence() const;
  Duration Unwitnessed() const;
  Duration BootClockLeap() const;
  bool MayHaveStoodStill() const;
  // The clocks are behind the saved time, so nothing bounds the length of the stop.
  bool unbounded() const { return times_->resumed && Doubt() < 0s; }

  // cluster_clock_start.cc
  bool OwnClockIsSynced() const;
  bool OwnClockShows(Duration time) const { return std::chrono::abs(OwnWall() - time) <= kMostDrift; }
  void WatchTimeDaemon();
  void ForgetTime();
  void Seek();
  void Learn(Times theirs, Duration their_wall, Duration own_wall, Duration unconfirmed_for);
  bool Weigh(const Times& theirs, Duration their_wall);
  void Begin(Voters voters = Voters::kAll);
  bool IsVouchedFor(Duration stop) const;
  void Settle();
  void Believe();

  // cluster_clock_steer.cc
  bool HasMissedPause(const Times& theirs) const;
  static Bounds SteadyRange(const Vote& vote);
  void YieldToMost();
  std::optional<Bounds> Demand() const;
  void Steer();
  void WarnOfOwnClock();

  // cluster_clock_confirm.cc
  void OnTrust();
  bool LacksConfirmation(const ClockReading& reading) const;
  bool HasVoidTime(const ClockReading& reading) const;
  void RememberVoid(bool heard_of_one);
  void CatchUpWith(const ClockReading& reading, const Times& theirs);
  bool MayReplaceVoidTime(const Times& theirs) const;

  Runtime& runtime_;
  Peers& peers_;
  const ControlLink& control_;
  const ClusterMap& map_;
  const Duration longest_deadline_;
  Callback<Duration> on_lead_;

  ClockPoller poller_;
  MachineCount machine_count_;
  ClockMemory memory_;
  bool awaits_sync_;
  Instant looked_at_;
  int looks_since_poll_ = 0;
  Duration unwitnessed_{};  // As of that look.
  Instant woke_at_;
  Instant silent_until_;  // Votes from before this say nothing of the boot clock as it is now.
  Instant confirmed_at_;  // When most machines last agreed with the steady time.
  Duration own_wall_at_look_;
  Duration own_wall_compared_;  // When it last compared its time with another machine's.
  std::map<MachineId, Vote> votes_;
  std::set<NodeId> heard_nodes_;  // Since `waiting_since_`.
  std::optional<Instant> seeking_since_;
  std::unique_ptr<Ticker> seeker_;
  bool asks_more_ = false;

  std::optional<Times> times_;
  bool voided_ = false;    // The time that it had kept running lacked a confirmation.
  Instant waiting_since_;  // For the other machines, since it last had no time.
  std::optional<Bounds> last_count_;
  Duration next_steady_{};  // The nearest to the steady time that the shown one has been since `watched_since_`.
  Instant watched_since_;
  std::optional<Instant> ordered_at_;  // When an operator's confirmation first came.
  UnixMs presumed_upto_ = 0;           // The latest OfArchive() since it was last certain.
  bool warned_ = false;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet
