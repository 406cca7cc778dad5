#pragma once

// A snapshot that is taken with the archive off leaves bases, on whose files the next one builds. If they are the
// place's last, no sweep takes them, and so its deletion must.
//
// Another snapshot may be under way. So the deletion bans the files, and only then does a sweep look for what needs
// them; a backup writes its base or snapshot, and only then looks for bans. At least one sees the other. A banned name
// is never used again, so a request to delete it does no harm however late it comes.

#include "archive/repository.h"

namespace tercet::archive {

// What the sweep that follows may delete of one shard.
struct Released {
  uint64_t files_before = 0;         // Those that were copied for earlier versions,
  std::vector<ArchivedFile> spared;  // but for these.
  std::vector<uint64_t> chains;      // Empty if the shard was left alone.
  UnixMs log_from = 0;
};

// Removes the last bases, in the shards where nothing later than the snapshot `id` has one. Blocks, and may be
// repeated. Requires: MayRelease(snapshot).
Result<std::vector<Released>> ReleaseLastState(const Repository& place, const std::string& id,
                                               const Snapshot& snapshot);
// False if it has an archive's bases, or if its cluster may still have backups that know no bans.
bool MayRelease(const Snapshot& snapshot);

}  // namespace tercet::archive
