#include "archive/read/reader.h"

#include "archive/read/batch.h"
#include "archive/read/plan.h"

namespace tercet::archive {
namespace {

// Small shards are copied side by side, up to this many bytes in all.
constexpr uint64_t kMostLoadedBytes = 128 * kMiB;

}  // namespace

Result<> ReadAt(const Repository& place, const ArchivedState& moment, const Selection& selection,
                const std::shared_ptr<FileStore>& scratch, const RowSink& sink, uint64_t buffer_bytes) {
  const ShardId last = ShardOf(selection.slots.last, place.label().shard_count);
  std::deque<Route> routes;
  for (ShardId shard = ShardOf(selection.slots.first, place.label().shard_count); shard <= last; ++shard)
    routes.push_back(moment.RouteOf(shard));
  while (!routes.empty()) {
    const auto plans = PlanSome(place, routes, moment.log_time());
    if (!plans) return Fail(plans.error());
    using Loaded = std::pair<const Plan*, Base>;
    Batch<Loaded, std::shared_ptr<ShardImage>> images(
        place,
        [&](const Loaded& shard) {
          auto image = std::make_shared<ShardImage>(scratch, shard.second.info.shard, selection, buffer_bytes);
          return image->Load(place, shard.second).map([&image] { return image; });
        },
        [&](const Loaded& shard, const std::shared_ptr<ShardImage>& image) {
          return Replay(place, *shard.first, *image).and_then([&] { return image->Scan(moment.time(), sink); });
        },
        kMostLoadedBytes);
    Result<> read;
    const auto read_base = [&](const Plan& plan) { return moment.BaseOf(place, plan.route); };
    place.ReadAhead(*plans, read_base, [&](const Plan& plan, Result<Base> base) {
      if (!base) read = Fail(base.error());
      const uint64_t bytes = base ? ShardImage::BytesToLoad(*base, selection) : 0;
      return base && images.Add({&plan, std::move(*base)}, std::max(bytes, kMostLoadedBytes / place.width()));
    });
    if (read = images.Finish().and_then([&read] { return read; }); !read) return read;
  }
  return {};
}

}  // namespace tercet::archive
