#pragma once

#include "base/ring.h"
#include "log/replication/follower.h"

namespace tercet {

// Gives a consumer the committed records of one shard, in order, across epochs. Fresh records come from memory; the
// rest are replayed from this node's log or another's. A log reader that replays applies as much as arrives for its
// shard, so that it falls no further behind, and beyond that only what the node's slicer allows.
class LogReader {
 public:
  // `on_ready` asks for another call of Pump.
  LogReader(LogContext& context, ShardId shard, Consumer& consumer, Task on_ready);
  ~LogReader();

  // Keeps a record that is not yet committed, if memory allows.
  void Offer(const Record& record, const Follower& follower);
  void Pump(Follower& follower);
  // Whether it keeps no record, so that the next may go straight to the consumer.
  bool idle() const { return fresh_.empty() && !replaying_; }
  // Whether it needs a record that no node has been able to give.
  bool starved() const { return starved_; }

 private:
  // Drops what is outdated, and returns whether the first record is the one that the consumer needs next.
  bool Leads(Ring<Record>& records, const Follower& follower, LogIndex wanted);
  void DropFront(Ring<Record>& records);
  // Returns false if the record must wait for a later turn.
  bool Apply(Ring<Record>& records);
  void Resume();
  void Replay(const Follower& follower, LogIndex last);

  LogContext& context_;
  const ShardId shard_;
  Consumer& consumer_;
  Task on_ready_;
  Ring<Record> fresh_;  // In rising order, with gaps.
  Ring<Record> fetched_;
  Fetcher::Place place_;  // Of `fetched_`, while only the slicer holds it up.
  bool replaying_ = false;
  uint64_t credit_bytes_ = 0;
  bool awaits_slice_ = false;
  bool fetching_ = false;
  bool starved_ = false;
  Instant retry_at_;
  Lifetime life_;
};

}  // namespace tercet
