#pragma once

#include <algorithm>
#include <vector>

#include "base/v1/records.h"
#include "deep/common/erasure.h"
#include "deep/common/restoration.h"
#include "peer/process.h"
#include "store/run_info.h"

namespace tercet {

struct KeptVersions {
  uint64_t from = 0;
  uint64_t upto = 0;

  bool Includes(uint64_t version) const { return version != 0 && version >= from && version <= upto; }

  friend bool operator==(const KeptVersions&, const KeptVersions&) = default;
};

// Which of a shard's manifests are of its present history, by their versions. A salvage starts above every version that
// it can't see, and so tells those apart from its own.
struct Descent {
  uint64_t since = 0;  // The version of the last salvage, if there was one.
  // A salvage that accepts no loss keeps the manifests from the salvage before it up to the one that it found.
  uint64_t kept_from = 0;
  uint64_t kept_upto = 0;
  std::vector<KeptVersions> kept_earlier;  // The same, for the last few such salvages in a row before it.

  bool Includes(uint64_t version) const {
    const auto includes = [version](const KeptVersions& kept) { return kept.Includes(version); };
    return version >= since || includes({kept_from, kept_upto}) || std::ranges::any_of(kept_earlier, includes);
  }

  friend bool operator==(const Descent&, const Descent&) = default;
};

// The time of day had reached `wall` when the shard's measured time was `measured`.
struct ClockSample {
  UnixMs wall = 0;
  UnixMs measured = 0;
  UnixMs due = 0;  // The measured time until which keys that had expired by then keep their versions, unless zero.

  friend bool operator==(const ClockSample&, const ClockSample&) = default;
};

// The deep levels of one shard. Only a committed record of the shard's log changes it.
//
// Invariant: `runs` are newest first, and each key's state after the record `covered` is the one in the first run that
// has the key, but see `deleted_upto`. Neighbours may overlap in the log, and an interval with no writes may have no
// run.
struct Manifest {
  using V1 = v1::Manifest;
  uint64_t version = 0;  // Rises by one with each install.
  LogIndex covered = 0;
  std::vector<RunInfo> runs;
  // Nodes that may have the files: present holders, and former ones until the present ones are whole.
  std::vector<NodeId> sources;
  UnixMs time = 0;  // With `wall` and `forgotten`, it makes logged().
  // See Descent.
  uint64_t salvaged = 0;
  uint64_t kept_from = 0;
  uint64_t kept_upto = 0;
  UnixMs wall = 0;
  UnixMs forgotten = 0;
  std::vector<ClockSample> marks;  // Oldest first. By them the next owner knows how long ago keys expired.
  Restoration restoration;
  LogIndex handed_over = 0;  // The end of the last run that was added, which merges may have left nothing of.
  Erasure erasure;
  // The least that the next owner must keep the versions of expired keys that `marks` leave out, whatever its setting.
  uint64_t keeps_ms = 0;
  LogIndex kept_log = 0;  // If the last salvage accepted no loss, the last record that it kept.
  // The runs may already lack keys that were deleted, or had expired, by this record.
  LogIndex deleted_upto = 0;
  std::vector<KeptVersions> kept_earlier;  // See Descent.
  bool salvaged_whole = false;             // It has been salvaged, and no salvage has accepted a loss.

  // The shard's times after the record `covered`.
  ShardTime logged() const { return {time, wall, forgotten}; }
  void RaiseTimeTo(ShardTime later) {
    later.RaiseTo(logged());
    time = later.measured;
    wall = later.wall;
    forgotten = later.forgotten;
  }
  // The first position at which the runs, under the log after `covered`, show what the shard held.
  LogIndex readable_from() const { return std::max(covered, deleted_upto); }
  Descent descent() const { return {salvaged, kept_from, kept_upto, kept_earlier}; }
  // Stands for the last restore, and is zero if there was none. The tables that a restore loads have labels that tell
  // of another log, and only those that the shard has made since have this stamp.
  uint64_t Stamp() const;

  // Whether the runs are distinct, in order and within `covered`. One from a peer or a disk may not be.
  bool WellFormed() const;
  Ceiling CeilingOfAll() const {
    Ceiling all{.known = true};
    for (const RunInfo& run : runs) all.Include(run.ceiling);
    return all;
  }

  friend bool operator==(const Manifest&, const Manifest&) = default;
};

}  // namespace tercet
