#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/v1/records.h"
#include "cluster/placement.h"
#include "deep/common/manifest.h"
#include "runtime/runtime.h"

namespace tercet::deep {

struct SavedManifest {
  using V1 = v1::SavedManifest;
  Epoch epoch;  // That published it.
  Manifest manifest;
  std::optional<Manifest> whole;  // The last whose files were all here, if that is an earlier one.
  bool was_whole = false;         // All the files of `manifest` were here. Release 0.4.0 does not say.
};

// The sound entries of the file that many shards' changes share.
std::vector<std::pair<ShardId, SavedManifest>> ParseBacklog(std::string_view backlog);

// A holder's copy of each shard's last manifest, in one small file each. It lets a restarted holder answer reads at
// once, and a salvage that finds no log starts from it. It is written late and may be old or absent, so nothing is ever
// deleted on its word, and the files that it names stay until a later one is on the disk.
//
// A file takes two syncs, which is as much as a small hand-off itself. So many changes share one file, the backlog,
// and get their own files a few at a time, which is slowly unless the backlog is large.
class SavedManifests {
 public:
  static constexpr uint32_t kFormatVersion = 1;

  // `on_written` runs when AddRunsTo may give less for a shard.
  explicit SavedManifests(
      Runtime& runtime, Callback<ShardId> on_written = [](ShardId) {})
      : runtime_(runtime), on_written_(std::move(on_written)) {}

  // Blocks. Skips damaged files. Halts the process at a format that it does not know, or if the disk does not answer.
  std::map<ShardId, SavedManifest> Load();
  // An empty `saved` removes the shard's file.
  void Set(ShardId shard, std::optional<SavedManifest> saved);
  // The runs that a restart may find in the shard's file. None once a write has failed, since a full disk can be freed
  // only by deleting.
  void AddRunsTo(ShardId shard, std::vector<const RunInfo*>& runs) const;
  // What the whole tree that a restart would find covers. Empty if no write has succeeded, or the last has failed.
  std::optional<LogIndex> Covered(ShardId shard) const;

 private:
  struct Change : SavedManifest {
    // For the worker that writes. A change may be in the backlog of many rounds.
    const std::string& Encoded() const;
    mutable std::string encoded;
  };
  using Changes = std::map<ShardId, std::shared_ptr<const Change>>;  // Null for a removal.

  // What one job on a worker writes.
  struct Round {
    Changes own_files;
    Changes rest;
    bool hurried = false;
    bool writes_backlog = false;  // With both.
  };

  using Failures = std::map<ShardId, Error>;

  void LoadBacklog(const Result<Bytes>& file, std::map<ShardId, SavedManifest>& loaded);
  void WriteSoon(Duration delay);
  bool Hurried() const;
  void BeginRound();
  // Blocks. Returns the shards whose change is not on the disk.
  static Failures Write(Disk& disk, const Round& round);
  void OnWritten(const Failures& failed);

  Runtime& runtime_;
  Callback<ShardId> on_written_;
  Changes unwritten_;  // To their own files.
  bool backlog_has_all_ = false;
  uint64_t backlog_bytes_ = 0;  // Of the changes that the last round left in it.
  std::shared_ptr<const Round> in_flight_ = std::make_shared<Round>();
  Changes written_;
  ShardId next_own_file_ = 0;
  bool writing_ = false;
  bool cramped_ = false;  // The disk needs the room of the files and the log that each round lets go.
  Lifetime life_;
};

}  // namespace tercet::deep
