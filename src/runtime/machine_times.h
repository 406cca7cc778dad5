#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace tercet {

// The CPU time of all the machine's cores since it booted.
struct MachineTimes {
  Duration worked{};
  Duration stolen{};  // A core had work, and the hypervisor ran something else.
};

// How much of the CPU time that the machine asked for between two readings, `elapsed` apart, it did not get.
// Each wake-up of an idle core counts as stolen for a moment, so a machine is taken to ask for two cores or more.
inline uint64_t StolenPercent(const MachineTimes& from, const MachineTimes& to, Duration elapsed) {
  const Duration stolen = std::max(to.stolen - from.stolen, Duration());
  const Duration asked = std::max({to.worked - from.worked + stolen, stolen, 2 * elapsed, Duration(1)});
  return static_cast<uint64_t>(100 * stolen / asked);
}

}  // namespace tercet
