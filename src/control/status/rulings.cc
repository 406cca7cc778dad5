#include "control/status/rulings.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/quantity.h"
#include "base/slot.h"
#include "cluster/copies.h"
#include "control/placement/rest.h"
#include "control/status/copy_count.h"

namespace tercet::control {
namespace {

// A proposal that says nothing for this long is worth an operator's notice.
constexpr Duration kSlowChange = 5s;

bool Names(const ShardRecord& record, NodeId node) {
  return (record.active && tercet::Names(Everyone(*record.active), node)) ||
         (record.proposal && tercet::Names(Everyone(record.proposal->next), node));
}

// Only an epoch without the node counts: in any other, it may be one of just two holders of the newest files.
bool CopiedWithout(const StatusInput& status_input, ShardId id, NodeId node, const Rest& rest) {
  const Shard& shard = status_input.shards.all()[id];
  if (!status_input.shards.Serves(id) || Names(shard.record, node) || !shard.serving()->log_copied) return false;
  if (Contains(shard.serving()->former_holders, node)) return false;
  const auto apart = [&](const Copies& copies, const std::vector<Process>& keepers) {
    return status_input.model.least_zones() > 1 && SpanTwoZones(keepers) ? copies.InTwoZones() : copies.OnTwoMachines();
  };
  const CopyCount copies = CountCopies(status_input, id);
  return apart(copies.log, rest.members) && apart(copies.files, rest.holders);
}

}  // namespace

std::string DrainProgress(const StatusInput& status_input, const Node& node) {
  const auto placed = std::ranges::count_if(status_input.shards.all(),
                                            [&](const Shard& shard) { return Names(shard.record, node.id()); });
  if (placed > 0) return fmt::format("{} still serves {} shards", node.info().name, placed);
  if (status_input.model.Of(node.id()).presence != Presence::kUp)
    return fmt::format("{} does not report", node.info().name);
  if (node.report.shards_kept == 0) return "";
  return fmt::format("{} keeps {} of {} shards until other nodes have copied them", node.info().name,
                     FormatSize(static_cast<double>(node.report.deep.deep_bytes + node.report.load.log_bytes)),
                     node.report.shards_kept);
}

std::string StillNeeded(const StatusInput& status_input, const NodeInfo& node) {
  const Rest rest(status_input.model, node.process.node);
  size_t exposed = 0;
  bool stuck = false;
  for (ShardId id = 0; id < status_input.shards.all().size(); ++id) {
    if (CopiedWithout(status_input, id, node.process.node, rest)) continue;
    ++exposed;
    stuck = stuck || !StuckOn(status_input, id).empty();
  }
  if (exposed == 0) return "";
  return fmt::format("{} {}, and {} shards are not yet copied and verified on two other machines: keep its disk{}",
                     node.name, status_input.model.Of(node.process.node).alive() ? "can't work" : "is down", exposed,
                     stuck
                         ? ". If `tercet status` goes on listing stuck shards, start it again, or see what is lost by "
                           "`tercet salvage --dry-run`"
                         : "");
}

bool AllSettled(const StatusInput& status_input) {
  return status_input.acting && std::ranges::all_of(status_input.shards.all(), [&status_input](const Shard& shard) {
           const ShardRecord& record = shard.record;
           return status_input.shards.Serves(record.shard) &&
                  (!record.proposal || record.proposal->next.epoch.number == record.active->epoch.number + 1);
         });
}

std::string StuckOn(const StatusInput& status_input, ShardId id) {
  const Shard& shard = status_input.shards.all()[id];
  const ShardRecord& record = shard.record;
  const bool serves = status_input.shards.Serves(id);
  if (!serves && !status_input.waiting_for.empty()) return status_input.waiting_for;
  if (const std::optional<Instant> due = shard.goes_on_at()) {
    return fmt::format("{}. Peers confirm the other logs, so it goes on by itself in {} s", shard.waiting_for(),
                       std::max(*due - status_input.now, Duration()) / 1s);
  }
  if (std::string words = shard.waiting_for(); !words.empty()) return words;
  if (!status_input.acting) return "";
  if (serves && FilesOutOfReach(status_input, id)) {
    const auto up = [&](const Process& holder) { return status_input.model.Of(holder.node).alive(); };
    return std::ranges::any_of(record.active->Holders(), up)
               ? "its owner to reach a merge node or a backup that has its deep files: check the network"
               : "a merge node or a backup that has its deep files to come back";
  }
  if (serves && MembersOutOfReach(status_input, id))
    return "its owner to reach the members of its log: check the network";
  if (!record.active && !status_input.shards.blank_allowed() && shard.waiver == Waiver::kNone) {
    return "etcd and the nodes that are up know nothing of it: start the nodes that are down";
  }
  if (shard.of_proposal && shard.of_proposal->report.copying_tail) return "";
  if (!serves && record.proposal && (shard.attempts > 2 || status_input.now - shard.proposed_at > kSlowChange)) {
    return fmt::format("{} to open epoch {}", status_input.roster.NameOf(record.proposal->next.owner().node),
                       record.proposal->next.epoch.number);
  }
  return "";
}

std::string SlotsOf(const StatusInput& status_input, ShardId id) {
  return fmt::format("{}-{}", FirstSlotOf(id, status_input.shard_count),
                     FirstSlotOf(id + 1, status_input.shard_count) - 1);
}

}  // namespace tercet::control
