#pragma once

#include <algorithm>
#include <cmath>

#include "control/placement/cluster_model.h"

namespace tercet::control {

// Among this many nodes of a role, each may as well talk with all the others, and shares are exact.
inline constexpr size_t kFewNodes = 8;
inline constexpr double kRoundingError = 1e-9;

// The loads that are near enough to a node's fair share. Exact shares would have a node that joins a large cluster take
// one shard each from many others, and gain the peers of each. Within a band, shards change hands in batches.
struct Band {
  double low = 0;
  double high = 0;
};

// How hard a load weighs on a node with this share. Of nodes with none, the one with the most load is pressed hardest.
inline double Pressure(double load, double share) {
  constexpr double kSliver = 1e-4;
  return load / std::max(share, kSliver);
}

// For a duty that `nodes` share, counted in shards.
inline Band BandAround(double share, Role role, Duty duty, size_t nodes) {
  constexpr double kSlack = 0.1;
  constexpr double kOwnersExcess = 0.05;  // The fullest owner bounds the cluster's writes.
  constexpr double kStandbySlack = 0.25;  // Its load is light.
  const bool standby = role == Role::kWrite && duty == Duty::kMember;
  const double slack = std::floor(share * (standby ? kStandbySlack : nodes > kFewNodes ? kSlack : 0));
  const double high = std::ceil(share - kRoundingError) + slack;
  return {std::floor(share + kRoundingError) - slack,
          duty == Duty::kOwner ? std::min(high, std::ceil(share * (1 + kOwnersExcess))) : high};
}

}  // namespace tercet::control
