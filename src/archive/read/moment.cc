#include "archive/read/moment.h"

namespace tercet::archive {

Result<Moment> Moment::OfSnapshot(const Place& place, const std::string& id) {
  return place.ReadSnapshot(id).map([&id](Snapshot snapshot) {
    Moment moment;
    moment.snapshot_id_ = id;
    moment.time_ = snapshot.time;
    moment.snapshot_ = std::move(snapshot);
    return moment;
  });
}

Result<Moment> Moment::At(const Place& place, std::optional<UnixMs> time) {
  const Result<Catalog> catalog = Catalog::Read(place);
  if (!catalog) return Fail(catalog.error());
  return catalog->Choose(time).map([&](UnixMs chosen) { return OfSecond(place, *catalog, chosen); });
}

Moment Moment::OfSecond(const Place& place, const Catalog& catalog, UnixMs time) {
  Moment moment;
  moment.time_ = time;
  for (ShardId shard = 0; shard < place.label().shard_count; ++shard)
    moment.bases_.push_back(catalog.bases(shard).empty() ? BaseInfo() : catalog.BaseFor(shard, time));
  return moment;
}

Result<Moment> Moment::Find(const Place& place, const Wish& wish) {
  if (wish.given()) return wish.by_time ? At(place, wish.time) : OfSnapshot(place, wish.snapshot);
  return place.ListSnapshots().and_then(
      [&](const auto& ids) { return ids.empty() ? At(place, std::nullopt) : OfSnapshot(place, ids.back()); });
}

Route Moment::RouteOf(ShardId shard) const {
  if (!snapshot_) return {bases_[shard], {.second = time_}};
  return {snapshot_->shards[shard].base.info, {.index = snapshot_->shards[shard].position}};
}

Result<Base> Moment::BaseOf(const Place& place, const Route& route) const {
  return snapshot_ ? snapshot_->shards[route.base().shard].base : place.ReadBase(route.base().Path());
}

}  // namespace tercet::archive
