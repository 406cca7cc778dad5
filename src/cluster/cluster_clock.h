#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/clock_tally.h"
#include "cluster/control_link.h"
#include "cluster/machine_count.h"
#include "peer/peers.h"
#include "runtime/schedule.h"

namespace tercet {

struct ClockReading {
  UnixMs wall = 0;
  // The node's ClusterClock, for a node that has just started. Zero if it has none.
  UnixMs steady = 0;
  UnixMs shown = 0;
  bool agreed = false;
  uint32_t machines = 0;  // The node's MachineCount.
  UnixMs last_known = 0;  // The steady time that it last saved.
  bool resumed = false;
  bool provisional = false;
  uint32_t confirmations = 0;
  // How far its boot clock may have gained or lost, for all that it knows.
  uint64_t may_lead_ms = 0;
  uint64_t may_lag_ms = 0;
};

struct AskWallClock {
  static constexpr std::string_view kName = "clock.ask";
  using Reply = ClockReading;
  // Release 0.4.0 serves keys by a time that goes on from before a stop, so it is given none.
  bool doubts_resumed = true;
};

// An operator says that the machines' clocks are right.
struct TrustWallClocks {
  static constexpr std::string_view kName = "clock.trust";
};

// The time of day, as two bounds: deadlines pass by the earlier and are set by the later, so that a doubt about the
// time can only make them last longer. It needs no controller.
//
// The bounds are two times that both run on this machine's boot clock:
//  - The shown time is moved only as far as most of all listed machines demand: forward to a time that most have
//    reached, or back to one that most have not passed. A machine that is not heard demands nothing.
//  - The steady time follows it only once that has stood for as long as a deadline lasts. By then every deadline from
//    before the move has passed, so no jump of any number of wall clocks ends one early.
//
// A boot clock may be slewed, or leap. So a node whose steady time most machines contradict takes their times.
// If only half do, either side may be right, and the bounds cover both.
//
// A node that starts takes both from one that runs, and settles that node's doubts by its own wall clock, so that its
// vote is no mere copy. Only if none runs do the wall clocks decide alone. The list may be incomplete then, so that
// takes most of as many machines as this node, or any that it hears, remembers.
//
// With features::kWallTime, values expire by it and deadlines may lie years ahead. The steady time then follows only
// drift. A step of the clocks is a doubt, which lasts until they are set right or an operator confirms them. After a
// stop the steady time resumes from the saved one, and the stop counts once no machine can have kept running, unless it
// is below zero or above kMostBelievedLeap.
class ClusterClock {
 public:
  // Until features::kWallTime, no deadline is set further ahead than `longest_deadline`. `on_lead` gets how far this
  // machine's wall clock is ahead of at least half of all listed machines, as each was last heard. One that has not
  // been heard counts as level.
  ClusterClock(Runtime& runtime, Peers& peers, const ControlLink& control, Duration longest_deadline,
               Function<std::vector<NodeId>()> neighbours, Callback<Duration> on_lead);

  // Two nodes' readings of the same clocks may differ by this much.
  static constexpr Duration kError = 1s;
  static constexpr Duration kMostDrift = 2 * kError;  // A larger difference is a step.
  static constexpr Duration kMostBelievedLeap = 24h;

  // False for the first moments, in which it is worth waiting for other machines' answers.
  bool ready() const;
  // Zero if the time is not known.
  UnixMs Earliest() const;
  std::optional<UnixMs> Latest() const;
  // The best single time, which no step of the wall clocks moves. Zero if there is none.
  UnixMs Steady() const;
  // The same if it may name a second of the archive, and else zero.
  UnixMs Certain() const { return settled() ? Steady() : 0; }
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
  void OnMapChanged();

