#include "node/room.h"

#include <algorithm>
#include <optional>

#include "deep/holder/holder.h"
#include "runtime/reserve.h"
#include "shard/common/messages.h"
#include "top/top.h"

namespace tercet {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kMeasureEvery = 400ms;
// From a measurement, through the controller, to the owners that write to this node's log.
constexpr Duration kNewsTakes = 2s;
constexpr Duration kGarbageGoesWithin = 1500ms;
constexpr Duration kAskedLately = 250ms;

uint64_t Margin(const DiskSpace& space) { return std::min(space.total_bytes / 10, 2 * kGiB); }

}  // namespace

bool NoRoomForFiles(const ClusterMap& map) {
  bool any_full = false;
  bool merger = false;
  bool two_machines = false;
  std::optional<MachineId> first;
  for (const auto& [id, node] : map.nodes) {
    if (node.role == Role::kWrite || !node.up) continue;
    any_full = any_full || node.health_fault == HealthFault::kFullDisk;
    if (node.health_fault == HealthFault::kFullDisk) continue;
    merger = merger || node.role == Role::kMerge;
    first = first.value_or(node.process.machine);
    two_machines = two_machines || first != node.process.machine;
  }
  return any_full && !(merger && two_machines);
}

bool NoRoomForLog(const ClusterMap& map, MachineId self) {
  bool any_full = false;
  for (const auto& [id, node] : map.nodes) {
    if (node.role == Role::kMerge || !node.up || node.process.machine == self) continue;
    if (node.health_fault != HealthFault::kFullDisk) return false;
    any_full = true;
  }
  return any_full;
}

RoomWatch::RoomWatch(NodeContext& node, RoleService& role)
    : node_(node), role_(role), ticker_(node.runtime, kTick, [this] { Tick(); }) {
  if (const Holder* holder = role.holder()) {
    node.peers.Serve<AskRoom>(life_.Bind([this, holder](const Process&, AskRoom ask, Responder<AskRoom> respond) {
      asked_at_ = node_.runtime.Now();
      if (ask.refusing) refusal_heard_at_ = asked_at_;
      // For a moment a backup has each write in its log, its top and its files.
      const uint64_t copies = role_.tops() != nullptr ? 3 : 1;
      const uint64_t spare = node_.disk.full ? 0 : holder->room().spare_bytes();
      // Each measurement may fall into another wave of merges.
      if (spare > 2 * top_bytes_) had_room_at_ = asked_at_;
      respond(AskRoom::Reply{spare / copies});
    }));
  }
  Measure();
}

void RoomWatch::Complete(NodeReport& report) {
  debt_bytes_ = report.load.debt_bytes;
  top_bytes_ = report.load.top_bytes;
  const auto free_share = [](const DiskSpace& space) {
    return static_cast<double>(space.free_bytes) / static_cast<double>(space.total_bytes + 1);
  };
  const DiskSpace fuller = std::ranges::min(space_, log_space_, {}, free_share);
  report.load.disk_total_bytes = fuller.total_bytes;
  report.load.disk_free_bytes = fuller.free_bytes;
  report.load.disk_full = node_.disk.full;
  if (role_.holder() != nullptr && space_.total_bytes > 0) {
    const deep::DiskRoom& room = role_.holder()->room();
    const bool jammed = node_.disk.full && room.jammed();
    report.deep.room_bytes =
        std::max<uint64_t>(jammed ? 0 : deep::RoomForFiles(room.measured(), node_.settings, Held()), 1);
  }
  if (role_.holder() == nullptr || !node_.disk.full) return;
  const std::vector<ShardEntry>& shards = node_.map().shards;
  for (const ShardId shard : role_.holder()->ShardsKept()) {
    if (shard >= shards.size() || !shards[shard].active) continue;
    if (!shards[shard].active->HasHolder(node_.peers.self())) report.files_left.push_back(shard);
  }
  std::ranges::sort(report.files_left);
}

// Sooner if the log is quick against what is free.
void RoomWatch::Tick() {
  const Wal& wal = role_.logs().store().wal();
  const bool grown = wal.nearly_full() || wal.disk_bytes() > log_bytes_ + log_space_.free_bytes / 32;
  if (!measuring_ && (grown || node_.runtime.Now() - measured_at_ >= kMeasureEvery)) Measure();
}

void RoomWatch::Measure() {
  measuring_ = true;
  measuring_since_ = node_.runtime.Now();
  node_.runtime.Compute(
      Pool::kRead,
      [&disk = node_.runtime.disk(), &log_disk = node_.runtime.log_disk()] {
        const Result<DiskSpace> space = disk.Space();
        return std::pair(space, &log_disk == &disk ? space : log_disk.Space());
      },
      life_.Bind([this](const auto& spaces) {
        measuring_ = false;
        if (spaces.first && spaces.second) OnMeasured(*spaces.first, *spaces.second);
      }));
}

