#include "gateway/router.h"

#include "base/slot.h"

#include "cluster/safety_times.h"

namespace tercet::gateway {
namespace {

constexpr Duration kShunned = 1s;
// A node that gathers a scan keeps two links to every owner. So all gateways ask the nodes of the same few shards.
constexpr uint64_t kGatherers = 4;

}  // namespace

ShardId Router::ShardOf(const PendingRequest& pending) const {
  if (pending.slot == link::kNoSlot) return *pending.question->shard;
  return tercet::ShardOf(pending.slot, context_.routing_table.shard_count());
}

Router::Route Router::Choose(const PendingRequest& pending, Link* busy) {
  const size_t count = context_.routing_table.shard_count();
  if (pending.names_node()) return To(*pending.question->node, pending.flags & ~link::kLocal);
  if (count == 0) return {};
  const bool anywhere = pending.slot == link::kNoSlot && !(pending.question && pending.question->shard);
  if (anywhere && busy != nullptr)
    return {busy->ready() ? busy : nullptr, static_cast<uint8_t>(pending.flags & ~link::kLocal)};
  if (!anywhere) return ToShard(pending, ShardOf(pending));
  const uint64_t gatherer = context_.runtime.Random() % kGatherers;
  const Route route = ToShard(pending, static_cast<ShardId>((gatherer * count / kGatherers + gatherer) % count));
  if (route.link != nullptr || (route.awaited != nullptr && route.awaited->promising())) return route;
  return ToShard(pending, static_cast<ShardId>(context_.runtime.Random() % count));
}

Router::Route Router::ToShard(const PendingRequest& pending, ShardId shard) {
  if ((pending.flags & link::kFromBackup) != 0) {
    if (const std::optional<Route> route = ToBackup(pending, shard)) return *route;
    if (client_.backups_only()) return {};
  }
  // An owner of an earlier epoch can't know what a later one did with the write.
  if (pending.in_doubt && context_.routing_table.slot_table().shards[shard].epoch.number < pending.mark) return {};
  return ToOwner(shard, pending.flags);
}

std::optional<Router::Route> Router::ToBackup(const PendingRequest& pending, ShardId shard) {
  const bool anywhere = pending.slot == link::kNoSlot;
  const bool shunned =
      anywhere ? context_.now < backups_shunned_until_ : context_.routing_table.ShunsBackups(shard, context_.now);
  if ((shunned && !client_.backups_only()) || doubts_.contains(pending.slot)) return std::nullopt;
  const Positions& positions = context_.shared.positions;
  const Instant since = std::max(context_.now - kFreshFor, client_.read_mode.local_since.value_or(context_.now));
  const bool local = !anywhere && (pending.flags & link::kLocal) != 0 && positions.Covers(shard, since);
  const auto flags = static_cast<uint8_t>(local ? pending.flags : pending.flags & ~link::kLocal);
  const std::vector<NodeId>& readers = context_.routing_table.slot_table().shards[shard].readers;
  // The first costs the cluster least, and a thin stream of reads can't overload it.
  const uint64_t first = backup_turn_ + ((pending.flags & link::kUnhurried) != 0 ? 0 : session_ + shard);
  for (size_t i = 0; i < readers.size(); ++i) {
    const resp::SlotTable::Node* node = context_.routing_table.Find(readers[(first + i) % readers.size()]);
    if (node == nullptr || !node->up) continue;
    const Route route = To(node->id, flags, local ? positions.Highest(shard) : 0);
    if (route.link != nullptr || route.awaited->promising()) return route;
  }
  return std::nullopt;
}

bool Router::ReachesDoubts() {
  return std::ranges::all_of(doubts_, [this](Slot slot) { return Choose({.slot = slot}, nullptr).link != nullptr; });
}

std::string Router::Obstacle(const Route& route) const {
  if (route.awaited != nullptr && !link_pool_->hopeless()) {
    // After -WRONGPASS, a library would log in again, which the other nodes allow, and repeat its pipeline.
    const std::string error = route.awaited->Error();
    return error.starts_with(Outage("")) ? error
                                         : Outage("the slot's node, unlike others, refuses this login: " + error);
  }
  if (!link_pool_->in_touch() || link_pool_->hopeless()) return link_pool_->error();
  if (client_.backups_only()) return Outage("the slot has no backup, or no owner, that answers; see `tercet status`");
  return Outage("the slot has no owner that answers; see `tercet status`");
}

bool Router::Accepts(const PendingRequest& pending, const link::Header& reply) {
  Positions& positions = context_.shared.positions;
  if (pending.slot == link::kNoSlot) {
    if (pending.sort == PendingRequest::Sort::kScan) positions.Forget(context_.now);
    return true;
  }
  if (reply.mark == 0) return true;  // It shows nothing of the shard.
  const bool local = (pending.sent_flags & link::kLocal) != 0;
  if (local && reply.mark < pending.mark) return false;
  const ShardId shard = ShardOf(pending);
  positions.Note(shard, reply.mark);
  // An owner answers from a receipt with no proof that it still is the owner.
  const bool proven = !local && (pending.sent_flags & link::kAgain) == 0;
  if (proven && client_.read_mode.local_since) positions.Confirm(shard, pending.sent);
  if (!doubts_.empty() && (pending.sent_flags & link::kFromBackup) == 0) doubts_.erase(pending.slot);
  return true;
}

bool Router::OnTurnedBack(const PendingRequest& pending) {
  if ((pending.sent_flags & link::kFromBackup) == 0 || pending.names_node()) return false;
  if (client_.backups_only()) {
    ++backup_turn_;
    return false;
  }
  context_.runtime.Count("gateway.read_left_to_owner");
  if (pending.slot == link::kNoSlot) {
    backups_shunned_until_ = context_.now + kShunned;
  } else {
    context_.routing_table.ShunBackups(ShardOf(pending), context_.now);
  }
  return true;
}

}  // namespace tercet::gateway
