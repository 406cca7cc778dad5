#pragma once

#include <memory>

#include "resp/commands/command_table.h"
#include "resp/commands/job.h"
#include "resp/connection/context.h"

namespace tercet::resp {

// Whether the command goes through shards by their numbers.
inline bool IsWalk(Verb verb) {
  return verb == Verb::kScan || verb == Verb::kScanFrom || verb == Verb::kCountFrom || verb == Verb::kExportFrom;
}

// Begins the reply to SCANFROM or COUNTFROM: where to go on, or two nils at the end. What was found follows.
void ReplyPlace(const std::optional<CursorTable::Place>& rest, Reply& reply);

// The slot of a PREFIX, COUNTPREFIX or RANGE that stays inside one {tag}. Requires: the arity is right.
std::optional<Slot> SlotOfScan(Verb verb, Args args);

// The job for a command of Group::kScan whose arity is right. A mistake in it gives a job that only replies.
std::shared_ptr<Job> MakeScan(Verb verb, Args args, const Client& client, Context& context);

}  // namespace tercet::resp
