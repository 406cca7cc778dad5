#pragma once

#include "base/callback.h"
#include "base/index_ranges.h"
#include "log/wal/record.h"

namespace tercet {

// What a role hears from the logs of its node. These may append, but must not end an epoch.
class LogListener {
 public:
  virtual ~LogListener() = default;

  // The node has joined an epoch as a follower or member, or has left the shard.
  virtual void OnFollowing(ShardId /*shard*/) {}
  // For a backup: how much of the log the deep files cover that its own disk has, and names.
  virtual std::optional<LogIndex> OwnFilesUpTo(ShardId /*shard*/) { return std::nullopt; }
  // The following four are for owners. The first record of each epoch is its active record.
  virtual void OnCommitted(ShardId /*shard*/, const Record& /*record*/) {}
  // False puts off the commit of this record and of later ones, and so every reply that depends on them.
  virtual bool MayCommit(ShardId /*shard*/, const Record& /*record*/) { return true; }
  // The epoch is about to be sealed here. This is the last chance to append.
  virtual void OnSealing(ShardId /*shard*/) {}
  // The shard is to move here from `owner`, which goes on serving until `done` has run.
  virtual void PrepareMove(ShardId /*shard*/, NodeId /*owner*/, Task done) { done(); }
  // For a salvage that accepts a loss. See Candidate::Hooks.
  virtual void RecallCheckpoint(ShardId /*shard*/, const Checkpoint& /*logged*/, const IndexRanges& /*left*/,
                                Callback<Checkpoint> /*done*/) {}
  // Whether a holder is known to have all deep files of a shard that this node serves.
  virtual bool FilesFound(ShardId /*shard*/) { return true; }
  // An opening's checkpoint has got a new mark of a salvage, so its manifest needs one too.
  virtual void MarkManifest(Checkpoint& /*checkpoint*/, Waiver /*waiver*/) {}
  // Brings what OnCommitted needs towards the processor, one pointer further with each step from 0.
  static constexpr int kPrefetchSteps = 3;
  virtual void Prefetch(ShardId /*shard*/, int /*step*/) {}
  // The controller should hear of a change at once.
  virtual void OnNews() = 0;
};

}  // namespace tercet
