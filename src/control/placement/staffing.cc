#include "control/placement/staffing.h"

#include <algorithm>
#include <utility>

#include "control/placement/pick.h"

namespace tercet::control {
namespace {

class Staffing {
 public:
  Staffing(const Fleet& fleet, ShardId shard, const Placement& old, const Worker& owner)
      : fleet_(fleet), shard_(shard), old_(old), owner_(owner), next_{.epoch = old.epoch, .members = {owner.process}} {}

  std::optional<Placement> Run() && {
    KeepBackups();
    ChooseMerger();
    ReplaceBackups();
    AddBackups();
    AddStandIn();
    ChooseMembers();
    if (next_.members.size() < 2) return std::nullopt;
    return std::move(next_);
  }

 private:
  template <class Judge>
  const Worker* Find(Role role, Duty duty, Judge judge) const {
    return Pick(fleet_, {shard_, role, duty, owner_.id()}, judge);
  }

  const Worker& Of(const Process& process) const { return fleet_.Of(process.node); }
  bool Fits(const Worker& node) const { return node.available() && owner_.Reaches(node.id()); }

  // Holders

  static bool KeepsFiles(const Worker& node, Role role, Presence worst) {
    return node.role == role && node.presence <= worst && !node.draining;
  }

  void KeepBackups() {
    for (const Process& process : old_.backups) {
      const Worker& node = Of(process);
      if (KeepsFiles(node, Role::kBackup, Presence::kDown) && next_.backups.size() < fleet_.backup_copies() &&
          !OnMachine(next_.backups, node.process.machine)) {
        next_.backups.push_back(node.process);
      }
    }
  }

  bool ReachesABackup(const Worker& merger) const {
    return next_.backups.empty() ||
           std::ranges::any_of(next_.backups, [&](const Process& backup) { return merger.Reaches(backup.node); });
  }

  void ChooseMerger() {
    const Worker* cut_off = nullptr;
    for (const Process& process : old_.mergers) {
      const Worker& node = Of(process);
      if (!KeepsFiles(node, Role::kMerge, Presence::kAway)) continue;
      if (owner_.Reaches(node.id()) && ReachesABackup(node)) {
        next_.mergers = {node.process};
        return;
      }
      if (cut_off == nullptr) cut_off = &node;
    }
    const Worker* merger = Find(Role::kMerge, Duty::kMerger, [&](const Worker& node) {
      const int broken = (owner_.Reaches(node.id()) ? 0 : 4) + (ReachesABackup(node) ? 0 : 2);
      const bool better = cut_off == nullptr || broken == 0 || (broken < 4 && !owner_.Reaches(cut_off->id()));
      return Allow(node.available() && better, broken + (OnMachine(next_.backups, node.process.machine) ? 1 : 0));
    });
    if (merger == nullptr) merger = cut_off;
    if (merger != nullptr) next_.mergers = {merger->process};
  }

  bool Connected(const Worker& backup) const {
    return owner_.Reaches(backup.id()) && (next_.mergers.empty() || backup.Reaches(next_.mergers.front().node));
  }

  // Whether the node can sync the merger's new files on another machine, now or after a short absence.
  bool Seconds(const Worker& node) const {
    return node.presence <= Presence::kAway && !node.disk_full && Connected(node) &&
           !OnMachine(next_.mergers, node.process.machine);
  }

  bool HasSecondCopy() const {
    return std::ranges::any_of(next_.backups, [this](const Process& backup) { return Seconds(Of(backup)); });
  }

  // `replaced` may be null.
  const Worker* FindBackup(const Process* replaced) const {
    return Find(Role::kBackup, Duty::kBackup, [&](const Worker& node) {
      const MachineId machine = node.process.machine;
      const bool free = !OnMachine(next_.backups, machine) || (replaced != nullptr && replaced->machine == machine);
      // A shard's only backup is also its log's third member, which the owner's machine can't supply.
      const bool beside_owner = fleet_.backup_copies() == 1 && machine == owner_.process.machine;
      return Allow(free && node.available() && Connected(node),
                   (OnMachine(next_.mergers, machine) ? 2 : 0) + (beside_owner ? 1 : 0));
    });
  }

  void ReplaceBackups() {
    for (Process& backup : next_.backups) {
      const Worker& node = Of(backup);
      if (Connected(node) && (node.presence < Presence::kDown || HasSecondCopy())) continue;
      if (const Worker* other = FindBackup(&backup)) backup = other->process;
    }
  }

