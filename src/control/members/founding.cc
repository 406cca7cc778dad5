#include "control/members/founding.h"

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
constexpr Duration kListedGivenUp = 15s;

}  // namespace

Founding DecideFounding(const Hearing& hearing, const Roster& roster, const ClusterModel& model) {
  const Duration quiet = hearing.quiet;
  std::map<std::pair<uint64_t, uint32_t>, size_t> votes;
  size_t arrived = 0;
  for (const auto& [id, node] : roster.nodes()) {
    if (model.Of(id).presence == Presence::kUp) ++arrived;
    if (node.cluster_id != 0 && IsShardCount(node.shard_count)) ++votes[{node.cluster_id, node.shard_count}];
  }
  for (const auto& [id, entry] : hearing.at_the_door) {
    if (IsShardCount(entry.shard_count)) ++votes[{entry.cluster_id, entry.shard_count}];
  }
  if (hearing.remembered) votes = {{{hearing.remembered->cluster_id, hearing.remembered->shard_count}, 1}};
  if (!votes.empty()) {
    // Running nodes get the time to report, and a stray from another cluster must not win by coming first.
    if (quiet < kArrivalsPaused) return {.why = "etcd is empty, and is about to be rebuilt from the nodes"};
    const auto [cluster_id, shard_count] =
        std::ranges::max_element(votes, {}, [](auto& vote) { return vote.second; })->first;
    return {.step = Founding::Step::kRebuild, .cluster_id = cluster_id, .shard_count = shard_count};
  }
  if (std::string why = WhyUnplaceable(model); !why.empty()) return {.why = std::move(why)};
  if (!hearing.order) {
    return {.why = "no cluster is known: start the nodes that have its data, or run `tercet create` for a new one"};
  }
  if (!hearing.exposure.empty()) return {.step = Founding::Step::kRefuse, .why = hearing.exposure};
  const uint32_t expected = hearing.order->nodes;
  if (arrived < expected) return {.why = fmt::format("{} of the {} expected nodes have arrived", arrived, expected)};
  if ((expected == 0 || hearing.succeeds) && quiet < kArrivalsPaused) return {.why = "nodes are still arriving"};
  // An etcd from just before the creation lists nodes, and those that have yet to report may carry the cluster's id.
  if (arrived < roster.nodes().size() && quiet < kListedGivenUp) return {.why = "some listed nodes have not reported"};
  return {.step = Founding::Step::kCreate};
}

}  // namespace tercet::control
