#pragma once

#include <array>

#include "base/units.h"
#include "cluster/report.h"

namespace tercet::control {

// What a node's reports say of how it copes with its load, whatever its peers' say.
enum class Symptom : uint8_t {
  kInDebt,
  kHoldingHandOffs,
  kMergesBusy,
  kStaleBackup,
  // Latencies.
  kSlowCommits,
  kBusyLoop,
  kSlowSyncs,
  kSlowRoundTrips,
};

bool Shows(const NodeReport& report, Symptom symptom);

// The symptoms that last. A node at its limit shows one in spells, and the gaps between them do not end it.
class Symptoms {
 public:
  // `report` is how the node has been for the last `elapsed`.
  void Note(const NodeReport& report, Duration elapsed);
  bool Has(Symptom symptom) const { return latches_[static_cast<size_t>(symptom)].on; }

 private:
  struct Latch {
    Duration evidence{};
    bool on = false;
  };

  // Whether commits have been fast for some seconds, at under half the load at which they were slow.
  bool LoadHasGone(const NodeReport& report, Duration elapsed);

  uint64_t requests_ = 0;  // The node's count, in its last report.
  double slow_rate_ = 0;   // Requests a second, while commits were last slow.
  Duration fast_for_{};
  double fast_requests_ = 0;  // In that time.
  std::array<Latch, static_cast<size_t>(Symptom::kSlowRoundTrips) + 1> latches_;
};

}  // namespace tercet::control
