#include "shard/write/traffic.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace tercet {
namespace {

constexpr uint64_t kMostUntimedWrites = 256;

}  // namespace

// The small batches of one flush mostly commit together, so one reading of the clock serves several.
void Traffic::OnCommitted(uint64_t writes, Instant since, Runtime& runtime) {
  untimed_writes_ += writes;
  if (std::exchange(timed_since_, since) != since || untimed_writes_ >= kMostUntimedWrites) {
    const Duration took = std::max(runtime.Now() - since, Duration());
    bucket_ = std::min(static_cast<size_t>(4 * std::log2(1 + Seconds(took) * 1e6)), kBuckets - 1);
    untimed_writes_ = 0;
  }
  latencies_[bucket_] += writes;
}

void Traffic::EndPeriod(Duration length) {
  const uint64_t total = std::accumulate(latencies_.begin(), latencies_.end(), uint64_t{0});
  size_t bucket = 0;
  for (uint64_t seen = 0; seen < total - total / 100; ++bucket) seen += latencies_[bucket];
  p99_us_ = static_cast<uint64_t>(std::exp2(static_cast<double>(bucket) / 4) - 1);
  latencies_ = {};
  hot_tags_.EndPeriod(length);
}

void Traffic::Describe(NodeLoad& load) const {
  load.commit_p99_us = p99_us_;
  load.hot_tags = hot_tags_.hottest();
}

}  // namespace tercet
