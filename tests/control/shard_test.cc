#include "control/shards/shard.h"

#include <gtest/gtest.h>

namespace tercet::control {
namespace {

TEST(Shard, ReadersAreNewsThoughTheOwnerNamedThemBeforeItsEpochWasActive) {
  const Process owner{NodeId{1}, Incarnation{1}, MachineId{1}};
  const Process backup{NodeId{2}, Incarnation{1}, MachineId{2}};
  const Placement next{.epoch = {2, 7}, .members = {owner, backup}, .backups = {backup}};
  const ShardReport report{.epoch = next.epoch, .phase = ShardPhase::kServing, .readers = {backup.node}};
  // As activation leaves it, when the owner had begun to serve by itself.
  Shard shard{.record = {.active = next}, .of_active = Shard::Word{report, Instant()}};

  EXPECT_TRUE(shard.Hear(owner, report, Instant()).news);
  EXPECT_EQ(shard.readers, std::vector{backup});
  EXPECT_FALSE(shard.Hear(owner, report, Instant()).news);
}

}  // namespace
}  // namespace tercet::control
