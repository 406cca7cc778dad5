#include "control/placement/balance.h"

#include <algorithm>
#include <utility>

#include "control/placement/leveller.h"
#include "control/placement/staffing.h"

namespace tercet::control {
namespace {

// Whether the holders are on distinct machines, and in as many zones as there are.
bool FarApart(const ClusterModel& model, const Placement& placement) {
  std::vector<Process> holders = placement.backups;
  if (!placement.mergers.empty()) holders.push_back(placement.mergers.front());
  return OnDistinctMachines(holders) && CountZones(holders) >= std::min(holders.size(), model.zone_count());
}

// Moves backups out of the zones and off the machines of the other holders, where there is a better place.
void Separate(Round& round) {
  const ClusterModel& model = round.model();
  for (ShardId shard = 0; shard < model.shard_count() && !round.full(); ++shard) {
    const bool ready = round.Ready(shard, Duty::kBackup) || round.WaitsOnlyForStandIn(shard);
    if (!ready || FarApart(model, round.PlacementOf(shard))) continue;
    const Placement placement = round.PlacementOf(shard);
    for (const Process& backup : placement.backups) {
      const int before = Crowding(placement, backup, backup);
      const auto judge = [&](const Worker& node) {
        const int after = Crowding(placement, backup, node.process);
        return Allow(after < before, after);
      };
      if (before > 0 && round.PassOn(shard, Duty::kBackup, model.Of(backup.node), judge)) break;
    }
  }
}

// Takes the plan's steps that change an owner, or the others. Returns whether the brake held none of them back.
bool Follow(Round& round, Plan& plan, bool owners) {
  const ClusterModel& model = round.model();
  bool all = true;
  for (auto goal = plan.goals().begin(); goal != plan.goals().end();) {
    const ShardId shard = goal->first;
    const Worker& heir = model.Of((goal++)->second.front().node);
    if (!round.Ready(shard, Duty::kOwner) || (&heir != &round.OwnerOf(shard)) != owners) continue;
    if (round.Holds(round.OwnerOf(shard)) || round.Holds(heir)) {
      all = false;
      continue;
    }
    if (const std::optional<Placement> next = plan.Step(model, shard)) round.Assume(shard, *next);
    plan.Drop(shard);
  }
  return all;
}

}  // namespace

std::vector<ShardId> Balance(ClusterModel& model, Plan& plan, std::vector<Readiness> readiness, const Brake& brake) {
  Round round(model, std::move(readiness), brake);
  for (ShardId shard = 0; shard < model.shard_count(); ++shard) {
    if (round.Ready(shard, Duty::kOwner)) model.NoteArrived(shard);
  }
  const bool owners_done = Follow(round, plan, true);
  Leveller(round, Role::kMerge, Duty::kMerger, {}).Level();
  Separate(round);
  Leveller(round, Role::kBackup, Duty::kBackup, {}).Level();
  // No client waits for a better standby, so it gets what is left of the budget.
  if (owners_done) Follow(round, plan, false);
  return {round.moved().begin(), round.moved().end()};
}

std::vector<ShardId> Balance(ClusterModel& model, std::vector<Readiness> readiness,
                             const std::vector<double>& weights) {
  Plan plan(model, readiness, weights);
  return Balance(model, plan, std::move(readiness), Brake());
}

}  // namespace tercet::control
