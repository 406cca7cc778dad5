#pragma once

#include "whole/harness/cluster.h"

namespace tercet::whole {

// Stalls one process or disk after another, each for less than it takes to be suspected.
class BusyMachine {
 public:
  explicit BusyMachine(Cluster& cluster) : cluster_(cluster) { Stall(); }

 private:
  void Stall() {
    sim::World& world = cluster_.world();
    const std::vector<std::string> names = cluster_.Nodes();
    sim::Host& host = cluster_.host(world.random().OneIn(8) ? "control-1" : world.random().Pick(names));
    const Duration length = world.random().Between(0ms, 250ms);
    if (world.random().OneIn(2)) {
      host.Pause(true);
    } else {
      host.drive().faults().delay = length / 4;
    }
    world.After(length, [&host] {
      host.Pause(false);
      host.drive().faults().delay = {};
    });
    world.After(length + 20ms, life_.Bind([this] { Stall(); }));
  }

  Cluster& cluster_;
  Lifetime life_;
};

}  // namespace tercet::whole
