#pragma once

#include <algorithm>
#include <mutex>
#include <vector>

#include "resp/link/slot_table.h"

namespace tercet::gateway {

// Where the nodes were when any thread last fetched the slot table. A thread with no client has no login with which to
// fetch one, and the nodes of the options may be gone by the time that clients move to it. Any thread may use it.
class NodeAddresses {
 public:
  void Note(const resp::SlotTable& slot_table) {
    const std::lock_guard lock(mutex_);
    if (slot_table.nodes.empty()) return;
    latest_.resize(slot_table.nodes.size());
    std::ranges::transform(slot_table.nodes, latest_.begin(), &resp::SlotTable::Node::address);
  }

  std::vector<Address> Latest() const {
    const std::lock_guard lock(mutex_);
    return latest_;
  }

 private:
  mutable std::mutex mutex_;
  std::vector<Address> latest_;
};

}  // namespace tercet::gateway
