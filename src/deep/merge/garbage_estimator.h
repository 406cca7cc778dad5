#pragma once

#include <map>

#include "runtime/runtime.h"
#include "store/run.h"

namespace tercet::deep {

// How much of each of a shard's runs newer runs have overwritten or deleted. It keeps a sample of each run's keys,
// drawn by their bytes, and looks those up in each run that arrives above. So a deletion counts as what it deletes.
// The sample of a small run is drawn anew each time, since thousands of shards may each have several.
class GarbageEstimator {
 public:
  // `on_update` runs when ShareOf may have new answers.
  GarbageEstimator(Runtime& runtime, Task on_update) : runtime_(runtime), on_update_(std::move(on_update)) {}

  // Catches up with `runs`, which are all of the shard's, on a worker. Does nothing while it is at that already.
  void Follow(const Runs& runs);
  // The share of the run's LiveBytes, as far as is known.
  double ShareOf(const RunInfo& run) const;
  uint64_t memory_bytes() const;

 private:
  struct Sample {
    size_t drawn = 0;
    size_t visible = 0;                   // Those of the keys that no newer run has,
    LogIndex checked = 0;                 // of the runs up to here.
    std::shared_ptr<const Strings> keys;  // The visible ones, if they are kept.
  };
  using Samples = std::map<FileId, Sample>;  // By table.

  // Blocks.
  static Samples Update(const Runs& runs, Samples old);

  Runtime& runtime_;
  Task on_update_;
  Samples samples_;
  bool working_ = false;
  Lifetime life_;
};

}  // namespace tercet::deep
