#pragma once

#include <map>
#include <vector>

#include "log/wal/record_reader.h"
#include "log/wal/series.h"
#include "runtime/runtime.h"
#include "runtime/schedule.h"

namespace tercet {

// Where the records lie that a salvage has found in set-aside/. They are read from there, so that only those which a
// shard goes on with take room in a log again.
class SetAsideLog {
 public:
  explicit SetAsideLog(Runtime& runtime) : runtime_(runtime) {}

  // What a pass has noted takes the place of the last one's at its end. `version` is that of the segment's format.
  void Note(const Record& record, Location location, uint32_t version);
  void EndPass(ShardId shard);
  void Forget(ShardId shard, LogIndex upto);

  const Location* Find(ShardId shard, Epoch epoch, LogIndex index) const;  // Null if it is not here.
  std::vector<Extent> Extents(ShardId shard) const;
  void Read(std::vector<Location> locations, Callback<LogReading> done);

 private:
  Runtime& runtime_;
  std::map<ShardId, std::map<Epoch, Series>> shards_;
  std::map<ShardId, std::map<Epoch, Series>> noted_;
  SegmentId last_of_version_1_ = 0;
  Lifetime life_;
};

}  // namespace tercet
