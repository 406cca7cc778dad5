#include "control/fake_node.h"

#include <algorithm>
#include <utility>

#include "cluster/purge.h"
#include "control/placement/cluster_model.h"

namespace tercet::test {

FakeNode::FakeNode(sim::World& world, Stage& stage, FakeDisk& disk, Process self)
    : world_(world), stage_(stage), disk_(disk), self_(self), reported_at_(world.Now()) {}

void FakeNode::See(ShardId shard, const ShardEntry& entry) {
  const bool active = entry.active && Contains(control::Everyone(*entry.active), self_);
  const bool proposed = entry.proposal && Contains(control::Everyone(entry.proposal->next), self_);
  if (const auto old = shards_.find(shard); old != shards_.end() && old->second.proposal != entry.proposal) {
    forced.erase(shard);
  }
  if (!active && !proposed) {
    shards_.erase(shard);
    return;
  }
  shards_[shard] = entry;
  if (!active) return;
  Placement& known = disk_.epochs[shard];
  if (known.epoch < entry.active->epoch) known = *entry.active;
  if (entry.active->owner() != self_) return;

  Placement& served = stage_.served[shard];
  stage_.forks += stage_.fresh_starts.erase(entry.active->epoch);
  if (served.epoch < entry.active->epoch) {
    if (!served.HasMember(self_) || served.owner() != self_)
      stage_.replayed_at[shard] = world_.Now() + stage_.replay_time;
    if (served.members != entry.active->members) stage_.log_copied_at[shard] = world_.Now() + stage_.log_copy_time;
    served = *entry.active;
  }
  for (const Process& holder : entry.active->Holders()) {
    if (stage_.files_at[shard].emplace(holder.node, world_.Now() + stage_.copy_time).second) ++stage_.copies;
  }
}

bool FakeNode::Serves(ShardId shard) const {
  const auto found = shards_.find(shard);
  return found != shards_.end() && found->second.active && found->second.active->owner() == self_;
}

NodeReport FakeNode::Report() {
  NodeReport report = base;
  const double elapsed = Seconds(world_.Now() - std::exchange(reported_at_, world_.Now()));
  report.shards_kept += shards_.size();
  for (const auto& [shard, entry] : shards_) {
    if (Serves(shard)) writes_[shard] += elapsed * static_cast<double>(stage_.writes_per_second[shard]);
    if (mute) continue;
    if (entry.proposal && entry.proposal->next.owner() == self_) {
      report.shards.push_back(Proposing(shard, entry));
    } else if (Serves(shard)) {
      report.shards.push_back(Serving(shard, *entry.active));
    } else {
      continue;
    }
    if (const auto lie = forced.find(shard); lie != forced.end()) report.shards.back().phase = lie->second;
  }
  for (const auto& [shard, writes] : writes_) report.load.writes += static_cast<uint64_t>(writes);
  return report;
}

ShardReport FakeNode::Serving(ShardId shard, const Placement& active) {
  ShardReport report{.shard = shard, .epoch = active.epoch, .phase = ShardPhase::kServing};
  report.log_copied = world_.Now() >= stage_.log_copied_at[shard];
  report.highest_epoch = highest_epoch;
  report.debt_bytes = stage_.log_bytes;
  report.replaying = world_.Now() < stage_.replayed_at[shard];
  report.writes = static_cast<uint64_t>(writes_[shard]);
  for (const Process& holder : active.Holders()) {
    if (stage_.files_at[shard][holder.node] > world_.Now() || stage_.dead.contains(holder.node)) continue;
    report.whole_holders.push_back(holder.node);
    if (active.HasBackup(holder)) report.readers.push_back(holder.node);
  }
  report.files_copied = report.whole_holders.size() == active.Holders().size();
  for (const Process& member : active.members) {
    if (member != self_ && stage_.lagging.contains(member.node)) report.lagging.push_back(member.node);
  }
  return report;
}

ShardReport FakeNode::Proposing(ShardId shard, const ShardEntry& entry) const {
  const Proposal& proposal = *entry.proposal;
  ShardReport report{.shard = shard, .epoch = proposal.next.epoch, .phase = ShardPhase::kOpened};
  report.highest_epoch = highest_epoch;
  if (!entry.active && stage_.served.contains(shard) && stage_.served[shard].epoch != report.epoch) {
    stage_.fresh_starts.insert(report.epoch);
  }
  const auto dead = [this](const Process& member) { return stage_.dead.contains(member.node); };
  if (proposal.next.epoch.number <= highest_epoch) {
    report.phase = ShardPhase::kOutbid;
  } else if (entry.active && std::ranges::count_if(entry.active->members, dead) > 1 &&
             proposal.waiver == Waiver::kNone) {
    report.phase = ShardPhase::kSealing;
    report.waiting_for = "seals from dead members";
  }
  return report;
}

std::vector<KnownEpoch> FakeNode::KnownEpochs() const {
  std::vector<KnownEpoch> known;
  known.reserve(disk_.epochs.size());
  for (const auto& [shard, placement] : disk_.epochs) known.push_back({shard, placement});
  return known;
}

std::vector<NodeId> FakeNode::Neighbours() const {
  std::set<NodeId> nodes;
  for (const auto& [shard, entry] : shards_) {
    const Placement& placement = entry.active ? *entry.active : entry.proposal->next;
    if (!Contains(control::Everyone(placement), self_)) continue;
    nodes.insert(placement.owner().node);
    for (const Process& other : control::Everyone(placement)) {
      if (placement.owner() == self_ || (placement.HasHolder(self_) && placement.HasHolder(other))) {
        nodes.insert(other.node);
      }
    }
  }
  nodes.erase(self_.node);
  return {nodes.begin(), nodes.end()};
}

LinkedNode::LinkedNode(Runtime& runtime, FakeNode& node, FakeDisk& disk, const NodeInfo& self,
                       std::vector<Address> controllers)
    : node_(node),
      disk_(disk),
      peers_(runtime, {.self = self.process, .secret = kSecret}),
      listener_(runtime.network()
                    .Listen(self.address, [this](std::unique_ptr<Stream> stream) { peers_.Accept(std::move(stream)); })
                    .value()),
      link_(runtime, peers_, {self, std::move(controllers), disk.cluster_id, disk.shard_count}, *this) {}

void LinkedNode::OnJoined(uint64_t cluster_id, uint32_t shard_count, Task stored) {
  peers_.Serve<EmptyNode>(
      [](const Process&, EmptyNode, Responder<EmptyNode> respond) { respond(EmptyNode::Reply{true}); });
  disk_.cluster_id = cluster_id;
  disk_.shard_count = shard_count;
  stored();
}

void LinkedNode::OnMapChanged(const std::vector<ShardId>& changed) {
  for (const ShardId shard : changed) node_.See(shard, link_.map().shards[shard]);
  if (!changed.empty()) link_.ReportSoon();
}

}  // namespace tercet::test
