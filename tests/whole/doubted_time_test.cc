// What expires, and what is shown, while the wall clocks and the time that the cluster has kept disagree.

#include "whole/harness/expiry_script.h"
#include "whole/harness/plain_client.h"

namespace tercet::whole::doubted_time_test {
namespace {

using testing::HasSubstr;
using testing::Not;

class DoubtedTime : public Expiry {
 protected:
  DoubtedTime() : Expiry({.shards = 1, .writes = 2, .merges = 4, .backups = 1}) {}

  void ExpectRefused(const std::string& line) { EXPECT_THAT(Say(line), HasSubstr("the time is not known")) << line; }
  void StopAll() {
    for (const std::string& node : cluster.Nodes()) cluster.host(node).CutPower();
  }
  void StartWithClocksAt(const std::vector<std::string>& nodes, Duration error) {
    for (const std::string& node : nodes) {
      cluster.host(node).SetWallClockError(error);
      Start(node);
    }
  }
  void RebootMostOutOfReachOfTheRest(Duration error) {
    for (const std::string& node : most) {
      cluster.host(node).CutPower();
      for (const std::string& other : rest) Cut(node, other);
    }
    StartWithClocksAt(most, error);
  }

  std::vector<std::string> most = {"write-1", "write-2", "backup-1", "merge-1"};
  std::vector<std::string> rest = {"merge-2", "merge-3", "merge-4"};
};

TEST_F(DoubtedTime, AKeyThatExpiredBeforeOrDuringALongStopIsNeitherShownNorRevived) {
  Load("lasting", 100, 100, 30 * kDay);
  ASSERT_EQ(Say("SET before v EX 20"), "OK");
  ASSERT_EQ(Say("SET during v EX 3600"), "OK");
  world.RunFor(21s);
  StopAllWithClocksAt(2 * kDay);
  for (const char* line : {"GET before", "PERSIST before", "GET during", "PERSIST during"}) ExpectRefused(line);
  EXPECT_EQ(Say("EXISTS lasting{1}"), "1");
  ConfirmTime(cluster);
  for (const char* key : {"before", "during"}) ExpectValue(key, std::nullopt);
}

TEST_F(DoubtedTime, AStepAheadOfEveryClockExpiresNothingHoweverLongItLasts) {
  ASSERT_EQ(Say("SET k v EX 3600"), "OK");
  SetClocks(cluster.Nodes(), 2h);
  world.RunFor(35min);
  ExpectValue("k", "v");
  EXPECT_THAT(Troubles(), HasSubstr("tercet confirm-time"));
  ConfirmTime(cluster);
  ExpectValue("k", std::nullopt);
}

TEST_F(DoubtedTime, AConfirmationJustAfterTheClocksWerePutRightDoesNotConfirmTheWrongOnes) {
  ASSERT_EQ(Say("SET k v EX 3600"), "OK");
  SetClocks(cluster.Nodes(), 2h);
  for (const std::string& node : cluster.Nodes()) cluster.host(node).SetWallClockError(0s);
  ConfirmTime(cluster);
  ExpectValue("k", "v");
}

TEST_F(DoubtedTime, AConfirmationJustAfterAStepConfirmsThatStep) {
  for (const Duration error : {Duration(2h), Duration(1h)}) {
    for (const std::string& node : cluster.Nodes()) cluster.host(node).SetWallClockError(error);
    ConfirmTime(cluster);
    world.RunFor(kUntilClocksAreRead);
    EXPECT_EQ(Troubles(), "[]");
  }
}

TEST_F(DoubtedTime, RefusesEverySpanThatItWouldChangeByOverAThousandth) {
  ASSERT_EQ(Say("SET k v EX 600"), "OK");
  for (const Duration step : {Duration(60s), Duration(-60s)}) {
    SetClocks(cluster.Nodes(), step);
    for (const char* line : {"SET k new EX 30", "SET lock v NX PX 30000", "EXPIRE k 30", "EXPIRE k 560 LT",
                             "EXPIRE k 5 GT", "GETEX k EX 30", "TTL k"})
      ExpectRefused(line);
    EXPECT_EQ(Say("SET reading v EX 86400"), "OK");
    EXPECT_EQ(Say("EXPIRE reading 86400"), "1");
  }
  SetClocks(cluster.Nodes(), 0s);
  ExpectValue("k", "v");
  EXPECT_EQ(Say("TTL k"), "588");
  EXPECT_EQ(Say("EXISTS lock"), "0");
}

TEST_F(DoubtedTime, AStepBackOfEveryClockShowsNoOverdueKey) {
  ASSERT_EQ(Say("SET k v EX 10"), "OK");
  SetClocks(cluster.Nodes(), -2h);
  world.RunFor(10s);
  ExpectRefused("GET k");
  ExpectRefused("SET other v PXAT " + UnixMsIn(-1h));
  SetClocks(cluster.Nodes(), 0s);
  ExpectValue("k", std::nullopt);
  EXPECT_THAT(Troubles(), Not(HasSubstr("confirm-time")));
}

TEST_F(DoubtedTime, ADeadlineNamedJustAfterEveryClockWentBackDeletesNothing) {
  for (const std::string command : {"PEXPIREAT k ", "SET k v PXAT ", "GETEX k PXAT "}) {
    for (Duration delay = 0ms; delay < 3s; delay += 700ms) {
      ASSERT_EQ(Say("SET k v"), "OK");
      for (const std::string& node : cluster.Nodes()) cluster.host(node).SetWallClockError(-10min);
      world.RunFor(delay);
      EXPECT_THAT(Say(command + UnixMsIn(-5min)), testing::HasSubstr("CLUSTERDOWN"));
      SetClocks(cluster.Nodes(), 0s);
      world.RunFor(kUntilClocksAreRead);
      EXPECT_EQ(Say("TTL k"), "-1") << command << "after " << delay / 1ms << " ms";
    }
  }
}

// The owner's time passes the second deadline a moment later.
TEST_F(DoubtedTime, AStepBackThatSparesTheOwnerDeletesNoKey) {
  std::vector<std::string> stepped = cluster.Nodes();
  std::erase(stepped, cluster.OwnerOf("k"));
  stepped.resize(4);
  for (const std::string command :
       {"PEXPIREAT k ", "SET k v PXAT ", "GETEX k PXAT ", "IMPORT k OVERWRITE VALUE v PXAT "}) {
    for (const Duration deadline : {Duration(-5min), Duration(300ms)}) {
      ASSERT_EQ(Say("SET k v"), "OK");
      ASSERT_EQ(Say("PEXPIREAT other " + UnixMsIn(-5min)), "0");
      for (const std::string& node : stepped) cluster.host(node).SetWallClockError(-10min);
      ExpectRefused(command + UnixMsIn(deadline));
      EXPECT_EQ(Say("PEXPIREAT other " + UnixMsIn(-11min)), "0");
      world.RunFor(400ms);
      EXPECT_EQ(Say("TTL k"), "-1") << command;
      SetClocks(cluster.Nodes(), 0s);
      world.RunFor(kUntilClocksAreRead);
    }
  }
}

TEST_F(DoubtedTime, NoWriteOfADirectClientPassesOneThatWaitedAndWasRefused) {
  ASSERT_EQ(Say("SET k v"), "OK");
  PlainClient direct(cluster, world.AddHost("direct").Boot(), cluster.AddressOf(cluster.OwnerOf("k")));
  ASSERT_EQ(direct.Call({"SET", "k", "v"}), "OK");
  for (const std::string& node : cluster.Nodes()) cluster.host(node).SetWallClockError(-10min);
  direct.stream().Write("SET k old PXAT " + UnixMsIn(-5min) + "\r\nSET k new\r\n");
  EXPECT_THAT(direct.Next(), HasSubstr("the time is not known"));
  EXPECT_THAT(direct.Next(), HasSubstr("CLUSTERDOWN"));
  ExpectValue("k", "v");
}

TEST_F(DoubtedTime, GivesNoLockThatExpiresAsItIsWritten) {
  const auto lock = [this] { return Say("SET lock v NX PXAT " + UnixMsIn(-10min + 900ms)); };
  ASSERT_EQ(Say("SET k v PX 1"), "OK");
  world.RunFor(1s);
  ASSERT_EQ(Say("GET k"), "nil");  // The shard has logged the time.
  for (const std::string& node : cluster.Nodes()) cluster.host(node).SetWallClockError(-10min);
  EXPECT_THAT(lock(), HasSubstr("the time is not known"));
  world.RunFor(kUntilClocksAreRead);
  EXPECT_THAT(lock(), HasSubstr("the time is not known"));
  ConfirmTime(cluster);
  EXPECT_THAT(lock(), HasSubstr("the key would expire at once"));
  EXPECT_EQ(Say("SET lock v NX PXAT " + UnixMsIn(-10min - 100ms)), "OK");
}

TEST_F(DoubtedTime, AStepBackOfMachinesThatAreOutOfReachDeletesNoKey) {
  ASSERT_EQ(Say("SET k v"), "OK");
  cluster.host("control-1").CutPower();
  for (const std::string& node : cluster.Nodes(Role::kMerge)) {
    Cut(cluster.OwnerOf("k"), node);
    cluster.host(node).SetWallClockError(-10min);
  }
  world.RunFor(kUntilClocksAreRead);
  ExpectRefused("PEXPIREAT k " + UnixMsIn(-5min));
  EXPECT_EQ(Say("GET k"), "v");
}

TEST_F(DoubtedTime, APastDeadlineDeletesAtOnceThoughAMinorityIsBehindOrSilent) {
  ASSERT_EQ(Say("SET k v"), "OK");
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  const std::vector<std::string> merges = cluster.Nodes(Role::kMerge);
  cluster.host(*std::ranges::find_if(merges, [&](const auto& node) { return !Contains(members, node); })).Pause(true);
  for (const char* node : {"write-1", "write-2"}) cluster.host(node).SetWallClockError(-10min);
  const Instant began = world.Now();
  EXPECT_EQ(Say("PEXPIREAT k " + UnixMsIn(-5min)), "1");
  EXPECT_LT(world.Now() - began, 500ms);
  EXPECT_EQ(Say("GET k"), "nil");
}

TEST_F(DoubtedTime, APastDeadlineStillDeletesOnceOnlyTheOwnersClockProvesToHaveGoneBack) {
  ASSERT_EQ(Say("SET k v"), "OK");
  cluster.host(cluster.OwnerOf("k")).SetWallClockError(-10min);
  EXPECT_EQ(Say("EXPIRE k 30"), "1");
  world.RunFor(1500ms);
  EXPECT_EQ(Say("PEXPIREAT k " + UnixMsIn(-5min)), "1");
  ExpectValue("k", std::nullopt);
}

TEST_F(DoubtedTime, OutlastsTheMachinesWhoseClocksStepped) {
  ASSERT_EQ(Say("SET k v"), "OK");
  SetClocks({"write-1", "merge-2", "merge-3", "merge-4"}, -10min);
  for (const char* node : {"merge-3", "merge-4"}) {
    cluster.host(node).CutPower();
    world.RunFor(12s);
  }
  ExpectRefused("PEXPIREAT k " + UnixMsIn(-5min));
  EXPECT_THAT(Troubles(), HasSubstr("time-in-doubt"));
  SetClocks(cluster.Nodes(), 0s);
  EXPECT_THAT(Troubles(), Not(HasSubstr("time-in-doubt")));
  ExpectValue("k", "v");
}

TEST_F(DoubtedTime, AStepBackDuringAPauseIsNoStop) {
  ASSERT_EQ(Say("SET k v EX 3600"), "OK");
  for (const std::string& node : cluster.Nodes()) cluster.host(node).Pause(true);
  SetClocks(cluster.Nodes(), -2h);
  for (const std::string& node : cluster.Nodes()) cluster.host(node).Pause(false);
  world.RunFor(10s);
  ExpectValue("k", "v");
  ASSERT_EQ(Say("SET lasting v EX 31536000"), "OK");
  EXPECT_NEAR(std::stod(Say("PEXPIRETIME lasting")), std::stod(UnixMsIn(kYear)), 1000);
}

TEST_F(DoubtedTime, AStartBehindTheSavedTimeRevivesNothingAndLosesNothing) {
  Load("lasting", 100, 100, 30 * kDay);
  ASSERT_EQ(Say("SET old v EX 20"), "OK");
  world.RunFor(21s);
  StopAllWithClocksAt(-2h);
  ExpectRefused("GET old");
  ExpectRefused("SET new v EX 3600");
  ExpectRefused("GET lasting{1}");  // The stop may have been of any length.
  SetClocks(cluster.Nodes(), 0s);
  EXPECT_THAT(Troubles(), Not(HasSubstr("confirm-time")));
  ExpectValue("old", std::nullopt);
  EXPECT_EQ(Say("EXISTS lasting{1}"), "1");
}

TEST_F(DoubtedTime, AfterACorrectionOfDaysNoAbsoluteDeadlineDeletesItsKey) {
  Put("k", "old");
  SetAndConfirmClocks(cluster, 2 * kDay);
  SetClocks(cluster.Nodes(), 0s);
  ExpectRefused("SET k new PXAT " + UnixMsIn(1h));
  ExpectRefused("PEXPIREAT k " + UnixMsIn(1h));
  ConfirmTime(cluster);
  ExpectValue("k", "old");
}

TEST_F(DoubtedTime, MachinesThatMissedAConfirmationDoNotUndoIt) {
  StopAllWithClocksAt(2h);
  for (const char* node : {"merge-3", "merge-4"}) CutFromCluster(node);
  world.RunFor(5s);
  SetAndConfirmClocks(cluster, 0s);
  ASSERT_EQ(Say("SET k v EX 3600"), "OK");
  world.HealAll();
  for (int reads = 0; reads < 200; ++reads, world.RunFor(100ms)) ASSERT_EQ(Say("GET k"), "v");
  EXPECT_THAT(Troubles(), Not(HasSubstr("confirm-time")));
}

TEST_F(DoubtedTime, OneSlowClockInTheFirstMajorityDoesNotSetIt) {
  StopAll();
  world.RunFor(12s);
  cluster.host("merge-1").SetWallClockError(-8s);
  for (const std::string& node : most) Start(node);
  world.RunFor(5s);
  StartWithClocksAt(rest, 0s);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  world.RunFor(kUntilClocksAreRead);
  ASSERT_EQ(Say("SET k v PXAT " + UnixMsIn(1s)), "OK");
  world.RunFor(1100ms);
  ExpectValue("k", std::nullopt);
}

TEST_F(DoubtedTime, AMinorityOfSlowClocksThatStartsAloneShowsNoOverdueKey) {
  ASSERT_EQ(Say("SET k v EX 60"), "OK");
  StopAll();
  world.RunFor(2min);
  StartWithClocksAt({"write-1", "write-2", "backup-1"}, -2min);
  world.RunFor(20s);
  Put("plain", "v");
  ExpectRefused("GET k");
  ExpectRefused("PERSIST k");
}

TEST_F(DoubtedTime, RebootedMachinesWaitForThoseThatMayHaveKeptRunning) {
  ASSERT_EQ(Say("SET k v EX 3600"), "OK");
  world.RunFor(kUntilClocksAreRead);
  RebootMostOutOfReachOfTheRest(2h);
  world.RunFor(20s);
  EXPECT_NE(Say("GET k"), "nil");
  world.HealAll();
  world.RunFor(20s);
  ExpectValue("k", "v");
}

TEST_F(DoubtedTime, RebootedMachinesYieldToThoseThatStartedWithoutOneOfThem) {
  StopAll();
  for (const std::string& node : cluster.Nodes()) {
    if (node != "merge-1") Start(node);
  }
  world.RunFor(20s);
  ASSERT_EQ(Say("SET k v EX 3600"), "OK");
  RebootMostOutOfReachOfTheRest(2h);
  world.RunFor(4s);
  world.HealAll();
  world.RunFor(20s);
  ExpectValue("k", "v");
}

TEST_F(DoubtedTime, RebootedMachinesThatHaveStoppedWaitingYieldToThoseThatKeptRunning) {
  most = cluster.Nodes(Role::kMerge);
  rest = {"write-1", "write-2", "backup-1"};
  ASSERT_EQ(Say("SET k v EX 3600"), "OK");
  HandOver();
  for (const std::string& node : rest) Cut(node, "control-1");
  RebootMostOutOfReachOfTheRest(2h);
  world.RunFor(6min);
  EXPECT_THAT(Troubles(), Not(HasSubstr("confirm-time")));
  world.HealAll();
  world.RunFor(20s);
  StartWithClocksAt({"write-1"}, 0s);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy(5min)));
  ExpectValue("k", "v");
}

TEST_F(DoubtedTime, AStopCountsUnaidedThoughAMachineNeverReturns) {
  ASSERT_EQ(Say("SET k v EX 3600"), "OK");
  HandOver();
  StopAll();
  StartWithClocksAt(most, 2h);
  world.RunFor(6min);
  ExpectValue("k", std::nullopt);
}

TEST_F(Expiry, APageOfKeysWithNoDeadlineIsServedThoughDoubtfulOnesFollowIt) {
  Load("a", 1000, 1, std::nullopt);
  Load("b", 1000, 1, 1h);
  StopAllWithClocksAt(3 * kDay);
  const Reply page = Client(cluster).Call("write-1", {"RANGE", "a", "", "LIMIT", "1000"});
  EXPECT_EQ(page.items.size(), 2000) << page.text;
}

struct DoubtedTimeOfForty : Expiry {
  DoubtedTimeOfForty() : Expiry({.shards = 1, .writes = 1, .merges = 38, .backups = 1}) {}

  void StepBack(const std::vector<std::string>& nodes) {
    for (const std::string& node : nodes) cluster.host(node).SetWallClockError(-10min);
  }
};

// The owner and its 14 neighbours are spared, since machines are in the order of their ids.
TEST_F(DoubtedTimeOfForty, AStepBackThatSparesARackDeletesNoKey) {
  ASSERT_EQ(Say("SET k v"), "OK");
  std::vector<std::string> nodes = cluster.Nodes();
  std::ranges::sort(nodes, {}, [this](const std::string& node) { return MachineIdOf(cluster.MachineOf(node)); });
  std::ranges::rotate(nodes, std::ranges::find(nodes, "write-1"));
  StepBack({nodes.begin() + 15, nodes.end()});
  EXPECT_THAT(Say("PEXPIREAT k " + UnixMsIn(-5min)), HasSubstr("the time is not known"));
  EXPECT_EQ(Say("GET k"), "v");
}

TEST_F(DoubtedTimeOfForty, NoNewDeadlinePassesBeforeThePollsHaveFollowedAStepBack) {
  ASSERT_EQ(Say("SET k v"), "OK");
  StepBack(cluster.Nodes());
  Say("PEXPIREAT k " + UnixMsIn(4100ms));
  for (int reads = 0; reads < 60; ++reads, world.RunFor(100ms)) ASSERT_NE(Say("GET k"), "nil");
}

struct DoubtedTimeOnTwoMachines : Expiry {
  DoubtedTimeOnTwoMachines() : Expiry({.shards = 1}) {
    cluster.edit_flags = [](NodeOptions& options) { options.machine = std::string("host-") + options.name.back(); };
    for (const std::string& node : cluster.Nodes()) {
      Wipe(node);
      Start(node);
    }
  }
};

TEST_F(DoubtedTimeOnTwoMachines, OutlastsARestartOfOneNodeOnEach) {
  ASSERT_EQ(Say("SET k v EX 3600"), "OK");
  SetClocks(cluster.Nodes(), 2h);
  for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) {
    for (const std::string& node : cluster.Nodes(role)) Start(node);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    world.RunFor(kUntilClocksAreRead);
    ExpectValue("k", "v");
    EXPECT_THAT(Troubles(), HasSubstr("confirm-time"));
  }
}

}  // namespace
}  // namespace tercet::whole::doubted_time_test
