#include "control/status/shard_tally.h"

#include <algorithm>
#include <set>

#include "cluster/copies.h"
#include "control/placement/rest.h"
#include "control/status/copy_count.h"

namespace tercet::control {
namespace {

// Whether the loss of one zone could leave no write node to own shards, or no way to hand their writes over.
bool LeansOnOneZone(const ClusterModel& model) {
  Rest nodes(model, NodeId{});
  // The death of a lone merge node stops hand-offs wherever it lies, so that is no matter of zones.
  const std::vector<Process>& mergers = nodes.of_role[Role::kMerge];
  if (!SpanTwoZones(nodes.of_role[Role::kWrite]) || (mergers.size() != 1 && !SpanTwoZones(mergers))) return true;
  return CountZones(nodes.holders) == 2 && std::ranges::any_of(nodes.holders, [&model](const Process& holder) {
           return model.NeedsZoneBesides(holder, Duty::kBackup);
         });
}

class Tallier {
 public:
  explicit Tallier(const StatusInput& status_input) : status_input_(status_input), model_(status_input.model) {
    std::set<MachineId> machines;
    for (const Worker* backup : model_.Alive(Role::kBackup)) {
      if (!backup->draining && !backup->stalled) machines.insert(backup->process.machine);
    }
    backups_possible_ = std::min(machines.size(), model_.backup_copies());
    TakeZones();
    leans_on_one_zone_ = tally_.zones > 0 && LeansOnOneZone(model_);
  }

  ShardTally Run() && {
    // A leader that found etcd empty has no shards until the nodes have told it of the cluster.
    for (size_t id = status_input_.shards.all().size(); id < status_input_.shard_count; ++id) CountRisks({}, {});
    for (ShardId id = 0; id < status_input_.shards.all().size(); ++id) {
      const Shard& shard = status_input_.shards.all()[id];
      if (status_input_.shards.ReadinessOf(id) == Readiness::kChanging) ++tally_.moving;
      const CopyCount copies = CountCopies(status_input_, id);
      CountRisks(shard.record, copies);
      if (status_input_.shards.Serves(id)) CountCatchingUp(shard, copies);
      if (!TakesRequests(id)) {
        if (TakesRequests(id, /*on_full_disks=*/true) && !shard.serving()->stalled) ++tally_.reads_only;
        continue;
      }
      ++tally_.serving;
      if (FullyCopied(shard, copies)) ++tally_.fully_copied;
    }
    return std::move(tally_);
  }

 private:
  // A machine whose nodes disagree may be in any zone that they name, so it adds none.
  void TakeZones() {
    for (const auto& [id, node] : status_input_.roster.nodes()) {
      const NodeInfo& info = node.info();
      for (const std::string& zone : {info.zone, node.record.site ? node.record.site->zone : ""}) {
        if (!zone.empty()) named_zones_[info.process.machine].insert(Likeness(zone));
      }
    }
    std::set<std::string> sure;
    for (const auto& [machine, zones] : named_zones_)
      (zones.size() == 1 ? sure : disputed_).insert(zones.begin(), zones.end());
    tally_.zones = std::max<size_t>(sure.size(), disputed_.empty() ? 0 : 1);
  }

  bool SurelyInTwoZones(const Copies& copies) const {
    const auto may_have_all = [&](const std::string& zone) {
      return std::ranges::all_of(copies.on, [&](const Process& keeper) {
        return named_zones_.contains(keeper.machine) && named_zones_.at(keeper.machine).contains(zone);
      });
    };
    return copies.InTwoZones() && std::ranges::none_of(disputed_, may_have_all);
  }

  bool TakesRequests(ShardId id, bool on_full_disks = false) const {
    const Shard& shard = status_input_.shards.all()[id];
    return Commits(status_input_, id, on_full_disks) && shard.serving()->waiting_for.empty() &&
           FilesReadable(status_input_, id) && !MembersOutOfReach(status_input_, id);
  }

  void CountRisks(const ShardRecord& record, const CopyCount& copies) {
    if (!copies.log.OnTwoMachines() || !copies.files.OnTwoMachines()) ++tally_.single_copy;
    if (tally_.zones == 0) return;
    const bool in_one_zone = !SurelyInTwoZones(copies.log) || !SurelyInTwoZones(copies.files);
    if (in_one_zone) ++tally_.single_zone;
    if (in_one_zone || leans_on_one_zone_ || OneZoneCouldStop(record)) ++tally_.zone_exposed;
  }

  bool OneZoneCouldStop(const ShardRecord& record) const {
    const auto fragile = [this](const Placement& placement) {
      std::vector<Process> parties = placement.members;
      if (const Process* witness = placement.witness()) parties.push_back(*witness);
      std::erase_if(parties, [this](const Process& party) { return !Present(status_input_, party); });
      return CountZones(parties) < size_t{kFullLog};
    };
    return fragile(*record.active) || (record.proposal && fragile(record.proposal->next));
  }

  void CountCatchingUp(const Shard& shard, const CopyCount& copies) {
    const Placement& placement = *shard.record.active;
    if (shard.serving()->replaying) ++tally_.catching_up[placement.owner().node];
    for (const Process& holder : placement.Holders()) {
      const bool near = Contains(copies.files.on, holder) || Contains(shard.holdings.files().trailing, holder);
      if (!near && Present(status_input_, holder)) ++tally_.catching_up[holder.node];
    }
  }

  bool FullyCopied(const Shard& shard, const CopyCount& copies) const {
    const Placement& placement = *shard.record.active;
    const ShardReport& report = *shard.serving();
    // One that can't work stays listed only if no other node could take its place, and status names it as a trouble.
    // One that is awaited leaves the shard short of `enough` if another could.
    const auto excused = [this](const Process& holder) {
      const Worker& node = model_.Of(holder.node);
      return node.awaited() || (model_.Runs(holder) && node.stalled);
    };
    const auto has_files = [&](const Process& holder) { return Contains(copies.files.on, holder); };
    const std::vector<Process> holders = placement.Holders();
    const bool files =
        std::ranges::all_of(holders, [&](auto& holder) { return has_files(holder) || excused(holder); }) &&
        (report.files_copied || std::ranges::any_of(holders, excused));
    const bool enough = static_cast<size_t>(std::ranges::count_if(placement.backups, has_files)) >= backups_possible_ &&
                        (model_.Alive(Role::kMerge).empty() || (!placement.mergers.empty() && has_files(holders[0])));
    // Until there is a second machine for files, none is made, and the log has everything.
    const bool second =
        copies.files.OnTwoMachines() || (!shard.holdings.has_files() && !SecondMachineExists(copies.files.on));
    return files && enough && second && report.log_copied && copies.log.on == placement.members;
  }

  bool SecondMachineExists(const std::vector<Process>& used) const {
    return std::ranges::any_of(model_.Alive(Role::kMerge), [&](const Worker* node) {
      return !node->draining && !node->stalled && !OnMachine(used, node->process.machine);
    });
  }

  const StatusInput& status_input_;
  const ClusterModel& model_;
  size_t backups_possible_ = 0;
  std::map<MachineId, std::set<std::string>> named_zones_;
  std::set<std::string> disputed_;
  bool leans_on_one_zone_ = false;
  ShardTally tally_;
};

}  // namespace

ShardTally TallyShards(const StatusInput& status_input) { return Tallier(status_input).Run(); }

}  // namespace tercet::control
