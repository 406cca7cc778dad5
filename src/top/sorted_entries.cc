#include "top/sorted_entries.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <limits>
#include <numeric>
#include <ranges>

#include "base/check.h"
#include "base/prefetch.h"
#include "store/key.h"
#include "store/merged_cursor.h"

namespace tercet {
namespace {

// Keys are ranked by those of their first bits that are not the same in all of them. A rank holds such bits and then
// the entry's place in the input, so nearly all of a sort is done on integers in one dense array.
using Rank = uint64_t;
constexpr size_t kHeadBytes = 32;
// A sort takes 110 bytes for each entry, which for tiny ones is several times the memtable.
constexpr size_t kMostSortedAtOnce = 192 * 1024;
constexpr size_t kSmallEntryBytes = 160;  // A guess, which spares most sorts the growing of their arrays.
constexpr size_t kLeastForRadix = 1024;
constexpr size_t kRadixBits = 11;

// A key's first bytes after those that all share, padded with zeros. Keys lie far apart between their values, so this
// copy is all that a sort reads of most.
using Head = std::array<uint8_t, kHeadBytes>;

// Entries to be sorted. Each key is read as its entry is added, since it would be a cache miss later.
class Unsorted {
 public:
  void Reserve(size_t count) {
    entries.reserve(count);
    heads.reserve(count);
  }
  void Add(const Entry& entry) {
    entries.emplace_back(entry.key, entry.state);
    CopyShort(reinterpret_cast<char*>(heads.emplace_back().data()), entry.key.substr(0, kHeadBytes));
    shortest = std::min(shortest, entry.key.size());
    longest = std::max(longest, entry.key.size());
    const std::string_view first = entries.front().key;
    shared_ = first.size() > kHeadBytes ? CommonPrefix(first.substr(0, shared_), entry.key) : 0;
  }
  // Moves the heads of long keys past what all share. Returns whether they then hold the rest of every key.
  bool SkipShared() {
    constexpr size_t kPrefetchAhead = 16;
    for (size_t i = 0; shared_ > 0 && i < entries.size(); ++i) {
      PrefetchLine(entries[std::min(i + kPrefetchAhead, entries.size() - 1)].key.data() + shared_);
      heads[i] = {};
      CopyShort(reinterpret_cast<char*>(heads[i].data()), entries[i].key.substr(shared_, kHeadBytes));
    }
    return longest <= shared_ + kHeadBytes;
  }

  std::vector<Entry> entries;
  std::vector<Head> heads;
  size_t shortest = SIZE_MAX;
  size_t longest = 0;

 private:
  size_t shared_ = SIZE_MAX;
};

// Returns the ranks, and how many bits of them are in use.
std::pair<std::vector<Rank>, size_t> RanksOf(std::span<const Head> heads, size_t place_bits) {
  Head varies{};
  for (const Head first = heads.front(); const Head& head : heads) {
    for (size_t i = 0; i < kHeadBytes; ++i) varies[i] |= head[i] ^ first[i];
  }
  struct Digit {
    size_t offset;
    size_t dropped_bits;
    size_t bits;
  };
  boost::container::static_vector<Digit, kHeadBytes> digits;
  size_t used = place_bits;
  for (size_t i = 0; i < kHeadBytes; ++i) {
    const size_t width = std::bit_width(varies[i]);
    const size_t bits = std::min(width, std::numeric_limits<Rank>::digits - used);
    if (bits > 0) digits.push_back({i, width - bits, bits});
    used += bits;
  }
  std::vector<Rank> ranks(heads.size());
  for (size_t place = 0; place < heads.size(); ++place) {
    Rank rank = 0;
    for (const auto [offset, dropped_bits, bits] : digits) {
      rank = rank << bits | (heads[place][offset] >> dropped_bits & ((1U << bits) - 1));
    }
    ranks[place] = rank << place_bits | place;
  }
  return {std::move(ranks), used};
}

// The ranks are in order of their bits below `low_bit` already.
void SortRanks(std::vector<Rank>& ranks, size_t low_bit, size_t end_bit) {
  if (ranks.size() < kLeastForRadix) return boost::sort::pdqsort_branchless(ranks.begin(), ranks.end());
  std::vector<Rank> moved(ranks.size());
  for (; low_bit < end_bit; low_bit += kRadixBits) {
    const auto digit = [low_bit](Rank rank) { return rank >> low_bit & ((1U << kRadixBits) - 1); };
    std::array<uint32_t, 1U << kRadixBits> next{};
    for (const Rank rank : ranks) ++next[digit(rank)];
    std::exclusive_scan(next.begin(), next.end(), next.begin(), 0U);
    for (const Rank rank : ranks) moved[next[digit(rank)]++] = rank;
    ranks.swap(moved);
  }
}

std::vector<Entry> SortDistinct(Unsorted unsorted) {
  const std::vector<Entry>& entries = unsorted.entries;
  if (entries.size() < 2) return entries;
  const bool heads_are_whole = unsorted.SkipShared();
  const size_t place_bits = std::bit_width(entries.size() - 1);
  auto [ranks, used_bits] = RanksOf(unsorted.heads, place_bits);
  SortRanks(ranks, place_bits, used_bits);

  const auto entry_of = [&](Rank rank) -> const Entry& { return entries[rank & ((Rank{1} << place_bits) - 1)]; };
  const bool ranks_are_whole = heads_are_whole && used_bits < std::numeric_limits<Rank>::digits;
  const bool ranks_are_keys = ranks_are_whole && unsorted.shortest == unsorted.longest;
  // For ranks that tie. Whole ones tie only for keys that are the same but for zeros at the end.
  const auto order = [&](Rank a, Rank b) {
    const std::string_view left = entry_of(a).key;
    const std::string_view right = entry_of(b).key;
    return ranks_are_whole ? static_cast<int>(left.size()) - static_cast<int>(right.size()) : CompareKeys(left, right);
  };
  // The ranks that stay move to the front.
  auto kept = ranks.begin();
  for (auto tie = ranks.begin(); tie != ranks.end();) {
    const auto end = std::find_if(tie + 1, ranks.end(), [&](Rank rank) { return (rank ^ *tie) >> place_bits != 0; });
    const auto differ = [&](Rank a, Rank b) { return order(a, b) != 0; };
    if (ranks_are_keys || std::adjacent_find(tie, end, differ) == end) {
      tie = end - 1;
    } else {
      boost::sort::pdqsort(tie, end, [&](Rank a, Rank b) { return std::pair(order(a, b), a) < std::pair(0, b); });
    }
    for (; tie != end; ++tie) {
      if (tie + 1 == end || differ(*tie, tie[1])) *kept++ = *tie;
    }
  }
  const auto sorted = std::span(ranks.begin(), kept) | std::views::transform(entry_of);
  return {sorted.begin(), sorted.end()};
}

// Of two entries with one key, `newer`'s stays. It is usually much the shorter list, so most of `older` is not read.
std::vector<Entry> Union(std::span<const Entry> newer, std::span<const Entry> older) {
  std::vector<Entry> both;
  both.reserve(newer.size() + older.size());
  for (const Entry& entry : newer) {
    const auto before = [&entry](const Entry& other) { return CompareKeys(other.key, entry.key) < 0; };
    size_t reach = 1;
    while (reach < older.size() && before(older[reach])) reach *= 2;
    auto rest = std::partition_point(older.begin() + reach / 2, older.begin() + std::min(reach, older.size()), before);
    both.insert(both.end(), older.begin(), rest);
    both.push_back(entry);
    older = {rest != older.end() && rest->key == entry.key ? rest + 1 : rest, older.end()};
  }
  both.insert(both.end(), older.begin(), older.end());
  return both;
}

struct EntrySource {
  bool valid() const { return !rest.empty(); }
  std::string_view key() const { return rest.front().key; }
  Result<> Next() {
    constexpr size_t kPrefetchAhead = 8;
    if (rest.size() > kPrefetchAhead) PrefetchLine(rest[kPrefetchAhead].key.data());
    rest = rest.subspan(1);
    return {};
  }
  static Result<> Damage(std::string what) { return Fail(Code::kCorrupt, std::move(what)); }

