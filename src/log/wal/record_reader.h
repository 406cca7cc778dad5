#pragma once

#include <vector>

#include "log/wal/segment.h"

namespace tercet {

// An entry for each location, which is empty if its record can't be read. It ends early for lack of a descriptor.
using LogReading = std::vector<std::optional<Record>>;

// Blocks. Records that lie close together are read at once, in whatever order they are asked for. They share one
// buffer.
LogReading ReadRecords(Disk& disk, std::span<const Location> locations, SegmentId last_of_version_1,
                       std::string (*path_of)(SegmentId) = SegmentPath);

}  // namespace tercet
