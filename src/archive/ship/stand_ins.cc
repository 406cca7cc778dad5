#include "archive/ship/stand_ins.h"

#include <algorithm>

namespace tercet::archive {
namespace {

// After an outage of the place, all backups have tried again and been heard of by then.
constexpr Duration kWellOffAfter = 4s;
// A crowded place stalls each backup now and then, and every stand-in adds to the crowd by searching for its chains. So
// the more backups have been cut off, the longer it takes to show that one is better off.
constexpr Duration kWellOffAfterForEach = 1s;
constexpr Duration kTroubleCountsFor = 60s;

}  // namespace

void StandIns::Hear(const std::vector<NodeId>& cut_off, bool self_cut_off, Instant now) {
  now_ = now;
  for (const NodeId node : cut_off) cut_off_at_[node] = now;
  if (self_cut_off) cut_off_at_[self_.node] = now;
  std::erase_if(cut_off_at_, [now](const auto& entry) { return now - entry.second >= kTroubleCountsFor; });
}

bool StandIns::IsCutOff(NodeId node) const { return cut_off_at_.contains(node) && cut_off_at_.at(node) == now_; }

bool StandIns::IsWellOff(NodeId node) const {
  const Duration least = std::max<Duration>(kWellOffAfter, kWellOffAfterForEach * std::ssize(cut_off_at_));
  return !cut_off_at_.contains(node) || now_ - cut_off_at_.at(node) >= least;
}

std::vector<Process> StandIns::BackupsUp(ShardId shard) const {
  const std::optional<Placement>& active = map_.shards[shard].active;
  std::vector<Process> backups = active ? active->backups : std::vector<Process>();
  std::erase_if(backups, [this](const Process& backup) {
    const NodeInfo* node = map_.Find(backup.node);
    return node == nullptr || !node->up || node->process != backup;
  });
  return backups;
}

std::optional<Process> StandIns::ShipperOf(ShardId shard) const {
  for (const Process& backup : BackupsUp(shard)) {
    if (backup == self_ || !IsCutOff(backup.node)) return backup;
  }
  return std::nullopt;
}

bool StandIns::Ships(ShardId shard, bool goes_on) const {
  return ShipperOf(shard) == self_ && (goes_on || IsWellOff(self_.node) || BackupsUp(shard).front() == self_);
}

bool StandIns::HasStandIn(ShardId shard) const {
  const auto well_off = [this](const Process& backup) { return IsWellOff(backup.node); };
  return IsCutOff(self_.node) && std::ranges::any_of(BackupsUp(shard), well_off);
}

}  // namespace tercet::archive
