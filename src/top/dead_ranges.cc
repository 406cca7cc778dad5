#include "top/dead_ranges.h"

#include <algorithm>

#include "store/batch.h"
#include "store/paging.h"

namespace tercet {
namespace {

constexpr size_t kMostRanges = 8;
// Each write is compared with each range, which is not worth it for ranges that no scan has met for so long.
constexpr uint64_t kMostBytesUnused = 256 * kMiB;

void Shorten(DeadRanges::Unwritten& unwritten, std::string_view batch) {
  while (const auto entry = TakeEntry(batch)) {
    if (!unwritten.range.Contains(entry->key) || IsTombstone(entry->state)) continue;
    const auto left = RangePast(unwritten.range, std::string(entry->key), !unwritten.reverse);
    if (left) unwritten.range = *left;
    unwritten.empty |= !left || IsEmpty(*left);
  }
}

}  // namespace

std::shared_ptr<const DeadRanges::Unwritten> DeadRanges::Watch(const KeyRange& range, bool reverse) {
  std::erase_if(watches_, [](const auto& watch) { return watch.expired(); });
  auto watch = std::make_shared<Unwritten>(Unwritten{range, reverse});
  watches_.push_back(watch);
  return watch;
}

void DeadRanges::Learn(const KeyRange& range, const Unwritten& watch) {
  Unwritten learned{Overlap(range, watch.range), watch.reverse};
  if (watch.empty || IsEmpty(learned.range)) return;
  std::erase_if(dead_, [&learned](const Unwritten& known) {
    KeyRange& joined = learned.range;
    if (IsEmpty(Overlap(known.range, joined))) return false;
    joined.start = std::min(joined.start, known.range.start);
    if (!joined.end.empty()) joined.end = known.range.end.empty() ? "" : std::max(joined.end, known.range.end);
    return true;
  });
  if (dead_.size() == kMostRanges) dead_.erase(dead_.begin());
  dead_.push_back(std::move(learned));
  bytes_since_use_ = 0;
}

std::vector<KeyRange> DeadRanges::Rest(const KeyRange& range) {
  std::vector<KeyRange> gaps;
  for (const Unwritten& dead : dead_) {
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
  std::erase_if(watches_, [batch](const std::weak_ptr<Unwritten>& watch) {
    const auto held = watch.lock();
    if (held) Shorten(*held, batch);
    return !held;
  });
  if (dead_.empty()) return;
  bytes_since_use_ += batch.size();
  for (Unwritten& dead : dead_) Shorten(dead, batch);
  std::erase_if(dead_, [this](const Unwritten& dead) { return dead.empty || bytes_since_use_ > kMostBytesUnused; });
}

}  // namespace tercet
