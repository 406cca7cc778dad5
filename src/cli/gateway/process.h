#pragma once

#include <optional>
#include <string>

#include "base/callback.h"
#include "gateway/options.h"
#include "posix/posix_runtime.h"

namespace tercet::cli {

struct GatewayProcessOptions {
  gateway::Options gateway;
  PosixRuntime::Options runtime;
  size_t most_clients = 0;
  std::string home;
  std::optional<Address> listen;
  std::optional<Address> advertise;
  std::string socket_path;  // Absolute, or empty.
  std::optional<unsigned> socket_mode;
  Duration stop_delay{};  // It serves as ever for this long after SIGTERM.
};

// Runs a gateway until it is stopped or another process has taken over. It calls `serving` once it accepts clients.
// If it fails before that, a gateway that it was to replace goes on.
Result<> RunGatewayProcess(const GatewayProcessOptions& options, Task serving);

}  // namespace tercet::cli
