#include "control/placement/staffing.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "cluster/copies.h"
#include "control/placement/absence.h"
#include "control/placement/pick.h"

namespace tercet::control {
namespace {

// What Crowding counts for two holders on one machine, against 1 for two in one zone.
constexpr int kOneMachine = 4;
constexpr int kLastResort = 1000;  // More than any crowding.

int Closeness(const Process& a, const Process& b) {
  return a.machine == b.machine ? kOneMachine : SameZone(a, b) ? 1 : 0;
}

// How far apart two copies must lie.
enum class Apart : uint8_t { kZones, kMachines };

bool Clashes(const std::vector<Process>& processes, const Process& process, Apart apart) {
  return apart == Apart::kZones ? InZoneOf(processes, process) : OnMachine(processes, process.machine);
}

class Staffing {
 public:
  Staffing(const ClusterModel& model, ShardId shard, const Placement& old, const Worker& owner)
      : model_(model), shard_(shard), old_(old), owner_(owner), next_{.epoch = old.epoch, .members = {owner.process}} {}

  std::optional<Placement> Run() && {
    ChooseHolders();
    anchor_ = FindAnchor();
    if (anchor_ != nullptr) ChooseHolders();
    ChooseMembers();
    if (next_.members.size() < 2) return std::nullopt;
    return std::move(next_);
  }

 private:
  template <class Judge>
  const Worker* Find(Role role, Duty duty, Judge judge) const {
    return Pick(model_, {shard_, role, duty, owner_.id()}, judge);
  }

  const Worker& Of(const Process& process) const { return model_.Of(process.node); }
  bool Fits(const Worker& node) const { return node.available() && owner_.Reaches(node.id()); }

  // Holders

  static bool KeepsFiles(const Worker& node, Role role, Presence worst) {
    return node.role == role && node.presence <= worst && !node.draining;
  }

  void ChooseHolders() {
    next_.mergers.clear();
    next_.backups.clear();
    KeepBackups();
    ChooseMerger();
    ReplaceBackups();
    AddBackups();
    if (anchor_ != nullptr && anchor_->role == Role::kBackup) AddSpareBackup(*anchor_);
    SecureSecondCopy();
  }

  bool Works(const Worker& node) const {
    return node.role != Role::kWrite && node.presence <= Presence::kAway && node.syncs() && owner_.Reaches(node.id());
  }

  bool HasWholeTree(const Process& holder) const {
    return Works(Of(holder)) && std::ranges::any_of(old_.Holders(), [&](const Process& listed) {
             return listed.node == holder.node && model_.IsWhole(shard_, listed);
           });
  }

  // The nodes that work and may have the shard's files, but have no lasting place. Those that had one come first.
  std::vector<const Worker*> LeftOut() const {
    std::vector<const Worker*> nodes;
    const auto add = [&](const Worker& node, bool eligible) {
      if (eligible && Works(node) && (node.draining || !Names(next_.Holders(), node.id()))) nodes.push_back(&node);
    };
    for (const Process& holder : old_.Holders()) add(Of(holder), true);
    for (const NodeId id : model_.unreleased(shard_)) add(model_.Of(id), model_.Of(id).presence == Presence::kUp);
    for (const NodeId id : model_.former_holders(shard_)) {
      add(model_.Of(id), model_.Of(id).presence == Presence::kUp && model_.Of(id).draining);
    }
    return nodes;
  }

  bool WasWhole(const Process& holder) const { return model_.WasWhole(shard_, holder.node); }

  // One that would take another's place needs the better claim, or the two would take turns.
  bool MayAnchor(const Worker& node) const {
    if (HasWholeTree(node.process)) return true;
    const bool merges = node.role == Role::kMerge;
    const auto reaches = [&node](const Process& backup) { return node.Reaches(backup.node); };
    const bool linked = merges ? std::ranges::all_of(next_.backups, reaches) : Connected(node);
    if (!linked && !(node.draining && Names(old_.Holders(), node.id()))) return false;
    const std::vector<Process>& places = merges ? next_.mergers : next_.backups;
    const auto rival = merges ? places.begin() : std::ranges::find(places, node.process.machine, &Process::machine);
    if (rival == places.end()) return true;
    return WasWhole(*rival) ? node.draining && WasWhole(node.process) : node.draining || WasWhole(node.process);
  }

