#pragma once

#include <map>

#include "control/view/outlook.h"

namespace tercet::control {

struct ShardTally {
  size_t serving = 0;
  size_t fully_copied = 0;               // With all the copies that the live machines allow.
  size_t moving = 0;                     // Between epochs, or with an owner that is replaying.
  size_t single_copy = 0;                // The deep files are whole on fewer than two live machines.
  size_t zone_exposed = 0;               // The loss of one named zone could stop them, or take their files.
  std::map<NodeId, size_t> catching_up;  // How many shards each node has yet to replay or copy.
};

ShardTally TallyShards(const Outlook& outlook);

}  // namespace tercet::control
