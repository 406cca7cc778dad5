#pragma once

#include "deep/holder/holder.h"
#include "shard/common/role.h"
#include "store/block_cache.h"

namespace tercet {

// What a node keeps in memory for each shard and run is small, until there are thousands. Past its part of the fixed
// allowance, it comes out of the block cache.
inline void ChargeBookkeeping(NodeContext& node, RoleService& role, uint64_t shards) {
  constexpr uint64_t kAllowedBytes = 16 * kMiB;
  constexpr uint64_t kBytesPerShard = 18 * kKiB;  // From heap profiles of a backup, which keeps the most.
  const uint64_t bytes = shards * kBytesPerShard + (role.holder() != nullptr ? role.holder()->memory_bytes() : 0);
  node.cache->Lend(bytes - std::min(bytes, kAllowedBytes));
}

}  // namespace tercet
