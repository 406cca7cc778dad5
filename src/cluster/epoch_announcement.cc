#include "cluster/epoch_announcement.h"

#include <algorithm>

namespace tercet {

std::vector<KnownEpoch> ReadyToEnact(const ClusterMap& map, const std::vector<ShardReport>& reports) {
  std::vector<KnownEpoch> ready;
  for (const ShardReport& report : reports) {
    if (!report.needs_no_record) continue;
    const ShardEntry& entry = map.shards.at(report.shard);
    const std::optional<Proposal>& proposal = entry.proposal;
    if (entry.active && proposal && proposal->next.epoch == report.epoch && proposal->waiver == Waiver::kNone) {
      ready.push_back({report.shard, proposal->next});
    }
  }
  return ready;
}

std::vector<ShardId> Enact(const EpochAnnouncement& epoch_announcement, ClusterMap& map) {
  std::vector<ShardId> changed;
  for (const auto& [shard, next] : epoch_announcement.epochs) {
    if (shard >= map.shards.size() || !next.WellFormed()) continue;
    ShardEntry& entry = map.shards[shard];
    if (!entry.active || entry.active->epoch >= next.epoch) continue;
    std::erase_if(entry.readers, [&placement = next](NodeId node) { return !Names(placement.backups, node); });
    if (entry.proposal && entry.proposal->next.epoch <= next.epoch) entry.proposal.reset();
    entry.active = next;
    changed.push_back(shard);
  }
  if (changed.empty()) return changed;
  map.nodes.insert_or_assign(epoch_announcement.owner.process.node, epoch_announcement.owner);
  ++map.version;
  return changed;
}

}  // namespace tercet
