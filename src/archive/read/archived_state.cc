#include "archive/read/archived_state.h"

#include <fmt/core.h>

#include "base/calendar.h"
#include "base/quantity.h"

namespace tercet::archive {
namespace {

// The lag that status calls a trouble.
constexpr UnixMs kOldFromMs = 60 * kSecondMs;

Result<RestorePoint> ChooseSecond(const Catalog& catalog, const Wish& wish) {
  if (wish.time && wish.era) {
    const RestorePoint begun{*wish.era, *wish.time};
    if (catalog.Has(0, catalog.shard_count(), begun)) return begun;
  }
  Result<RestorePoint> chosen = catalog.Choose(wish.time);
  if (!chosen) return chosen;
  if (wish.era && wish.era != chosen->era) {
    return Fail(Code::kNotFound, fmt::format("the archive no longer has {} from before its clocks were set back",
                                             FormatTime(chosen->second)));
  }
  if (wish.time || wish.follows) return chosen;
  return CheckEndsWith(catalog, *chosen).map([&] { return *chosen; });
}

}  // namespace

Result<ArchivedState> ArchivedState::OfSnapshot(const Repository& place, const std::string& id) {
  return place.ReadSnapshot(id).map([&id](Snapshot snapshot) {
    ArchivedState moment;
    moment.snapshot_id_ = id;
    moment.time_ = snapshot.time;
    moment.snapshot_ = std::move(snapshot);
    return moment;
  });
}

ArchivedState ArchivedState::OfSecond(const Repository& place, const Catalog& catalog, RestorePoint point) {
  ArchivedState moment;
  moment.time_ = point.second;
  moment.era_ = point.era;
  for (ShardId shard = 0; shard < place.label().shard_count; ++shard) {
    moment.bases_.push_back(catalog.bases(shard).empty() ? BaseInfo() : catalog.BaseFor(shard, point));
    moment.repeated_ |= std::ranges::any_of(catalog.bases(shard), [&](const BaseInfo& base) {
      return base.chain.era > point.era && base.from <= point.second && point.second <= catalog.LastOf(base);
    });
  }
  return moment;
}

Result<ArchivedState> ArchivedState::Find(const Repository& place, const Wish& wish) {
  if (!wish.by_time && !wish.snapshot.empty()) return OfSnapshot(place, wish.snapshot);
  const auto ids = wish.by_time ? std::vector<std::string>() : place.ListSnapshots();
  if (!ids) return Fail(ids.error());
  const Result<Catalog> catalog = Catalog::Read(place);
  if (!catalog) return Fail(catalog.error());
  const Result<Standing> standing = StandingOf(place, *catalog);
  if (!standing) return Fail(standing.error());
  const auto of_second = [&](RestorePoint point) { return OfSecond(place, *catalog, point); };
  Result<ArchivedState> moment =
      ids->empty() ? ChooseSecond(*catalog, wish).map(of_second) : OfSnapshot(place, ids->back());
  if (!moment) return moment;
  if (moment->snapshot_) {
    if (Result<> last = CheckEndsWith(*catalog, ids->back(), *moment->snapshot_); !last) return Fail(last.error());
  }
  moment->standing_ = *standing;
  if (*standing != Standing::kReplaced || wish.time || wish.follows) return moment;
  return Fail(Code::kInvalid,
              fmt::format("a standby has been promoted in place of the archive's cluster, so this archive lacks all "
                          "writes since. Read the new site's archive, or give {} for the old site's last state",
                          moment->snapshot_ ? "the id " + ids->back() : "--at " + FormatTime(moment->time_)));
}

// Only a clock tells that a whole archive has fallen behind, or has been stopped.
std::string ArchivedState::Caveat(const Wish& wish, UnixMs now) const {
  std::string caveat(Explain(standing_));
  const auto add = [&caveat](const std::string& sentence) { caveat += (caveat.empty() ? "" : " ") + sentence; };
  if (repeated_) {
    add(fmt::format("The clocks showed {} twice. This is the state from before they were set back.",
                    FormatTime(time_)));
  } else if (!wish.time && wish.snapshot.empty() && now >= time_ + kOldFromMs) {
    add(fmt::format("The archive ends {} ago by this machine's clock, and lacks any later writes.",
                    FormatDuration(std::chrono::milliseconds(now - time_))));
  }
  return caveat;
}

Route ArchivedState::RouteOf(ShardId shard) const {
  if (!snapshot_) return {bases_[shard], {.second = time_}};
  return {snapshot_->shards[shard].base.info, {.index = snapshot_->shards[shard].position}};
}

Result<Base> ArchivedState::BaseOf(const Repository& place, const Route& route) const {
  return snapshot_ ? snapshot_->shards[route.base().shard].base : place.ReadBase(route.base().Path());
}

}  // namespace tercet::archive
