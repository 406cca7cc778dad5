#include "shard/write/beat_pacer.h"

#include <algorithm>
#include <cmath>

namespace tercet {
namespace {

constexpr Duration kLatencyBudget = 24ms;  // Just under the target for a write's p99.
// What a write may lose outside its beat and its commit: a gateway's round each way, and a lookup.
constexpr Duration kLeastWay = 2 * kFlushBeat;
// Every beat divides a period. The first period of each round has the short one.
constexpr Duration kPeriod = 96ms;
constexpr int64_t kPeriodsInRound = 32;
static_assert(kPeriod % BeatPacer::kLongest == 0ms && kPeriod % (2 * kFlushBeat) == 0ms);
constexpr uint64_t kLeastWritesInPeriod = 256;  // Fewer would not show a loss of a fifth.
constexpr double kLeastShareKept = 0.93;        // Less what chance explains.
constexpr int64_t kRoundsBetweenFailures = 4;

// It settles where one in `one_in` takes longer.
Duration NextEstimate(Duration estimate, Duration took, int one_in, Duration most) {
  const Duration rise = estimate / 16;
  return std::clamp<Duration>(estimate + (took > estimate ? rise : -rise / (one_in - 1)), 1ms, most);
}

}  // namespace

void BeatPacer::OnFlush(const Flush& flush) {
  const Duration time = flush.at - std::exchange(flushed_at_, flush.at);
  period_ = {period_.writes + flush.writes, period_.time + time};
  period_streamed_ |= flush.stream;
  if (flush.waited_long) trial_ = {trial_.writes + flush.writes, trial_.time + time};
  if (const int64_t number = flush.wall / kPeriod; number != period_number_ && period_.time > 0ms) EndPeriod(number);
}

void BeatPacer::EndPeriod(int64_t next) {
  const int64_t round = next / kPeriodsInRound;
  const double rate = period_.rate();
  if (round != period_number_ / kPeriodsInRound) {
    least_rate_ = 0;
  } else if (period_number_ % kPeriodsInRound != 0) {
    JudgeTrial();
  } else {
    // A load that began within this period has a higher rate than it shows.
    const bool measured = period_.writes >= kLeastWritesInPeriod && rate < 2 * rate_before_;
    const bool rests = round < next_trial_round_ && next_trial_round_ - round < kRoundsBetweenFailures;
    const double chance = 2 / std::sqrt(static_cast<double>(std::max(period_.writes, kLeastWritesInPeriod)));
    least_rate_ = period_streamed_ && measured && !rests ? rate * (kLeastShareKept - chance) : 0;
    trial_ = {};
  }
  rate_before_ = rate;
  period_ = {};
  period_streamed_ = false;
  period_number_ = next;
}

void BeatPacer::JudgeTrial() {
  if (least_rate_ == 0 || trial_.time < kPeriod / 2 || trial_.rate() >= least_rate_) return;
  least_rate_ = 0;
  // Failing at once is the mark of clients that wait. Later, the load has changed.
  if (trial_.time < 2 * kPeriod) next_trial_round_ = period_number_ / kPeriodsInRound + kRoundsBetweenFailures;
}

void BeatPacer::OnCommitted(Duration took) {
  commit_p90_ = NextEstimate(commit_p90_, took, 10, kLatencyBudget / 2);
  commit_p99_ = NextEstimate(commit_p99_, took, 100, kLatencyBudget);
}

// The whole wait must fit beside a slow commit and the way to the client, which has a link and queues much like a
// commit's. And half of it, which is what the usual write waits, must fit beside a rare stall and a quick way.
Duration BeatPacer::beat() const {
  if (least_rate_ == 0) return kFlushBeat;
  const Duration room = std::min(kLatencyBudget - commit_p90_ - std::max(commit_p90_, kLeastWay),
                                 2 * (kLatencyBudget - kFlushBeat - commit_p99_));
  return std::clamp(room / kFlushBeat * kFlushBeat, kFlushBeat, kLongest);
}

}  // namespace tercet
