#include "cli/commands.h"
#include "cli/flags/command_line.h"

int main(int argc, char** argv) {
  using namespace tercet::cli;
  PrepareProcess();
  return RunCommandLine(
      {NodeCommand(),          ControlCommand(), GatewayCommand(), LocalCommand(),       CreateCommand(),
       StatusCommand(),        ConfigCommand(),  RemoveCommand(),  VerifyCommand(),      SalvageCommand(),
       PrepareImageCommand(),  UpgradeCommand(), ArchiveCommand(), SnapshotCommand(),    RestoreCommand(),
       PromoteCommand(),       DemoteCommand(),  FeedCommand(),    ConfirmTimeCommand(), ConfirmNodesCommand(),
       ExportCommand(),        ImportCommand(),  DeleteCommand(),  RollbackCommand(),    PurgeCommand(),
       ConfirmErasedCommand(), BenchCommand(),   ProbeCommand(),   CheckCommand()},
      {argv + 1, argv + argc});
}
