#pragma once

#include <vector>

#include "control/etcd/registry.h"
#include "control/state/records.h"
#include "runtime/schedule.h"

namespace tercet::control {

// An active epoch that a leader both proposed and activated.
struct OwnEpoch {
  ShardId shard = 0;
  Epoch active;
  Epoch proposal;  // The last successor that nodes were told of, if any.
};

// Carries a leader's own epochs over a silence of etcd, into the same controller's next term.
//
// They let one of two machines go on alone, which forks the shard if it has an epoch that the leader never saw. So they
// are handed on only if all of this holds:
//  - The new claim replaced the old one directly. So in this etcd's history, nobody else has led.
//  - Most of etcd's members have not restarted since the old term was last renewed. So there was no other history.
//  - The shard's record has all that the old term published. So no earlier rollback is still unrepaired.
class InheritedEpochs {
 public:
  InheritedEpochs(Runtime& runtime, Registry& registry) : runtime_(runtime), registry_(registry) {}

  // When a term ends that has acted. One that has not leaves what it was left.
  void Leave(std::vector<OwnEpoch> epochs, Instant renewed_at);
  // When a term begins that does not directly follow the last.
  void Forfeit() { Leave({}, {}); }
  // `records` are what the new term has read. `granted` runs later, if ever.
  void Claim(const Registry::Expect& election_key, const Records& records, Callback<std::vector<OwnEpoch>> granted);

 private:
  void Prove(const Registry::Expect& election_key, unsigned tries, Callback<std::vector<OwnEpoch>> granted);

  Runtime& runtime_;
  Registry& registry_;
  std::vector<OwnEpoch> epochs_;
  Instant renewed_at_;
  Lifetime proof_;
};

}  // namespace tercet::control
