#include "top/sorted_entries.h"

#include <algorithm>
#include <array>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cstring>
#include <tuple>

namespace tercet {
namespace {

// Keys are ranked by those of their first bytes that are not the same in all of them. A rank holds such bytes and then
// the entry's place in the input, so nearly all of a sort is branch-free comparison of integers in one dense array.
__extension__ using Rank = unsigned __int128;
constexpr size_t kPlaceBits = 32;
constexpr size_t kRankedBytes = sizeof(Rank) - kPlaceBits / 8;
constexpr size_t kHeadBytes = 48;
// A sort takes 80 bytes for each entry, which for tiny ones is several times the memtable.
constexpr size_t kMostSortedAtOnce = 128 * 1024;

uint32_t PlaceOf(Rank rank) { return static_cast<uint32_t>(rank); }

// A key's first bytes, padded with zeros.
using Head = std::array<uint8_t, kHeadBytes>;

Head HeadOf(std::string_view key) {
  Head head{};
  std::copy_n(key.data(), std::min(key.size(), kHeadBytes), reinterpret_cast<char*>(head.data()));
  return head;
}

// Keys lie between their values, too far apart for the processor to see a pattern.
void PrefetchAhead(const std::vector<Entry>& entries, const Entry& entry) {
  constexpr ptrdiff_t kAhead = 16;
  if (&entries.back() - &entry >= kAhead) __builtin_prefetch((&entry)[kAhead].key.data());
}

std::vector<size_t> OffsetsThatVary(const std::vector<Entry>& entries) {
  const Head first = HeadOf(entries.front().key);
  Head varies{};
  for (const Entry& entry : entries) {
    PrefetchAhead(entries, entry);
    const Head head = HeadOf(entry.key);
    for (size_t i = 0; i < kHeadBytes; ++i) varies[i] |= head[i] ^ first[i];
  }
  std::vector<size_t> offsets;
  for (size_t i = 0; i < kHeadBytes && offsets.size() < kRankedBytes; ++i) {
    if (varies[i] != 0) offsets.push_back(i);
  }
  return offsets;
}

std::vector<Rank> RanksOf(const std::vector<Entry>& entries) {
  const std::vector<size_t> offsets = OffsetsThatVary(entries);
  std::vector<Rank> ranks;
  ranks.reserve(entries.size());
  for (const Entry& entry : entries) {
    PrefetchAhead(entries, entry);
    Rank rank = 0;
    for (const size_t at : offsets)
      rank = rank << 8 | (at < entry.key.size() ? static_cast<uint8_t>(entry.key[at]) : 0);
    ranks.push_back(rank << kPlaceBits | ranks.size());
  }
  return ranks;
}

}  // namespace

std::vector<Entry> SortKeepingLast(const std::vector<Entry>& entries) {
  if (entries.size() < 2) return entries;
  std::vector<Rank> ranks = RanksOf(entries);
  boost::sort::pdqsort_branchless(ranks.begin(), ranks.end());

  const auto key_of = [&entries](Rank rank) { return entries[PlaceOf(rank)].key; };
  std::vector<Entry> sorted;
  sorted.reserve(entries.size());
  for (auto tie = ranks.begin(); tie != ranks.end();) {
    const auto end = std::find_if(tie + 1, ranks.end(), [&](Rank rank) { return (rank ^ *tie) >> kPlaceBits != 0; });
    boost::sort::pdqsort(tie, end, [&](Rank a, Rank b) { return std::tuple(key_of(a), a) < std::tuple(key_of(b), b); });
    for (; tie != end; ++tie) {
      if (tie + 1 == end || key_of(*tie) != key_of(tie[1])) sorted.push_back(entries[PlaceOf(*tie)]);
    }
  }
  return sorted;
}

std::span<const Entry> SortedEntries::Get() {
  if (!ready()) {
    const std::lock_guard lock(sorting_);
    if (!ready()) Sort();
  }
  return entries_;
}

void SortedEntries::Sort() {
  std::vector<Entry> fresh;
  std::span<const Entry> old = earlier_ ? earlier_->Get() : std::span<const Entry>();
  const auto sort_in = [&] {
    std::vector<Entry> sorted = SortKeepingLast(fresh);
    fresh.clear();
    if (!old.empty()) {
      std::vector<Entry> both;
      both.reserve(sorted.size() + old.size());
      std::ranges::set_union(sorted, old, std::back_inserter(both), {}, &Entry::key, &Entry::key);
      sorted = std::move(both);
    }
    entries_ = std::move(sorted);
    old = entries_;
  };
  for (std::string_view batch : batches_) {
    // Each entry says where the next begins, so without a prefetch the cache misses would come one after another.
    constexpr size_t kLine = 64;
    constexpr size_t kAheadBytes = 2048;
    const char* fetched = batch.data();
    while (const auto entry = TakeEntry(batch)) {
      const char* const goal = batch.data() + std::min(batch.size(), kAheadBytes);
      for (fetched = std::max(fetched, batch.data()); fetched < goal; fetched += kLine) __builtin_prefetch(fetched);
      if (fresh.size() == kMostSortedAtOnce) sort_in();
      fresh.push_back(*entry);
    }
  }
  sort_in();
  earlier_.reset();
  ready_.store(true, std::memory_order_release);
}

}  // namespace tercet
