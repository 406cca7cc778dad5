// An old etcd lists a process whose disk has been replaced since, and its node can't reach the new leader.

#include "whole/harness/script.h"

namespace tercet::whole::stale_process_test {
namespace {

class StaleProcess : public Script {
 protected:
  explicit StaleProcess(const Shape& shape) : Script(shape) {}

  // Two disks are lost, but the first loss is made good before the second.
  void ExpectOneMoreLossToBeCovered(const std::string& stale) {
    const auto image = cluster.etcd().Snapshot();
    Put("k", "v");
    Wipe(stale);
    Start(stale);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    world.RunFor(3s);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));

    const std::string owner = cluster.OwnerOf("k");
    const uint64_t activated = world.counter("control.activated");
    cluster.etcd().RollBack(image);
    Cut(stale, "control-1");
    Start("control-1");
    ASSERT_TRUE(world.RunUntil([&] { return world.counter("control.activated") > activated; }, 10s));
    world.RunFor(100ms);
    Wipe(owner);
    Start(owner);
    world.HealAll();
    EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
    EXPECT_EQ(Read("k"), Values{"v"});
  }
};

class StaleMerger : public StaleProcess {
 protected:
  StaleMerger() : StaleProcess({.shards = 1, .writes = 2, .merges = 2, .backups = 0}) {}
};

TEST_F(StaleMerger, IsNoWitness) { ExpectOneMoreLossToBeCovered(cluster.MergerOf("k")); }

TEST_F(StaleMerger, ThatWasOnlyUnheardIsStillAWitness) {
  Put("k", "v");
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  const uint64_t activated = world.counter("control.activated");
  Cut(cluster.MergerOf("k"), "control-1");
  Start("control-1");
  cluster.Stop(members[1]);
  ASSERT_TRUE(world.RunUntil([&] { return !cluster.host(members[1]).running(); }, 20s));
  Start("control-1");
  Start(members[1]);
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("control.activated") > activated; }, 10s));
  world.RunFor(100ms);
  cluster.Retire(members[1]);
  Start("control-1");
  world.HealAll();
  cluster.Add(Role::kWrite);
  EXPECT_EQ(Read("k"), Values{"v"}) << Stuck();
}

class StaleBackup : public StaleProcess {
 protected:
  StaleBackup() : StaleProcess({.shards = 1, .writes = 2, .merges = 1, .backups = 1}) {}
};

TEST_F(StaleBackup, IsNoMember) { ExpectOneMoreLossToBeCovered("backup-1"); }

}  // namespace
}  // namespace tercet::whole::stale_process_test
