#include "feed/timeline.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>

#include "log/wal/second.h"

namespace tercet::feed {
namespace {

using archive::BaseInfo;
using archive::Chain;

// Reads enough of a shard's bases to have the first and the last of each chain.
class BaseSearch {
 public:
  explicit BaseSearch(const Timeline::ReadBase& read) : read_(read) {}

  void Search(std::span<const std::string> paths) {
    const Result<BaseInfo>& first = Read(paths.front());
    const Result<BaseInfo>& last = Read(paths.back());
    if (paths.size() <= 2 || failed_ || (first && last && first->chain.id == last->chain.id)) return;
    Search(paths.first(paths.size() / 2 + 1));
    Search(paths.subspan(paths.size() / 2));
  }
  // By path, and so oldest first.
  const std::map<std::string, Result<BaseInfo>>& found() const { return found_; }

 private:
  const Result<BaseInfo>& Read(const std::string& path) {
    const auto [place, fresh] = found_.try_emplace(path);
    Result<BaseInfo>& info = place->second;
    if (fresh) info = read_(path);
    failed_ |= !info && !archive::IsOfObject(info.error());
    return info;
  }

  const Timeline::ReadBase& read_;
  std::map<std::string, Result<BaseInfo>> found_;
  bool failed_ = false;
};

// Whether `chain` has the records of `other`, if it has got so far.
bool MayOverlap(const Chain& chain, const Chain& other) {
  return chain.era == other.era && chain.salvaged == other.salvaged && chain.timed_after <= other.timed_after;
}

}  // namespace

Result<Timeline> Timeline::Read(std::span<const std::string> paths, const ReadBase& read) {
  BaseSearch search(read);
  search.Search(paths);
  Timeline timeline;
  std::vector<Span>& spans = timeline.spans_;
  for (const auto& [path, base] : search.found()) {
    if (!base && !archive::IsOfObject(base.error())) return Fail(base.error());
    if (!base) continue;
    const auto known = std::ranges::find(spans, base->chain.id, [](const Span& span) { return span.chain.id; });
    Span& span = known != spans.end() ? *known : spans.emplace_back(Span{base->chain, base->from});
    span.until = std::max(span.until, base->from - kSecondMs);
  }
  if (spans.empty()) return Fail(search.found().begin()->second.error());
  std::ranges::sort(spans, {}, [](const Span& span) {
    return std::tuple(span.chain.salvaged, span.chain.timed_after, span.chain.id);
  });
  timeline.NoteEnds();
  return timeline;
}

void Timeline::NoteEnds() {
  for (auto span = spans_.begin(); span != spans_.end(); ++span) {
    for (auto later = span + 1; later != spans_.end(); ++later) {
      // A chain that names a rival of this one tells how far their common log was archived.
      const Chain* previous = Find(later->chain.previous);
      if (previous != nullptr && MayOverlap(*previous, span->chain) &&
          (previous == &span->chain || later->chain.previous_end > span->chain.timed_after))
        span->until = std::max(span->until, later->chain.previous_last);
    }
  }
}

std::optional<Timeline::Verdict> Timeline::At(RestorePoint point) const {
  const UnixMs end = point.second + kSecondMs;
  const Span* before = SpanAt(point);
  const Span* after = SpanAt({point.era, end});
  const Span* last = SpanAt({point.era, UINT64_MAX});
  const ClockEra first_era = spans_.front().chain.era;
  if (before == nullptr && (last != nullptr ? first_era == point.era : first_era > point.era)) return std::nullopt;
  Verdict verdict{.before = before != nullptr ? before->chain.id : 0,
                  .after = after != nullptr ? after->chain.id : 0,
                  .whole_after = Has(after, point.second),
                  .growing = after == &spans_.back(),
                  .next = end};
  if (before != after || verdict.whole_after) {
    verdict.coverage = before != after ? Coverage::kGap : Coverage::kWhole;
    return verdict;
  }
  verdict.next = UINT64_MAX;
  for (const Span& later : std::span(before != nullptr ? before + 1 : spans_.data(), spans_.data() + spans_.size())) {
    if (later.chain.era == point.era) verdict.next = std::min(verdict.next, later.from - kSecondMs);
  }
  if (verdict.next != UINT64_MAX) return verdict;
  verdict.next_era = EraAfter(point.era);
  verdict.unborn = !verdict.next_era;
  return verdict;
}

const Timeline::Span* Timeline::SpanAt(RestorePoint point) const {
  for (const Span& span : std::views::reverse(spans_)) {
    if (span.chain.era == point.era && span.from <= point.second) return &span;
  }
  return nullptr;
}

bool Timeline::Has(const Span* span, UnixMs second) const {
  return span != nullptr && (span == &spans_.back() || second < span->until);
}

// Eras go by the order of the log, and by their numbers only if the shard was down for all of this one.
std::optional<RestorePoint> Timeline::EraAfter(ClockEra era) const {
  const Span* last = SpanAt({era, UINT64_MAX});
  const auto next = std::ranges::find_if(
      spans_, [&](const Span& span) { return last != nullptr ? &span > last : span.chain.era > era; });
  return next != spans_.end() ? std::optional(RestorePoint{next->chain.era, next->from}) : std::nullopt;
}

const Chain* Timeline::Find(uint64_t chain) const {
  const auto found = std::ranges::find(spans_, chain, [](const Span& span) { return span.chain.id; });
  return found == spans_.end() ? nullptr : &found->chain;
}

bool Timeline::Continues(const archive::Section& section, uint64_t chain) const {
  const Chain* own = Find(section.chain);
  const Chain* wanted = Find(chain);
  return own != nullptr && wanted != nullptr && MayOverlap(*own, *wanted) && section.end.index > wanted->timed_after;
}

ClockEra Timeline::EraOf(UnixMs second) const {
  for (const Span& span : std::views::reverse(spans_)) {
    if (span.from <= second) return span.chain.era;
  }
  return spans_.front().chain.era;
}

bool Timeline::Repeats(UnixMs second) const {
  for (size_t i = 0; i < spans_.size(); ++i) {
    // The chain before this one may have expired. It may also have got any distance further than this one says, since
    // another backup's object can arrive late. So where the era has changed, each of its later seconds counts.
    const UnixMs reach = spans_[i].chain.previous_last;
    if (i > 0 && second < spans_[i - 1].from) continue;
    const auto repeats = [&](const Span& later) {
      return later.from <= second && ((later.chain.first <= reach && second <= reach + kLeastSetBackMs) ||
                                      (i > 0 && later.chain.era != spans_[i - 1].chain.era));
    };
    if (std::ranges::any_of(std::span(spans_).subspan(i), repeats)) return true;
  }
  return false;
}

RestorePoint Timeline::oldest() const {
  RestorePoint oldest{spans_.front().chain.era, UINT64_MAX};
  for (const Span& span : spans_) {
    if (span.chain.era == oldest.era) oldest.second = std::min(oldest.second, span.from);
  }
  return oldest;
}

}  // namespace tercet::feed
