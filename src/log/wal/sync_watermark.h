#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "peer/process.h"

namespace tercet {

// A place in a node's physical log: the segment, and the offset in it. On a true disk the log's end only rises.
using LogPosition = uint64_t;

constexpr LogPosition PositionIn(uint32_t segment, uint32_t offset) { return uint64_t{segment} << 32 | offset; }
constexpr uint32_t SegmentOf(LogPosition position) { return static_cast<uint32_t>(position >> 32); }

// One process has synced its node's log this far. It names the process, since a later one that runs on an old image
// soon gets further.
struct SyncWatermark {
  NodeId node{};
  Incarnation incarnation{};
  LogPosition position = 0;

  friend bool operator==(const SyncWatermark&, const SyncWatermark&) = default;
};

// Zero if the process has no mark there.
inline LogPosition PositionOf(Incarnation incarnation, const std::vector<SyncWatermark>& marks) {
  const auto found = std::ranges::find(marks, incarnation, &SyncWatermark::incarnation);
  return found == marks.end() ? 0 : found->position;
}

}  // namespace tercet
