#include "cli/cluster_flags.h"
#include "cli/commands.h"
#include "control/admin/node_confirmer.h"

namespace tercet::cli {

Command ConfirmNodesCommand() {
  const auto cluster = std::make_shared<ClusterFlags>();
  return {
      .name = "confirm-nodes",
      .summary = "Tell controllers that have lost their folders that every node which still has its data is up.",
      .flags = cluster->With({}),
      .run = [cluster] { return cluster->Follow(control::ConfirmNodes{}); },
      .takes_config = true,
      .footer =
          "Compare the nodes in `tercet status` with your own list first. If one with later data is missing, older "
          "values and deleted keys may show again. It also makes nodes follow a leader that is not in their --control "
          "and has another etcd, so never run it on an unprepared copy.",
  };
}

}  // namespace tercet::cli
