#include "shard/write/receipt_book.h"

#include <cstring>

#include "base/check.h"
#include "base/raw.h"

namespace tercet {
namespace {

constexpr Duration kSiftEvery = 1s;
constexpr size_t kMostPrefetchedBytes = 32 * kKiB;
// Past this, a node's books forget their oldest receipts, unless they are small.
constexpr uint64_t kMostNodeBytes = 128 * kMiB;
constexpr size_t kSmallBookBytes = kMostNodeBytes / kSlotCount;

}  // namespace

template <class Visit>
void ReceiptBook::ForEachPage(const Visit& visit) const {
  for (size_t offset = 0; offset < pages_.size();) {
    const auto page = LoadRaw<Page>(&pages_[offset]);
    offset += sizeof(Page) + page.size;
    visit(page, std::string_view(&pages_[offset - page.size], page.size));
  }
}

template <class Visit>
void ReceiptBook::ForEachUnsettled(const Senders& senders, std::string_view runs, const Visit& visit) const {
  while (const std::optional<ReceiptRun> run = ReceiptRun::Take(runs)) {
    if (run->highest >= senders.Of(run->sender).BelowIn(shard_)) visit(run->whole);
  }
}

void ReceiptBook::Add(LogIndex index, Moment logged, std::string_view runs) {
  pages_.append(RawBytes(Page{index, logged.epoch, logged.time, static_cast<uint32_t>(runs.size())})).append(runs);
  node_bytes_ += sizeof(Page) + runs.size();
}

bool ReceiptBook::PrepareToFind(TurnShare& share) {
  if (!index_) index_ = std::make_unique<Index>();
  Index& index = *index_;
  index.used = true;
  while (index.end < pages_.size()) {
    if (share.spent()) return false;
    std::string_view runs(&pages_[index.end + sizeof(Page)], LoadRaw<Page>(&pages_[index.end]).size);
    index.end += sizeof(Page) + runs.size();
    index.bytes += sizeof(Page) + runs.size();
    while (std::optional<ReceiptRun> run = ReceiptRun::Take(runs)) {
      const char* const first = run->receipts.data();
      Index::Spot spot{static_cast<uint32_t>(index.runs.size())};
      index.runs.push_back(run->whole.data() - pages_.data());
      while (const auto receipt = run->TakeReceipt()) {
        index.spots[{run->sender, receipt->number}] = spot;
        spot.offset = static_cast<uint32_t>(run->receipts.data() - first);
      }
    }
  }
  return true;
}

std::optional<std::string_view> ReceiptBook::Find(WriteId id) const {
  TERCET_CHECK(index_ && index_->end == pages_.size());
  const auto spot = index_->spots.find({id.sender, id.number});
  if (spot == index_->spots.end() || index_->runs[spot->second.run] == Index::kDropped) return std::nullopt;
  std::string_view bytes = std::string_view(pages_).substr(index_->runs[spot->second.run]);
  ReceiptRun run = ReceiptRun::Take(bytes).value();
  run.receipts.remove_prefix(spot->second.offset);
  return run.TakeReceipt().value().reply;
}

void ReceiptBook::Index::Follow(std::span<const Move> moves) {
  for (size_t& offset : runs) {
    if (offset == kDropped) continue;
    const bool kept = !moves.empty() && moves.front().from == offset;
    offset = kept ? moves.front().to : kDropped;
    if (kept) moves = moves.subspan(1);
  }
}

bool ReceiptBook::Tick(const Senders& senders, const Runtime& runtime, Instant now) {
  if (pages_.empty()) return false;
  const uint64_t most_bytes = runtime.Fitted(kMostNodeBytes);
  const bool crowded = node_bytes_ > most_bytes && pages_.size() > kSmallBookBytes;
  if (!crowded && pages_.size() < 2 * sifted_bytes_ && now - sifted_at_ < kSiftEvery) return false;
  // Each page says where the next begins, so without this the cache misses would come one after another.
  PrefetchBytes(pages_.data(), std::min(pages_.size(), kMostPrefetchedBytes));
  // What is settled goes first, so that it does not push out what is not.
  uint64_t node_bytes = crowded ? node_bytes_ - pages_.size() + BytesUpTo(senders, UINT64_MAX) : 0;

  if (index_ && !std::exchange(index_->used, false)) index_.reset();
  std::vector<Move> moves;
  size_t indexed_end = 0;

  bool forgot = false;
  size_t end = 0;
  ForEachPage([&](Page page, std::string_view runs) {
    const bool indexed = index_ && runs.data() <= pages_.data() + index_->end;
    const size_t earlier_moves = moves.size();
    page.size = 0;
    ForEachUnsettled(senders, runs, [&](std::string_view run) {
      const size_t to = end + sizeof(Page) + page.size;
      if (indexed) moves.push_back({static_cast<size_t>(run.data() - pages_.data()), to});
      std::memmove(&pages_[to], run.data(), run.size());
      page.size += run.size();
    });
    if (page.size == 0) return;
    if (page.seen == Instant()) page.seen = now;
    if (now - page.seen >= kReceiptsKeptFor || node_bytes > most_bytes) {
      node_bytes -= std::min<uint64_t>(node_bytes, page.size);
      forgot = true;
      moves.resize(earlier_moves);
      return ForgetUpTo({page.epoch, page.time});
    }
    std::memcpy(&pages_[end], &page, sizeof(Page));
    end += sizeof(Page) + page.size;
    if (indexed) indexed_end = end;
  });
  Truncate(end);
  if (index_) {
    index_->Follow(moves);
    index_->end = indexed_end;
  }
  sifted_at_ = now;
  return forgot;
}

void ReceiptBook::Truncate(size_t size) {
  node_bytes_ -= pages_.size() - size;
  // One that is in use fills up again by the next tick.
  const size_t wanted = size == 0 ? 0 : std::max(size, std::min(pages_.size(), kSmallBookBytes));
  pages_.resize(sifted_bytes_ = size);
  if (pages_.capacity() > 8 * wanted) pages_.shrink_to_fit();
  // Most of what it holds is of runs that are gone.
  if (index_ && size <= index_->bytes / 4) index_.reset();
}

void ReceiptBook::Clear() {
  Truncate(0);
  forgotten_ = {};
}

size_t ReceiptBook::BytesUpTo(const Senders& senders, LogIndex covered) const {
  size_t bytes = 0;
  ForEachPage([&](const Page& page, std::string_view runs) {
    if (page.index <= covered) ForEachUnsettled(senders, runs, [&bytes](std::string_view run) { bytes += run.size(); });
  });
  return bytes;
}

CarriedReceipts ReceiptBook::Carry(const Senders& senders, LogIndex covered, size_t room) const {
  CarriedReceipts carried{forgotten_};
  ForEachPage([&](const Page& page, std::string_view runs) {
    if (page.index > covered) return;
    ForEachUnsettled(senders, runs, [&](std::string_view run) {
      const bool fits = carried.runs.size() + run.size() <= room;
      Moment& bound = fits ? carried.latest : carried.forgotten;
      bound = std::max(bound, {page.epoch, page.time});
      if (fits) carried.runs += run;
    });
  });
  return carried;
}

}  // namespace tercet
