
#include "cli/cluster_flags.h"
#include "cli/commands.h"
#include "control/admin/purger.h"

namespace tercet::cli {

Command PurgeCommand() {
  const auto cluster = std::make_shared<ClusterFlags>();
  const auto purge = [](AdminSession session) { return session.Follow(control::Purge{session.NewId()}); };
  return {
      .name = "purge",
      .summary = "Erase all that has been deleted, overwritten or has expired from the files of every node.",
      .flags = cluster->With({}),
      .run = [cluster, purge] { return cluster->Open().and_then(purge).map(PrintLines); },
      .takes_config = true,
      .footer =
          "It rewrites every table, and waits for nodes that are down. The cluster serves meanwhile. It is safe to "
          "interrupt it and run it again. The archive and snapshots are not changed.",
  };
}

}  // namespace tercet::cli
