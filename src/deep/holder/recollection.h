#pragma once

#include <optional>

#include "deep/common/manifest.h"
#include "store/file_store.h"

namespace tercet::deep {

// Blocks. A holder's manifest, or none, carried on with the whole runs in the store that follow it. A manifest is saved
// late, so after a crash only their labels tell of the last hand-offs.
std::optional<Manifest> Recollect(const FileStore& store, ShardId shard, const std::optional<Manifest>& last);

}  // namespace tercet::deep
