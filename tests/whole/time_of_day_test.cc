// The cluster's clock as it is first agreed after a stop, seen through a key that expires.

#include "whole/harness/expiry_script.h"

namespace tercet::whole::time_of_day_test {
namespace {

class ByTheDay : public Expiry {
 protected:
  using Expiry::Expiry;

  bool TrySetForALife(const std::string& key) {
    return client.Insist(Expiring(Set(key, "v"), kKeep), 3s).error.empty();
  }
  void SetForALife(const std::string& key) { ASSERT_EQ(client.Insist(Expiring(Set(key, "v"), kKeep)).error, ""); }
  // An owner that does not know the time may refuse to say.
  void ExpectNotExpired(const std::string& key) { EXPECT_NE(client.Insist(Get(key), 3s).found, Values{std::nullopt}); }
};

// The log's three machines are fewer than half.
class TimeOnSevenMachines : public ByTheDay {
 protected:
  TimeOnSevenMachines() : ByTheDay({.shards = 1, .writes = 2, .merges = 4, .backups = 1}) {}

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

TEST_F(TimeOnSevenMachines, TwoEarlyClocksThatStartFirstEndNoDeadline) {
  SetForALife("k");
  RestartOnlyTheLogWithTwoClocksAt(kYear);
  ExpectNotExpired("k");
  StartTheRest();
  ExpectValue("k", "v");
  world.RunFor(life());
  ExpectValue("k", std::nullopt);
}

TEST_F(TimeOnSevenMachines, TwoLateClocksThatStartFirstSetNoEarlyDeadline) {
  RestartOnlyTheLogWithTwoClocksAt(-kYear);
  const bool taken = TrySetForALife("k");
  StartTheRest();
  if (!taken) SetForALife("k");
  ExpectValue("k", "v");
}

TEST_F(TimeOnSevenMachines, ARestartDuringAPartitionDoesNotHandTheTimeToTwoClocks) {
  SetClocks({"write-1", "write-2"}, kYear);
  SetForALife("k");
  for (const char* node : {"merge-1", "merge-2", "merge-3", "merge-4"}) cluster.host(node).Pause(true);
  for (const char* node : {"write-1", "write-2"}) {
    Start(node);
    world.RunFor(3s);
  }
  ExpectNotExpired("k");
}

// Six merge nodes join a cluster of three. Most of them hold nothing, so no epoch names them.
class TimeAfterGrowth : public ByTheDay {
 protected:
  TimeAfterGrowth() : ByTheDay({.shards = 1, .writes = 2, .merges = 1, .backups = 0}) {}

  void SetUp() override {
    ByTheDay::SetUp();
    world.RunFor(70s);  // The founders forget their list of each other.
    etcd_of_three = cluster.etcd().Snapshot();
    controller_of_three = cluster.host("control-1").drive().Save();
    for (int added = 0; added < 6; ++added) cluster.Add(Role::kMerge);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    world.RunFor(kUntilClocksAreRead);
  }
  void StopAllAndSetEtcdTo(const sim::FakeEtcd::Image& image) {
    for (const std::string& node : cluster.Nodes()) cluster.host(node).CutPower();
    cluster.host("control-1").CutPower();
    cluster.etcd().RollBack(image);
    cluster.host("control-1").drive().Restore(controller_of_three);  // Or else it would list all nine again.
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
    EXPECT_EQ(Read("k"), Values{"v"});
    world.RunFor(life());
    ExpectValue("k", std::nullopt);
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
    SetForALife("k");
    ExpectKeptAndThenForgotten();
  }

  sim::FakeEtcd::Image etcd_of_three;
  sim::DiskImage controller_of_three;
};

TEST_F(TimeAfterGrowth, TwoEarlyClocksEndNoDeadlineWhileEtcdIsRebuilt) {
  SetForALife("k");
  HandOver();
  StopAllAndSetEtcdTo({});
  StartWithClocksAt({"merge-6", "merge-7"}, kYear);
  StartTheRest();
  ExpectKeptAndThenForgotten();
}

TEST_F(TimeAfterGrowth, NodesWithBlankDisksLearnFromAnotherHowManyMachinesThereAre) {
  SetForALife("k");
  HandOver();
  StopAllAndSetEtcdTo({});
  for (const char* node : {"merge-5", "merge-6"}) Wipe(node);
  StartWithClocksAt({"merge-7", "merge-5", "merge-6"}, kYear);
  StartTheRest();
  ExpectKeptAndThenForgotten();
}

TEST_F(TimeAfterGrowth, EarlyClocksEndNoDeadlineUnderAnEtcdOfTheSmallerCluster) {
  SetForALife("k");
  const std::vector<std::string> first = FourWithTheLog();
  StopAllAndSetEtcdTo(etcd_of_three);
  StartWithClocksAt(first, kYear);
  ExpectNotExpired("k");
  StartTheRest();
  ExpectKeptAndThenForgotten();
}

TEST_F(TimeAfterGrowth, LateClocksSetNoEarlyDeadlineUnderAnEtcdOfTheSmallerCluster) {
  const std::vector<std::string> first = FourWithTheLog();
  StopAllAndSetEtcdTo(etcd_of_three);
  StartWithClocksAt(first, -kYear);
  const bool taken = TrySetForALife("k");
  for (const std::string& node : cluster.Nodes()) cluster.host(node).CutPower();
  for (const std::string& node : cluster.Nodes()) Start(node);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  if (!taken) SetForALife("k");
  ExpectValue("k", "v");
}

TEST_F(TimeAfterGrowth, TheTimeIsAgreedInTheEndThoughForgottenMachinesNeverReturn) {
  const std::vector<std::string> left = FourWithTheLog();
  StopAllAndSetEtcdTo({});
  StartWithClocksAt(left, 0s);
  world.RunFor(life());
  SetForALife("k");
}

TEST_F(TimeAfterGrowth, MachinesThatAreRemovedWhileTheTimeIsUnknownAreNotWaitedFor) {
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

TEST_F(TimeAfterGrowth, AClusterThatHasShrunkAgreesAtOnceAfterAStop) {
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
class TimeOnFortyMachines : public ByTheDay {
 protected:
  TimeOnFortyMachines() : ByTheDay({.shards = 1, .writes = 2, .merges = 36, .backups = 2}) {}
};

TEST_F(TimeOnFortyMachines, NineteenWrongClocksChangeNothing) {
  std::vector<std::string> wrong = {"write-1", "write-2", "backup-1", "backup-2", cluster.MergerOf("k")};
  for (const std::string& node : cluster.Nodes()) {
    if (wrong.size() < 19 && !Contains(wrong, node)) wrong.push_back(node);
  }
  for (const Duration error : {kYear, -kYear}) {
    SetForALife("running");
    SetClocks(wrong, error);
    ExpectValue("running", "v");
    StopAllFor(1s);
    SetForALife("restarted");
    ExpectValue("running", "v");
    world.RunFor(life());
    ExpectValue("running", std::nullopt);
    ExpectValue("restarted", std::nullopt);
  }
}

}  // namespace
}  // namespace tercet::whole::time_of_day_test
