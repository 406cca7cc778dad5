#include "control/view/rulings.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/quantity.h"
#include "base/slot.h"
#include "control/view/copy_count.h"

namespace tercet::control {
namespace {

// A proposal that says nothing for this long is worth an operator's notice.
constexpr Duration kSlowChange = 5s;

bool Names(const ShardRecord& record, NodeId node) {
  return (record.active && tercet::Names(Everyone(*record.active), node)) ||
         (record.proposal && tercet::Names(Everyone(record.proposal->next), node));
}

// Only an epoch without the node counts: in any other, it may be one of just two holders of the newest files.
bool CopiedWithout(const Outlook& outlook, ShardId id, NodeId node) {
  const Shard& shard = outlook.shards.all()[id];
  if (!outlook.shards.Serves(id) || Names(shard.record, node) || !shard.serving()->log_copied) return false;
  const CopyCount copies = CountCopies(outlook, id);
  return copies.log.OnTwoMachines() && copies.files.OnTwoMachines();
}

}  // namespace

Result<> CheckRemoval(const Outlook& outlook, const Node& node) {
  std::map<Role, size_t> others;
  std::set<MachineId> log_machines;
  std::set<MachineId> holder_machines;
  for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) {
    for (const Worker* other : outlook.fleet.Alive(role)) {
      if (other->id() == node.id() || other->draining) continue;
      ++others[role];
      if (role != Role::kMerge) log_machines.insert(other->process.machine);
      if (role != Role::kWrite) holder_machines.insert(other->process.machine);
    }
  }
  const Role role = node.info().role;
  const auto refuse = [&](std::string_view why, std::string_view cure) {
    return Fail(Code::kInvalid, fmt::format("can't remove {}: {}. Start {} first", node.info().name, why, cure));
  };
  if (role == Role::kWrite && others[role] == 0) return refuse("no write node would be up", "another write node");
  if (role == Role::kMerge && others[role] == 0) return refuse("no merge node would be up", "another merge node");
  if (role != Role::kMerge && log_machines.size() < 2) {
    return refuse("writes could no longer reach two machines", "a write node or a backup on another machine");
  }
  if (role != Role::kWrite && holder_machines.size() < 2) {
    return refuse("the deep files would be on one machine only", "a backup or a merge node on another machine");
  }
  return {};
}

std::string DrainProgress(const Outlook& outlook, const Node& node) {
  const auto placed =
      std::ranges::count_if(outlook.shards.all(), [&](const Shard& shard) { return Names(shard.record, node.id()); });
  if (placed > 0) return fmt::format("{} still serves {} shards", node.info().name, placed);
  if (outlook.fleet.Of(node.id()).presence != Presence::kUp) return fmt::format("{} does not report", node.info().name);
  if (node.report.shards_kept == 0) return "";
  return fmt::format("{} keeps {} of {} shards until other nodes have copied them", node.info().name,
                     FormatSize(static_cast<double>(node.report.deep.deep_bytes + node.report.load.log_bytes)),
                     node.report.shards_kept);
}

std::string StillNeeded(const Outlook& outlook, const Node& node) {
  size_t exposed = 0;
  bool stuck = false;
  for (ShardId id = 0; id < outlook.shards.all().size(); ++id) {
    if (CopiedWithout(outlook, id, node.id())) continue;
    ++exposed;
    stuck = stuck || !StuckOn(outlook, id).empty();
  }
  if (exposed == 0) return "";
  return fmt::format(
      "{} is down, and {} shards are not yet on two other machines: keep its disk{}", node.info().name, exposed,
      stuck ? ". If `tercet status` goes on listing stuck shards, start it again, or see what is lost by "
              "`tercet salvage --dry-run`"
            : "");
}

std::string StuckOn(const Outlook& outlook, ShardId id) {
  const Shard& shard = outlook.shards.all()[id];
  const ShardRecord& record = shard.record;
  const bool serves = outlook.shards.Serves(id);
  if (!serves && !outlook.waiting_for.empty()) return outlook.waiting_for;
  if (std::string words = shard.waiting_for(); !words.empty()) return words;
  if (!outlook.acting) return "";
  if (serves && FilesOutOfReach(outlook, id)) return "a merge node or a backup that has its deep files to come back";
  if (!record.active && !outlook.shards.blank_allowed() && shard.waiver == Waiver::kNone) {
    return "etcd and the nodes that are up know nothing of it: start the nodes that are down";
  }
  if (shard.of_proposal && shard.of_proposal->report.copying_tail) return "";
  if (!serves && record.proposal && (shard.attempts > 2 || outlook.now - shard.proposed_at > kSlowChange)) {
    return fmt::format("{} to open epoch {}", outlook.roster.NameOf(record.proposal->next.owner().node),
                       record.proposal->next.epoch.number);
  }
  return "";
}

std::string SlotsOf(const Outlook& outlook, ShardId id) {
  return fmt::format("{}-{}", FirstSlotOf(id, outlook.shard_count), FirstSlotOf(id + 1, outlook.shard_count) - 1);
}

}  // namespace tercet::control
