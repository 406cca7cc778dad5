#include "control/status/health.h"

#include <fmt/core.h>

#include "control/health/assessor.h"
#include "control/placement/absence.h"
#include "control/status/troubles.h"

namespace tercet::control {

std::vector<std::string> WhyNotHealthy(const StatusInput& status_input, const ShardTally& tally,
                                       const std::vector<NodeRow>& rows) {
  std::vector<std::string> reasons;
  const auto shards = [&](size_t count, const char* words) {
    if (count > 0) reasons.push_back(fmt::format("shards that {}: {}", words, count));
  };
  const auto nodes = [&](auto test, std::string_view words) {
    const Node* first = nullptr;
    size_t count = 0;
    for (const NodeRow& row : rows) {
      if (test(row, *row.node) && count++ == 0) first = row.node;
    }
    if (first == nullptr) return;
    const std::string others = count > 1 ? fmt::format(" (and {} more)", count - 1) : "";
    reasons.push_back(fmt::format("{}{} {}", first->info().name, others, words));
  };

  if (!status_input.acting) reasons.emplace_back("the leading controller has yet to hear from enough nodes to act");
  nodes([&](const NodeRow&, const Node& node) { return Blocks(status_input, node); },
        "can't work, and writes depend on it");
  nodes(
      [&](const NodeRow&, const Node& node) {
        return status_input.detector.InDoubt(node.id()) || status_input.absentees.silent.contains(node.id());
      },
      "is late with its reports or its heartbeats");
  nodes(
      [&](const NodeRow& row, const Node& node) {
        return !row.down() && status_input.now < status_input.detector.Of(node.id()).shaky_until;
      },
      "was found down more than once, as on a starved machine, and gets its share back shortly");
  nodes([](const NodeRow& row, const Node& node) { return !row.down() && node.report.leaving; }, "is stopping");
  nodes(
      [&](const NodeRow& row, const Node& node) {
        return !row.down() && status_input.model.Of(node.id()).draining && node.report.shards_kept > 0;
      },
      "is being removed, and still keeps shards");
  shards(status_input.shard_count - tally.serving, "do not serve");
  shards(tally.serving - tally.fully_copied, "serve and are not fully copied");
  nodes(
      [&](const NodeRow&, const Node& node) {
        const Worker& worker = status_input.model.Of(node.id());
        if (tally.fully_copied == tally.serving || worker.alive()) return false;
        if (worker.role == Role::kMerge) return IsAwaitedMerger(status_input.model, node.id());
        return worker.awaited() && !worker.shards(Duty::kBackup).empty();
      },
      fmt::format("is down. Its shards that have two other copies wait until it has been away for {} minutes: if it "
                  "will not return, `tercet remove` has them copied now",
                  kLongestAbsence / 1min));
  shards(tally.moving, "are moving");
  if (status_input.map_congested) reasons.emplace_back("nodes are waiting for the cluster map");
  if (status_input.balance_due) reasons.emplace_back("shards may yet move, to even out the nodes' shares");
  return reasons;
}

}  // namespace tercet::control
