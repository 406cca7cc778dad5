// A minority's wrong time must not spread to the machines that start beside it, nor win by an operator's order.

#include "peer/command_options.h"
#include "time/cluster_clock.h"
#include "whole/harness/moved_clocks.h"

namespace tercet::whole::minority_clock_test {
namespace {

using testing::HasSubstr;

class OneClockOfThree : public MovedClocks {
 protected:
  OneClockOfThree() : MovedClocks({.shards = 1, .writes = 1, .merges = 1, .backups = 1}) {}

  void SetUp() override {
    MovedClocks::SetUp();
    cluster.host("merge-1").CutPower();
    world.RunFor(5s);
  }

  void ReturnNear(const std::string& node) {
    for (const char* other : {"write-1", "backup-1"}) {
      if (other != node) world.SlowLink(cluster.host("merge-1"), cluster.host(other), {.delay = 50ms});
    }
    Start("merge-1");
  }
};

TEST_F(OneClockOfThree, ALeapDoesNotSpreadToAMachineThatStarts) {
  ASSERT_EQ(Say("SET k v EX 3600"), "OK");
  Move("write-1", 2h);
  world.RunFor(10s);
  ReturnNear("write-1");
  for (int reads = 0; reads < 100; ++reads, world.RunFor(100ms)) ASSERT_NE(Say("GET k"), "nil");
  ExpectValue("k", "v");
  ExpectTimelyExpiry();
}

TEST_F(OneClockOfThree, ALeapPutsNoRestartInDoubt) {
  Move("write-1", 2h);
  world.RunFor(10s);
  StopAllFor(1s);
  world.RunFor(kUntilClocksAreRead);
  ExpectTimelyExpiry();
}

TEST_F(OneClockOfThree, AnOwnerThatIsSlewedAheadEndsNoLockEarly) {
  ASSERT_EQ(Say("SET lock v NX EX 75"), "OK");
  Slew({"write-1"}, 6s, Wall::kEndsWrong);  // It takes 72 s.
  EXPECT_THAT(Say("GET lock"), HasSubstr("CLUSTERDOWN"));
  EXPECT_THAT(Troubles(), HasSubstr("time-in-doubt"));

  ASSERT_EQ(Say("SET k v PXAT " + UnixMsIn(5s)), "OK");
  ReturnNear("write-1");
  for (int reads = 0; reads < 35; ++reads, world.RunFor(100ms)) ASSERT_NE(Say("GET k"), "nil");
  world.RunFor(kUntilClocksAreRead);
  ExpectTimelyExpiry();
}

TEST_F(OneClockOfThree, AnOwnerThatIsSlewedBackShowsNoExpiredKey) {
  ASSERT_EQ(Say("SET k v EX 69"), "OK");
  Slew({"write-1"}, -6s, Wall::kEndsWrong);
  EXPECT_THAT(Say("GET k"), HasSubstr("CLUSTERDOWN"));
}

TEST_F(OneClockOfThree, TheDisputeEndsOnceTheWallClocksAgree) {
  Slew({"write-1"}, 6s);
  world.RunFor(kUntilClocksAreRead);
  ExpectTimelyExpiry();
}

TEST_F(OneClockOfThree, AWallClockThatIsSetNearlyRightEndsTheDispute) {
  Move("backup-1", 1min);
  world.RunFor(kUntilClocksAreRead);
  SetClocks({"backup-1"}, 300ms);
  ExpectTimelyExpiry();
}

TEST_F(OneClockOfThree, ALeapWinsNoDisputeByAConfirmation) {
  ASSERT_EQ(Say("SET k v EX 3600"), "OK");
  Move("write-1", 2h);
  world.SlowLink(cluster.host("write-1"), cluster.host("backup-1"), {.delay = 50ms});
  cluster.host("merge-1").Boot();  // Questions to it now fail at once.
  world.RunFor(kUntilClocksAreRead);
  EXPECT_FALSE(TryToConfirmTime(cluster));
  EXPECT_THAT(Say("GET k"), HasSubstr("CLUSTERDOWN"));
  SetClocks({"write-1"}, 0s);
  EXPECT_EQ(Say("GET k"), "v");
}

class AMinorityOfClocks : public MovedClocks {
 protected:
  AMinorityOfClocks() : MovedClocks({.shards = 1, .writes = 1, .merges = 4}) {}
};

TEST_F(AMinorityOfClocks, ExpiresNothingThoughItIsMostOfThoseThatAreHeard) {
  ASSERT_EQ(Say("SET k v EX 3600"), "OK");
  for (const char* node : {"merge-3", "merge-4"}) Cut("write-1", node);
  for (const char* node : {"write-1", "merge-1", "merge-2"}) Move(node, 2h);
  for (const char* node : {"merge-1", "merge-2"}) {
    for (const char* other : {"merge-3", "merge-4"}) Cut(node, other);
  }
  for (int reads = 0; reads < 50; ++reads, world.RunFor(100ms)) ASSERT_NE(Say("GET k"), "nil");
}

TEST_F(AMinorityOfClocks, LosesNoKeyToTheMajorityThatMissedItsConfirmation) {
  SetAndConfirmClocks(cluster, 2h);
  world.RunFor(10s);
  for (const std::string& node : cluster.Nodes(Role::kMerge)) CutFromCluster(node);
  world.RunFor(kUntilClocksAreRead);
  SetClocks(cluster.Nodes(), 0s);
  world.RunFor(30s);
  EXPECT_THAT(Troubles(), testing::HasSubstr("time-in-doubt"));

  const std::vector<std::string> rest = {"write-1", "backup-1", "backup-2"};
  for (const std::string& node : rest) cluster.host(node).Kill();
  for (const std::string& node : rest) Start(node);
  world.RunFor(10s);
  ConfirmTime(cluster);
  ASSERT_EQ(Say("SET k v EX 3600"), "OK");
  world.RunFor(kUntilClocksAreRead);
  SetClocks(cluster.Nodes(Role::kMerge), 2h);  // They have yet to reach a time server.
  for (const std::string& node : cluster.Nodes(Role::kMerge)) world.Heal(cluster.host("write-1"), cluster.host(node));
  for (int reads = 0; reads < 200; ++reads, world.RunFor(50ms)) {
    if (reads == 100) world.HealAll();
    ASSERT_NE(Say("GET k"), "nil");
  }
  SetClocks(cluster.Nodes(), 0s);
  ExpectValue("k", "v");
  ExpectTimelyExpiry();
}

// The owner sees the same if the machines that are down have kept the right time.
TEST_F(AMinorityOfClocks, LosesNoKeyIfTheMachinesThatAreDownHaveJoinedIt) {
  ASSERT_EQ(Say("SET k v"), "OK");
  SetClocks({"merge-1", "backup-1", "backup-2"}, -10min);
  for (const char* node : {"merge-3", "merge-4"}) {
    cluster.host(node).CutPower();
    cluster.host(node).SetWallClockError(-10min);
    world.RunFor(12s);
  }
  Say("PEXPIREAT k " + UnixMsIn(10s));
  world.RunFor(12s);
  EXPECT_THAT(Say("GET k"), HasSubstr("CLUSTERDOWN"));
  ConfirmTime(cluster);
  EXPECT_EQ(Say("GET k"), "v");
}

class MostMachinesDown : public MovedClocks {
 protected:
  MostMachinesDown() : MovedClocks({.shards = 1, .writes = 1, .merges = 4}) {}

