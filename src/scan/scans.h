#pragma once

#include <memory>
#include <string_view>

#include "base/settings.h"
#include "cluster/call_roll.h"
#include "cluster/cluster_map.h"
#include "peer/peers.h"
#include "scan/reader.h"

namespace tercet {

// What a scan across shards needs from a write node. Its Pin is at the commit position or later. Pin and
// Announce also work on a shard that is sealed, until ForgetKeys.
class ScanHost : public ScanSource {
 public:
  // Tells the shard's backups the commit position, and returns it.
  virtual LogIndex Announce(ShardId shard) = 0;
  // Whether the node is still replaying the shard's log, and a backup could be read instead.
  virtual bool ReadsOnBackup(ShardId shard) = 0;
  // Whether a write that was answered with kUncertain may still commit.
  virtual bool InDoubt() = 0;
  // The shards in which a deadline that counts from now has long waited for its commit. Pin waits for that commit.
  virtual std::vector<ShardId> OverdueShards() = 0;
  // Succeeds if, for each epoch, another member says after this call that it stands.
  virtual void Confirm(std::vector<ShardEpoch> epochs, Callback<Result<>> done) = 0;
  // Members that could confirm all the epochs between them, as far as this node has heard. None if it knows of none.
  virtual std::vector<EpochWitness> WitnessesOf(const std::vector<ShardEpoch>& epochs) = 0;
  // Tries again to commit what MayCommit put off.
  virtual void ResumeCommits(ShardId shard) = 0;
};

// An owner's part in scans across shards. It knows which of its shards have keys in a range, cuts them, and reads them.
//
// What it knows of a shard's keys outlives an epoch. So every key that the shard gains must come by OnCommitted or
// OnLeftInDoubt, or be preceded by ForgetKeys. Otherwise scans would miss it.
class ScanParticipant {
 public:
  ScanParticipant(Runtime& runtime, const Settings& settings, Peers& peers, ScanHost& host);
  ~ScanParticipant();

  // The node has begun to serve an epoch of the shard, or has ceased to. `follows` is the epoch whose records come
  // just before this one's in the log, or zero if a salvage lies between them.
  void OnServing(ShardId shard, Epoch epoch, Epoch follows);
  void OnSealed(ShardId shard);
  // The batch had not committed when its epoch was sealed, and the next may take it over.
  void OnLeftInDoubt(ShardId shard, std::string_view batch);
  // The shard has left, or may have gained keys that this node did not write.
  void ForgetKeys(ShardId shard);
  // Whether a batch that two members have synced may count as committed. If not, nobody may learn of it yet.
  bool MayCommit(ShardId shard, std::string_view batch);
  size_t shards_put_off() const;
  // Every batch, as it commits.
  void OnCommitted(ShardId shard, std::string_view batch);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// Gathers a range from all shards as one atomic read view. Write nodes and backups both have one.
class ScanCoordinator {
 public:
  // A backup's scans read on backups while they can.
  ScanCoordinator(Runtime& runtime, const Settings& settings, Peers& peers, const ClusterMap& map, Role role);
  ~ScanCoordinator();

  // `query` has a range. The answer has no position. Fails with kInvalid if it would be too large, and with kOverloaded
  // or kUnavailable after a few request timeouts. `done` may run before this returns.
  // `on_moment` runs at the moment whose state an attempt reads, so the last call is that of the answer.
  void Gather(
      Query query, AnswerCallback done, Task on_moment = [] {});
  // Reads one shard at its owner, whichever node that is or becomes. Fails as Gather does.
  void ReadThroughOwner(ShardId shard, Query query, AnswerCallback done);
  // Whether a scan has long been kept from its read view by shards that change hands.
  bool held_up() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tercet
