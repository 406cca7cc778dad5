#pragma once

#include "tools/transfer/redis_state.h"

namespace tercet::transfer {

// Gives the strings of the database that the client has selected, and tells of all that it leaves out. It never leaves
// more replies unread than the server has room for. It uses no transaction, which a full server would refuse.
Result<> ReadRedis(Client& redis, RedisWatch& watch, Slots slots, const RowSink& sink, const Notice& notice);

}  // namespace tercet::transfer
