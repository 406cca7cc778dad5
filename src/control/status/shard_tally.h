#pragma once

#include <map>

#include "control/status/status_input.h"

namespace tercet::control {

struct ShardTally {
  size_t serving = 0;       // They take writes, and can read all their keys.
  size_t reads_only = 0;    // They would, but for members' full disks, and take reads.
  size_t fully_copied = 0;  // They serve, on two machines at least and with all the copies that the live ones allow.
  size_t moving = 0;        // Between epochs, or with an owner that is replaying.
  size_t single_copy = 0;   // The log or the files are not known to be on two machines.
  size_t zones = 0;         // That the listed nodes name. With none, the next two are 0.
  size_t single_zone = 0;   // The log or the files are not known to be in two zones.
  size_t zone_exposed = 0;  // Those, and the ones that the loss of one zone could stop.
  std::map<NodeId, size_t> catching_up;  // How many shards each node has yet to replay or copy.
};

ShardTally TallyShards(const StatusInput& status_input);

}  // namespace tercet::control
