#include "shard/write/step_back_check.h"

#include <algorithm>

namespace tercet {
namespace {

constexpr Duration kRestAfterFailure = 20ms;
constexpr UnixMs kMostDriftMs = ClusterClock::kMostDrift / 1ms;

}  // namespace

UnixMs StepBackCheck::BehindAt(UnixMs wall, UnixMs time) {
  return wall < time && time - wall > kMostDriftMs ? wall : UINT64_MAX;
}

// Once every machine has been asked, a doubt takes two more polls, and one is to spare.
UnixMs StepBackCheck::NearMs() const {
  return (ClockPoller::PollsInARound(clock_.other_machines().size()) + 3) * (ClusterClock::kPollEvery / 1ms);
}

// As for a doubt, the machines that are up decide.
StepBackCheck::Verdict StepBackCheck::Judge(const NamedDeadlines& deadlines, Turn since) {
  const UnixMs time = clock_.Earliest();
  if (deadlines.first > time + NearMs()) return Verdict::kRight;
  const auto objects = [&deadlines](UnixMs behind_at) { return behind_at < deadlines.last; };
  size_t objections = objects(BehindAt(std::max<int64_t>(runtime_.WallClock() / 1ms, 0), time)) ? 1 : 0;
  std::vector<NodeId> unheard;
  const std::vector<NodeId> others = Witnesses();
  for (const NodeId node : others) {
    const Witness& witness = witnesses_[node];
    if (witness.answered < since) {
      unheard.push_back(node);
    } else if (objects(witness.behind_at)) {
      ++objections;
    }
  }
  const size_t voters = others.size() + 1;
  if (2 * objections > voters) return Verdict::kInDoubt;
  if (2 * (objections + unheard.size()) <= voters) return Verdict::kRight;
  for (const NodeId node : unheard) Ask(node);
  return Verdict::kAwaited;
}

// No sample can stand for all, since it may be the rack whose clocks were spared.
std::vector<NodeId> StepBackCheck::Witnesses() const {
  std::vector<NodeId> nodes;
  for (const auto& [machine, id] : clock_.other_machines()) {
    if (const auto* node = map_.Find(id); node != nullptr && node->up) nodes.push_back(id);
  }
  return nodes;
}

void StepBackCheck::Ask(NodeId node) {
  Witness& asked = witnesses_[node];
  if (runtime_.Now() < asked.rests_until || std::exchange(asked.asking, true)) return;
  peers_.Call(node, AskWallClock{}, ClockPoller::kLongestRoundTrip,
              life_.Bind([this, node, turn = ++asked_, time = clock_.Earliest()](const Result<ClockReading>& reading) {
                Witness& witness = witnesses_[node];
                if (!reading) {
                  witness.asking = false;
                  witness.rests_until = runtime_.Now() + kRestAfterFailure;
                  return;
                }
                witness = {.answered = turn, .behind_at = BehindAt(reading->wall, time)};
                on_answer_();
              }));
}

}  // namespace tercet
