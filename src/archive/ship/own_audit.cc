#include "archive/ship/own_audit.h"

namespace tercet::archive {
namespace {

constexpr size_t kSampledBases = 16;
// One request's worth. A minute's folder has the names of all backups.
constexpr size_t kSampledNames = 1000;
// One backup's objects lie further apart as a rule, so those that are closer can be read side by side.
constexpr UnixMs kSameTurnMs = kSecondMs / 2;

}  // namespace

Result<Flaws> OwnAudit::Run(const Repository& place, const std::vector<Claim>& claims, Depth depth) {
  if (claims.empty()) return Flaws();
  const auto log_from = [](const Claim& claim) { return claim.base.log_from; };
  objects_.erase(objects_.begin(), objects_.lower_bound({log_from(std::ranges::min(claims, {}, log_from))}));
  const Result<> sound =
      CheckBases(place, claims, depth)
          .and_then([&] { return depth == Depth::kHeads ? CheckHeads(place) : CheckNames(place, depth); })
          .and_then([&] { return TraceNewLog(place, claims); });
  Result<Flaws> flaws = sound.map([] { return Flaws(); });
  if (!sound && IsOfObject(sound.error())) {
    std::set<LogName> taken;
    flaws = place.CheckLabel().and_then(
        [&] { return AuditChains(place, claims, [&taken](ShardId, const LogName& object) { taken.insert(object); }); });
    if (flaws) objects_ = std::move(taken);
  }
  for (const Claim& claim : flaws ? std::span(claims) : std::span<const Claim>())
    traced_[claim.base.shard] =
        flaws->contains(claim.base.shard) ? Traced() : Traced{claim.base.chain.id, claim.end.index};
  return flaws;
}

Result<> OwnAudit::CheckBases(const Repository& place, const std::vector<Claim>& claims, Depth depth) {
  const size_t count = depth == Depth::kSample ? std::min(claims.size(), kSampledBases) : claims.size();
  const auto check = [&](size_t i) {
    const BaseInfo& known = claims[(base_turn_ + i) % claims.size()].base;
    const auto own = [&known](const BaseInfo& base) { return base.chain.id == known.chain.id; };
    return place.LatestBase(known.shard, own).and_then([&](const std::optional<Base>& base) -> Result<> {
      if (!base || base->info.version < known.version) return Fail(place.Missing(known.Path()));
      return place.CheckFilesOf(*base);
    });
  };
  return place.ForEach(count, check).map([&] { base_turn_ += count; });
}

Result<> OwnAudit::CheckNames(const Repository& place, Depth depth) {
  const bool samples = depth == Depth::kSample;
  if (samples) listed_ahead_ -= std::min(listed_ahead_, kSampledNames);
  if (samples && listed_ahead_ > 0) return {};
  auto next = samples ? objects_.upper_bound(name_turn_) : objects_.begin();
  if (next == objects_.end()) next = objects_.begin();
  while (next != objects_.end()) {
    const std::string minute = MinuteOf(next->time);
    const auto names = place.ListLog(minute);
    if (!names) return Fail(names.error());
    for (; next != objects_.end() && MinuteOf(next->time) == minute; ++next) {
      if (!std::ranges::binary_search(*names, *next)) return Fail(place.Missing(next->Path()));
    }
    if (!samples) continue;
    listed_ahead_ = names->size();
    // The last minute grows between two samples, and must not keep the turn.
    name_turn_ = next != objects_.end() ? *std::prev(next) : LogName();
    break;
  }
  return {};
}

Result<> OwnAudit::CheckHeads(const Repository& place) const {
  const std::vector<LogName> names(objects_.begin(), objects_.end());
  return place.ForEach(names.size(), [&](size_t i) { return place.CheckHead(names[i].Path()); });
}

Result<> OwnAudit::TraceNewLog(const Repository& place, const std::vector<Claim>& claims) {
  struct Step {
    const BaseInfo* base = nullptr;
    LogIndex index = 0;  // The object must have this record.
    LogIndex goal = 0;
  };
  std::map<LogName, std::vector<Step>> steps;
  for (const Claim& claim : claims) {
    const Traced& traced = traced_[claim.base.shard];
    const LogIndex goal = std::max(claim.base.covered, traced.chain == claim.base.chain.id ? traced.index : 0);
    if (claim.end.index > goal) steps[claim.object].push_back({&claim.base, claim.end.index, goal});
  }
  Result<> outcome;
  const auto step_back = [&](const LogName& name, const Result<std::vector<Piece>>& pieces) {
    if (!pieces) outcome = Fail(pieces.error());
    if (!pieces) return false;
    objects_.insert(name);
    const auto taken = steps.extract(name);
    for (const Step& step : taken.mapped()) {
      const auto piece =
          std::ranges::find(*pieces, step.base->chain.id, [](const Piece& each) { return each.section.chain; });
      if (piece == pieces->end() || piece->section.end.index < step.index || name.time < step.base->log_from ||
          (piece->section.after > step.goal && piece->section.previous >= name)) {
        outcome = Fail(place.Damaged(name.Path()));
        return false;
      }
      if (piece->section.after > step.goal)
        steps[piece->section.previous].push_back({step.base, piece->section.after, step.goal});
    }
    return true;
  };
  while (outcome && !steps.empty()) {
    std::vector<LogName> newest;
    for (auto at = steps.rbegin(); at != steps.rend() && at->first.time + kSameTurnMs > steps.rbegin()->first.time;
         ++at)
      newest.push_back(at->first);
    place.ReadAhead(
        newest, [&place](const LogName& name) { return place.ReadContents(name); }, step_back);
  }
  return outcome;
}

}  // namespace tercet::archive
