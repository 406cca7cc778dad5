#include "archive/eras.h"

#include <algorithm>

#include "base/check.h"

namespace tercet::archive {

std::vector<EraSpan> SeparateEras(std::span<const EraSpan> spans) {
  std::vector<EraSpan> left(spans.begin(), spans.end());
  for (size_t later = 0; later < spans.size(); ++later) {
    for (size_t earlier = 0; earlier < later; ++earlier) {
      if (spans[earlier].era == spans[later].era) continue;
      const bool revokes = later + 1 == spans.size() || spans[later].seconds.last >= spans[earlier].seconds.last;
      const UnixMs taken_from = spans[revokes ? later : earlier].seconds.first;
      UnixMs& last = left[revokes ? earlier : later].seconds.last;
      last = std::min(last, taken_from - std::min(taken_from, kSecondMs));
    }
  }
  std::erase_if(left,
                [](const EraSpan& span) { return span.seconds.last < span.seconds.first || span.seconds.last == 0; });
  std::ranges::sort(left, {}, &EraSpan::seconds);
  for (size_t i = 1; i < left.size(); ++i) TERCET_CHECK(left[i - 1].seconds.last < left[i].seconds.first);
  return left;
}

}  // namespace tercet::archive
