#include "archive/ship/snapshot_writer.h"

#include <fmt/core.h>

#include <numeric>
#include <ranges>

#include "archive/read/route.h"
#include "archive/ship/audit.h"
#include "archive/ship/chain_tip.h"

namespace tercet::archive {
namespace {

auto NoBase(ShardId shard) { return Fail(Code::kStale, fmt::format("shard {} has no base for a snapshot yet", shard)); }

// Makes the chain tip's base one that leads to the position.
Result<> StepBack(const Repository& place, ChainTip& chain_tip, const CommitPoint& position) {
  const BaseInfo latest = chain_tip.base.info;
  // Then the place has those indexes of another history.
  if (chain_tip.end.section.end.epoch < position.epoch) return NoBase(latest.shard);
  const auto precedes = [&](const BaseInfo& base) {
    return base.chain.id == latest.chain.id && base.covered <= position.index &&
           base.version < chain_tip.base.info.version;
  };
  while (chain_tip.base.manifest.readable_from() > position.index) {
    auto earlier = place.LatestBase(latest.shard, precedes);
    if (!earlier) return Fail(earlier.error());
    if (!*earlier) return NoBase(latest.shard);
    chain_tip.base = std::move(**earlier);
  }
  return {};
}

// Bases are deleted, and files banned, before a sweep looks for snapshots. So if neither has happened yet, every sweep
// will spare this one.
Result<> CheckBasesRemain(const Repository& place, const Snapshot& snapshot) {
  return place.ForEach(snapshot.shards.size(), [&](size_t shard) -> Result<> {
    const BaseInfo& base = snapshot.shards[shard].base.info;
    const Result<Base> found = place.ReadBase(base.Path());
    if (!found) return found.error().code == Code::kNotFound ? NoBase(base.shard) : Fail(found.error());
    const Result<> whole = place.CheckFilesOf(*found);
    return !whole && IsOfObject(whole.error()) ? NoBase(base.shard) : whole;
  });
}

bool PrecedesPurge(const BaseInfo& base, const KnownPurges& purges) {
  const auto purge = purges.find(base.chain.id);
  return purge != purges.end() && purge->second.done_at > base.version;
}

// Copies the records that follow the snapshot's bases. The copy sorts just before the object, so routes take it
// instead.
Result<> WriteCleanCopy(const Repository& place, const Snapshot& snapshot, std::span<const Piece> pieces,
                        const std::vector<std::vector<Record>>& sections, uint32_t nonce) {
  Contents contents;
  std::vector<std::string> bodies(pieces.size());
  for (size_t i = 0; i < pieces.size(); ++i) {
    Section& section = contents.sections.emplace_back(pieces[i].section);
    section.after = std::max(section.after, snapshot.shards[section.shard].base.info.covered);
    for (const Record& record : sections[i]) {
      if (record.index() > section.after) bodies[i] += record.bytes().view();
    }
    section.bytes = bodies[i].size();
  }
  return place.WriteLog({pieces.front().object.time, pieces.front().object.nonce - nonce - 1}, contents, bodies);
}

// Sees to it that the snapshot keeps no log object with records from before a purge.
Result<> LeaveOutPurgedLog(const Repository& place, Snapshot& snapshot, const KnownPurges& purges, uint32_t nonce) {
  std::vector<Route> routes;
  std::vector<LogIndex> cuts;
  for (const auto& [base, position] : snapshot.shards) {
    routes.emplace_back(base.info, Route::Goal{.index = position});
    // A base of release 0.4.0 does not name its purge.
    const auto purge = purges.find(base.info.chain.id);
    cuts.push_back(std::max(base.manifest.erasure.cut, purge != purges.end() ? purge->second.cut : 0));
  }
  if (std::ranges::max(cuts) == 0) return {};
  Result<> copied;
  const auto visit = [&](const LogName& name, const Result<std::vector<Piece>>& pieces) {
    if (name.time > snapshot.log.last) return false;
    if (!pieces) return true;  // A route that needs this object names it.
    std::vector<Piece> needed;
    bool precedes_purge = false;
    for (const Piece& piece : *pieces) {
      const ShardId shard = piece.section.shard;
      if (shard >= routes.size()) continue;
      precedes_purge |= piece.section.after < cuts[shard];
      if (routes[shard].Offer(piece)) needed.push_back(piece);
    }
    if (precedes_purge) snapshot.unkept.push_back(name);
    if (!precedes_purge || needed.empty()) return true;
    copied = place.ReadRecords(needed).and_then(
        [&](const auto& sections) { return WriteCleanCopy(place, snapshot, needed, sections, nonce); });
    return copied.has_value();
  };
  Result<> outcome =
      place.WalkLog(snapshot.log.first, Repository::Order::kOldestFirst, visit).and_then([&] { return copied; });
  for (const Route& route : routes) outcome = outcome.and_then([&] { return route.Outcome(place); });
  return outcome.map_error([](const Error& error) {
    return error.code == Code::kNotFound ? Error{Code::kStale, error.message} : error;
  });
}

}  // namespace

Result<UnixMs> LeastTimeForId(const Repository& place) {
  constexpr int64_t kYear2250Ms = 8'835'955'200'000;
  return place.ListSnapshots().map([](const std::vector<std::string>& ids) -> UnixMs {
    const auto is_taken = [&ids](int64_t time) { return !ids.empty() && SnapshotId(time, 0) <= ids.back(); };
    return *std::ranges::partition_point(std::views::iota(int64_t{0}, +kYear2250Ms), is_taken);
  });
}

Result<> CheckBasesFollowPurges(const Snapshot& snapshot, const KnownPurges& purges) {
  for (const auto& [base, position] : snapshot.shards) {
    if (PrecedesPurge(base.info, purges))
      return Fail(Code::kStale, fmt::format("shard {} has no base from after the last purge yet", base.info.shard));
  }
  return {};
}

Result<std::optional<Draft>> DraftSnapshot(const Repository& place, uint64_t run, const Cut& cut,
                                           const KnownPurges& purges, const std::vector<NodeId>& checkers) {
  std::vector<ShardId> shards(cut.positions.size());
  std::iota(shards.begin(), shards.end(), ShardId{0});
  auto chain_tips = FindChainTips(place, shards);
  if (!chain_tips) return Fail(chain_tips.error());
  for (const ShardId shard : shards) {
    const auto found = chain_tips->find(shard);
    if (found == chain_tips->end()) return NoBase(shard);
    const Chain& chain = found->second.base.info.chain;
    // A salvage after the cut may have given up some of what it has.
    if (chain.run != run || chain.salvaged > cut.positions[shard].epoch) return NoBase(shard);
    if (found->second.end.section.end.index < cut.positions[shard].index) return std::nullopt;
    if (PrecedesPurge(found->second.base.info, purges)) return std::nullopt;
  }
  const Result<> based = place.ForEach(shards.size(), [&](size_t shard) {
    return StepBack(place, chain_tips->at(shards[shard]), cut.positions[shard]);
  });
  if (!based) return Fail(based.error());

  Snapshot snapshot{.time = cut.time, .log = {UINT64_MAX, 0}, .request = cut.snapshot.request};
  for (auto& [shard, chain_tip] : *chain_tips) {
    snapshot.log.first = std::min(snapshot.log.first, chain_tip.base.info.log_from);
    snapshot.log.last = std::max(snapshot.log.last, chain_tip.end.object.time);
    snapshot.shards.push_back({std::move(chain_tip.base), cut.positions[shard].index});
  }
  std::map<NodeId, std::vector<LogName>> objects;
  const Result<Flaws> flaws = AuditRoutes(place, snapshot.shards, [&](ShardId shard, const LogName& object) {
    std::vector<LogName>& needed = objects[checkers.at(shard)];
    if (needed.empty() || needed.back() != object) needed.push_back(object);
  });
  if (!flaws) return Fail(flaws.error());
  // The shard's backup soon finds the same, and begins a new chain.
  if (!flaws->empty()) return Fail(Code::kStale, flaws->begin()->second.error.message);
  return CheckBasesFollowPurges(snapshot, purges).map([&] {
    return std::optional(Draft{std::move(snapshot), checkers, std::move(objects)});
  });
}

Result<> WriteSnapshot(const Repository& place, const std::string& id, Snapshot snapshot, const KnownPurges& purges,
                       uint32_t nonce) {
  if (Result<> clean = LeaveOutPurgedLog(place, snapshot, purges, nonce); !clean) return clean;
  const Result<> written =
      place.WriteSnapshot(id, snapshot).and_then([&] { return CheckBasesRemain(place, snapshot); }).and_then([&] {
        return place.WriteMark(id, snapshot);
      });
  if (written) return {};
  return place.RemoveWithMark(SnapshotPath(id)).and_then([&]() -> Result<> { return Fail(written.error()); });
}

}  // namespace tercet::archive
