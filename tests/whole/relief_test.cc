// Which faults cost a write node its shards, under load.

#include "base/hash.h"
#include "whole/harness/under_load.h"

namespace tercet::whole::relief_test {
namespace {

TEST_F(UnderLoad, AStutterOfOneNodeAfterAnotherMovesNothing) {
  const uint64_t proposals = world.counter("control.proposed");
  for (const std::string& name : cluster.Nodes()) {
    Stutter(name, 30ms, 15ms);
    EXPECT_LT(LongestWaitIn(5s), 50ms) << name;
    EXPECT_EQ(cluster.Status().value().at("degraded"), false) << name;
    stutters.Reset();
  }
  EXPECT_EQ(world.counter("control.proposed"), proposals);
}

TEST_F(UnderLoad, ASecondOfLongStallsMovesNothing) {
  for (const std::string& name : cluster.Nodes(Role::kWrite)) {
    Stutter(name, 20ms, 250ms);
    world.RunFor(1s);
    stutters.Reset();
    world.RunFor(5s);
  }
  EXPECT_EQ(cuts(), 0);
}

class Stalls : public UnderLoad, public testing::WithParamInterface<std::pair<int, int>> {};

// Its commits are quick, since it reads, logs and answers between two stalls.
TEST_P(Stalls, BeforeANodeReadsItsSocketsCostItItsShardsWithinFiveSecondsUntilTheyEnd) {
  Stutter("write-1", 1ms * GetParam().first, 1ms * GetParam().second);
  world.RunFor(5s);
  EXPECT_EQ(Owned("write-1"), 0);
  world.RunFor(2s);
  EXPECT_LT(LongestWaitIn(20s), 50ms);
  EXPECT_EQ(cuts(), 1);
  stutters.Reset();
  world.RunFor(35s);
  EXPECT_EQ(Owned("write-1"), 2);
}

INSTANTIATE_TEST_SUITE_P(, Stalls, testing::Values(std::pair(20, 250), std::pair(200, 300), std::pair(20, 400)));

TEST_F(UnderLoad, ThreeSlowLinksAreRelievedOneAfterAnother) {
  const std::vector<std::string> slow = {"write-1", "write-2", "write-3"};
  for (const std::string& name : slow) world.SlowHost(cluster.host(name), {40ms});
  for (uint64_t relieved = 1; relieved <= slow.size(); ++relieved) {
    ASSERT_TRUE(world.RunUntil([&] { return cuts() >= relieved; }, 15s)) << relieved;
    world.RunFor(4s);
    ASSERT_EQ(cuts(), relieved);
  }
  for (const std::string& name : slow) EXPECT_EQ(Owned(name), 0) << name;
  EXPECT_LT(LongestWaitIn(10s), 50ms);
}

TEST_F(UnderLoad, AnOwnerThatWaitsForItsMembersKeepsItsShards) {
  const std::string tag = cluster.TagIn(0);
  const std::vector<std::string> members = Names(cluster.PlacementOf(tag).members);
  Stutter(members[0], 30ms, 15ms);
  for (const std::string& name : {members[1], members[2]}) cluster.host(name).drive().faults().delay = 150ms;
  EXPECT_GT(LongestWaitIn(2s), 150ms);
  for (int second = 0; second < 30; ++second, world.RunFor(1s)) ASSERT_EQ(cluster.OwnerOf(tag), members[0]);
  EXPECT_LT(LongestWaitIn(5s), 50ms);
}

TEST_F(NearTheLimit, NoHeirIsRelievedAfterAKill) {
  SetRate(200);
  world.RunFor(3s);
  cluster.host("write-1").Kill();
  EXPECT_GT(LongestWaitIn(20s), 100ms);
  EXPECT_EQ(cuts(), 0);
}

TEST_F(NearTheLimit, NoNodeIsRelievedWhenThreeOwnersAndABackupDieAtOnce) {
  SetRate(200);
  world.RunFor(30s);
  for (const char* name : {"write-1", "write-4", "write-7", "backup-1"}) cluster.host(name).Kill();
  world.RunFor(45s);
  EXPECT_EQ(cuts(), 0);
}

TEST_F(NearTheLimit, NoNodeIsRelievedInASurge) {
  for (const int64_t rate : {200, 300, 400, 600}) {
    SetRate(rate);
    world.RunFor(4s);
  }
  EXPECT_GT(LongestWaitIn(1s), 500ms);
  EXPECT_EQ(cuts(), 0);
}

TEST_F(NearTheLimit, TheOwnerOfAHotShardIsNotRelieved) {
  loads.front().SetRate(2000);
  EXPECT_GT(LongestWaitIn(20s), 500ms);
  EXPECT_EQ(cuts(), 0);
}

TEST_F(NearTheLimit, NoOwnerIsRelievedOfAShardThatIsFarTooHotForAny) {
  loads.front().SetRate(6000);
  world.RunFor(40s);
  EXPECT_EQ(world.counter("control.relieved"), 0);
}

TEST_F(NearTheLimit, TheOwnerOfAHotShardIsRelievedIfItStallsToo) {
  loads.front().SetRate(600);
  world.RunFor(10s);
  const std::string owner = cluster.OwnerOf(cluster.TagIn(0));
  Stutter(owner, 20ms, 300ms);
  world.RunFor(5s);
  EXPECT_EQ(Owned(owner), 0);
}

TEST_F(NearTheLimit, ANodeWhoseCpuIsFarSlowerIsRelieved) {
  SetRate(100);
  cluster.host("write-1").ChargeForCpu(sim::CpuCost::Times(300));
  EXPECT_TRUE(world.RunUntil([&] { return cuts() > 0; }, 8s));
  world.RunFor(10s);
  EXPECT_LT(LongestWaitIn(2s), 100ms);
}

// Each loop gets three fifths of a core. At the peak it runs for half of the time, and waits for the core for a third.
class ShortOfCores : public UnderLoad {
 protected:
  static constexpr int64_t kPeakRate = 280;

