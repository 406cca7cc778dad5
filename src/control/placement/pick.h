#pragma once

#include <algorithm>
#include <optional>
#include <tuple>

#include "control/placement/band.h"
#include "control/placement/succession.h"
#include "control/placement/ties.h"

namespace tercet::control {

// How ill a node suits a place, or nothing if it must not have it.
using Penalty = std::optional<int>;

struct Vacancy {
  ShardId shard = 0;
  Role role = Role::kWrite;
  Duty duty = Duty::kOwner;
  NodeId owner{};
};

// The best node that is up for a vacancy, or null. After the least penalty, it prefers a node in good order, one that
// may still have the files or that the rules of succession favour, one that is below its share, keeps copies spread and
// has the fewest new peers to gain, and then the least loaded for its capacity.
template <class Judge>
const Worker* Pick(const ClusterModel& model, const Vacancy& vacancy, Judge judge) {
  const std::vector<const Worker*>& nodes = model.Alive(vacancy.role);
  const Worker& owner = model.Of(vacancy.owner);
  double capacities = 0;
  for (const Worker* node : nodes) capacities += model.Capacity(*node, vacancy.duty);
  const auto places = static_cast<double>(model.Quota(vacancy.role, vacancy.duty) * nodes.size());
  const auto& placement = model.placement(vacancy.shard);
  Partners partners = placement ? PartnersOf(*placement, vacancy.duty) : Partners();
  if (vacancy.duty != Duty::kOwner && placement) partners.front() = vacancy.owner;
  const bool standby = vacancy.role == Role::kWrite && vacancy.duty == Duty::kMember;
  const bool heir = vacancy.duty == Duty::kOwner && placement;
  // Ties go to the next node after the owner, so that owners form a ring and not a crowd.
  const size_t start = std::ranges::upper_bound(nodes, vacancy.owner, {}, &Worker::id) - nodes.begin();

  const Worker* best = nullptr;
  std::tuple<int, size_t, bool, Claim, bool, int, double, double> best_rank;
  for (size_t i = start; i < start + nodes.size(); ++i) {
    const Worker& node = *nodes[i < nodes.size() ? i : i - nodes.size()];
    const Penalty penalty = node.presence == Presence::kUp ? Penalty(judge(node)) : std::nullopt;
    if (!penalty) continue;
    const auto load = static_cast<double>(node.shards(vacancy.duty).size());
    const double capacity = model.Capacity(node, vacancy.duty);
    const bool unfit = capacity == 0 || (HoldsFiles(vacancy.duty) && !model.HasSpaceNow(node, vacancy.shard));
    const size_t trouble = node.unreachable.size() + (node.shaky ? 1 : 0) + (unfit ? 2 : 0);
    const bool has_files = HoldsFiles(vacancy.duty) && model.OnceHeld(vacancy.shard, node.id());
    const Claim claim = standby ? ClaimToStandBy(model, owner, node) : heir ? ClaimToInherit(model, node) : Claim();
    const bool overlaps = vacancy.duty == Duty::kBackup && placement && model.Overlaps(node, placement->backups);
    const bool full =
        unfit || load >= BandAround(places * capacity / capacities, vacancy.role, vacancy.duty, nodes.size()).high;
    const int misfit = full ? 0 : heir ? MisfitAsHeir(model, *placement, node) : static_cast<int>(overlaps);
    const std::tuple rank(*penalty, trouble, !has_files, claim, full, misfit,
                          full ? 0 : TieCost(node, vacancy.duty, partners), Pressure(load + 1, capacity));
    if (best == nullptr || rank < best_rank) {
      best = &node;
      best_rank = rank;
    }
  }
  return best;
}

inline Penalty Allow(bool allowed, int penalty = 0) { return allowed ? Penalty(penalty) : std::nullopt; }

}  // namespace tercet::control
