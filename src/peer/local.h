#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/version.h"
#include "peer/process.h"
#include "runtime/runtime.h"

namespace tercet::peer {

// Silence is counted in ticks of this process's loop, so a pause of its own never counts against a peer.
inline constexpr int64_t kTicksToSuspect = 8;

// This end of every link.
struct Local {
  Runtime& runtime;
  Process self;
  std::string secret;
  Duration tick;
  uint64_t cluster = 0;
  VersionRange versions = ThisBuild().versions;
  std::function<void()> on_earlier_release = [] {};
  // As in Peers.
  std::string admin_key;
  std::vector<std::string> admins;
  std::optional<std::vector<std::string>> clusters_admins;
  char desk = 0;
  bool crowded = false;  // It has lately dealt with more peers than it should keep links to.

  int64_t Ticks(Duration duration) const { return std::max<int64_t>(duration / tick, 1); }
  bool SameCluster(uint64_t other) const { return cluster == 0 || other == 0 || cluster == other; }
};

}  // namespace tercet::peer