  // Debt drains, and a new owner reads, only from a tree that is whole and follows the manifest. So until a holder that
  // stays has one, a node that was left out remains as the anchor, or returns. A backup is best, as it takes nobody's
  // place.
  const Worker* FindAnchor() const {
    const auto suffices = [this](const Process& holder) { return !Of(holder).draining && HasWholeTree(holder); };
    if (!model_.HasFiles(shard_) || std::ranges::any_of(next_.Holders(), suffices)) return nullptr;
    std::vector<const Worker*> nodes = LeftOut();
    std::erase_if(nodes, [this](const Worker* node) { return !MayAnchor(*node); });
    const auto best = std::ranges::max_element(nodes, {}, [&](const Worker* node) {
      return std::tuple(HasWholeTree(node->process), WasWhole(node->process), !model_.FellShort(shard_, node->process),
                        Names(old_.Holders(), node->id()), node->role == Role::kBackup);
    });
    return best == nodes.end() ? nullptr : *best;
  }

  // Beyond `backup_copies`, if need be. It comes last, so the next choice keeps it only if it is needed again.
  void AddSpareBackup(const Worker& node) {
    std::erase_if(next_.backups, [&node](const Process& other) { return other.machine == node.process.machine; });
    next_.backups.push_back(node.process);
  }

  bool Takes(const Worker& node, Duty duty) const {
    return node.available() && model_.Capacity(node, duty) > 0 && model_.HasSpaceNow(node, shard_);
  }

  // For a place that must be filled. A full disk is freed only by merging deletions, so one that was away with the
  // shard's files is better than none.
  bool TakesInNeed(const Worker& node) const {
    if (node.available()) return true;
    return node.presence == Presence::kUp && !node.draining && !node.leaving && !node.stalled &&
           (model_.OnceHeld(shard_, node.id()) || std::ranges::binary_search(node.files_left, shard_));
  }

  bool WaitsFor(const Worker& backup) const { return CanWaitFor(model_, shard_, old_, backup.id()); }

  void KeepBackups() {
    for (const Process& process : old_.backups) {
      const Worker& node = Of(process);
      if (node.awaited() && !(model_.HasFiles(shard_) && WaitsFor(node))) continue;
      if (KeepsFiles(node, Role::kBackup, Presence::kAwaited) && next_.backups.size() < model_.backup_copies() &&
          !OnMachine(next_.backups, node.process.machine)) {
        next_.backups.push_back(node.process);
      }
    }
  }

  bool ReachesABackup(const Worker& merger) const {
    return next_.backups.empty() ||
           std::ranges::any_of(next_.backups, [&](const Process& backup) { return merger.Reaches(backup.node); });
  }

  // What is wrong with a merger, the worst weighing most.
  int Defects(const Worker& merger) const {
    return (merger.stalled ? 4 : 0) + (owner_.Reaches(merger.id()) ? 0 : 2) + (ReachesABackup(merger) ? 0 : 1);
  }

  void ChooseMerger() {
    const Worker* kept = nullptr;
    for (const Process& process : old_.mergers) {
      const Worker& node = Of(process);
      if (!KeepsFiles(node, Role::kMerge, Presence::kAway)) continue;
      if (kept == nullptr || Defects(node) < Defects(*kept)) kept = &node;
    }
    // The balance would leave a few shards with their substitutes, which would then have to copy them.
    const Worker* back = AwaitedMerger(model_, shard_);
    if (back != nullptr && back->sound() && Takes(*back, Duty::kMerger) && Defects(*back) == 0) kept = back;
    const bool anchors = anchor_ != nullptr && anchor_->role == Role::kMerge;
    if (anchors && (kept == nullptr || Defects(*anchor_) <= Defects(*kept))) kept = anchor_;
    if (kept == nullptr || Defects(*kept) > 0) {
      const Worker* other = Find(Role::kMerge, Duty::kMerger, [&](const Worker& node) {
        const int crowding = std::min(Crowding(next_, {}, node.process), kOneMachine);
        return Allow(node.available() && (kept == nullptr || Defects(node) < Defects(*kept)),
                     (2 * Defects(node) + (Takes(node, Duty::kMerger) ? 0 : 1)) * (kOneMachine + 1) + crowding);
      });
      if (other != nullptr) kept = other;
    }
    if (kept == nullptr)
      kept = Find(Role::kMerge, Duty::kMerger, [this](const Worker& node) { return Allow(TakesInNeed(node)); });
    if (kept != nullptr) next_.mergers = {kept->process};
  }

