#include <gmock/gmock.h>

#include "control/rig.h"

namespace tercet::test::resize_test {
namespace {

using testing::HasSubstr;
using testing::Not;

class Resize : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(rig.AwaitHealthy()); }

  void Grow(const std::string& name) {
    rig.Add(name);
    rig.world.RunFor(10ms);
    ASSERT_TRUE(rig.AwaitHealthy());
  }

  bool Drain(const std::string& name) {
    for (int tries = 0; tries < 50; ++tries, rig.world.RunFor(100ms)) {
      if (rig.Remove(name).value().finished) return true;
    }
    return false;
  }

  Rig rig{{}};
};

TEST_F(Resize, HealthyMeansThatANewNodeHasItsShare) {
  const uint64_t copies = rig.stage.copies;
  Grow("write-3");
  EXPECT_EQ(rig.Owned("write-3"), 21);
  EXPECT_EQ(rig.stage.copies, copies);
  Grow("merge-3");
  EXPECT_EQ(rig.Naming("merge-3"), 21);
  Grow("backup-3");
  EXPECT_EQ(rig.StatusOf("backup-3")["shards"], 42);
  EXPECT_EQ(rig.stage.copies, copies + 21 + 42);
  const uint64_t proposals = rig.proposals();
  rig.world.RunFor(1min);
  EXPECT_EQ(rig.proposals(), proposals);
}

TEST_F(Resize, MergerTakesItsShareAtOnceAndABackupAFewAtATime) {
  rig.stage.copy_time = 1min;
  rig.Add("merge-3");
  rig.world.RunFor(1s);
  EXPECT_EQ(rig.Naming("merge-3"), 21);
  rig.Add("backup-3").node->base.deep = {.deep_bytes = 1000, .missing_bytes = 3000};
  rig.world.RunFor(10s);
  EXPECT_EQ(rig.Naming("backup-3"), 16);
  EXPECT_EQ(rig.Count([&](auto& placed) {
    return placed.HasHolder(rig["merge-3"].info.process) && placed.HasHolder(rig["backup-3"].info.process);
  }),
            0);
  EXPECT_EQ(rig.StatusOf("backup-3")["state"], "catching-up");
  auto copy = rig.Status()["copies"][1];
  EXPECT_EQ(copy["shards_left"], 16);
  EXPECT_EQ(copy["progress"], 0.25);
}

