#include "control/placement/round.h"

#include <algorithm>
#include <utility>

#include "control/placement/staffing.h"

namespace tercet::control {
namespace {

constexpr size_t kMovesPerRound = 128;
constexpr size_t kWeighedPerRound = 250'000;
constexpr ptrdiff_t kBackupIntake = 16;
// An owner or a merger helps from its first write or hand-off, so it takes many shards at once.
constexpr ptrdiff_t kOtherIntake = 256;

std::vector<Process>& Places(Placement& placement, Duty duty) {
  if (duty == Duty::kMerger) return placement.mergers;
  return duty == Duty::kBackup ? placement.backups : placement.members;
}

}  // namespace

Round::Round(Fleet& fleet, std::vector<Readiness> readiness, const Brake& brake)
    : fleet_(fleet), readiness_(std::move(readiness)), brake_(brake) {}

bool Round::full() const { return moved_.size() >= kMovesPerRound || weighed_ >= kWeighedPerRound; }

bool Round::Ready(ShardId shard, Duty duty) const {
  return readiness_[shard] >= (HoldsFiles(duty) ? Readiness::kSettled : Readiness::kCopyingFiles);
}

bool Round::Allows(const Move& move) const {
  // A holder that returns need not wait until its substitute has copied everything.
  const bool returns = readiness_[move.shard] == Readiness::kCopyingFiles && fleet_.OnceHeld(move.shard, move.to->id());
  if (!(Ready(move.shard, move.duty) || returns) || !move.to->sound() || move.to == move.from) return false;
  const Placement& placement = PlacementOf(move.shard);
  const MachineId machine = move.to->process.machine;
  switch (move.duty) {
    case Duty::kOwner:
      return true;
    case Duty::kMember: {
      const Worker& owner = OwnerOf(move.shard);
      const auto in_the_way = [&](const Process& member) {
        return member != move.from->process && member.machine == machine &&
               (!placement.HasBackup(member) || DisplacesVoter(placement, move.to->process));
      };
      return owner.BackedBy(move.to->id()) < owner.standby_limit() &&
             std::ranges::none_of(placement.members, in_the_way);
    }
    case Duty::kMerger:
      // Where every machine has a backup, a merger can only move to one's side, which then moves in its turn.
      return !Contains(placement.mergers, move.to->process);
    case Duty::kBackup:
      return machine == move.from->process.machine ||
             (!OnMachine(placement.backups, machine) && !OnMachine(placement.mergers, machine));
  }
  return false;
}

bool Round::Holds(const Move& move) const { return Holds(OwnerOf(move.shard)) || Holds(*move.to); }

bool Round::HasIntake(const Worker& node, Duty duty) const {
  const Readiness done = HoldsFiles(duty) ? Readiness::kSettled : Readiness::kCopyingLog;
  const auto arriving = std::ranges::count_if(node.shards(duty), [&](ShardId id) { return readiness_[id] < done; });
  return arriving < (duty == Duty::kBackup ? kBackupIntake : kOtherIntake);
}

std::optional<Placement> Round::Plan(const Move& move) const {
  const Process& to = move.to->process;
  Placement wanted = PlacementOf(move.shard);
  if (move.duty == Duty::kOwner) {
    // The old owner has the whole log, and so becomes the standby.
    wanted.members.insert(wanted.members.begin(), to);
  } else {
    std::ranges::replace(Places(wanted, move.duty), move.from->process, to);
  }
  const Worker& owner = fleet_.Of(wanted.owner().node);
  std::optional<Placement> next = Staff(fleet_, move.shard, wanted, owner);
  if (!next || owner.presence != Presence::kUp || !Contains(Places(*next, move.duty), to)) return std::nullopt;
  if (next->members.size() < PlacementOf(move.shard).members.size() || next->Holders() != wanted.Holders())
    return std::nullopt;
  const auto stray = [&](const Process& member) { return !wanted.HasFollower(member); };
  if (move.duty == Duty::kMember && std::ranges::any_of(next->members, stray)) return std::nullopt;
  return next;
}

bool Round::Make(const Move& move) {
  const std::optional<Placement> next = Plan(move);
  if (!next) return false;
  fleet_.Assign(move.shard, *next);
  readiness_[move.shard] = Readiness::kChanging;
  moved_.push_back(move.shard);
  brake_.on_move(move.shard);
  return true;
}

}  // namespace tercet::control
