#pragma once

#include "archive/read/reader.h"
#include "store/run.h"

namespace tercet::archive {

// A range of one shard's keys, rebuilt in scratch files: the runs of a base, and over them runs that are made from its
// log. Calls block.
class ShardImage {
 public:
  ShardImage(std::shared_ptr<FileStore> scratch, ShardId shard, KeyRange keys, uint64_t buffer_bytes)
      : scratch_(std::move(scratch)), shard_(shard), keys_(std::move(keys)), buffer_bytes_(buffer_bytes) {}

  Result<> Load(const Repository& place, const Base& base);
  // In place of Load, for the log alone.
  void BeginAfter(const Manifest& manifest);
  Result<> Apply(std::string_view batch);
  // Values that have expired by `now` count as deleted.
  Result<> Scan(UnixMs now, const RowSink& sink);
  // All that it holds as one run, with its tombstones. Null if that is nothing.
  Result<std::shared_ptr<const Run>> Join();
  const ShardTime& time() const { return time_; }
  WriteOptions write_options() const;

 private:
  Result<> Flush();
  Result<> MergeNewest(size_t count);

  const std::shared_ptr<FileStore> scratch_;
  const ShardId shard_;
  const KeyRange keys_;
  const uint64_t buffer_bytes_;
  std::string buffer_;  // Entries that are newer than every run, oldest first.
  Runs runs_;
  LogIndex covered_ = 0;
  uint64_t flushes_ = 0;
  ShardTime time_;
};

}  // namespace tercet::archive
