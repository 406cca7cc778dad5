#pragma once

#include <deque>

#include "archive/read/route.h"
#include "archive/read/shard_image.h"

namespace tercet::archive {

// A route, and the sections that it takes.
struct Plan {
  Route route;
  std::vector<Piece> pieces;
  std::vector<std::vector<Record>> records;  // Of the first pieces, if they have been read.
};

// Takes as many of the first `routes` as it can plan in bounded memory. One walk through the log serves many calls. The
// routes are of distinct shards, in order, and lead to about `time`. Blocks.
Result<std::vector<Plan>> PlanSome(const Repository& place, std::deque<Route>& routes, UnixMs time);

// Applies the log from the base to the goal. Blocks.
Result<> Replay(const Repository& place, const Plan& plan, ShardImage& image);

}  // namespace tercet::archive
