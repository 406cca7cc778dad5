#pragma once

// What nodes tell each other about the time. See cluster_clock.h.

#include <string_view>

#include "base/era.h"

namespace tercet {

struct ClockReading {
  UnixMs wall = 0;
  // The node's ClusterClock, for a node that has just started. Zero if it has none.
  UnixMs steady = 0;
  UnixMs shown = 0;
  bool agreed = false;
  uint32_t machines = 0;  // The node's MachineCount.
  UnixMs last_known = 0;  // The steady time that it last saved.
  bool resumed = false;
  bool provisional = false;
  uint32_t confirmations = 0;
  // How far its boot clock may have gained or lost, for all that it knows.
  uint64_t may_lead_ms = 0;
  uint64_t may_lag_ms = 0;
  bool counts_confirmations = false;  // Always set, for release 0.5.0.
  int64_t step_ms = 0;                // How far the last confirmation moved the steady time.
  bool confirmation_unsaved = false;
  bool voided = false;       // It is not settled, and knows of a time that had kept running and lacked a confirmation.
  bool awaits_sync = false;  // Its wall clock has no vote yet. See ClusterClock::WatchTimeDaemon.
  uint64_t unconfirmed_ms = 0;  // Since most machines agreed with its time.
  ClockEra era = 0;

  bool settled() const { return agreed && !resumed; }
};

struct AskWallClock {
  static constexpr std::string_view kName = "clock.ask";
  using Reply = ClockReading;
  // Always set. Otherwise release 0.5.0 withholds a time that goes on from before a stop.
  bool doubts_resumed = true;
};

// An operator says that the machines' clocks are right.
struct TrustWallClocks {
  static constexpr std::string_view kName = "clock.trust";
};

}  // namespace tercet
