#pragma once

#include "feed/second.h"

namespace tercet::feed {

// The feed takes a second from any section that has it. That is right only if all are of one log, which they are not
// once a copy of the cluster has written to the repository.
//
// Fails if the sections that it is to be read from contradict any in `nearby`, the objects that were written around
// that second. A log's seconds never fall, so another history either ends a section out of order with these, or ends
// one among their records, in an epoch that these do not have there. Blocks.
Result<> CheckOneHistory(const Source& source, const Second& second, ShardRange shards, const Timelines& timelines,
                         std::span<const archive::LogName> nearby);

}  // namespace tercet::feed
