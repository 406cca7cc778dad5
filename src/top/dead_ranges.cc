#include "top/dead_ranges.h"

#include <algorithm>

#include "store/batch.h"
#include "store/range_check.h"
#include "store/steps.h"
#include "top/sorted_entries.h"

namespace tercet {
namespace {

constexpr size_t kMostLongRanges = 256;  // Those that took steps.
constexpr size_t kMostShortRanges = 8;
constexpr size_t kMostWrittenKeys = 1024;
constexpr size_t kMostKeysOfABatch = 16 * kMostWrittenKeys;  // That all watches together take note of.
// With more, it is cheaper to sort a whole batch than to compare each key with each watch.
constexpr size_t kFewWatches = 8;
// Each write is compared with each range, which is not worth it for ranges that no scan has met for so long.
constexpr uint64_t kMostBytesUnused = 256 * kMiB;

// Leaves the part of `range` that a scan covers before it comes to `key`, which lies in it.
void CutAt(KeyRange& range, std::string_view key, bool reverse) {
  range = RangePast(range, std::string(key), !reverse).value_or(KeyRange{"-", "-"});
}

// A value with a deadline may have expired by the time it commits.
bool MayDelete(const Entry& entry) { return IsTombstone(entry.state) || ExpiryOf(entry.state) != 0; }

void NoteDeleted(DeadRanges::Watch& watch, std::span<const Entry> sorted) {
  const std::span<const Entry> entries = EntriesIn(sorted, watch.scanned);
  if (entries.empty()) return;
  const KeyRange bounds{std::string(entries.front().key), std::string(entries.back().key) + '\0'};
  KeyRange& deleted = watch.deleted ? *watch.deleted : watch.deleted.emplace(bounds);
  deleted.start = std::min(deleted.start, bounds.start);
  if (!deleted.Contains(entries.back().key)) deleted.end = bounds.end;
}

void NoteWritten(DeadRanges::Watch& watch, std::span<const Entry> sorted, size_t most) {
  const std::span<const Entry> entries = EntriesIn(sorted, watch.range);
  for (size_t i = 0; i < entries.size(); ++i) {
    const std::string_view key = entries[watch.reverse ? entries.size() - 1 - i : i].key;
    if (!watch.range.Contains(key)) return;
    if (i == most) return CutAt(watch.range, key, watch.reverse);
    watch.written.emplace(key);
    if (watch.written.size() <= kMostWrittenKeys) continue;
    const auto last = watch.written.extract(watch.reverse ? watch.written.begin() : --watch.written.end());
    if (watch.range.Contains(last.value())) CutAt(watch.range, last.value(), watch.reverse);
  }
}

// The batch is sorted once, so that no watch need visit all its keys.
void Note(const std::vector<std::shared_ptr<DeadRanges::Watch>>& watches, std::string_view batch) {
  std::vector<RangeCheck> scanned;
  std::vector<RangeCheck> unwritten;
  for (const auto& watch : watches) {
    scanned.emplace_back(watch->scanned);
    unwritten.emplace_back(watch->range);
  }
  const auto in_any = [](const std::vector<RangeCheck>& ranges, const Entry& entry) {
    return ranges.size() > kFewWatches ||
           std::ranges::any_of(ranges, [&entry](const RangeCheck& range) { return range.Contains(entry.key); });
  };
  std::vector<Entry> deleted;
  std::vector<Entry> written;
  bool any_may_expire = false;
  VisitBatch(
      batch, [&](const ShardTime& stamp) { any_may_expire |= stamp.wall != 0; },
      [&](const Entry& entry) {
        if (!in_any(scanned, entry)) return;
        if (MayDelete(entry)) deleted.push_back(entry);
        if (!IsTombstone(entry.state) && in_any(unwritten, entry)) written.push_back(entry);
      });
  for (std::vector<Entry>* entries : {&deleted, &written}) {
    if (entries->size() > 1) *entries = SortKeepingLast(*entries);
  }
  for (const auto& watch : watches) {
    if (any_may_expire) watch->deleted = watch->scanned;
    NoteDeleted(*watch, deleted);
    NoteWritten(*watch, written, kMostKeysOfABatch / watches.size());
  }
}

}  // namespace

void DeadRanges::Watch::Pass(const std::string& key) {
  CutAt(scanned, key, !reverse);
  range = Overlap(range, scanned);
  std::erase_if(written, [this](const std::string& each) { return !range.Contains(each); });
}

std::shared_ptr<DeadRanges::Watch> DeadRanges::BeginWatch(const KeyRange& range, bool reverse) {
  std::erase_if(watches_, [](const auto& watch) { return watch.expired(); });
  auto watch = std::make_shared<Watch>(Watch{range, range, reverse});
  watches_.push_back(watch);
  return watch;
}

void DeadRanges::Learn(const KeyRange& range, const Watch& watch, Run run) {
  Dead learned{Overlap(range, watch.range), watch.reverse, run != Run::kInOneStep, run == Run::kUnfinished, ++learned_};
  for (const std::string& key : watch.written) {
    if (learned.range.Contains(key)) CutAt(learned.range, key, watch.reverse);
  }
  if (IsEmpty(learned.range)) return;
  std::erase_if(dead_, [&learned](const Dead& known) {
    KeyRange& joined = learned.range;
    if (IsEmpty(Overlap(known.range, joined))) return false;
    joined.start = std::min(joined.start, known.range.start);
    if (!joined.end.empty()) joined.end = known.range.end.empty() ? "" : std::max(joined.end, known.range.end);
    learned.took_steps |= known.took_steps;
    return true;
  });
  if (std::ranges::count(dead_, learned.took_steps, &Dead::took_steps) ==
      static_cast<ptrdiff_t>(learned.took_steps ? kMostLongRanges : kMostShortRanges)) {
    dead_.erase(std::ranges::min_element(dead_, {}, [&learned](const Dead& dead) {
      return std::pair(dead.took_steps != learned.took_steps, dead.number);
    }));
  }
  const auto place = std::ranges::partition_point(
      dead_, [&learned](const Dead& dead) { return dead.range.start < learned.range.start; });
  dead_.insert(place, std::move(learned));
  bytes_since_use_ = 0;
}

std::span<const DeadRanges::Dead> DeadRanges::In(const KeyRange& range) const {
  const auto before = [](const KeyRange& a, const KeyRange& b) { return !a.end.empty() && a.end <= b.start; };
  const auto first = std::ranges::partition_point(dead_, [&](const Dead& dead) { return before(dead.range, range); });
  if (IsEmpty(range)) return {};
  return {first,
          std::partition_point(first, dead_.end(), [&](const Dead& dead) { return !before(range, dead.range); })};
}

// A key that was live when the watch began, and is not now, has been deleted since.
std::optional<KeyRange> DeadRanges::Ahead(const KeyRange& unread, const Watch& watch) const {
  const std::span<const Dead> ahead = In(unread);
  if (ahead.empty()) return std::nullopt;
  KeyRange gap = Overlap((watch.reverse ? ahead.back() : ahead.front()).range, unread);
  if (ScanPlace::Of(gap, watch.reverse).key != ScanPlace::Of(unread, watch.reverse).key) return std::nullopt;
  if (!watch.deleted || IsEmpty(Overlap(gap, *watch.deleted))) return gap;
  return std::nullopt;
}

bool DeadRanges::UnfinishedAt(std::string_view bound, bool reverse) const {
  return std::ranges::any_of(dead_, [bound, reverse](const Dead& dead) {
    return dead.unfinished && dead.reverse == reverse && ScanPlace::Of(dead.range, !reverse).key == bound;
  });
}

bool DeadRanges::UnderWay(std::string_view bound, bool reverse) const {
  return std::ranges::any_of(watches_, [bound, reverse](const std::weak_ptr<Watch>& watch) {
    const auto held = watch.lock();
    return held && held->reverse == reverse && held->digging_at == bound;
  });
}

std::vector<KeyRange> DeadRanges::Rest(const KeyRange& range) {
  std::vector<KeyRange> rest;
  std::string start = range.start;
  for (const Dead& dead : In(range)) {
    bytes_since_use_ = 0;
    KeyRange gap = Overlap(dead.range, range);
    if (start < gap.start) rest.push_back({std::move(start), std::move(gap.start)});
    if (gap.end == range.end) return rest;
    start = std::move(gap.end);
  }
  rest.push_back({std::move(start), range.end});
  return rest;
}

void DeadRanges::OnApplied(std::string_view batch) {
  std::vector<std::shared_ptr<Watch>> held;
  std::erase_if(watches_, [&held](const std::weak_ptr<Watch>& watch) {
    std::shared_ptr<Watch> one = watch.lock();
    if (!one) return true;
    held.push_back(std::move(one));
    return false;
  });
  if (!held.empty()) Note(held, batch);
  if (dead_.empty()) return;
  bytes_since_use_ += batch.size();
  VisitBatch(batch, kSkipStamps, [&](const Entry& entry) {
    if (IsTombstone(entry.state)) return;
    const auto after =
        std::ranges::partition_point(dead_, [&entry](const Dead& dead) { return dead.range.start <= entry.key; });
    if (after == dead_.begin() || !after[-1].range.Contains(entry.key)) return;
    CutAt(after[-1].range, entry.key, after[-1].reverse);
    if (IsEmpty(after[-1].range)) dead_.erase(after - 1);
  });
  if (bytes_since_use_ > kMostBytesUnused) dead_ = {};
}

}  // namespace tercet
