#include "log/epoch/watermark_check.h"

#include <algorithm>

namespace tercet {
namespace {

bool ShareAMachine(const Process& a, const Process& b) { return a.node == b.node || a.machine == b.machine; }

}  // namespace

void WatermarkCheck::Hear(const Process& keeper, const std::vector<SyncWatermark>& marks) {
  if (!marks.empty()) heard_.insert(keeper.node);
  for (const SyncWatermark& mark : marks) {
    Word& word = words_[mark.incarnation];
    word.position = std::max(word.position, mark.position);
    word.keepers.insert(keeper);
  }
}

std::vector<SyncWatermark> WatermarkCheck::Contradict(SealedEpoch& sealed) {
  std::vector<SyncWatermark> proofs;
  for (const Process& party : PartiesTo(sealed.placement)) {
    const auto word = words_.find(party.incarnation);
    const auto found = sealed.replies.find(party.node);
    if (word == words_.end() || found == sealed.replies.end()) continue;
    SealReply& reply = found->second;
    if (reply.same_process || reply.ended == 0 || reply.ended >= word->second.position) continue;
    reply.same_disk = reply.clean_shutdown = false;
    reply.ended = 0;
    proofs.push_back({party.node, party.incarnation, word->second.position});
    if (!Contains(contradicted_, party.node)) contradicted_.push_back(party.node);
  }
  return proofs;
}

bool WatermarkCheck::HasMarkElsewhere(const Process& party) const {
  const auto word = words_.find(party.incarnation);
  const auto elsewhere = [&party](const Process& keeper) { return !ShareAMachine(keeper, party); };
  return word != words_.end() && std::ranges::any_of(word->second.keepers, elsewhere);
}

// The machine of a silent party is what the shard goes on without.
bool WatermarkCheck::AllKeepersHeard(const SealedEpoch& sealed, const Process& party) const {
  std::vector<Process> keepers = sealed.placement.Holders();
  std::ranges::copy(sealed.placement.members, std::back_inserter(keepers));
  for (const Process& other : PartiesTo(sealed.placement)) {
    if (other != party && sealed.replies.contains(other.node)) continue;
    std::erase_if(keepers, [&other](const Process& keeper) { return ShareAMachine(keeper, other); });
  }
  const auto heard = [this](const Process& keeper) { return heard_.contains(keeper.node); };
  return !keepers.empty() && std::ranges::all_of(keepers, heard);
}

SealedEpoch WatermarkCheck::Confirmed(SealedEpoch sealed) const {
  sealed.assurance = Assurance::kNone;
  for (const Process& party : PartiesTo(sealed.placement)) {
    const auto found = sealed.replies.find(party.node);
    if (found == sealed.replies.end() || found->second.same_process) continue;
    SealReply& reply = found->second;
    const bool may_be_new = !sealed.placement.HasMember(party) || (!sealed.activated && reply.holding.end == 0);
    reply.same_disk &= reply.ended != 0 && (HasMarkElsewhere(party) || (may_be_new && AllKeepersHeard(sealed, party)));
  }
  return sealed;
}

bool WatermarkCheck::SinglesOutOneImage(const SealedEpoch& sealed) const {
  if (contradicted_.size() != 1 || !Silent(sealed).empty()) return false;
  const SealedEpoch confirmed = Confirmed(sealed);
  return MembersWithLostDisks(confirmed) == contradicted_ && IsFencedIfDisksAreTrue(confirmed);
}

}  // namespace tercet
