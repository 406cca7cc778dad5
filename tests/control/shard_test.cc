#include "control/shards/shard.h"

#include <gtest/gtest.h>

namespace tercet::control::shard_test {
namespace {

TEST(Shard, ReadersAreNewsThoughTheOwnerNamedThemBeforeItsEpochWasActive) {
  const Process owner{NodeId{1}, Incarnation{1}, MachineId{1}};
  const Process backup{NodeId{2}, Incarnation{1}, MachineId{2}};
  const Placement next{.epoch = {2, 7}, .members = {owner, backup}, .backups = {backup}};
  const ShardReport report{.epoch = next.epoch, .phase = ShardPhase::kServing, .readers = {backup.node}};
  // As activation leaves it, when the owner had begun to serve by itself.
  Shard shard;
  shard.record.active = next;
  shard.of_active = Shard::Word{report, Instant()};

  EXPECT_TRUE(shard.Hear(owner, report, {}, Instant()).news);
  EXPECT_EQ(shard.readers, std::vector{backup});
  EXPECT_FALSE(shard.Hear(owner, report, {}, Instant()).news);
}

TEST(Shard, AnOwnerWithLongTurnsOrSlowDisksGetsLongerForAChangeButNotForEver) {
  const Process owner{NodeId{1}};
  const Placement next{.epoch = {2}, .members = {owner}};
  for (const ShardPhase phase : {ShardPhase::kSealing, ShardPhase::kOpened}) {
    const auto stalls_after = [&](Duration turn, Duration sync = 1ms) {
      Shard shard;
      shard.record.proposal = Proposal{next};
      if (phase == ShardPhase::kOpened) shard.Succeed(next);
      Instant now;
      for (; !shard.Stalled(now) && now < Instant(1min); now += 1s)
        shard.Hear(owner, {.epoch = next.epoch, .phase = phase}, {turn, sync}, now);
      return Seconds(now - Instant());
    };
    EXPECT_EQ(stalls_after(1ms), 3);
    EXPECT_EQ(stalls_after(100ms), 9);
    EXPECT_EQ(stalls_after(5s), 10);
    EXPECT_EQ(stalls_after(1ms, 300ms), 5);
  }
}

}  // namespace
}  // namespace tercet::control::shard_test
