#pragma once

#include <algorithm>
#include <mutex>
#include <vector>

#include "resp/link/chart.h"

namespace tercet::gateway {

// Where the nodes were when any thread last fetched the chart. A thread with no client has no login with which to fetch
// one, and the nodes of the options may be gone by the time that clients move to it. Any thread may use it.
class NodeAddresses {
 public:
  void Note(const resp::Chart& chart) {
    const std::lock_guard lock(mutex_);
    if (chart.nodes.empty()) return;
    latest_.resize(chart.nodes.size());
    std::ranges::transform(chart.nodes, latest_.begin(), &resp::Chart::Node::address);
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
