#include "log/recovery/testimony.h"

#include <algorithm>

namespace tercet {
namespace {

bool ShareAMachine(const Process& a, const Process& b) { return a.node == b.node || a.machine == b.machine; }

}  // namespace

void Testimony::Hear(const Process& keeper, const std::vector<SyncedMark>& marks) {
  if (!marks.empty()) heard_.insert(keeper.node);
  for (const SyncedMark& mark : marks) {
    Word& word = words_[mark.incarnation];
    word.position = std::max(word.position, mark.position);
    word.keepers.insert(keeper);
  }
}

std::vector<SyncedMark> Testimony::Contradict(SealedEpoch& sealed) {
  std::vector<SyncedMark> proofs;
  for (const Process& party : PartiesTo(sealed.placement)) {
    const auto word = words_.find(party.incarnation);
    const auto found = sealed.replies.find(party.node);
    if (word == words_.end() || found == sealed.replies.end()) continue;
    SealReply& reply = found->second;
    if (reply.fresh || reply.ended == 0 || reply.ended >= word->second.position) continue;
    reply.vouches = reply.finished = false;
    reply.ended = 0;
    proofs.push_back({party.node, party.incarnation, word->second.position});
    if (!Contains(contradicted_, party.node)) contradicted_.push_back(party.node);
  }
  return proofs;
}

bool Testimony::HasMarkElsewhere(const Process& party) const {
  const auto word = words_.find(party.incarnation);
  const auto elsewhere = [&party](const Process& keeper) { return !ShareAMachine(keeper, party); };
  return word != words_.end() && std::ranges::any_of(word->second.keepers, elsewhere);
}

// The machine of a silent party is what the shard goes on without.
bool Testimony::AllKeepersHeard(const SealedEpoch& sealed, const Process& party) const {
  std::vector<Process> keepers = sealed.placement.Holders();
  std::ranges::copy(sealed.placement.members, std::back_inserter(keepers));
  for (const Process& other : PartiesTo(sealed.placement)) {
    if (other != party && sealed.replies.contains(other.node)) continue;
    std::erase_if(keepers, [&other](const Process& keeper) { return ShareAMachine(keeper, other); });
  }
  const auto heard = [this](const Process& keeper) { return heard_.contains(keeper.node); };
  return !keepers.empty() && std::ranges::all_of(keepers, heard);
}

SealedEpoch Testimony::Confirmed(SealedEpoch sealed) const {
  sealed.assurance = Assurance::kNone;
  for (const Process& party : PartiesTo(sealed.placement)) {
    const auto found = sealed.replies.find(party.node);
    if (found == sealed.replies.end() || found->second.fresh) continue;
    SealReply& reply = found->second;
    const bool may_be_new = !sealed.placement.HasMember(party) || (!sealed.activated && reply.holding.end == 0);
    reply.vouches &= reply.ended != 0 && (HasMarkElsewhere(party) || (may_be_new && AllKeepersHeard(sealed, party)));
  }
  return sealed;
}

bool Testimony::SinglesOutOneImage(const SealedEpoch& sealed) const {
  if (contradicted_.size() != 1 || !Silent(sealed).empty()) return false;
  const SealedEpoch confirmed = Confirmed(sealed);
  return MembersWithLostDisks(confirmed) == contradicted_ && IsFencedIfDisksAreTrue(confirmed);
}

}  // namespace tercet
