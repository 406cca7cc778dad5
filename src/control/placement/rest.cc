#include "control/placement/rest.h"

#include <fmt/core.h>

#include <string_view>

#include "cluster/copies.h"

namespace tercet::control {
namespace {

bool IsOnlySecondZone(const Fleet& fleet, const Process& process, const std::vector<Process>& others) {
  return fleet.least_zones() > 1 && !SpanTwoZones(others) && !InZoneOf(others, process);
}

// For two copies of every shard, and in place of a merge node for one on the other merge nodes.
bool HasRoom(const Fleet& fleet, const Rest& rest, Role role) {
  size_t places = 0;
  size_t merger_places = 0;
  for (const Process& holder : rest.holders) {
    const Worker& node = fleet.Of(holder.node);
    places += fleet.RoomInShards(node);
    if (node.role == Role::kMerge) merger_places += fleet.RoomInShards(node);
  }
  return places >= 2 * fleet.shard_count() && (role != Role::kMerge || merger_places >= fleet.shard_count());
}

}  // namespace

Rest::Rest(const Fleet& fleet, NodeId removed) {
  for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) {
    for (const Worker* other : fleet.Alive(role)) {
      if (other->id() == removed || other->draining || !other->syncs()) continue;
      ++count[role];
      if (role != Role::kMerge) members.push_back(other->process);
      if (role != Role::kWrite) holders.push_back(other->process);
    }
  }
}

Result<> CheckRemoval(const Fleet& fleet, const NodeInfo& node) {
  Rest rest(fleet, node.process.node);
  const Role role = node.role;
  const auto refuse = [&](std::string_view why, std::string_view cure) {
    return Fail(Code::kInvalid, fmt::format("can't remove {}: {}. Start {} first", node.name, why, cure));
  };
  if (role == Role::kWrite && rest.count[role] == 0)
    return refuse("no write node would be up and able to work", "another write node");
  if (role == Role::kMerge && rest.count[role] == 0)
    return refuse("no merge node would be up and able to work", "another merge node");
  if (role != Role::kMerge && !SpanTwoMachines(rest.members)) {
    return refuse("writes could no longer reach two machines", "a write node or a backup on another machine");
  }
  if (role != Role::kWrite && !SpanTwoMachines(rest.holders)) {
    return refuse("the deep files would be on one machine only", "a backup or a merge node on another machine");
  }
  if (role != Role::kWrite && !HasRoom(fleet, rest, role)) {
    return refuse("the other disks have no room for its files",
                  role == Role::kMerge ? "another merge node" : "another backup");
  }
  const auto confines = [&](std::string_view what, std::string_view cure) {
    return Fail(Code::kInvalid, fmt::format("can't remove {}: {} would be in one zone only. Start {} in another zone "
                                            "first, or restart the controllers with --set least_zones=1",
                                            node.name, what, cure));
  };
  if (role != Role::kMerge && IsOnlySecondZone(fleet, node.process, rest.members)) {
    return confines("new writes", "a write node or a backup");
  }
  if (role != Role::kWrite && IsOnlySecondZone(fleet, node.process, rest.holders)) {
    return confines("the deep files", "a backup or a merge node");
  }
  return {};
}

}  // namespace tercet::control
