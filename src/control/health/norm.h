#pragma once

#include <vector>

#include "control/health/chart.h"

namespace tercet::control {

// What is usual for the nodes of one role.
struct Norm {
  Delays delays;
  Duration wait{};
  double busy = 0;
  uint64_t stolen_percent = 0;
  double requests = 0;
  double bytes = 0;
  double client_bytes = 0;
  size_t nodes = 0;
  size_t sound = 0;        // See Patient::sound.
  size_t trailing = 0;     // Those that have lost their votes for it.
  Instant files_tight_at;  // When files last moved, or no node had room for more.
};

// Brings the norm up to date. `elapsed` is the time since the last call.
void Survey(const std::vector<Patient>& patients, Duration elapsed, Instant now, Norm& norm);
// The same for one delay, of which each node has given a reading.
void UpdateUsual(Duration& usual, std::vector<Duration> readings, Duration elapsed);

}  // namespace tercet::control