  std::span<const Entry> rest;
};

}  // namespace

std::vector<Entry> MergeKeepingFirst(const std::vector<std::span<const Entry>>& lists) {
  std::vector<EntrySource> sources(lists.size());
  std::vector<EntrySource*> pointers;
  size_t most = 0;
  for (const std::span<const Entry> list : lists) {
    pointers.push_back(&(sources[pointers.size()] = {list}));
    most += list.size();
  }
  std::vector<Entry> merged;
  merged.reserve(most);
  for (MergedCursor cursor(std::move(pointers), false); cursor.valid();) {
    merged.push_back(cursor.source().rest.front());
    const Result<> moved = cursor.Next();
    TERCET_CHECK(moved);
  }
  return merged;
}

std::vector<Entry> SortKeepingLast(const std::vector<Entry>& entries) {
  Unsorted unsorted;
  unsorted.Reserve(entries.size());
  for (const Entry& entry : entries) unsorted.Add(entry);
  return SortDistinct(std::move(unsorted));
}

std::span<const Entry> EntriesIn(std::span<const Entry> sorted, const KeyRange& range) {
  const auto first = std::ranges::lower_bound(sorted, std::string_view(range.start), {}, &Entry::key);
  return {first, std::partition_point(first, sorted.end(),
                                      [&range](const Entry& entry) { return range.Contains(entry.key); })};
}

std::span<const Entry> SortedEntries::Get() {
  if (!ready()) {
    const std::lock_guard lock(sorting_);
    if (!ready()) Sort();
  }
  return entries_;
}

void SortedEntries::Sort() {
  Unsorted fresh;
  size_t bytes_left = 0;
  for (const std::string_view batch : batches_) bytes_left += batch.size();
  std::span<const Entry> old = earlier_ ? earlier_->Get() : std::span<const Entry>();
  const auto sort_in = [&] {
    std::vector<Entry> sorted = SortDistinct(std::exchange(fresh, {}));
    entries_ = old.empty() ? std::move(sorted) : Union(sorted, old);
    old = entries_;
  };
  for (std::string_view batch : batches_) {
    // Each entry says where the next begins, so without a prefetch the cache misses would come one after another.
    constexpr size_t kLine = 64;
    constexpr size_t kAheadBytes = 2048;
    const char* fetched = batch.data();
    VisitBatch(batch, kSkipStamps, [&](const Entry& entry) {
      const char* const goal = entry.end() + std::min<size_t>(batch.end() - entry.end(), kAheadBytes);
      for (fetched = std::max(fetched, entry.end()); fetched < goal; fetched += kLine) PrefetchLine(fetched);
      if (fresh.entries.size() == kMostSortedAtOnce) sort_in();
      if (fresh.entries.empty()) fresh.Reserve(std::min(bytes_left / kSmallEntryBytes, kMostSortedAtOnce));
      if (fresh.entries.size() == fresh.entries.capacity())
        fresh.Reserve(std::min(2 * fresh.entries.size(), kMostSortedAtOnce));
      fresh.Add(entry);
    });
    bytes_left -= batch.size();
  }
  sort_in();
  earlier_.reset();
  ready_.store(true, std::memory_order_release);
}

}  // namespace tercet
