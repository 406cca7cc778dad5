#include "control/members/outreach.h"

#include <algorithm>

#include "control/nodes/reachability_poll.h"

namespace tercet::control {
namespace {

// A new leader of thousands has enough to do with those that find it by themselves.
constexpr size_t kGreetedPerTick = 8;
// One that a follower can reach is enough to make it count all.
constexpr size_t kMostNamed = 32;

}  // namespace

void Outreach::Tick() {
  if (runtime_.Now() >= round_at_) {
    round_at_ = runtime_.Now() + kReportInterval;
    const bool greeted_all = to_greet_.empty();
    OutOfReach undialled;
    for (const auto& [id, node] : roster_.nodes()) {
      if (!detector_.Reports(id)) {
        if (greeted_all && !node.record.placeholder) to_greet_.push_back(node.info().process);
      } else if (addresses_.Fails(node) && undialled.nodes.size() < kMostNamed) {
        undialled.nodes.push_back(node.info());
      }
    }
    if (!undialled.nodes.empty()) watch_.TellControllers(undialled);
  }
  for (size_t greeted = 0; greeted < kGreetedPerTick && !to_greet_.empty(); to_greet_.pop_back()) {
    const Process& process = to_greet_.back();
    if (roster_.Find(process.node) == nullptr || detector_.Reports(process.node)) continue;
    peers_.Send(process.node, Introduction{process, term_, confirmed_ ? std::nullopt : std::optional(watch_.etcd())});
    ++greeted;
  }
}

size_t Outreach::InTouch() const {
  return std::ranges::count_if(roster_.nodes(), [this](const auto& entry) {
    return detector_.Reports(entry.first) && !addresses_.Fails(entry.second);
  });
}

}  // namespace tercet::control
