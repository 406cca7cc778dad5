#pragma once

#include <vector>

#include "base/v1/records.h"
#include "peer/process.h"
#include "store/run_info.h"

namespace tercet {

// The deep levels of one shard. Only a committed record of the shard's log changes it.
//
// Invariant: `runs` are newest first, and each key's state after the record `covered` is the one in the first run that
// has the key. Neighbours may overlap in the log, and an interval with no writes may have no run.
struct Manifest {
  using V1 = v1::Manifest;
  uint64_t version = 0;  // Rises by one with each install.
  LogIndex covered = 0;
  std::vector<RunInfo> runs;
  // Nodes that may have the files: present holders, and former ones until the present ones are whole.
  std::vector<NodeId> sources;
  UnixMs time = 0;        // The shard's logged time after the record `covered`.
  uint64_t salvaged = 0;  // The version at which a salvage last accepted a loss, if one has.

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
