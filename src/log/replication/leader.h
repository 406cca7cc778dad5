#pragma once

#include <map>
#include <vector>

#include "cluster/report.h"
#include "log/replication/rounds.h"
#include "log/replication/sequencer.h"

namespace tercet {

// The owner's end of one epoch of one shard's log. It opens the epoch, knows how its followers stand, and confirms
// reads. Its records go through the node's sequencer.
class Leader {
 public:
  struct Hooks {
    Callback<const Append&, const Record*> deliver;  // To this node's own follower.
    Callback<const Record&> offer;                   // To its log reader.
    Task on_opened;                                  // Two members have synced the open record.
  };

  // Requires: the node follows that epoch.
  Leader(LogContext& context, Sequencer& sequencer, ShardId shard, Opening opening, Hooks hooks);
  // Sends the open record.
  void Start();
  // Passes on the records that have not committed. Until the next epoch begins here, it still tells how far it got.
  void Stop();

  const Opening& opening() const { return opening_; }
  const Placement& placement() const { return opening_.placement; }
  Epoch epoch() const { return epoch_; }
  bool opened() const { return opened_; }
  bool serving() const { return lead_.commit != 0; }
  LogIndex last() const { return progress_.last; }
  // Requires: it has not committed.
  const Record& newest() const { return *lead_.newest->record; }
  LogIndex commit() const { return lead_.commit; }
  LogIndex covered() const { return lead_.covered; }
  // The last that it has appended, committed or not.
  const Checkpoint& checkpoint() const { return checkpoint_; }

  // Requires: etcd has made the epoch active, or it has opened after a guess that proved right. Repeating the call is
  // harmless.
  void Activate();
  // Both require serving(). `batch` is copied, and compressed if `pack` is set.
  LogIndex AppendWrites(std::string_view batch, bool pack = false);
  void AppendInstall(Checkpoint checkpoint);

  // Runs `task` once another member has said, after this call, that the epoch stands. It never runs if the epoch ends.
  void Confirm(Task task);
  // The same in two halves, for a caller that asks ReadIndex itself, on behalf of many shards.
  std::optional<NodeId> EchoPartner() const {
    return partner_stamp_ != 0 ? std::optional(partner_.node) : std::nullopt;
  }
  // Requires: lease_lasts() since the echo came. That reads two clocks, and holds for all of a node's shards.
  bool IsConfirmedBy(const ReadIndex::Echo& echo) const {
    return echo.from == partner_ && echo.stamp == partner_stamp_ && context_.map.lease.Includes(shard_, epoch_);
  }
  bool lease_lasts() const { return context_.map.lease.Lasts(context_.runtime); }
  // No backup that asks for the commit position from now on is answered before that has reached `index`.
  void AnswerBackupsAfter(LogIndex index) { answers_after_ = index; }
  // Tells every follower the commit position now, rather than with the next record or tick.
  void Announce();

  // See DeepFiles. Until then, members trim nothing.
  void NoteFilesFound();
  bool files_found() const { return files_ == DeepFiles::kFound; }

  void OnAck(const Process& from, const Ack& ack);
  // The partner has answered a question that was asked after `round` began, or is slow to.
  void OnEcho(uint64_t round, const Process& from, uint64_t stamp);
  void OnEchoOverdue(uint64_t round);
  // For the sequencer, which has committed a record that is not of writes, or that the consumer is not ready for.
  void OnCommitted(const Record& record);
  // Call it when the sequencer has counted a copy.
  void NoteIfOpened();
  // Commits what it can. Call it when LogListener::MayCommit would no longer say no.
  void AdvanceCommit();
  // After damage to the disk: no other node may have these records.
  void RestoreUncommitted();
  void Tick();

  // Whether this record is a large one, and a working link is still carrying it to a member.
  bool Carries(LogIndex index) const;
  bool copied() const;
  // Whether it commits only by using up a member's reserve.
  bool members_spent() const {
    return members_spent_until_ != Instant() && context_.runtime.Now() < members_spent_until_;
  }
  // Whether more writes would crowd a member's disk, as it can trim nothing until the files are found.
  bool members_cramped() const {
    return !files_found() && cramped_until_ != Instant() && context_.runtime.Now() < cramped_until_;
  }
  // The debt above which a backup has asked for a hand-off since the last call.
  uint64_t TakeMostDebt() { return std::exchange(most_debt_bytes_, UINT64_MAX); }
  // Fills in what it knows of its followers.
  void Describe(ShardReport& report) const;
  std::vector<NodeId> Readers() const;

 private:
  struct Peer {
    Process process;
    Outbox::Queue* queue = nullptr;  // Null for this node.
    bool votes = false;
    bool joined = false;
    Ack ack;  // The furthest that it has said, but for `held`.
    uint64_t answered = 0;
    std::map<LogIndex, uint64_t> put_off;  // Its questions, by the commit position that they wait for.
    LogIndex goal = 0;                     // The commit position at `goal_set`, which it has yet to reach.
    Instant goal_set;
  };

  Append AppendFor(const Peer& peer) const;
  void SendOpening(const Peer& peer);
  void SendPosition(const Peer& peer, bool wants_ack = false);
  LogIndex HeldBy(const Peer& peer) const { return peer.votes ? lead_.held[&peer - peers_.data()] : 0; }
  void AskMembers();
  void FinishRound(uint64_t round);
  void Answer(Peer& peer, uint64_t question);
  // Without it nothing commits and no read is confirmed, so a backup gets no answer either.
  bool Leased() const { return context_.map.lease.Covers(context_.runtime, shard_, epoch_); }
  bool HasEarlierLog(const Peer& peer) const;
  bool is_self(const Peer& peer) const { return &peer == &peers_.front(); }

  LogContext& context_;
  Sequencer& sequencer_;
  const LogProgress& progress_;
  LogProgress::Lead& lead_;
  const ShardId shard_;
  const Epoch epoch_;
  Rounds confirmations_;
  Process partner_;
  uint64_t partner_stamp_ = 0;  // Of its latest acknowledgement.
  Hooks hooks_;
  std::vector<Peer> peers_;  // The members, of which this node is the first, and then the other backups.

  const std::shared_ptr<const ReplicaSet> replica_set_;
  bool opened_ = false;
  DeepFiles files_ = DeepFiles::kSought;
  Instant members_spent_until_;
  Instant cramped_until_;
  const Instant began_ = context_.runtime.Now();
  Checkpoint checkpoint_;

  const Opening opening_;
  const Record open_record_;
  LogIndex answers_after_ = 0;
  uint64_t ticks_ = 0;
  LogIndex last_at_tick_ = 0;
  uint64_t round_at_tick_ = 0;
  uint64_t most_debt_bytes_ = UINT64_MAX;

  Deferred ask_members_;
  Deferred announce_;
};

}  // namespace tercet
