#include "cli/local/child.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "posix/fd.h"
#include "posix/proc.h"
#include "posix/whole_file.h"

namespace tercet::cli {
namespace {

constexpr int kExitWaitMillis = 60'000;

std::string BirthOf(const ProcessStat& stat) {
  static const std::string boot = ReadWholeFile("/proc/sys/kernel/random/boot_id").value_or("");
  return fmt::format("{}/{}", boot.substr(0, boot.find('\n')), stat.start_ticks);
}

// A handle that stays with the process even if its pid is reused. Empty if the process has gone.
posix::Fd Open(const Child& child) {
  posix::Fd handle(static_cast<int>(syscall(SYS_pidfd_open, child.pid, 0)));
  const auto stat = ReadProcessStat(child.pid);
  return stat && BirthOf(*stat) == child.birth ? std::move(handle) : posix::Fd();
}

// etcd and etcdctl take ETCD_* and ETCDCTL_* as flags. They exit if one repeats a real flag, and the rest are meant for
// some other etcd.
std::vector<char*> Environment() {
  std::vector<char*> kept;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (!text.starts_with("ETCD_") && !text.starts_with("ETCDCTL_")) kept.push_back(*entry);
  }
  kept.push_back(nullptr);
  return kept;
}

Result<int> Start(const std::vector<std::string>& command, int output, short flags) {
  std::vector<char*> argv;
  argv.reserve(command.size() + 1);
  for (const std::string& word : command) argv.push_back(const_cast<char*>(word.c_str()));
  argv.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output, STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, flags | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  int pid = 0;
  const int error = posix_spawnp(&pid, argv[0], &actions, &attributes, argv.data(), Environment().data());
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  if (error != 0) return Fail(posix::SystemError(error, "can't run", command[0]));
  return pid;
}

}  // namespace

Result<Child> Child::Spawn(const std::vector<std::string>& command, const std::string& log_path) {
  const posix::Fd log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log) return posix::SystemFailure("can't write", log_path);
  return Start(command, log.get(), POSIX_SPAWN_SETSID).and_then([](int pid) {
    return ReadProcessStat(pid).map([pid](const ProcessStat& stat) { return Child{pid, BirthOf(stat)}; });
  });
}

bool Child::Exists() const { return static_cast<bool>(Open(*this)); }

bool Child::Running() const {
  const posix::Fd handle = Open(*this);
  if (!handle) return false;
  pollfd exited{.fd = handle.get(), .events = POLLIN};
  return poll(&exited, 1, IsDying(pid) ? kExitWaitMillis : 0) == 0;
}

void Child::Kill() const {
  if (const posix::Fd handle = Open(*this)) syscall(SYS_pidfd_send_signal, handle.get(), SIGKILL, nullptr, 0);
}

void Child::Terminate() const {
  constexpr int kLeaveWaitMillis = 6000;
  if (const posix::Fd handle = Open(*this)) {
    syscall(SYS_pidfd_send_signal, handle.get(), SIGTERM, nullptr, 0);
    pollfd exited{.fd = handle.get(), .events = POLLIN};
    poll(&exited, 1, kLeaveWaitMillis);
  }
  Kill();
}

Result<std::string> RunAndCapture(const std::vector<std::string>& command) {
  const posix::Fd output(memfd_create("output", MFD_CLOEXEC));
  const auto pid = Start(command, output.get(), 0);
  if (!pid) return Fail(pid.error());
  int status = 0;
  waitpid(*pid, &status, 0);
  auto text = ReadWholeFile(fmt::format("/proc/self/fd/{}", output.get()));
  if (text && status != 0) return Fail(Code::kIo, std::move(*text));
  return text;
}

}  // namespace tercet::cli
