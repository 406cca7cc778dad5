#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "log/replication/context.h"
#include "log/replication/hedge.h"
#include "log/replication/log_listener.h"
#include "log/replication/second_marker.h"
#include "log/wal/record_maker.h"
#include "runtime/turn_share.h"

namespace tercet {

// The way of every record through its owner, for all of a node's shards: it is stored and sent to the partner, counted,
// committed, and only then sent to the other followers. They can apply it as it arrives, and nobody waits for them.
class Sequencer {
 public:
  Sequencer(LogContext& context, LogListener& listener);

  std::shared_ptr<const ReplicaSet> ReplicaSetOf(const Placement& placement);

  // Requires: the node leads the shard, and the record is its next. The result lasts until it has committed, or the
  // epoch has ended.
  const Record& Append(Record record);
  // The same for the record that RecordMaker::Make makes of these. Requires: the shard serves.
  const Record& AppendWrites(ShardId shard, std::string_view batch, bool pack, std::string_view receipts = {},
                             std::shared_ptr<const void> keeper = nullptr);
  // Puts shards with the same followers together. Records that are appended in this order lie back to back in memory,
  // and so go into each frame as one piece. The result lasts until the next call.
  std::span<const ShardId> InOrderOfFollowers(std::span<const ShardId> shards);
  // While the archive is on, appends the record that begins a second, if the shard serves and one is due.
  void MarkSecond(ShardId shard, SecondMarker::Occasion occasion);
  SecondMarker& seconds() { return seconds_; }

  // A member of the epoch that the node leads has synced up to `index`. Follow it with CommitRipe.
  void Count(ShardId shard, const Process& member, LogIndex index);
  void CommitRipe();
  // Commits what it can of one shard.
  void Commit(ShardId shard);
  // The epoch ends, so every follower gets what it has not been sent.
  void Disperse(ShardId shard);

 private:
  void CommitLeased(ShardId shard);
  void CommitInALaterTurn(ShardId shard);
  void CommitOldest(LogProgress& progress);
  void CallSpare(LogProgress& progress);
  void Send(const LogProgress& progress, Outbox::Queue& to, const Record& record, Outbox::Priority priority);
  void Free(Uncommitted& entry);

  LogContext& context_;
  LogListener& listener_;
  RecordMaker maker_;
  SecondMarker seconds_;
  Hedge hedge_;
  std::deque<Uncommitted> entries_;
  Uncommitted* free_ = nullptr;  // A list among `entries_`.
  std::vector<ShardId> ripe_;    // Two members have synced more than these have committed.
  // By members and backups.
  std::map<std::pair<std::vector<Process>, std::vector<Process>>, std::weak_ptr<const ReplicaSet>> replica_sets_;
  uint32_t replica_sets_made_ = 0;
  std::vector<uint64_t> ranks_;
  std::vector<ShardId> ordered_;
  size_t replica_sets_in_use_ = 0;  // When they were last counted.
  TurnShare share_{context_.runtime};
  bool awaits_turn_ = false;
  Lifetime life_;
};

}  // namespace tercet
