#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "control/rig.h"

namespace tercet::test::skew_test {
namespace {

// Three owners of 64 shards, whose rates vary by a fifth from second to second.
class Skew : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(rig.AwaitHealthy()); }

  void Run(int seconds) {
    for (; seconds > 0; --seconds, ++second_) {
      for (ShardId shard = 0; shard < rates.size(); ++shard) {
        rig.stage.writes_per_second[shard] = rates[shard] * (90 + Hash(std::to_string(shard), second_) % 21) / 100;
      }
      rig.world.RunFor(1s);
    }
  }

  // The busiest owner's load against the mean.
  double Unevenness() const {
    std::map<NodeId, double> loads;
    double total = 0;
    double most = 0;
    for (const auto& [shard, placement] : rig.stage.served) {
      total += static_cast<double>(rates[shard]);
      most = std::max(most, loads[placement.owner().node] += static_cast<double>(rates[shard]));
    }
    return 3 * most / total;
  }

  void ExpectRest() {
    const uint64_t proposals = rig.proposals();
    Run(300);
    EXPECT_EQ(rig.proposals(), proposals);
  }

  std::vector<uint64_t> rates = std::vector<uint64_t>(64, 500);
  Rig rig{{.write = 3}};

 private:
  uint64_t second_ = 0;
};

TEST_F(Skew, FourHotShardsOnThreeOwnersComeNearTheBestSplit) {
  // Two of them alone are 1.04 times the mean.
  for (const ShardId shard : {3, 9, 30, 50}) rates[shard] = 17'000;
  Run(1);
  ASSERT_GT(Unevenness(), 1.3);
  Run(15);
  RecordProperty("unevenness", std::to_string(Unevenness()));
  EXPECT_LT(Unevenness(), 1.07);
  ExpectRest();
}

TEST_F(Skew, AMildSkewIsEvenedOutOnlyIfItLasts) {
  rates[3] = rates[9] = 2000;
  ASSERT_NEAR(Unevenness(), 1.2, 0.03);
  Run(15);
  EXPECT_EQ(rig.proposals(), 64);
  Run(20);
  EXPECT_LT(Unevenness(), 1.05);
  ExpectRest();
}

TEST_F(Skew, AMildSkewThatWandersMovesNothing) {
  for (ShardId hot = 0; hot < 30 * 22; hot += 22) {
    rates[hot % 64] = 3500;
    Run(8);
    rates[hot % 64] = 500;
  }
  EXPECT_EQ(rig.proposals(), 64);
}

TEST_F(Skew, ASlowOrAFastOwnerIsNoSkew) {
  for (const uint64_t rate : {100, 1000}) {
    for (const auto& [shard, placement] : rig.stage.served) {
      rates[shard] = placement.owner().node == NodeIdOf("write-1") ? rate : 500;
    }
    Run(60);
    EXPECT_EQ(rig.proposals(), 64);
  }
}

TEST_F(Skew, SharesBecomeEqualAgainWhenTheHotShardCools) {
  rates[3] = 60'000;
  Run(15);
  rates[3] = 500;
  Run(15);
  for (const char* name : {"write-1", "write-2", "write-3"}) EXPECT_GE(rig.Owned(name), 21);
  ExpectRest();
}

TEST_F(Skew, NoHotShardGoesToAThrottledOwner) {
  rig["write-3"].node->base.load.throttling = true;
  rates[3] = rates[9] = 17'000;
  Run(60);
  EXPECT_EQ(rig.proposals(), 64);
}

TEST_F(Skew, AShardTooHotToShareDoesNotStirTheOthers) {
  rates[3] = 60'000;
  Run(30);
  EXPECT_EQ(rig.Count([&](const Placement& placed) { return placed.owner() == rig.stage.served[3].owner(); }), 1);
  ExpectRest();
}

}  // namespace
}  // namespace tercet::test::skew_test
