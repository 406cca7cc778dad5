#pragma once

#include <optional>

#include "roles/common/role.h"
#include "roles/write/admission.h"

namespace tercet {

// All that limits a write node's writes. Each is counted here from its arrival to its commit: first as waiting, if it
// waits, and then as uncommitted. It is checked and charged at one moment, as it enters its shard's open batch.
class Budget {
 public:
  explicit Budget(const NodeContext& node) : node_(node), admission_(node.settings.debt_limit_bytes) {}

  // Whether more writes may wait.
  bool accepting() const { return waiting_bytes_ < kMostWaitingBytes; }
  void BeginWait(uint64_t bytes) { waiting_bytes_ += bytes; }
  void EndWait(uint64_t bytes) { waiting_bytes_ -= bytes; }

  // Whether a write may enter the log now. Deleting is how users make room, so it goes on a little past the limits.
  bool Admits(bool only_deletes = false) const {
    if (uncommitted_bytes_ >= kMostUncommittedBytes || saturated_ || node_.closing) return false;
    return (admission_.open() && !node_.out_of_room()) || (only_deletes && deletes_room_ > 0);
  }
  void Take(uint64_t bytes) {
    admission_.Take(bytes);
    deletes_room_ -= static_cast<int64_t>(bytes);
    uncommitted_bytes_ += bytes;
  }
  // They have committed, or their epoch has ended.
  void Settle(uint64_t bytes) { uncommitted_bytes_ -= bytes; }

  // Counts the values that deciding writes has copied or compared. Once the turn of the loop is long, writes wait for a
  // later one, so that heartbeats don't.
  void Handle(uint64_t value_bytes);
  bool turn_is_long() const { return turn_bytes_ >= kMostTurnBytes; }

  // For a write that is not admitted: why it must be refused, or nothing if it may wait on.
  std::optional<Error> Refusal(std::optional<Instant> deadline, bool only_deletes);

  // `debt_bytes` includes uncommitted writes. `log_bytes` is the size of the logs of the shards that it is for.
  void SetDebt(uint64_t debt_bytes, uint64_t log_bytes);
  // Whether the memtables or the log's disk are behind.
  void SetSaturated(bool saturated) { saturated_ = saturated; }
  // Whether the debt is so high that SetDebt should be called after every flush.
  bool pressed() const { return admission_.measuring(); }

  uint64_t debt_bytes() const { return debt_bytes_; }
  // Whether a write has lately waited because of the debt.
  bool throttling() const { return node_.runtime.Now() < throttled_until_; }

 private:
  static constexpr uint64_t kMostWaitingBytes = 64 * kMiB;
  static constexpr uint64_t kMostUncommittedBytes = 24 * kMiB;
  static constexpr uint64_t kMostTurnBytes = 16 * kMiB;

  const NodeContext& node_;
  Admission admission_;
  uint64_t waiting_bytes_ = 0;
  uint64_t uncommitted_bytes_ = 0;
  uint64_t turn_bytes_ = 0;
  uint64_t debt_bytes_ = 0;
  int64_t deletes_room_ = 1;
  bool saturated_ = false;
  Instant throttled_until_;
  // Between these, writes are being refused for debt.
  Instant shedding_since_;
  Instant shedding_until_;
  Lifetime life_;
};

}  // namespace tercet
