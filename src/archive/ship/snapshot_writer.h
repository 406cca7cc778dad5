#pragma once

#include <map>

#include "archive/repository.h"

namespace tercet::archive {

// Where every shard's log stood at one instant.
struct Cut {
  TakenSnapshot snapshot;  // The one that it is for.
  UnixMs time = 0;
  std::vector<CommitPoint> positions;
};

// The least time whose id sorts after those of all the place's snapshots. Clocks that were set back show less.
Result<UnixMs> LeastTimeForId(const Repository& place);

// The last purge that the log has shown to be done, by chain.
using KnownPurges = std::map<uint64_t, Erasure>;

// Fails with kStale if the snapshot would keep what a purge has erased.
Result<> CheckBasesFollowPurges(const Snapshot& snapshot, const KnownPurges& purges);

struct Draft {
  Snapshot snapshot;
  std::vector<NodeId> checkers;                    // The backup that is to check each shard,
  std::map<NodeId, std::vector<LogName>> objects;  // and the log objects that its shards need, oldest first.
};

// Chooses the snapshot's bases. Gives nothing if the place has yet to get the log up to the cut, or the bases that
// follow a purge. Blocks. Fails with kStale if no base of the run leads to the cut, so that it takes a later one.
Result<std::optional<Draft>> DraftSnapshot(const Repository& place, uint64_t run, const Cut& cut,
                                           const KnownPurges& purges, const std::vector<NodeId>& checkers);

// Writes a draft that has been checked. What it needs of a log object from before a purge is copied, under a name that
// the random `nonce` sets apart. Blocks. Fails with kStale if something that it needs has gone.
Result<> WriteSnapshot(const Repository& place, const std::string& id, Snapshot snapshot, const KnownPurges& purges,
                       uint32_t nonce);

}  // namespace tercet::archive