TEST_F(Resize, LastingSkewIsEvenedOutOnce) {
  for (const auto& [shard, placement] : rig.stage.served) {
    const bool hot = placement.owner().node == NodeIdOf("write-1") && shard % 8 == 0;
    rig.stage.writes_per_second[shard] = hot ? 20'000 : 100;
  }
  rig.world.RunFor(4s);
  EXPECT_EQ(rig.proposals(), 64);
  EXPECT_EQ(rig.Status()["hottest_shards"][0]["owner"], "write-1");
  rig.world.RunFor(6s);
  EXPECT_NEAR(rig.StatusOf("write-1")["writes_per_second"].get<double>(), 43'000, 4000);
  EXPECT_EQ(rig.proposals(), 64 + 2);
  rig.world.RunFor(2min);
  EXPECT_EQ(rig.proposals(), 64 + 2);
}

TEST_F(Resize, AThrottledOwnerIsNotTakenForAnIdleOne) {
  Grow("write-3");
  const auto proposals = rig.proposals();
  // Once most shards are throttled, the others pass for hot ones.
  std::set<NodeId> throttled;
  for (const char* name : {"write-1", "write-2"}) {
    rig[name].node->base.load.throttling = true;
    throttled.insert(NodeIdOf(name));
    for (const auto& [shard, placement] : rig.stage.served) {
      rig.stage.writes_per_second[shard] = throttled.contains(placement.owner().node) ? 100 : 2000;
    }
    rig.world.RunFor(1min);
    EXPECT_EQ(rig.proposals(), proposals);
  }
}

TEST_F(Resize, NoisyEvenLoadMovesNothing) {
  for (uint64_t second = 0; second < 120; ++second) {
    for (ShardId shard = 0; shard < 64; ++shard) {
      rig.stage.writes_per_second[shard] = 1000 + Hash(std::to_string(shard), second) % 4000;
    }
    rig.world.RunFor(1s);
  }
  EXPECT_EQ(rig.proposals(), 64);
}

TEST_F(Resize, RefusingMergerIsRelievedOnlyIfAnotherHasRoom) {
  rig["merge-1"].node->base.deep.refusing_hand_offs = true;
  rig["merge-2"].node->base.deep.merge_busy = 0.95;
  rig.world.RunFor(1min);
  EXPECT_EQ(rig.Naming("merge-1"), 32);
  EXPECT_EQ(rig.Status()["add_role"], "merge");
  EXPECT_THAT(rig.Status()["bottleneck"].get<std::string>(), HasSubstr("merge-1. Add merge nodes."));
  rig["merge-2"].node->base.deep.merge_busy = 0.2;
  rig.world.RunFor(15s);
  EXPECT_LT(rig.Naming("merge-1"), 24);
  rig["merge-1"].node->base.deep.refusing_hand_offs = false;
  rig.world.RunFor(5min);
  EXPECT_EQ(rig.Naming("merge-1"), 32);
}

TEST_F(Resize, ANewMergerTakesOnlyItsShareFromOverloadedOnes) {
  for (const char* name : {"merge-1", "merge-2"}) rig[name].node->base.deep.refusing_hand_offs = true;
  rig.world.RunFor(1min);
  rig.Add("merge-3");
  rig.world.RunFor(3s);
  rig["merge-3"].node->base.deep.merge_busy = 1;
  rig.world.RunFor(1min);
  EXPECT_EQ(rig.Naming("merge-3"), 21);
}

TEST_F(Resize, LaggingBackupLosesItsVoteAndKeepsItsFiles) {
  rig.stage.lagging = {NodeIdOf("backup-1")};
  rig.world.RunFor(2s);
  EXPECT_EQ(rig.StatusOf("backup-1")["log_shards"], 0);
  EXPECT_EQ(rig.StatusOf("backup-1")["shards"], 64);
  rig.stage.lagging.insert(NodeIdOf("backup-2"));
  const uint64_t proposals = rig.proposals();
  rig.world.RunFor(50s);
  EXPECT_EQ(rig.proposals(), proposals);
}

TEST_F(Resize, BackupKeepsItsVoteIfItLagsOnlyOwnersWhoseLoopsAreLate) {
  for (const char* name : {"write-1", "write-2"}) rig[name].node->base.load.vitals.loop_delay_us = 60'000;
  rig.world.RunFor(1s);
  rig.stage.lagging.insert(NodeIdOf("backup-1"));
  rig.world.RunFor(10s);
  EXPECT_GT(rig.StatusOf("backup-1")["log_shards"], 0);
  for (const char* name : {"write-1", "write-2"}) rig[name].node->base.load.vitals.loop_delay_us = 0;
  rig.world.RunFor(5s);
  EXPECT_EQ(rig.StatusOf("backup-1")["log_shards"], 0);
}

TEST_F(Resize, FullWriteNodeLosesItsLogsUntilItHasRoom) {
  rig["write-1"].node->base.load.disk_full = true;
  rig.world.RunFor(1s);
  EXPECT_EQ(rig.Naming("write-1"), 0);
  rig["write-1"].node->base.load.disk_full = false;
  rig.world.RunFor(6s);
  EXPECT_EQ(rig.Owned("write-1"), 32);
}

TEST_F(Resize, RemovalWaitsUntilNothingIsKept) {
  rig["merge-1"].node->base.shards_kept = 3;
  EXPECT_FALSE(Drain("merge-1"));
  EXPECT_EQ(rig.Naming("merge-1"), 0);
  EXPECT_EQ(rig.StatusOf("merge-1")["state"], "draining");
  rig.StartController(0);
  rig["merge-1"].node->base.shards_kept = 0;
  EXPECT_EQ(rig.StatusOf("merge-1")["state"], "draining");
  EXPECT_TRUE(Drain("merge-1"));
  EXPECT_TRUE(rig.Remove("merge-1").value().finished);
}

TEST_F(Resize, RemovedProcessStaysOutAndAFreshStartJoins) {
  EXPECT_TRUE(Drain("write-1"));
  rig.StartController(0);
  rig.world.RunFor(10s);
  EXPECT_TRUE(rig.StatusOf("write-1").is_null());
  EXPECT_EQ(rig["write-2"].linked->link().map().Find(NodeIdOf("write-1")), nullptr);
  rig.Start("write-1");
  EXPECT_TRUE(rig.Await([&] { return rig.Owned("write-1") == 32; }, 5s));
}

TEST_F(Resize, DeadNodeIsForgottenAtOnce) {
  rig.Kill("backup-1");
  rig.world.RunFor(100ms);
  EXPECT_TRUE(Drain("backup-1"));
  EXPECT_EQ(rig.Naming("backup-1"), 0);
}

TEST_F(Resize, RemovalThatWouldBreakAPromiseIsRefused) {
  const auto refusal = [&](const std::string& name) {
    const auto removal = rig.Remove(name);
    return removal || removal.error().code != Code::kInvalid ? "" : removal.error().message;
  };
  for (const char* name : {"merge-1", "backup-1"}) ASSERT_TRUE(Drain(name));
  EXPECT_THAT(refusal("merge-2"), HasSubstr("no merge node"));
  EXPECT_THAT(refusal("backup-2"), HasSubstr("deep files would be on one machine"));
  EXPECT_FALSE(rig.Remove("write-1").value().finished);
  EXPECT_THAT(refusal("write-2"), HasSubstr("no write node"));
  EXPECT_THAT(refusal("backup-2"), HasSubstr("two machines"));
  EXPECT_THAT(refusal("nobody"), HasSubstr("no node named nobody"));
}

TEST_F(Resize, SecondProcessWithALiveNameIsRefused) {
  sim::Host& twin = *rig.Add("write-twin", "", "write-1").host;
  rig.world.RunFor(5s);
  EXPECT_THAT(twin.halt_reason(), HasSubstr("write-1 is already running at write-1:7000"));
  EXPECT_EQ(rig.proposals(), 64);
  rig.Kill("write-1");
  rig.Start("write-twin");
  rig.world.RunFor(3s);
  EXPECT_EQ(rig.StatusOf("write-1")["address"], "write-twin:7000");
  EXPECT_TRUE(rig.AwaitHealthy());
}

TEST_F(Resize, OtherRoleAndOtherClusterAreRefused) {
  sim::Host& turncoat = *rig.Add("merge-9", "", "backup-1").host;
  Rig::Seat& stray = rig.Add("write-9");
  stray.disk = {.cluster_id = 0xabc, .shard_count = 64};
  rig.Start("write-9");
  rig.world.RunFor(3s);
  EXPECT_THAT(turncoat.halt_reason(), HasSubstr("belongs to a backup node"));
  EXPECT_THAT(stray.host->halt_reason(), HasSubstr("belongs to cluster 0000000000000abc"));
  EXPECT_EQ(rig.proposals(), 64);
}

TEST_F(Resize, HotTagsAreOnlyForThoseWithTheSecret) {
  rig["write-1"].node->base.load = {.debt_bytes = 600, .debt_limit_bytes = 1000, .hot_tags = {{"m042\xff", 900}}};
  rig.world.RunFor(1s);
  auto status = rig.Status();
  EXPECT_THAT(status["hottest_tags"][0]["tag"].get<std::string>(), HasSubstr("m042"));
  EXPECT_EQ(status["debt_bytes"], 600);
  EXPECT_THAT(rig.Get(0, "/status.json"), AllOf(HasSubstr("\"healthy\":true"), Not(HasSubstr("m042"))));
  EXPECT_THAT(rig.Get(0, "/metrics"), AllOf(HasSubstr("tercet_cluster_debt_ratio 0.6"), Not(HasSubstr("m042"))));
  EXPECT_THAT(rig.Get(0, "/health"), HasSubstr("200"));
}

}  // namespace
}  // namespace tercet::test::resize_test
