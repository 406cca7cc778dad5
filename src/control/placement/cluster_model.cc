#include "control/placement/cluster_model.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/check.h"
#include "cluster/copies.h"

namespace tercet::control {
namespace {

constexpr size_t kFormerHoldersKept = 4;
// Times an even share of the files. Merging and serving cost the same on any disk, so while there is this much room,
// shares stay even.
constexpr double kAmple = 8;
// Of a node's room. The rest is for merges, and for shards that are larger than the mean.
constexpr double kMostFill = 0.8;

Duty FileDutyOf(Role role) { return role == Role::kMerge ? Duty::kMerger : Duty::kBackup; }

uint32_t CountOf(const Worker::Tally& counts, NodeId node) {
  const auto found = counts.find(node);
  return found == counts.end() ? 0 : found->second;
}

}  // namespace

uint32_t Worker::TiesTo(NodeId other, Duty duty) const { return CountOf(ties(duty), other); }
uint32_t Worker::BackedBy(NodeId standby) const { return CountOf(standbys, standby); }

ClusterModel::ClusterModel(const ClusterModel& other)
    : backup_copies_(other.backup_copies_),
      least_zones_(other.least_zones_),
      version_(other.version_),
      shard_bytes_(other.shard_bytes_),
      may_gather_standbys_(other.may_gather_standbys_),
      shards_(other.shards_),
      kept_(other.kept_) {
  for (const auto& [id, original] : other.workers_) {
    const Worker& worker = workers_[id] = original;
    List(worker, true);
    if (worker.alive()) Enter(worker);
  }
}

bool ClusterModel::SetCondition(const Condition& condition) {
  Worker& worker = workers_[condition.process.node];
  if (static_cast<const Condition&>(worker) == condition) return false;
  if (worker.alive()) Leave(worker);
  List(worker, false);
  static_cast<Condition&>(worker) = condition;
  List(worker, true);
  if (worker.alive()) Enter(worker);
  ++version_;
  return true;
}

void ClusterModel::List(const Worker& worker, bool add) {
  const Process& process = worker.process;
  if (process.zone == ZoneId{} || worker.draining) return;
  const auto list = [&](Listed& listed) {
    auto& machines = listed[process.zone];
    if ((add ? ++machines[process.machine] : --machines[process.machine]) == 0) machines.erase(process.machine);
    if (machines.empty()) listed.erase(process.zone);
  };
  if (worker.role != Role::kMerge) list(listed_members_);
  if (worker.role != Role::kWrite) list(listed_holders_);
}

bool ClusterModel::NeedsZoneBesides(const Process& process, Duty duty) const {
  if (least_zones_ < 2) return false;
  std::optional<MachineId> first;
  for (const auto& [zone, machines] : HoldsFiles(duty) ? listed_holders_ : listed_members_) {
    if (zone == process.zone) continue;
    for (const auto& [machine, nodes] : machines) {
      if (machine == process.machine) continue;
      first = first.value_or(machine);
      if (first != machine) return true;
    }
  }
  return false;
}

void ClusterModel::Enter(const Worker& worker) {
  auto& alive = alive_[static_cast<size_t>(worker.role)];
  alive.insert(std::ranges::lower_bound(alive, worker.id(), {}, &Worker::id), &worker);
  ++zones_[ZoneKey(worker.process)];
}

void ClusterModel::Leave(const Worker& worker) {
  std::erase(alive_[static_cast<size_t>(worker.role)], &worker);
  const uint64_t zone = ZoneKey(worker.process);
  if (--zones_.at(zone) == 0) zones_.erase(zone);
}

void ClusterModel::NoteShardBytes(uint64_t bytes, bool lasting) {
  if (!lasting && bytes <= shard_bytes_ + shard_bytes_ / 10 && bytes >= shard_bytes_ * 2 / 3) return;
  const auto cramped = [this] {
    return std::ranges::any_of(std::array{Role::kMerge, Role::kBackup}, [this](Role role) {
      return std::ranges::any_of(Alive(role), [ample = AmpleRoom(role)](const Worker* node) {
        return node->room_bytes != 0 && static_cast<double>(node->room_bytes) < ample;
      });
    });
  };
  const bool mattered = cramped();
  shard_bytes_ = bytes;
  if (mattered || cramped()) ++version_;
}

void ClusterModel::NoteBytesOf(ShardId shard, uint64_t bytes) {
  Shard& state = shards_[shard];
  if (bytes == state.bytes) return;
  const std::vector<Process> holders = state.placement ? state.placement->Holders() : std::vector<Process>();
  const auto spared = [&] {
    return std::ranges::count_if(holders, [this](const Process& holder) { return FullInPassing(Of(holder.node)); });
  };
  const auto before = spared();
  state.bytes = bytes;
  if (spared() < before) ++version_;
}

bool ClusterModel::NoteFiles(ShardId shard, Files files) {
  Shard& state = shards_[shard];
  std::erase_if(state.kept_while_away, [&files](NodeId node) { return !Contains(files.unreleased, node); });
  for (const NodeId node : files.unreleased) {
    if (!Of(node).alive() && !OnceHeld(shard, node) && !KeptWhileAway(shard, node))
      state.kept_while_away.push_back(node);
  }
  if (state.files == files) return false;
  std::erase_if(state.once_whole,
                [&files](NodeId node) { return !Names(files.holders, node) && !Contains(files.unreleased, node); });
  for (const Process& holder : files.whole.value_or(std::vector<Process>())) {
    if (!WasWhole(shard, holder.node)) state.once_whole.push_back(holder.node);
  }
  // A new leader never saw who was, but somebody must have been.
  if (files.roll_called && state.once_whole.empty()) state.once_whole = files.unreleased;
  NoteKeepers(shard, files);
  state.files = std::move(files);
  std::erase_if(state.tried, [&](const Process& holder) {
    return !WasWhole(shard, holder.node) || IsWhole(shard, holder) || !Runs(holder);
  });
  for (const Process& holder : state.files.holders) {
    if (WasWhole(shard, holder.node) && Lacks(shard, holder) && Runs(holder) && !Contains(state.tried, holder))
      state.tried.push_back(holder);
  }
  const auto drains = [this](NodeId node) { return Of(node).draining; };
  if (!state.files.unreleased.empty() || std::ranges::any_of(state.former_holders, drains)) return true;
  const auto may_go = [&](NodeId node) { return drains(node) || !Of(node).alive(); };
  return state.placement && (state.placement->backups.size() > backup_copies_ ||
                             std::ranges::any_of(state.placement->Holders(), may_go, &Process::node));
}

void ClusterModel::NoteKeepers(ShardId shard, const Files& next) {
  const auto keepers = [](const Files& files) {
    std::vector<NodeId> nodes = files.unreleased;
    for (const Process& holder : files.holders) nodes.push_back(holder.node);
    return nodes;
  };
  const std::vector<NodeId> staying = keepers(next);
  for (const NodeId node : staying) kept_[node].insert(shard);
  for (const NodeId node : keepers(shards_[shard].files)) {
    if (Contains(staying, node)) continue;
    const bool had_space = HasSpaceBesideFormerShards(Of(node));
    kept_[node].erase(shard);
    if (kept_[node].empty()) kept_.erase(node);
    if (!had_space && HasSpaceBesideFormerShards(Of(node))) ++version_;
  }
}

void ClusterModel::NoteEmptyDisk(NodeId node) {
  for (Shard& shard : shards_) {
    std::erase(shard.once_whole, node);
    std::erase(shard.kept_while_away, node);
  }
}

bool ClusterModel::IsWhole(ShardId shard, const Process& holder) const {
  const auto& whole = shards_[shard].files.whole;
  return !whole || Contains(*whole, holder);
}

bool ClusterModel::Lacks(ShardId shard, const Process& holder) const {
  const Files& files = shards_[shard].files;
  return files.roll_called && Contains(files.holders, holder) && !IsWhole(shard, holder);
}

void ClusterModel::Forget(NodeId node) {
  SetCondition({.process = {.node = node}});
  if (std::ranges::all_of(Of(node).duties, [](const auto& shards) { return shards.empty(); })) workers_.erase(node);
}

void ClusterModel::Assign(ShardId shard, const Placement& placement) {
  TERCET_CHECK(placement.WellFormed());
  Shard& state = shards_[shard];
  if (state.placement) {
    if (state.placement->owner().node != placement.owner().node) {
      NoteArrived(shard);
      state.arriving = true;
      ++workers_[placement.owner().node].arriving;
    }
    Count(shard, *state.placement, false);
    std::vector<NodeId>& former = state.former_holders;
    // One that is sound, or up and full, has only been relieved, and soon deletes the files.
    for (const Process& holder : state.placement->Holders()) {
      const Worker& node = Of(holder.node);
      if (!node.sound() && !(node.alive() && node.disk_full)) former.push_back(holder.node);
    }
    std::erase_if(former, [holders = placement.Holders()](NodeId node) { return Names(holders, node); });
    if (former.size() > kFormerHoldersKept) former.erase(former.begin(), former.end() - kFormerHoldersKept);
  }
  Count(shard, placement, true);
  state.placement = placement;
}

void ClusterModel::NoteArrived(ShardId shard) {
  Shard& state = shards_[shard];
  if (std::exchange(state.arriving, false)) --workers_[state.placement->owner().node].arriving;
}

void ClusterModel::Count(ShardId shard, const Placement& placement, bool add) {
  const auto tally = [add](Worker::Tally& counts, NodeId node) {
    TERCET_CHECK(add || counts.contains(node));
    if ((add ? ++counts[node] : --counts[node]) == 0) counts.erase(node);
  };
  const auto tie = [&](const Process& one, const Process& other, Worker::Tally Worker::*ties = &Worker::file_ties) {
    tally(workers_[one.node].*ties, other.node);
    tally(workers_[other.node].*ties, one.node);
  };
  const auto list = [&](const Process& process, Duty duty) {
    std::set<ShardId>& shards = workers_[process.node].duties[static_cast<size_t>(duty)];
    const bool changed = add ? shards.insert(shard).second : shards.erase(shard) == 1;
    TERCET_CHECK(changed);
  };
  const Process& owner = placement.owner();
  list(owner, Duty::kOwner);
  for (const Process& member : std::span(placement.members).subspan(1)) {
    list(member, Duty::kMember);
    if (placement.HasBackup(member)) continue;
    tie(owner, member, &Worker::log_ties);
    tally(workers_[owner.node].standbys, member.node);
  }
  for (const Process& merger : placement.mergers) {
    list(merger, Duty::kMerger);
    tie(owner, merger);
    for (const Process& backup : placement.backups) tie(merger, backup);
  }
  for (const Process& backup : placement.backups) {
    list(backup, Duty::kBackup);
    tie(owner, backup);
    for (const Process& other : placement.backups) {
      if (other != backup) tally(workers_[backup.node].fellows, other.node);
    }
  }
}

const Worker& ClusterModel::Of(NodeId node) const {
  static const Worker kUnknown;
  const auto found = workers_.find(node);
  return found == workers_.end() ? kUnknown : found->second;
}

bool ClusterModel::Runs(const Process& process) const {
  const Worker& worker = Of(process.node);
  return worker.alive() && worker.process == process;
}

bool ClusterModel::MayPropose(const Placement& placement) const {
  const auto is = [this](Role role) {
    return [this, role](const Process& process) { return Of(process.node).role == role; };
  };
  return placement.WellFormed() && is(Role::kWrite)(placement.owner()) &&
         std::ranges::all_of(placement.members, [this](const Process& member) { return Runs(member); }) &&
         std::ranges::none_of(placement.members, is(Role::kMerge)) &&
         std::ranges::all_of(placement.mergers, is(Role::kMerge)) &&
         std::ranges::all_of(placement.backups, is(Role::kBackup));
}

std::vector<Process> ClusterModel::AliveBut(Role role) const {
  std::vector<Process> processes;
  for (const Role other : {Role::kWrite, Role::kMerge, Role::kBackup}) {
    if (other == role) continue;
    for (const Worker* node : Alive(other)) processes.push_back(node->process);
  }
  return processes;
}

size_t ClusterModel::Quota(Role role, Duty duty) const {
  const size_t nodes = std::max<size_t>(Alive(role).size(), 1);
  const size_t places = shards_.size() * (duty == Duty::kBackup ? backup_copies_ : 1);
  return (places + nodes - 1) / nodes;
}

bool ClusterModel::Overlaps(const Worker& node, const std::vector<Process>& backups, NodeId replaced) const {
  const size_t in_common = Quota(Role::kBackup, Duty::kBackup) * (backup_copies_ - 1);
  return std::ranges::any_of(backups, [&](const Process& other) {
    return CountOf(node.fellows, other.node) * kSpread >= in_common && other.node != replaced &&
           Of(other.node).staying();
  });
}

double ClusterModel::AmpleRoom(Role role) const {
  return kAmple * static_cast<double>(Quota(role, FileDutyOf(role)) * shard_bytes_);
}

double ClusterModel::Capacity(const Worker& node, Duty duty) const {
  if (!node.syncs()) return 0;
  if (!HoldsFiles(duty)) return node.capacity;
  const auto room = static_cast<double>(std::max(node.room_bytes, node.usual_room_bytes));
  const double ample = AmpleRoom(node.role);
  return node.file_capacity * (node.room_bytes != 0 && room < ample ? room / ample : 1);
}

bool ClusterModel::HasSpace(const Worker& node) const { return HasSpaceBeside(node, 0); }

bool ClusterModel::HasSpaceNow(const Worker& node, ShardId shard) const {
  return MayHaveFiles(shard, node.id()) ? HasSpace(node) : HasSpaceBesideFormerShards(node);
}

bool ClusterModel::HasSpaceBesideFormerShards(const Worker& node) const {
  const auto kept = kept_.find(node.id());
  if (kept == kept_.end()) return HasSpace(node);
  if (HasSpaceBeside(node, kept->second.size())) return true;  // Spares the count.
  const auto has_left = [&given = node.shards(FileDutyOf(node.role))](ShardId id) { return !given.contains(id); };
  return HasSpaceBeside(node, std::ranges::count_if(kept->second, has_left));
}

bool ClusterModel::Overloaded(const Worker& node) const {
  uint64_t bytes = 0;
  for (const ShardId shard : node.shards(FileDutyOf(node.role))) bytes += shards_[shard].bytes;
  return node.room_bytes != 0 && bytes >= node.room_bytes;
}

bool ClusterModel::HasSpaceBeside(const Worker& node, size_t other_shards) const {
  const uint64_t bytes = (node.shards(FileDutyOf(node.role)).size() + other_shards + 1) * shard_bytes_;
  return node.room_bytes == 0 || static_cast<double>(bytes) <= kMostFill * static_cast<double>(node.room_bytes);
}

size_t ClusterModel::RoomInShards(const Worker& node) const {
  if (node.room_bytes == 0 || shard_bytes_ == 0) return shards_.size();
  const auto room = static_cast<uint64_t>(kMostFill * static_cast<double>(node.room_bytes));
  return std::min<size_t>(room / shard_bytes_, shards_.size());
}

bool CanCommit(const ClusterModel& model, const Placement& placement, bool on_full_disks) {
  const auto votes = [&](size_t i) -> LogIndex {
    if (!model.Runs(placement.members[i])) return 0;
    const Worker& node = model.Of(placement.members[i].node);
    return (on_full_disks ? !node.stalled : node.syncs()) ? 1 : 0;
  };
  return votes(0) != 0 && HeldTwice(placement.members, votes) != 0;
}

uint64_t ZoneKey(const Process& process) {
  return process.zone != ZoneId{} ? static_cast<uint64_t>(process.zone) : ~static_cast<uint64_t>(process.machine);
}

bool InZoneOf(const std::vector<Process>& processes, const Process& process) {
  return std::ranges::any_of(processes, [&process](const Process& other) { return SameZone(other, process); });
}

size_t CountZones(const std::vector<Process>& processes) {
  size_t zones = 0;
  for (auto it = processes.begin(); it != processes.end(); ++it) {
    zones += std::none_of(processes.begin(), it, [&it](const Process& other) { return SameZone(other, *it); }) ? 1 : 0;
  }
  return zones;
}

bool AtMercyOfOneZone(const Placement& placement, const std::vector<Process>& holders) {
  std::vector<Process> parties = placement.members;
  if (const Process* witness = placement.witness()) parties.push_back(*witness);
  const bool named =
      std::ranges::any_of(Everyone(placement), [](const Process& process) { return process.zone != ZoneId{}; });
  return named && (CountZones(parties) < size_t{kFullLog} || CountZones(holders) < 2);
}

bool OnMachine(const std::vector<Process>& processes, MachineId machine) {
  return std::ranges::find(processes, machine, &Process::machine) != processes.end();
}

std::vector<Process> Everyone(const Placement& placement) {
  std::vector<Process> everyone = placement.Holders();
  everyone.insert(everyone.begin(), placement.members.begin(), placement.members.end());
  return everyone;
}

}  // namespace tercet::control
