#pragma once

#include <optional>
#include <string>

#include "tools/transfer/client.h"
#include "tools/transfer/row.h"

// Whether a Redis server's keys are all and the latest, by its INFO. It answers reads alike when they are not.
namespace tercet::transfer {

// To be checked before a walk and after each page.
class RedisWatch {
 public:
  explicit RedisWatch(bool may_be_stale) : may_be_stale_(may_be_stale) {}

  // Fails if the server is loading, or unless `may_be_stale`, if it is a replica with no link to its primary. Fails too
  // if it follows another history than at the first check: its keys were then replaced, and a walk may just end early.
  Result<> Check(Client& redis);

 private:
  bool may_be_stale_;
  std::optional<std::string> history_;  // A replica's replication id. Empty for a primary, whose id changes harmlessly.
};

// Tells what a walk of `database` may lack all the same.
Result<> MentionGaps(Client& redis, uint32_t database, const Notice& notice);

}  // namespace tercet::transfer
