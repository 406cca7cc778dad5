#pragma once

// When a node that works, but slowly, loses its duties.
//
// A relief pauses shards and loads the nodes that take them, which are then the next to run late. So it must gain more
// than it costs, and must not be able to feed itself. A node is relieved only if all of this holds:
//
//  1. Clients are harmed. They wait for it for over 100 ms, and far longer than for its peers.
//  2. The cause is its own. A probe of its loop, link or disk stands out as far, and accounts for the wait. An owner
//     that waits for a slow member or holder has no such probe.
//  3. Load does not explain that. A node that does more than its peers, or has just gained shards, is left to the
//     balancer, and so is a late loop among busy ones. That ends only where it stands idle for longer than load makes
//     it. While work stops the loops of several owners, every probe waits for some loop, so only idle stalls count.
//  4. The harm has lasted for long enough to outweigh a move: from 10 s at 100 ms down to 2 s.
//  5. Half of its role is left, no other machine's relief has yet to show that it helps, and none has lately failed to.
//  6. The others have room for its work. Only a node that mostly stands still loses its shards without that.
//
// A node that is just back from an outage has lost its duties already, so keeping them away moves nothing. What would
// harm clients is then enough, with no patience and no trial: 1, 4 and the trials of 5 give way to its probes alone.

#include <cstdint>
#include <string>

#include "base/units.h"
#include "cluster/health_fault.h"
#include "cluster/report.h"

namespace tercet::control {

// The balancer evens out anything above this.
inline constexpr double kFairLoad = 1.1;
// Loops that are so busy have no room for another's share.
inline constexpr double kBusyLoop = 0.7;
// With half the work, a loop that is this late would still harm its clients.
inline constexpr Duration kHopelessDelay = 250ms;

// What a request meets at a node, by the node's probes.
struct Delays {
  Duration loop{};  // Before it is read.
  Duration link{};
  Duration disk{};
  Duration stall{};  // The part of `loop` in which the loop gets no CPU.
};

Delays DelaysOf(const Vitals& vitals);

// A delay in which a node stands out.
struct Slowness {
  HealthFault cause = HealthFault::kNone;
  Duration delay{};
  Duration usual{};
  Duration idle{};  // The part of the delay that is not known to be spent on work.

  explicit operator bool() const { return cause != HealthFault::kNone; }
};

// Whether the delay is over `floor`, and far over what is usual.
bool StandsOut(Duration delay, Duration usual, Duration floor);
Slowness FindSlowness(const Delays& own, const Delays& usual);
std::string Describe(const Slowness& slowness);

// Whether clients that wait for so long are harmed, if they wait for `usual` at other nodes.
bool Harms(Duration wait, Duration usual = {});

// What the reliefs so far allow.
enum class Restraint : uint8_t {
  kNone,
  kOnTrial,  // One has yet to show that it helps.
  kQuiet,    // One did not.
};

// For the work of the nodes that are to be relieved. See Headroom.
enum class Room : uint8_t { kNone, kForHalf, kForAll };

// Whether it stands idle for longer than any load makes it, and so is of no use even to a cluster that is overloaded.
bool StandsStill(const Slowness& slowness);

struct ReliefFacts {
  Slowness slowness;
  Duration wait{};           // How long the slowest requests wait for the node. Zero if none depends on it.
  Duration usual_wait{};     // For its peers.
  Duration harmed_for{};     // For how long Harms has held of those two.
  double load = 1;           // Against its peers'.
  bool catching_up = false;  // Its loop is full, and has lately had or inherited more than a fair load.
  double peers_busy = 0;     // The share of the time that their loops have work.
  bool overload = false;     // Work has lately stopped the loops of several owners.
  bool gained = false;       // It had just gained shards when it turned slow.
  bool spared = true;        // Half of its role is sound without it.
  bool relieved = false;     // It lacks a part of its share already.
  bool returning = false;    // It is just back from an outage.
  bool starved = false;      // Stolen time delays all its probes.
  Room room = Room::kForAll;
  Restraint restraint = Restraint::kNone;
};

enum class Relief : uint8_t {
  // It keeps what it has.
  kSound,
  kBusy,
  kNoHarm,
  kNotItsFault,
  kTooBrief,
  kIndispensable,
  kAwaitsTrial,
  kFutile,
  // It loses this much of it.
  kHalf,
  kAll,
  kNoReturn,  // All, since an outage has taken it already.
};

Relief JudgeRelief(const ReliefFacts& facts);

struct ReliefText {
  std::string_view name;   // For programs.
  std::string_view words;  // Why a slow node keeps its duties. Empty if it is not slow, or does not.
};

ReliefText TextOf(Relief relief);

}  // namespace tercet::control
