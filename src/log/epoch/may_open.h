#pragma once

// May this shard open? The answer is one function that does no I/O, and status prints its reason.
//
// A new epoch may open once all of this holds. The rules for one epoch are in log/protocol/succession.h.
//
//  1. The latest activated epoch, and each proposal after it, is fenced. Otherwise an old owner could still commit, or
//     a commit could be missing from the replies. A waiver lets the word of restarted members do, but never stands in
//     for a node that is up.
//  2. Where that rests on a restarted member's word, each holder of files that is up has been asked too. The member may
//     run on an old image of its disk, and a holder may know of later commits.
//  3. The replies hold the log from its start to the furthest commit that anyone knows of.
//
// A shard with no epoch opens only if nobody knows of a commit. A salvage that accepts a loss is not decided here.

#include <map>
#include <optional>
#include <vector>

#include "log/epoch/watermark_check.h"
#include "log/protocol/succession.h"

namespace tercet {

using SealedEpochs = std::map<Epoch, SealedEpoch>;

// The latest that was activated, or the end.
SealedEpochs::const_iterator ParentIn(const SealedEpochs& epochs);
// The epochs whose answers are enough only if the disks are true, which their holders may contradict.
std::vector<const Placement*> EpochsInDoubt(const SealedEpochs& epochs);

struct OpeningFacts {
  const SealedEpochs& epochs;
  const Proposal& proposal;
  const WatermarkCheck& marks;
  CommitPoint reached;  // The furthest commit that anyone has told of.
  bool trusts_disks = false;
  std::vector<NodeId> silent_but_up;  // Parties to the parent, or to a later proposal.
  std::vector<NodeId> bystanders;     // Holders of EpochsInDoubt that are up, and have not answered.
  bool bystander_in_reach = false;
};

struct OpeningVerdict {
  enum class Obstacle : uint8_t {
    kNone,
    kSilentParties,
    kLostDisk,  // Every party has answered, and those that kept their disks can't prove it.
    kSilentBystanders,
    kOldImages,  // The log is known to have gone further than the replies.
    kLostLog,
  };

  std::optional<Opening> opening;  // Set if there is no obstacle.
  Obstacle obstacle = Obstacle::kNone;
  std::vector<NodeId> nodes;     // That are silent, or have lost their disks.
  Waiver needs = Waiver::kLoss;  // These two are as in ShardReport.
  bool needs_no_operator = false;
};

OpeningVerdict MayOpen(const OpeningFacts& facts);

// What the replies so far would give with that waiver, if they fence the parent.
std::optional<Opening> OpeningWith(const OpeningFacts& facts, Waiver waiver);

}  // namespace tercet
