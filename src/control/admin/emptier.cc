#include "control/admin/emptier.h"

#include "cluster/purge.h"

namespace tercet::control {
namespace {

constexpr Duration kEmptyingTimeout = 2s;
// A node keeps its log for up to 30 s if the archive lags. One whose disk fails must still be removable.
constexpr Duration kPatience = 40s;

}  // namespace

Duration ArchiveLagFor(const StatusInput& status_input, const Node& node) {
  const bool ships = std::ranges::any_of(status_input.roster.nodes(), [](const auto& entry) {
    return entry.second.info().role == Role::kBackup && !entry.second.record.draining;
  });
  if (!status_input.archive || !ships || node.info().role == Role::kMerge) return 0s;
  return std::chrono::milliseconds(status_input.archive->lag_ms);
}

Emptier::State Emptier::Advance(const Node& node, Duration archive_lag) {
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
    attempt.drained_at = attempt.began = now;
  }
  attempt.wanted_at = now;
  if (now - attempt.drained_at < archive_lag) {
    attempt.began = now;
    return State::kAwaitsArchive;
  }
  if (!node.record.build.versions.NewestSharedWith(ThisBuild().versions)) return State::kUnable;
  if (attempt.empty) return State::kEmpty;
  if (now - attempt.began > kPatience) return State::kUnable;
  if (!std::exchange(attempt.asking, true)) {
    peers_.Call(node.id(), EmptyNode{attempt.sweep}, kEmptyingTimeout,
                attempt.life.Bind([&attempt](const Result<EmptyNode::Reply>& reply) {
                  attempt.asking = false;
                  attempt.empty = reply && reply->empty;
                }));
  }
  return State::kUnderWay;
}

}  // namespace tercet::control
