#pragma once

#include <algorithm>
#include <memory>
#include <set>
#include <string>

#include "base/transfer_patience.h"
#include "gateway/link_pool.h"
#include "gateway/pending_request.h"
#include "resp/commands/client.h"
#include "resp/commands/client_registry.h"

namespace tercet::gateway {

// Picks the node for each of a client's orders, and says how fresh a backup's answer must be.
class Router {
 public:
  struct Route {
    Link* link = nullptr;  // Null if the order must wait.
    uint8_t flags = 0;
    uint64_t mark = 0;
    const NodeRoute* awaited = nullptr;  // If it waits for a node that is known.
  };

  Router(Context& context, SessionId session, const resp::Client& client, const std::shared_ptr<LinkPool>& link_pool)
      : context_(context), session_(session), client_(client), link_pool_(link_pool) {}

  // `busy` is the link on which the orders before it, of its slot, are under way.
  Route Choose(const PendingRequest& pending, Link* busy);
  // Requires: the slot table has such a shard.
  Route ToOwner(ShardId shard, uint8_t flags) {
    const resp::SlotTable::Shard& entry = context_.routing_table.slot_table().shards[shard];
    return entry.epoch == Epoch() ? Route() : To(entry.owner, flags & ~kBackupFlags, entry.epoch.number);
  }
  // For a client, about a route that has no link.
  std::string Obstacle(const Route& route) const;
  bool Hopeless(const Route& route) const {
    return link_pool_->hopeless() || (route.awaited && route.awaited->hopeless());
  }
  bool has_scan_rate() const { return client_.has_scan_rate(); }
  Duration DeadlineInDoubt() const {
    return std::max(context_.options.deadline, client_.name == kTransferClientName ? kTransferPatience : Duration());
  }
  bool client_killed() const { return client_.card->killed(); }

  // Takes note of a reply, before the client sees it. Returns false if it is too old to be shown.
  bool Accepts(const PendingRequest& pending, const link::Header& reply);
  // Whether that has nothing to do for owners' replies about slots but to note their positions.
  bool only_notes_positions() const { return !client_.read_mode.local_since && doubts_.empty(); }
  // Returns whether another node may be tried at once.
  bool OnTurnedBack(const PendingRequest& pending);

  // The slots on which a write has got -UNCERTAIN. Only the owner's next answer tells that it can't land later.
  std::set<Slot>& doubts() { return doubts_; }
  const std::set<Slot>& doubts() const { return doubts_; }
  // Whether each of those has an owner with a link that is ready, which has then ended any that was given up.
  bool ReachesDoubts();

 private:
  static constexpr uint8_t kBackupFlags = link::kFromBackup | link::kLocal;

  Route To(NodeId node, uint8_t flags, uint64_t mark = 0) {
    NodeRoute& way = link_pool_->WayTo(node);
    return {way.Want(), flags, mark, &way};
  }
  std::optional<Route> ToBackup(const PendingRequest& pending, ShardId shard);
  ShardId ShardOf(const PendingRequest& pending) const;
  Route ToShard(const PendingRequest& pending, ShardId shard);

  Context& context_;
  const SessionId session_;
  const resp::Client& client_;
  const std::shared_ptr<LinkPool>& link_pool_;
  std::set<Slot> doubts_;
  size_t backup_turn_ = 0;         // For a client that can go only to another backup when one refuses.
  Instant backups_shunned_until_;  // For orders that have no slot.
};

}  // namespace tercet::gateway
