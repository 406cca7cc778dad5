#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>
#include <string>
#include <vector>

#include "base/ring.h"
#include "shard/common/wait_list.h"
#include "shard/write/write_context.h"

namespace tercet {

// One write, or receipts, may make a record about this large, which a frame can still hold.
inline constexpr size_t kMostRecordBytes = kMaxRequestBytes + 4 * kMiB;

// One shard's accepted writes, until their outcome is known. The node's OpenBatches hold those of the open batch.
//
// A write that has entered the log is answered from a commit in its own epoch, or from the end that an active successor
// recorded. Anything else is uncertain.
class Batches {
 public:
  Batches(WriteContext& context, ShardId shard);

  // Has the open batch, or one of its own, raise the shard's logged times. Requires: the log is serving.
  void Stamp(const ShardTime& time);
  // Adds encoded no-ops to the open batch, and charges them. Their write must enter it next.
  void AddNoOps(std::string_view no_ops);
  size_t no_op_bytes() const { return no_ops_.size(); }
  const ShardTime& stamped() const { return stamped_; }       // The highest so far in this epoch.
  void ForgetTimeOfDay() { stamped_ = {stamped_.measured}; }  // For Restoration::set_back_at.
  // Brings the oldest batch in the log towards the processor, one pointer further with each step from 0.
  void PrefetchOldest(int step) const {
    if (in_log_.empty()) return;
    step == 0 ? PrefetchBytes(in_log_.front().get(), sizeof(Batch)) : in_log_.front()->PrefetchContent();
  }

  // Appends the open batch to the log.
  void Flush();

  // The state of the key's last write that has not committed. `hash` is the low half of Hash(key).
  std::optional<std::string_view> Find(std::string_view key, uint32_t hash);
  // The batches that are in the log and have not committed, from the oldest on.
  size_t logged() const { return in_log_.size(); }
  std::string_view EntriesOf(size_t batch) const { return in_log_[batch]->logged.entries; }
  std::span<const Place> PlacesOf(size_t batch) const { return in_log_[batch]->index.places(); }

  void OnCommitted(const Record& record);
  // The epoch has ended here. Those who wait for a commit get kUnavailable.
  void OnSealed();
  // `lineage` is that of `successor`, which serves.
  void Resolve(Epoch successor, const Lineage& lineage);
  // Gives up on writes that have waited too long, and asks the new owner about those of an ended epoch.
  void Tick();

  // `done` runs once every write accepted so far has committed.
  void WhenCommitted(Instant deadline, Callback<Result<>> done);
  // Whether a write that was answered as uncertain may still commit in this epoch.
  bool in_doubt() const { return given_up_ > settled_; }
  // Whether the answer may depend on that. The read must then wait, as it may follow the write on a connection.
  bool LeavesInDoubt(const Query& query) const;
  bool LeavesInDoubt(std::string_view key) const;
  // Whether a deadline that counts from now has long waited for its commit. The new value's life is running, so a read
  // that arrives now must not show the old one.
  bool overdue() const { return overdue_ > settled_; }
  // Whether the log has stopped committing, so that further writes would only become uncertain too.
  bool stalled() const { return stalled_; }
  // For a request that has waited in vain for the log to commit.
  Error WhyStalled() const;

  uint64_t uncommitted_bytes() const;
  uint64_t writes() const { return writes_; }
  uint64_t write_bytes() const { return write_bytes_; }

 private:
  // Null if a flush would append nothing.
  Batch* Unflushed() const;
  // How many batches, from the oldest in the log, a search for the hash must cover.
  size_t ReachOf(uint32_t hash);
  void Unindex(const Batch& batch);
  void Settle(const Batch& batch);
  void Doubt(const Batch& batch, uint64_t number);
  // Requires: it has committed.
  void Acknowledge(Batch& batch);
  void GiveUp(Batch& batch, std::string_view why = "no second machine confirmed it in time");
  void AskSuccessor();

  WriteContext& context_;
  const ShardId shard_;
  bool stalled_ = false;
  bool timed_ = false;    // The open batch.
  bool awaited_ = false;  // `waiting_` may hold something.
  bool asking_ = false;
  ShardTime stamp_;  // These two are of the open batch.
  std::string no_ops_;
  // Batches are numbered from 1. The open one is `flushed_` + 1.
  uint64_t flushed_ = 0;
  uint64_t settled_ = 0;
  boost::container::small_vector<std::shared_ptr<Batch>, 2> in_log_;
  uint64_t indexed_ = 0;       // The batches up to this one are settled, or in `newest_with_`.
  uint64_t logged_bytes_ = 0;  // Of `in_log_`.
  uint64_t writes_ = 0;
  uint64_t write_bytes_ = 0;

  // A record does not usually touch these.
  ShardLog& log_;
  ShardTime stamped_;
  // The last batch that has a key with each hash. It is filled only by searches among many batches.
  boost::unordered_flat_map<uint32_t, uint64_t> newest_with_;
  uint64_t given_up_ = 0;
  std::set<Slot> doubted_slots_;  // Since in_doubt() last became true.
  uint64_t overdue_ = 0;
  Ring<std::shared_ptr<Batch>> orphans_;  // Of epochs that have ended.
  WaitList waiting_;
  Lifetime life_;
};

}  // namespace tercet
