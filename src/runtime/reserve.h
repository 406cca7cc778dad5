#pragma once

// The last room on a disk belongs to the log, since nothing is freed before the log has a record of it.
//
// The node's own files stay out of that room by CheckRoom. Other programs don't, so the node also holds some files that
// do nothing but take space: the reserve. It gives them up, a piece at a time, when the disk has no byte left.

#include <optional>

#include "base/callback.h"
#include "runtime/disk.h"

namespace tercet {

uint64_t RoomForLog(const DiskSpace& space, uint64_t log_segment_bytes);

// A top's files are on their way out, and take log with them, so they may use half of the log's room. A merge's output
// may use a quarter: only merges give room back, and other deep files may have taken all the rest.
enum class Claimant : uint8_t { kDeepFile, kMergedFile, kTopFile };

uint64_t RoomKeptFrom(Claimant claimant, const DiskSpace& space, uint64_t log_segment_bytes);

// All of these block.

// Fails with kNoSpace if writing `bytes` would eat into the room that is kept for the log.
Result<> CheckRoom(Disk& disk, Claimant claimant, uint64_t log_segment_bytes, uint64_t bytes);

// Makes whatever the reserve lacks, as far as CheckRoom allows. A start must seal the logs of `shards`.
Result<> FillReserve(Disk& disk, uint64_t log_segment_bytes, size_t shards = 0);

// A holder also keeps room for deletions and their merges in a file. This tries to give that `bytes`, unless they are
// left out, and returns its size.
uint64_t SizeMergeReserve(Disk& disk, std::optional<uint64_t> bytes);

// Runs `save`, which replaces a small file. If the disk is full, it lends some of the reserve meanwhile.
Result<> BorrowingRoom(Disk& disk, const Function<Result<>() const>& save);

// Removes a file. If the reserve lacks pieces, they take the room before another program can.
Result<> RemoveForReserve(Disk& disk, const std::string& path);

// What one process's log may use up of the reserve: half of the most that it has seen there, and never the last piece.
// So a process that fills its disk leaves the next one enough to start and be sealed.
class ReserveShare {
 public:
  // Gives up one piece, or else as much of a holder's room for merges, and returns its size.
  std::optional<uint64_t> Draw(Disk& disk);

 private:
  size_t kept_pieces_ = 1;
};

}  // namespace tercet
