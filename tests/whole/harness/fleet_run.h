#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "base/units.h"

namespace tercet::whole {

struct FleetOptions {
  uint64_t seed = 1;
  uint32_t machines = 1000;  // Two fifths write, one fifth merges and two fifths back up.
  uint32_t nodes_per_machine = 4;
  uint32_t shards = 4096;
  uint32_t idle_seconds = 2;      // Before links and idle traffic are counted.
  uint32_t single_failures = 10;  // Machines that lose power one by one, each for a few seconds.
  uint32_t lost_at_once = 50;
  uint32_t replaced = 0;  // Nodes that are removed, five at a time, and made up for by new ones.
  std::function<void(const std::string&)> say = [](const std::string&) {};
};

struct PeerCount {
  double mean = 0;
  size_t most = 0;
};

class Cluster;
PeerCount CountLinks(const Cluster& cluster);

// Times are simulated.
struct FleetFigures {
  Duration until_healthy{};
  PeerCount peers;
  PeerCount links;  // Open connections to nodes and controllers.
  PeerCount peers_after_faults;
  PeerCount peers_after_replacements;
  double idle_frames = 0;  // For each node and second.
  uint64_t idle_etcd_writes = 0;
  Duration failover{};
  size_t shards_past_cover = 0;  // Those that lost two members at once.
  uint64_t acknowledged_writes = 0;
};

// Runs a large cluster under a checked workload: creation, idling, machines failing one by one, many lost at once,
// and nodes replaced.
// Fails on a wrong answer, if a shard that lost two members serves or gives no reason, or if any other does not serve.
Result<FleetFigures> RunFleet(const FleetOptions& options);

}  // namespace tercet::whole
