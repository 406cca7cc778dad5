#include "control/nodes/founding.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <utility>

#include "cluster/map_step.h"
#include "control/placement/repair.h"

namespace tercet::control {
namespace {

// Every running node finds a new leader within this.
constexpr Duration kArrivalsPaused = 2s;
// The operator has said that more are coming.
constexpr Duration kExpectedGivenUp = 15s;

}  // namespace

Founding DecideFounding(const std::optional<ClusterRecord>& remembered, const Roster& roster, const Fleet& fleet,
                        uint32_t expected_nodes, bool succeeds, Duration quiet) {
  std::map<std::pair<uint64_t, uint32_t>, size_t> votes;
  size_t arrived = 0;
  for (const auto& [id, node] : roster.nodes()) {
    if (fleet.Of(id).presence == Presence::kUp) ++arrived;
    if (node.cluster_id != 0 && IsShardCount(node.shard_count)) ++votes[{node.cluster_id, node.shard_count}];
  }
  if (remembered) votes = {{{remembered->cluster_id, remembered->shard_count}, 1}};
  if (!votes.empty()) {
    // Running nodes get the time to report, and a stray from another cluster must not win by coming first.
    if (quiet < kArrivalsPaused) return {.why = "etcd is empty, and is about to be rebuilt from the nodes"};
    const auto [cluster_id, shard_count] =
        std::ranges::max_element(votes, {}, [](auto& vote) { return vote.second; })->first;
    return {.step = Founding::Step::kRebuild, .cluster_id = cluster_id, .shard_count = shard_count};
  }
  if (std::string why = WhyUnplaceable(fleet); !why.empty()) return {.why = std::move(why)};
  if ((expected_nodes == 0 || succeeds) && quiet < kArrivalsPaused) return {.why = "nodes are still arriving"};
  if (arrived < expected_nodes && quiet < kExpectedGivenUp) {
    return {.why = fmt::format("{} of the {} expected nodes have arrived", arrived, expected_nodes)};
  }
  // An etcd from just before the creation lists nodes, and those that have yet to report may carry the cluster's id.
  if (arrived < roster.nodes().size() && quiet < kExpectedGivenUp)
    return {.why = "some listed nodes have not reported"};
  return {.step = Founding::Step::kCreate};
}

}  // namespace tercet::control
