#include "control/placement/succession.h"

#include <algorithm>

#include "control/placement/band.h"
#include "control/placement/staffing.h"

namespace tercet::control {
namespace {

constexpr size_t kSpreadStandbys = 8;
// An heir takes a fifth of the survivors' share at once. With four or more of them, that adds a quarter at most.
// With fewer it takes half, so that standbys can take all.
constexpr size_t kPartsOfAShare = 5;

size_t DivideUp(size_t count, size_t parts) { return (count + parts - 1) / parts; }

// The one that has most of the owner's shards, of those that stay. Null if there is none.
const Worker* MainStandby(const ClusterModel& model, const Worker& owner) {
  const Worker* main = nullptr;
  uint32_t most = 0;
  for (const auto& [id, shards] : owner.standbys) {
    if (shards <= most || model.Of(id).role != Role::kWrite || !model.Of(id).staying()) continue;
    main = &model.Of(id);
    most = shards;
  }
  return main;
}

// How many of an owner's shards each standby has when they are spread.
size_t ShareOfAStandby(const ClusterModel& model, const Worker& owner) {
  const size_t others = std::max<size_t>(model.Alive(Role::kWrite).size(), 2) - 1;
  return DivideUp(owner.shards(Duty::kOwner).size(), std::min(others, kSpreadStandbys));
}

size_t MostArriving(const ClusterModel& model) {
  const size_t share = model.Quota(Role::kWrite, Duty::kOwner);
  return model.Alive(Role::kWrite).size() < kFewWriters ? DivideUp(share, 2)
                                                        : std::max<size_t>(share / kPartsOfAShare, 1);
}

Claim BeyondAllowance(size_t shards, size_t allowance, const Worker& node) {
  return {std::max(Pressure(static_cast<double>(shards + 1), node.capacity), static_cast<double>(allowance)), 0};
}

}  // namespace

size_t StandbysOfAnOwner(const ClusterModel& model) { return model.one_standby() ? 1 : kSpreadStandbys; }

Claim ClaimToStandBy(const ClusterModel& model, const Worker& owner, const Worker& node) {
  const uint32_t backed = owner.BackedBy(node.id());
  if (!model.one_standby()) return BeyondAllowance(backed, ShareOfAStandby(model, owner), node);
  double owners = owner.capacity;
  for (const auto& [id, shards] : node.log_ties) {
    const Worker& peer = model.Of(id);
    if (peer.staying() && MainStandby(model, peer) == &node) owners += peer.capacity;
  }
  return {-static_cast<double>(backed), Pressure(owners, node.capacity)};
}

bool KeepsStandbysSpread(const ClusterModel& model, const Worker& owner, const Worker& from, const Worker& to) {
  const size_t backed = owner.BackedBy(to.id());
  return backed < ShareOfAStandby(model, owner) ||
         Pressure(static_cast<double>(backed + 1), to.capacity) < Pressure(owner.BackedBy(from.id()), from.capacity);
}

Claim ClaimToInherit(const ClusterModel& model, const Worker& node) {
  return BeyondAllowance(node.arriving, MostArriving(model), node);
}

bool InheritsAsStandby(const ClusterModel& model, const Worker& standby) {
  return !model.one_standby() && standby.arriving < MostArriving(model);
}

int MisfitAsHeir(const ClusterModel& model, const Placement& placement, const Worker& node) {
  const Process& heir = node.process;
  // The owner's machine may be what has failed.
  if (heir.machine == placement.owner().machine) return 4;
  const auto ousted = [&](const Process& member) {
    return member != placement.owner() && member.node != heir.node && SameZone(member, heir);
  };
  const Worker* standby = MainStandby(model, node);
  const bool needs_another = standby != nullptr && DisplacesVoter(placement, heir, standby->process);
  return (needs_another ? 2 : 0) + (std::ranges::any_of(placement.members, ousted) ? 1 : 0);
}

}  // namespace tercet::control
