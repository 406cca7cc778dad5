#include "resp/connection/scan_pace.h"

#include <algorithm>

#include "store/counting.h"

namespace tercet::resp {
namespace {

// A user who has been idle may read ahead of the rate by this much time.
constexpr Duration kBurst = 100ms;
// Those that have yet to be paid for.
constexpr size_t kMostRunning = 4;
// But scans that wait for a shard which is down hold the next one up no longer than this.
constexpr Duration kLongestTurn = 250ms;
constexpr Duration kTick = 2ms;

}  // namespace

void ScanPace::Add(Scan scan) {
  waiting_.push_back(std::move(scan));
  AdvanceIn({});
}

void ScanPace::Repay() {
  const Instant now = runtime_.Now();
  const double repaid = rate_ * ((now - std::exchange(repaid_at_, now)) / 1.0s);
  debt_bytes_ = rate_ == 0 ? 0 : std::max<double>(debt_bytes_ - repaid, -rate_ * (kBurst / 1.0s));
}

void ScanPace::AdvanceIn(Duration delay) {
  if (waiting_.empty() || std::exchange(advancing_, true)) return;
  runtime_.After(delay, life_.Bind([this] { Advance(); }));
}

void ScanPace::Advance() {
  Repay();
  while (!waiting_.empty()) {
    const Result<> wanted = waiting_.front().check();
    const bool crowded = running_ >= kMostRunning && repaid_at_ - started_at_ < kLongestTurn;
    if (wanted && (debt_bytes_ > 0 || crowded)) break;
    Scan scan = std::move(waiting_.front());
    waiting_.pop_front();
    wanted ? Start(std::move(scan)) : scan.done(Fail(wanted.error()));
  }
  advancing_ = false;
  AdvanceIn(kTick);
}

void ScanPace::Start(Scan scan) {
  ++running_;
  started_at_ = repaid_at_;
  AnswerCallback done = life_.Bind([this, counts = scan.query.counts.has_value(),
                                    done = std::move(scan.done)](const Result<Answer>& answer) mutable {
    size_t bytes = 0;
    for (const Row& row : answer ? std::span<const Row>(answer->rows) : std::span<const Row>()) {
      bytes += counts ? KeyBytesIn(row) : row.key.size() + row.value.size();
    }
    Repay();
    debt_bytes_ += static_cast<double>(bytes);
    runtime_.Count("resp.paced_scan_bytes", bytes);
    --running_;
    AdvanceIn({});
    done(answer);
  });
  if (!scan.shard) return backend_.Gather(std::move(scan.query), std::move(done));
  scan.mode.unhurried = false;  // Waiting for a beat, so few at a time would fall far short of the rate.
  backend_.Read(*scan.shard, std::move(scan.query), scan.mode, std::move(done));
}

}  // namespace tercet::resp