  bool Connected(const Worker& backup) const {
    return owner_.Reaches(backup.id()) && (next_.mergers.empty() || backup.Reaches(next_.mergers.front().node));
  }

  // Whether the node can sync the merger's new files far enough from it, now or after a short absence.
  bool Seconds(const Worker& node, Apart apart) const {
    return node.presence <= Presence::kAway && node.syncs() && Connected(node) &&
           !Clashes(next_.mergers, node.process, apart);
  }

  bool HasSecondCopy(Apart apart = Apart::kZones) const {
    return std::ranges::any_of(next_.backups, [&](const Process& backup) { return Seconds(Of(backup), apart); });
  }

  // `replaced` may be blank.
  const Worker* FindBackup(const Process& replaced) const {
    const bool needed = !HasSecondCopy(Apart::kMachines);
    return Find(Role::kBackup, Duty::kBackup, [&](const Worker& node) {
      const Process& process = node.process;
      const bool free =
          !OnMachine(next_.backups, process.machine) || (replaced != Process{} && replaced.machine == process.machine);
      if (!free || !(needed ? TakesInNeed(node) : Takes(node, Duty::kBackup)) || !Connected(node)) return Penalty();
      // A shard's only backup is also its log's third member, which the owner's zone can't supply.
      const int beside_owner = model_.backup_copies() == 1 ? Closeness(process, owner_.process) : 0;
      return Penalty((kOneMachine + 1) * Crowding(next_, replaced, process) + beside_owner +
                     (node.disk_full ? kLastResort : 0));
    });
  }

  void ReplaceBackups() {
    for (Process& backup : next_.backups) {
      const Worker& node = Of(backup);
      const bool stays = node.presence >= Presence::kDown ? WaitsFor(node) : !node.stalled || HasSecondCopy();
      if (Connected(node) && stays) continue;
      if (const Worker* other = FindBackup(backup)) backup = other->process;
    }
  }

  void AddBackups() {
    while (next_.backups.size() < model_.backup_copies()) {
      const Worker* backup = FindBackup({});
      if (backup == nullptr) return;
      next_.backups.push_back(backup->process);
    }
  }

  // Returns whether a backup, or a merge node that it adds, takes the second copy of new files.
  bool FindSecondCopy(Apart apart) {
    if (HasSecondCopy(apart)) return true;
    const auto kept = std::ranges::find_if(old_.mergers, [&](const Process& process) {
      return KeepsFiles(Of(process), Role::kMerge, Presence::kAway) && Seconds(Of(process), apart);
    });
    const Worker* stand_in =
        kept != old_.mergers.end() ? &Of(*kept) : Find(Role::kMerge, Duty::kMerger, [&](auto& node) {
          return Allow(node.available() && Seconds(node, apart));
        });
    if (stand_in != nullptr) next_.mergers.push_back(stand_in->process);
    return stand_in != nullptr;
  }

  // Gives a backup's place to one in another zone than the merger's. One that keeps the shard's last copy there returns
  // however little room it has, as it would have stayed but for its absence. Returns whether it could.
  bool BringInDistantBackup() {
    const auto placed = [this](const Worker& node) { return node.shards(Duty::kBackup).contains(shard_); };
    const Worker* distant = Find(Role::kBackup, Duty::kBackup, [&](const Worker& node) {
      const bool welcome = placed(node) || model_.HasSpace(node);
      const bool returns = model_.least_zones() > 1 && Contains(model_.unreleased(shard_), node.id());
      const bool allowed = node.available() && Seconds(node, Apart::kZones) &&
                           !OnMachine(next_.backups, node.process.machine) &&
                           (welcome || returns || InstallsNeedAnotherZone());
      return Allow(allowed, placed(node) ? 0 : welcome ? 1 : 2);
    });
    if (distant == nullptr || next_.backups.empty()) return false;
    const auto anchors = [this](const Process& backup) { return &Of(backup) == anchor_; };
    const auto spare = std::ranges::min_element(next_.backups, {}, [&](const Process& backup) {
      return std::tuple(anchors(backup), Works(Of(backup)), HasWholeTree(backup), placed(Of(backup)));
    });
    if (!anchors(*spare)) next_.backups.erase(spare);
    next_.backups.insert(next_.backups.begin(), distant->process);
    return true;
  }

