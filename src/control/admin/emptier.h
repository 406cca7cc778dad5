#pragma once

#include <map>

#include "control/nodes/roster.h"

namespace tercet::control {

// The last step of a drain. The node's files still have the bytes of what it has given up, and no later purge will ask
// it, so it is told to replace them.
class Emptier {
 public:
  enum class State : uint8_t { kUnderWay, kEmpty, kUnable };

  Emptier(Runtime& runtime, Peers& peers) : runtime_(runtime), peers_(peers) {}

  // To be repeated while it is under way.
  State Advance(const Node& node);
  // The node has gone, or may have taken data again.
  void Forget(NodeId node) { attempts_.erase(node); }

 private:
  struct Attempt {
    uint64_t sweep = 0;
    Process process;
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

}  // namespace tercet::control
