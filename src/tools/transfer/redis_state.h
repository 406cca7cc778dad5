#pragma once

#include "tools/transfer/client.h"
#include "tools/transfer/row.h"

// Whether a Redis server's keys are all and the latest, by its INFO. It answers reads alike when they are not.
namespace tercet::transfer {

// Fails if it is loading, or unless `may_be_stale`, if it is a replica with no link to its primary.
Result<> CheckRedis(Client& redis, bool may_be_stale);

// Tells what a walk of `database` may lack all the same.
Result<> MentionGaps(Client& redis, uint32_t database, const Notice& notice);

}  // namespace tercet::transfer
