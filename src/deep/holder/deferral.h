#pragma once

// Which work on a shard's old files a holder leaves for later, since the map says that it would most likely be wasted.
// The map may be stale, so this only ever delays a copy, or the release of a former holder. See journal/reboots.md.

#include "cluster/cluster_map.h"

namespace tercet::deep {

struct Deferral {
  bool copies = false;  // Of the old files that it lacks.
  bool audit = false;   // For the release of former holders.

  friend bool operator==(const Deferral&, const Deferral&) = default;
};

struct DeferralFacts {
  Process self;
  Epoch epoch;  // Of its duties.
  const ShardEntry& entry;
  const std::vector<NodeId>& former_holders;  // Those whose release awaits its audit.
  bool epoch_is_young = false;                // So the map may have yet to show it.
  // It is the first merger, has never had a whole tree, and no disk, purge or verification needs the old files soon.
  bool is_substitute_at_ease = false;
  uint64_t missing_bytes = 0;
  uint64_t shard_bytes = 0;
};

Deferral DecideDeferral(const DeferralFacts& facts, const Deferral& before);

}  // namespace tercet::deep
