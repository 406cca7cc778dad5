#pragma once

#include "base/units.h"
#include "runtime/schedule.h"

namespace tercet {

// Chooses how many beats a stream's writes wait for company. A flush's syncs, frames and records cost about the same
// however few writes they carry, so a node spends on waiting what the target for a write's latency leaves over.
//
// Two things must allow it:
//  - The latency budget. The wait, the commit and the way to the client and back must fit in it together.
//  - The clients. Those that keep a fixed number of requests in flight would be slowed in proportion. So each round
//    begins at the short beat, and goes on at a long one only while the rate of arrivals holds up. Rounds follow the
//    wall clock: a pipeline spans all owners, so one that waited then would hide from the others what waiting costs.
class BeatPacer {
 public:
  static constexpr Duration kLongest = 3 * kFlushBeat;

  struct Flush {
    Instant at;
    Duration wall{};
    uint64_t writes = 0;
    bool stream = false;       // Its writes lost nothing by waiting for a short beat.
    bool waited_long = false;  // They waited for a long one.
  };
  void OnFlush(const Flush& flush);
  // All of one flush has committed, so long after it.
  void OnCommitted(Duration took);

  // A multiple of kFlushBeat.
  Duration beat() const;

 private:
  struct Sample {
    double rate() const { return static_cast<double>(writes) / Seconds(time); }

    uint64_t writes = 0;
    Duration time{};
  };

  void EndPeriod(int64_t next);
  void JudgeTrial();

  Duration commit_p90_ = kFlushBeat;
  Duration commit_p99_ = 2 * kFlushBeat;
  Instant flushed_at_;
  int64_t period_number_ = 0;
  Sample period_;
  bool period_streamed_ = false;
  double rate_before_ = 0;  // In the period before.
  double least_rate_ = 0;   // That the long beats of this round must keep up. Zero if it has none.
  Sample trial_;            // Those beats.
  int64_t next_trial_round_ = 0;
};

}  // namespace tercet
