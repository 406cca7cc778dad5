#pragma once

#include "archive/read/file_ranges.h"
#include "archive/read/reader.h"
#include "store/run.h"

namespace tercet::archive {

// The selected keys of one shard, rebuilt in scratch files: the runs of a base, and over them runs that are made from
// its log. Calls block.
class ShardImage {
 public:
  ShardImage(std::shared_ptr<FileStore> scratch, ShardId shard, Selection selection, uint64_t buffer_bytes)
      : scratch_(std::move(scratch)), shard_(shard), selection_(std::move(selection)), buffer_bytes_(buffer_bytes) {}

  // For a narrow selection the values stay in `place`, which must then outlive this, and only Scan can read them.
  Result<> Load(const Repository& place, const Base& base);
  static uint64_t BytesToLoad(const Base& base, const Selection& selection);
  // In place of Load, for the log alone.
  void BeginAfter(const Manifest& manifest);
  // Whether the shard is a standby's, until a record says otherwise. A base does not tell.
  void PresumeStandby(bool standby) { standby_ = standby; }
  Result<> Apply(const Record& record);
  Result<> Apply(std::string_view batch);
  // Values that have expired by `now` count as deleted. A standby's shard goes by its logged time instead.
  Result<> Scan(UnixMs now, const RowSink& sink);
  // These three give rows as they are stored, with every tombstone. The query is of keys.
  Result<> ScanAsStored(const RowSink& sink);
  // It ends once `take` returns false.
  Result<> ScanKeys(KeyRange range, const std::function<bool(std::string_view key)>& take);
  Result<Found> Find(const Query& query);
  // All that it holds as one run, with its tombstones. Null if that is nothing.
  Result<std::shared_ptr<const Run>> Join();
  const ShardTime& time() const { return time_; }
  // The time of day, if the shard is a standby's, where that does not go by the clocks.
  std::optional<UnixMs> held_at() const { return standby_ ? std::optional(time_.wall) : std::nullopt; }
  WriteOptions write_options() const;

 private:
  Result<> Flush();
  // `take` returns whether to go on.
  Result<> Walk(KeyRange range, bool keys_only, const std::function<Result<bool>(Row&)>& take);
  Result<> Walk(bool keys_only, const std::function<Result<>(Row&)>& take);
  Result<> FillValues(std::span<Row> rows) const;
  Result<> MergeNewest(size_t count);

  const std::shared_ptr<FileStore> scratch_;
  const ShardId shard_;
  const Selection selection_;
  const uint64_t buffer_bytes_;
  std::string buffer_;  // Entries that are newer than every run, oldest first.
  Runs runs_;
  const Repository* values_in_ = nullptr;  // Unless all files are in the scratch store.
  FilesById value_files_;                  // Those that are not.
  LogIndex covered_ = 0;
  uint64_t flushes_ = 0;
  ShardTime time_;
  bool standby_ = false;
};

}  // namespace tercet::archive
