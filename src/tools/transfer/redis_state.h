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
  // And it fails if the server has evicted a key since then, or is so full that reading would make it.
  Result<> Check(Client& redis);

  // Unread replies count toward a server's maxmemory. These go by the room that it had at the last check.
  // How many bytes of replies may be on their way at once.
  uint64_t window_bytes() const;
  // Fails if one reply of this size could make it evict keys.
  Result<> CheckRoomFor(uint64_t bytes) const;

 private:
  bool may_be_stale_;
  std::optional<std::string> history_;  // A replica's replication id. Empty for a primary, whose id changes harmlessly.
  std::optional<std::string> evicted_keys_;
  uint64_t room_ = 0;
  bool evicts_ = true;
};

// Tells what a walk of `database` may lack all the same.
Result<> MentionGaps(Client& redis, uint32_t database, const Notice& notice);

}  // namespace tercet::transfer
