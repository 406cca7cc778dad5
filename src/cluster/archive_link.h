#pragma once

#include <optional>

#include "cluster/archive_order.h"
#include "runtime/runtime.h"

namespace tercet {

// What a node knows of the archive. It keeps the order in node/archive, to give it back to an etcd that has lost it.
class ArchiveLink {
 public:
  struct File {
    uint64_t cluster_id = 0;
    ArchiveOrder order;
  };

  // Blocks. A file that is missing, damaged or another cluster's counts as empty.
  ArchiveLink(Runtime& runtime, uint64_t cluster_id);

  // Leaves the folder of a copy with no archive, and makes void the lease that its shards have logged, which no backup
  // of the copy could renew. Blocks.
  static Result<> PrepareAsCopy(Disk& disk, const std::string& name);

  const ArchiveOrder& order() const { return news_.order; }
  const std::vector<NodeId>& cut_off() const { return news_.cut_off; }
  // Whether a run has begun, and may still lack the first base of some shard.
  bool awaits_bases() const {
    return order().stage != ArchiveOrder::Stage::kOff &&
           (order().only_for_snapshot() || news_.archived_until <= order().since);
  }
  // For how long records that the deep levels cover may still be wanted for the archive. Zero if it is off.
  Duration HoldFor(UnixMs now) const;

  void Hear(const ArchiveNews& news);
  // For each report. It also saves the order, unless the file is right already.
  std::optional<ArchiveNews> Tell(uint64_t cluster_id);

 private:
  Runtime& runtime_;
  ArchiveNews news_;
  uint64_t saved_revision_ = 0;  // Or that which is being saved.
  Lifetime life_;
};

}  // namespace tercet
