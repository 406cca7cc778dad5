#include "control/state/records.h"

#include <fmt/core.h>

#include "cluster/map_step.h"

namespace tercet::control {
namespace {

bool IsSound(const ClusterRecord& record) { return record.cluster_id != 0 && IsShardCount(record.shard_count); }
bool IsSound(const OrderBook& /*record*/) { return true; }
bool IsSound(const NodeRecord& record) { return record.info.role <= Role::kBackup; }
bool IsSound(const ShardRecord& record) {
  return (!record.active || record.active->WellFormed()) && (!record.proposal || record.proposal->next.WellFormed()) &&
         (!record.active || !record.proposal || record.active->epoch < record.proposal->next.epoch);
}

template <class T>
Result<> Take(const Registry::Item& item, std::vector<T>& into) {
  return DecodeRecord<T>(item).and_then([&](T record) -> Result<> {
    if (!IsSound(record)) return Fail(Code::kCorrupt, fmt::format("etcd's key {} makes no sense: delete it", item.key));
    into.push_back(std::move(record));
    return {};
  });
}

}  // namespace

std::string ClusterKey() { return fmt::format("{}cluster", kStatePrefix); }
std::string OrdersKey() { return fmt::format("{}orders", kStatePrefix); }
std::string NodesPrefix() { return fmt::format("{}nodes/", kStatePrefix); }
std::string NodeKey(NodeId node) { return fmt::format("{}{:016x}", NodesPrefix(), static_cast<uint64_t>(node)); }
std::string ShardKey(ShardId shard) { return fmt::format("{}shards/{:05}", kStatePrefix, shard); }

Result<Records> ParseRecords(const std::vector<Registry::Item>& items) {
  Records records;
  std::vector<ClusterRecord> clusters;
  std::vector<OrderBook> books;
  for (const Registry::Item& item : items) {
    const std::string_view name = std::string_view(item.key).substr(kStatePrefix.size());
    Result<> taken;
    if (name == "cluster") {
      taken = Take(item, clusters);
    } else if (name == "orders") {
      taken = Take(item, books);
    } else if (name.starts_with("nodes/")) {
      taken = Take(item, records.nodes);
    } else if (name.starts_with("shards/")) {
      taken = Take(item, records.shards);
    }
    if (!taken) return Fail(taken.error());
  }
  if (!books.empty()) records.orders.Merge(books.front());
  if (!clusters.empty()) records.cluster = clusters.front();
  std::erase_if(records.shards, [&](const ShardRecord& record) {
    return !records.cluster || record.shard >= records.cluster->shard_count;
  });
  return records;
}

}  // namespace tercet::control
