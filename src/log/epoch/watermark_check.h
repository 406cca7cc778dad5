#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "log/protocol/succession.h"
#include "log/wal/sync_watermark.h"

namespace tercet {

// What their peers say of how far the parties to earlier epochs had synced their logs. It does no I/O.
class WatermarkCheck {
 public:
  struct Word {
    LogPosition position = 0;
    std::set<Process> keepers;
  };
  using Words = std::map<Incarnation, Word>;

  // A check may begin with marks that an earlier one has heard, if the shard has not served since.
  explicit WatermarkCheck(Words earlier = {}) : words_(std::move(earlier)) {}
  const Words& words() const { return words_; }

  void Hear(const Process& keeper, const std::vector<SyncWatermark>& marks);

  // A party whose disk ends before a mark no longer vouches. Returns the marks that have now shown that.
  std::vector<SyncWatermark> Contradict(SealedEpoch& sealed);
  const std::vector<NodeId>& contradicted() const { return contradicted_; }

  // The epoch as it may be judged under `trust_disks`: a party that has restarted vouches only if another machine
  // has a mark of it, and one machine's word is never enough. A witness, or a member of a proposal that it says it
  // never joined, may have been named just before the stop. It needs no mark if all who would have one are here to say
  // so.
  SealedEpoch Confirmed(SealedEpoch sealed) const;

  // Whether every party has answered, one member is contradicted, and the others are confirmed.
  bool SinglesOutOneImage(const SealedEpoch& sealed) const;

 private:
  bool HasMarkElsewhere(const Process& party) const;
  bool AllKeepersHeard(const SealedEpoch& sealed, const Process& party) const;

  Words words_;
  std::set<NodeId> heard_;  // Those that had a mark of anyone. The others may have lost theirs.
  std::vector<NodeId> contradicted_;
};

}  // namespace tercet
