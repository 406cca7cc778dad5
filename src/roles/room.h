#pragma once

// When a disk counts as full. The rest of it is kept so that the cluster can drain, and delete its way out.

#include "base/settings.h"
#include "cluster/cluster_map.h"
#include "runtime/disk.h"

namespace tercet {

// The deep files on a node.
struct Holdings {
  uint64_t bytes = 0;
  uint32_t shards = 0;
};

// The most deep files that a merge node or a backup should hold, those that it has included. Zero if it may hold none.
uint64_t RoomForFiles(const DiskSpace& space, const Settings& settings, const Holdings& held);
bool IsFull(const DiskSpace& space, Role role, const Settings& settings, const Holdings& held);

// Whether full disks leave no merge node, or no second machine, to take new files.
bool NoRoomForFiles(const ClusterMap& map);

}  // namespace tercet
