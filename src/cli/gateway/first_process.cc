#include "cli/gateway/first_process.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "cli/gateway/home.h"
#include "posix/terminate_signal.h"

namespace tercet::cli {
namespace {

constexpr Duration kLookForSuccessorsEvery = 50ms;

unsigned signals_passed_on = 0;

}  // namespace

bool IsFirstProcess() { return getpid() == 1; }

void PassSignalOn(const std::string& home) {
  if (!IsFirstProcess()) return;
  ++signals_passed_on;
  for (const int pid : Home::Neighbours(home)) kill(pid, SIGTERM);
}

Result<> OutlastSuccessors(const std::string& home) {
  if (!IsFirstProcess() || Home::Neighbours(home).empty()) return {};
  // A listing may miss both the marker that comes during it, and the one that goes.
  for (int empty_listings = 0; empty_listings < 2;) {
    if (signals_passed_on < posix::TimesAskedToTerminate()) PassSignalOn(home);
    while (waitpid(-1, nullptr, WNOHANG) > 0) {
    }
    std::this_thread::sleep_for(kLookForSuccessorsEvery);
    empty_listings = Home::Neighbours(home).empty() ? empty_listings + 1 : 0;
  }
  if (Home::ShowsCrash(home)) return Fail(Code::kIo, "the process that took over did not stop in order");
  return {};
}

}  // namespace tercet::cli
