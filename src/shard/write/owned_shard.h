#pragma once

#include <memory>

#include "shard/common/applier.h"
#include "shard/read/read_stage.h"
#include "shard/write/ceiling_loan.h"
#include "shard/write/early_hand_offs.h"
#include "shard/write/purge_cut.h"
#include "shard/write/restore_desk.h"
#include "shard/write/shard_receipts.h"
#include "shard/write/write_queue.h"

namespace tercet {

// A shard on the write node that owns it, or soon may: its writes, its reads, its top and its side of the deep levels.
// The top outlives an epoch, so an owner that stays replays nothing.
class OwnedShard final : ReadStage::Shard, ReadQueue::Host, WriteQueue::Source {
 public:
  OwnedShard(WriteContext& context, ShardId shard);

  WriteQueue& queue() { return queue_; }
  Batches& batches() { return batches_; }
  RestoreDesk& restore_desk() { return restore_desk_; }
  Top* CurrentTop() override;

  // These have the meanings that ScanHost gives them.
  void Read(Query query, AnswerCallback done);
  void Pin(Query query, SnapshotCallback done);
  LogIndex AnnounceCommit();
  bool ReadsOnBackup();
  // These two are as Backend has them.
  Fate FateOf(WriteId id, const Moment& since, uint64_t latest_epoch);
  void Get(std::string_view key, ReadListener& listener, Ticket ticket);
  void LogTime(const ShardTime& due, Callback<Result<bool>> done) override;
  // Logs the time if it has reached one of these deadlines, and returns whether it has. Zero is none.
  bool StampIfPast(const ShardTime& due);
  const ShardClock& clock() const { return clock_; }

  void OnCommitted(const Record& record);
  void PrefetchForFlush() const { PrefetchBytes(this, kRecordFieldBytes); }
  // Fetches what a commit needs, one pointer further with each step from 0.
  void PrefetchForCommit(int step) const {
    if (step == 0) PrefetchForFlush();
    if (step == 0) PrefetchLine(&receipts_);
    if (step == 1) receipts_.PrefetchEnd();
    if (step >= 1) batches_.PrefetchOldest(step - 1);
  }
  void OnSealing();
  // Before the top gets any record of an epoch, whoever owns that.
  void OnFollowing() {
    if (top_) top_->Repair();
  }
  // Gives up the top and redirects what waits, if the shard has settled on another node.
  void OnMapChanged();
  void Tick();

  bool elsewhere() {
    return state_ == State::kWaiting && log_.serving() == nullptr &&
           OwnedElsewhere(context_.node.map(), shard_, context_.node.peers.self().node);
  }
  // Writes count from their admission on. Else the same room would be given out again until they reach the log.
  uint64_t debt_bytes() const;
  uint64_t log_bytes() const { return top_ ? context_.logs.store().bytes(shard_) : 0; }
  // What the debt has gained since the last call from the log of earlier owners.
  uint64_t TakeInheritedBytes();
  void HandOverEarly(HandOffReason reason);
  // `done` runs once the writes so far have left the log, or at once if they are few.
  void HandOverForMove(Callback<Result<>> done);
  void Describe(ShardReport& report);

  Top* top() { return top_ ? &top_->top() : nullptr; }
  // Takes the next step towards the merges of a purge. Returns whether there was one that it could take or wait for.
  bool CutForPurge(uint64_t purge);
  // Set once those merges have committed, if it serves.
  std::optional<PurgeGoal> GoalOfPurge(uint64_t purge);

 private:
  enum class State : uint8_t {
    kWaiting,  // For an epoch of this node's. It has a top only if it has served before.
    kServing,  // It has a top, and owns the manifest.
  };
  // Why the top may be behind the commit position.
  enum class Lag : uint8_t {
    kPassing,  // Reads wait for it.
    kReplay,   // Reads go to a backup.
  };

  static constexpr size_t kRecordFieldBytes = 4 * kCacheLineBytes;  // Those that each record touches come first.

  // Whether the log of a shard with an empty top is long enough to be trimmed.
  bool idle_log_is_long() const;
  bool serving() const { return state_ == State::kServing; }
  bool replaying() const { return lag_ == Lag::kReplay; }
  void BeginServing(const Leader& leader);
  void AppendInstall(Manifest manifest);
  void OnManifest(const Manifest& manifest);
  void FollowReplay();
  void KeepTime();
  void HandOverForExpiry();
  void ShrinkOffer();
  void OfferTop();
  void CountRead();

  void LookUp(Query query, bool can_wait, AnswerCallback done) override;
  bool readable() { return log_.serving() != nullptr && serving() && !batches_.in_doubt(); }
  ShardId id() const override { return shard_; }
  Top* TopToRead(LogIndex /*position*/) override {
    return readable() && !restore_desk_.refuses_reads() ? top_->Show(commit_) : nullptr;
  }
  ReadQueue& read_queue() override { return read_queue_; }
  std::optional<NodeId> EchoPartner() override {
    return log_.serving() != nullptr ? log_.serving()->EchoPartner() : std::nullopt;
  }
  bool LeaseLasts() override { return log_.serving() != nullptr && log_.serving()->lease_lasts(); }
  bool IsConfirmedBy(const ReadIndex::Echo& echo) override {
    return log_.serving() != nullptr && log_.serving()->IsConfirmedBy(echo);
  }
  void AskForConfirmation() override;
  bool Fetch(const ReadQueue::Read& read, AnswerCallback done) override;
  bool FetchFromBackup(Leader& leader, const ReadQueue::Read& read, AnswerCallback done);
  Error Excuse(std::optional<Error> last) override;
  bool AwaitsLateAttempts() const override { return true; }
  ShardTime OwnersTime(const Answer& answer) override;
  // Puts a read off until all that is in the log has committed.
  void AfterCommit(Callback<Result<>> read);

  WriteContext& context_;
  const ShardId shard_;
  State state_ = State::kWaiting;
  Lag lag_ = Lag::kPassing;
  ShardLog& log_;
  LogIndex commit_ = 0;
  Batches batches_;
  ShardReceipts receipts_{context_, shard_};
  ShardClock clock_{context_.node, batches_.stamped()};
  ReadQueue read_queue_;
  WriteQueue queue_;
  RestoreDesk restore_desk_{context_, shard_, batches_, clock_, queue_, *this};
  std::unique_ptr<Applier> top_;
  std::unique_ptr<ManifestOwner> manifest_owner_;  // While it serves.
  std::unique_ptr<CeilingLoan> loan_;              // Only while it serves and replays.

  WaitList moves_;  // They wait for the deep levels to cover an index.
  Instant serving_since_;
  Epoch served_;  // The last.
  bool offer_awaits_receipts_ = false;
  bool deep_has_deadlines_ = false;
  uint64_t keeps_ms_ = 0;  // Of the last manifest in the log.
  ShardTime merge_deadlines_;
  Instant expiry_weighed_until_;
  UnixMs offer_wanted_as_of_ = 0;            // An earlier one that lacks room is made again.
  Erasure erasure_;                          // Committed.
  std::optional<PurgeCut> purge_cut_;        // Of this epoch.
  uint64_t install_bytes_ = 0;               // Of the last install, which stays in the log.
  std::optional<uint64_t> inherited_bytes_;  // The most debt since the top was made, until it has been replayed.
  uint64_t reads_ = 0;
  Lifetime life_;
};

}  // namespace tercet
