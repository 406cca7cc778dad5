#include "resp/whereabouts.h"

#include <algorithm>
#include <set>
#include <utility>

namespace tercet::resp {

Whereabouts::Seen Whereabouts::Look(const ShardEntry& entry) const {
  if (!entry.active) return {};
  Seen seen{entry.active->epoch, entry.active->owner()};
  const NodeInfo* node = map_.Find(seen.owner.node);
  if (node != nullptr && node->up && node->process == seen.owner) seen.address = node->address;
  return seen;
}

// A shard needs two epochs to leave and come back, and no key is older than its first.
bool Whereabouts::Stayed(const Seen& before, const Seen& now) {
  if (now.epoch == Epoch{}) return before.epoch == Epoch{};
  if (!now.address) return false;
  if (before.epoch == Epoch{}) return now.epoch.number == 1;
  return before.owner == now.owner && before.address == now.address &&
         (before.epoch == now.epoch || before.epoch.number + 1 == now.epoch.number);
}

void Whereabouts::Observe(Instant now) {
  if (std::exchange(version_, map_.version) == map_.version) return;
  shards_.resize(map_.shards.size());
  for (ShardId shard = 0; shard < shards_.size(); ++shard) {
    Seen& before = shards_[shard];
    Seen seen = Look(map_.shards[shard]);
    // Backups are listed and hidden with no new epoch, also for the sake of other shards, so any change counts.
    seen.moved_at = role_ == Role::kWrite && Stayed(before, seen) ? before.moved_at : now;
    // A shard that is found again after it was forgotten has waited somewhere unknown.
    if (!before.address && before.moved_at) seen.moved_at = now;
    seen.own = Own(map_.shards[shard]);
    seen.own_until = before.own ? now : before.own_until;
    before = std::move(seen);
  }
  const auto up = [this](NodeId id) { return map_.Find(id) != nullptr && map_.Find(id)->up; };
  every_shard_read_ = std::ranges::all_of(
      map_.shards, [&up](const ShardEntry& entry) { return std::ranges::any_of(entry.readers, up); });
}

bool Whereabouts::Lists(ShardId shard, Instant walk_began, Instant connected) const {
  const ShardEntry& entry = map_.shards[shard];
  const Seen& seen = shards_[shard];
  const bool elsewhere = seen.address && (role_ == Role::kWrite || every_shard_read_);
  if (!elsewhere || map_.control == ControlState::kDown) return true;
  if (seen.moved_at && walk_began - *seen.moved_at < longest_walk_) return true;
  return Own(entry) || (seen.own_until && *seen.own_until >= connected);
}

std::vector<ShardId> Whereabouts::Witnesses(const std::vector<bool>& done) const {
  std::vector<ShardId> witnesses;
  std::set<NodeId> owners;
  for (ShardId shard = 0; role_ == Role::kWrite && shard < done.size(); ++shard) {
    if (!done[shard] && owners.insert(shards_[shard].owner.node).second) witnesses.push_back(shard);
  }
  return witnesses;
}

bool Whereabouts::Own(const ShardEntry& entry) const {
  // Another node's map may already show the proposal as active. The controllers' `longest_walk` may be the longer one.
  return (entry.active && entry.active->Serves(self_)) || (entry.proposal && entry.proposal->next.Serves(self_)) ||
         Contains(entry.former_nodes, self_);
}

}  // namespace tercet::resp
