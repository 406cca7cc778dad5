#pragma once

#include <map>
#include <tuple>

#include "archive/repository.h"
#include "runtime/schedule.h"

namespace tercet::restore {

// Merge nodes ask for files in order, and in chunks so small that an object store would spend most of its time on the
// requests. So this reads whole ranges, and some ahead. When it is full, chunks are read one by one.
class RangeCache {
 public:
  RangeCache(Runtime& runtime, std::shared_ptr<const archive::Repository> place)
      : runtime_(runtime), place_(std::move(place)) {}

  // As Repository::ReadPart. `done` may run before this returns.
  void Read(ShardId shard, const archive::ArchivedFile& file, uint64_t offset, uint64_t size,
            Callback<Result<Bytes>> done);

 private:
  using Key = std::tuple<ShardId, FileId, uint64_t>;  // The last is where the range starts.
  struct Chunk {
    uint64_t offset = 0;  // In the range.
    uint64_t size = 0;
    Callback<Result<Bytes>> done;
  };
  struct Range {
    uint64_t size = 0;
    std::optional<Bytes> bytes;
    std::vector<Chunk> waiting;
    Instant used_at;
  };

  void Fetch(ShardId shard, const archive::ArchivedFile& file, uint64_t start);
  void Serve(const Key& key, const Result<Bytes>& bytes);
  void DropIdle();

  Runtime& runtime_;
  const std::shared_ptr<const archive::Repository> place_;
  std::map<Key, Range> ranges_;
  uint64_t bytes_ = 0;  // Of all of them, arrived or not.
  Ticker ticker_{runtime_, 1s, [this] { DropIdle(); }};
  Lifetime life_;
};

}  // namespace tercet::restore
