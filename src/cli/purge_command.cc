
#include "cli/cluster_flags.h"
#include "cli/commands.h"
#include "cli/flags/values.h"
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
          "interrupt it and run it again. The archive and snapshots are not changed. It exits with 1, and names the "
          "nodes, if set-aside/ or the folder of a removed node may still hold the data.",
  };
}

Command ConfirmErasedCommand() {
  const auto cluster = std::make_shared<ClusterFlags>();
  const auto word = std::make_shared<control::ConfirmErased>();
  const auto confirm = [word](AdminSession session) { return session.Insist(*word); };
  return {
      .name = "confirm-erased",
      .summary = "Tell the cluster that you have erased the folders of a node that was removed with its data.",
      .flags = cluster->With({{"NAME", Text(word->name, "TEXT"), "The node, as the purge names it.", kRequired}}),
      .run = [cluster, confirm] { return cluster->Open().and_then(confirm).map(PrintLine); },
      .takes_config = true,
      .footer = "Until then every purge fails. Nothing can check your word.",
  };
}

}  // namespace tercet::cli
