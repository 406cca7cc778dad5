#pragma once

#include <set>
#include <string_view>

#include "cluster/purge.h"
#include "shard/common/role.h"

namespace tercet {

// The last step of a purge on one node. It goes by what the folders list, and not by what the node believes, so it
// waits for spares, drafts, half-copied files, and files that a reader holds or whose removal failed.
//
// Each file that was there at its start must go, or be one that a clean manifest or top names. It then does the same
// once more, since a merge or a copy that was ending may have made a file from one of those.
class OldFiles {
 public:
  // Requires, as does Advance: all of the node's manifests, log records and tops are clean. Log that an archive
  // lacks is kept for at most `longest_hold`.
  OldFiles(Runtime& runtime, RoleService& role, Duration longest_hold);

  // `shards` are all that the node keeps.
  PurgeStep Advance(const std::vector<ShardId>& shards);
  uint64_t set_aside_files() const { return set_aside_files_; }
  bool awaits_wal_folder() const { return awaits_wal_folder_; }

 private:
  // It stays the same when the file becomes a spare.
  struct Name {
    std::string_view folder;
    ShardId shard = 0;
    FileId id;
    uint64_t copy = 0;

    friend auto operator<=>(const Name&, const Name&) = default;
  };
  struct Listing {
    std::set<Name> files;
    std::set<Name> drafts;  // Deep files that may be spares, and so need not hold what their ids say.
    bool has_old_segment = false;
    bool has_move_note = false;
  };
  // The files of one clean run.
  struct Clean {
    std::string_view folder;
    ShardId shard = 0;
    std::vector<FileId> ids;
  };

  static Result<Listing> List(Disk& disk, Disk& log_disk, SegmentId last_old);
  static std::set<Name> StillAwaited(std::set<Name> awaited, Listing listing, const std::vector<Clean>& clean);
  std::vector<Clean> CleanRuns(const std::vector<ShardId>& shards) const;
  void Compare(Listing listing, const std::vector<ShardId>& shards);
  void Look();
  template <class Work, class Done>
  void OnWorker(Work work, Done done);

  Runtime& runtime_;
  RoleService& role_;
  const SegmentId last_old_segment_;
  PurgeStep step_ = PurgeStep::kSegments;
  int passes_left_ = 2;
  std::set<Name> awaited_;  // Empty between two passes, and while a worker has it.
  std::optional<Listing> listing_;
  bool working_ = false;
  bool awaits_wal_folder_ = false;
  uint64_t set_aside_files_ = 0;
  Lifetime life_;
};

}  // namespace tercet
