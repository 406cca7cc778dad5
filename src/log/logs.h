#pragma once

#include <set>
#include <span>

#include "base/settings.h"
#include "log/epoch/roll_call.h"
#include "log/epoch/successor_probe.h"
#include "log/epoch/watermark_gossip.h"
#include "log/receiver.h"
#include "log/replication/stages.h"
#include "log/shard_log.h"
#include "log/wal/identity.h"

namespace tercet {

// All the logs of a node. It passes messages, ticks and changes of the map to each shard's.
class Logs {
 public:
  Logs(Runtime& runtime, const Settings& settings, Peers& peers, const ClusterMap& map, const Identity& identity,
       LogListener& listener);

  // Blocks. Returns whether the disk has lost records.
  Result<bool> Recover();

  ShardLog& Of(ShardId shard);
  void OnMapChanged(const std::vector<ShardId>& changed);
  void PumpAll();

  // These three do what the shard's Leader does, and wait for less memory.
  bool serves(ShardId shard) const { return context_.tracks[shard].serves(); }
  LogIndex last(ShardId shard) const { return context_.tracks[shard].last; }
  // As Sequencer::AppendWrites.
  const Record& AppendWrites(ShardId shard, std::string_view batch, bool pack, std::string_view receipts,
                             std::shared_ptr<const void> keeper = nullptr) {
    return sequencer_.AppendWrites(shard, batch, pack, receipts, std::move(keeper));
  }
  // The records that `work` appends are synced at this pace, here and by their partners.
  template <class Work>
  void AtPace(SyncPace pace, const Work& work) {
    outbox_.SetPace(pace);
    store_.wal().AtPaceOf(context_.peers.self().node, pace, work, partners_round_trip_);
    outbox_.SetPace(SyncPace::kNow);
  }
  // As Sequencer::InOrderOfFollowers.
  std::span<const ShardId> InOrderOfFollowers(std::span<const ShardId> shards) {
    return sequencer_.InOrderOfFollowers(shards);
  }
  // Brings what an append needs towards the processor, one pointer further with each step from 0.
  void PrefetchForAppend(ShardId shard, int step) const {
    if (step == 0) PrefetchBytes(&context_.tracks[shard], sizeof(LogProgress));
    if (step < 2) store_.Prefetch(shard, step);
  }

  // Asks the shard's owner, as the map names it.
  void AskOwner(ShardId shard, Callback<Result<EpochStatus>> done);

  std::vector<ShardReport> Reports() const { return ReportsOf(stood_for_); }
  // Those of the shards whose phase has changed since the last call. A round adds all the others. Thousands would hold
  // up the loop, so they go a part at a time, and the listener is told when the next is due.
  std::vector<ShardReport> TakeNews(bool begins_round);
  // The furthest commit that this node has heard of, or remembers.
  CommitPoint ReachedIn(ShardId shard) const;
  std::vector<KnownEpoch> KnownEpochs() const;
  // Every proposal that has sealed this node, and is later than the active epoch that it knows.
  std::vector<KnownEpoch> KnownProposals() const;
  std::vector<ShardId> ShardsKept() const;
  // False unless some leader's members_spent() may be true.
  bool members_spent() const { return context_.runtime.Now() < context_.members_spent_until; }
  SecondMarker& seconds() { return sequencer_.seconds(); }
  UnixMs SecondBegunIn(ShardId shard) const { return context_.tracks[shard].second; }
  LogStore& store() { return store_; }
  ReadIndex& read_index() { return read_index_; }
  Fetcher& fetcher() { return fetcher_; }
  const WatermarkStore& marks() const { return marks_; }
  // As RollCall::Confirm.
  void Confirm(const std::vector<ShardEpoch>& epochs, Duration timeout, Callback<Result<>> done);
  std::vector<EpochWitness> WitnessesOf(const std::vector<ShardEpoch>& epochs) {
    return roll_call_.WitnessesOf(epochs);
  }

 private:
  Leader* LeaderOf(const ReadIndex::Wait& wait);
  void OnFrame(const Process& from, const LogFrame& frame);
  void Tick();
  void Survey();
  std::vector<ShardReport> ReportsOf(const std::set<ShardId>& shards) const;
  void OfferLeftovers();
  RollCall::Roll RollOf(const Process& owner) const;
  std::set<NodeId> MembersLed() const;
  std::vector<const Placement*> Joined() const;
  std::vector<ShardCommit> Commits();

  const Identity& identity_;
  LogListener& listener_;
  LogStore store_;
  Outbox outbox_;
  ReadIndex read_index_;
  Fetcher fetcher_;
  WatermarkStore marks_;
  LogContext context_;
  Sequencer sequencer_;
  Receiver receiver_;
  WatermarkGossip gossip_;
  RollCall roll_call_;
  SuccessorProbe successor_probe_;
  ByShard<ShardLog> shards_;
  std::set<ShardId> restless_;   // Those that get every tick.
  std::set<ShardId> stood_for_;  // No others have anything to report.
  std::vector<ShardId> untold_;  // In this round of reports.
  Instant round_ends_;
  Duration partners_round_trip_{};  // The least.
  Ticker ticker_;
  Ticker survey_ticker_;
  Ticker leftover_ticker_;
  Lifetime life_;
};

}  // namespace tercet