  void SetUp() override {
    MovedClocks::SetUp();
    ASSERT_EQ(Say("SET k v"), "OK");
    for (const std::string& node : down) {
      cluster.host(node).CutPower();
      world.RunFor(12s);
    }
    ASSERT_EQ(Say("SET k v"), "OK");
  }
  void StepThoseThatAreUp(Duration error) {
    for (const char* node : {"write-1", "merge-1", "backup-1"}) cluster.host(node).SetWallClockError(error);
  }

  const std::vector<std::string> down = {"merge-2", "merge-3", "merge-4", "backup-2"};
};

TEST_F(MostMachinesDown, TheRestDoubtAStepBackUntilItIsConfirmed) {
  StepThoseThatAreUp(-10min);
  for (int writes = 0; writes < 10; ++writes, world.RunFor(700ms))
    ASSERT_THAT(Say("PEXPIREAT k " + UnixMsIn(-5min)), testing::HasSubstr("CLUSTERDOWN"));
  EXPECT_THAT(Troubles(), testing::HasSubstr("time-in-doubt"));
  ConfirmTime(cluster);
  EXPECT_EQ(Say("PEXPIREAT k " + UnixMsIn(-5min)), "1");
  for (int left = 300; left > 290; --left, world.RunFor(1s)) ASSERT_EQ(Say("TTL k"), std::to_string(left));
}

TEST_F(MostMachinesDown, TheRestExpireNothingByAStepAheadAndEndTheDoubtWhenItIsUndone) {
  ASSERT_EQ(Say("SET k v EX 7200"), "OK");
  StepThoseThatAreUp(3h);
  world.RunFor(kUntilClocksAreRead);
  EXPECT_THAT(Troubles(), testing::HasSubstr("time-in-doubt"));
  EXPECT_EQ(Say("GET k"), "v");
  StepThoseThatAreUp(0s);
  world.RunFor(kUntilClocksAreRead);
  for (const std::string& node : down) Start(node);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ExpectValue("k", "v");
  ExpectTimelyExpiry();
}

// Only merge-4 has counted a confirmation, as when the others run release 0.4.0.
class OneHigherCount : public AMinorityOfClocks {
 protected:
  void SetUp() override {
    AMinorityOfClocks::SetUp();
    world.RunFor(10s);
    cluster.host("merge-4").Kill();
    ASSERT_TRUE(Succeeded(SavedNumber(cluster.host("merge-4").Boot(), "time-confirmations").SaveNow(1)));
    cluster.host("merge-4").Kill();
  }
};

TEST_F(OneHigherCount, ConfirmsNoLaterStepByItsRestart) {
  ASSERT_EQ(Say("SET k v EX 3600"), "OK");
  SetClocks(cluster.Nodes(), 2h);
  Start("merge-4");
  world.RunFor(20s);
  ExpectValue("k", "v");
}

TEST_F(AMinorityOfClocks, IsNotConfirmedWhileItIsCutOff) {
  ASSERT_EQ(Say("SET k v EX 3600"), "OK");
  world.RunFor(6s);
  const std::vector<std::string> two = {"merge-3", "merge-4"};
  for (const std::string& node : two) {
    cluster.host(node).CutPower();
    cluster.host(node).SetWallClockError(2h);
    for (const std::string& other : cluster.Nodes()) {
      if (!Contains(two, other)) Cut(node, other);
    }
  }
  for (const std::string& node : two) Start(node);
  world.RunFor(8s);
  EXPECT_FALSE(TryToConfirmTime(cluster));
  world.HealAll();
  for (int reads = 0; reads < 100; ++reads, world.RunFor(100ms)) ASSERT_NE(Say("GET k"), "nil");
  ExpectTimelyExpiry();
}

TEST_F(AMinorityOfClocks, GainsNothingByAConfirmationFromBeforeTheOthersRestarted) {
  SetAndConfirmClocks(cluster, -5s);
  SetAndConfirmClocks(cluster, 0s);
  sim::Host& sleeper = cluster.host("merge-4");
  sleeper.Pause(true);
  std::vector<std::string> others = cluster.Nodes();
  std::erase(others, "merge-4");
  for (const std::string& node : others) cluster.host(node).Kill();
  for (const std::string& node : others) Start(node);
  world.RunFor(40s);
  sleeper.LoseTime(40s);
  sleeper.Pause(false);
  world.RunFor(20s);
  ExpectTimelyExpiry();
}

}  // namespace
}  // namespace tercet::whole::minority_clock_test
