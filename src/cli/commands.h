#pragma once

#include "cli/flags/command.h"

namespace tercet::cli {

Command NodeCommand();
Command ControlCommand();
Command GatewayCommand();
Command LocalCommand();
Command CreateCommand();
Command StatusCommand();
Command ConfigCommand();
Command RemoveCommand();
Command PrepareImageCommand();
Command SalvageCommand();
Command UpgradeCommand();
Command ConfirmTimeCommand();
Command ConfirmErasedCommand();
Command ConfirmNodesCommand();
Command PurgeCommand();
Command VerifyCommand();
Command ExportCommand();
Command ImportCommand();
Command DeleteCommand();
Command RollbackCommand();
Command ArchiveCommand();
Command SnapshotCommand();
Command RestoreCommand();
Command PromoteCommand();
Command DemoteCommand();
Command FeedCommand();
Command BenchCommand();
Command ProbeCommand();
Command CheckCommand();

}  // namespace tercet::cli
