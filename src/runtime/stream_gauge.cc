#include "runtime/stream_gauge.h"

#include <algorithm>
#include <cmath>

namespace tercet {
namespace {

constexpr double kWeightOfSlowerSample = 0.25;
constexpr uint32_t kSamplesPerTry = 64;
constexpr uint32_t kLongestBackoff = 256;

}  // namespace

void StreamGauge::OnWrites(Instant now, uint64_t writes, bool overlapped, const StreamRule& rule) {
  writes_ += writes;
  overlaps_ += overlapped ? 1 : 0;
  if (now - began_ < rule.sample_time) return;
  const double seconds = std::chrono::duration<double>(now - began_).count();
  const bool whole = writes_ >= rule.sample_writes;
  if (!streaming_) {
    if (!whole) return;
    const double rate = static_cast<double>(writes_) / seconds;
    // Beside one sample that a slow sync has drawn out, clients that wait would seem to lose nothing.
    eager_rate_ = streamed_ > 0 ? rate : std::max(rate, std::lerp(eager_rate_, rate, kWeightOfSlowerSample));
    streamed_ = 0;
    return Begin(now, overlaps_ > 0 && rate >= rule.least_rate && rested_++ >= backoff_);
  }
  if (static_cast<double>(std::max(writes_, rule.sample_writes)) < rule.least_share_kept * eager_rate_ * seconds) {
    // Failing at once is the mark of clients that wait. Later it is chance, or the load has changed.
    backoff_ = streamed_ == 0 ? std::min(4 * backoff_ + 1, kLongestBackoff) : 0;
    rested_ = 0;
    return Begin(now, false);
  }
  if (whole) Begin(now, ++streamed_ < kSamplesPerTry);
}

void StreamGauge::Begin(Instant now, bool streaming) {
  streaming_ = streaming;
  began_ = now;
  writes_ = overlaps_ = 0;
}

}  // namespace tercet
