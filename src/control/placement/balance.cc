#include "control/placement/balance.h"

#include <algorithm>
#include <utility>

#include "control/placement/leveller.h"
#include "control/placement/pick.h"

namespace tercet::control {
namespace {

// Gives the duty of `from` to the node that suits it best, if that need not wait.
template <class Test>
void PassOn(Round& round, ShardId shard, Duty duty, const Worker& from, Test test) {
  const Vacancy vacancy{shard, from.role, duty, round.OwnerOf(shard).id()};
  const Worker* to = Pick(round.fleet(), vacancy, [&](const Worker& node) {
    return Allow(test(node) && round.Allows({shard, duty, &from, &node}));
  });
  const Move move{shard, duty, &from, to};
  if (to != nullptr && round.HasIntake(*to, duty) && !round.Holds(move)) round.Make(move);
}

// Moves backups off their merger's machine, where another machine is free.
void Separate(Round& round) {
  for (ShardId shard = 0; shard < round.fleet().shard_count() && !round.full(); ++shard) {
    if (!round.Ready(shard, Duty::kBackup)) continue;
    const Placement& placement = round.PlacementOf(shard);
    if (placement.mergers.empty()) continue;
    const MachineId machine = placement.mergers.front().machine;
    const auto crowded = std::ranges::find(placement.backups, machine, &Process::machine);
    if (crowded == placement.backups.end()) continue;
    PassOn(round, shard, Duty::kBackup, round.fleet().Of(crowded->node),
           [machine](const Worker& node) { return node.process.machine != machine; });
  }
}

// Gives shards another standby where one would take over more than half of an owner's.
void SplitStandbys(Round& round) {
  const Fleet& fleet = round.fleet();
  for (ShardId shard = 0; shard < fleet.shard_count() && !round.full(); ++shard) {
    if (!round.Ready(shard, Duty::kMember)) continue;
    const Worker& owner = round.OwnerOf(shard);
    const Worker& standby = fleet.Of(round.PlacementOf(shard).members[1].node);
    if (standby.role == Role::kWrite && owner.BackedBy(standby.id()) > owner.standby_limit()) {
      PassOn(round, shard, Duty::kMember, standby, [](const Worker&) { return true; });
    }
  }
}

// Returns whether the duty is level.
bool Level(Round& round, Role role, Duty duty, const std::vector<double>& weights = {}) {
  Leveller leveller(round, role, duty, weights);
  const size_t before = round.moved().size();
  if (!leveller.Level() || round.moved().size() > before) return false;
  leveller.Gather();
  return round.moved().size() == before;
}

}  // namespace

std::vector<ShardId> Balance(Fleet& fleet, std::vector<Readiness> readiness, const std::vector<double>& weights,
                             const Brake& brake) {
  Round round(fleet, std::move(readiness), brake);
  const bool owners_level = Level(round, Role::kWrite, Duty::kOwner, weights);
  Level(round, Role::kMerge, Duty::kMerger);
  Separate(round);
  Level(round, Role::kBackup, Duty::kBackup);
  // A new standby unsettles its shard for a while, which must not hold up a move of ownership.
  if (owners_level) {
    SplitStandbys(round);
    Level(round, Role::kWrite, Duty::kMember);
  }
  return round.moved();
}

}  // namespace tercet::control
