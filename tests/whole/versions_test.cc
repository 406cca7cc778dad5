#include "whole/harness/script.h"

namespace tercet::whole {
namespace {

constexpr Duration kKeep = 60s;
constexpr Duration kYear = 365 * 24h;
constexpr Duration kUntilClocksAreRead = 4s;

Shape KeepingForAMinute(Shape shape) {
  shape.settings.keep_versions_for = kKeep;
  return shape;
}

class Versions : public Script {
 protected:
  explicit Versions(const Shape& shape = {.shards = 1}) : Script(KeepingForAMinute(shape)) {}

  // From a deletion to its deadline, as the manual gives it for the default `request_timeout`.
  static Duration life() { return kKeep + 4s; }
  bool Applies(const Request& write) { return client.Insist(write).applied; }
  void SetAndDelete(const std::string& key, uint64_t version) {
    ASSERT_TRUE(Applies(SetIfNewer(key, "v", version)));
    ASSERT_EQ(client.Insist(Del({key})).number, 1);
  }
  // From each backup in both ways, and only then from the owner, so that no backup gains by the owner's read.
  void ExpectVersion(const std::string& key, const check::Value& version) {
    for (const std::string& backup : Names(cluster.PlacementOf(key).backups)) {
      for (const check::Source source : {check::Source::kLocal, check::Source::kBackup}) {
        EXPECT_EQ(Client(cluster, source).Run(GetVersion(key), backup).found, Values{version}) << backup;
      }
    }
    EXPECT_EQ(client.Insist(GetVersion(key)).found, Values{version});
  }
  void SetClocks(const std::vector<std::string>& nodes, Duration error) {
    for (const std::string& node : nodes) cluster.host(node).SetWallClockError(error);
    world.RunFor(kUntilClocksAreRead);
  }
  void StopAllFor(
      Duration length, const std::function<void()>& on_start = [] {}) {
    for (const std::string& node : cluster.Nodes()) cluster.host(node).CutPower();
    world.RunFor(length);
    for (const std::string& node : cluster.Nodes()) Start(node);
    on_start();
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  // To the cluster, this is a stop of that length.
  void StopAllWithClocksAt(
      Duration error, const std::function<void()>& on_start = [] {}) {
    for (const std::string& node : cluster.Nodes()) cluster.host(node).SetWallClockError(error);
    StopAllFor(1s, on_start);
  }
  uint64_t DeepFiles() {
    uint64_t files = 0;
    for (const std::string& path : cluster.host(cluster.MergerOf("k")).drive().Files()) {
      files += path.starts_with("deep/") && path.ends_with(".data") ? 1 : 0;
    }
    return files;
  }
};

TEST_F(Versions, ALateMessageDoesNotBringADeletedKeyBack) {
  SetAndDelete("k", 10);
  for (int round = 0; round < 3; ++round, HandOver()) {
    EXPECT_FALSE(Applies(SetIfNewer("k", "late", 9)));
    EXPECT_FALSE(Applies(SetIfNewer("k", "repeat", 10)));
    EXPECT_EQ(client.Insist(Prefix("")).keys, std::vector<std::string>{});
    ExpectVersion("k", "10");
  }
  EXPECT_TRUE(Applies(SetIfNewer("k", "new", 11)));
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Versions, ALateMessageDoesNotOverwriteACorrection) {
  ASSERT_TRUE(Applies(SetIfNewer("k", "wrong", 10)));
  HandOver();
  ASSERT_TRUE(Applies(SetIfEqual("k", "right", "wrong")));
  EXPECT_FALSE(Applies(SetIfNewer("k", "wrong", 10)));
  EXPECT_EQ(Read("k"), Values{"right"});
}

TEST_F(Versions, EveryCopyForgetsAtTheDeadlineAndNotBefore) {
  SetAndDelete("k", 10);
  const Instant deleted = world.Now();
  ASSERT_TRUE(Applies(SetIfNewer("kept", "v", 7)));
  world.RunFor(kKeep / 2);
  ASSERT_EQ(client.Insist(Del({"k"})).number, 0);  // This does not start the wait again.
  world.RunFor(deleted + life() - 300ms - world.Now());
  ExpectVersion("k", "10");
  world.RunFor(deleted + life() + 10ms - world.Now());
  ExpectVersion("k", std::nullopt);
  ExpectVersion("kept", "7");
  EXPECT_TRUE(Applies(SetIfNewer("k", "again", 1)));
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Versions, AReadOrAWriteLogsTheTimeOnWhichItDepends) {
  SetAndDelete("read", 10);
  world.RunFor(5s);
  SetAndDelete("written", 10);
  world.RunFor(5s);
  SetAndDelete("last", 10);
  world.RunFor(life() - 9s);
  ExpectVersion("read", std::nullopt);
  EXPECT_EQ(world.counter("time.asked_by_read"), 1);
  world.RunFor(5s);
  EXPECT_TRUE(Applies(SetIfAbsent("written", "v")));
  ExpectVersion("written", std::nullopt);
}

TEST_F(Versions, MergesDropThemInTheEndThoughNobodyAsks) {
  SetAndDelete("k", 10);
  world.RunFor(kKeep / 2);
  const uint64_t merges = world.counter("deep.merges_started");
  world.RunFor(life() - kKeep / 2 - 1s);
  EXPECT_EQ(world.counter("deep.merges_started"), merges) << "it merges again and again, and gains nothing";
  EXPECT_EQ(DeepFiles(), 1);
  world.RunFor(20s);
  EXPECT_EQ(DeepFiles(), 0);
  ExpectVersion("k", std::nullopt);
}

TEST_F(Versions, AKeyThatNeverHadOneLeavesNothingBehind) {
  Put("k", "v");
  ASSERT_EQ(client.Insist(Del({"k"})).number, 1);
  world.RunFor(20s);
  EXPECT_EQ(DeepFiles(), 0);
}

TEST_F(Versions, HalfOfTheClocksCanNeitherHastenNorDelayIt) {
  const std::string owner = cluster.OwnerOf("k");
  const std::vector<std::string> wrong = {owner, "backup-1", "backup-2"};
  for (const Duration error : {kYear, -kYear}) {
    SetAndDelete("k", 10);
    SetClocks(wrong, error);
    SetAndDelete("other", 10);
    ExpectVersion("k", "10");
    world.RunFor(life());
    ExpectVersion("k", std::nullopt);
    ExpectVersion("other", std::nullopt);
  }
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Versions, AJumpOfEveryClockAndBackEndsNoDeadlineEarly) {
  for (const Duration error : {kYear, -kYear}) {
    SetAndDelete("before", 10);
    SetClocks(cluster.Nodes(), error);
    ExpectVersion("before", "10");
    const std::string during = error > 0s ? "ahead" : "behind";
    SetAndDelete(during, 10);
    SetClocks(cluster.Nodes(), 0s);
    ExpectVersion("before", "10");
    ExpectVersion(during, "10");
    SetAndDelete("after", 10);
    world.RunFor(life());
    ExpectVersion("before", std::nullopt);
    ExpectVersion("after", std::nullopt);
  }
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Versions, AJumpThatLastsIsFollowedOnceTheOlderDeadlinesHavePassed) {
  SetAndDelete("before", 10);
  SetClocks(cluster.Nodes(), kYear);
  SetAndDelete("after", 10);
  world.RunFor(kKeep - kUntilClocksAreRead - 1s);
  ExpectVersion("before", "10");
  ExpectVersion("after", "10");
  world.RunFor(life() + 10s);
  ExpectVersion("before", std::nullopt);
  ExpectVersion("after", std::nullopt);
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Versions, NodesThatRestartDuringAJumpTakeTheTimeFromOneThatRuns) {
  SetAndDelete("k", 10);
  SetClocks(cluster.Nodes(), kYear);
  std::vector<std::string> restarted = cluster.Nodes();
  std::erase(restarted, "merge-2");
  for (const std::string& node : restarted) cluster.host(node).CutPower();
  for (const std::string& node : restarted) Start(node);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_FALSE(Applies(SetIfNewer("k", "late", 5)));
}

TEST_F(Versions, TheLoggedTimeNeverFalls) {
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

TEST_F(Versions, ANewOwnerLearnsTheTimeFromTheManifest) {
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

TEST_F(Versions, ASlowCommitDoesNotShortenTheTime) {
  ASSERT_TRUE(Applies(SetIfNewer("k", "v", 10)));
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  for (const std::string& member : members) cluster.host(member).StallPool(Pool::kLog, true);
  const auto deletion = Begin(client, Del({"k"}), cluster.OwnerOf("k"));
  world.RunFor(1s);
  ASSERT_FALSE(*deletion);
  for (const std::string& member : members) cluster.host(member).StallPool(Pool::kLog, false);
  world.RunFor(kKeep);
  EXPECT_EQ((*deletion)->number, 1);
  ExpectVersion("k", "10");
}

TEST_F(Versions, NoneIsShownPastItsDeadlineBecauseTheOwnerIsSlow) {
  SetAndDelete("k", 10);
  SetAndDelete("other", 10);
  world.RunFor(life() - 100ms);
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  for (const std::string& member : members) cluster.host(member).StallPool(Pool::kLog, true);
  world.RunFor(200ms);
  const check::Operation read = Client(cluster, check::Source::kBackup).Run(GetVersion("k"), "backup-1");
  EXPECT_EQ(read.error, "MOVED");
  EXPECT_NE(client.Run(GetVersion("k"), cluster.OwnerOf("k")).found, Values{"10"});
}

TEST_F(Versions, TimeCatchesUpAfterALongStop) {
  SetAndDelete("old", 10);
  world.RunFor(kKeep / 2);
  SetAndDelete("k", 10);
  StopAllFor(life() - kKeep / 2);
  ExpectVersion("old", std::nullopt);
  ExpectVersion("k", "10");
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Versions, AnEvenSplitAtTheStartForgetsNothingEarly) {
  const std::vector<std::string> wrong = {"write-1", "write-2", "merge-1"};
  SetClocks(wrong, -kYear);
  StopAllFor(1s);
  SetAndDelete("k", 10);
  SetClocks(wrong, 0s);
  ExpectVersion("k", "10");
  world.RunFor(life());
  ExpectVersion("k", std::nullopt);
}

TEST_F(Versions, ANewerMessageNeedsNoLookupThoughOneClockIsYearsAhead) {
  const auto key = [](int meter) { return "{m" + std::to_string(meter) + "}:kwh"; };
  for (int meter = 0; meter < 100; ++meter)
    ASSERT_TRUE(Applies(SetIfNewer(key(meter), "v", meter == 0 ? 1U << 30 : 100)));
  ASSERT_TRUE(Applies(DelIfNewer(key(1), 150)));
  HandOver();
  const uint64_t lookups = world.counter("write.lookups");
  for (int meter = 2; meter < 50; ++meter) ASSERT_TRUE(Applies(SetIfNewer(key(meter), "v", 200)));
  EXPECT_TRUE(Applies(DelIfNewer(key(50), 200)));
  EXPECT_TRUE(Applies(SetIfNewer(key(1000), "v", 200)));
  EXPECT_EQ(world.counter("write.lookups"), lookups);
  EXPECT_FALSE(Applies(SetIfNewer(key(0), "v", 200)));
  EXPECT_FALSE(Applies(SetIfNewer(key(1), "v", 150)));
  EXPECT_FALSE(Applies(SetIfNewer(key(99), "v", 100)));
  EXPECT_TRUE(Applies(SetIfNewer(key(98), "v", 101)));
}

TEST_F(Versions, AnIdleShardLogsNothing) {
  SetAndDelete("k", 10);
  world.RunFor(20s);
  const uint64_t stamps = world.counter("time.stamps");
  ASSERT_GT(stamps, 0);
  world.RunFor(30s);
  ExpectVersion("k", "10");
  EXPECT_EQ(world.counter("time.stamps"), stamps);
}

// The log's three machines are fewer than half.
class VersionsOnSevenMachines : public Versions {
 protected:
  VersionsOnSevenMachines() : Versions({.shards = 1, .writes = 2, .merges = 4, .backups = 1}) {}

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
class VersionsAfterGrowth : public Versions {
 protected:
  VersionsAfterGrowth() : Versions({.shards = 1, .writes = 2, .merges = 1, .backups = 0}) {}

  void SetUp() override {
    Versions::SetUp();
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
class VersionsOnFortyMachines : public Versions {
 protected:
  VersionsOnFortyMachines() : Versions({.shards = 1, .writes = 2, .merges = 36, .backups = 2}) {}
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
}  // namespace tercet::whole
