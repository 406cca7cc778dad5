#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "control/placement/fleet.h"

namespace tercet::control {

enum class Readiness : uint8_t {
  kChanging,      // Between epochs, or its owner is replaying.
  kCopyingLog,    // Serving, while a member catches up or something is missing.
  kCopyingFiles,  // Only a holder is catching up, so its owner and standby can move.
  kSettled,
};

// Holds moves back from write nodes that are busy.
struct Brake {
  std::function<bool(NodeId)> holds = [](NodeId) { return false; };
  // Told of each move as it is made, which may make nodes busy.
  std::function<void(ShardId)> on_move = [](ShardId) {};
};

// Moves shards in `fleet` towards an even spread of each duty, and returns them. Each changes in one duty, and
// no node is given more than it can take in at once, so call it again as shards settle. Once it returns nothing with
// every shard settled, it does so until the fleet or the weights change.
//
// `weights` gives each shard's load on its owner, with a mean of about 1. Empty: all are alike.
std::vector<ShardId> Balance(Fleet& fleet, std::vector<Readiness> readiness, const std::vector<double>& weights,
                             const Brake& brake);

}  // namespace tercet::control
