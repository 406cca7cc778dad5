#include "shard/write/open_batches.h"

#include "base/prefetch_list.h"

#include "base/check.h"
#include "base/hash.h"

namespace tercet {
namespace {

constexpr size_t kFullBytes = 256 * kKiB;
constexpr size_t kUsualWritesAtOnce = 64;
constexpr size_t kAlwaysKeptBytes = 4 * kKiB;
constexpr size_t kAlwaysKeptBatches = 16;
constexpr size_t kAlwaysKeptWrites = 64;

[[gnu::noinline]] void TellWatches(Watches& watches, std::string_view entries, std::span<const Place> places) {
  QuietKeys& quiet = watches.quiet_keys();
  for (const Place& place : places) {
    watches.OnWritten(place.hash);
    if (!quiet.empty() && quiet.MayHave(place.hash)) quiet.OnWritten({FirstEntry(entries.substr(place.offset)).key});
  }
}

}  // namespace

std::string_view Batch::Stamped(std::string_view stamps) {
  if (bytes_.empty()) return stamps;
  if (stamps.size() > kMostStampBytes) [[unlikely]] {
    Buffer whole;
    whole.Room(stamps.size() + open_entries().size());
    whole.Append(stamps);
    whole.Append(open_entries());
    bytes_ = std::move(whole);
    return bytes_.view();
  }
  const size_t start = kMostStampBytes - stamps.size();
  stamps.copy(bytes_.data() + start, stamps.size());
  return bytes_.view().substr(start);
}

void Batch::Clear() {
  if (bytes_.capacity() > kAlwaysKeptBytes + std::min(4 * bytes_.size(), 2 * kFullBytes)) bytes_ = {};
  bytes_.Clear();
  if (tickets.capacity() > kAlwaysKeptWrites + 4 * index.size() || index.size() > 2 * kFullBytes / kCacheLineBytes) {
    tickets.clear();
    tickets.shrink_to_fit();
    index = {};
  }
  tickets.clear();
  index.Clear();
}

Batch& OpenBatches::Open(ShardId shard) {
  ShardLine& line = lines_[shard];
  const bool opens = line.open == ShardLine::kNone;
  group_commit_.OnWrite(opens);
  if (!opens) return *batches_[line.open];
  line.open = static_cast<uint32_t>(shards_.size());
  shards_.push_back(shard);
  if (batches_.size() < shards_.size()) batches_.push_back(std::make_shared<Batch>());
  return *batches_[line.open];
}

// A node fills too many batches at once for the processor to see that each is written in order.
void OpenBatches::PrefetchEnds(std::span<const ShardId> shards) {
  boost::container::small_vector<const Batch*, kUsualWritesAtOnce> batches;
  size_t unopened = shards_.size();
  for (const ShardId shard : shards) {
    const size_t number = lines_[shard].open != ShardLine::kNone ? lines_[shard].open : unopened++;
    if (number < batches_.size()) batches.push_back(batches_[number].get());
  }
  for (const Batch* batch : batches) PrefetchBytes(&batch->tickets, sizeof(Batch) - sizeof(Batch::Logged));
  PrefetchList<4 * kUsualWritesAtOnce> ends;
  for (const Batch* batch : batches) {
    ends.Add(batch->tickets.data() + batch->tickets.size());
    ends.Add(batch->index.places().data() + batch->index.size());
    const std::string_view bytes = batch->bytes_.view();
    for (size_t at = bytes.size(); at < std::min(bytes.size() + Batch::kAheadBytes, batch->bytes_.capacity());
         at += kCacheLineBytes)
      ends.Add(bytes.data() + at);
  }
  ends.Fetch();
}

std::shared_ptr<Batch> OpenBatches::Take(ShardId shard, bool with_bytes) {
  while (!settled_.empty() && settled_.back().use_count() > 1) settled_.pop_back();
  if (settled_.empty()) settled_.push_back(std::make_shared<Batch>());
  std::shared_ptr<Batch>& open = batches_[lines_[shard].open];
  std::shared_ptr<Batch> taken = std::exchange(open, std::move(settled_.back()));
  settled_.pop_back();
  if (!settled_.empty()) PrefetchBytes(settled_.back().get(), sizeof(Batch));
  if (!with_bytes) std::swap(open->bytes_, taken->bytes_);
  open->Clear();
  return taken;
}

void OpenBatches::GiveBack(std::shared_ptr<Batch> batch) {
  if (settled_.size() < 2 * batches_.size() && batch->bytes_.capacity() <= 2 * kFullBytes)
    settled_.push_back(std::move(batch));
}

void OpenBatches::Enter(ShardId shard, Ticket ticket, std::string_view entries, std::span<const Place> places) {
  Batch& batch = Open(shard);
  Buffer& bytes = batch.bytes_;
  if (bytes.empty()) {
    bytes.Room(Batch::kMostStampBytes + entries.size());
    bytes.Advance(Batch::kMostStampBytes);
  }
  if (ticket != kNoTicket) {
    batch.tickets.push_back(ticket);
    group_commit_.OnClientsWrite(ticket);
  }
  const auto start = static_cast<uint32_t>(bytes.size() - Batch::kMostStampBytes);
  for (const Place& place : places) batch.index.Add({place.hash, start + place.offset});
  if (Watches& watches = outcomes_.listener().watches(); !watches.empty() || !watches.quiet_keys().empty()) [[unlikely]]
    TellWatches(watches, entries, places);
  bytes.Append(entries);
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
    TERCET_CHECK(batches_[lines_[shard].open]->tickets.empty());
    lines_[shard].open = ShardLine::kNone;
  }
  // Spares go one at a time, so that one small flush does not cost the next large one all its memory.
  if (batches_.size() > kAlwaysKeptBatches + 2 * shards_.size()) batches_.pop_back();
  if (settled_.size() > 2 * batches_.size()) settled_.resize(2 * batches_.size());
  shards_.clear();
}

}  // namespace tercet
