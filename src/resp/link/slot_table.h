#pragma once

#include <string>
#include <vector>

#include "cluster/cluster_map.h"

namespace tercet::resp {

// What a gateway needs of the cluster map.
struct SlotTable {
  struct Node {
    NodeId id{};
    std::string name;
    Role role = Role::kWrite;
    Address address;
    bool up = false;
  };
  struct Shard {
    Epoch epoch;  // Zero while it has no owner.
    NodeId owner{};
    std::vector<NodeId> readers;
  };

  uint64_t cluster_id = 0;
  std::vector<Node> nodes;  // The write nodes and backups, in the order of their ids.
  std::vector<Shard> shards;
  ControlState control = ControlState::kOk;
};

}  // namespace tercet::resp
