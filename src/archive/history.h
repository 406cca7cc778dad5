#pragma once

#include <span>
#include <vector>

#include "archive/format.h"
#include "log/wal/record.h"

namespace tercet::archive {

// The manifest that the record installs, if any.
std::optional<Manifest> ManifestIn(const Record& record);

// Whether the record before this one can be of the epoch `before`.
bool Follows(const Record& record, Epoch before);

// Tells whether all that it is shown of a chain can be of one log. A copy of a cluster, or one that went back to old
// disks, has other records at the same indexes, and each epoch belongs to only one of the two.
class History {
 public:
  // In any order, and as often as they come.
  void Note(const Position& position);
  void Note(const Record& record);
  bool forked() const { return forked_; }

 private:
  struct Stretch {
    Epoch epoch;
    LogIndex first = 0;
    LogIndex last = 0;
  };

  std::vector<Position> firsts_;  // Of each epoch.
  Position furthest_;
  std::vector<Stretch> stretches_;
  bool forked_ = false;
};

// A point of a shard's log, and the chain that has it.
struct ChainPoint {
  Chain chain;
  Position position;
};

// History for several chains of one shard, between which there may be a salvage or a step back of the clocks. If they
// can't be of one log, gives the last second before they parted.
std::optional<UnixMs> FindFork(std::span<const ChainPoint> points);

// Where the log stood when the base was written.
inline Position PositionOf(const BaseInfo& base) {
  return {.index = base.archived, .second = base.from - kSecondMs, .epoch = base.epoch};
}

}  // namespace tercet::archive
