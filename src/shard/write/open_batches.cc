#include "shard/write/open_batches.h"

#include "base/check.h"
#include "base/hash.h"

namespace tercet {
namespace {

constexpr size_t kFullBytes = 256 * kKiB;
constexpr size_t kAheadBytes = 4 * kCacheLineBytes;
constexpr size_t kAlwaysKeptBytes = 4 * kKiB;
constexpr size_t kAlwaysKeptBatches = 16;

}  // namespace

std::string_view OpenBatch::Stamped(std::string_view stamps) {
  if (bytes_.empty()) return stamps;
  TERCET_CHECK(stamps.size() <= kMostStampBytes);
  const size_t start = kMostStampBytes - stamps.size();
  stamps.copy(bytes_.data() + start, stamps.size());
  return bytes_.view().substr(start);
}

void OpenBatch::Clear() {
  if (bytes_.capacity() > kAlwaysKeptBytes + std::min(4 * bytes_.size(), 2 * kFullBytes)) bytes_ = {};
  bytes_.Clear();
  tickets.clear();
  index.Clear();
}

OpenBatch& OpenBatches::Open(ShardId shard) {
  ShardLine& line = lines_[shard];
  const bool opens = line.open == ShardLine::kNone;
  group_commit_.OnWrite(opens);
  if (!opens) return batches_[line.open];
  line.open = static_cast<uint32_t>(shards_.size());
  shards_.push_back(shard);
  if (batches_.size() <= shards_.size()) batches_.resize(shards_.size() + 1);
  OpenBatch& next = batches_[line.open + 1];
  PrefetchBytes(next.bytes_.data(), kAheadBytes);
  PrefetchBytes(&next + 1, sizeof(OpenBatch));
  OpenBatch& batch = batches_[line.open];
  batch.tickets.reserve(line.usual_keys + line.usual_keys / 2);
  batch.index.Reserve(line.usual_keys + line.usual_keys / 2);
  return batch;
}

void OpenBatches::Enter(ShardId shard, Ticket ticket, std::string_view entries, std::span<const Place> places) {
  OpenBatch& batch = Open(shard);
  Buffer& bytes = batch.bytes_;
  if (bytes.empty()) {
    bytes.Room(OpenBatch::kMostStampBytes + entries.size());
    bytes.Advance(OpenBatch::kMostStampBytes);
  }
  if (ticket != kNoTicket) {
    batch.tickets.push_back(ticket);
    group_commit_.OnClientsWrite(ticket);
  }
  const auto start = static_cast<uint32_t>(bytes.size() - OpenBatch::kMostStampBytes);
  for (const Place& place : places) batch.index.Add({place.hash, start + place.offset});
  if (Watches& watches = outcomes_.listener().watches(); !watches.empty()) [[unlikely]] {
    for (const Place& place : places) watches.OnWritten(place.hash);
  }
  bytes.Append(entries);
  // A node fills too many batches at once for the processor to see that each is written in order.
  for (size_t ahead = kCacheLineBytes; ahead <= kAheadBytes; ahead += kCacheLineBytes) {
    PrefetchLine(bytes.data() + std::min(bytes.size() + ahead, bytes.capacity() - 1));
  }
  budget_.Take(entries.size());
  if (bytes.size() >= kFullBytes) on_full_(shard);
}

void OpenBatches::Enter(ShardId shard, Ticket ticket, std::string_view entries) {
  places_.clear();
  uint32_t offset = 0;
  VisitBatch(entries, kSkipStamps, [&](const Entry& entry) {
    places_.push_back({Checksum(entry.key), offset});
    offset = static_cast<uint32_t>(entry.end() - entries.data());
  });
  Enter(shard, ticket, entries, places_);
}

void OpenBatches::CloseAll() {
  for (const ShardId shard : shards_) {
    TERCET_CHECK(batches_[lines_[shard].open].tickets.empty());
    lines_[shard].open = ShardLine::kNone;
  }
  // Spares go one at a time, so that one small flush does not cost the next large one all its memory.
  if (batches_.size() > kAlwaysKeptBatches + 2 * shards_.size()) batches_.pop_back();
  shards_.clear();
}

}  // namespace tercet
