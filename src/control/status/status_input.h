#pragma once

#include <string>

#include "control/health/detector.h"
#include "control/health/slow_node_detector.h"
#include "control/lease/lease_watch.h"
#include "control/members/machines.h"
#include "control/nodes/control_watch.h"
#include "control/nodes/roster.h"
#include "control/shards/shards.h"
#include "control/status/archive_view.h"
#include "control/status/liveness_poll.h"

namespace tercet::control {

// All that a leader knows, for reading.
struct StatusInput {
  const Roster& roster;
  const Detector& detector;
  const SlowNodeDetector& slow_node_detector;
  const Machines& machines;
  const ControlWatch& watch;
  const ClusterModel& model;
  const Shards& shards;
  const LeaseWatch& leases;
  Instant now;
  uint64_t cluster_id = 0;
  uint32_t shard_count = 0;
  bool acting = false;         // The leader has heard enough to decide.
  bool map_congested = false;  // Nodes wait for the map, and moves for balance wait for them.
  bool balance_due = false;    // The balancer has yet to look at a change, or a move waits for its turn.
  std::string waiting_for;     // What keeps shards from being placed, in plain words, if anything does.
  Version version = 0;
  Version attainable_version = 0;      // By `tercet upgrade`.
  std::optional<ArchiveView> archive;  // While it is on.
  Absentees absentees;                 // If a liveness poll has just ended.
};

}  // namespace tercet::control
