#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/call_roll.h"
#include "peer/peers.h"

namespace tercet {

// Confirms many epochs at once, as Leader::Confirm does one. It takes one small message to a member node, however many
// shards the two share. It first asks a few whose last rolls had all the epochs between them, and the others only if
// those are slow or have changed.
class RollCall {
 public:
  using Roll = std::vector<ShardEpoch>;

  // `stamp` is as in the reply, and `roll_of` lists the epochs of an owner. `led` gives the other members of the
  // epochs that this node leads, which may be later than its map's.
  RollCall(Runtime& runtime, Peers& peers, const uint64_t& stamp, Function<Roll(const Process&)> roll_of,
           Function<std::set<NodeId>()> led);

  // Succeeds once, for each of `epochs`, another member has said after this call that it stands. They are of distinct
  // shards, and this node leads them. Fails with kUnavailable if the members that answer in time leave one out.
  void Confirm(const std::vector<ShardEpoch>& epochs, Duration timeout, Callback<Result<>> done);
  // Members whose last rolls had all of `epochs` between them. None if there are no such members.
  std::vector<EpochWitness> WitnessesOf(const std::vector<ShardEpoch>& epochs);

 private:
  struct Heard {
    uint64_t stamp = 0;
    std::shared_ptr<const Roll> roll = std::make_shared<Roll>();
  };
  struct Call;

  void FindMembers();
  // Empty unless they cover all that the call wants.
  std::vector<NodeId> FewThatCover(const Call& call) const;
  void Ask(const std::shared_ptr<Call>& call, NodeId node);
  void AskTheRest(const std::shared_ptr<Call>& call);

  Runtime& runtime_;
  Peers& peers_;
  const uint64_t& stamp_;
  Function<std::set<NodeId>()> led_;
  std::map<NodeId, Heard> members_;
  std::optional<uint64_t> found_at_;  // The stamp that `members_` belongs to.
  Lifetime life_;
};

}  // namespace tercet