  // An owner releases a former holder once the listed ones are whole. So the last that works in a second zone stays
  // listed, or returns, however long it has been draining. Returns whether there is one.
  bool KeepDrainingHolder() {
    if (model_.least_zones() < 2) return false;
    const std::vector<Process>& near = next_.mergers.empty() ? next_.backups : next_.mergers;
    for (const Worker* node : LeftOut()) {
      if (!node->draining || !Connected(*node) || InZoneOf(near, node->process)) continue;
      if (node->role == Role::kMerge && next_.mergers.empty()) continue;
      node->role == Role::kMerge ? next_.mergers.push_back(node->process) : AddSpareBackup(*node);
      return true;
    }
    return false;
  }

  bool InstallsNeedAnotherZone() const { return model_.NeedsZoneBesides(next_.mergers.front(), Duty::kBackup); }

  // Keeps a holder of another zone listed though it can't sync, so that no file is installed in one zone alone. A
  // backup is best, since a merge node takes the place of the stand-in. Returns whether there is one.
  bool KeepDistantHolder() {
    if (SpanTwoZones(next_.Holders())) return true;
    std::vector<Process> holders = old_.Holders();
    if (next_.mergers.size() > 1) std::ranges::reverse(holders);
    for (const Process& process : holders) {
      const Worker& node = Of(process);
      if (node.draining || node.role == Role::kWrite || InZoneOf(next_.Holders(), node.process)) continue;
      if (node.role == Role::kMerge) next_.mergers.resize(1);
      (node.role == Role::kMerge ? next_.mergers : next_.backups).push_back(node.process);
      return true;
    }
    return false;
  }

  // Deleting can free a full holder only while it follows the manifest, and nothing else may take its last copy. So the
  // last one of a second zone stays listed, or returns, and hand-offs wait for it. Returns whether there is one.
  bool KeepFullHolder() {
    if (model_.least_zones() < 2) return false;
    std::vector<NodeId> nodes;
    for (const Process& holder : old_.Holders()) nodes.push_back(holder.node);
    for (const Process& holder : model_.placement(shard_).value_or(old_).Holders()) nodes.push_back(holder.node);
    std::ranges::copy(model_.unreleased(shard_), std::back_inserter(nodes));
    const auto full = std::ranges::find_if(nodes, [this](NodeId id) {
      const Worker& node = model_.Of(id);
      return node.presence <= Presence::kAway && node.disk_full && !node.stalled && !node.draining &&
             node.role != Role::kWrite && Connected(node) && !InZoneOf(next_.mergers, node.process);
    });
    if (full == nodes.end()) return false;
    const Worker& node = model_.Of(*full);
    if (node.role == Role::kMerge) {
      next_.mergers = {next_.mergers.front(), node.process};
    } else if (!next_.HasBackup(node.process)) {
      AddSpareBackup(node);
    }
    return true;
  }

  void SecureSecondCopy() {
    if (next_.mergers.empty()) {
      if (!SpanTwoZones(next_.backups)) KeepDrainingHolder();
      return;
    }
    if (HasSecondCopy()) return;
    if (model_.zone_count() > 1 && (FindSecondCopy(Apart::kZones) || BringInDistantBackup() || KeepDrainingHolder()))
      return;
    const bool on_two_machines = FindSecondCopy(Apart::kMachines);
    if ((InstallsNeedAnotherZone() && KeepDistantHolder()) || !on_two_machines || KeepFullHolder()) return;
    // No holder in another zone can sync, and while one is listed every install waits for it.
    std::erase_if(next_.backups, [this](const Process& backup) { return !SameZone(backup, next_.mergers.front()); });
  }

  // Members

