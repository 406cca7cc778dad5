#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/index_ranges.h"
#include "cluster/cluster_map.h"
#include "log/protocol/messages.h"

// The rules of the epoch change: when enough nodes are sealed, and where the log then ends. They do no I/O.
//
// Invariant (succession): but for a salvage, an opening follows a fenced epoch, and keeps every commit of that epoch.
//
// A commit is on two of an epoch's three members, and a sealed member syncs no more of that epoch. So once two are
// sealed, the old owner finds no second copy for a new record, though it may run on and know nothing of the change.
// And those two include one that has each earlier commit, so the furthest of their ends is past them all. No clock
// takes part in this. The other cases below are for members that have restarted, and may have lost their disks.

namespace tercet {

// An earlier epoch, and what its parties said when they were sealed.
struct SealedEpoch {
  Placement placement;
  bool activated = false;
  std::map<NodeId, SealReply> replies;
  Assurance assurance = Assurance::kNone;  // The controller's, for the proposal that seals it.
};

// Whom a seal of the epoch goes to: its members, and if they are only two, its merge node as a witness. The witness
// holds no record. It only remembers who sealed it.
std::vector<Process> PartiesTo(const Placement& placement);

std::vector<Incarnation> IncarnationsIn(const Placement& placement);  // Of those parties.

// Whether one fault can take every party but the owner. Only the owner could then show that the epoch never opened.
bool RestsOnItsOwner(const Placement& placement);

// The parties that have not answered.
std::vector<NodeId> Silent(const SealedEpoch& sealed);

// The members that have answered, and do not vouch.
std::vector<NodeId> MembersWithLostDisks(const SealedEpoch& sealed);

// Whether nothing more can commit in the epoch, and all that did, and every proposal that followed it, is among the
// replies.
bool IsFenced(const SealedEpoch& sealed);

// The same, provided that no party runs on an old image of its disk, and no disk has forgotten its last write. Only an
// operator can know that.
bool IsFencedIfDisksAreTrue(const SealedEpoch& sealed);

// Whether the members that have never restarted have every commit between them. No old image can then shorten the log.
bool IsBeyondDoubt(const SealedEpoch& sealed);

// Whether going on from `parent` with `opening` would leave out what is known to have committed.
bool FallsShort(const SealedEpoch& parent, const Opening& opening, const CommitPoint& reached);

// Whether every later proposal will learn of this one from a party that it has sealed, whatever the controller assures
// it of. Only then may its owner activate it alone.
bool IsCertainToBeFound(const SealedEpoch& sealed);

// Whether the proposal `sealed` is proven never to become active. It then needs no fence, and nobody need remember it.
// `only_parent` is the only epoch that it can have gone on from, if that is known.
bool IsAbandoned(const SealedEpoch& sealed, const SealedEpoch* only_parent);

// Whether the proposal never became active, provided that the disks are true: no two copies of its open record can
// exist, or its owner has a note that it never took it for opened.
bool IsUnopenedIfDisksAreTrue(const SealedEpoch& sealed);

// The party, if any, whose log can't be read to its end, and has its damage beyond the end of every other reply.
std::optional<NodeId> HolderOfBrokenTail(const SealedEpoch& sealed);

// The opening of `next` after `parent`, which is fenced; nothing if the replies lack its log's start.
//
// A broken tail is left out only if the owner says that it never committed it, or every other member that it never had
// it. One that has restarted is believed only with an operator's word that it runs on no old image: `disks_are_true`.
std::optional<Opening> Continue(const SealedEpoch& parent, const Placement& next, bool disks_are_true = false);

// What Continue will give, as the owner of `parent` knows before any seal is answered, unless another epoch has come
// between. It has appended up to `last`, with `checkpoint` as the last checkpoint, and committed up to `commit`.
Opening Guess(const Opening& parent, LogIndex last, LogIndex commit, const Checkpoint& checkpoint,
              const Placement& next);

// Whether the two go on from the same record.
bool ContinueAlike(const Opening& a, const Opening& b);

// The opening of a new shard.
Opening Begin(const Placement& next);

// The latest that the replies hold. It covers nothing if they hold none.
Checkpoint LastCheckpoint(const SealedEpoch& parent);

// The indexes whose records the replies hold, covered or not, and those that salvages have leapt over.
IndexRanges IndexesLeft(const SealedEpoch& parent);

// The opening of `next` from `checkpoint` and whatever later records the replies hold, with the rest marked as lost.
Opening Salvage(const SealedEpoch& parent, const Checkpoint& checkpoint, const Placement& next);

}  // namespace tercet
