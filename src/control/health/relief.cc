#include "control/health/relief.h"

#include <fmt/core.h>

#include <algorithm>
#include <chrono>

#include "base/quantity.h"
#include "cluster/messages.h"

namespace tercet::control {
namespace {

using std::chrono::microseconds;

constexpr int kOutlierFactor = 4;
// Virtual machines that share their cores and links have lasting delays of up to about 20 ms.
constexpr Duration kLeastSlowness = 50ms;
constexpr Duration kLeastHarm = 100ms;
constexpr int kTurnsPerProbe = 2;
// A request meets a node's delay this often at most: on its way in and out, and in its commit.
constexpr int kDelaysPerWait = 4;
// No probe of a link shows more.
constexpr Duration kLongestProbe = kReportInterval;
// A CPU quota stops a busy process for under 100 ms at a time.
constexpr Duration kMostIdleOfLoad = 150ms;
constexpr Duration kMostPatience = 10s;
constexpr Duration kLeastPatience = 2s;

// It falls with the square of the wait, since more requests wait, and each for longer.
Duration PatienceWith(Duration wait) {
  const double ratio = Seconds(kLeastHarm) / Seconds(wait);
  return std::max(std::chrono::duration_cast<Duration>(kMostPatience * ratio * ratio), kLeastPatience);
}

}  // namespace

// Of the requests that arrive during a stall, the first waits twice as long as the mean. That is all that a node of
// release 0.5.0 tells, and all that shows in a loop of many short turns.
Delays DelaysOf(const Vitals& vitals) {
  const auto time = [](uint64_t us) { return microseconds(std::min<uint64_t>(us, 1h / 1us)); };
  const Duration late = 2 * time(vitals.loop_delay_us);
  const Duration stall = vitals.stall_wait_us ? time(*vitals.stall_wait_us) : late;
  return {std::max(late, stall), time(vitals.link_delay_us), time(vitals.disk_delay_us), stall};
}

bool StandsOut(Duration delay, Duration usual, Duration floor) {
  return delay > std::max(floor, kOutlierFactor * usual);
}

// A late loop delays the other two probes as well, so it is blamed first. Even if it is no later than its peers' loops,
// a probe that takes only as long as its waits for that loop says nothing of the link or the disk.
Slowness FindSlowness(const Delays& own, const Delays& usual) {
  for (const Slowness& each : {Slowness{HealthFault::kSlowCpu, own.loop, usual.loop, own.stall},
                               Slowness{HealthFault::kSlowLink, own.link, usual.link, own.link},
                               Slowness{HealthFault::kSlowDisk, own.disk, usual.disk, own.disk}}) {
    const Duration of_loop = each.cause == HealthFault::kSlowCpu ? Duration() : kTurnsPerProbe * own.loop;
    if (StandsOut(each.delay, each.usual, std::max(kLeastSlowness, of_loop))) return each;
  }
  return {};
}

std::string Describe(const Slowness& slowness) {
  const char* what = slowness.cause == HealthFault::kSlowCpu    ? "input waits for its event loop for"
                     : slowness.cause == HealthFault::kSlowLink ? "a round trip takes"
                                                                : "a sync takes";
  return fmt::format("{} {}, against {} for its peers", what, FormatDuration(slowness.delay),
                     FormatDuration(slowness.usual));
}

// Among noisy peers, four times their slowest requests would hide even a node that mostly stands still.
bool Harms(Duration wait, Duration usual) {
  return StandsOut(wait, usual, kLeastHarm) || wait > usual + kHopelessDelay;
}

bool StandsStill(const Slowness& slowness) { return slowness.idle >= kMostIdleOfLoad; }

Relief JudgeRelief(const ReliefFacts& facts) {
  const auto [cause, delay, usual, idle] = facts.slowness;
  if (!facts.slowness) return Relief::kSound;
  if (facts.overload && (cause != HealthFault::kSlowCpu || !StandsStill(facts.slowness))) return Relief::kBusy;
  // Replays and listings take turns with requests, so alone they make no loop hopelessly late.
  const bool burdened = (facts.gained && !facts.returning && delay < kHopelessDelay) || facts.load > kFairLoad ||
                        (cause == HealthFault::kSlowCpu && (facts.catching_up || facts.peers_busy > kBusyLoop));
  // More requests make no stall longer, but they do fill the queue of a link or a disk.
  if (burdened && idle < kMostIdleOfLoad * (cause == HealthFault::kSlowCpu ? 1 : facts.load)) return Relief::kBusy;
  if (!facts.spared) return Relief::kIndispensable;
  const bool room = facts.room == Room::kForAll || StandsStill(facts.slowness);
  // A link that is slow without a share floods with one.
  const bool thin_link = cause == HealthFault::kSlowLink && !facts.starved;
  if (facts.returning && (thin_link || (room && Harms(delay, facts.usual_wait)))) return Relief::kNoReturn;
  if (!Harms(facts.wait, facts.usual_wait)) return Relief::kNoHarm;
  if (kDelaysPerWait * delay < std::min(facts.wait, kLongestProbe)) return Relief::kNotItsFault;
  if (facts.harmed_for < PatienceWith(facts.wait)) return Relief::kTooBrief;
  if (facts.restraint == Restraint::kOnTrial) return Relief::kAwaitsTrial;
  // A share that has come back in part must be able to go again.
  if (facts.restraint == Restraint::kQuiet && !facts.relieved) return Relief::kFutile;
  if (!room) return facts.room == Room::kForHalf ? Relief::kHalf : Relief::kIndispensable;
  // Less work may be all that a weak CPU needs. It ends no stall, and makes no link or disk prompt.
  return cause == HealthFault::kSlowCpu && idle < kLeastHarm && delay < kHopelessDelay ? Relief::kHalf : Relief::kAll;
}

ReliefText TextOf(Relief relief) {
  switch (relief) {
    case Relief::kSound:
      break;
    case Relief::kBusy:
      return {"busy", "load, or the shards that it has just gained, may be why"};
    case Relief::kNoHarm:
      return {"no-harm", "no client waits much longer for it than for others"};
    case Relief::kNotItsFault:
      return {"not-its-fault", "its clients mostly wait for something else"};
    case Relief::kTooBrief:
      return {"too-brief", "a move would cost clients more than this has so far"};
    case Relief::kIndispensable:
      return {"indispensable", "too few other nodes of its role can take over"};
    case Relief::kAwaitsTrial:
      return {"awaits-trial", "the last relief of a slow node has yet to show that it helps"};
    case Relief::kFutile:
      return {"futile", "the last relief of a slow node did not help"};
    case Relief::kHalf:
    case Relief::kAll:
    case Relief::kNoReturn:
      return {"relieved", ""};
  }
  return {};
}

}  // namespace tercet::control
