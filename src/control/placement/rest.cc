#include "control/placement/rest.h"

#include <fmt/core.h>

#include <algorithm>
#include <string_view>

#include "cluster/copies.h"

namespace tercet::control {
namespace {

// For any one of the others. They may differ in that while a machine's nodes are being given a new zone.
bool IsOnlySecondZone(const ClusterModel& model, const Process& process, const std::vector<Process>& others) {
  return model.least_zones() > 1 && std::ranges::any_of(others, [&](const Process& one) {
           const auto beside = [&one](const Process& other) { return SameZone(one, other); };
           return !beside(process) && std::ranges::all_of(others, beside);
         });
}

// How many copies of shards the holders have room for, if each machine or zone counts for one copy of each at most.
template <class Domain>
size_t RoomApart(const ClusterModel& model, const std::vector<Process>& holders, Domain domain) {
  std::map<uint64_t, size_t> room;
  for (const Process& holder : holders) room[domain(holder)] += model.RoomInShards(model.Of(holder.node));
  size_t places = 0;
  for (const auto& [key, shards] : room) places += std::min(shards, model.shard_count());
  return places;
}

uint64_t MachineKey(const Process& process) { return static_cast<uint64_t>(process.machine); }

// For every shard on two machines, and in place of a merge node for every shard on the other merge nodes.
bool HasRoom(const ClusterModel& model, Rest& rest, Role role) {
  return RoomApart(model, rest.holders, MachineKey) >= 2 * model.shard_count() &&
         (role != Role::kMerge || RoomApart(model, rest.of_role[role], MachineKey) >= model.shard_count());
}

// Whether the holders can't keep every shard in two zones, and the zone of `process` is one that lacks the room.
bool NeedsItsRoom(const ClusterModel& model, const Process& process, const std::vector<Process>& holders) {
  if (model.least_zones() < 2 || RoomApart(model, holders, ZoneKey) >= 2 * model.shard_count()) return false;
  std::vector<Process> beside = holders;
  std::erase_if(beside, [&process](const Process& other) { return !SameZone(other, process); });
  return RoomApart(model, beside, ZoneKey) < model.shard_count() && beside.size() < holders.size();
}

}  // namespace

Rest::Rest(const ClusterModel& model, NodeId removed) {
  for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) {
    for (const Worker* other : model.Alive(role)) {
      if (other->id() == removed || other->draining || !other->syncs()) continue;
      of_role[role].push_back(other->process);
      if (role != Role::kMerge) members.push_back(other->process);
      if (role != Role::kWrite) holders.push_back(other->process);
    }
  }
}

Result<> CheckRemoval(const ClusterModel& model, const NodeInfo& node) {
  Rest rest(model, node.process.node);
  const Role role = node.role;
  const auto refuse = [&](std::string_view why, std::string_view cure, std::string_view otherwise = "") {
    return Fail(Code::kInvalid, fmt::format("can't remove {}: {}. Start {} first{}. Nodes that `tercet status` shows "
                                            "as down, draining, full or failing do not count",
                                            node.name, why, cure, otherwise));
  };
  if (role == Role::kWrite && rest.of_role[role].empty())
    return refuse("no write node would be up and able to work", "another write node");
  if (role == Role::kMerge && rest.of_role[role].empty())
    return refuse("no merge node would be up and able to work", "another merge node");
  if (role != Role::kMerge && !SpanTwoMachines(rest.members)) {
    return refuse("writes could no longer reach two machines", "a write node or a backup on another machine");
  }
  if (role != Role::kWrite && !SpanTwoMachines(rest.holders)) {
    return refuse("the deep files would be on one machine only", "a backup or a merge node on another machine");
  }
  if (role != Role::kWrite && !HasRoom(model, rest, role)) {
    return refuse("the other disks have no room for its files",
                  role == Role::kMerge ? "another merge node" : "another backup");
  }
  const auto confines = [&](std::string_view what, std::string_view cure) {
    return refuse(fmt::format("{} would be in one zone only", what), cure,
                  ", or run `tercet config set least_zones=1`");
  };
  if (role != Role::kMerge && IsOnlySecondZone(model, node.process, rest.members)) {
    return confines("new writes", "a write node or a backup in another zone");
  }
  if (role != Role::kWrite && IsOnlySecondZone(model, node.process, rest.holders)) {
    return confines("the deep files", "a backup or a merge node in another zone");
  }
  if (role != Role::kWrite && NeedsItsRoom(model, node.process, rest.holders)) {
    return confines("deep files that have no room in a second zone", "another backup in its zone");
  }
  return {};
}

}  // namespace tercet::control
