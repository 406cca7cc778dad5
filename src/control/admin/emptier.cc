#include "control/admin/emptier.h"

#include "cluster/features.h"
#include "cluster/purge.h"

namespace tercet::control {
namespace {

constexpr features::Feature kEmptying{4};
constexpr Duration kAnswerTimeout = 2s;
// A node keeps its log for up to 30 s if the archive lags. One whose disk fails must still be removable.
constexpr Duration kPatience = 40s;

}  // namespace

Emptier::State Emptier::Advance(const Node& node) {
  if (!kEmptying.In(node.record.build.versions.newest)) return State::kUnable;
  const Instant now = runtime_.Now();
  // Nobody watches the node between two commands.
  std::erase_if(attempts_, [&](const auto& entry) {
    return now - entry.second.wanted_at > kPatience ||
           (entry.first == node.id() && entry.second.process != node.info().process);
  });
  const auto [entry, fresh] = attempts_.try_emplace(node.id());
  Attempt& attempt = entry->second;
  if (fresh) {
    attempt.sweep = runtime_.Random();
    attempt.process = node.info().process;
    attempt.began = now;
  }
  attempt.wanted_at = now;
  if (attempt.empty) return State::kEmpty;
  if (now - attempt.began > kPatience) return State::kUnable;
  if (!std::exchange(attempt.asking, true)) {
    peers_.Call(node.id(), EmptyNode{attempt.sweep}, kAnswerTimeout,
                attempt.life.Bind([&attempt](const Result<EmptyNode::Reply>& reply) {
                  attempt.asking = false;
                  attempt.empty = reply && reply->empty;
                }));
  }
  return State::kUnderWay;
}

}  // namespace tercet::control
