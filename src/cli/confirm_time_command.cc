#include "cli/cluster_flags.h"
#include "cli/commands.h"
#include "control/admin/time_confirmer.h"

namespace tercet::cli {

Command ConfirmTimeCommand() {
  const auto cluster = std::make_shared<ClusterFlags>();
  return {
      .name = "confirm-time",
      .summary = "Tell the cluster that its machines' clocks are right, after a long stop or a step of the clocks.",
      .flags = cluster->With({}),
      .run = [cluster] { return cluster->Follow(control::ConfirmTime{}); },
      .takes_config = true,
      .footer =
          "Check `date` on the machines first. Every key whose deadline has passed by their clocks then expires, "
          "and can't be brought back.",
  };
}

}  // namespace tercet::cli
