#pragma once

// Which shards are stuck, and what it would cost to let each go on.

#include <string>
#include <vector>

#include "control/status/salvage_options.h"
#include "control/status/status_input.h"

namespace tercet::control {

// In the order in which an operator should hear of them.
enum class SalvageCost : uint8_t { kMayLoseWrites, kWouldNotHelp, kLosesNothing };

struct StuckShard {
  ShardId id = 0;
  std::string cause;
  SalvageCost cost = SalvageCost::kMayLoseWrites;

  bool FreedBy(const SalvageOptions& options) const {
    return cost == SalvageCost::kLosesNothing || (cost == SalvageCost::kMayLoseWrites && options.accept_loss);
  }
};

// The costliest come first.
std::vector<StuckShard> StuckShards(const StatusInput& status_input);
std::vector<ShardId> ShardsAt(SalvageCost cost, const std::vector<StuckShard>& stuck);
// What a salvage that accepts the loss of some of these would have to wait for.
LeaseWait LeaseWaitFor(const StatusInput& status_input, const std::vector<StuckShard>& stuck);
// Requires: it is not over.
std::string DescribeLeaseWait(const LeaseWait& wait);
// A line for each of the first few causes, or nothing if no shard is stuck.
std::string SummarizeCauses(const std::vector<StuckShard>& stuck);
// What a salvage with these options does to each.
std::string DescribeSalvage(const StatusInput& status_input, const std::vector<StuckShard>& stuck,
                            const SalvageOptions& options);

}  // namespace tercet::control
