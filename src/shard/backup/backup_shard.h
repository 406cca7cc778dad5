#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "archive/ship/shipper.h"
#include "deep/holder/holder.h"
#include "shard/common/applier.h"
#include "shard/common/messages.h"
#include "shard/common/role.h"
#include "shard/read/read_stage.h"

namespace tercet {

// The most that a backup's tops should take. Its disk holds each write as log, as top and at last as a file.
inline uint64_t RoomForTops(const NodeContext& node) { return node.disk.free_bytes / 8; }

// A shard on one of its backups: a top that follows the log, over the deep files that the holder mirrors.
// It answers only while the two together are a whole tree.
//
// One that joins with no files skips the older log, since hand-offs will most likely have covered it by the time that
// the files are here. Replaying it for all shards at once would keep each of them behind for the whole copy.
class BackupShard final : ReadStage::Shard, ReadQueue::Host {
 public:
  // A read that the backup can't answer in this time is better sent to the owner.
  static constexpr Duration kPatience = 500ms;

  // Requires: the log has a follower.
  BackupShard(NodeContext& node, ShardId shard, ShardLog& log, Tops& tops, Holder& holder, ReadStage& stage,
              archive::Archiver& archiver);

  void Read(Query query, const ReadMode& mode, AnswerCallback done);
  void Get(std::string_view key, const ReadMode& mode, ReadListener& listener, Ticket ticket);
  // For an owner, which has confirmed `position` itself.
  void ReadAt(LogIndex position, Query query, AnswerCallback done);
  void Pin(LogIndex position, Query query, SnapshotCallback done);
  // The top's values, for the files of a hand-off that ends at `upto`.
  void GiveStock(LogIndex upto, Callback<ValueStock> done);
  void Lend(LogIndex position, Callback<Result<LendCeiling::Reply>> done);

  void OnNewEpoch();
  // Drops from the top what the deep files now cover.
  void OnTreeChanged();
  void Tick();
  // Asks the owner for a hand-off, if the top is larger than `bytes`.
  void LimitTop(uint64_t bytes);
  Top& top() { return top_->top(); }
  bool standby() const { return standby_; }
  // Call it before destroying this object, unless the node is ending.
  void Redirect();

  // The newest of the shard's present history whose files are all here, unless it may have part of a standby's step.
  // It names the last purge whose cut it covers.
  std::optional<Manifest> WholeManifest() const;
  uint64_t TakeWriteCount() { return top_->TakeWriteCount(); }
  // For how long it has been unable to apply all that it knows to be committed.
  Duration lag() const { return behind_ ? node_.runtime.Now() - caught_up_ : Duration(); }
  // How many such records there are.
  uint64_t backlog() const { return std::max(log_.follower()->commit(), top_->applied()) - top_->applied(); }

 private:
  struct Proof {
    Instant asked;
    Duration asked_by_wall_clock{};
    LogIndex position = 0;  // Covers all that was acknowledged or read before `asked`.
  };

  // Tells the owner whether clients should be sent here.
  void Advertise();
  Duration ProofAge(Instant now) const;
  // If not, reads must go to the owner.
  bool takes_reads() { return readable_ && !filling_ && whole(); }
  // The least position for a read that need not ask the owner.
  std::optional<LogIndex> ProvedPosition(const ReadMode& mode);
  void StartTop();
  void NoteManifest(const Manifest& manifest);
  // Makes `done` redirect if a restore is filling the shard by then, or has changed it meanwhile.
  template <class T>
  Callback<Result<T>> UnlessLoading(Callback<Result<T>> done);
  void ReplayIfStillSkipped();
  void YieldRoom();
  std::optional<LogIndex> Covered() const { return holder_.Covered(shard_, descent_); }
  bool whole();
  ShardId id() const override { return shard_; }
  Top* TopToRead(LogIndex position) override;
  ReadQueue& read_queue() override { return reads_; }
  void AskForConfirmation() override;
  bool Fetch(const ReadQueue::Read& read, AnswerCallback done) override;
  Error Excuse(std::optional<Error> /*last*/) override { return Moved(); }
  bool AwaitsLateAttempts() const override { return false; }
  ShardTime OwnersTime(const Answer& answer) override;
  void LogTime(const ShardTime& due, Callback<Result<bool>> done) override;

  NodeContext& node_;
  const ShardId shard_;
  ShardLog& log_;
  Tops& tops_;
  Holder& holder_;
  ReadStage& stage_;
  archive::Archiver& archiver_;
  Descent descent_;  // By the log. The holder may hear of a salvage later, and its tree is of no use until then.
  std::optional<Applier> top_;  // Never empty.
  ReadQueue reads_;

  bool readable_ = false;
  bool behind_ = false;  // At the last tick.
  Instant caught_up_;
  bool skipped_;          // Its top lacks some of the log, which it replays unless hand-offs have covered that.
  bool yielded_ = false;  // Its top has dropped writes that its files don't cover yet.
  bool may_load_ = true;  // A restore may yet change the deep levels.
  // These four are from the log's last manifest, while that is so.
  bool filling_ = false;
  bool standby_ = false;
  std::pair<uint64_t, LogIndex> contents_;  // Restoration::round and `loaded`.
  uint64_t noted_version_ = 0;
  std::optional<Proof> proof_;
  Instant last_asked_;
  Lifetime life_;
};

}  // namespace tercet
