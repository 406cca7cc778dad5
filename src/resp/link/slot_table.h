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
    friend bool operator==(const Shard&, const Shard&) = default;

    Epoch epoch;  // Zero while it has no owner.
    NodeId owner{};
    std::vector<NodeId> readers;
  };

  uint64_t cluster_id = 0;
  std::vector<Node> nodes;  // The write nodes and backups, in the order of their ids.
  std::vector<Shard> shards;
  ControlState control = ControlState::kOk;
};

// What has changed in a node's slot table since it last told the same link of it.
struct SlotTableStep {
  struct Change {
    ShardId shard = 0;
    SlotTable::Shard entry;
  };

  uint64_t shard_count = 0;
  std::vector<Change> changes;
  std::vector<SlotTable::Node> nodes;  // All of them, or none if the gateway has the same.
  ControlState control = ControlState::kOk;
};

uint64_t DigestOfNodes(const SlotTable& table);

}  // namespace tercet::resp
