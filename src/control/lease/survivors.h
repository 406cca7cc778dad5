#pragma once

#include <string>
#include <vector>

#include "cluster/messages.h"
#include "peer/peers.h"

namespace tercet::control {

// A write node that does not report to this leader, but answers when it is called.
struct Survivor {
  NodeInfo node;
  bool led_elsewhere = false;  // Another leader answers it, and so renews its lease.
};

// Calls each of `nodes` once. `term` is this leader's.
void FindSurvivors(Peers& peers, std::vector<NodeInfo> nodes, uint64_t term, Callback<std::vector<Survivor>> done);

}  // namespace tercet::control
