#pragma once

#include "shard/write/receipt_book.h"
#include "shard/write/write_context.h"

namespace tercet {

// For a salvage that accepts a loss. It may go on from files that hold writes whose records are gone.
void ForgetReceipts(Checkpoint& checkpoint);

// Keeps an owner's ReceiptBook whole through changes of epoch, and tells what has become of a write.
//
// A new owner has the receipts of the checkpoint and of its own records. The gap between them closes from below as the
// log is replayed. Gateways ask about the very end of it and can't wait for that, so it also closes from above, by
// fetches, as far as somebody needs.
class ShardReceipts {
 public:
  ShardReceipts(WriteContext& context, ShardId shard)
      : book_(shard, context.receipt_bytes), context_(context), shard_(shard) {}

  void OnServing(const Opening& opening);
  void PrefetchEnd() const { book_.PrefetchEnd(); }
  void OnCommitted(const Record& record) {
    if (!record.receipts().empty()) Add(record);
  }
  void OnSealing(LogIndex commit);
  // It may be given any committed record.
  void OnReplayed(const Record& record);
  bool whole() const { return gap_after_ + 1 >= gap_before_; }
  // The shard has gone to another node.
  void Clear();
  void Tick();

  // The write was not sent before `since`. Requires: the shard serves, and nothing that was sent can still commit.
  Fate FateOf(WriteId id, const Moment& since);

  // Whether the log may be trimmed up to `covered`. That waits until a checkpoint can carry those records' receipts,
  // but not for long if writers wait for it.
  bool MayCover(LogIndex covered);
  // Whether a later checkpoint may yet carry a receipt of one of these records.
  bool KeepsAnyUpTo(LogIndex index) { return !whole() || book_.BytesUpTo(senders(), index) > 0; }
  // For Checkpoint::receipts.
  Bytes Carry(LogIndex covered);

 private:
  Senders& senders() { return context_.outcomes.listener().senders(); }
  // The clock by which receipts age. It stands while the node is frozen, since no gateway can ask then.
  Instant Awake();
  // Returns when it was logged, or a later moment.
  Moment Add(const Record& record);
  Moment Inherit(const Record& record);
  void GiveUpGap();
  // Whether a gateway waits for records of the gap.
  bool awaited() const { return asked_ && *asked_ <= gap_ends_; }
  void FetchWindow();
  // Goes on with a window from `first` to the end of the gap. Nothing before that is later than `earliest`.
  void Fetch(LogIndex first, LogIndex next, Moment earliest);

  ReceiptBook book_;
  WriteContext& context_;
  const ShardId shard_;

  LogIndex gap_after_ = 0;
  LogIndex gap_before_ = UINT64_MAX;
  Moment gap_ends_;  // None of its records is later.
  Instant awake_;
  Instant looked_at_;
  std::optional<Instant> serving_since_;  // By Awake.
  std::optional<Instant> holding_since_;  // A trim.

  std::optional<Moment> asked_;  // The earliest about which a gateway has asked.
  bool wants_all_ = false;
  bool fetching_ = false;
  LogIndex window_ = 0;
  Lifetime fetches_;
};

}  // namespace tercet
