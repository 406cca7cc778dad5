// Changes of placement in which the owner stays, and so goes on without waiting for etcd.

#include "whole/harness/script.h"

namespace tercet::whole::pause_test {
namespace {

class Pauses : public Script {
 protected:
  Pauses() : Script({.shards = 1, .writes = 3, .merges = 2, .backups = 2}) {}
  void SetUp() override {
    Script::SetUp();
    Put("k", "v");
    placement = cluster.PlacementOf("k");
    owner = cluster.NameOf(placement.owner());
  }

  // The longest wait of a stream of writes, all of which must succeed.
  Duration LongestWait(Duration length) {
    Duration longest{};
    size_t under_way = 0;
    for (const Instant end = world.Now() + length; world.Now() < end; world.RunFor(2ms)) {
      ++under_way;
      const auto done = [&, sent = world.Now()](const check::Operation& write) {
        EXPECT_EQ(write.error, "");
        longest = std::max(longest, world.Now() - sent);
        --under_way;
      };
      client.Submit(Set("k" + std::to_string(cluster.NextNumber()), "v"), done, owner);
    }
    EXPECT_TRUE(world.RunUntil([&] { return under_way == 0; }, 10s));
    return longest;
  }

  Placement placement;
  std::string owner;
};

TEST_F(Pauses, AnOwnerThatStaysDoesNotWaitForEtcd) {
  const uint64_t opened = world.counter("log.epoch_opened");
  cluster.host(cluster.NameOf(placement.members[1])).Kill();
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("log.epoch_opened") > opened; }, 5s));
  cluster.etcd().SetDown(true);
  EXPECT_LT(LongestWait(1s), 100ms);
  EXPECT_EQ(cluster.PlacementOf("k").epoch, placement.epoch);
  cluster.etcd().SetDown(false);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_GT(cluster.PlacementOf("k").epoch, placement.epoch);
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Pauses, WritesThatEtcdKnowsNothingOfOutliveTheirOwner) {
  const uint64_t opened = world.counter("log.epoch_opened");
  cluster.host(cluster.NameOf(placement.backups[1])).Kill();
  cluster.Add(Role::kBackup);
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("log.epoch_opened") > opened; }, 5s));
  cluster.host("control-1").Kill();
  ASSERT_EQ(client.Run(Set("k", "new"), owner).error, "");
  ASSERT_EQ(cluster.PlacementOf("k").epoch, placement.epoch);
  Wipe(owner);
  Start("control-1");
  EXPECT_EQ(Read("k"), Values{"new"});
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

}  // namespace
}  // namespace tercet::whole::pause_test
