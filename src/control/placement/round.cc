#include "control/placement/round.h"

#include <algorithm>
#include <utility>

#include "control/placement/staffing.h"
#include "control/placement/succession.h"

namespace tercet::control {
namespace {

constexpr size_t kMovesPerRound = 128;
constexpr size_t kMovesPerDraft = 1024;
constexpr size_t kWeighedPerRound = 250'000;
constexpr ptrdiff_t kBackupIntake = 16;
// An owner or a merger helps from its first write or hand-off, so it takes many shards at once.
constexpr ptrdiff_t kOtherIntake = 256;

std::vector<Process>& Places(Placement& placement, Duty duty) {
  if (duty == Duty::kMerger) return placement.mergers;
  return duty == Duty::kBackup ? placement.backups : placement.members;
}

}  // namespace

Round::Round(ClusterModel& model, std::vector<Readiness> readiness, const Brake& brake, Kind kind)
    : model_(model), readiness_(std::move(readiness)), brake_(brake), kind_(kind) {}

bool Round::full() const {
  return moves_ >= (kind_ == Kind::kDraft ? kMovesPerDraft : kMovesPerRound) || weighed_ >= kWeighedPerRound;
}

bool Round::Ready(ShardId shard, Duty duty) const {
  return readiness_[shard] >= (HoldsFiles(duty) ? Readiness::kSettled : Readiness::kCopyingFiles);
}

bool Round::Allows(const Move& move) const {
  // A holder that returns need not wait until its substitute has copied everything.
  const bool returns = readiness_[move.shard] == Readiness::kCopyingFiles && model_.OnceHeld(move.shard, move.to->id());
  // A shard would wait for ever for a node that can't catch up.
  const bool rescue = Rescues(move) && readiness_[move.shard] != Readiness::kChanging;
  return (Ready(move.shard, move.duty) || returns || rescue || EndsHopelessCopy(move) || RelievesStandIn(move)) &&
         Suits(move);
}

bool Round::EndsHopelessCopy(const Move& move) const {
  return HoldsFiles(move.duty) && readiness_[move.shard] != Readiness::kChanging &&
         model_.Lacks(move.shard, move.from->process) && model_.Overloaded(*move.from);
}

bool Round::WaitsOnlyForStandIn(ShardId shard) const {
  if (readiness_[shard] != Readiness::kCopyingFiles) return false;
  const Placement& placement = PlacementOf(shard);
  const auto whole = [&](const Process& holder) { return model_.IsWhole(shard, holder); };
  return placement.mergers.size() > 1 && model_.Lacks(shard, placement.mergers.back()) &&
         whole(placement.mergers.front()) && std::ranges::all_of(placement.backups, whole);
}

bool Round::RelievesStandIn(const Move& move) const {
  return move.duty == Duty::kBackup && WaitsOnlyForStandIn(move.shard) &&
         !SameZone(move.to->process, PlacementOf(move.shard).mergers.front());
}

bool Round::Suits(const Move& move) const {
  if (!move.to->sound() || move.to == move.from || model_.Capacity(*move.to, move.duty) == 0) return false;
  // A shard that leaves frees nothing until it has been copied, and it takes with it the merge that would have.
  if (HoldsFiles(move.duty) && (model_.FullInPassing(*move.from) || !model_.HasSpaceNow(*move.to, move.shard)))
    return false;
  const Placement& placement = PlacementOf(move.shard);
  const Process& to = move.to->process;
  const MachineId machine = to.machine;
  switch (move.duty) {
    case Duty::kOwner:
      return true;
    case Duty::kMember: {
      const auto in_the_way = [&](const Process& member) {
        // Where zones are too few, members share one already.
        const bool clashes = member.machine == machine || (SameZone(member, to) && !SameZone(to, move.from->process));
        return member != move.from->process && clashes &&
               (!placement.HasBackup(member) || DisplacesVoter(placement, to));
      };
      return std::ranges::none_of(placement.members, in_the_way) &&
             (model_.one_standby() || KeepsStandbysSpread(model_, OwnerOf(move.shard), *move.from, *move.to));
    }
    case Duty::kMerger:
      // Where every zone has a backup, a merger can only move to one's side, which then moves in its turn.
      return !Contains(placement.mergers, move.to->process);
    case Duty::kBackup:
      if (machine != move.from->process.machine && OnMachine(placement.backups, machine)) return false;
      return Rescues(move) ||
             Crowding(placement, move.from->process, to) <= Crowding(placement, move.from->process, move.from->process);
  }
  return false;
}

bool Round::Holds(const Move& move) const { return Holds(OwnerOf(move.shard)) || Holds(*move.to); }

bool Round::HasIntake(const Worker& node, Duty duty) const {
  if (HoldsFiles(duty) && !model_.HasSpace(node)) return false;
  const Readiness done = HoldsFiles(duty) ? Readiness::kSettled : Readiness::kCopyingLog;
  const auto arriving = std::ranges::count_if(node.shards(duty), [&](ShardId id) { return readiness_[id] < done; });
  return arriving < (duty == Duty::kBackup ? kBackupIntake : kOtherIntake);
}

Placement Round::Wanted(const Move& move) const {
  Placement wanted = PlacementOf(move.shard);
  if (move.duty == Duty::kOwner) {
    // The old owner has the whole log, and so becomes the standby.
    wanted.members.insert(wanted.members.begin(), move.to->process);
    return wanted;
  }
  std::ranges::replace(Places(wanted, move.duty), move.from->process, move.to->process);
  // A holder keeps its files until all that follow it are whole, so one full disk would keep another from being freed.
  if (HoldsFiles(move.duty) && move.from->disk_full) {
    Placement rest = wanted;
    std::erase_if(rest.backups, [this](const Process& backup) {
      return model_.Of(backup.node).disk_full && !model_.FullInPassing(model_.Of(backup.node));
    });
    if (CountZones(rest.Holders()) > 1) return rest;
  }
  return wanted;
}

std::optional<Placement> Round::Outcome(const Move& move) const {
  const Placement wanted = Wanted(move);
  const Worker& owner = model_.Of(wanted.owner().node);
  std::optional<Placement> next = Staff(model_, move.shard, wanted, owner);
  if (!next || owner.presence != Presence::kUp || !Contains(Places(*next, move.duty), move.to->process))
    return std::nullopt;
  if (next->members.size() < PlacementOf(move.shard).members.size()) return std::nullopt;
  // A holder that is only slow is not rescued while it has the one whole tree.
  const auto whole = [&](const Process& holder) { return model_.IsWhole(move.shard, holder); };
  if (HoldsFiles(move.duty) && Rescues(move) && move.from->syncs() && whole(move.from->process) &&
      std::ranges::none_of(next->Holders(), whole)) {
    return std::nullopt;
  }
  const auto foreseen = [&](const Process& holder) { return wanted.HasHolder(holder); };
  if (!Rescues(move) && !std::ranges::all_of(next->Holders(), foreseen)) return std::nullopt;
  const auto stray = [&](const Process& member) { return !wanted.HasFollower(member); };
  if (move.duty == Duty::kMember && std::ranges::any_of(next->members, stray)) return std::nullopt;
  return Staff(model_, move.shard, *next, owner) == next ? next : std::nullopt;
}

bool Round::Make(const Move& move) {
  const std::optional<Placement> next = Outcome(move);
  if (!next) return false;
  ++moves_;
  Assume(move.shard, *next);
  return true;
}

bool Round::PassOn(ShardId shard, Duty duty, const Worker& from, const std::function<Penalty(const Worker&)>& judge) {
  const Worker* to = Pick(model_, {shard, from.role, duty, OwnerOf(shard).id()}, [&](const Worker& node) {
    return Allows({shard, duty, &from, &node}) ? judge(node) : Penalty();
  });
  const Move move{shard, duty, &from, to};
  if (to == nullptr || !HasIntake(*to, duty) || Holds(move) || !Make(move)) return false;
  NoteWeighed(model_.Alive(from.role).size());
  return true;
}

void Round::Assume(ShardId shard, const Placement& next) {
  model_.Assign(shard, next);
  if (kind_ == Kind::kReal) readiness_[shard] = Readiness::kChanging;
  moved_.insert(shard);
  brake_.on_move(shard);
}

}  // namespace tercet::control
