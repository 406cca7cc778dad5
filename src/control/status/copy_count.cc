#include "control/status/copy_count.h"

#include <algorithm>

#include "cluster/copies.h"

namespace tercet::control {
namespace {

// What the holders themselves report must make up for an owner that does not follow their progress.
Holding ByTheirOwnWord(const StatusInput& status_input, const Holding& files, const Process& owner) {
  Holding checked{.trailing = files.trailing, .keepers = files.keepers};
  for (const Process& holder : files.whole) {
    const Node* node = status_input.roster.Find(holder.node);
    if (node == nullptr || !status_input.model.Of(holder.node).Reaches(owner.node)) continue;
    const std::optional<Instant> since = node->copy_pace.began();
    if (!since) {
      checked.whole.push_back(holder);
    } else if (status_input.now - *since <= kLongestTrail) {
      checked.trailing.push_back(holder);
    }
  }
  return checked;
}

// The newest is on two keepers, so one that trails may be counted for as long as none of them is missing.
Copies Count(const StatusInput& status_input, const Holding& holding, const std::vector<Process>& placed, bool fresh) {
  const auto present = [&](const Process& process) { return Present(status_input, process); };
  const bool all_present = std::ranges::all_of(holding.keepers, present);
  Copies copies{.newest_in_doubt = !all_present && !fresh};
  for (const Process& process : placed) {
    const bool has = Contains(holding.whole, process) || (all_present && Contains(holding.trailing, process));
    if (has && present(process)) copies.on.push_back(process);
  }
  return copies;
}

// A holder that has restarted answers reads before an epoch names its new process.
std::vector<Process> HoldersInReach(const StatusInput& status_input, const Placement& active) {
  const Worker& owner = status_input.model.Of(active.owner().node);
  std::vector<Process> holders = active.Holders();
  std::erase_if(holders, [&](const Process& each) {
    return !status_input.model.Of(each.node).alive() || !owner.Reaches(each.node);
  });
  return holders;
}

}  // namespace

bool Copies::OnTwoMachines() const { return !newest_in_doubt && SpanTwoMachines(on); }
bool Copies::InTwoZones() const { return !newest_in_doubt && SpanTwoZones(on); }

bool Present(const StatusInput& status_input, const Process& process) {
  const Worker& worker = status_input.model.Of(process.node);
  return worker.process == process && worker.presence == Presence::kUp && !worker.stalled && !worker.leaving &&
         !status_input.absentees.silent.contains(process.node);
}

CopyCount CountCopies(const StatusInput& status_input, ShardId id) {
  const Shard& shard = status_input.shards.all()[id];
  if (!shard.record.active) return {};
  const Placement& active = *shard.record.active;
  const Holdings& holdings = shard.holdings;
  const bool fresh = status_input.shards.Serves(id);
  const auto files = [&](const Holding& holding) { return Count(status_input, holding, active.Holders(), fresh); };
  Copies log = Count(status_input, holdings.log(), active.members, fresh);
  const auto lost = [&](const Process& member) { return status_input.absentees.without_log.contains(member.node); };
  log.newest_in_doubt |= std::erase_if(log.on, lost) > 0;
  return {.log = std::move(log),
          .files = holdings.overstates_files() ? files(ByTheirOwnWord(status_input, holdings.files(), active.owner()))
                                               : files(holdings.files())};
}

bool FilesOutOfReach(const StatusInput& status_input, ShardId id) {
  const Shard& shard = status_input.shards.all()[id];
  return shard.record.active && shard.holdings.has_files() &&
         HoldersInReach(status_input, *shard.record.active).empty();
}

bool FilesReadable(const StatusInput& status_input, ShardId id) {
  const Shard& shard = status_input.shards.all()[id];
  if (!shard.record.active || !shard.holdings.has_files()) return true;
  const Holding& files = shard.holdings.files();
  std::vector<Process> holders = HoldersInReach(status_input, *shard.record.active);
  std::erase_if(holders, [&](const Process& each) { return status_input.absentees.silent.contains(each.node); });
  // The newest is on two keepers, so one that trails can get it unless two are missing.
  const auto missing = [&](const Process& keeper) { return !Names(holders, keeper.node); };
  const bool newest_in_reach = std::ranges::count_if(files.keepers, missing) < 2;
  return std::ranges::any_of(holders, [&](const Process& holder) {
    return Names(files.whole, holder.node) || (newest_in_reach && Names(files.trailing, holder.node)) ||
           shard.holdings.PresumesFilesOn(holder.node);
  });
}

bool Commits(const StatusInput& status_input, ShardId id, bool on_full_disks) {
  if (!status_input.shards.Serves(id)) return false;
  const Shard& shard = status_input.shards.all()[id];
  const std::vector<Process>& members = shard.record.active->members;
  const auto votes = [&](size_t i) -> LogIndex {
    if (!status_input.model.Runs(members[i]) || status_input.absentees.silent.contains(members[i].node)) return 0;
    const Worker& worker = status_input.model.Of(members[i].node);
    const Node& node = *status_input.roster.Find(members[i].node);
    // Of a member other than the owner, a commit needs nothing but syncs.
    const bool syncs =
        i != 0 && node.report.load.vitals.log_syncs && node.record.address_fault.empty() && !shard.serving()->stalled;
    return (!worker.stalled || syncs) && (on_full_disks || !worker.disk_full) ? 1 : 0;
  };
  return votes(0) != 0 && HeldTwice(members, votes) != 0;
}

bool MembersOutOfReach(const StatusInput& status_input, ShardId id) {
  const std::optional<Placement>& active = status_input.shards.all()[id].record.active;
  if (!active) return false;
  const Worker& owner = status_input.model.Of(active->owner().node);
  const auto cut_off = [&](const Process& member) { return !owner.Reaches(member.node); };
  const auto votes = [&](size_t i) -> LogIndex {
    return status_input.model.Runs(active->members[i]) && !cut_off(active->members[i]) ? 1 : 0;
  };
  return std::ranges::any_of(active->members, cut_off) && HeldTwice(active->members, votes) == 0;
}

}  // namespace tercet::control
