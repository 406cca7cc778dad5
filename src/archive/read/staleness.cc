#include "archive/read/staleness.h"

#include <fmt/core.h>

#include "base/calendar.h"

namespace tercet::archive {
namespace {

// The archives of sound shards differ by less, also while a shard fails over or a backup stands in.
constexpr UnixMs kLagsFromMs = 10 * kSecondMs;

// A run that was only for the snapshot goes on for a moment by itself, and nobody has asked for those seconds.
bool GoesOnPast(const Catalog& catalog, const Snapshot::Shard& shard) {
  const BaseInfo& own = shard.base.info;
  return own.every_ms != 0 || std::ranges::any_of(catalog.bases(own.shard), [&](const BaseInfo& base) {
           return base.chain.run != own.chain.run &&
                  std::pair(base.chain.salvaged, base.archived) > std::pair(own.chain.salvaged, shard.position);
         });
}

}  // namespace

Result<Standing> StandingOf(const Repository& place, const Catalog& catalog) {
  return place.ListFences().map([&catalog](const std::vector<std::string>& fences) {
    const uint64_t take_overs = DigestOf(fences);
    Standing standing = Standing::kOpen;
    for (ShardId shard = 0; shard < catalog.shard_count(); ++shard) {
      const Position& end = catalog.furthest(shard).end;
      if ((take_overs != 0 && take_overs != end.overruled) || HasSwitched(fences, end.term)) return Standing::kReplaced;
      if (end.demoted || end.standby)
        standing = std::max(standing, end.demoted ? Standing::kDemoted : Standing::kStandby);
    }
    return standing;
  });
}

std::string_view Explain(Standing standing) {
  switch (standing) {
    case Standing::kOpen:
      break;
    case Standing::kStandby:
      return "The archive's cluster is a standby, so it takes no writes and may be far behind its source.";
    case Standing::kDemoted:
      return "The archive's cluster was demoted, so it takes no writes and lacks any that another site has taken.";
    case Standing::kReplaced:
      return "A standby has been promoted in place of the archive's cluster, which lacks all writes since.";
  }
  return "";
}

Result<> CheckEndsWith(const Catalog& catalog, const std::string& id, const Snapshot& snapshot) {
  const bool goes_on =
      std::ranges::any_of(snapshot.shards, [&](const Snapshot::Shard& shard) { return GoesOnPast(catalog, shard); });
  if (!goes_on && catalog.problems().empty()) return {};
  const std::optional<RestorePoint> latest = catalog.Latest();
  return Fail(
      Code::kInvalid,
      fmt::format("the archive {} past its latest snapshot{}. Give --at latest for its last second{}, or the id "
                  "{} for that snapshot",
                  goes_on ? "goes on" : "may go on",
                  goes_on ? "" : fmt::format(" ({})", catalog.problems().front().message),
                  latest ? ", " + FormatTime(latest->second) : "", id));
}

Result<> CheckEndsWith(const Catalog& catalog, RestorePoint latest) {
  for (ShardId shard = 0; shard < catalog.shard_count(); ++shard) {
    const BaseInfo& base = catalog.BaseFor(shard, latest);
    const Section& end = catalog.furthest(shard);
    const bool after_hole = end.chain != base.chain.id && end.end.index > catalog.LastRecordOf(base);
    const bool untimed = end.chain == base.chain.id && end.end.time_unknown;
    if (!after_hole && !untimed && catalog.LastOf(base) < latest.second + kLagsFromMs) continue;
    const std::string extent = after_hole ? "after a hole"
                               : untimed  ? "from while the cluster doubted its time"
                                          : "up to " + FormatTime(catalog.LastOf(base));
    return Fail(Code::kInvalid,
                fmt::format("the last second that the archive has of every shard is {0}, but it has later records of "
                            "shard {1}, {2}. Give --at {0} to do without those. To keep them, use `tercet restore "
                            "--follow` and then `tercet promote --take-over`. If its cluster runs, try again once "
                            "`tercet status` shows no lag",
                            FormatTime(latest.second), shard, extent));
  }
  return {};
}

}  // namespace tercet::archive
