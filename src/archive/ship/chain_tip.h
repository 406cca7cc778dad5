#pragma once

#include <map>

#include "archive/repository.h"

namespace tercet::archive {

// Where the place has a shard: the latest base and the last section of the chain that goes furthest.
struct ChainTip {
  Base base;
  Piece end;
};

// Leaves out the shards of which no chain can be read. Blocks.
Result<std::map<ShardId, ChainTip>> FindChainTips(const Repository& place, const std::vector<ShardId>& shards);

}  // namespace tercet::archive
