#include "top/dead_ranges.h"

#include <algorithm>

#include "store/batch.h"
#include "store/range_check.h"
#include "store/steps.h"

namespace tercet {
namespace {

constexpr size_t kMostRanges = 8;  // Of those that took steps, and of the others.
constexpr size_t kMostWrittenKeys = 1024;
// Each write is compared with each range, which is not worth it for ranges that no scan has met for so long.
constexpr uint64_t kMostBytesUnused = 256 * kMiB;

// Leaves the part of `range` that a scan covers before it comes to `key`, which lies in it.
void CutAt(KeyRange& range, std::string_view key, bool reverse) {
  range = RangePast(range, std::string(key), !reverse).value_or(KeyRange{"-", "-"});
}

// Any key may have expired.
void Note(DeadRanges::Watch& watch, const ShardTime& stamp) {
  if (stamp.wall != 0) watch.deleted = watch.scanned;
}

void Note(DeadRanges::Watch& watch, const Entry& entry) {
  // A value with a deadline may have expired by the time it commits.
  if (IsTombstone(entry.state) || ExpiryOf(entry.state) != 0) {
    KeyRange& deleted = watch.deleted
                            ? *watch.deleted
                            : watch.deleted.emplace(KeyRange{std::string(entry.key), std::string(entry.key) + '\0'});
    if (entry.key < deleted.start) deleted.start = entry.key;
    if (!deleted.Contains(entry.key)) deleted.end = std::string(entry.key) + '\0';
  }
  if (!IsTombstone(entry.state) && watch.range.Contains(entry.key)) {
    watch.written.emplace(entry.key);
    if (watch.written.size() <= kMostWrittenKeys) return;
    const auto last = watch.written.extract(watch.reverse ? watch.written.begin() : --watch.written.end());
    CutAt(watch.range, last.value(), watch.reverse);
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
  Dead learned{Overlap(range, watch.range), watch.reverse, run != Run::kInOneStep, run == Run::kUnfinished};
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
  if (std::ranges::count(dead_, learned.took_steps, &Dead::took_steps) == kMostRanges) {
    dead_.erase(std::ranges::find(dead_, learned.took_steps, &Dead::took_steps));
  }
  dead_.push_back(std::move(learned));
  bytes_since_use_ = 0;
}

// A key that was live when the watch began, and is not now, has been deleted since.
std::optional<KeyRange> DeadRanges::Ahead(const KeyRange& unread, const Watch& watch) const {
  for (const Dead& dead : dead_) {
    KeyRange gap = Overlap(dead.range, unread);
    if (IsEmpty(gap) || ScanPlace::Of(gap, watch.reverse).key != ScanPlace::Of(unread, watch.reverse).key) continue;
    if (!watch.deleted || IsEmpty(Overlap(gap, *watch.deleted))) return gap;
  }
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
  std::vector<KeyRange> gaps;
  for (const Dead& dead : dead_) {
    if (KeyRange gap = Overlap(dead.range, range); !IsEmpty(gap)) gaps.push_back(std::move(gap));
  }
  if (!gaps.empty()) bytes_since_use_ = 0;
  std::ranges::sort(gaps, {}, &KeyRange::start);
  std::vector<KeyRange> rest;
  std::string start = range.start;
  for (KeyRange& gap : gaps) {
    if (start < gap.start) rest.push_back({std::move(start), std::move(gap.start)});
    if (gap.end == range.end) return rest;
    start = std::move(gap.end);
  }
  rest.push_back({std::move(start), range.end});
  return rest;
}

void DeadRanges::OnApplied(std::string_view batch) {
  std::erase_if(watches_, [batch](const std::weak_ptr<Watch>& watch) {
    const auto held = watch.lock();
    if (!held) return true;
    const RangeCheck scanned(held->scanned);
    VisitBatch(
        batch, [&](const ShardTime& stamp) { Note(*held, stamp); },
        [&](const Entry& entry) {
          if (scanned.Contains(entry.key)) Note(*held, entry);
        });
    return false;
  });
  if (dead_.empty()) return;
  bytes_since_use_ += batch.size();
  VisitBatch(batch, kSkipStamps, [&](const Entry& entry) {
    if (IsTombstone(entry.state)) return;
    for (Dead& dead : dead_) {
      if (dead.range.Contains(entry.key)) CutAt(dead.range, entry.key, dead.reverse);
    }
  });
  std::erase_if(dead_, [this](const Dead& dead) { return IsEmpty(dead.range) || bytes_since_use_ > kMostBytesUnused; });
}

}  // namespace tercet
