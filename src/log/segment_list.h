#pragma once

#include <map>

#include "log/sector.h"

// The segments that must exist, and how far each must reach. The list lies outside their folder, so that a start
// notices what no checksum can: a file that has gone, or whose end was cut off, zeroed or never reached the disk.

namespace tercet {

using SegmentEnds = std::map<SegmentId, uint32_t>;

// Both block. A missing or damaged list is an empty one.
Result<SegmentEnds> LoadSegmentList(Disk& disk);
// Returns whether the old list is gone for good. With no room for a new one, having none is the next best.
bool SaveSegmentList(Disk& disk, const SegmentEnds& ends);

}  // namespace tercet
