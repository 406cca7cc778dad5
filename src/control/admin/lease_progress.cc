#include "control/admin/lease_progress.h"

#include <functional>

#include "base/check.h"

namespace tercet::control {

LeaseOrder AdvanceLease(LeaseOrder order, std::span<const ShardLease> shards, uint64_t next_number) {
  SourceLease& lease = order.lease;
  if (lease.stated_ms != order.wanted_ms) {
    TERCET_CHECK(next_number > std::max(lease.number, order.void_upto));
    lease = {next_number, order.wanted_ms, ShorterLease(order.wanted_ms, lease.obeyed_ms)};
    order.archived = false;
  } else if (order.IsVoid(lease) || shards.empty()) {
    return order;
  } else if (!order.archived) {
    order.archived = std::ranges::all_of(
        shards, [&](const ShardLease& shard) { return shard.logged.number == lease.number && shard.archived; });
    if (order.archived) lease.obeyed_ms = lease.stated_ms;
  } else if (lease.stated_ms == 0 &&
             std::ranges::all_of(shards, std::bind_front(std::equal_to(), lease), &ShardLease::logged)) {
    order = {.void_upto = lease.number};
  }
  return order;
}

bool LeaseStands(const LeaseOrder& order, std::span<const ShardLease> shards) {
  return order.wanted_ms != 0 || !order.IsVoid(order.lease) ||
         std::ranges::any_of(shards, [&](const ShardLease& shard) { return order.Binding(shard.logged) != 0; });
}

bool LeaseIsSettled(const LeaseOrder& order, std::span<const ShardLease> shards) {
  if (order.wanted_ms == 0) return !LeaseStands(order, shards);
  return order.archived && order.lease.stated_ms == order.wanted_ms &&
         std::ranges::all_of(shards, std::bind_front(std::equal_to(), order.lease), &ShardLease::logged);
}

}  // namespace tercet::control
