#pragma once

// What it takes for a record or a file to be safe: two machines, and two zones where its keepers span two.

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "peer/process.h"

namespace tercet {

inline bool SpanTwoMachines(const std::vector<Process>& processes) {
  return std::ranges::any_of(processes, [&](const Process& other) { return other.machine != processes[0].machine; });
}

inline bool SpanTwoZones(const std::vector<Process>& processes) {
  return std::ranges::any_of(processes, [&](const Process& other) { return !SameZone(other, processes[0]); });
}

// Whether copies on `a` and `b`, two of `keepers`, are enough.
inline bool AreTwoCopies(const Process& a, const Process& b, const std::vector<Process>& keepers) {
  if (!SameZone(a, b)) return true;
  return a.machine != b.machine &&
         std::ranges::all_of(keepers, [&a](const Process& other) { return SameZone(a, other); });
}

// How far the log is safe, if `held(i)` is how far member i has synced it.
template <class Held>
LogIndex HeldTwice(const std::vector<Process>& members, Held held) {
  LogIndex safe = 0;
  for (size_t a = 1; a < members.size(); ++a) {
    for (size_t b = 0; b < a; ++b) {
      if (AreTwoCopies(members[a], members[b], members)) safe = std::max(safe, std::min(held(a), held(b)));
    }
  }
  return safe;
}

}  // namespace tercet
