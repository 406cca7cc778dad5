#include "log/protocol/succession.h"

#include <algorithm>
#include <functional>

#include "cluster/copies.h"
#include "cluster/salvage_rank.h"

namespace tercet {
namespace {

Span SpanOf(const Placement& placement, LogIndex first) {
  Span span{placement.epoch, first, {}};
  for (const Process& member : placement.members) span.keepers.push_back(member.node);
  return span;
}

// What the replies together say of the parent's log.
struct Account {
  LogIndex end = 0;
  LogIndex trimmed = 0;
  LogIndex committed = 0;
  const EpochHolding* latest_checkpoint = nullptr;
  const Opening* opening = nullptr;
};

Account AccountOf(const SealedEpoch& parent) {
  Account account;
  for (const auto& [node, reply] : parent.replies) {
    const EpochHolding& holding = reply.holding;
    account.end = std::max(account.end, holding.end);
    account.trimmed = std::max(account.trimmed, reply.memory.trimmed);
    account.committed = std::max(account.committed, reply.commit);
    if (holding.opening) account.opening = &*holding.opening;
    if (holding.checkpoint_index >
        (account.latest_checkpoint != nullptr ? account.latest_checkpoint->checkpoint_index : 0)) {
      account.latest_checkpoint = &holding;
    }
  }
  return account;
}

// Without the parent's open record, which goes only once a checkpoint covers it, all that is needed is the parent's.
Lineage LineageOf(const SealedEpoch& parent, const Account& account, LogIndex covered) {
  Lineage lineage =
      account.opening != nullptr ? account.opening->lineage : Lineage{{SpanOf(parent.placement, covered + 1)}};
  lineage.spans.erase(lineage.spans.begin(),
                      lineage.spans.begin() + static_cast<ptrdiff_t>(lineage.SpanAt(covered + 1)));
  return lineage;
}

using Finds = std::vector<std::pair<Extent, NodeId>>;

// Trimmed records come from set-aside/, which may also hold those that an earlier salvage gave up.
Extent LessGivenUp(Extent extent, LogIndex trimmed, const Checkpoint& checkpoint) {
  if (extent.first > trimmed || extent.epoch >= checkpoint.salvaged) return extent;
  const auto cut = std::ranges::find_if(checkpoint.cuts, [&](const SalvageCut& one) { return extent.epoch < one.by; });
  if (cut != checkpoint.cuts.end() && NoLeapBetween(extent.first, cut->kept.index)) {
    extent.last = std::min(extent.last, cut->kept.index);
  } else {
    extent.first = trimmed + 1;
  }
  return extent;
}

// The records that nodes have yet to trim. No lineage need tell of them, but an epoch ends where a later one begins.
Finds CoveredRecords(const SealedEpoch& parent, const Account& account, LogIndex covered) {
  Finds found;
  std::vector<Span> starts = account.opening != nullptr ? account.opening->lineage.spans : std::vector<Span>();
  const Checkpoint checkpoint = LastCheckpoint(parent);
  for (const auto& [node, reply] : parent.replies) {
    for (const Extent& held : reply.extents) {
      const Extent extent = LessGivenUp(held, reply.memory.trimmed, checkpoint);
      if (!reply.memory.active || extent.epoch > reply.memory.active->epoch || extent.first > extent.last) continue;
      found.emplace_back(Extent{extent.epoch, extent.first, std::min(extent.last, covered)}, node);
      // An epoch that was trimmed began sooner. The gap that this leaves shows that an earlier one can't stand in for
      // it.
      const bool trimmed = extent.first > 1 && extent.first == reply.memory.trimmed + 1;
      starts.push_back({extent.epoch, extent.first - (trimmed ? 1 : 0), {}});
    }
  }
  for (auto& [extent, node] : found) {
    for (const Span& start : starts) {
      if (start.epoch > extent.epoch) extent.last = std::min(extent.last, start.first - 1);
    }
  }
  return found;
}

// All records of the parent's history that the replies hold, in order.
Finds RecordsLeft(const SealedEpoch& parent) {
  const Account account = AccountOf(parent);
  const LogIndex covered = LastCheckpoint(parent).covered;
  const Lineage known = LineageOf(parent, account, covered);
  Finds found = CoveredRecords(parent, account, covered);
  for (const auto& [node, reply] : parent.replies) {
    for (const Extent& extent : reply.extents) {
      for (const Span& span : known.spans) {
        const Extent part{extent.epoch, std::max({extent.first, span.first, covered + 1}),
                          std::min(extent.last, known.SpanEnd(span.first))};
        if (span.epoch == extent.epoch) found.emplace_back(part, node);
      }
    }
  }
  std::erase_if(found, [](const auto& item) { return item.first.first > item.first.last; });
  std::ranges::sort(found, {}, [](const auto& item) { return std::pair(item.first.first, item.second); });
  return found;
}

template <class Claim>
bool Says(const SealedEpoch& sealed, const Process& party, const Claim& claim) {
  const auto reply = sealed.replies.find(party.node);
  return reply != sealed.replies.end() && std::invoke(claim, reply->second);
}

// Any two such sets of parties have one in common, and each has one of the two members that committed a record.
template <class Claim>
bool TwoMachinesSay(const SealedEpoch& sealed, const Claim& claim) {
  std::vector<Process> saying = PartiesTo(sealed.placement);
  std::erase_if(saying, [&](const Process& party) { return !Says(sealed, party, claim); });
  return std::ranges::any_of(saying, [&](const Process& party) { return party.machine != saying.front().machine; });
}

// A witness that can't vouch is as good as none.
bool LacksThirdMachine(const SealedEpoch& sealed) {
  const Process* witness = sealed.placement.witness();
  return sealed.placement.OnTwoMachines() ||
         (witness != nullptr && Says(sealed, *witness, std::not_fn(&SealReply::same_disk)));
}

// Of only two machines, all the parties on one. They have every committed record, but a proposal may have sealed only
// the other machine, so the controller must rule that out.
bool OneOfTwoMachinesSays(const SealedEpoch& sealed, bool SealReply::*claim, Assurance needed) {
  if (!LacksThirdMachine(sealed) || sealed.assurance < needed) return false;
  return std::ranges::any_of(sealed.placement.members, [&](const Process& member) {
    return std::ranges::all_of(PartiesTo(sealed.placement), [&](const Process& party) {
      return party.machine != member.machine || Says(sealed, party, claim);
    });
  });
}

bool KnowsItsLog(const SealReply& reply) { return reply.same_process || reply.clean_shutdown; }

// A disk that is an old image, or has forgotten its last write, vouches like any other. So each two members that may
// have committed a record must both vouch, or one of them must know that its log is whole.
bool HasEveryCommit(const SealedEpoch& sealed) {
  const std::vector<Process>& members = sealed.placement.members;
  const auto same_disk = [&](const Process& member) { return Says(sealed, member, &SealReply::same_disk); };
  const auto knows = [&](const Process& member) { return Says(sealed, member, KnowsItsLog); };
  return std::ranges::all_of(members, same_disk) || std::ranges::count_if(members, knows) + 1 >= std::ssize(members);
}

bool NeverOpened(const SealedEpoch& sealed) { return Says(sealed, sealed.placement.owner(), &SealReply::never_opened); }

// A proposal becomes active only once its open record has two copies, and its owner has said so. One that never did has
// no successor to find, so this needs no second machine's word.
template <class Claim>
bool DisksShowUnopened(const SealedEpoch& sealed, const Claim& believed) {
  const auto lacks_it = [&](const SealReply& reply) { return reply.holding.end == 0 && std::invoke(believed, reply); };
  const auto has_note = [&](const SealReply& reply) {
    return Contains(reply.memory.unopened, sealed.placement.epoch) && std::invoke(believed, reply);
  };
  const std::vector<Process>& members = sealed.placement.members;
  const auto may_have_it = [&](size_t i) -> LogIndex { return Says(sealed, members[i], lacks_it) ? 0 : 1; };
  const bool too_few = members.size() > 1 && HeldTwice(members, may_have_it) == 0;
  return !sealed.activated && (too_few || Says(sealed, sealed.placement.owner(), has_note));
}

bool OtherMembersSay(const SealedEpoch& sealed, NodeId but, bool SealReply::*claim) {
  return std::ranges::all_of(sealed.placement.members, [&](const Process& member) {
    const auto reply = sealed.replies.find(member.node);
    return member.node == but || (reply != sealed.replies.end() && reply->second.*claim);
  });
}

// Only an owner commits. One that has never restarted says exactly how far, or nothing.
bool OwnerSaysItsCommit(const SealedEpoch& sealed) {
  return Says(sealed, sealed.placement.owner(),
              [](const SealReply& reply) { return reply.same_process && reply.commit != 0; });
}

std::optional<Opening> ContinueFromFurthest(const SealedEpoch& parent, const Placement& next) {
  const Account account = AccountOf(parent);
  if (account.latest_checkpoint == nullptr || account.end < account.committed) return std::nullopt;
  const Checkpoint& checkpoint = account.latest_checkpoint->checkpoint;
  if (checkpoint.covered < account.trimmed) return std::nullopt;

  const LogIndex on_two = HeldTwice(parent.placement.members, [&parent](size_t i) {
    const auto reply = parent.replies.find(parent.placement.members[i].node);
    return reply != parent.replies.end() && reply->second.same_disk ? reply->second.holding.end : 0;
  });
  // Two members synced the parent's opening, and all before it, or the parent would not have become active.
  const LogIndex opened = account.opening != nullptr ? account.opening->index() : 0;

  Opening opening{next, LineageOf(parent, account, checkpoint.covered),
                  std::max({on_two, opened, account.committed, checkpoint.covered}), checkpoint};
  opening.lineage.spans.push_back(SpanOf(next, account.end + 1));
  TERCET_CHECK(std::ranges::all_of(parent.replies,
                                   [&](const auto& reply) { return reply.second.commit <= opening.index() - 1; }));
  return opening;
}

}  // namespace

std::vector<Process> PartiesTo(const Placement& placement) {
  std::vector<Process> parties = placement.members;
  if (const Process* witness = placement.witness()) parties.push_back(*witness);
  return parties;
}

std::vector<Incarnation> IncarnationsIn(const Placement& placement) {
  std::vector<Incarnation> incarnations;
  for (const Process& party : PartiesTo(placement)) incarnations.push_back(party.incarnation);
  return incarnations;
}

bool RestsOnItsOwner(const Placement& placement) {
  const std::vector<Process> parties = PartiesTo(placement);
  return SpanTwoZones(parties) && !SpanTwoZones({parties.begin() + 1, parties.end()});
}

std::vector<NodeId> Silent(const SealedEpoch& sealed) {
  std::vector<NodeId> silent;
  for (const Process& party : PartiesTo(sealed.placement)) {
    if (!sealed.replies.contains(party.node)) silent.push_back(party.node);
  }
  return silent;
}

std::vector<NodeId> MembersWithLostDisks(const SealedEpoch& sealed) {
  std::vector<NodeId> lost;
  for (const Process& member : sealed.placement.members) {
    if (Says(sealed, member, std::not_fn(&SealReply::same_disk))) lost.push_back(member.node);
  }
  return lost;
}

// A restarted party may be running on an old image of its disk and can't tell, so its word counts only when nobody is
// left who could contradict it. One machine is enough only where the witness is on one of the two as well, since there
// a single fault would otherwise stop the shard.
bool IsFenced(const SealedEpoch& sealed) {
  return NeverOpened(sealed) || TwoMachinesSay(sealed, &SealReply::same_process) ||
         (sealed.placement.witness() != nullptr && sealed.placement.OnTwoMachines() &&
          OneOfTwoMachinesSays(sealed, &SealReply::same_process, Assurance::kUnbroken)) ||
         (Silent(sealed).empty() && IsFencedIfDisksAreTrue(sealed) && HasEveryCommit(sealed));
}

bool IsFencedIfDisksAreTrue(const SealedEpoch& sealed) {
  // A leader that has heard all may be on an old image, so that counts only beside a member that knows its log.
  const auto knows = [&](const Process& member) { return Says(sealed, member, KnowsItsLog); };
  const bool all_heard_counts = Silent(sealed).empty() && std::ranges::any_of(sealed.placement.members, knows);
  const Assurance needed = all_heard_counts ? Assurance::kAllHeard : Assurance::kUnbroken;
  return TwoMachinesSay(sealed, &SealReply::same_disk) || OneOfTwoMachinesSays(sealed, &SealReply::same_disk, needed);
}

bool IsBeyondDoubt(const SealedEpoch& sealed) {
  const std::vector<Process>& members = sealed.placement.members;
  const auto fresh = [&](const Process& member) { return Says(sealed, member, &SealReply::same_process); };
  return fresh(members.front()) || std::ranges::count_if(members, fresh) + 1 >= std::ssize(members);
}

// What an earlier epoch reached is in the parent's lineage, or else a salvage has given it up.
bool FallsShort(const SealedEpoch& parent, const Opening& opening, const CommitPoint& reached) {
  return CommitPoint{parent.placement.epoch, opening.index() - 1} < reached;
}

bool IsCertainToBeFound(const SealedEpoch& sealed) {
  // An empty disk may have forgotten a later proposal, which sealed only that member. And a witness may lose its disk,
  // after which only the controller's assurance speaks for the proposals that it knew.
  const auto same_disk = [&](const Process& member) { return Says(sealed, member, &SealReply::same_disk); };
  return sealed.placement.members.size() != 2 || std::ranges::all_of(sealed.placement.members, same_disk);
}

bool IsAbandoned(const SealedEpoch& sealed, const SealedEpoch* only_parent) {
  if (sealed.activated) return false;
  if (NeverOpened(sealed) || DisksShowUnopened(sealed, KnowsItsLog)) return true;
  if (std::ranges::any_of(sealed.replies, [](const auto& reply) { return reply.second.holding.end != 0; }))
    return false;
  // Its members may have run on folders that are gone. But it can't have opened without fencing its parent.
  const auto never_sealed = [&](const SealReply& reply) {
    return reply.same_disk &&
           std::ranges::count(reply.memory.proposals, sealed.placement.epoch, &Placement::epoch) == 0;
  };
  return IsFenced(sealed) ||
         (Silent(sealed).empty() && only_parent != nullptr && TwoMachinesSay(*only_parent, never_sealed));
}

bool IsUnopenedIfDisksAreTrue(const SealedEpoch& sealed) { return DisksShowUnopened(sealed, &SealReply::same_disk); }

std::optional<NodeId> HolderOfBrokenTail(const SealedEpoch& sealed) {
  for (const auto& [node, reply] : sealed.replies) {
    const auto lacks_it = [holder = node, damaged = reply.holding.damaged](const auto& other) {
      return other.first == holder || other.second.holding.end < damaged;
    };
    if (reply.holding.damaged != 0 && std::ranges::all_of(sealed.replies, lacks_it)) return node;
  }
  return std::nullopt;
}

std::optional<Opening> Continue(const SealedEpoch& parent, const Placement& next, bool disks_are_true) {
  const auto claim = disks_are_true ? &SealReply::same_disk : &SealReply::same_process;
  if (const auto holder = HolderOfBrokenTail(parent);
      holder && (OwnerSaysItsCommit(parent) || OtherMembersSay(parent, *holder, claim))) {
    // What it knows to be committed or trimmed still stands.
    SealedEpoch rest = parent;
    rest.replies.at(*holder).holding = {};
    if (auto opening = ContinueFromFurthest(rest, next)) return opening;
  }
  return ContinueFromFurthest(parent, next);
}

Opening Guess(const Opening& parent, LogIndex last, LogIndex commit, const Checkpoint& checkpoint,
              const Placement& next) {
  const SealReply own{.commit = commit,
                      .holding = {.end = last, .opening = parent, .checkpoint_index = last, .checkpoint = checkpoint}};
  return ContinueFromFurthest({parent.placement, true, {{parent.placement.owner().node, own}}}, next).value();
}

bool ContinueAlike(const Opening& a, const Opening& b) {
  return a.index() == b.index() && a.lineage.At(a.index() - 1).epoch == b.lineage.At(b.index() - 1).epoch;
}

Opening Begin(const Placement& next) { return Opening{next, Lineage{{SpanOf(next, 1)}}, 0, {}}; }

Checkpoint LastCheckpoint(const SealedEpoch& parent) {
  const EpochHolding* holding = AccountOf(parent).latest_checkpoint;
  return holding != nullptr ? holding->checkpoint : Checkpoint{};
}

IndexRanges IndexesLeft(const SealedEpoch& parent) {
  IndexRanges left;
  for (const auto& [extent, node] : RecordsLeft(parent)) left.Add(extent.first - 1, extent.last);
  for (const SalvageCut& cut : LastCheckpoint(parent).cuts)
    left.Add(cut.kept.index, std::max(LeapFrom(cut.kept.index + 1), LeastIndexOfSalvage(cut.by)) - 1);
  return left;
}

Opening Salvage(const SealedEpoch& parent, const Checkpoint& checkpoint, const Placement& next) {
  Opening opening{next, {}, 0, checkpoint};
  const LogIndex covered = opening.checkpoint.covered;
  LogIndex reached = covered;
  std::vector<Span>& spans = opening.lineage.spans;
  spans.push_back({Epoch{}, covered + 1, {}});
  for (const auto& [extent, node] : RecordsLeft(parent)) {
    if (extent.last <= reached) continue;
    if (extent.first > reached + 1) spans.push_back({Epoch{}, reached + 1, {}});
    spans.push_back({extent.epoch, std::max(extent.first, reached + 1), {node}});
    reached = extent.last;
  }
  spans.push_back({Epoch{}, reached + 1, {}});
  spans.push_back(SpanOf(next, LeapFrom(reached)));
  opening.copy_after = covered;
  return opening;
}

}  // namespace tercet
