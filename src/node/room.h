#pragma once

// When a disk counts as full. The rest of it is kept so that the cluster can drain, and delete its way out.

#include "deep/common/disk_room.h"
#include "runtime/schedule.h"
#include "shard/common/role.h"

namespace tercet {

// Whether full disks leave no merge node, or no second machine, to take new files.
bool NoRoomForFiles(const ClusterMap& map);
// Whether they leave no machine but this one to keep a log.
bool NoRoomForLog(const ClusterMap& map, MachineId self);

// Measures the node's disk, says in `node.disk` what is left, and keeps the reserve whole.
class RoomWatch {
 public:
  RoomWatch(NodeContext& node, RoleService& role);

  // Takes from the report what the node keeps and will have to write, and adds what the disk has.
  void Complete(NodeReport& report);

 private:
  void Tick();
  void Measure();
  void OnMeasured(const DiskSpace& space, const DiskSpace& log_space);
  bool StaysPastItsLine();
  deep::Holdings Held() const;
  uint64_t KeptByWriteNode() const;
  bool FullWithout(uint64_t bytes) const;
  bool LogFullWithout(uint64_t bytes) const;
  void RefillReserve();

  NodeContext& node_;
  RoleService& role_;
  DiskSpace space_;
  DiskSpace log_space_;  // The same, unless the log has a disk of its own.
  Instant measuring_since_;
  Instant measured_at_;
  Instant asked_at_ = Instant::min();  // For its room.
  Instant refusal_heard_at_ = Instant::min();
  Instant had_room_at_ = Instant::min();
  bool measuring_ = false;
  uint64_t log_bytes_ = 0;   // As of `measured_at_`.
  uint64_t log_growth_ = 0;  // What the log may gain before its writers hear that the disk is full.
  uint64_t debt_bytes_ = 0;
  uint64_t top_bytes_ = 0;
  std::optional<size_t> reserved_for_;  // So many shards, if the reserve is whole.
  bool refilling_ = false;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet
