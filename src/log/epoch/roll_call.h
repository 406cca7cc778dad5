#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/shard_epoch.h"
#include "peer/peers.h"

namespace tercet {

// Which of the asker's epochs the receiver is an unsealed member of.
struct CallRoll {
  static constexpr std::string_view kName = "log.roll";
  struct Reply {
    uint64_t stamp = 0;  // Differs after any change of the receiver's epochs, and from process to process.
    std::optional<std::vector<ShardEpoch>> epochs;  // Left out if the stamp is the asker's.
  };

  uint64_t stamp = 0;  // Of the reply that the asker remembers.
};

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
