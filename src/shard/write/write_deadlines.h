#pragma once

#include <optional>
#include <span>

#include "shard/common/shard_clock.h"
#include "shard/write/batches.h"
#include "shard/write/write_obstacle.h"

namespace tercet {

// What the time has to say about one shard's queued writes: about the deadlines that they set, and those of the rows
// that they read. A deadline that has passed deletes its key, so no write may rest on a time that could be wrong.
class WriteDeadlines {
 public:
  // What a write's deadlines count from, if they count from now.
  struct Start {
    TimeOfDay now;
    UnixMs at = 0;
  };

  WriteDeadlines(WriteContext& context, ShardId shard, Batches& batches, ShardClock& clock)
      : context_(context), shard_(shard), batches_(batches), clock_(clock) {}

  // Whether the clocks have been checked as far as the write's own deadlines need.
  WriteObstacle JudgeClocks(const PendingWrite& write);
  // Whether the time decides what its rows hold. If so, this sets `start`.
  WriteObstacle JudgeRows(const PendingWrite& write, std::span<Row> rows, Start& start);
  // Lets the rows expire, and has the open batch log the time if one does.
  void Age(std::span<Row> rows);

  // For a deadline that the write's decision has set. Zero is none.
  std::optional<Error> RefusalOf(const PendingWrite& write, UnixMs expires_at, const Start& start) const;
  // For a plain write. A deadline that counts from now is put in its entry.
  Result<> Date(PendingWrite& write, const Start& start) const;
  // A write that has read these rows is about to enter the log.
  void NoteRead(std::span<const Row> rows);

 private:
  WriteObstacle AwaitTime(const PendingWrite& write) const;
  bool NamesDeadlineInDoubt(const PendingWrite& write) const;
  bool HasKeyThatTheArchiveLacks(std::span<const Row> rows) const;
  std::optional<Error> RefusalOfMoment(UnixMs expires_at) const;
  std::optional<Error> RefusalOfSpan(UnixMs expires_at, const Start& start) const;

  WriteContext& context_;
  const ShardId shard_;
  Batches& batches_;
  ShardClock& clock_;
};

}  // namespace tercet
