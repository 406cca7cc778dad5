#include "control/status/health.h"

#include <fmt/core.h>

#include "control/health/assessor.h"
#include "control/status/troubles.h"

namespace tercet::control {

std::vector<std::string> WhyNotHealthy(const Outlook& outlook, const ShardTally& tally,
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

  if (!outlook.acting) reasons.emplace_back("the leading controller has yet to hear from enough nodes to act");
  nodes([&](const NodeRow&, const Node& node) { return Blocks(outlook, node); }, "can't work, and writes depend on it");
  nodes(
      [&](const NodeRow&, const Node& node) {
        return outlook.detector.InDoubt(node.id()) || outlook.absentees.silent.contains(node.id());
      },
      "is late with its reports or its heartbeats");
  nodes([&](const NodeRow& row,
            const Node& node) { return !row.down() && outlook.now < outlook.detector.Of(node.id()).shaky_until; },
        "was found down more than once, as on a starved machine, and gets its share back shortly");
  nodes([](const NodeRow& row, const Node& node) { return !row.down() && node.report.leaving; }, "is stopping");
  nodes(
      [&](const NodeRow& row, const Node& node) {
        return !row.down() && outlook.fleet.Of(node.id()).draining && node.report.shards_kept > 0;
      },
      "is being removed, and still keeps shards");
  shards(outlook.shard_count - tally.serving, "do not serve");
  shards(tally.serving - tally.fully_copied, "serve and are not fully copied");
  nodes(
      [&](const NodeRow&, const Node& node) {
        const Worker& worker = outlook.fleet.Of(node.id());
        return tally.fully_copied < tally.serving && worker.awaited() && !worker.shards(Duty::kBackup).empty();
      },
      fmt::format("is down. Its shards that have two other copies wait until it has been away for {} minutes: if it "
                  "will not return, `tercet remove` has them copied now",
                  kLongestAbsence / 1min));
  shards(tally.moving, "are moving");
  if (outlook.map_congested) reasons.emplace_back("nodes are waiting for the cluster map");
  if (outlook.balance_due) reasons.emplace_back("shards may yet move, to even out the nodes' shares");
  return reasons;
}

}  // namespace tercet::control
