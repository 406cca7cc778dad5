#pragma once

#include <deque>
#include <set>

#include "log/wal/log_store.h"

namespace tercet {

// An idle or stuck shard must not pin the log, so the few records that keep a segment are copied to the head.
class LogCompactor {
 public:
  // `ample_bytes` is as for Wal::SparseSegments.
  LogCompactor(Runtime& runtime, LogStore& store, uint64_t ample_bytes);

 private:
  using Place = LogStore::Place;

  void EmptySparseSegments();
  // Adds those of the shards `from` on to `places`, and then moves them all.
  void FindRecordsIn(std::set<SegmentId> segments, ShardId from, std::deque<Place> places);
  void Move(std::deque<Place> rest);

  Runtime& runtime_;
  LogStore& store_;
  Wal& wal_;
  const uint64_t ample_bytes_;
  bool moving_ = false;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet
