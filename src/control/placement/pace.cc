#include "control/placement/pace.h"

#include <algorithm>
#include <chrono>
#include <set>

namespace tercet::control {
namespace {

constexpr double kLogBytesPerSecond = 64 * kMiB;
// What a change costs that moves no log, against one that does. The shard still pauses, and its writes then come at
// once.
constexpr double kEpochAlone = 0.25;
// However long the logs, the turns of a node's whole share take no more than this. For each priority that can wait.
constexpr std::array<Duration, 2> kLongestSweep = {2s, 4s};
constexpr Duration kLongestTurn = 500ms;
// Changes are reviewed ten times a second, so each review starts all the turns that begin before the next.
constexpr Duration kLead = 100ms;

}  // namespace

Priority HasteOf(const ClusterModel& model, const Placement& active) {
  const Worker& owner = model.Of(active.owner().node);
  if (!CanCommit(model, active) || !owner.unreachable.empty()) return Priority::kNow;
  const auto lasts = [&](const Process& member) {
    const Worker& node = model.Of(member.node);
    return model.Runs(member) && node.syncs() && !node.leaving && node.quick();
  };
  return std::ranges::count_if(active.members, lasts) < kFullLog ? Priority::kSoon : Priority::kAtLeisure;
}

bool Pace::Busy(NodeId node, Priority priority, Instant now) const {
  const auto busy = [&](Priority lane) {
    const auto& until = busy_until_[static_cast<size_t>(lane)];
    const auto found = until.find(node);
    return found != until.end() && now + kLead < found->second;
  };
  return busy(priority) || busy(Priority::kSoon);
}

bool Pace::Allows(const Placement& from, const Placement& to, Priority priority, Instant now) const {
  return !Busy(from.owner().node, priority, now) && !Busy(to.owner().node, priority, now);
}

Instant Pace::TakeTurn(const Placement& from, const Placement& to, uint64_t log_bytes, Priority priority, Instant now) {
  const auto lane = static_cast<size_t>(priority);
  const auto follows = [&](const Process& process) { return from.HasFollower(process); };
  const bool moves_log = to.owner() != from.owner() || !std::ranges::all_of(to.members, follows) ||
                         !std::ranges::all_of(to.backups, follows);
  const auto share = static_cast<double>(model_.Quota(Role::kWrite, Duty::kOwner));
  const double seconds = std::min({static_cast<double>(log_bytes) / kLogBytesPerSecond,
                                   Seconds(kLongestSweep[lane]) / share, Seconds(kLongestTurn)});
  const auto turn =
      std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds * (moves_log ? 1 : kEpochAlone)));
  // Nodes come and go, so a turn that is over leaves no trace.
  std::erase_if(busy_until_[lane], [now](const auto& entry) { return entry.second <= now; });
  Instant last = now;
  for (const NodeId node : std::set{from.owner().node, to.owner().node}) {
    Instant& until = busy_until_[lane][node];
    until = std::max(until, now) + turn;
    last = std::max(last, until - kLead);
  }
  return last;
}

}  // namespace tercet::control
