#include "control/placement/balance.h"

#include <algorithm>
#include <utility>

#include "control/placement/leveller.h"
#include "control/placement/pick.h"
#include "control/placement/staffing.h"

namespace tercet::control {
namespace {

// No client waits for a better standby, but each change of one pauses a shard and copies its log. So one begins only
// while few shards are changing: one in this many, or the least number.
constexpr size_t kShardsForEachStandbyMove = 128;
constexpr size_t kLeastStandbyMoves = 4;

// Gives the duty of `from` to the node that suits it best, if that need not wait. Returns whether it did.
template <class Judge>
bool PassOn(Round& round, ShardId shard, Duty duty, const Worker& from, Judge judge) {
  const Vacancy vacancy{shard, from.role, duty, round.OwnerOf(shard).id()};
  const Worker* to = Pick(round.model(), vacancy, [&](const Worker& node) {
    return round.Allows({shard, duty, &from, &node}) ? judge(node) : Penalty();
  });
  const Move move{shard, duty, &from, to};
  return to != nullptr && round.HasIntake(*to, duty) && !round.Holds(move) && round.Make(move);
}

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
    if (!round.Ready(shard, Duty::kBackup) || FarApart(model, round.PlacementOf(shard))) continue;
    const Placement placement = round.PlacementOf(shard);
    for (const Process& backup : placement.backups) {
      const int before = Crowding(placement, backup, backup);
      const auto judge = [&](const Worker& node) {
        const int after = Crowding(placement, backup, node.process);
        return Allow(after < before, after);
      };
      if (before > 0 && PassOn(round, shard, Duty::kBackup, model.Of(backup.node), judge)) break;
    }
  }
}

// Gives shards another standby where one would take over too many of an owner's.
void SplitStandbys(Round& round) {
  const ClusterModel& model = round.model();
  for (ShardId shard = 0; shard < model.shard_count() && !round.full(); ++shard) {
    if (!round.Ready(shard, Duty::kMember)) continue;
    const Worker& owner = round.OwnerOf(shard);
    const Worker& standby = model.Of(round.PlacementOf(shard).members[1].node);
    if (standby.role == Role::kWrite && owner.BackedBy(standby.id()) > model.QuotaOfStandbys(owner).limit) {
      PassOn(round, shard, Duty::kMember, standby, [](const Worker&) { return Penalty(0); });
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

std::vector<ShardId> Balance(ClusterModel& model, std::vector<Readiness> readiness, const std::vector<double>& weights,
                             const Brake& brake) {
  Round round(model, std::move(readiness), brake);
  const bool owners_level = Level(round, Role::kWrite, Duty::kOwner, weights);
  Level(round, Role::kMerge, Duty::kMerger);
  Separate(round);
  Level(round, Role::kBackup, Duty::kBackup);
  // A new standby unsettles its shard for a while, which must not hold up a move of ownership.
  if (owners_level) {
    round.LimitUnderWay(std::max(kLeastStandbyMoves, model.shard_count() / kShardsForEachStandbyMove));
    SplitStandbys(round);
    Level(round, Role::kWrite, Duty::kMember);
  }
  return round.moved();
}

}  // namespace tercet::control
