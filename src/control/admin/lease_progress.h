#pragma once

// The leading controller's part in a change of the source's lease. cluster/source_lease.h has the rule.

#include <span>

#include "cluster/source_lease.h"

namespace tercet::control {

// What the leader knows of one shard. One that does not serve has the default.
struct ShardLease {
  SourceLease logged;
  bool archived = false;  // A reader of the archive gets to `logged`.
};

// The order after its next step, if one is due: a wish is stated, the archive has that, or every shard has logged the
// end of the lease. A new lease gets `next_number`. Requires: the archive is on.
LeaseOrder AdvanceLease(LeaseOrder order, std::span<const ShardLease> shards, uint64_t next_number);

// Whether some owner may obey a lease or come to, and so needs the archive to stay in its place.
bool LeaseStands(const LeaseOrder& order, std::span<const ShardLease> shards);

// Whether every shard has logged the length that is wanted, and the archive has that.
bool LeaseIsSettled(const LeaseOrder& order, std::span<const ShardLease> shards);

}  // namespace tercet::control
