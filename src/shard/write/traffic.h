#pragma once

#include <array>
#include <string_view>

#include "base/units.h"
#include "cluster/hot_tags.h"
#include "runtime/runtime.h"

namespace tercet {

// Measures a write node's traffic for its reports: commit latency, and the tags that are written most.
class Traffic {
 public:
  void OnWrite(std::string_view key) {
    if (++writes_ % kSampleEvery == 0) hot_tags_.Sample(key, kSampleEvery);
  }
  void OnCommitted(uint64_t writes, Instant since, Runtime& runtime);
  // Closes the period that Describe speaks of.
  void EndPeriod(Duration length);
  void Describe(NodeLoad& load) const;

 private:
  static constexpr uint64_t kSampleEvery = 127;  // Prime, so that it does not beat with a client's pattern.
  static constexpr size_t kBuckets = 128;        // Four for each doubling of microseconds.

  uint64_t writes_ = 0;
  std::array<uint64_t, kBuckets> latencies_{};
  Instant timed_since_;  // Of the last batch that was timed.
  size_t bucket_ = 0;
  uint64_t untimed_writes_ = 0;
  HotTags hot_tags_{&HotTag::writes_per_second};
  uint64_t p99_us_ = 0;
};

}  // namespace tercet
