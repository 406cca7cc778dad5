#pragma once

#include <optional>

#include "log/replication/context.h"
#include "log/replication/rounds.h"

namespace tercet {

// For a member that is not the owner. If its disk is far behind, it drops the record, and fetches it later.
void StoreOrShed(LogContext& context, const Record& record);

// One node following one epoch of one shard. Every member has one, the owner too, and so has a backup with no vote.
//
// A member stores records in any order, fetches those that it lacks, and acknowledges how far it has synced with no
// gap. A backup with no vote stores nothing.
class Follower {
 public:
  // `send` takes acknowledgements to the owner. It takes the shard's track over, and any earlier follower must go.
  Follower(LogContext& context, ShardId shard, Opening opening, Callback<const Ack&> send);

  const Opening& opening() const { return opening_; }
  const Placement& placement() const { return opening_.placement; }
  Epoch epoch() const { return epoch_; }
  // The epoch whose record stands at `index`.
  Epoch MakerOf(LogIndex index) const { return index >= opened_at_ ? epoch_ : opening_.lineage.At(index).epoch; }
  bool votes() const { return votes_; }
  // Zero until the owner says that the epoch's active record has committed. Nothing is applied or trimmed before.
  LogIndex commit() const { return progress_.commit; }
  LogIndex covered() const { return progress_.covered; }
  // How far it has synced the log with no gap, from the oldest record that is still needed.
  LogIndex whole() const { return progress_.whole; }
  // Whether it needs a record that no node has been able to give.
  bool starved() const { return starved_ && (progress_.held < progress_.last || progress_.whole < progress_.held); }
  bool fetching() const { return fetching_tail_ && !starved_; }
  bool calm() const { return sealed() || !votes_ || progress_.stored == progress_.last; }

  void OnAppend(const Append& append, const Record* record);
  // Takes a committed record that a replay has fetched, so that a new member need not fetch it a second time.
  void OnReplayed(const Record& record);
  void OnStoreChanged(bool damage);
  void Tick();

  // From now on it stores nothing, acknowledges nothing and confirms nothing.
  void Seal(Epoch by);
  bool sealed() const { return sealed_by_ != 0; }

  // Runs `task` once commit() is at least every position that anyone had been shown before this call. It never runs if
  // the epoch ends first.
  void Freshen(Task task);
  void SetReadable(bool readable);
  // See Ack. It is said once, and may be lost.
  void AskForHandOff(uint64_t most_debt_bytes);

 private:
  void SendAck();
  // Tells the store what has committed, and trims unless the covered records may be the last copy of their writes.
  void RememberCommitted();
  LogIndex Trimmable();
  // Whether it stores no records for now, because its disk is nearly out of room and the log can do without it.
  bool StandsAside() const;
  void NoteIfNeeded();
  bool spent() const { return votes_ && !owns_ && context_.store.wal().room().spent; }
  bool cramped() const { return withholds_ && context_.store.WithholdsTooMuch(shard_); }
  void Advance();
  // The first records in (after, last] that are not here.
  std::optional<Extent> Gap(LogIndex after, LogIndex last) const;
  // Whether the older log is coming by way of OnReplayed. What that passes over is fetched afterwards.
  bool ReplayBringsLog() const;
  void FetchTail(const Extent& gap);
  void Backfill(const Extent& gap);
  void OnFetched(const std::vector<Record>& records);

  LogContext& context_;
  LogProgress& progress_;
  const ShardId shard_;
  const bool votes_;
  const bool owns_;
  bool readable_ = false;
  bool told_spent_ = false;
  bool fetching_tail_ = false;
  bool backfilling_ = false;
  bool starved_ = false;
  bool withholds_ = false;  // It has records that it would trim if the files were found.
  bool told_cramped_ = false;
  DeepFiles files_ = DeepFiles::kUntold;
  const Epoch epoch_;
  const LogIndex opened_at_;
  uint64_t round_ = 0;
  uint64_t sealed_by_ = 0;

  const Opening opening_;
  Callback<const Ack&> send_;
  Fetcher::Place backfill_place_;
  uint64_t unsynced_replayed_ = 0;  // Records.
  Rounds questions_;
  uint64_t most_debt_bytes_ = 0;
  bool needed_ = false;  // The log has failed to commit without it.
  LogIndex commit_at_tick_ = 0;
  std::optional<Instant> stuck_since_;
  // A backup's trim waits for its own files to cover this much, but only until then.
  struct TrimWait {
    LogIndex covered = 0;
    Instant until;
  };
  std::optional<TrimWait> trim_wait_;

  Deferred ack_;
  Lifetime life_;
};

}  // namespace tercet
