#pragma once

#include <map>

#include "archive/place.h"

namespace tercet::archive {

// Where the place has a shard: the latest base and the last section of the chain that goes furthest.
struct Standing {
  Base base;
  Piece end;
};

// Leaves out the shards of which no chain can be read. Blocks.
Result<std::map<ShardId, Standing>> FindStandings(const Place& place, const std::vector<ShardId>& shards);

}  // namespace tercet::archive
