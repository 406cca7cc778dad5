#include "control/view/shard_tally.h"

#include <algorithm>
#include <set>

namespace tercet::control {
namespace {

class Tallier {
 public:
  explicit Tallier(const Outlook& outlook) : outlook_(outlook), fleet_(outlook.fleet) {
    std::set<MachineId> machines;
    for (const Worker* backup : fleet_.Alive(Role::kBackup)) {
      if (!backup->draining && !backup->stalled) machines.insert(backup->process.machine);
    }
    backups_possible_ = std::min(machines.size(), fleet_.backup_copies());
  }

  ShardTally Run() && {
    for (ShardId id = 0; id < outlook_.shards.all().size(); ++id) {
      const Shard& shard = outlook_.shards.all()[id];
      if (outlook_.shards.ReadinessOf(id) == Readiness::kChanging) ++tally_.moving;
      if (outlook_.shards.Serves(id)) CountServing(shard);
    }
    return std::move(tally_);
  }

 private:
  void CountServing(const Shard& shard) {
    const Placement& placement = *shard.record.active;
    const ShardReport& report = *shard.serving();
    const auto runs = [this](const Process& process) {
      return fleet_.Runs(process) && !fleet_.Of(process.node).stalled;
    };
    if (const Worker& owner = fleet_.Of(placement.owner().node); owner.stalled || owner.disk_full) return;
    if (!std::ranges::any_of(placement.members.begin() + 1, placement.members.end(), runs)) return;
    ++tally_.serving;
    if (report.replaying) ++tally_.catching_up[placement.owner().node];

    bool live_holders_whole = true;
    std::set<MachineId> whole_machines;
    const std::vector<Process> holders = placement.Holders();
    for (const Process& holder : holders) {
      if (!runs(holder)) continue;
      const bool whole = report.files_copied || Contains(report.whole_holders, holder.node);
      live_holders_whole = live_holders_whole && whole;
      if (Contains(shard.whole, holder)) {
        whole_machines.insert(holder.machine);
      } else {
        ++tally_.catching_up[holder.node];
      }
    }
    if (whole_machines.size() < 2) ++tally_.single_copy;
    if (ZoneExposed(shard)) ++tally_.zone_exposed;

    // A dead holder that is kept listed counts against the shard only if a live node could take its place.
    const bool files = std::ranges::all_of(holders, runs) ? report.files_copied : live_holders_whole;
    const bool enough =
        static_cast<size_t>(std::ranges::count_if(placement.backups, runs)) >= backups_possible_ &&
        (fleet_.Alive(Role::kMerge).empty() || (!placement.mergers.empty() && runs(placement.mergers[0])));
    const bool second = whole_machines.size() >= 2 || !SecondMachineExists(whole_machines);
    if (files && enough && second && report.log_copied && report.waiting_for.empty() &&
        std::ranges::all_of(placement.members, runs)) {
      ++tally_.fully_copied;
    }
  }

  bool ZoneExposed(const Shard& shard) const {
    Placement live = *shard.record.active;
    std::vector<Process> whole = shard.whole;
    for (std::vector<Process>* processes : {&live.members, &live.mergers, &whole}) {
      std::erase_if(*processes, [this](const Process& process) { return !fleet_.Runs(process); });
    }
    // A placement that has lost a member has no witness either.
    if (live.members.size() < shard.record.active->members.size()) live.mergers.clear();
    return AtMercyOfOneZone(live, whole);
  }

  bool SecondMachineExists(const std::set<MachineId>& used) const {
    return std::ranges::any_of(fleet_.Alive(Role::kMerge), [&](const Worker* node) {
      return !node->draining && !node->stalled && !used.contains(node->process.machine);
    });
  }

  const Outlook& outlook_;
  const Fleet& fleet_;
  size_t backups_possible_ = 0;
  ShardTally tally_;
};

}  // namespace

ShardTally TallyShards(const Outlook& outlook) { return Tallier(outlook).Run(); }

}  // namespace tercet::control