  void AddBackups() {
    while (next_.backups.size() < fleet_.backup_copies()) {
      const Worker* backup = FindBackup(nullptr);
      if (backup == nullptr) return;
      next_.backups.push_back(backup->process);
    }
  }

  void AddStandIn() {
    if (next_.mergers.empty() || HasSecondCopy()) return;
    const auto kept = std::ranges::find_if(old_.mergers, [this](const Process& process) {
      return KeepsFiles(Of(process), Role::kMerge, Presence::kAway) && Seconds(Of(process));
    });
    const Worker* stand_in =
        kept != old_.mergers.end()
            ? &Of(*kept)
            : Find(Role::kMerge, Duty::kMerger, [&](auto& node) { return Allow(node.available() && Seconds(node)); });
    if (stand_in != nullptr) next_.mergers.push_back(stand_in->process);
  }

  // Members

  bool HasRoomFor(const Worker& node) const {
    return std::ssize(next_.members) < kFullLog && node.role != Role::kMerge &&
           !OnMachine(next_.members, node.process.machine);
  }

  bool Enlist(const Worker* node) {
    if (node != nullptr) next_.members.push_back(node->process);
    return node != nullptr;
  }

  template <class Test>
  bool KeepMember(Test test) {
    const auto kept = std::ranges::find_if(old_.members, [&](const Process& process) {
      return Of(process).alive() && HasRoomFor(Of(process)) && test(Of(process));
    });
    return kept != old_.members.end() && Enlist(&Of(*kept));
  }

  template <class Test>
  bool AddMember(Role role, Test test) {
    if (std::ssize(next_.members) == kFullLog) return false;
    return Enlist(Find(role, Duty::kMember, [&](const Worker& node) {
      // A listed backup follows the log anyway, and another node should leave its machine free for it.
      const bool displaces = !next_.HasBackup(node.process) && DisplacesVoter(next_, node.process);
      const bool stranger = role == Role::kBackup && !next_.HasBackup(node.process);
      return Allow(HasRoomFor(node) && test(node), (stranger ? 2 : 0) + (displaces ? 1 : 0));
    }));
  }

  void ChooseMembers() {
    const auto sound = [this](const Worker& node) { return node.staying() && owner_.Reaches(node.id()); };
    const auto fits = [this](const Worker& node) { return Fits(node); };
    const auto listed = [this](const Worker& node) { return next_.HasBackup(node.process); };

    if (!KeepMember([&](const Worker& node) { return node.role == Role::kWrite && sound(node); })) {
      AddMember(Role::kWrite, [&](const Worker& node) { return Fits(node) && !node.shaky; });
    }
    if (!KeepMember([&](const Worker& node) { return listed(node) && sound(node); })) {
      AddMember(Role::kBackup, [&](const Worker& node) { return listed(node) && Fits(node) && !node.shaky; });
    }
    while (KeepMember(sound) || AddMember(Role::kBackup, [&](auto& node) { return listed(node) && Fits(node); }) ||
           AddMember(Role::kWrite, fits) || AddMember(Role::kBackup, fits)) {
    }
    if (next_.members.size() == 1) AddAnyMember();
    // One order for one set, so that it never looks like a change.
    std::ranges::sort(next_.members.begin() + 1, next_.members.end(), {},
                      [this](const Process& member) { return std::pair(Of(member).role, member.node); });
  }

  // A member that is leaving, full or cut off is better than no log.
  void AddAnyMember() {
    for (const bool must_reach : {true, false}) {
      const auto test = [&](const Worker& node) { return !must_reach || owner_.Reaches(node.id()); };
      if (KeepMember(test) || AddMember(Role::kWrite, test) || AddMember(Role::kBackup, test)) return;
    }
  }

  const Fleet& fleet_;
  ShardId shard_;
  const Placement& old_;
  const Worker& owner_;
  Placement next_;
};

}  // namespace

std::optional<Placement> Staff(const Fleet& fleet, ShardId shard, const Placement& old, const Worker& owner) {
  return Staffing(fleet, shard, old, owner).Run();
}

bool DisplacesVoter(const Placement& placement, const Process& member) {
  const auto can_vote = [&](const Process& backup) { return backup.machine != placement.owner().machine; };
  return std::ranges::any_of(placement.backups, can_vote) &&
         std::ranges::none_of(placement.backups, [&](const Process& backup) {
           return can_vote(backup) && backup.machine != member.machine;
         });
}

}  // namespace tercet::control
