#include "control/placement/plan.h"

#include <algorithm>
#include <utility>

#include "control/placement/leveller.h"
#include "control/placement/repair.h"
#include "control/placement/staffing.h"
#include "control/placement/standbys.h"

namespace tercet::control {

bool AwaitsDrain(const ClusterModel& model, const Placement& placement) {
  return std::ranges::any_of(placement.members, [&model](const Process& member) {
    return model.Of(member.node).role == Role::kWrite && model.Of(member.node).draining;
  });
}

Plan::Plan(const ClusterModel& model, std::vector<Readiness> readiness, const std::vector<double>& weights)
    : version_(model.version()) {
  ClusterModel draft(model);
  const Brake none;
  Round round(draft, std::move(readiness), none, Round::Kind::kDraft);
  for (ShardId shard = 0; shard < draft.shard_count(); ++shard) {
    if (!draft.placement(shard) || !AwaitsDrain(draft, *draft.placement(shard))) continue;
    if (const std::optional<Placement> next = Repair(draft, shard)) round.Assume(shard, *next);
  }
  // An owner's standbys follow from its shards, so those come first.
  const auto settle = [&round](const auto& pass) {
    for (size_t before = SIZE_MAX; !round.full() && std::exchange(before, round.moves()) != round.moves();) pass();
  };
  bool owners_level = false;
  settle([&] { owners_level = Leveller(round, Role::kWrite, Duty::kOwner, weights).Level(); });
  if (owners_level && draft.one_standby()) {
    settle([&] { GatherStandbys(round); });
  } else if (owners_level) {
    settle([&] { Leveller(round, Role::kWrite, Duty::kMember, {}).Level(); });
  }
  for (const ShardId shard : round.moved()) {
    const std::vector<Process>& members = round.PlacementOf(shard).members;
    if (members != model.placement(shard)->members) goals_[shard] = members;
  }
}

std::optional<Placement> Plan::Step(const ClusterModel& model, ShardId shard) const {
  const auto goal = goals_.find(shard);
  if (goal == goals_.end() || version_ != model.version()) return std::nullopt;
  const Placement& present = model.placement(shard).value();
  Placement wanted = present;
  wanted.members = goal->second;
  const Worker& owner = model.Of(wanted.owner().node);
  std::optional<Placement> next = Staff(model, shard, wanted, owner);
  const bool worth_it = next && next->members != present.members && next->members.size() >= wanted.members.size();
  return worth_it && owner.presence == Presence::kUp ? next : std::nullopt;
}

}  // namespace tercet::control
