#pragma once

#include "gateway/caller.h"
#include "resp/commands/key_estimate.h"

namespace tercet::gateway {

// Adds up the write nodes' estimates of their keys. The shards of a node that does not answer are taken to be like the
// others. `format` makes the reply.
LocalTask EstimateKeys(Caller& caller, Function<resp::Reply(const resp::KeyEstimate&)> format);

}  // namespace tercet::gateway