void RoomWatch::OnMeasured(const DiskSpace& space, const DiskSpace& log_space) {
  Wal& wal = role_.logs().store().wal();
  const Instant now = node_.runtime.Now();
  const uint64_t grown = wal.disk_bytes() - std::min(wal.disk_bytes(), log_bytes_);
  const auto steps = static_cast<uint64_t>(kNewsTakes / std::clamp(now - measured_at_, kTick, kNewsTakes));
  log_growth_ = space_.total_bytes == 0 ? 0 : std::min(grown * steps, log_space.total_bytes / 8);
  log_bytes_ = wal.disk_bytes();
  measured_at_ = now;
  space_ = space;
  log_space_ = log_space;

  const uint64_t segment = node_.settings.log_segment_bytes;
  const uint64_t for_log = RoomForLog(log_space, segment);
  const uint64_t kept_from_files = RoomForLog(space, segment);
  const bool starved = role_.holder() != nullptr && role_.holder()->room().starved();
  const bool in_doubt = role_.holder() != nullptr && role_.holder()->room().ResizedSince(measuring_since_);
  const bool full = (in_doubt ? node_.disk.full : StaysPastItsLine()) || starved || wal.full();
  if (std::exchange(node_.disk.full, full) != full) node_.control.ReportSoon();
  node_.disk.spent = log_space.free_bytes < for_log / 4 || space.free_bytes < kept_from_files / 4;
  node_.disk.free_bytes = space.free_bytes;
  // Until the next measurement, the log shares what is free with other writers, and pads what it writes.
  const bool tight = full || LogFullWithout(std::min(2 * segment, log_space.total_bytes / 4));
  const uint64_t spendable = (log_space.free_bytes - std::min(log_space.free_bytes, for_log / 2)) / 2;
  wal.SetRoom({tight, tight ? std::min(spendable, for_log / 4) : spendable, node_.disk.spent});
  if (log_space.free_bytes < for_log || space.free_bytes < kept_from_files) {
    reserved_for_.reset();
  } else if (reserved_for_ != node_.map().shards.size()) {
    RefillReserve();
  }
}

bool RoomWatch::StaysPastItsLine() {
  // Once a client has been told that disks are full, status must name them, though merges keep freeing a little.
  const bool as_full = node_.disk.full || refusal_heard_at_ > measured_at_ - 2 * kMeasureEvery;
  // A log gives its last segment up when the disk is full, and begins another as soon as it is not.
  const uint64_t slack = as_full ? std::min(node_.settings.log_segment_bytes, log_space_.total_bytes / 64) : 0;
  if (node_.runtime.has_log_disk() && LogFullWithout(slack)) return true;
  if (!FullWithout(slack)) {
    had_room_at_ = measured_at_;
    return false;
  }
  // Write nodes that ask this often wait at the line. Garbage, a merge or a log may be about to give room back.
  const bool may_pass = asked_at_ > measured_at_ - kAskedLately &&
                        space_.free_bytes > RoomKeptFrom(Claimant::kTopFile, space_, node_.settings.log_segment_bytes);
  return !may_pass || as_full || measured_at_ - kGarbageGoesWithin > had_room_at_;
}

// What a backup has in its tops will arrive once more, as hand-offs, before the tops and their log can go.
deep::Holdings RoomWatch::Held() const {
  deep::Holdings held = role_.holder()->room().holdings();
  held.working_bytes += top_bytes_ + top_bytes_ / std::max(held.shards, 1U);
  return held;
}

// A hand-off needs one flush at least. With no room for more, runs are offered one by one, as they are.
uint64_t RoomWatch::KeptByWriteNode() const {
  return Margin(space_) + std::min(debt_bytes_, MemtableLimit(node_.settings)) +
         (node_.runtime.has_log_disk() ? 0 : log_growth_);
}

// Whether the disk would be full if it had `bytes` less.
bool RoomWatch::FullWithout(uint64_t bytes) const {
  const DiskSpace space{space_.total_bytes, space_.free_bytes - std::min(space_.free_bytes, bytes)};
  if (role_.holder() == nullptr) return space.free_bytes <= KeptByWriteNode();
  return deep::RoomLeft(space, node_.settings, Held()) == 0;
}

bool RoomWatch::LogFullWithout(uint64_t bytes) const {
  if (!node_.runtime.has_log_disk()) return FullWithout(bytes);
  return log_space_.free_bytes <= bytes + Margin(log_space_) + log_growth_;
}

void RoomWatch::RefillReserve() {
  if (std::exchange(refilling_, true)) return;
  const size_t shards = node_.map().shards.size();
  node_.runtime.Compute(
      Pool::kCopy,
      [&disk = node_.runtime.disk(), &log_disk = node_.runtime.log_disk(), segment = node_.settings.log_segment_bytes,
       shards] {
        const Result<> filled = FillReserve(disk, segment, shards);
        return filled && &log_disk != &disk ? FillReserve(log_disk, segment, shards) : filled;
      },
      life_.Bind([this, shards](const Result<>& filled) {
        refilling_ = false;
        if (filled) reserved_for_ = shards;
      }));
}

}  // namespace tercet
