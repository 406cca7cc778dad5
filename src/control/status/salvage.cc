#include "control/status/salvage.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/quantity.h"
#include "control/status/rulings.h"

namespace tercet::control {
namespace {

constexpr size_t kMostHoldersNamed = 8;
constexpr size_t kMostCausesNamed = 8;

SalvageCost CostOf(const StatusInput& status_input, const Shard& shard) {
  if (!shard.record.active && !status_input.shards.blank_allowed()) return SalvageCost::kMayLoseWrites;
  if (shard.waiting_for().empty()) return SalvageCost::kWouldNotHelp;
  return shard.needs() == Waiver::kSilence ? SalvageCost::kLosesNothing : SalvageCost::kMayLoseWrites;
}

StuckShard Describe(const StatusInput& status_input, ShardId id, std::string cause) {
  return {id, std::move(cause), CostOf(status_input, status_input.shards.all()[id])};
}

std::string AtStake(const Shard& shard) {
  if (!shard.record.active) return "every key that it had";
  if (!shard.record.proposal) return "the writes in what it waits for";
  const std::string last_known =
      shard.of_active ? fmt::format(" ({} at its owner's last report, and all that was written after that)",
                                    FormatSize(static_cast<double>(shard.of_active->report.debt_bytes)))
                      : "";
  return fmt::format("recent writes that only its log had{}, and any deep files that no node that is up has",
                     last_known);
}

std::string Heading(SalvageCost cost, size_t count, const SalvageOptions& options) {
  if (cost == SalvageCost::kWouldNotHelp)
    return fmt::format("{} shards wait for something that a salvage can't give.", count);
  const char* go_on = options.dry_run ? "would go on" : "go on";
  if (cost == SalvageCost::kLosesNothing) {
    return fmt::format(
        "{} shards {}. Nothing is given up, unless a node that has restarted runs on an old image of its disk, or that "
        "disk has lost its last write. Nobody can check that, so keep the disks of the nodes that are away. A shard "
        "that also lacks files or log will show as stuck again.",
        count, go_on);
  }
  constexpr const char* kRisk = "writes to their slots may be missing, and older values or deleted keys may show again";
  if (options.accept_loss)
    return fmt::format("{} shards {} with what the nodes that are up can give. Acknowledged {}.", count, go_on, kRisk);
  return fmt::format(
      "{} shards {} stuck. Start the nodes that they wait for. If those are gone for good, `tercet salvage "
      "--accept-loss` frees them, but acknowledged {}.",
      count, options.dry_run ? "would stay" : "stay", kRisk);
}

}  // namespace

std::vector<StuckShard> StuckShards(const StatusInput& status_input) {
  std::vector<StuckShard> stuck;
  for (ShardId id = 0; id < status_input.shards.all().size(); ++id) {
    std::string cause = StuckOn(status_input, id);
    if (!cause.empty()) stuck.push_back(Describe(status_input, id, std::move(cause)));
  }
  std::ranges::stable_sort(stuck, {}, &StuckShard::cost);
  return stuck;
}

std::vector<ShardId> ShardsAt(SalvageCost cost, const std::vector<StuckShard>& stuck) {
  std::vector<ShardId> ids;
  for (const StuckShard& shard : stuck) {
    if (shard.cost == cost) ids.push_back(shard.id);
  }
  return ids;
}

LeaseWait LeaseWaitFor(const StatusInput& status_input, const std::vector<StuckShard>& stuck) {
  const std::vector<ShardId> ids = ShardsAt(SalvageCost::kMayLoseWrites, stuck);
  return ids.empty() ? LeaseWait{} : status_input.leases.WaitFor(ids);
}

std::string DescribeLeaseWait(const LeaseWait& wait) {
  if (wait.holders.empty()) return "A salvage waits for the next report of each write node.";
  std::vector<std::string> names(wait.holders.begin(), wait.holders.end());
  if (names.size() > kMostHoldersNamed) {
    names.resize(kMostHoldersNamed);
    names.push_back(fmt::format("{} more", wait.holders.size() - kMostHoldersNamed));
  }
  const std::string why = wait.obstacle.empty() ? fmt::format("must wait {} s more for leases to run out",
                                                              std::chrono::ceil<std::chrono::seconds>(wait.left) / 1s)
                                                : "can't go on while " + wait.obstacle;
  return fmt::format(
      "A salvage that accepts a loss {}. These may still serve clients beyond a cut: {}. If all are switched off, "
      "`tercet salvage --accept-loss --switched-off` goes on at once.",
      why, fmt::join(names, ", "));
}

std::string SummarizeCauses(const std::vector<StuckShard>& stuck) {
  std::map<std::string_view, size_t> counts;
  for (const StuckShard& shard : stuck) ++counts[shard.cause];
  std::string text;
  for (const auto& [cause, count] : counts | std::views::take(kMostCausesNamed))
    text += fmt::format("\n{} of {} stuck shards wait for: {}.", count, stuck.size(), cause);
  return text;
}

std::string DescribeSalvage(const StatusInput& status_input, const std::vector<StuckShard>& stuck,
                            const SalvageOptions& options) {
  if (stuck.empty()) return "No shard is stuck, so nothing was changed.";
  std::string text = options.dry_run ? "This is a dry run, so nothing was changed." : "";
  std::optional<SalvageCost> section;
  for (const StuckShard& shard : stuck) {
    if (std::exchange(section, shard.cost) != shard.cost) {
      const auto count = static_cast<size_t>(std::ranges::count(stuck, shard.cost, &StuckShard::cost));
      text += (text.empty() ? "" : "\n\n") + Heading(shard.cost, count, options);
    }
    text +=
        fmt::format("\nshard {} (slots {}) is stuck on: {}.", shard.id, SlotsOf(status_input, shard.id), shard.cause);
    if (shard.cost == SalvageCost::kMayLoseWrites)
      text += fmt::format(" It may lose {}.", AtStake(status_input.shards.all()[shard.id]));
  }
  if (options.switched_off || (options.accept_loss && !options.dry_run)) return text;
  if (const LeaseWait wait = LeaseWaitFor(status_input, stuck); !wait.holders.empty())
    text += "\n\n" + DescribeLeaseWait(wait);
  return text;
}

}  // namespace tercet::control
