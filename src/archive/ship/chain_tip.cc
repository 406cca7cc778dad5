#include "archive/ship/chain_tip.h"

#include "archive/catalog.h"

namespace tercet::archive {
namespace {

// Release 0.4.0 has the epoch only in the records.
Result<> FillInEpoch(const Repository& place, Piece& end) {
  if (end.section.end.epoch != Epoch{}) return {};
  const auto records = place.ReadRecords(end);
  if (records && !records->empty()) end.section.end.epoch = records->back().epoch();
  return records || IsOfObject(records.error()) ? Result<>() : Fail(records.error());
}

// Two backups may have written rival chains, and the one that was given up may have the latest base.
Result<std::optional<ChainTip>> Furthest(const Repository& place, const Base& latest, std::vector<Piece> ends) {
  std::ranges::stable_sort(ends, std::greater<>(), [](const Piece& end) { return end.section.end.index; });
  for (Piece& end : ends) {
    const auto leads_there = [&end](const BaseInfo& base) {
      return base.chain.id == end.section.chain && base.archived <= end.section.end.index;
    };
    if (end.section.end.index < latest.info.archived) break;
    auto base = leads_there(latest.info) ? latest : place.LatestBase(latest.info.shard, leads_there);
    if (!base) return Fail(base.error());
    if (*base) return FillInEpoch(place, end).map([&] { return std::optional(ChainTip{std::move(**base), end}); });
  }
  return std::nullopt;
}

}  // namespace

Result<std::map<ShardId, ChainTip>> FindChainTips(const Repository& place, const std::vector<ShardId>& shards) {
  std::vector<std::optional<Base>> latest(shards.size());
  const Result<> read = place.ForEach(shards.size(), [&](size_t i) {
    return place.LatestBase(shards[i]).map([&](std::optional<Base> base) { latest[i] = std::move(base); });
  });
  if (!read) return Fail(read.error());
  std::erase(latest, std::nullopt);
  std::vector<BaseInfo> bases(latest.size());
  std::ranges::transform(latest, bases.begin(), [](const auto& base) { return base->info; });
  std::vector<Error> passed_over;  // Their records are shipped again, if a node still holds them.
  const auto ends = FindEnds(place, bases, passed_over);
  if (!ends) return Fail(ends.error());
  std::vector<std::vector<Piece>> ends_of(place.label().shard_count);
  for (const auto& [chain, end] : *ends) {
    if (end.section.shard < ends_of.size()) ends_of[end.section.shard].push_back(end);
  }

  std::vector<std::optional<ChainTip>> furthest(latest.size());
  const Result<> chosen = place.ForEach(latest.size(), [&](size_t i) {
    return Furthest(place, *latest[i], ends_of[bases[i].shard]).map([&](auto one) { furthest[i] = std::move(one); });
  });
  // A folder that is not mounted would pass for an empty archive.
  return chosen.and_then([&] { return place.CheckLabel(); }).map([&] {
    std::map<ShardId, ChainTip> chain_tips;
    for (size_t i = 0; i < furthest.size(); ++i) {
      if (furthest[i]) chain_tips.emplace(bases[i].shard, std::move(*furthest[i]));
    }
    return chain_tips;
  });
}

}  // namespace tercet::archive
