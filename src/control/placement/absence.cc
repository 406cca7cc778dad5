#include "control/placement/absence.h"

#include <algorithm>

#include "cluster/copies.h"

namespace tercet::control {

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

}  // namespace tercet::control
