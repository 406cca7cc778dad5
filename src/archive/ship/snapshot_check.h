#pragma once

#include <map>
#include <set>

#include "archive/repository.h"

namespace tercet::archive {

// Reads every byte that a snapshot needs, before that is written. It remembers what it has found, so that a second try
// for the same command reads less. Calls block, and come from one thread at a time.
class SnapshotCheck {
 public:
  // It also sees to it that the snapshot keeps nothing that a purge has erased. What that needs of a log object from
  // before the purge is copied, under a name that the random `nonce` sets apart. A standby's snapshot gets the
  // time by which its keys expire, and not that of the clocks.
  //
  // Fails with kCorrupt if an object is damaged, and with kStale if one has gone or a base precedes a purge.
  Result<> Run(const Repository& place, Snapshot& snapshot, uint32_t nonce);
  // As far as it has found.
  bool PrecedesPurge(const BaseInfo& base) const;
  bool met_old_base() const { return met_old_base_; }

 private:
  Result<> CheckBasesFollowPurges(const Snapshot& snapshot);
  Result<> ReadLog(const Repository& place, Snapshot& snapshot, uint32_t nonce);
  Result<> ReadFiles(const Repository& place, const Snapshot& snapshot);

  std::map<uint64_t, Erasure> purges_;  // The last that was done, by chain.
  bool met_old_base_ = false;
  std::set<std::string> sound_files_;
};

}  // namespace tercet::archive
