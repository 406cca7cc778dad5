#pragma once

// The lease by which a standby can take over from a source that does not answer. See docs/archive.md, and
// models/follow.pml, which checks these rules.
//
// An owner takes a write only if a look at the archive's place, begun less than the lease ago, found no fence. So once
// a fence is older than the lease, the source takes no more writes, whether or not it has found the fence.
//
// The follower goes by the length that it reads in the archive after it has left its fence. Hence the invariant: an
// owner obeys no longer a lease than a follower can go by. A shorter lease binds at once. A longer one, or none, binds
// only when the archive has it and a later look has found no fence. A follower that has read the old length left its
// fence before that look.

#include <algorithm>
#include <cstdint>

#include "cluster/safety_times.h"

namespace tercet {

// A length of zero means no lease, and so counts as the longest.
constexpr uint64_t ShorterLease(uint64_t a_ms, uint64_t b_ms) {
  return a_ms == 0 || b_ms == 0 ? a_ms + b_ms : std::min(a_ms, b_ms);
}

struct SourceLease {
  uint64_t number = 0;     // Rises with each change of `stated_ms`.
  uint64_t stated_ms = 0;  // What the archive tells followers.
  uint64_t obeyed_ms = 0;  // The same, or what was stated earlier if that is shorter and still binds.

  friend bool operator==(const SourceLease&, const SourceLease&) = default;
};

// What the leading controller tells the owners, who log it. Requires features::kSourceLease.
struct LeaseOrder {
  uint64_t wanted_ms = 0;  // It is stated once the archive is on.
  SourceLease lease;
  bool archived = false;  // The archive has `lease.stated_ms` of every shard.
  // Leases up to this number bind nobody. Every shard has logged their end, or the operator has said that no standby
  // will open.
  uint64_t void_upto = 0;

  bool IsVoid(const SourceLease& some) const { return some.number <= void_upto; }
  // The length that an owner obeys who has logged this.
  uint64_t Binding(const SourceLease& logged) const { return IsVoid(logged) ? 0 : logged.obeyed_ms; }

  // What that owner is to log. `looked`: since it heard of `archived`, a look has begun and found no fence.
  SourceLease Next(const SourceLease& logged, bool looked) const {
    if (IsVoid(lease) || lease.number < logged.number) return IsVoid(logged) ? SourceLease() : logged;
    const bool relaxes = archived && looked && logged.number == lease.number;
    return {lease.number, lease.stated_ms, relaxes ? lease.obeyed_ms : ShorterLease(lease.obeyed_ms, Binding(logged))};
  }

  friend bool operator==(const LeaseOrder&, const LeaseOrder&) = default;
};

}  // namespace tercet
