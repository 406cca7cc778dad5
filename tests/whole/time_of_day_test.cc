// The cluster's clock, as seen through the deadlines that go by it until `tercet upgrade`.

#include "whole/harness/versions_script.h"

namespace tercet::whole::time_of_day_test {
namespace {

class VersionsByTheDay : public VersionsScript {
 protected:
  VersionsByTheDay() : VersionsScript(Era::kBeforeUpgrade) {}
};

TEST_F(VersionsByTheDay, TheLoggedTimeNeverFalls) {
  SetAndDelete("k", 10);
  StopAllWithClocksAt(kYear);
  ExpectVersion("k", std::nullopt);
  StopAllWithClocksAt(0s);
  ExpectVersion("k", std::nullopt);

  // It does not stand still for the year, either.
  SetAndDelete("k", 5);
  world.RunFor(life() - 1s);
  ExpectVersion("k", "5");
  world.RunFor(life() / 10);
  ExpectVersion("k", std::nullopt);
}

TEST_F(VersionsByTheDay, ANewOwnerLearnsTheTimeFromTheManifest) {
  const auto stall_merges = [this] {
    for (const char* merger : {"merge-1", "merge-2"}) cluster.host(merger).StallPool(Pool::kMerge, true);
  };
  stall_merges();
  SetAndDelete("k", 10);
  HandOver();
  StopAllWithClocksAt(kYear, stall_merges);
  // This puts a stamp in a run with entries.
  SetAndDelete("other", 10);
  HandOver();
  StopAllWithClocksAt(0s, stall_merges);
  cluster.host(cluster.OwnerOf("k")).Kill();
  EXPECT_TRUE(Applies(SetIfNewer("k", "again", 1)));
}

TEST_F(VersionsByTheDay, TimeCatchesUpAfterALongStop) {
  SetAndDelete("old", 10);
  world.RunFor(kKeep / 2);
  SetAndDelete("k", 10);
  StopAllFor(life() - kKeep / 2);
  ExpectVersion("old", std::nullopt);
  ExpectVersion("k", "10");
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

// The log's three machines are fewer than half.
class VersionsOnSevenMachines : public VersionsScript {
 protected:
  VersionsOnSevenMachines()
      : VersionsScript(Era::kBeforeUpgrade, {.shards = 1, .writes = 2, .merges = 4, .backups = 1}) {}

  void RestartOnlyTheLogWithTwoClocksAt(Duration error) {
    for (const std::string& node : cluster.Nodes()) cluster.host(node).CutPower();
    for (const char* node : {"write-1", "write-2"}) cluster.host(node).SetWallClockError(error);
    for (const char* node : {"write-1", "write-2", "backup-1"}) Start(node);
    world.RunFor(6s);
  }
  void StartTheRest() {
    for (const char* node : {"merge-1", "merge-2", "merge-3", "merge-4"}) Start(node);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    world.RunFor(kUntilClocksAreRead);
  }
};

TEST_F(VersionsOnSevenMachines, TwoEarlyClocksThatStartFirstEndNoDeadline) {
  SetAndDelete("k", 10);
  RestartOnlyTheLogWithTwoClocksAt(kYear);
  EXPECT_FALSE(Applies(SetIfNewer("k", "late", 5)));
  StartTheRest();
  ExpectVersion("k", "10");
  world.RunFor(life());
  ExpectVersion("k", std::nullopt);
}

TEST_F(VersionsOnSevenMachines, TwoLateClocksThatStartFirstSetNoEarlyDeadline) {
  RestartOnlyTheLogWithTwoClocksAt(-kYear);
  SetAndDelete("k", 10);
  StartTheRest();
  EXPECT_FALSE(Applies(SetIfNewer("k", "late", 5)));
}

TEST_F(VersionsOnSevenMachines, ARestartDuringAPartitionDoesNotHandTheTimeToTwoClocks) {
  SetClocks({"write-1", "write-2"}, kYear);
  SetAndDelete("k", 10);
  for (const char* node : {"merge-1", "merge-2", "merge-3", "merge-4"}) cluster.host(node).Pause(true);
  for (const char* node : {"write-1", "write-2"}) {
    Start(node);
    world.RunFor(3s);
  }
  EXPECT_FALSE(Applies(SetIfNewer("k", "late", 5)));
}

// Six merge nodes join a cluster of three. Most of them hold nothing, so no epoch names them.
class VersionsAfterGrowth : public VersionsScript {
 protected:
  VersionsAfterGrowth() : VersionsScript(Era::kBeforeUpgrade, {.shards = 1, .writes = 2, .merges = 1, .backups = 0}) {}

  void SetUp() override {
    VersionsScript::SetUp();
    world.RunFor(70s);  // The founders forget their list of each other.
    etcd_of_three = cluster.etcd().Snapshot();
    for (int added = 0; added < 6; ++added) cluster.Add(Role::kMerge);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    world.RunFor(kUntilClocksAreRead);
  }
  void StopAllAndSetEtcdTo(const sim::FakeEtcd::Image& image) {
    for (const std::string& node : cluster.Nodes()) cluster.host(node).CutPower();
    cluster.host("control-1").CutPower();
    cluster.etcd().RollBack(image);
    Start("control-1");
  }
  void StartWithClocksAt(const std::vector<std::string>& nodes, Duration error) {
    for (const std::string& node : nodes) {
      cluster.host(node).SetWallClockError(error);
      Start(node);
    }
    world.RunFor(15s);
  }
  void StartTheRest() {
    for (const std::string& node : cluster.Nodes()) {
      if (cluster.node(node) == nullptr) Start(node);
    }
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  void ExpectKeptAndThenForgotten() {
    EXPECT_FALSE(Applies(SetIfNewer("k", "late", 5)));
    world.RunFor(life());
    ExpectVersion("k", std::nullopt);
  }
  // The log's machines and one more: most of those that etcd can list, and a minority of the nine.
  std::vector<std::string> FourWithTheLog() {
    std::vector<std::string> nodes = Names(cluster.PlacementOf("k").members);
    for (const std::string& node : {cluster.MergerOf("k"), std::string("merge-1"), std::string("merge-2")}) {
      if (nodes.size() < 4 && !Contains(nodes, node)) nodes.push_back(node);
    }
    return nodes;
  }
  void ExpectThatTimePasses() {
    SetAndDelete("k", 10);
    ExpectKeptAndThenForgotten();
  }

  sim::FakeEtcd::Image etcd_of_three;
};

TEST_F(VersionsAfterGrowth, TwoEarlyClocksEndNoDeadlineWhileEtcdIsRebuilt) {
  SetAndDelete("k", 10);
  HandOver();
  StopAllAndSetEtcdTo({});
  StartWithClocksAt({"merge-6", "merge-7"}, kYear);
  StartTheRest();
  ExpectKeptAndThenForgotten();
}

TEST_F(VersionsAfterGrowth, NodesWithBlankDisksLearnFromAnotherHowManyMachinesThereAre) {
  SetAndDelete("k", 10);
  HandOver();
  StopAllAndSetEtcdTo({});
  for (const char* node : {"merge-5", "merge-6"}) Wipe(node);
  StartWithClocksAt({"merge-7", "merge-5", "merge-6"}, kYear);
  StartTheRest();
  ExpectKeptAndThenForgotten();
}

TEST_F(VersionsAfterGrowth, EarlyClocksEndNoDeadlineUnderAnEtcdOfTheSmallerCluster) {
  SetAndDelete("k", 10);
  const std::vector<std::string> first = FourWithTheLog();
  StopAllAndSetEtcdTo(etcd_of_three);
  StartWithClocksAt(first, kYear);
  EXPECT_FALSE(Applies(SetIfNewer("k", "late", 5)));
  StartTheRest();
  ExpectKeptAndThenForgotten();
}

TEST_F(VersionsAfterGrowth, LateClocksSetNoEarlyDeadlineUnderAnEtcdOfTheSmallerCluster) {
  const std::vector<std::string> first = FourWithTheLog();
  StopAllAndSetEtcdTo(etcd_of_three);
  StartWithClocksAt(first, -kYear);
  SetAndDelete("k", 10);
  for (const std::string& node : cluster.Nodes()) cluster.host(node).CutPower();
  for (const std::string& node : cluster.Nodes()) Start(node);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_FALSE(Applies(SetIfNewer("k", "late", 5)));
}

TEST_F(VersionsAfterGrowth, TheTimeIsAgreedInTheEndThoughForgottenMachinesNeverReturn) {
  const std::vector<std::string> left = FourWithTheLog();
  StopAllAndSetEtcdTo({});
  StartWithClocksAt(left, 0s);
  world.RunFor(life());
  SetAndDelete("k", 10);
  EXPECT_EQ(world.counter("time.deadline_left_open"), 0);
}

TEST_F(VersionsAfterGrowth, MachinesThatAreRemovedWhileTheTimeIsUnknownAreNotWaitedFor) {
  const std::vector<std::string> left = FourWithTheLog();
  StopAllAndSetEtcdTo(cluster.etcd().Snapshot());
  StartWithClocksAt(left, 0s);
  for (const std::string& node : cluster.Nodes()) {
    if (!Contains(left, node)) {
      ASSERT_TRUE(Succeeded(cluster.Remove(node)));
    }
  }
  world.RunFor(kUntilClocksAreRead);
  ExpectThatTimePasses();
}

TEST_F(VersionsAfterGrowth, AClusterThatHasShrunkAgreesAtOnceAfterAStop) {
  for (const std::string& node : cluster.Nodes(Role::kMerge)) {
    if (node != "merge-1" && node != "merge-2") {
      ASSERT_TRUE(Succeeded(cluster.Remove(node)));
    }
  }
  world.RunFor(kUntilClocksAreRead);
  StopAllFor(1s);
  ExpectThatTimePasses();
}

// More machines than a node has contacts.
class VersionsOnFortyMachines : public VersionsScript {
 protected:
  VersionsOnFortyMachines()
      : VersionsScript(Era::kBeforeUpgrade, {.shards = 1, .writes = 2, .merges = 36, .backups = 2}) {}
};

TEST_F(VersionsOnFortyMachines, NineteenWrongClocksChangeNothing) {
  std::vector<std::string> wrong = {"write-1", "write-2", "backup-1", "backup-2", cluster.MergerOf("k")};
  for (const std::string& node : cluster.Nodes()) {
    if (wrong.size() < 19 && !Contains(wrong, node)) wrong.push_back(node);
  }
  for (const Duration error : {kYear, -kYear}) {
    SetAndDelete("running", 10);
    SetClocks(wrong, error);
    ExpectVersion("running", "10");
    StopAllFor(1s);
    SetAndDelete("restarted", 10);
    ExpectVersion("running", "10");
    world.RunFor(life());
    ExpectVersion("running", std::nullopt);
    ExpectVersion("restarted", std::nullopt);
  }
}

}  // namespace
}  // namespace tercet::whole::time_of_day_test
