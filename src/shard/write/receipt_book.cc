#include "shard/write/receipt_book.h"

#include <cstring>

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
void ReceiptBook::ForEachPage(size_t offset, const Visit& visit) const {
  while (offset < pages_.size()) {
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

std::optional<std::string_view> ReceiptBook::Find(WriteId id) {
  if (!index_) index_ = std::make_unique<Index>();
  ForEachPage(std::exchange(index_->end, pages_.size()), [this](const Page&, std::string_view runs) {
    while (std::optional<ReceiptRun> run = ReceiptRun::Take(runs)) {
      uint64_t lowest = run->highest;
      while (const auto receipt = run->TakeReceipt()) lowest = std::min(lowest, receipt->number);
      const auto offset = static_cast<size_t>(run->whole.data() - pages_.data());
      index_->by_sender[run->sender].push_back({lowest, run->highest, offset});
    }
  });
  const auto runs = index_->by_sender.find(id.sender);
  if (runs == index_->by_sender.end()) return std::nullopt;
  for (const IndexedRun& indexed : runs->second) {
    if (id.number < indexed.lowest || id.number > indexed.highest) continue;
    std::string_view bytes = std::string_view(pages_).substr(indexed.offset);
    ReceiptRun run = ReceiptRun::Take(bytes).value_or(ReceiptRun());
    while (const auto receipt = run.TakeReceipt()) {
      if (receipt->number == id.number) return receipt->reply;
    }
  }
  return std::nullopt;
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

  bool forgot = false;
  size_t end = 0;
  ForEachPage(0, [&](Page page, std::string_view runs) {
    page.size = 0;
    ForEachUnsettled(senders, runs, [&](std::string_view run) {
      std::memmove(&pages_[end + sizeof(Page) + page.size], run.data(), run.size());
      page.size += run.size();
    });
    if (page.size == 0) return;
    if (page.seen == Instant()) page.seen = now;
    if (now - page.seen >= kReceiptsKeptFor || node_bytes > most_bytes) {
      node_bytes -= std::min<uint64_t>(node_bytes, page.size);
      forgot = true;
      return ForgetUpTo({page.epoch, page.time});
    }
    std::memcpy(&pages_[end], &page, sizeof(Page));
    end += sizeof(Page) + page.size;
  });
  Truncate(end);
  sifted_at_ = now;
  return forgot;
}

void ReceiptBook::Truncate(size_t size) {
  node_bytes_ -= pages_.size() - size;
  // One that is in use fills up again by the next tick.
  const size_t wanted = size == 0 ? 0 : std::max(size, std::min(pages_.size(), kSmallBookBytes));
  pages_.resize(sifted_bytes_ = size);
  if (pages_.capacity() > 8 * wanted) pages_.shrink_to_fit();
  index_.reset();
}

void ReceiptBook::Clear() {
  Truncate(0);
  forgotten_ = {};
}

size_t ReceiptBook::BytesUpTo(const Senders& senders, LogIndex covered) const {
  size_t bytes = 0;
  ForEachPage(0, [&](const Page& page, std::string_view runs) {
    if (page.index <= covered) ForEachUnsettled(senders, runs, [&bytes](std::string_view run) { bytes += run.size(); });
  });
  return bytes;
}

CarriedReceipts ReceiptBook::Carry(const Senders& senders, LogIndex covered, size_t room) const {
  CarriedReceipts carried{forgotten_};
  ForEachPage(0, [&](const Page& page, std::string_view runs) {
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
