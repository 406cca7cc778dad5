#pragma once

#include "base/units.h"

namespace tercet {

// The defaults are an owner's, and measure a rate to about a tenth.
struct StreamRule {
  uint64_t sample_writes = 128;  // A sample has at least this much of both.
  Duration sample_time = 16ms;
  double least_rate = 600;  // Below it, a write would seldom find company.
  double least_share_kept = 0.75;
};

// Tells a stream of writes that come on their own schedule, which lose nothing by waiting a few milliseconds for
// company, from clients that each wait for a reply, whom that would slow down in proportion.
//
// Their timing looks alike, so it tries waiting now and then, and goes on while the rate of arrivals holds up.
class StreamGauge {
 public:
  // `overlapped`: some of these writes arrived while earlier ones were under way. A lone client's never do.
  void OnWrites(Instant now, uint64_t writes, bool overlapped, const StreamRule& rule = {});
  bool streaming() const { return streaming_; }

 private:
  void Begin(Instant now, bool streaming);

  bool streaming_ = false;
  Instant began_;  // Of this sample.
  uint64_t writes_ = 0;
  uint64_t overlaps_ = 0;
  double eager_rate_ = 0;  // Writes a second, in the last samples in which none waited.
  uint32_t streamed_ = 0;  // Samples since then.
  uint32_t backoff_ = 0;   // Samples between two tries.
  uint32_t rested_ = 0;
};

}  // namespace tercet
