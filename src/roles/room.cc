#include "roles/room.h"

#include <algorithm>
#include <optional>

namespace tercet {
namespace {

constexpr uint64_t kMostFixedReserve = 2 * kGiB;

}  // namespace

uint64_t RoomForFiles(const DiskSpace& space, const Settings& settings, const Holdings& held) {
  const uint64_t all = held.bytes + space.free_bytes;
  const uint64_t usable = all - std::min({all, space.total_bytes / 8, kMostFixedReserve});
  // A deletion frees nothing until the writes before it have been handed over, and its shard has been merged.
  const uint64_t to_drain = 2 * settings.debt_limit_bytes + 2 * held.bytes / std::max(held.shards, 1U);
  return usable - std::min(usable / 5, to_drain);
}

bool IsFull(const DiskSpace& space, Role role, const Settings& settings, const Holdings& held) {
  if (role == Role::kWrite) return space.free_bytes < std::min(space.total_bytes / 16, kMostFixedReserve);
  return held.bytes >= RoomForFiles(space, settings, held);
}

bool NoRoomForFiles(const ClusterMap& map) {
  bool any_full = false;
  bool merger = false;
  bool two_machines = false;
  std::optional<MachineId> first;
  for (const auto& [id, node] : map.nodes) {
    if (node.role == Role::kWrite || !node.up) continue;
    any_full = any_full || node.ailment == Ailment::kFullDisk;
    if (node.ailment == Ailment::kFullDisk) continue;
    merger = merger || node.role == Role::kMerge;
    first = first.value_or(node.process.machine);
    two_machines = two_machines || first != node.process.machine;
  }
  return any_full && !(merger && two_machines);
}

}  // namespace tercet
