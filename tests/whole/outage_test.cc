// What the controller makes of a node whose link has failed and come back.

#include "whole/harness/script.h"

namespace tercet::whole::outage_test {
namespace {

class LinkOutage : public Script {
 protected:
  explicit LinkOutage(uint32_t shards = 8) : Script({.shards = shards, .writes = 4, .merges = 2, .backups = 3}) {}

  uint64_t TimesNamedSlow() const { return world.counter("control.ailment.slow-link"); }
};

TEST_F(LinkOutage, ThatHasHealedCostsNobodyAShare) {
  Workload workload(cluster);
  for (const std::string name : {"write-1", "backup-1", "merge-1", "write-1"}) {
    SCOPED_TRACE(name);
    CutFromCluster(name);
    world.RunFor(6s);
    world.HealAll();
    world.RunFor(6s);
    ASSERT_EQ(world.counter("control.share_cut"), 0);
  }
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

TEST_F(LinkOutage, OfAnOwnerIsNotBlamedOnItsMembers) {
  Workload workload(cluster);
  for (const std::string name : {"write-1", "write-2"}) {
    SCOPED_TRACE(name);
    world.RunFor(2s);
    for (const std::string& other : cluster.Nodes()) {
      if (other != name) world.PartitionOneWay(cluster.host(other), cluster.host(name));
    }
    world.PartitionOneWay(cluster.host("control-1"), cluster.host(name));
    world.RunFor(6s);
    world.HealAll();
    world.RunFor(6s);
    ASSERT_EQ(world.counter("control.share_cut"), 0);
  }
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

// The node reaches the controller throughout, so its link is prompt again by the time that it counts as up.
TEST_F(LinkOutage, ThatComesBackWithTheLoadIsNamed) {
  for (int outage = 0; outage < 2; ++outage) {
    EXPECT_EQ(TimesNamedSlow(), 0);
    for (const std::string& other : cluster.Nodes()) {
      if (other != "write-1") Cut("write-1", other);
    }
    world.RunFor(4s);
    world.HealAll();
    world.RunFor(7s);
  }
  EXPECT_EQ(TimesNamedSlow(), 1);
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
}

// As a thin link does, it breaks towards some nodes and then towards all, as soon as the backup has files to copy.
TEST_F(LinkOutage, ThatComesBackWithABackupsFilesKeepsThemAwayForLongerEachTime) {
  for (ShardId shard = 0; shard < 8; ++shard) Put(cluster.TagIn(shard), "v");
  HandOver();
  const auto has_files = [this] { return cluster.node("backup-1")->Report().shards_kept > 0; };
  int times = 0;
  for (const Instant end = world.Now() + 2min; world.Now() < end; world.RunFor(500ms)) {
    if (!has_files()) continue;
    ++times;
    for (const char* other : {"merge-1", "merge-2", "write-1", "write-2"}) Cut("backup-1", other);
    world.RunFor(3s);
    CutFromCluster("backup-1");
    world.RunFor(3s);
    world.HealAll();
    world.RunUntil([&] { return !has_files(); }, 2s);
  }
  EXPECT_LE(times, 5);
  EXPECT_TRUE(world.RunUntil(has_files, 5min));
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
}

TEST_F(LinkOutage, DoesNotHideThatTheLinkIsStillSlow) {
  CutFromCluster("write-1");
  world.RunFor(6s);
  world.HealAll();
  world.SlowHost(cluster.host("write-1"), {40ms});
  world.RunFor(6s);
  EXPECT_EQ(TimesNamedSlow(), 1);
}

class LoadedLink : public LinkOutage {
 protected:
  void Write(ShardId i = 0) {
    client.Submit(Set(cluster.TagIn(i % 8) + std::to_string(i % 200), Noise(4 * kKiB)), [](const auto&) {});
    world.After(4ms, loading.Bind([this, i] { Write(i + 1); }));
  }
  bool Votes() {
    for (ShardId shard = 0; shard < 8; ++shard) {
      if (Contains(Names(cluster.PlacementOf(cluster.TagIn(shard)).members), std::string("write-1"))) return true;
    }
    return false;
  }

  Lifetime loading;
};

TEST_F(LoadedLink, ThatPassedForAnOutageIsNamedBeforeItFloodsAgain) {
  Write();
  world.LimitUplink(cluster.host("write-1"), 100 * kKiB);
  // Whether a flood alone gets the node found down depends on the seed.
  CutFromCluster("write-1");
  world.RunFor(6s);
  ASSERT_FALSE(Votes());
  world.HealAll();
  world.LimitUplink(cluster.host("write-1"), 100 * kKiB);
  for (int i = 0; i < 120; ++i, world.RunFor(100ms)) ASSERT_FALSE(Votes()) << i;
  EXPECT_EQ(TimesNamedSlow(), 1);
}

TEST_F(LoadedLink, ThatIsFarTooThinFloodsOnlyOnce) {
  Write();
  world.LimitUplink(cluster.host("write-1"), 50 * kKiB);
  for (int i = 0; Votes(); ++i, world.RunFor(100ms)) ASSERT_LT(i, 60);
  for (int i = 0; i < 200; ++i, world.RunFor(100ms)) ASSERT_FALSE(Votes()) << i;
  EXPECT_EQ(TimesNamedSlow(), 1);
}

TEST_F(LoadedLink, ThatHasHealedPassesItsTrial) {
  Write();
  CutFromCluster("write-1");
  world.RunFor(4s);
  world.HealAll();
  world.RunFor(8s);
  EXPECT_EQ(world.counter("control.share_cut"), 0);
  EXPECT_TRUE(Votes());
}

class LoneNeighbour : public LinkOutage {
 protected:
  LoneNeighbour() : LinkOutage(1) {}
};

// A standby's only neighbour is the owner.
TEST_F(LoneNeighbour, IsEnoughToHaveASlowLinkNamedWhenNoReportGetsThrough) {
  const std::string standby = Names(cluster.PlacementOf("key").members).at(1);
  ASSERT_THAT(standby, testing::StartsWith("write"));
  for (int delay = 20; delay <= 300; delay += 140) {
    world.SlowHost(cluster.host(standby), {1ms * delay});
    world.RunFor(200ms);
  }
  Cut(standby, "control-1");
  world.RunFor(6s);
  EXPECT_EQ(TimesNamedSlow(), 1);
}

}  // namespace
}  // namespace tercet::whole::outage_test
