#pragma once

#include <cstdint>

#include "cluster/ailment.h"

namespace tercet::control {

// What a later leader needs of a LoadShare. All zero for a full one.
struct KeptShare {
  uint32_t steps_down = 0;
  uint32_t failed_at_level = 0;
  uint32_t patience_seconds = 0;
  bool climbed = false;

  friend bool operator==(const KeptShare&, const KeptShare&) = default;
};

// How much less than its peers a process gets, and why.
struct Ration {
  Ailment ailment = Ailment::kNone;
  KeptShare duties;
  KeptShare files;

  friend bool operator==(const Ration&, const Ration&) = default;
};

}  // namespace tercet::control
