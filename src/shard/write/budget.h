#pragma once

#include <optional>

#include "base/wait_limit.h"
#include "cluster/write_limit.h"
#include "shard/common/role.h"
#include "shard/write/admission.h"
#include "shard/write/debt_room.h"

namespace tercet {

struct PendingWrite;

// All that limits a write node's writes. Each is counted here from its arrival to its commit: first as waiting, if it
// waits, and then as uncommitted. It is checked and charged at one moment, as it enters its shard's open batch.
class Budget {
 public:
  explicit Budget(const NodeContext& node) : node_(node), admission_(node.settings.debt_limit_bytes) {}

  // Whether more writes may wait.
  bool accepting() const { return waiting_bytes_ < most_waiting_bytes_; }
  void BeginWait(uint64_t bytes) { waiting_bytes_ += bytes; }
  void EndWait(uint64_t bytes) { waiting_bytes_ -= bytes; }

  // Whether a write may enter the log now. Deleting is how users make room, so it goes on a little past the limits.
  // `members_spent` is of its shard's leader.
  bool Admits(bool only_deletes = false, bool members_spent = false) const {
    if (uncommitted_bytes_ >= most_uncommitted_bytes_ || backlog_ != WriteLimit::kNone || node_.closing) return false;
    if (members_spent && (!only_deletes || members_lack_room())) return false;
    return (admission_.open() && room_.open() && !node_.no_shard_has_room()) || (only_deletes && deletes_room_ > 0);
  }
  // Why not, if it may not.
  WriteLimit Limit(bool only_deletes, bool members_spent) const;
  void Take(uint64_t bytes) {
    admission_.Take(bytes);
    room_.Take(bytes);
    deletes_room_ -= static_cast<int64_t>(bytes);
    uncommitted_bytes_ += bytes;
  }
  // Besides Take, for a shard whose members are spent.
  void TakeFromMembers(uint64_t bytes) { members_room_ -= static_cast<int64_t>(bytes); }
  // They have committed, or their epoch has ended.
  void Settle(uint64_t bytes) { uncommitted_bytes_ -= bytes; }

  // For a write that is not admitted: why it must be refused, or nothing if it may wait on.
  std::optional<Error> Refusal(std::optional<Instant> deadline, bool only_deletes, bool members_spent);

  // For a deletion that is admitted: why it must be refused, if it could outgrow a reserve by itself.
  std::optional<Error> RefusalOfSize(uint64_t key_bytes, bool members_spent) const;

  struct Debt {
    uint64_t bytes = 0;        // With uncommitted writes.
    uint64_t log_bytes = 0;    // The size of the logs of the shards that it is for.
    uint64_t spent_bytes = 0;  // The part of the shards whose members are spent.
  };
  void SetDebt(const Debt& debt);
  // The debt has grown by that much from writes that an earlier owner admitted.
  void Inherit(uint64_t bytes) { inherited_bytes_ += bytes; }
  // Which of the memtables and the log's disk is behind, if either.
  void SetBacklog(WriteLimit backlog) { backlog_ = backlog; }
  // Whether the debt is so high that SetDebt should be called after every flush.
  bool pressed() const { return admission_.measuring(); }

  // Whether the shards whose members are spent have too much debt to take even deletions.
  bool members_lack_room() const { return members_room_ <= 0; }
  const DebtRoom& room() const { return room_; }
  uint64_t debt_bytes() const { return debt_bytes_; }
  // Whether a write has lately waited because of the debt.
  bool throttling() const { return node_.runtime.Now() < throttled_until_; }
  // What a write has lately waited for, or been refused for.
  WriteLimit recent_limit() const;

 private:
  static constexpr uint64_t kMostWaitingBytes = 64 * kMiB;
  static constexpr uint64_t kMostUncommittedBytes = 24 * kMiB;

  const NodeContext& node_;
  const uint64_t most_waiting_bytes_ = node_.runtime.Fitted(kMostWaitingBytes);
  const uint64_t most_uncommitted_bytes_ = node_.runtime.Fitted(kMostUncommittedBytes);
  Admission admission_;
  DebtRoom room_{node_};
  uint64_t waiting_bytes_ = 0;
  uint64_t uncommitted_bytes_ = 0;
  uint64_t debt_bytes_ = 0;
  uint64_t inherited_bytes_ = 0;  // As far as they lie past the limit.
  int64_t deletes_room_ = 1;
  int64_t members_room_ = 1;
  WriteLimit backlog_ = WriteLimit::kNone;
  WriteLimit met_ = WriteLimit::kNone;
  Instant met_at_;
  Instant throttled_until_;
  WaitLimit wait_limit_{node_.settings.request_timeout};
};

}  // namespace tercet
