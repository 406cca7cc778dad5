#pragma once

#include <map>
#include <set>

#include "log/sector.h"

// The segments that must exist, and how far each must reach. The list lies outside their folder, so that a start
// notices what no checksum can: a file that has gone, or whose end was cut off, zeroed or never reached the disk.

namespace tercet {

using SegmentEnds = std::map<SegmentId, uint32_t>;

struct SegmentList {
  SegmentEnds ends;
  std::set<SegmentId> spares;  // Files that only wait to be reused, which a start need not read.
};

// Both block. A missing or damaged list is an empty one.
Result<SegmentList> LoadSegmentList(Disk& disk);
// Returns whether the old list is gone for good. With no room for a new one, having none is the next best.
bool SaveSegmentList(Disk& disk, const SegmentList& list);

}  // namespace tercet
