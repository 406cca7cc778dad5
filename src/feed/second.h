#pragma once

#include <vector>

#include "feed/source.h"

namespace tercet::feed {

// Where the archive has one second of a range of shards.
struct Second {
  struct Shard {
    Coverage coverage = Coverage::kWhole;
    uint64_t before = 0;  // These two are as in Timeline::Verdict.
    uint64_t after = 0;
    LogIndex timed_after = 0;                 // As in the chain of `pieces`.
    std::vector<archive::Piece> pieces;       // From the one in which the second begins to the one in which it ends.
    std::optional<archive::Section> earlier;  // The one before them.
    archive::Section later;                   // The one from which they were traced back.
  };

  std::vector<Shard> shards;
  bool has_gap = false;
  bool has_hole = false;                 // Some shard's gap is yet to come when it ends.
  bool demoted = true;                   // All of the shards had given way to another site throughout.
  UnixMs next = UINT64_MAX;              // The next second of the era that may have an entry.
  std::optional<RestorePoint> next_era;  // Where the first of the shards goes on, if there is none.
};

// Returns whether the batch has taken all of these shards' pieces.
bool AddPieces(std::span<const Second::Shard> shards, Source::Batch& batch);

// Null until the second is over in all of those shards. It goes by bases that were listed within `age`. Fails with
// kNotFound if the archive no longer has the second. Blocks.
Shared<Second> FindSecond(const Source& source, RestorePoint point, ShardRange shards, Duration age);

}  // namespace tercet::feed
