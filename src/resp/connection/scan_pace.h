#pragma once

#include <deque>
#include <optional>

#include "api/backend.h"
#include "runtime/runtime.h"

namespace tercet::resp {

// Holds one user's scans at a node to a rate. What a scan reads is known only afterwards, so it is the next ones that
// wait, in the order in which they came.
class ScanPace {
 public:
  struct Scan {
    std::optional<ShardId> shard;  // None: all of them.
    Query query;
    ReadMode mode;
    Function<Result<>()> check;  // If this fails, so does the scan, unread and with no wait for the rate.
    AnswerCallback done;
  };

  ScanPace(Runtime& runtime, Backend& backend) : runtime_(runtime), backend_(backend) {}

  // Zero: no limit.
  void set_rate(uint64_t bytes_per_second) { rate_ = static_cast<double>(bytes_per_second); }
  void Add(Scan scan);

 private:
  void Repay();
  void AdvanceIn(Duration delay);
  void Advance();
  void Start(Scan scan);

  Runtime& runtime_;
  Backend& backend_;
  double rate_ = 0;
  double debt_bytes_ = 0;
  Instant repaid_at_;
  std::deque<Scan> waiting_;
  size_t running_ = 0;
  Instant started_at_;
  bool advancing_ = false;
  Lifetime life_;
};

}  // namespace tercet::resp
