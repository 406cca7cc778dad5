#include "archive/read/reader.h"

#include "archive/read/plan.h"

namespace tercet::archive {

Result<> ReadAt(const Repository& place, const ArchivedState& moment, const Selection& selection,
                const std::shared_ptr<FileStore>& scratch, const RowSink& sink, uint64_t buffer_bytes) {
  const ShardId last = ShardOf(selection.slots.last, place.label().shard_count);
  std::deque<Route> routes;
  for (ShardId shard = ShardOf(selection.slots.first, place.label().shard_count); shard <= last; ++shard)
    routes.push_back(moment.RouteOf(shard));
  while (!routes.empty()) {
    const auto plans = PlanSome(place, routes, moment.log_time());
    if (!plans) return Fail(plans.error());
    for (const Plan& plan : *plans) {
      ShardImage image(scratch, plan.route.base().shard, selection, buffer_bytes);
      Result<> read = moment.BaseOf(place, plan.route)
                          .and_then([&](const Base& base) { return image.Load(place, base); })
                          .and_then([&] { return Replay(place, plan, image); })
                          .and_then([&] { return image.Scan(moment.time(), sink); });
      if (!read) return read;
    }
  }
  return {};
}

}  // namespace tercet::archive
