#include "archive/catalog.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>

#include "archive/history.h"
#include "base/calendar.h"
#include "log/wal/second.h"

namespace tercet::archive {
namespace {

std::vector<TimeSpan> Common(const std::vector<TimeSpan>& some, const std::vector<TimeSpan>& others) {
  std::vector<TimeSpan> common;
  for (const TimeSpan& one : some) {
    for (const TimeSpan& other : others) {
      const TimeSpan both{std::max(one.first, other.first), std::min(one.last, other.last)};
      if (both.first <= both.last) common.push_back(both);
    }
  }
  return Joined(std::move(common));
}

// Its backup would have removed it, had it lived.
bool CameTooLate(const Repository& place, const Base& base, const std::vector<std::string>& marks) {
  const std::string path = base.info.Path();
  if (!base.awaits_mark || std::ranges::binary_search(marks, path.substr(path.rfind('/') + 1))) return false;
  if (marks.empty() || path > BasesFolder(base.info.shard) + '/' + marks.back()) return false;
  const Result<> whole = place.CheckFilesOf(base);
  return !whole && IsOfObject(whole.error());
}

enum class Which : uint8_t { kFirst, kLast };

// Orders a shard's chains by where they began, which depends on no clock.
auto StartOf(const BaseInfo& base) { return std::tuple(base.chain.salvaged, base.chain.timed_after, base.chain.id); }

// One base of each chain of a shard, in that order.
std::vector<BaseInfo> OneOfEachChain(std::span<const BaseInfo> bases, Which which) {
  std::vector<BaseInfo> chosen(bases.begin(), bases.end());
  if (which == Which::kLast) std::ranges::reverse(chosen);
  std::ranges::stable_sort(chosen, {}, StartOf);
  chosen.erase(std::ranges::unique(chosen, {}, StartOf).begin(), chosen.end());
  return chosen;
}

}  // namespace

Result<std::map<uint64_t, Piece>> FindEnds(const Repository& place, std::span<const BaseInfo> bases,
                                           std::vector<Error>& problems) {
  std::map<uint64_t, Piece> ends;
  if (bases.empty()) return ends;
  std::map<uint64_t, const BaseInfo*> sought;
  for (const BaseInfo& base : bases) sought[base.chain.id] = &base;
  const auto visit = [&](const LogName& name, const Result<std::vector<Piece>>& pieces) {
    // A backup that has been replaced may have written old records late. But no object has a second after its name.
    const auto ends_later = [&](uint64_t chain, LogIndex least) {
      const auto end = ends.find(chain);
      return end != ends.end() && end->second.section.end.index >= least && end->second.section.end.second > name.time;
    };
    std::erase_if(sought, [&](const auto& entry) {
      const BaseInfo& base = *entry.second;
      return ends_later(base.chain.id, base.archived) || ends_later(base.chain.previous, base.archived);
    });
    if (sought.empty()) return false;
    if (!pieces) problems.push_back(pieces.error());
    for (const Piece& piece : pieces ? std::span(*pieces) : std::span<const Piece>()) {
      Piece& end = ends[piece.section.chain];
      if (piece.section.end.index > end.section.end.index) end = piece;
    }
    return true;
  };
  const UnixMs from = std::ranges::min(bases, {}, &BaseInfo::log_from).log_from;
  return place.WalkLog(from, Repository::Order::kNewestFirst, visit).map([&] {
    for (const BaseInfo& base : bases) {
      if (ends[base.chain.id].section.end.index < base.archived) ends.erase(base.chain.id);
    }
    return std::move(ends);
  });
}

Result<Catalog> Catalog::Read(const Repository& place) {
  const size_t count = place.label().shard_count;
  Catalog catalog;
  catalog.bases_.resize(count);
  catalog.missing_bases_.resize(count);
  catalog.furthest_.resize(count);
  std::vector<std::vector<Error>> problems(count);
  const auto read = [&](size_t shard) {
    return catalog.ReadBases(place, static_cast<ShardId>(shard), problems[shard]);
  };
  if (const Result<> all = place.ForEach(count, read); !all) return Fail(all.error());
  for (const std::vector<Error>& some : problems) std::ranges::copy(some, std::back_inserter(catalog.problems_));
  catalog.NoteEndsOfSucceededChains();
  if (const Result<> found = catalog.FindOpenEnds(place); !found) return Fail(found.error());
  for (ShardId shard = 0; shard < count; ++shard) {
    catalog.NoteMissingBases(place, shard);
    catalog.DropForkedSeconds(place, shard);
  }
  catalog.FindOfferedSeconds();
  return catalog;
}

Result<> Catalog::ReadBases(const Repository& place, ShardId shard, std::vector<Error>& problems) {
  const auto marks = place.List(MarkOf(BasesFolder(shard)));
  const auto paths = marks.and_then([&](const auto&) { return place.ListBases(shard); });
  if (!paths) return Fail(paths.error());
  if (paths->empty() && place.Lacks(kBasesErasedPath))
    problems.push_back({Code::kNotFound, place.Describe(BasesFolder(shard)) + " holds no base"});
  for (const std::string& path : *paths) {
    const Result<Base> base = place.ReadBase(path);
    if (base) {
      if (!CameTooLate(place, *base, *marks)) bases_[shard].push_back(base->info);
    } else if (base.error().code == Code::kCorrupt) {
      problems.push_back(base.error());
    } else if (base.error().code != Code::kNotFound) {  // It may have expired a moment ago.
      return Fail(base.error());
    }
  }
  const auto listed = [&](const std::string& leaf) {
    return std::ranges::binary_search(*paths, BasesFolder(shard) + '/' + leaf);
  };
  if (std::ranges::all_of(*marks, listed)) return {};
  return place.ListMissing(BasesFolder(shard)).map([&](auto missing) { missing_bases_[shard] = std::move(missing); });
}

void Catalog::Extend(uint64_t chain, const End& end) {
  End& known = ends_[chain];
  known = {std::max(known.second, end.second), std::max(known.index, end.index)};
}

void Catalog::NoteFurthest(const Section& section) {
  if (section.shard < furthest_.size() && section.end.index > furthest_[section.shard].end.index)
    furthest_[section.shard] = section;
}

// A successor knows only how far its own backup saw the chain go. Another backup may have gone on with it.
void Catalog::NoteEndsOfSucceededChains() {
  for (const std::vector<BaseInfo>& bases : bases_) {
    for (const BaseInfo& base : bases) Extend(base.chain.previous, {base.chain.previous_last, base.chain.previous_end});
    for (const BaseInfo& base : bases) {
      const auto end = ends_.find(base.chain.id);
      if (end != ends_.end() && base.from > end->second.second + kSecondMs) ends_.erase(end);
    }
  }
}

Result<> Catalog::FindOpenEnds(const Repository& place) {
  // They are read before the log, since they are written after it.
  const auto receipts = place.ReadReceipts();
  if (!receipts) return Fail(receipts.error());
  const auto is_open = [this](const BaseInfo& base) {
    const auto previous = ends_.find(base.chain.previous);
    return !ends_.contains(base.chain.id) && (previous == ends_.end() || previous->second.index < base.archived);
  };
  for (const Which which : {Which::kLast, Which::kFirst}) {
    std::vector<BaseInfo> open;
    for (const std::vector<BaseInfo>& bases : bases_) {
      std::ranges::copy_if(OneOfEachChain(bases, which), std::back_inserter(open), [&](const BaseInfo& base) {
        return which == Which::kLast ? !ends_.contains(base.chain.id) : is_open(base);
      });
    }
    const auto ends = FindEnds(place, open, problems_);
    if (!ends) return Fail(ends.error());
    for (const auto& [chain, piece] : *ends) {
      Extend(chain, {piece.section.end.second, piece.section.end.index});
      NoteFurthest(piece.section);
      last_found_.emplace(chain, piece.section.end);
    }
    for (const BaseInfo& base : open) {
      if (which != Which::kLast || !is_open(base) || place.Lacks(base.Path())) continue;
      problems_.push_back({Code::kNotFound, fmt::format("{} lacks objects that were written before {}",
                                                        place.Describe(kLogFolder), base.Path())});
    }
    for (const auto& [object, section, heeds_fences] : *receipts) {
      const auto end = ends->find(section.chain);
      if (end != ends->end() && end->second.section.end.index < section.end.index && place.Lacks(object.Path()))
        problems_.push_back(place.Missing(object.Path()));
    }
  }
  // After a step back of the clocks, the newest objects may have names that the walk does not reach.
  for (const Receipt& receipt : *receipts) {
    if (!ends_.contains(receipt.section.chain) && !place.Lacks(receipt.object.Path())) NoteFurthest(receipt.section);
  }
  return {};
}

void Catalog::NoteMissingBases(const Repository& place, ShardId shard) {
  LogIndex reached = 0;
  for (const BaseInfo& base : bases_[shard]) reached = std::max(reached, ends_[base.chain.id].index);
  for (const std::string& path : missing_bases_[shard]) {
    if (ArchivedByBase(path) > reached) problems_.push_back(place.Missing(path));
  }
}

void Catalog::DropForkedSeconds(const Repository& place, ShardId shard) {
  std::vector<ChainPoint> points;
  for (const Which which : {Which::kFirst, Which::kLast}) {
    for (const BaseInfo& base : OneOfEachChain(bases_[shard], which)) {
      points.push_back({base.chain, PositionOf(base)});
      if (const auto end = last_found_.find(base.chain.id); which == Which::kLast && end != last_found_.end())
        points.push_back({base.chain, end->second});
    }
  }
  const std::optional<UnixMs> shared = FindFork(points);
  if (!shared) return;
  if (!forked_) {
    forked_ = shard;
    problems_.insert(problems_.begin(), place.Forked(shard));
  }
  for (const BaseInfo& base : bases_[shard]) ends_[base.chain.id].second = std::min(LastOf(base), *shared);
}

void Catalog::FindOfferedSeconds() {
  std::set<ClockEra> eras;
  for (const std::vector<BaseInfo>& bases : bases_) {
    for (const BaseInfo& base : bases) eras.insert(base.chain.era);
  }
  std::vector<EraSpan> spans;
  for (const ClockEra era : eras) {
    std::vector<TimeSpan> revoked;
    for (ShardId shard = 0; shard < shard_count(); ++shard) DropRevokedSeconds(shard, era, revoked);
    for (const TimeSpan& span : Joined(std::move(revoked))) DropFromAllShards(era, span);
    for (const TimeSpan& span : TimesOf(0, shard_count(), era)) spans.push_back({era, span});
  }
  std::ranges::stable_sort(spans, {}, [this](const EraSpan& span) {
    return StartOf(BaseFor(0, {span.era, span.seconds.last}));
  });
  offered_ = SeparateEras(spans);
}

// Once the clocks are set back, the seconds that they had logged ahead go. But if the later chain ends before it has
// caught up, it may be the one with the wrong clocks, and the earlier one stands.
void Catalog::DropRevokedSeconds(ShardId shard, ClockEra era, std::vector<TimeSpan>& revoked) {
  std::vector<BaseInfo> chains = OneOfEachChain(bases_[shard], Which::kLast);
  std::erase_if(chains, [era](const BaseInfo& base) { return base.chain.era != era; });
  for (auto earlier = chains.begin(); earlier != chains.end(); ++earlier) {
    auto& [last, index] = ends_[earlier->chain.id];
    for (auto later = earlier + 1; later != chains.end(); ++later) {
      // Chains that overlap in the log have the same seconds.
      if (later->chain.salvaged == earlier->chain.salvaged && later->chain.timed_after < index) continue;
      if (later + 1 != chains.end() && LastOf(*later) < last) continue;
      if (SetBack(last, later->chain.first)) revoked.push_back({later->chain.first, last});
      last = std::min(last, later->chain.first - kSecondMs);
    }
  }
}

// Shards get their new bases one by one. Until all have, a second would mix their old and new chains.
void Catalog::DropFromAllShards(ClockEra era, const TimeSpan& revoked) {
  for (const std::vector<BaseInfo>& bases : bases_) {
    for (const BaseInfo& base : bases) {
      const UnixMs last = LastOf(base);
      const bool went_on = SetBack(last, revoked.last);
      if (base.chain.era == era && base.chain.first < revoked.first && !went_on)
        ends_[base.chain.id].second = std::min(last, revoked.first - kSecondMs);
    }
  }
}

Catalog::End Catalog::EndOf(const BaseInfo& base) const {
  const auto found = ends_.find(base.chain.id);
  return found != ends_.end() ? found->second : End();
}

std::vector<TimeSpan> Catalog::Times() const {
  std::vector<TimeSpan> times(offered_.size());
  std::ranges::transform(offered_, times.begin(), &EraSpan::seconds);
  return Joined(std::move(times));
}

std::optional<RestorePoint> Catalog::Latest() const {
  if (offered_.empty()) return std::nullopt;
  return RestorePoint{offered_.back().era, offered_.back().seconds.last};
}

Result<RestorePoint> Catalog::Choose(std::optional<UnixMs> wanted) const {
  const std::optional<RestorePoint> latest = Latest();
  const std::string cause = problems_.empty() ? "" : fmt::format(" ({})", problems_.front().message);
  if (!latest) return Fail(Code::kNotFound, "the archive has no time that can be read" + cause);
  if (!wanted && problems_.empty()) return *latest;
  if (!wanted) {
    return Fail(Code::kCorrupt,
                fmt::format("the archive's latest time is in doubt{}; try --at {}", cause, FormatTime(latest->second)));
  }
  const auto within = [&](const EraSpan& span) { return std::clamp(*wanted, span.seconds.first, span.seconds.last); };
  const EraSpan nearest = std::ranges::min(offered_, {}, [&](const EraSpan& span) {
    return std::max(within(span), *wanted) - std::min(within(span), *wanted);
  });
  if (within(nearest) == *wanted) return RestorePoint{nearest.era, *wanted};
  return Fail(Code::kNotFound, fmt::format("the archive can't be read at {}{}; the nearest time that can is {}",
                                           FormatTime(*wanted), cause, FormatTime(within(nearest))));
}

std::vector<TimeSpan> Catalog::TimesOf(size_t first, size_t end, ClockEra era, std::vector<TimeSpan> among) const {
  for (const std::vector<BaseInfo>& bases : std::span(bases_).subspan(first, end - first)) {
    std::vector<TimeSpan> own;
    for (const BaseInfo& base : bases) {
      if (base.chain.era == era) own.push_back({base.from, LastOf(base)});
    }
    among = Common(among, own);
  }
  return among;
}

std::optional<RestorePoint> Catalog::LatestOf(size_t first, size_t end) const {
  for (const auto chains = OneOfEachChain(bases_[first], Which::kLast);
       const BaseInfo& base : std::views::reverse(chains)) {
    const std::vector<TimeSpan> times = TimesOf(first, end, base.chain.era);
    if (!times.empty()) return RestorePoint{base.chain.era, times.back().last};
  }
  return std::nullopt;
}

// Of two chains that have the second, the one that goes further counts.
const BaseInfo& Catalog::BaseFor(ShardId shard, RestorePoint point) const {
  return *std::ranges::max_element(bases_[shard], {}, [&](const BaseInfo& base) {
    return std::tuple(base.chain.era == point.era, base.from <= point.second, LastOf(base), base.from);
  });
}

UnixMs Catalog::FirstFrom(ShardId shard, RestorePoint point, ClockEra era) const {
  if (era == point.era) return point.second;
  UnixMs first = UINT64_MAX;
  for (const auto chains = OneOfEachChain(bases_[shard], Which::kLast);
       const BaseInfo& base : std::views::reverse(chains)) {
    if (base.chain.era == point.era) return first;
    if (base.chain.era == era) first = std::min(first, base.chain.first);
  }
  // The era of `point` has expired, or else this is an old copy of the place.
  return era > point.era ? first : UINT64_MAX;
}

bool Catalog::Follows(ShardId shard, RestorePoint later, RestorePoint earlier) const {
  if (later.era != earlier.era) return later.second >= FirstFrom(shard, earlier, later.era);
  return later.second > earlier.second || FollowsThoughEarlier(shard, later, earlier.second);
}

// The clocks were set back in between, and have not got that far again.
bool Catalog::FollowsThoughEarlier(ShardId shard, RestorePoint later, UnixMs earlier) const {
  const Chain& chain = BaseFor(shard, later).chain;
  const auto got_there = [&](const BaseInfo& base) {
    return base.chain.fell_from == chain.fell_from && LastOf(base) >= earlier;
  };
  return problems_.empty() && chain.fell_from != 0 && !SetBack(earlier, chain.highest_fall) &&
         std::ranges::none_of(bases_[shard], got_there);
}

}  // namespace tercet::archive
