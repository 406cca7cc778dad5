#pragma once

#include <optional>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace tercet::whole {

struct RunOptions {
  // Empty: the seed picks some of Nemesis::FaultNames, and perhaps "chaos", which switches on the Chaos sites.
  std::optional<std::vector<std::string>> faults;
  Duration length = 8s;  // Of the time with faults.
  // Empty: for every third seed.
  std::optional<bool> through_gateways;
  // Chaos sites that always fire, for paths that need several at once.
  std::vector<std::string> forced;
  // Five to seven write nodes, so that each has one standby, and its heirs are no members.
  bool wide = false;
};

struct RunResult {
  std::string failure;  // One line, and empty if the run passed.
  std::string details;
  Counters counters;
  uint64_t trace_hash = 0;
};

// Runs a cluster of a random shape under load and faults. Then heals it, demands that it becomes healthy and serves,
// reads everything back, and checks the history.
RunResult RunWithFaults(uint64_t seed, const RunOptions& options = {});

}  // namespace tercet::whole
