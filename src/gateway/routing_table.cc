#include "gateway/routing_table.h"

#include <algorithm>
#include <bit>

#include "base/codec.h"
#include "base/hash.h"

namespace tercet::gateway {
namespace {

using resp::SlotTable;

// By then every node in touch has heard of an epoch.
constexpr Duration kSettled = 3s;
constexpr Duration kBackupsShunned = 250ms;
constexpr Duration kLongestDifference = 500ms;

const SlotTable::Node* FindIn(const SlotTable& slot_table, NodeId node) {
  const auto found = std::ranges::lower_bound(slot_table.nodes, node, {}, &SlotTable::Node::id);
  return found != slot_table.nodes.end() && found->id == node ? &*found : nullptr;
}

}  // namespace

const SlotTable::Node* RoutingTable::Find(NodeId node) const { return FindIn(slot_table_, node); }

void RoutingTable::ShunBackups(ShardId shard, Instant now) { notes_[shard].shunned_until = now + kBackupsShunned; }

void RoutingTable::Learn(SlotTable slot_table, uint64_t digest, NodeId source, Instant now) {
  Merge(std::move(slot_table), digest, source, now, /*behind=*/false);
}

void RoutingTable::Merge(SlotTable slot_table, uint64_t digest, NodeId source, Instant now, bool behind) {
  if (!std::has_single_bit(slot_table.shards.size()) || slot_table.shards.size() > kSlotCount) return;
  std::ranges::sort(slot_table.nodes, {}, &SlotTable::Node::id);
  if (slot_table.shards.size() != shard_count()) {
    slot_table_ = {.cluster_id = slot_table.cluster_id,
                   .shards = std::vector<SlotTable::Shard>(slot_table.shards.size())};
    notes_.assign(shard_count(), {});
  }
  for (ShardId shard = 0; shard < shard_count(); ++shard) {
    SlotTable::Shard& known = slot_table_.shards[shard];
    SlotTable::Shard& told = slot_table.shards[shard];
    if (told.epoch.number <= known.epoch.number && told.epoch != known.epoch) {
      // The map goes backward only with etcd. That shows when the owner itself knows of no such epoch, or is gone.
      const SlotTable::Node* owner = FindIn(slot_table, known.owner);
      const bool disowned = source == known.owner || owner == nullptr || !owner->up;
      if (!disowned || slot_table.control == ControlState::kDown || now - notes_[shard].learned < kSettled) {
        behind = true;
        continue;
      }
    }
    if (told.epoch != known.epoch) notes_[shard].learned = now;
    known = std::move(told);
  }
  digest_ = behind ? 0 : digest;
  if (!behind && (slot_table.control != ControlState::kDown || slot_table_.control == ControlState::kDown))
    slot_table_.nodes.clear();
  slot_table_.control = slot_table.control;
  std::erase_if(slot_table.nodes, [this](const SlotTable::Node& node) { return Find(node.id) != nullptr; });
  std::ranges::move(slot_table.nodes, std::back_inserter(slot_table_.nodes));
  std::ranges::sort(slot_table_.nodes, {}, &SlotTable::Node::id);
  nodes_digest_ = DigestOfNodes(slot_table_);
  differs_since_ = behind ? std::optional(differs_since_.value_or(now)) : std::nullopt;
}

void RoutingTable::Learn(resp::SlotTableStep step, uint64_t digest, NodeId source, Instant now) {
  if (step.shard_count != shard_count()) {
    differs_since_ = differs_since_.value_or(now);
    return;
  }
  SlotTable told = slot_table_;
  told.control = step.control;
  if (!step.nodes.empty()) told.nodes = std::move(step.nodes);
  for (auto& [shard, entry] : step.changes) {
    if (shard < shard_count()) told.shards[shard] = std::move(entry);
  }
  // If that is not the node's own table, the node may lack news of the shards that it has left out.
  const bool behind = Hash(Encode(told)) != digest;
  Merge(std::move(told), digest, source, now, behind);
}

std::optional<uint64_t> RoutingTable::NodesKnown(Instant now) const {
  if (shard_count() == 0 || (differs_since_ && now - *differs_since_ >= kLongestDifference)) return std::nullopt;
  return nodes_digest_;
}

}  // namespace tercet::gateway
