#include "shard/write/debt_room.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "shard/common/messages.h"

namespace tercet {
namespace {

constexpr Duration kAskForRoomEvery = 1s;
constexpr Duration kAskEveryWhenTight = 40ms;
constexpr Duration kAskEveryWhenExhausted = 200ms;
constexpr Duration kAnswerWithin = 200ms;
constexpr uint64_t kBoundless = uint64_t{1} << 48;
// Files are smaller than the debt that they come from, so without this a disk would never quite fill.
constexpr uint64_t kLeastShare = 256 * kKiB;

// What can be stored twice, in two different ones of these places.
template <class Place>
uint64_t RoomForTwoCopies(const std::map<Place, uint64_t>& places) {
  if (places.size() < 2) return kBoundless;
  uint64_t all = 0;
  uint64_t most = 0;
  for (const auto& [place, bytes] : places) {
    all += bytes;
    most = std::max(most, bytes);
  }
  return std::min(all / 2, all - most);
}

}  // namespace

void DebtRoom::Update(uint64_t debt_bytes) {
  const Instant now = node_.runtime.Now();
  if (open()) open_at_ = now;
  const bool tight = !open() || std::max(debt_bytes, taken_bytes_ - taken_then_) >= share_ / 16;
  hurry_from_ =
      debt_bytes > std::max(share_ / 4, kLeastShare / 2) ? debt_bytes / std::max<size_t>(owned_, 1) : UINT64_MAX;
  const Duration gap = exhausted() ? kAskEveryWhenExhausted : tight ? kAskEveryWhenTight : kAskForRoomEvery;
  if (unanswered_ == 0 && now - asked_at_ >= gap) Ask(debt_bytes);
}

void DebtRoom::FollowMap() {
  const ClusterMap& map = node_.map();
  if (std::exchange(map_version_, map.version) == map.version) return;
  std::erase_if(spare_bytes_, [&map](const auto& holder) { return map.Find(holder.first) == nullptr; });
  own_holders_.clear();
  owned_ = 0;
  for (const ShardEntry& shard : map.shards) {
    if (!shard.active || shard.active->owner().node != node_.peers.self().node) continue;
    ++owned_;
    for (const Process& holder : shard.active->mergers) own_holders_.insert(holder.node);
    for (const Process& holder : shard.active->backups) own_holders_.insert(holder.node);
  }
}

void DebtRoom::Ask(uint64_t debt_bytes) {
  asked_at_ = node_.runtime.Now();
  debt_then_ = debt_bytes;
  taken_then_ = taken_bytes_;
  const AskRoom question{std::exchange(refused_, false)};
  FollowMap();
  // Shards move to the others only as their own holders fill.
  const bool asks_all = debt_bytes >= Share(0) / 4;
  for (const auto& [id, info] : node_.map().nodes) {
    if (info.role == Role::kWrite || !info.up || !(asks_all || own_holders_.contains(id))) continue;
    if (node_.peers.Suspected(id)) continue;
    ++unanswered_;
    node_.peers.Call(id, question, kAnswerWithin, life_.Bind([this, id = id](const Result<AskRoom::Reply>& reply) {
      if (reply) spare_bytes_[id] = reply->spare_bytes;
      if (--unanswered_ == 0) Conclude();
    }));
  }
  if (unanswered_ == 0) Conclude();
}

void DebtRoom::Conclude() {
  share_ = Share(kBoundless);
  may_take_bytes_ = taken_then_ + share_ - std::min(share_, debt_then_);
  // Writes that wait may use all of it before the next Update.
  if (open()) open_at_ = node_.runtime.Now();
}

// A cluster that lacks a merge node, or a second machine, is not short of room for that.
uint64_t DebtRoom::Share(uint64_t unheard_bytes) const {
  if (owned_ == 0) return kBoundless;
  std::optional<uint64_t> mergers;
  std::map<MachineId, uint64_t> machines;
  std::map<std::pair<ZoneId, MachineId>, uint64_t> zones;
  for (const auto& [id, info] : node_.map().nodes) {
    if (info.role == Role::kWrite) continue;
    const auto heard = spare_bytes_.find(id);
    const uint64_t bytes = heard != spare_bytes_.end() ? heard->second : info.up ? unheard_bytes : kBoundless;
    const Process& at = info.process;
    if (info.role == Role::kMerge) mergers = mergers.value_or(0) + bytes;
    machines[at.machine] += bytes;
    zones[{at.zone, at.zone == ZoneId{} ? at.machine : MachineId{}}] += bytes;
  }
  uint64_t room = std::min({kBoundless, mergers.value_or(kBoundless), RoomForTwoCopies(machines)});
  if (node_.control.settings().least_zones > 1) room = std::min(room, RoomForTwoCopies(zones));
  return room == 0 ? 0 : std::max(room * owned_ / std::max(node_.map().shards.size(), owned_), kLeastShare);
}

}  // namespace tercet
