#include "archive/ship/audit.h"

#include "archive/read/route.h"

namespace tercet::archive {

Result<Flaws> AuditRoutes(const Repository& place, std::span<const Snapshot::Shard> shards, const OnStep& on_step) {
  struct Way {
    Route route;
    UnixMs unreached = 0;  // The first such second.
    Result<> outcome;
  };
  Flaws flaws;
  if (shards.empty()) return flaws;
  std::map<ShardId, Way> ways;
  UnixMs from = UINT64_MAX;
  for (const auto& [base, position] : shards) {
    ways.emplace(base.info.shard, Way{{base.info, {.index = position}}, base.info.from});
    from = std::min(from, base.info.log_from);
  }
  const auto visit = [&](const LogName&, const Result<std::vector<Piece>>& pieces) {
    if (!pieces) return true;  // A route that needs this object names it.
    for (const Piece& piece : *pieces) {
      const auto way = ways.find(piece.section.shard);
      if (way == ways.end() || !way->second.route.Offer(piece)) continue;
      way->second.unreached = std::max(way->second.unreached, piece.section.end.second + kSecondMs);
      on_step(way->first, piece.object);
    }
    return true;
  };
  const auto judge = [&](size_t i) {
    const Base& base = shards[i].base;
    Way& way = ways.at(base.info.shard);
    way.outcome = place.CheckFilesOf(base);
    if (!way.outcome) way.unreached = base.info.from;
    if (way.outcome) way.outcome = way.route.Outcome(place);
    return way.outcome || IsOfObject(way.outcome.error()) ? Result<>() : way.outcome;
  };
  return place.WalkLog(from, Repository::Order::kOldestFirst, visit)
      .and_then([&] { return place.ForEach(shards.size(), judge); })
      .map([&] {
        for (const auto& [shard, way] : ways) {
          if (!way.outcome) flaws[shard] = {way.outcome.error(), way.unreached, way.route.forked()};
        }
        return std::move(flaws);
      });
}

Result<Flaws> AuditChains(const Repository& place, const std::vector<Claim>& claims, const OnStep& on_step) {
  std::vector<std::optional<Base>> bases(claims.size());
  const Result<> read = place.ForEach(claims.size(), [&](size_t i) {
    const auto own = [&](const BaseInfo& base) { return base.chain.id == claims[i].base.chain.id; };
    return place.LatestBase(claims[i].base.shard, own).map([&](std::optional<Base> base) {
      bases[i] = std::move(base);
    });
  });
  std::vector<Snapshot::Shard> based;
  for (size_t i = 0; i < claims.size(); ++i) {
    if (bases[i]) based.push_back({*bases[i], claims[i].end.index});
  }
  Result<Flaws> flaws = read.and_then([&] { return AuditRoutes(place, based, on_step); });
  if (!flaws) return flaws;
  for (size_t i = 0; i < claims.size(); ++i) {
    const ShardId shard = claims[i].base.shard;
    if (!bases[i]) {
      (*flaws)[shard] = {{Code::kNotFound, place.Describe(BasesFolder(shard)) + " has lost its last base"},
                         claims[i].base.chain.first};
    } else if (flaws->contains(shard) && place.Lacks(bases[i]->info.Path())) {
      flaws->erase(shard);  // It has expired meanwhile.
    }
  }
  // A folder that is not mounted would seem to have lost everything.
  return place.CheckLabel().and_then([&] { return std::move(flaws); });
}

}  // namespace tercet::archive
