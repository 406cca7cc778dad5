#include "control/prepare_image.h"

#include <fmt/core.h>

#include "cluster/copy_id.h"
#include "control/lease/lessor.h"
#include "control/state/cluster_memory.h"

namespace tercet::control {

Result<std::string> PrepareAsCopy(Disk& disk, const std::string& name) {
  auto cluster = LoadClusterMemory(disk);
  if (!cluster) return Fail(cluster.error());
  cluster->cluster_id = IdOfCopy(cluster->cluster_id, name);
  if (auto keepsake = LoadKeepsake(disk)) {
    keepsake->cluster_id = cluster->cluster_id;
    for (NodeInfo& node : keepsake->nodes) node.address = {};
    if (const Result<> saved = SaveKeepsake(disk, *keepsake); !saved) return Fail(saved.error());
  }
  return SaveClusterMemory(disk, *cluster).map([&cluster] {
    return fmt::format("This controller now belongs to cluster {:016x}. Start it on an empty etcd.",
                       cluster->cluster_id);
  });
}

}  // namespace tercet::control
