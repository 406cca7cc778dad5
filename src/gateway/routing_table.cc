#include "gateway/routing_table.h"

#include <algorithm>
#include <bit>

namespace tercet::gateway {
namespace {

using resp::Chart;

// By then every node in touch has heard of an epoch.
constexpr Duration kSettled = 3s;
constexpr Duration kBackupsShunned = 250ms;

const Chart::Node* FindIn(const Chart& chart, NodeId node) {
  const auto found = std::ranges::lower_bound(chart.nodes, node, {}, &Chart::Node::id);
  return found != chart.nodes.end() && found->id == node ? &*found : nullptr;
}

}  // namespace

const Chart::Node* RoutingTable::Find(NodeId node) const { return FindIn(chart_, node); }

void RoutingTable::ShunBackups(ShardId shard, Instant now) { notes_[shard].shunned_until = now + kBackupsShunned; }

void RoutingTable::Learn(Chart chart, uint64_t digest, NodeId source, Instant now) {
  if (!std::has_single_bit(chart.shards.size()) || chart.shards.size() > kSlotCount) return;
  std::ranges::sort(chart.nodes, {}, &Chart::Node::id);
  if (chart.shards.size() != shard_count()) {
    chart_ = {.cluster_id = chart.cluster_id, .shards = std::vector<Chart::Shard>(chart.shards.size())};
    notes_.assign(shard_count(), {});
  }
  bool behind = false;
  for (ShardId shard = 0; shard < shard_count(); ++shard) {
    Chart::Shard& known = chart_.shards[shard];
    Chart::Shard& told = chart.shards[shard];
    if (told.epoch.number <= known.epoch.number && told.epoch != known.epoch) {
      // The map goes backward only with etcd. That shows when the owner itself knows of no such epoch, or is gone.
      const Chart::Node* owner = FindIn(chart, known.owner);
      const bool disowned = source == known.owner || owner == nullptr || !owner->up;
      if (!disowned || chart.control == ControlState::kDown || now - notes_[shard].learned < kSettled) {
        behind = true;
        continue;
      }
    }
    if (told.epoch != known.epoch) notes_[shard].learned = now;
    known = std::move(told);
  }
  digest_ = behind ? 0 : digest;
  if (!behind && (chart.control != ControlState::kDown || chart_.control == ControlState::kDown)) chart_.nodes.clear();
  chart_.control = chart.control;
  std::erase_if(chart.nodes, [this](const Chart::Node& node) { return Find(node.id) != nullptr; });
  std::ranges::move(chart.nodes, std::back_inserter(chart_.nodes));
  std::ranges::sort(chart_.nodes, {}, &Chart::Node::id);
}

}  // namespace tercet::gateway
