#pragma once

#include <memory>

#include "runtime/runtime.h"
#include "store/run.h"

namespace tercet {

// What a run's files take on disk, dead values included.
uint64_t DiskBytes(const RunInfo& run);

// How much of the value files may be overwritten or deleted values before they are written again.
enum class Waste : uint8_t { kHalf, kTenth };

bool HasWaste(const RunInfo& run, Waste waste);

// Adjacent runs that are worth merging to make `runs` fewer, or none. The oldest is never larger than the rest
// together, so a byte is merged again only as the data around it doubles. If there are none, sizes already grow
// geometrically.
Runs PickTier(std::span<const std::shared_ptr<const Run>> runs);

// One merge of a top's runs, in steps that let flushes pass. Destroying it abandons the merge.
class SmallMerge {
 public:
  using Done = Callback<Result<std::shared_ptr<const Run>>>;

  struct Options {
    WriteOptions write;
    Waste waste = Waste::kHalf;
    uint64_t log_segment_bytes = 0;
  };

  // `done` may destroy this.
  SmallMerge(Runtime& runtime, std::shared_ptr<FileStore> store, Runs inputs, const Options& options, Done done);

  const Runs& inputs() const { return inputs_; }

 private:
  void Step();

  Runtime& runtime_;
  const uint64_t log_segment_bytes_;
  Runs inputs_;
  std::shared_ptr<RunMerge> merge_;
  Done done_;
  Lifetime life_;
};

}  // namespace tercet
