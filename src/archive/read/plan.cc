#include "archive/read/plan.h"

#include <map>

#include "log/wal/second.h"

namespace tercet::archive {
namespace {

// One walk through the log finds the sections of as many shards as have about this many together,
constexpr uint64_t kMostPackedPieces = 4 * 1024 * 1024;
// and this many are unpacked at a time.
constexpr uint64_t kMostPieces = 256 * 1024;
// What is read before it is needed takes about this much.
constexpr uint64_t kMostEarlyBytes = 64 * kMiB;
constexpr uint64_t kMostReplayBytes = 8 * kMiB;

ShardId ShardOfPlan(const Plan& plan) { return plan.route.base().shard; }

// Gives the first routes their trails, or else leaves them as they are.
Result<> FindTrails(const Repository& place, std::deque<Route>& routes, UnixMs time) {
  const auto objects = std::make_shared<std::vector<LogName>>();
  std::vector<Route> walked;
  UnixMs from = UINT64_MAX;
  for (uint64_t seconds = 0; walked.size() < routes.size() && seconds < kMostPackedPieces;) {
    Route& route = walked.emplace_back(routes[walked.size()]);
    route.trail().emplace(objects);
    from = std::min(from, route.base().log_from);
    seconds += (time - std::min(time, route.base().log_from)) / kSecondMs;
  }
  size_t under_way = std::ranges::count(walked, false, &Route::arrived);
  const auto shard_of = [](const Route& route) { return route.base().shard; };
  Result<> found = place.WalkLog(from, Repository::Order::kOldestFirst, [&](const LogName&, const auto& pieces) {
    if (!pieces) return true;  // A route that needs this object names it.
    for (const Piece& piece : *pieces) {
      const auto route = std::ranges::lower_bound(walked, piece.section.shard, {}, shard_of);
      if (route == walked.end() || shard_of(*route) != piece.section.shard || !route->Offer(piece)) continue;
      route->trail()->Add(piece);
      under_way -= route->arrived() ? 1 : 0;
    }
    return under_way > 0;
  });
  for (const Route& route : walked) found = found.and_then([&] { return route.Outcome(place); });
  return found.map([&] { std::ranges::move(walked, routes.begin()); });
}

// With many shards the sections are tiny, and a request for each would take hours. Neighbours come in one.
Result<> ReadSmallPieces(const Repository& place, std::vector<Plan>& plans) {
  std::map<std::pair<UnixMs, uint64_t>, std::vector<Piece>> by_object;
  for (const Plan& plan : plans) {
    for (const Piece& piece : plan.pieces) by_object[{piece.object.time, piece.object.nonce}].push_back(piece);
  }
  std::vector<std::vector<Piece>> reads;
  uint64_t bytes = 0;
  for (auto& [name, pieces] : by_object) {
    std::ranges::sort(pieces, {}, &Piece::offset);
    bytes += pieces.back().offset + pieces.back().section.bytes - pieces.front().offset;
    if (bytes > kMostEarlyBytes) break;
    reads.push_back(std::move(pieces));
  }
  Result<> outcome;
  const auto take = [&](const std::vector<Piece>& pieces, Result<std::vector<std::vector<Record>>> sections) {
    if (!sections) outcome = Fail(sections.error());
    for (size_t i = 0; sections && i < pieces.size(); ++i)
      std::ranges::lower_bound(plans, pieces[i].section.shard, {}, ShardOfPlan)
          ->records.push_back(std::move((*sections)[i]));
    return outcome.has_value();
  };
  const auto read = [&place](const std::vector<Piece>& pieces) { return place.ReadRecords(pieces); };
  place.ReadAhead(reads, read, take);
  return outcome;
}

}  // namespace

Result<std::vector<Plan>> PlanSome(const Repository& place, std::deque<Route>& routes, UnixMs time) {
  if (!routes.empty() && !routes.front().trail()) {
    if (const Result<> found = FindTrails(place, routes, time); !found) return Fail(found.error());
  }
  std::vector<Plan> plans;
  for (uint64_t pieces = 0; plans.size() < routes.size() && routes[plans.size()].trail() && pieces < kMostPieces;) {
    Plan& plan = plans.emplace_back(Plan{routes[plans.size()]});
    plan.pieces = std::exchange(plan.route.trail(), std::nullopt)->Pieces(ShardOfPlan(plan));
    pieces += plan.pieces.size();
  }
  return ReadSmallPieces(place, plans).map([&] {
    routes.erase(routes.begin(), routes.begin() + std::ssize(plans));
    return std::move(plans);
  });
}

Result<> Replay(const Repository& place, const Plan& plan, ShardImage& image) {
  const BaseInfo& base = plan.route.base();
  const Route::Goal& goal = plan.route.goal();
  image.PresumeStandby(plan.route.met_standby());
  LogIndex applied = base.covered;
  Route route = plan.route;
  Result<> outcome;
  const auto apply = [&](const std::vector<Record>& records) {
    return std::ranges::all_of(records, [&](const Record& stored) {
      outcome = route.Check(place, stored);
      if (!outcome || stored.index() <= applied) return outcome.has_value();
      applied = stored.index();
      if (applied > goal.index || (applied > base.chain.timed_after && SecondOf(stored) >= goal.second)) return false;
      outcome = image.Apply(stored);
      return outcome.has_value();
    });
  };
  if (!std::ranges::all_of(plan.records, apply)) return outcome;
  const std::vector<Piece> rest(plan.pieces.begin() + std::ssize(plan.records), plan.pieces.end());
  uint64_t largest = 1;
  for (const Piece& piece : rest) largest = std::max(largest, piece.section.bytes);
  const auto read = [&place](const Piece& piece) { return place.ReadRecords(piece); };
  const auto take = [&](const Piece&, const Result<std::vector<Record>>& records) {
    if (!records) outcome = Fail(records.error());
    return records && apply(*records);
  };
  place.ReadAhead(rest, read, take, kMostReplayBytes / largest);
  return outcome;
}

}  // namespace tercet::archive
