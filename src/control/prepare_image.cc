#include "control/prepare_image.h"

#include <fmt/core.h>

#include "cluster/copy_id.h"
#include "control/lease/lease_granter.h"
#include "control/state/cluster_memory.h"

namespace tercet::control {

Result<std::string> PrepareAsCopy(Disk& disk, const std::string& name) {
  auto cluster = LoadClusterMemory(disk);
  if (!cluster) return Fail(cluster.error());
  cluster->cluster_id = IdOfCopy(cluster->cluster_id, name);
  if (auto controller_state = LoadControllerState(disk)) {
    controller_state->cluster_id = cluster->cluster_id;
    for (NodeInfo& node : controller_state->nodes) node.address = {};
    if (const Result<> saved = SaveControllerState(disk, *controller_state); !saved) return Fail(saved.error());
  }
  return SaveClusterMemory(disk, *cluster).map([&cluster] {
    return fmt::format("This controller now belongs to cluster {:016x}. Start it on an empty etcd.",
                       cluster->cluster_id);
  });
}

}  // namespace tercet::control
