#pragma once

#include <map>

#include "control/nodes/roster.h"
#include "control/status/status_input.h"

namespace tercet::control {

// The last step of a drain. The node's files still have the bytes of what it has given up, and no later purge will ask
// it, so it is told to replace them.
class Emptier {
 public:
  enum class State : uint8_t { kAwaitsArchive, kUnderWay, kEmpty, kUnable };

  Emptier(Runtime& runtime, Peers& peers) : runtime_(runtime), peers_(peers) {}

  // To be repeated while it is under way. It first waits until an archive that is `archive_lag` behind has the log that
  // the node may hold for it.
  State Advance(const Node& node, Duration archive_lag);
  // The node has gone, or may have taken data again.
  void Forget(NodeId node) { attempts_.erase(node); }

 private:
  struct Attempt {
    uint64_t sweep = 0;
    Process process;
    Instant drained_at;
    Instant began;
    Instant wanted_at;
    bool asking = false;
    bool empty = false;
    Lifetime life;
  };

  Runtime& runtime_;
  Peers& peers_;
  std::map<NodeId, Attempt> attempts_;
};

// Zero if the node keeps no log, or if no backup stays that could ship it.
Duration ArchiveLagFor(const StatusInput& status_input, const Node& node);

}  // namespace tercet::control
