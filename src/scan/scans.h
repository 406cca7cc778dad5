#pragma once

#include <memory>
#include <string_view>

#include "base/settings.h"
#include "cluster/cluster_map.h"
#include "peer/peers.h"
#include "store/snapshot.h"

namespace tercet {

// What a scan across shards needs from a write node. Each call fails with kMoved or kUnavailable if the node does not
// serve the shard. Callbacks may run before the call returns.
class ScanHost {
 public:
  virtual ~ScanHost() = default;

  struct Pinned {
    Epoch epoch;
    std::unique_ptr<Snapshot> snapshot;
  };

  // A linearizable read.
  virtual void Read(ShardId shard, Query query, AnswerCallback done) = 0;
  // Fails unless the shard can be pinned soon.
  virtual void Drain(ShardId shard, Callback<Result<>> done) = 0;
  // A snapshot at the commit position of the moment at which `done` runs.
  virtual void Pin(ShardId shard, Query query, Callback<Result<Pinned>> done) = 0;
  // Succeeds if `epoch` still stood at some moment after this call.
  virtual void Confirm(ShardId shard, Epoch epoch, Callback<Result<>> done) = 0;
  // A hold has ended, so held writes may go on.
  virtual void OnHoldEnded() = 0;
};

// An owner's part in scans across shards: it pins snapshots, notices writes that land in their ranges, and holds
// writes back when a scan asks for that.
class ScanParticipant {
 public:
  ScanParticipant(Runtime& runtime, Peers& peers, ScanHost& host);
  ~ScanParticipant();

  // Whether any range is held, and whether a write to `key` must wait to commit.
  bool holding() const;
  bool Holds(std::string_view key) const;
  // Every batch, as it commits and before anyone can see it.
  void OnCommitted(ShardId shard, std::string_view batch);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// Gathers a range from the owners of all shards as one atomic snapshot. Write nodes and backups both have one.
class ScanCoordinator {
 public:
  ScanCoordinator(Runtime& runtime, const Settings& settings, Peers& peers, const ClusterMap& map);
  ~ScanCoordinator();

  // `query` has a range. The answer has no position. Fails with kInvalid if it would be too large, and with kOverloaded
  // or kUnavailable after a few request timeouts. `done` may run before this returns.
  void Gather(Query query, AnswerCallback done);
  // Reads one shard at its owner, whichever node that is or becomes. Fails as Gather does.
  void ReadThroughOwner(ShardId shard, Query query, AnswerCallback done);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tercet
