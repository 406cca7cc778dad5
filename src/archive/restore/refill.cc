#include "archive/restore/refill.h"

#include <ranges>

#include "archive/restore/context.h"

namespace tercet::restore {

using archive::ArchivedState;
using archive::Catalog;

Result<Filling> FindRefill(const archive::Repository& place, size_t shard_count,
                           const std::map<ShardId, RestorePoint>& earliest, std::optional<RestorePoint> begun) {
  const Result<Catalog> catalog = Catalog::Read(place);
  if (!catalog) return Fail(catalog.error());
  const auto sources_of = [&](ShardId shard) { return Counterparts(shard, shard_count, place.label().shard_count); };
  const auto least_in = [&](ClockEra era, ShardId shard) {
    const Counterparts sources = sources_of(shard);
    UnixMs least = 0;
    for (ShardId source = sources.first; source < sources.end; ++source)
      least = std::max(least, catalog->FirstFrom(source, earliest.at(shard), era));
    return least;
  };
  // It leaves out only the shards that are past the era.
  const auto for_all = [&](RestorePoint point) -> Result<Filling> {
    Filling filling{ArchivedState::OfSecond(place, *catalog, point)};
    for (const auto& [shard, least] : earliest) {
      if (least.era == point.era || least_in(point.era, shard) <= point.second) filling.shards.push_back(shard);
    }
    if (filling.shards.empty() && !earliest.empty())
      return Fail(Code::kUnavailable, "the archive lacks the seconds since its clocks were last set back");
    return filling;
  };
  // The latest of `times` that suits the first of `needy` that it can, and as many others as it can.
  const auto for_some = [&](ClockEra era, std::vector<TimeSpan> times,
                            std::span<const ShardId> needy) -> std::optional<Filling> {
    std::vector<ShardId> shards;
    for (const ShardId shard : needy) {
      const UnixMs least = least_in(era, shard);
      std::vector<TimeSpan> fewer = catalog->TimesOf(sources_of(shard).first, sources_of(shard).end, era, times);
      std::erase_if(fewer, [least](const TimeSpan& span) { return span.last < least; });
      if (fewer.empty()) continue;
      fewer.front().first = std::max(fewer.front().first, least);
      times = std::move(fewer);
      shards.push_back(shard);
    }
    if (shards.empty()) return std::nullopt;
    return Filling{ArchivedState::OfSecond(place, *catalog, {era, times.back().last}), std::move(shards)};
  };
  const auto all_shards = std::views::keys(earliest);
  std::vector<ShardId> needy(all_shards.begin(), all_shards.end());
  if (begun) {
    if (catalog->Has(0, place.label().shard_count, *begun)) {
      if (Result<Filling> all = for_all(*begun)) return all;
    }
    if (auto some = for_some(begun->era, {{begun->second, begun->second}}, needy)) return std::move(*some);
  }
  const Result<RestorePoint> latest = catalog->Choose(std::nullopt);
  if (!catalog->problems().empty()) return latest.and_then(for_all);
  if (latest) std::erase_if(needy, [&](ShardId shard) { return least_in(latest->era, shard) < latest->second; });
  for (const ShardId shard : needy) {
    const std::optional<RestorePoint> own = catalog->LatestOf(sources_of(shard).first, sources_of(shard).end);
    if (!own || own->second < least_in(own->era, shard)) continue;
    if (auto some = for_some(own->era, {{0, UINT64_MAX}}, needy)) return std::move(*some);
  }
  return latest.and_then(for_all);
}

}  // namespace tercet::restore
