#pragma once

#include <map>

#include "log/replication/paced.h"
#include "log/wal/identity.h"
#include "log/wal/sync_watermark.h"

namespace tercet {

struct ShardCommit {
  ShardId shard = 0;
  CommitPoint reached;

  friend bool operator==(const ShardCommit&, const ShardCommit&) = default;
};

// The content of node/marks.
struct SavedMarks {
  std::vector<SyncWatermark> marks;
  std::vector<ShardCommit> commits;

  friend bool operator==(const SavedMarks&, const SavedMarks&) = default;
};

// What a node remembers of how far things have got, to hold against a disk that goes back: how far its peers have
// synced their logs, and how far its shards have committed.
//
// Each entry is true whenever it is stored, and none is waited for. A file that is lost makes the node say nothing.
class WatermarkStore {
 public:
  // `commits` gives those that are to be saved.
  WatermarkStore(Runtime& runtime, const ClusterMap& map, const Identity& identity,
                 Function<std::vector<ShardCommit>()> commits);

  // Blocks. Returns the commits that were saved.
  std::vector<ShardCommit> Recover();

  // Returns whether any was news.
  bool Note(const std::vector<SyncWatermark>& marks);
  // Those that it has of these processes.
  std::vector<SyncWatermark> Of(const std::vector<Incarnation>& incarnations) const;
  // Those that it has of the node's other processes.
  std::vector<SyncWatermark> OfPredecessors(const Process& process) const;
  // Whether this node's own disk has less than a peer has shown that earlier process of it to have synced.
  bool WentBack(Incarnation own) const;

 private:
  Duration Save();
  void ForgetUnplaced();

  Runtime& runtime_;
  const ClusterMap& map_;
  const Identity& identity_;
  Function<std::vector<ShardCommit>()> commits_;
  std::map<Incarnation, SyncWatermark> marks_;
  size_t forget_at_ = 0;  // A number of marks.
  SavedMarks saved_;
  bool saving_ = false;
  Paced save_;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet
