#include "cluster/map_step.h"

#include <algorithm>
#include <bit>
#include <map>
#include <numeric>
#include <utility>

#include "base/codec.h"

namespace tercet {
namespace {

// A node's ids are as a rule the hashes of its names. They travel as their difference from those, which takes no bytes.
// Doing this twice undoes it.
void FlipIds(NodeInfo& node) {
  node.process.node = NodeId{static_cast<uint64_t>(node.process.node) ^ static_cast<uint64_t>(NodeIdOf(node.name))};
  node.process.machine =
      MachineId{static_cast<uint64_t>(node.process.machine) ^ static_cast<uint64_t>(MachineIdOf(node.machine))};
}

class StepWriter {
 public:
  StepWriter(const ClusterMap& map, MapVersion version)
      : map_(map),
        step_{
            .version = version, .cluster_id = map.cluster_id, .shard_count = static_cast<uint32_t>(map.shards.size())} {
  }

  MapStep Write(const std::vector<NodeId>& nodes, const std::vector<ShardId>& shards) {
    for (const NodeId id : nodes) AddNode(id);
    for (const ShardId id : shards) AddShard(id);
    return std::move(step_);
  }

 private:
  void AddNode(NodeId id) {
    if (const NodeInfo* node = map_.Find(id)) {
      indexes_.emplace(node->process, step_.nodes.size());
      FlipIds(step_.nodes.emplace_back(*node));
    } else {
      step_.removed.push_back(id);
    }
  }

  void AddShard(ShardId id) {
    const ShardEntry& entry = map_.shards[id];
    MapStep::Shard shard{.id = id, .awaits_merger = entry.awaits_merger};
    if (entry.active) {
      shard.active = Index(*entry.active);
      const std::vector<Process>& backups = entry.active->backups;
      for (const NodeId reader : entry.readers) {
        const auto at = std::ranges::find(backups, reader, &Process::node);
        if (at != backups.end()) shard.readers.push_back(static_cast<uint32_t>(at - backups.begin()));
      }
    }
    if (entry.proposal) {
      shard.next = Index(entry.proposal->next);
      shard.await_owner = entry.proposal->await_owner;
      shard.waiver = entry.proposal->waiver;
      shard.unsettled = entry.proposal->unsettled;
      shard.assurance = entry.proposal->assurance;
      shard.reached = entry.proposal->reached;
    }
    step_.shards.push_back(std::move(shard));
  }

  MapStep::Indexed Index(const Placement& placement) {
    return {placement.epoch, Index(placement.members), Index(placement.backups), Index(placement.mergers)};
  }

  std::vector<uint32_t> Index(const std::vector<Process>& processes) {
    std::vector<uint32_t> indexes;
    for (const Process& process : processes) {
      const auto [at, added] = indexes_.emplace(process, step_.nodes.size() + step_.processes.size());
      if (added) step_.processes.push_back(process);
      indexes.push_back(at->second);
    }
    return indexes;
  }

  const ClusterMap& map_;
  MapStep step_;
  std::map<Process, uint32_t> indexes_;
};

bool AllBelow(const std::vector<uint32_t>& indexes, size_t limit) {
  return std::ranges::all_of(indexes, [limit](uint32_t index) { return index < limit; });
}

bool IsSound(const MapStep& step, const MapStep::Shard& shard) {
  const size_t limit = step.nodes.size() + step.processes.size();
  const auto sound = [limit](const std::optional<MapStep::Indexed>& placement) {
    return !placement || (!placement->members.empty() && AllBelow(placement->members, limit) &&
                          AllBelow(placement->backups, limit) && AllBelow(placement->mergers, limit));
  };
  return shard.id < step.shard_count && sound(shard.active) && sound(shard.next) &&
         AllBelow(shard.readers, shard.active ? shard.active->backups.size() : 0);
}

std::vector<Process> Resolve(const MapStep& step, const std::vector<uint32_t>& indexes) {
  std::vector<Process> processes;
  processes.reserve(indexes.size());
  for (const uint32_t i : indexes) {
    processes.push_back(i < step.nodes.size() ? step.nodes[i].process : step.processes[i - step.nodes.size()]);
  }
  return processes;
}

Placement Resolve(const MapStep& step, const MapStep::Indexed& indexed) {
  return {indexed.epoch, Resolve(step, indexed.members), Resolve(step, indexed.backups),
          Resolve(step, indexed.mergers)};
}

ShardEntry Resolve(const MapStep& step, const MapStep::Shard& shard) {
  ShardEntry entry{.awaits_merger = shard.awaits_merger};
  if (shard.active) {
    entry.active = Resolve(step, *shard.active);
    for (const uint32_t i : shard.readers) entry.readers.push_back(entry.active->backups[i].node);
  }
  if (shard.next)
    entry.proposal = Proposal{
        Resolve(step, *shard.next), shard.await_owner, shard.waiver, shard.unsettled, shard.assurance, shard.reached};
  return entry;
}

}  // namespace

bool IsShardCount(uint32_t count) { return std::has_single_bit(count) && count <= kSlotCount; }

MapStep MakeStep(const ClusterMap& map, MapVersion base, MapVersion version, const std::vector<NodeId>& nodes,
                 const std::vector<ShardId>& shards) {
  MapStep step = StepWriter(map, version).Write(nodes, shards);
  step.base = base;
  return step;
}

MapStep MakeWholeStep(const ClusterMap& map, MapVersion version) {
  std::vector<NodeId> nodes;
  nodes.reserve(map.nodes.size());
  for (const auto& [id, node] : map.nodes) nodes.push_back(id);
  std::vector<ShardId> shards(map.shards.size());
  std::iota(shards.begin(), shards.end(), 0);
  MapStep step = StepWriter(map, version).Write(nodes, shards);
  step.settings = map.settings;
  return step;
}

Result<MapStep> DecodeStep(const Bytes& bytes) {
  auto step = Decode<MapStep>(bytes);
  if (!step) return step;
  const bool sound = IsShardCount(step->shard_count) &&
                     std::ranges::all_of(step->nodes, [](const auto& node) { return node.role <= Role::kBackup; }) &&
                     std::ranges::all_of(step->shards, [&](const auto& shard) { return IsSound(*step, shard); });
  if (!sound) return Fail(Code::kCorrupt, "malformed cluster map");
  std::ranges::for_each(step->nodes, FlipIds);
  return step;
}

void ApplyStep(const MapStep& step, ClusterMap& map, std::vector<ShardId>& changed) {
  ++map.version;
  map.cluster_id = step.cluster_id;
  Merge(map.settings, step.settings);
  if (!step.base) map.nodes.clear();
  for (const NodeId id : step.removed) map.nodes.erase(id);
  for (const NodeInfo& node : step.nodes) map.nodes[node.process.node] = node;
  map.shards.resize(step.shard_count);
  for (const MapStep::Shard& shard : step.shards) {
    ShardEntry entry = Resolve(step, shard);
    if (entry == map.shards[shard.id]) continue;
    map.shards[shard.id] = std::move(entry);
    changed.push_back(shard.id);
  }
}

}  // namespace tercet
