#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <tuple>

#include "cluster/confirmation.h"
#include "log/epoch/candidate.h"
#include "log/replication/follower.h"
#include "log/replication/leader.h"
#include "log/replication/log_reader.h"
#include "log/wal/identity.h"

namespace tercet {

// One node's part in one shard's log, through all its epochs: candidate, leader, follower, or only a keeper of records
// or a witness of seals.
//
// Invariant: once it has answered a seal or joined an epoch, it takes part in no earlier epoch. That promise lives in
// memory only, because a restarted node is a new process and so a member of no earlier epoch.
class ShardLog {
 public:
  ShardLog(LogContext& context, Sequencer& sequencer, ShardId shard, LogListener& listener);

  // Null unless it leads an epoch that serves.
  Leader* serving() { return progress_.serves() ? leader_.get() : nullptr; }
  // Null unless it has joined an epoch, which may since have been sealed.
  Follower* follower() { return follower_.get(); }

  // Null stops the log reader.
  void SetConsumer(Consumer* consumer);
  // Keeps a record in memory for the consumer.
  void Offer(const Record& record);
  void Pump();

  void OnMapChanged(const ShardEntry& entry);
  void OnAppend(const Process& from, const Append& append);
  void OnAppend(const Process& from, const Append& append, const Record* record);
  void OnAck(const Process& from, const Ack& ack);
  void OnSeal(const Seal& seal, const Identity& identity, Responder<Seal> respond);
  void OnStoreChanged(bool damage);
  void Tick();
  // Whether it only carries records, so that its ticks can be put off.
  bool calm() const;

  Epoch promised() const;
  Result<EpochStatus> standing();
  // A former member may be sealed by a proposal that etcd has forgotten. Only a later epoch can release it.
  void OnKeeperPromised(NodeId keeper, Epoch epoch);
  // Whether it keeps records or proposals although it is no member, and so should ask the owner whether it may drop
  // them.
  bool leftover() const;
  // Whether it follows an epoch that has not become active, and that the map has forgotten for an earlier one. It
  // should then ask the owner too, who makes way for a later epoch.
  bool stranded() const;
  void OnStanding(const EpochStatus& standing);

  // Nothing unless it owns the shard or a proposal for it.
  std::optional<ShardReport> Report();

 private:
  // The proposal, the epoch that it asks about, and the member.
  using SealId = std::tuple<Epoch, Epoch, Incarnation>;

  void TellNews();
  void Promise(Epoch epoch);
  std::unique_ptr<Leader> StopLeading(uint64_t superseded_by);
  void Stand(const ShardEntry& entry, const Proposal& proposal);
  void OnDecided(Opening opening);
  void Lead(Opening opening);
  void AdvanceOpening();
  void AnnounceOpening();
  void Reconsider();
  void OnSecondLook(const Opening& opening);
  std::optional<ShardReport> Describe() const;
  void NoteEarlierSalvage(const Opening& opening);
  bool Join(const Process& from, const Record& record);
  void Deliver(const Append& append, const Record* record);

  LogContext& context_;
  Sequencer& sequencer_;
  LogProgress& progress_;
  const ShardId shard_;
  LogListener& listener_;
  std::unique_ptr<Leader> leader_;
  std::unique_ptr<Follower> follower_;
  std::unique_ptr<LogReader> log_reader_;

  Epoch promised_;
  Epoch last_stood_;                 // No proposal is carried out twice, since that could write an index twice.
  Epoch guessed_;                    // The last that it opened before its seals were answered. See Stand.
  bool may_activate_alone_ = false;  // By the answers to its last seals.
  CommitPoint led_;                  // The last epoch that it served and no longer does.
  std::set<Epoch> unopened_;         // Its own proposals that it has never reported as opened.
  std::unique_ptr<Candidate> candidate_;
  WatermarkCheck::Words heard_marks_;       // By a candidate that was replaced, for the next one.
  Epoch heard_under_;                       // The active epoch then.
  std::unique_ptr<Candidate> second_look_;  // Repeats the seals of the leader's epoch, while that can't open.
  Instant sealed_at_;                       // When they were last answered.
  Waiver would_open_with_ = Waiver::kNone;  // By those answers, only this is lacking.
  std::optional<ShardReport> ended_;        // Why it no longer leads or stands, until the map moves on.
  Confirmation confirmation_;
  Instant fed_;                            // When it last lacked no record.
  std::map<SealId, Task> unsynced_seals_;  // Each answers the latest repeat of its seal.
  Lifetime life_;
};

}  // namespace tercet
