#include "archive/restore/refill.h"

#include "archive/restore/context.h"

namespace tercet::restore {

using archive::Catalog;
using archive::Moment;

Result<Filling> FindRefill(const archive::Place& place, size_t shard_count, std::map<ShardId, UnixMs> earliest,
                           std::optional<UnixMs> begun) {
  const Result<Catalog> catalog = Catalog::Read(place);
  if (!catalog) return Fail(catalog.error());
  const auto for_all = [&](UnixMs time) {
    Filling filling{Moment::OfSecond(place, *catalog, time)};
    for (const auto& [shard, least] : earliest) filling.shards.push_back(shard);
    return filling;
  };
  // The latest of `times` that suits the first shard that needs at least `from`, and as many such others as it can.
  const auto for_some = [&](std::vector<TimeSpan> times, UnixMs from) -> std::optional<Filling> {
    std::vector<ShardId> shards;
    for (const auto& [shard, least] : earliest) {
      const Counterparts sources(shard, shard_count, place.label().shard_count);
      std::vector<TimeSpan> fewer = catalog->TimesOf(sources.first, sources.end, times);
      std::erase_if(fewer, [least = least](const TimeSpan& span) { return span.last < least; });
      if (least < from || fewer.empty()) continue;
      fewer.front().first = std::max(fewer.front().first, least);
      times = std::move(fewer);
      shards.push_back(shard);
    }
    if (shards.empty()) return std::nullopt;
    return Filling{Moment::OfSecond(place, *catalog, times.back().last), std::move(shards)};
  };
  if (begun) {
    if (catalog->Choose(begun)) return for_all(*begun);
    if (auto some = for_some({{*begun, *begun}}, 0)) return std::move(*some);
  }
  const Result<UnixMs> latest = catalog->Choose(std::nullopt);
  if (catalog->problems().empty()) {
    if (auto some = for_some({{0, UINT64_MAX}}, latest.value_or(0))) return std::move(*some);
  }
  return latest.map(for_all);
}

}  // namespace tercet::restore
