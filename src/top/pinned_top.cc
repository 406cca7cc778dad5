#include "top/pinned_top.h"

#include <algorithm>

#include "base/prefetch.h"
#include "store/steps.h"

namespace tercet {
namespace {

// The most memtable entries that one search gathers, on the loop and on a worker.
constexpr size_t kMostEntriesOnLoop = 2048;
constexpr size_t kMostEntries = 8192;

using Entries = std::span<const Entry>;

Entries Within(Entries entries, const KeyRange& range) {
  const auto begin = std::ranges::lower_bound(entries, std::string_view(range.start), {}, &Entry::key);
  if (range.end.empty()) return {begin, entries.end()};
  return {begin, std::ranges::lower_bound(begin, entries.end(), std::string_view(range.end), {}, &Entry::key)};
}

struct Merged {
  std::vector<Entry> entries;
  std::optional<std::string_view> left_from;  // The first key that there was no room for.
  bool fills_step = false;
};

// Merges `sources`, newest first, as far as the query's limit, its step or `most` entries reach.
Merged MergeToLimit(std::vector<Entries> sources, const Query& query, size_t most) {
  const auto next_of = [&query](Entries source) { return query.reverse ? source.back() : source.front(); };
  Merged merged;
  uint64_t bytes = 0;
  for (uint32_t live = 0; (live < query.limit || query.one_per_tag) && !sources.empty();) {
    Entry first = next_of(sources.front());
    for (const Entries source : sources) {
      if (Precedes(next_of(source).key, first.key, query.reverse)) first = next_of(source);
    }
    merged.fills_step = query.step && !query.one_per_tag && live > 1 && bytes > query.step->bytes;
    if (merged.entries.size() == most || merged.fills_step) {
      merged.left_from = first.key;
      break;
    }
    for (Entries& source : sources) {
      if (next_of(source).key == first.key) source = source.subspan(query.reverse ? 0 : 1, source.size() - 1);
    }
    std::erase_if(sources, [](Entries source) { return source.empty(); });
    merged.entries.push_back(first);
    if (IsGone(first.state, query.wall) && !(query.with_deletions && VersionOf(first.state))) continue;
    ++live;
    bytes += StepBytes(first.key, 0);
  }
  if (query.reverse) std::ranges::reverse(merged.entries);
  return merged;
}

// Neighbouring keys were written at different times, so each value would be a wait for memory.
void PrefetchValues(Entries entries, const Query& query) {
  constexpr size_t kMostValues = 64;
  const size_t count = std::min({entries.size(), size_t{query.limit}, kMostValues});
  for (const Entry& entry : query.reverse ? entries.last(count) : entries.first(count))
    PrefetchBytes(entry.state.data(), std::min(entry.state.size(), 6 * kCacheLineBytes));
}

}  // namespace

bool PinnedTop::sorted() const {
  return std::ranges::all_of(slices, [](const MemtableSlice& slice) { return !slice.older || slice.older->ready(); });
}

void PinnedTop::Sort() const {
  for (const MemtableSlice& slice : slices) {
    if (slice.older) slice.older->Get();
  }
}

Result<Found> PinnedTop::Find(const Query& query, bool keep_tombstones, Io io) const {
  const auto search = [&](Entries entries, const Query& part) {
    if (!query.keys_only) PrefetchValues(entries, query);
    return Search(entries, *runs, part, keep_tombstones, io);
  };
  std::vector<Entries> sources;
  for (const MemtableSlice& slice : slices) {
    sources.push_back(Within(slice.recent, *query.range));
    if (slice.older) sources.push_back(Within(slice.older->Get(), *query.range));
  }
  std::erase_if(sources, [](Entries source) { return source.empty(); });
  if (sources.size() < 2) return search(sources.empty() ? Entries() : sources[0], query);
  const Merged merged = MergeToLimit(std::move(sources), query, io.blocking ? kMostEntries : kMostEntriesOnLoop);
  if (!merged.left_from) return search(merged.entries, query);
  if (!io.blocking && !merged.fills_step) return Fail(Code::kWouldBlock, "the memtables hold many rows in the range");

  // The runs say nothing of keys that the memtables' remaining entries may hide.
  Row stop = StopAt({*merged.left_from, true}, query.reverse);
  Query part = query;
  part.range = RangeFrom(*query.range, stop.key, !query.reverse);
  Result<Found> found = search(merged.entries, part);
  if (!found || found->cut_short || (!found->rows.empty() && found->rows.back().stops)) return found;
  if (std::ranges::count(found->rows, true, &Row::live) < query.limit) found->rows.push_back(std::move(stop));
  return found;
}

}  // namespace tercet
