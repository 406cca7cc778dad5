#pragma once

#include "cluster/cluster_map.h"
#include "log/wal/lineage.h"

namespace tercet {

// Makes the opening of a salvage differ from all that it did not see. It leaps over every index that may have been
// used, and its checkpoint gets a new mark, by which a node that holds more knows to set that aside.
//
// One that only waives a silent party is marked too: if another party ran on an old image of its disk, it has given up
// writes, and nobody can tell. So is the first opening after a salvage of release 0.1.0, which left no mark.
//
// Returns whether it marked the opening.
bool MarkIfSalvaged(Opening& opening, Waiver waiver);

}  // namespace tercet
