#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace tercet::cli {

// A background process that outlives the command that started it.
struct Child {
  int pid = 0;
  std::string birth;  // The boot and the tick at which it started, which no later user of its pid shares.

  // Starts `command`, found on PATH, in a session of its own, with its output appended to `log_path`.
  static Result<Child> Spawn(const std::vector<std::string>& command, const std::string& log_path);

  // Never waits, and may be true of a process that is exiting.
  bool Exists() const;
  // True if paused, too. If it has been killed, this waits until its ports and locks are free.
  bool Running() const;
  // Sends SIGKILL, unless the pid is no longer this process's.
  void Kill() const;
  // Sends SIGTERM, and gives it a few seconds to hand over its work before Kill.
  void Terminate() const;
};

// Runs `command` to its end, and returns what it printed. If it fails, that is the error's text.
Result<std::string> RunAndCapture(const std::vector<std::string>& command);

}  // namespace tercet::cli
