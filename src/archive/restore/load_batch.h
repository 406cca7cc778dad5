#pragma once

#include <deque>
#include <map>

#include "archive/read/plan.h"

namespace tercet::restore {

// What one shard of an archive gives to one shard of the cluster that is being filled.
struct LoadBatch {
  // The oldest first. If `base` is set, all but perhaps the last are its runs, whose files come from the place.
  std::vector<RunInfo> runs;
  std::optional<archive::Base> base;
  Runs made;  // Keeps the files of the others in the scratch store, under the shard `source`.
  ShardId source = 0;
  ShardTime time;                 // By which the runs' versions are forgotten.
  std::optional<UnixMs> held_at;  // As in ShardImage.
};

// For a shard with the same slots: the base's runs as they are, and one with the net effect of the log. Blocks.
Result<LoadBatch> PackAsItIs(const archive::Repository& place, const archive::Plan& plan, archive::Base base,
                             const std::shared_ptr<FileStore>& scratch);

// For any other shards of a cluster of `shard_count`: new runs of just their rows at `time`. These share no key, so
// they may be loaded in any order, and twice. `targets` has the measured time of each. Blocks.
Result<std::map<ShardId, LoadBatch>> Repack(const archive::Repository& place, const archive::Plan& plan,
                                            const archive::Base& base, UnixMs time, size_t shard_count,
                                            const std::map<ShardId, UnixMs>& targets,
                                            const std::shared_ptr<FileStore>& scratch);

}  // namespace tercet::restore
