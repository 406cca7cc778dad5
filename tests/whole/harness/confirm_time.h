#pragma once

#include "control/admin/time_confirmer.h"
#include "whole/harness/expect.h"

namespace tercet::whole {

inline Result<std::string> TryToConfirmTime(Cluster& cluster) {
  return cluster.Await<std::string>([&](auto done) { cluster.admin().Insist(control::ConfirmTime{}, done); });
}

inline void ConfirmTime(Cluster& cluster) { ASSERT_TRUE(Succeeded(TryToConfirmTime(cluster))); }

// The cluster goes by these clocks from then on.
inline void SetAndConfirmClocks(Cluster& cluster, Duration error) {
  for (const std::string& name : cluster.Nodes()) cluster.host(name).SetWallClockError(error);
  cluster.world().RunFor(4s);
  ConfirmTime(cluster);
}

}  // namespace tercet::whole