  // For ClockCheck. Each listed machine but this one, with a node to ask.
  const std::map<MachineId, NodeId>& other_machines() const { return machines_; }
  // The later time as of the boot clock's zero, which changes only when the time is moved.
  std::optional<Duration> latest_zero() const {
    return times_ ? std::optional(std::max(times_->steady, times_->shown)) : std::nullopt;
  }
  // False if that machine's fresh reading is later than this one's time, and has not merely drifted there.
  bool KeepsUpWith(MachineId machine, const ClockReading& reading) const;

 private:
  using Bounds = TimeBounds;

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
    bool asking = false;
    bool tried = false;
  };

  // Whose majority decides: that of all machines, or of those that are up, as heard since `ordered_at_`.
  enum class Voters : uint8_t { kAll, kAskedAnew };

  void OnTrust();
  void Poll();
  void ListMachines();
  std::vector<MachineId> Contacts();
  void Seek();
  void AskInTurn();
  void Ask(MachineId machine);
  void AskUnheardNodes();
  void OnAnswer(const Process& from, const Result<ClockReading>& reading, Instant asked, Duration own_wall);
  void Hear(MachineId machine, const ClockReading& reading, Instant asked, Duration own_wall);
  void Learn(Times theirs, Duration their_wall, Duration own_wall);
  bool Weigh(const Times& theirs, Duration their_wall);
  Duration Lead() const;
  bool BelievesList() const;
  bool MayHaveStoodStill() const;
  bool HasMissedPause(const Times& theirs) const;
  static Bounds SteadyRange(const Vote& vote);
  size_t MachinesUp() const;
  void YieldToMost();
  void ForgetTime();
  std::optional<Bounds> Count(Voters voters = Voters::kAll) const;
  void Begin(Voters voters = Voters::kAll);
  void Steer();
  void Settle();
  void Believe();
  void Remember();
  Duration Silence() const;
  Duration BootClockLeap() const;
  Duration Unwitnessed() const;
  Duration MayLead() const;
  void WarnOfOwnClock();
  Duration OwnWall() const;
  UnixMs ToNow(Duration time) const;
  bool guards_expiry() const;
  bool settled() const { return agreed() && !times_->resumed; }
  bool Outranks(const Times& theirs) const;
  bool Differs(const Times& theirs) const;
  void CountConfirmations(uint32_t count);
  // The clocks are behind the saved time, so nothing bounds the length of the stop.
  bool unbounded() const { return times_->resumed && Doubt() < 0s; }

  Runtime& runtime_;
  Peers& peers_;
  const ControlLink& control_;
  const ClusterMap& map_;
  const Duration longest_deadline_;
  Function<std::vector<NodeId>()> neighbours_;
  Callback<Duration> on_lead_;

  std::map<MachineId, NodeId> machines_;  // The other listed ones, each with a node to ask.
  size_t others_up_ = 0;
  MachineCount machine_count_;
  SavedNumber last_known_;
  SavedNumber saved_confirmations_;
  uint32_t confirmations_;  // How often an operator has moved the time. A time with more replaces one with fewer.
  Instant polled_at_;
  Duration unwitnessed_{};  // As of that poll.
  Instant woke_at_;
  Duration own_wall_at_poll_;
  Duration own_wall_compared_;  // When it last compared its time with another machine's.
  std::map<MachineId, Vote> votes_;
  // Since `waiting_since_`. A machine's other nodes may have kept running, though the one that votes has not.
  std::set<NodeId> heard_nodes_;
  std::vector<MachineId> contacts_;  // Asked again and again until the time is settled.
  std::optional<Instant> seeking_since_;
  std::unique_ptr<Ticker> seeker_;
  MachineId asked_last_{};
  double asks_due_ = 0;
  bool asks_more_ = false;

  std::optional<Times> times_;
  Instant waiting_since_;  // For the other machines, since it last had no time.
  std::optional<Bounds> last_count_;
  Duration next_steady_{};  // The nearest to the steady time that the shown one has been since `watched_since_`.
  Instant watched_since_;
  std::optional<Instant> ordered_at_;  // When an operator's confirmation first came.
  bool warned_ = false;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet
