// After a power cut, wall clocks that a time daemon used to keep have no vote until it has synced them again.

#include "whole/harness/expiry_script.h"

namespace tercet::whole::time_daemon_test {
namespace {

using testing::HasSubstr;

class TimeDaemon : public Expiry {
 protected:
  TimeDaemon() : Expiry({.shards = 1, .writes = 2, .merges = 2, .backups = 1}) {
    Sync(cluster.Nodes());
    EXPECT_EQ(Say("SET brief v EX 60"), "OK");
    EXPECT_EQ(Say("SET k v EX 1800"), "OK");
    EXPECT_EQ(Say("SET plain v"), "OK");
  }

  void SetDaemon(const std::vector<std::string>& nodes, Duration error, std::optional<Duration> bound) {
    for (const std::string& node : nodes) {
      cluster.host(node).SetWallClockError(error);
      cluster.host(node).SetWallClockBound(bound);
    }
  }
  void Sync(const std::vector<std::string>& nodes) {
    SetDaemon(nodes, 0s, 50ms);
    world.RunFor(6s);
  }
  // For two minutes.
  void CutPower(Duration error_afterwards) {
    for (const std::string& node : cluster.Nodes()) cluster.host(node).CutPower();
    SetDaemon(cluster.Nodes(), error_afterwards, std::nullopt);
    world.RunFor(2min);
    for (const std::string& node : cluster.Nodes()) Start(node);
    world.RunFor(20s);
  }
  // That one's node stops too.
  void CutPowerOfAllButOne(Duration length) {
    for (const std::string& node : cluster.Nodes()) {
      node == "merge-1" ? cluster.host(node).Kill() : cluster.host(node).CutPower();
    }
    world.RunFor(length);
    for (const std::string& node : cluster.Nodes()) Start(node);
    world.RunFor(20s);
  }
  void ExpectNoTime() {
    EXPECT_EQ(Read("plain"), Values{"v"});
    for (const char* line : {"GET brief", "GET k", "SET new v EX 60"})
      EXPECT_THAT(Say(line), HasSubstr("the time is not known")) << line;
    EXPECT_THAT(Troubles(), HasSubstr("time-in-doubt"));
  }
  void ExpectTheRightTime() {
    ExpectValue("brief", std::nullopt);
    ExpectValue("k", "v");
    EXPECT_EQ(Say("SET new v EX 60"), "OK");
    EXPECT_THAT(Troubles(), testing::Not(HasSubstr("time-in-doubt")));
  }
};

TEST_F(TimeDaemon, ClocksThatStartAheadExpireNoKeyEarly) {
  CutPower(1h);
  ExpectNoTime();
  Sync(cluster.Nodes());
  ExpectTheRightTime();
}

// A machine with no hardware clock goes on from the time that it last saved.
TEST_F(TimeDaemon, ClocksThatMissedTheStopServeNoExpiredKey) {
  CutPower(-2min);
  ExpectNoTime();
  Sync(cluster.Nodes());
  ExpectTheRightTime();
}

TEST_F(TimeDaemon, MostClocksSufficeAndFewerDoNot) {
  CutPower(1h);
  Sync({"write-1", "merge-1"});
  ExpectNoTime();
  Sync({"backup-1"});
  ExpectTheRightTime();
}

TEST_F(TimeDaemon, AClockThatIsStillBeingSlewedIsNotSynced) {
  CutPower(10s);
  SetDaemon(cluster.Nodes(), 10s, 10s);
  world.RunFor(6s);
  ExpectNoTime();
}

TEST_F(TimeDaemon, ASecondPowerCutDoesNotEndTheWait) {
  CutPower(1h);
  CutPower(1h);
  ExpectNoTime();
}

TEST_F(TimeDaemon, ADaemonIsWaitedForHoweverLongThatTakes) {
  CutPower(1h);
  world.RunFor(20min);
  ExpectNoTime();
  Sync(cluster.Nodes());
  ExpectTheRightTime();
}

TEST_F(TimeDaemon, AnOperatorMayVouchInThePlaceOfOneThatIsGone) {
  CutPower(0s);
  ConfirmTime(cluster);
  world.RunFor(3s);
  ExpectTheRightTime();
  // The daemon is awaited no longer.
  CutPowerOfAllButOne(2min);
  ExpectTheRightTime();
}

// Else nothing would steer the time once most machines had rebooted.
TEST_F(TimeDaemon, AClockThatAgreesWithTheRunningClusterHasItsVoteBack) {
  for (const std::string& node : cluster.Nodes()) {
    cluster.host(node).CutPower();
    SetDaemon({node}, 0s, std::nullopt);
    Start(node);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    world.RunFor(3s);
  }
  SetClocks(cluster.Nodes(), 1h);
  EXPECT_THAT(Troubles(), HasSubstr("ahead of the time that the cluster last knew"));
}

class NoTimeDaemon : public TimeDaemon {
 protected:
  NoTimeDaemon() {
    SetDaemon(cluster.Nodes(), 0s, std::nullopt);
    world.RunFor(6s);
  }
};

TEST_F(NoTimeDaemon, ClocksThatStartAheadExpireNoKeyEarly) {
  CutPower(1h);
  world.RunFor(10min);
  EXPECT_THAT(Say("GET k"), HasSubstr("the time is not known"));
  EXPECT_THAT(Troubles(), HasSubstr("time-in-doubt"));
  SetClocks(cluster.Nodes(), 0s);
  ConfirmTime(cluster);
  ExpectTheRightTime();
}

TEST_F(NoTimeDaemon, ALongStopCountsOnceADaemonHasSyncedTheClocks) {
  CutPower(10min);
  EXPECT_THAT(Troubles(), HasSubstr("time-in-doubt"));
  SetDaemon(cluster.Nodes(), 10min, 50ms);
  world.RunFor(6s);
  ExpectTheRightTime();
}

TEST_F(NoTimeDaemon, ClocksThatStartMinutesAheadExpireNoKeyEarly) {
  ASSERT_EQ(Say("SET k v EX 240"), "OK");
  CutPower(2min);
  EXPECT_THAT(Say("GET k"), HasSubstr("the time is not known"));
  EXPECT_THAT(Troubles(), HasSubstr("time-in-doubt"));
  SetClocks(cluster.Nodes(), 0s);
  ConfirmTime(cluster);
  ExpectTheRightTime();
}

TEST_F(NoTimeDaemon, AStopNeedsNoOperatorIfOneMachineHasNotRebooted) {
  CutPowerOfAllButOne(10min);
  ExpectTheRightTime();
}

TEST_F(NoTimeDaemon, AStepDuringAStopWithNoRebootIsDoubted) {
  for (const std::string& node : cluster.Nodes()) cluster.host(node).Kill();
  SetDaemon(cluster.Nodes(), 1min, std::nullopt);
  for (const std::string& node : cluster.Nodes()) Start(node);
  world.RunFor(20s);
  EXPECT_THAT(Say("GET brief"), HasSubstr("the time is not known"));
}

}  // namespace
}  // namespace tercet::whole::time_daemon_test