  bool HasRoomFor(const Worker& node) const {
    return std::ssize(next_.members) < kFullLog && node.role != Role::kMerge &&
           !Clashes(next_.members, node.process, apart_);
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

  // An owner that loses its one standby must copy all its logs again at once. It would copy them twice if the new one
  // took the zone of the voting backup, so that the vote passed to another.
  bool ProlongsRepair(const Process& standby) const {
    const auto lost = [this](const Process& member) { return !Of(member).alive(); };
    const auto ousted = [&](const Process& member) {
      return SameZone(member, standby) && next_.HasBackup(member) && Of(member).staying();
    };
    return model_.one_standby() && std::ranges::any_of(old_.members, lost) && std::ranges::any_of(old_.members, ousted);
  }

  template <class Test>
  bool AddMember(Role role, Test test) {
    if (std::ssize(next_.members) == kFullLog) return false;
    if (apart_ == Apart::kZones && next_.members.size() >= model_.zone_count()) return false;
    return Enlist(Find(role, Duty::kMember, [&](const Worker& node) {
      if (!HasRoomFor(node) || !test(node)) return Penalty();
      // A listed backup follows the log anyway, and another node should leave its zone free for it.
      const bool displaces = !next_.HasBackup(node.process) && DisplacesVoter(next_, node.process);
      const bool stranger = role == Role::kBackup && !next_.HasBackup(node.process);
      const bool moves_vote = role == Role::kWrite && ProlongsRepair(node.process);
      return Penalty((stranger ? 4 : 0) + (displaces ? 2 : 0) + (moves_vote ? 1 : 0));
    }));
  }

  bool Enlisted(Role role) const {
    return std::any_of(next_.members.begin() + 1, next_.members.end(),
                       [&](const Process& member) { return Of(member).role == role; });
  }

  // Fills the places that it can with nodes that pass `test`: a standby, a listed backup, and then whoever is left.
  template <class Test>
  void FillMembers(Test test) {
    const auto sound = [&](const Worker& node) { return node.staying() && owner_.Reaches(node.id()) && test(node); };
    const auto fits = [&](const Worker& node) { return Fits(node) && test(node); };
    const auto listed = [this](const Worker& node) { return next_.HasBackup(node.process); };
    const auto seat_standby = [&](const auto& suits) {
      if (Enlisted(Role::kWrite)) return;
      if (KeepMember([&](const Worker& node) { return node.role == Role::kWrite && sound(node) && suits(node); }))
        return;
      AddMember(Role::kWrite, [&](const Worker& node) { return fits(node) && !node.shaky && suits(node); });
    };

    // A standby that took the zone of the voting backup would need a second one beside it.
    if (model_.one_standby() && apart_ == Apart::kZones)
      seat_standby([this](const Worker& node) { return !DisplacesVoter(next_, node.process); });
    seat_standby([](const Worker&) { return true; });
    if (!Enlisted(Role::kBackup) && !KeepMember([&](const Worker& node) { return listed(node) && sound(node); })) {
      AddMember(Role::kBackup, [&](const Worker& node) { return listed(node) && fits(node) && !node.shaky; });
    }
    while (KeepMember(sound) || AddMember(Role::kBackup, [&](auto& node) { return listed(node) && fits(node); }) ||
           AddMember(Role::kWrite, fits) || AddMember(Role::kBackup, fits)) {
    }
  }

  // A further zone counts for more than speed, since a commit waits only for the faster of two members.
  void ChooseMembers() {
    for (const Apart apart : {Apart::kZones, Apart::kMachines}) {
      apart_ = apart;
      FillMembers([](const Worker& node) { return node.quick(); });
      FillMembers([](const Worker&) { return true; });
      if (apart == Apart::kZones && next_.members.size() == 1 && model_.least_zones() > 1) {
        // A draining member stays until another of a second zone can take its place.
        KeepMember([this](const Worker& node) { return node.draining && node.syncs() && owner_.Reaches(node.id()); });
      }
      if (next_.members.size() > 1) continue;
      if (apart == Apart::kZones && !model_.NeedsZoneBesides(owner_.process, Duty::kMember)) continue;
      AddAnyMember();
      if (next_.members.size() == 1) return;
    }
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

  const ClusterModel& model_;
  ShardId shard_;
  const Placement& old_;
  const Worker& owner_;
  Placement next_;
  const Worker* anchor_ = nullptr;
  Apart apart_ = Apart::kZones;  // For the members that are being chosen.
};

}  // namespace

std::optional<Placement> Staff(const ClusterModel& model, ShardId shard, const Placement& old, const Worker& owner) {
  return Staffing(model, shard, old, owner).Run();
}

bool DisplacesVoter(const Placement& placement, const Process& owner, const Process& member) {
  const auto can_vote = [&](const Process& backup) { return !SameZone(backup, owner); };
  return std::ranges::any_of(placement.backups, can_vote) &&
         std::ranges::none_of(placement.backups,
                              [&](const Process& backup) { return can_vote(backup) && !SameZone(backup, member); });
}

int Crowding(const Placement& placement, const Process& replaced, const Process& holder) {
  int crowding = placement.mergers.empty() ? 0 : Closeness(placement.mergers.front(), holder);
  for (const Process& backup : placement.backups) crowding += backup == replaced ? 0 : Closeness(backup, holder);
  return crowding;
}

}  // namespace tercet::control
