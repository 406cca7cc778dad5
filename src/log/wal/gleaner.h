#pragma once

#include <map>
#include <vector>

#include "log/wal/log_store.h"

namespace tercet {

// Reads the segments in set-aside/ again before a salvage gives records up. What kept a start from reading them may
// have passed.
class Gleaner {
 public:
  Gleaner(Runtime& runtime, LogStore& store) : runtime_(runtime), store_(store) {}

  // Tells the store of the shard's records that lie there. Shards that ask together share a pass.
  void TakeBack(ShardId shard, Task done);

 private:
  void BeginPass();
  void ReadNext(std::vector<SegmentId> segments);

  Runtime& runtime_;
  LogStore& store_;
  std::multimap<ShardId, Task> in_pass_;
  std::multimap<ShardId, Task> waiting_;
  Lifetime life_;
};

}  // namespace tercet
