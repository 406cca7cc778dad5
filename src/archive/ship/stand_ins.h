#pragma once

#include <map>
#include <optional>

#include "cluster/cluster_map.h"
#include "runtime/runtime.h"

namespace tercet::archive {

// Says which backups ship a shard. Its first backup that is up always does. While that one is cut off from the place, a
// later one stands in, but only if it is better off: two that share a fault would send every byte twice.
class StandIns {
 public:
  StandIns(const ClusterMap& map, const Process& self) : map_(map), self_(self) {}

  // `cut_off` is as in ArchiveNews. `self_cut_off` is what this backup is about to report.
  void Hear(const std::vector<NodeId>& cut_off, bool self_cut_off, Instant now);

  // The first backup that is up and not cut off, or else this one if it is among them.
  std::optional<Process> ShipperOf(ShardId shard) const;
  // `goes_on` says that it has been shipping the shard, and keeps up with all that it ships.
  bool Ships(ShardId shard, bool goes_on) const;
  // Whether another backup is likely to ship the shard for this one.
  bool HasStandIn(ShardId shard) const;

 private:
  std::vector<Process> BackupsUp(ShardId shard) const;
  bool IsCutOff(NodeId node) const;
  bool IsWellOff(NodeId node) const;

  const ClusterMap& map_;
  const Process self_;
  Instant now_;
  std::map<NodeId, Instant> cut_off_at_;  // Last.
};

}  // namespace tercet::archive
