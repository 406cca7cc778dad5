#include <gtest/gtest.h>

#include "whole/harness/fleet_run.h"

namespace tercet::whole::fleet_test {
namespace {

// `tercet_fleet` runs the same at 1,000 machines.
TEST(Fleet, OutlivesAMassFailureAndCostsANodeNoMoreWhenLarger) {
  const auto small =
      RunFleet({.machines = 20, .nodes_per_machine = 2, .shards = 32, .single_failures = 2, .lost_at_once = 4});
  ASSERT_TRUE(small) << small.error().message;
  const auto large =
      RunFleet({.machines = 80, .nodes_per_machine = 2, .shards = 128, .single_failures = 2, .lost_at_once = 16});
  ASSERT_TRUE(large) << large.error().message;

  EXPECT_GT(large->shards_past_cover, 0);
  EXPECT_GT(large->acknowledged_writes, 0);
  EXPECT_EQ(large->idle_etcd_writes, 0);
  EXPECT_LT(large->peers.mean, 1.25 * small->peers.mean);
  EXPECT_LT(large->peers_after_faults.mean, 1.25 * large->peers.mean);
  EXPECT_LT(large->idle_frames, 1.25 * small->idle_frames);
  EXPECT_LT(large->failover, 2 * small->failover);
}

}  // namespace
}  // namespace tercet::whole::fleet_test
