#pragma once

// Which shards are stuck, and what it would cost to let each go on.

#include <string>
#include <vector>

#include "control/view/outlook.h"
#include "control/view/salvage_options.h"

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
std::vector<StuckShard> StuckShards(const Outlook& outlook);
// What a salvage with these options does to each.
std::string DescribeSalvage(const Outlook& outlook, const std::vector<StuckShard>& stuck,
                            const SalvageOptions& options);

}  // namespace tercet::control
