#include "cli/commands.h"
#include "cli/flags/command_line.h"

// With an arena for each thread, a process keeps the sum of their peaks: a third more than it ever uses at once.
extern "C" const char* malloc_conf;
const char* malloc_conf = "narenas:1";

int main(int argc, char** argv) {
  using namespace tercet::cli;
  PrepareProcess();
  return RunCommandLine({NodeCommand(), ControlCommand(), LocalCommand(), StatusCommand(), RemoveCommand(),
                         SalvageCommand(), BenchCommand(), ProbeCommand(), CheckCommand()},
                        {argv + 1, argv + argc});
}