  void SetUp() override {
    UnderLoad::SetUp();
    for (const std::string& name : cluster.Nodes(Role::kWrite))
      cluster.host(name).ChargeForCpu({.per_event = 2us, .per_byte_read = 400ns, .core_percent = 60});
  }
};

TEST_F(ShortOfCores, ASlowOwnerKeepsItsShardsIfTheyWouldOverloadTheOthers) {
  SetRate(kPeakRate);
  world.RunFor(3s);
  world.SlowHost(cluster.host("write-1"), {40ms});
  EXPECT_LT(LongestWaitIn(12s), 1s);
  EXPECT_EQ(cuts(), 0);
}

TEST_F(ShortOfCores, ARelievedOwnerComesBackWhenASurgeOverloadsTheOthers) {
  cluster.host("write-1").ChargeForCpu({});
  Stutter("write-1", 100ms, 140ms);
  world.RunFor(20s);
  ASSERT_EQ(Owned("write-1"), 0);
  SetRate(kPeakRate);
  world.RunFor(12s);
  EXPECT_GT(Owned("write-1"), 0);
}

// A shard's clients may wait for over 100 ms at one owner and far less at the next.
TEST_F(UnderLoad, LinksThatAreAllNoisyCostNoNodeItsShards) {
  world.RunFor(30s);
  uint64_t longest = 0;
  for (int spell = 0; spell < 40; ++spell) {
    for (const std::string& name : cluster.Nodes())
      world.SlowHost(cluster.host(name), {1ms + 1ms * (Hash(name + std::to_string(spell / 2)) % 24)});
    if (spell == 20) cluster.host("write-1").Kill();
    longest = std::max<uint64_t>(longest, LongestWaitIn(2s) / 1ms);
  }
  EXPECT_GT(longest, 100);
  EXPECT_EQ(cuts(), 0);
}

// A stall that passes for a crash takes its shards before it has been judged.
TEST_F(UnderLoad, ANodeThatFailsOverGetsNoShardBackWhileItStalls) {
  Stutter("write-1", 20ms, 250ms);
  world.RunFor(7 * 270ms - 10ms);
  stutters.Reset();
  cluster.host("write-1").Pause(true);
  world.RunFor(2s);
  ASSERT_EQ(Owned("write-1"), 0);
  ASSERT_EQ(cuts(), 0);
  Stutter("write-1", 20ms, 250ms);
  world.RunFor(1s);
  EXPECT_LT(LongestWaitIn(20s), 50ms);
  stutters.Reset();
  world.RunFor(35s);
  EXPECT_EQ(Owned("write-1"), 2);
}

}  // namespace
}  // namespace tercet::whole::relief_test
