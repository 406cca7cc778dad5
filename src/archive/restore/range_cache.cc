#include "archive/restore/range_cache.h"

namespace tercet::restore {
namespace {

// A range comes from S3 at about 50 MB/s. A shard loads one run at a time, so few files may be under way.
constexpr uint64_t kRangeBytes = 4 * kMiB;
constexpr uint64_t kRangesAhead = 8;
constexpr uint64_t kMostRangeBytes = 256 * kMiB;
// It outlasts a chunk's timeout, so that on a slow link the repeat finds its range.
constexpr Duration kRangeKeptFor = 10s;

}  // namespace

void RangeCache::Read(ShardId shard, const archive::ArchivedFile& file, uint64_t offset, uint64_t size,
                      Callback<Result<Bytes>> done) {
  const uint64_t start = offset - offset % kRangeBytes;
  const Key key{shard, file.info.id, start};
  const bool inside = offset < file.info.bytes && offset + size <= std::min(start + kRangeBytes, file.info.bytes);
  if (!inside || (!ranges_.contains(key) && bytes_ >= kMostRangeBytes)) {
    return runtime_.Compute(
        Pool::kArchive, [=, place = place_] { return place->ReadPart(shard, file, offset, size); },
        life_.Bind(std::move(done)));
  }
  Fetch(shard, file, start);
  // Half of the room stays for ranges that are needed now.
  for (uint64_t ahead = 1; ahead <= kRangesAhead && offset == start && bytes_ < kMostRangeBytes / 2; ++ahead)
    Fetch(shard, file, start + ahead * kRangeBytes);
  Range& range = ranges_.at(key);
  range.waiting.push_back({offset - start, size, std::move(done)});
  if (range.bytes) Serve(key, Bytes(*range.bytes));
}

void RangeCache::Fetch(ShardId shard, const archive::ArchivedFile& file, uint64_t start) {
  const Key key{shard, file.info.id, start};
  if (start >= file.info.bytes || ranges_.contains(key)) return;
  const uint64_t size = ranges_[key].size = std::min(kRangeBytes, file.info.bytes - start);
  bytes_ += size;
  runtime_.Compute(
      Pool::kArchive, [=, place = place_] { return place->ReadPart(shard, file, start, size); },
      life_.Bind([this, key](const Result<Bytes>& bytes) { Serve(key, bytes); }));
}

// A range goes with its last chunk.
void RangeCache::Serve(const Key& key, const Result<Bytes>& bytes) {
  Range& range = ranges_.at(key);
  std::vector<Chunk> chunks = std::exchange(range.waiting, {});
  const auto is_last = [&range](const Chunk& chunk) { return chunk.offset + chunk.size == range.size; };
  if (!bytes || std::ranges::any_of(chunks, is_last)) {
    bytes_ -= range.size;
    ranges_.erase(key);
  } else {
    range.bytes = *bytes;
    range.used_at = runtime_.Now();
  }
  for (Chunk& chunk : chunks)
    chunk.done(bytes.map([&chunk](const Bytes& all) { return all.Slice(chunk.offset, chunk.size); }));
}

void RangeCache::DropIdle() {
  std::erase_if(ranges_, [this](const auto& each) {
    const bool idle = each.second.bytes && runtime_.Now() - each.second.used_at > kRangeKeptFor;
    bytes_ -= idle ? each.second.size : 0;
    return idle;
  });
}

}  // namespace tercet::restore
