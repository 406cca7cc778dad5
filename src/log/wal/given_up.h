#pragma once

#include <vector>

#include "cluster/cluster_map.h"
#include "log/wal/lineage.h"
#include "runtime/runtime.h"

namespace tercet {

// Which of a node's records of writes a salvage has gone on without, and whether any may have been acknowledged.
class GivenUp {
 public:
  // What the node knew of the shard until it heard of the salvage.
  struct Known {
    Epoch salvaged;
    CommitPoint commit;
    CommitPoint last_commit;  // Of an epoch that this process owned.
  };

  GivenUp(const Known& known, const Lineage& lineage, const std::vector<SalvageCut>& cuts);

  // Whether the record was given up, in which case it is counted.
  bool Count(Epoch epoch, LogIndex index);
  // Tells of those that were counted. Unless a loss was accepted, any that may have committed raise the alarm.
  void Report(Runtime& runtime, ShardId shard) const;

 private:
  const Known known_;
  const Lineage& lineage_;
  CommitPoint kept_;  // By the first salvage after the known commit that accepted no loss.
  bool missed_cut_ = false;
  bool may_have_missed_more_ = false;
  size_t count_ = 0;
  size_t doubtful_ = 0;
};

}  // namespace tercet
