#include "resp/connection/slot_table_source.h"

#include "base/codec.h"
#include "base/hash.h"

namespace tercet::resp::link {
namespace {

SlotTable SlotTableOf(const ClusterMap& map, NodeId self) {
  // A node that has been removed keeps a map that is frozen.
  if (map.Find(self) == nullptr) return {};
  SlotTable slot_table{.cluster_id = map.cluster_id, .control = map.control};
  for (const auto& [id, node] : map.nodes) {
    if (node.role != Role::kMerge) slot_table.nodes.push_back({id, node.name, node.role, node.address, node.up});
  }
  for (const ShardEntry& entry : map.shards) {
    SlotTable::Shard& shard = slot_table.shards.emplace_back();
    if (entry.active) shard = {entry.active->epoch, entry.active->owner().node, entry.readers};
  }
  return slot_table;
}

}  // namespace

void SlotTableSource::Refresh() {
  if (const std::pair now(map_.version, map_.control); std::exchange(made_from_, now) == now) return;
  const SlotTable before = std::exchange(table_, SlotTableOf(map_, self_));
  ++edition_;
  changed_in_.resize(table_.shards.size());
  for (size_t shard = 0; shard < table_.shards.size(); ++shard) {
    if (shard >= before.shards.size() || table_.shards[shard] != before.shards[shard]) changed_in_[shard] = edition_;
  }
  encoded_ = Bytes(Encode(table_));
  digest_ = Hash(encoded_.view());
  nodes_digest_ = DigestOfNodes(table_);
}

SlotTableStep SlotTableSource::StepFrom(uint64_t edition, uint64_t nodes_digest) const {
  SlotTableStep step{.shard_count = table_.shards.size(), .control = table_.control};
  if (nodes_digest != nodes_digest_) step.nodes = table_.nodes;
  for (ShardId shard = 0; shard < table_.shards.size(); ++shard) {
    if (changed_in_[shard] > edition) step.changes.push_back({shard, table_.shards[shard]});
  }
  return step;
}

}  // namespace tercet::resp::link
