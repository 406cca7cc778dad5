#include "log/wal/set_aside_log.h"

#include "log/wal/segment_v1.h"
#include "runtime/set_aside.h"

namespace tercet {

void SetAsideLog::Note(const Record& record, Location location, uint32_t version) {
  noted_[record.shard()][record.epoch()].Put(record.index(), location);
  if (version == v1::kVersion) last_of_version_1_ = std::max(last_of_version_1_, location.segment);
}

void SetAsideLog::EndPass(ShardId shard) {
  shards_.erase(shard);
  shards_.insert(noted_.extract(shard));
}

void SetAsideLog::Forget(ShardId shard, LogIndex upto) {
  const auto found = shards_.find(shard);
  if (found == shards_.end()) return;
  std::erase_if(found->second, [upto](const auto& entry) { return entry.second.last() <= upto; });
  if (found->second.empty()) shards_.erase(found);
}

const Location* SetAsideLog::Find(ShardId shard, Epoch epoch, LogIndex index) const {
  const auto found = shards_.find(shard);
  return found != shards_.end() && found->second.contains(epoch) ? found->second.at(epoch).Find(index) : nullptr;
}

std::vector<Extent> SetAsideLog::Extents(ShardId shard) const {
  std::vector<Extent> extents;
  if (!shards_.contains(shard)) return extents;
  for (const auto& entry : shards_.at(shard))
    entry.second.ForEach([&](LogIndex index, Location) { AddToExtents(extents, entry.first, index); });
  return extents;
}

void SetAsideLog::Read(std::vector<Location> locations, Callback<LogReading> done) {
  auto read = [&disk = runtime_.log_disk(), locations = std::move(locations), last_old = last_of_version_1_] {
    return ReadRecords(disk, locations, last_old, [](SegmentId id) { return SetAsidePath(SegmentPath(id)); });
  };
  runtime_.Compute(Pool::kRead, std::move(read), life_.Bind(std::move(done)));
}

}  // namespace tercet
