#pragma once

#include "feed/entries.h"
#include "feed/second.h"
#include "feed/xread.h"
#include "resp/commands/permit.h"

namespace tercet::feed {

// Collects the entries of one stream that follow its cursor, and moves that. Calls block.
class StreamReader {
 public:
  // It may go over `most_bytes` by one entry.
  StreamReader(const Source& source, Xread::Stream& stream, const resp::Permit& permit, uint64_t most_entries,
               size_t most_bytes);

  // After a failure it keeps the entries that came before.
  Result<> Read();
  Entries& entries() { return entries_; }
  // If so, it stopped before the archive's end.
  bool full() const;

  // The first second that the archive has of all the stream's shards.
  Result<RestorePoint> Oldest(Duration age) const;
  // The place of a reader that begins at that time, or without one at the present.
  Result<Cursor> Begin(const std::optional<RestorePoint>& time) const;

 private:
  Error Explained(const Error& error) const;
  Result<> ReadSeconds();
  // The digest of the chains that a reader is on at this position.
  uint64_t ChainsAt(const Second& second, uint64_t position) const;
  bool LeadsInto(const Second& second) const;
  Result<> ReadSecond(const Second& second);
  Result<> ReadShard(const Second& second, ShardId shard);
  Result<> ReadRecord(Record record, uint64_t position);
  bool Wants(std::string_view key);
  void AddGap(const Second& second, ShardRange shards, uint64_t position);

  // A shard's changes have the positions from just above the first of these. Its gap follows any change that a reader
  // has had from another chain.
  uint64_t StartOf(ShardId shard) const { return (Id::kResolved + 1) / source_.shard_count() * shard; }
  uint64_t GapOf(ShardId shard) const { return StartOf(shard + 1) - 2; }

  const Source& source_;
  Xread::Stream& stream_;
  Id& at_;  // All up to here has been added or passed over.
  const ShardRange shards_;
  const std::string_view prefix_;  // Of every key that fits the pattern.
  const resp::Permit& permit_;
  const bool sees_all_;
  const uint64_t most_entries_;
  const size_t most_bytes_;
  uint64_t effort_ = 0;  // In bytes looked through, or steps of matching.
  Entries entries_;
  Buffer scratch_;
};

}  // namespace tercet::feed
