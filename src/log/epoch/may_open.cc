#include "log/epoch/may_open.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"

namespace tercet {
namespace {

using Obstacle = OpeningVerdict::Obstacle;

auto FromParentOn(const SealedEpochs& epochs) {
  return std::ranges::subrange(ParentIn(epochs), epochs.end()) | std::views::values;
}

SealedEpoch SeenWith(const OpeningFacts& facts, Waiver waiver, const SealedEpoch& sealed) {
  return waiver == Waiver::kUnaided ? facts.marks.Confirmed(sealed) : sealed;
}

// Marks may forbid an opening. They permit none, since the last writes may have left no mark.
const SealedEpoch* FirstUnfenced(const OpeningFacts& facts) {
  for (const SealedEpoch& sealed : FromParentOn(facts.epochs)) {
    if (!IsFenced(sealed) && !(facts.trusts_disks && facts.marks.SinglesOutOneImage(sealed))) return &sealed;
  }
  return nullptr;
}

bool OnlySilenceIsInTheWay(const OpeningFacts& facts, Waiver waiver) {
  const auto would_be_fenced = [&](const SealedEpoch& sealed) {
    const SealedEpoch seen = SeenWith(facts, waiver, sealed);
    return IsFenced(sealed) || IsFencedIfDisksAreTrue(seen) || IsUnopenedIfDisksAreTrue(seen);
  };
  return std::ranges::all_of(FromParentOn(facts.epochs), would_be_fenced) && OpeningWith(facts, Waiver::kNone);
}

std::optional<Opening> AllowedOpening(const OpeningFacts& facts) {
  const Waiver waiver = facts.proposal.waiver;
  if (waiver == Waiver::kLoss) return std::nullopt;
  if (ParentIn(facts.epochs) == facts.epochs.end())
    return facts.reached == CommitPoint{} ? std::optional(Begin(facts.proposal.next)) : std::nullopt;
  // An operator gives up what is gone, not what is slow.
  const bool asked = facts.bystanders.empty() || (waiver == Waiver::kSilence && !facts.bystander_in_reach);
  const bool waived = waiver != Waiver::kNone && facts.silent_but_up.empty() && OnlySilenceIsInTheWay(facts, waiver);
  if (!asked || (!waived && FirstUnfenced(facts) != nullptr)) return std::nullopt;
  return OpeningWith(facts, waiver);
}

OpeningVerdict FindObstacle(const OpeningFacts& facts) {
  OpeningVerdict verdict;
  const auto because = [&verdict](Obstacle obstacle, std::vector<NodeId> nodes) {
    verdict.obstacle = obstacle;
    verdict.nodes = std::move(nodes);
    return verdict;
  };
  const SealedEpoch* unfenced = FirstUnfenced(facts);
  if (unfenced != nullptr) {
    if (OnlySilenceIsInTheWay(facts, Waiver::kSilence)) {
      verdict.needs = Waiver::kSilence;
      verdict.needs_no_operator =
          OnlySilenceIsInTheWay(facts, Waiver::kUnaided) && facts.silent_but_up.empty() && facts.bystanders.empty();
    }
    if (!Silent(*unfenced).empty()) return because(Obstacle::kSilentParties, Silent(*unfenced));
    if (verdict.needs == Waiver::kSilence) return because(Obstacle::kLostDisk, MembersWithLostDisks(*unfenced));
  }
  const bool reaches = OpeningWith(facts, Waiver::kNone).has_value();
  if (unfenced == nullptr && reaches && !facts.bystanders.empty()) {
    verdict.needs = Waiver::kSilence;
    return because(Obstacle::kSilentBystanders, facts.bystanders);
  }
  const auto parent = ParentIn(facts.epochs);
  if (!reaches && parent != facts.epochs.end() && Continue(parent->second, facts.proposal.next))
    return because(Obstacle::kOldImages, {});
  return because(Obstacle::kLostLog, unfenced != nullptr ? MembersWithLostDisks(*unfenced) : std::vector<NodeId>());
}

}  // namespace

SealedEpochs::const_iterator ParentIn(const SealedEpochs& epochs) {
  auto latest = epochs.end();
  for (auto it = epochs.begin(); it != epochs.end(); ++it) {
    if (it->second.activated) latest = it;
  }
  return latest;
}

std::vector<const Placement*> EpochsInDoubt(const SealedEpochs& epochs) {
  std::vector<const Placement*> doubted;
  for (const SealedEpoch& sealed : FromParentOn(epochs)) {
    const bool certain = sealed.activated ? IsBeyondDoubt(sealed) : IsFenced(sealed);
    if (!certain && (IsFencedIfDisksAreTrue(sealed) || IsUnopenedIfDisksAreTrue(sealed)))
      doubted.push_back(&sealed.placement);
  }
  return doubted;
}

std::optional<Opening> OpeningWith(const OpeningFacts& facts, Waiver waiver) {
  const auto parent = ParentIn(facts.epochs);
  if (parent == facts.epochs.end()) return std::nullopt;
  std::optional<Opening> opening =
      Continue(SeenWith(facts, waiver, parent->second), facts.proposal.next, waiver != Waiver::kNone);
  if (opening && FallsShort(parent->second, *opening, facts.reached)) return std::nullopt;
  return opening;
}

OpeningVerdict MayOpen(const OpeningFacts& facts) {
  std::optional<Opening> opening = AllowedOpening(facts);
  if (!opening) return FindObstacle(facts);
  if (const auto parent = ParentIn(facts.epochs); parent != facts.epochs.end()) {
    TERCET_CHECK(facts.proposal.waiver != Waiver::kNone || FirstUnfenced(facts) == nullptr);
    TERCET_CHECK(!FallsShort(parent->second, *opening, facts.reached));
  }
  return {.opening = std::move(opening)};
}

}  // namespace tercet
