#include "control/placement/absence.h"

#include <algorithm>

#include "cluster/copies.h"

namespace tercet::control {
namespace {

bool WillBringFiles(const ClusterModel& model, ShardId shard, const Worker& node) {
  if (node.draining) return false;
  // A new leader has only the owner's word for what an absent node keeps.
  if (!node.alive() || node.unheard)
    return model.WasWhole(shard, node.id()) || Contains(model.unreleased(shard), node.id());
  const bool left_whole = model.WasWhole(shard, node.id()) && model.OnceHeld(shard, node.id());
  return node.just_back && node.staying() && (left_whole || model.KeptWhileAway(shard, node.id()));
}

bool CanDoWithoutWholeMerger(const ClusterModel& model, ShardId shard) {
  const std::optional<Placement>& placement = model.placement(shard);
  return placement && !placement->mergers.empty() && !model.IsWhole(shard, placement->mergers.front()) &&
         CanWaitFor(model, shard, *placement, placement->mergers.front().node);
}

}  // namespace

bool CanWaitFor(const ClusterModel& model, ShardId shard, const Placement& placement, NodeId absent) {
  const std::vector<Process> holders = placement.Holders();
  std::vector<Process> others = holders;
  std::erase_if(others, [absent](const Process& holder) { return holder.node == absent; });
  const auto sound = [&](const Process& holder) {
    const Worker& node = model.Of(holder.node);
    const auto reaches = [&node](const Process& other) { return node.Reaches(other.node); };
    return node.staying() && node.file_capacity > 0 && reaches(placement.owner()) &&
           std::ranges::all_of(others, reaches) && !model.Lacks(shard, holder);
  };
  const auto wants_release = [&model](NodeId id) { return model.Of(id).draining || model.Of(id).disk_full; };
  return (SpanTwoZones(holders) ? SpanTwoZones(others) : SpanTwoMachines(others)) &&
         std::ranges::all_of(others, sound) && std::ranges::none_of(model.unreleased(shard), wants_release);
}

const Worker* AwaitedMerger(const ClusterModel& model, ShardId shard) {
  const Worker* awaited = nullptr;
  for (const std::vector<NodeId>* ids : {&model.unreleased(shard), &model.former_holders(shard)}) {
    for (const NodeId id : *ids) {
      const Worker& node = model.Of(id);
      if (node.presence == Presence::kGone) continue;
      if (node.role == Role::kBackup && !node.alive()) return nullptr;  // This is the shard's second failure.
      const bool placed = node.shards(Duty::kMerger).contains(shard);
      if (node.role == Role::kMerge && !placed && WillBringFiles(model, shard, node)) awaited = &node;
    }
  }
  return awaited != nullptr && CanDoWithoutWholeMerger(model, shard) ? awaited : nullptr;
}

bool IsAwaitedMerger(const ClusterModel& model, NodeId node) {
  for (ShardId shard = 0; shard < model.shard_count(); ++shard) {
    if (AwaitedMerger(model, shard) == &model.Of(node)) return true;
  }
  return false;
}

bool MayStillAwaitMerger(const ClusterModel& model, ShardId shard) {
  return !model.HeardOfFiles(shard) && CanDoWithoutWholeMerger(model, shard);
}

}  // namespace tercet::control
