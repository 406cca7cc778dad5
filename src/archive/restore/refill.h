#pragma once

#include <map>

#include "archive/read/archived_state.h"

namespace tercet::restore {

// What some shards are filled with.
struct Filling {
  archive::ArchivedState moment;
  std::vector<ShardId> shards;
};

// For shards of a standby of `shard_count` that follows, each with the earliest second that it can use. They get a
// second of the whole archive if that is later. Otherwise some get one that their own sources have, so that a shard of
// the source that is down holds no other back. `begun` is a second that some of them have begun to load.
Result<Filling> FindRefill(const archive::Repository& place, size_t shard_count,
                           const std::map<ShardId, RestorePoint>& earliest, std::optional<RestorePoint> begun);

}  // namespace tercet::restore
