#pragma once

#include "archive/ship/snapshot_check.h"

namespace tercet::archive {

// Where every shard's log stood at one instant.
struct Cut {
  TakenSnapshot snapshot;  // The one that it is for.
  UnixMs time = 0;
  std::vector<CommitPoint> positions;
};

// The least time whose id sorts after those of all the place's snapshots. Clocks that were set back show less.
Result<UnixMs> LeastTimeForId(const Repository& place);

// Writes the snapshot, unless the place has yet to get the log up to the cut, or the bases that follow a purge. Returns
// whether it did. Blocks. Fails with kStale if no base of the run leads to the cut, so that it takes a later one, and
// otherwise as SnapshotCheck::Run does, which gets `nonce`.
Result<bool> TryWriteSnapshot(const Repository& place, uint64_t run, const Cut& cut, bool marked, SnapshotCheck& check,
                              uint32_t nonce);

}  // namespace tercet::archive
