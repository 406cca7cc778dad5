#pragma once

#include <cstdint>

#include "cluster/health_fault.h"

namespace tercet::control {

// What a later leader needs of a LoadShare. All zero for a full one.
struct KeptShare {
  uint32_t steps_down = 0;
  uint32_t failed_at_level = 0;
  uint32_t patience_seconds = 0;
  bool climbed = false;

  friend bool operator==(const KeptShare&, const KeptShare&) = default;
};

// What a later leader needs of a ReliefTrial. All zero if it restrains nothing.
struct KeptTrial {
  uint64_t goal_us = 0;        // While it goes on.
  uint32_t quiet_seconds = 0;  // That are left, once it has failed.

  friend bool operator==(const KeptTrial&, const KeptTrial&) = default;
};

// How much less than its peers a process gets, and why.
struct Ration {
  HealthFault health_fault = HealthFault::kNone;
  KeptShare duties;
  KeptShare files;
  KeptTrial trial;  // If this is the node that was relieved last.

  friend bool operator==(const Ration&, const Ration&) = default;
};

}  // namespace tercet::control
