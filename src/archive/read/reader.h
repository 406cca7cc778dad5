#pragma once

#include "archive/read/archived_state.h"
#include "archive/read/selection.h"
#include "store/file_store.h"

namespace tercet::archive {

using RowSink = std::function<Result<>(const Row&)>;

// Gives `sink` each selected key that had a value at that moment, or that was deleted and remembered its version. They
// come shard by shard, and in order within a shard. Blocks.
//
// It rebuilds one shard, or a few small ones, at a time in `scratch`, and sorts the log in pieces of `buffer_bytes`. A
// narrow selection copies only the tables, and reads its values where they lie.
Result<> ReadAt(const Repository& place, const ArchivedState& moment, const Selection& selection,
                const std::shared_ptr<FileStore>& scratch, const RowSink& sink, uint64_t buffer_bytes = 32 * kMiB);

}  // namespace tercet::archive
