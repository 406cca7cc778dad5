#include "control/placement/fleet.h"

#include <algorithm>

namespace tercet::control {
namespace {

constexpr size_t kFormerHoldersKept = 4;

}  // namespace

size_t Worker::HelpedBy(NodeId other) const {
  const auto found = helpers.find(other);
  return found == helpers.end() ? 0 : found->second;
}

bool Fleet::SetCondition(const Condition& condition) {
  Worker& worker = workers_[condition.process.node];
  if (static_cast<const Condition&>(worker) == condition) return false;
  if (worker.alive()) std::erase(alive_[static_cast<size_t>(worker.role)], &worker);
  static_cast<Condition&>(worker) = condition;
  if (worker.alive()) {
    auto& alive = alive_[static_cast<size_t>(worker.role)];
    alive.insert(std::ranges::lower_bound(alive, worker.id(), {}, &Worker::id), &worker);
  }
  ++version_;
  return true;
}

void Fleet::Forget(NodeId node) {
  SetCondition({.process = {.node = node}});
  if (std::ranges::all_of(Of(node).duties, [](const auto& shards) { return shards.empty(); })) workers_.erase(node);
}

void Fleet::Assign(ShardId shard, const Placement& placement) {
  Shard& state = shards_[shard];
  if (state.placement) {
    Count(shard, *state.placement, false);
    std::vector<NodeId>& former = state.former_holders;
    for (const Process& holder : state.placement->Holders()) former.push_back(holder.node);
    std::erase_if(former, [holders = placement.Holders()](NodeId node) { return Names(holders, node); });
    if (former.size() > kFormerHoldersKept) former.erase(former.begin(), former.end() - kFormerHoldersKept);
  }
  Count(shard, placement, true);
  state.placement = placement;
}

void Fleet::Count(ShardId shard, const Placement& placement, bool add) {
  auto& helpers = workers_[placement.owner().node].helpers;
  const auto count = [&](NodeId node, Duty duty) {
    std::set<ShardId>& shards = workers_[node].duties[static_cast<size_t>(duty)];
    if (add) {
      shards.insert(shard);
    } else {
      shards.erase(shard);
    }
    if (duty == Duty::kOwner) return;
    helpers[node] += add ? 1 : -1;
    if (helpers[node] == 0) helpers.erase(node);
  };
  for (const Process& member : placement.members) {
    count(member.node, member == placement.owner() ? Duty::kOwner : Duty::kMember);
  }
  for (const Process& merger : placement.mergers) count(merger.node, Duty::kMerger);
  for (const Process& backup : placement.backups) count(backup.node, Duty::kBackup);
}

const Worker& Fleet::Of(NodeId node) const {
  static const Worker kUnknown;
  const auto found = workers_.find(node);
  return found == workers_.end() ? kUnknown : found->second;
}

bool Fleet::Runs(const Process& process) const {
  const Worker& worker = Of(process.node);
  return worker.alive() && worker.process == process;
}

size_t Fleet::Quota(Role role, Duty duty) const {
  const size_t nodes = std::max<size_t>(Alive(role).size(), 1);
  const size_t places = shards_.size() * (duty == Duty::kBackup ? backup_copies_ : 1);
  return (places + nodes - 1) / nodes;
}

bool OnMachine(const std::vector<Process>& processes, MachineId machine) {
  return std::ranges::find(processes, machine, &Process::machine) != processes.end();
}

std::vector<Process> Everyone(const Placement& placement) {
  std::vector<Process> everyone = placement.Holders();
  everyone.insert(everyone.begin(), placement.members.begin(), placement.members.end());
  return everyone;
}

}  // namespace tercet::control
