#pragma once

#include <optional>
#include <string>
#include <vector>

#include "peer/process.h"

namespace tercet::control {

// What operators have ordered about nodes. etcd and every controller's folder have a copy, and any of them may be old
// or lost. So entries are numbered, and wherever two copies meet, the higher number stands.
struct OrderBook {
  struct Entry {
    NodeId node{};
    Incarnation run{};  // Zero for a drain, which outlasts the node's restarts.
    uint64_t number = 0;
    bool stands = false;
    std::string name;

    friend auto operator<=>(const Entry&, const Entry&) = default;
  };

  struct Page {
    std::vector<Entry> entries;  // Sorted, with one for each node and run.

    // Empty if it has no such entry.
    std::optional<bool> Stands(NodeId node, Incarnation run = {}) const;
    // The entry's number is raised above that of the one that it replaces.
    void Enter(Entry entry);
    void Merge(const Page& other);

    friend bool operator==(const Page&, const Page&) = default;
  };

  Page drains;
  Page unerased;  // Removed processes whose folders may hold data.
  // The `remove` commands of each drain, with their ids as the runs. They ask how far it is by repeating the order,
  // which must not begin it again.
  Page commands;

  void Merge(const OrderBook& other);

  friend bool operator==(const OrderBook&, const OrderBook&) = default;
};

}  // namespace tercet::control
