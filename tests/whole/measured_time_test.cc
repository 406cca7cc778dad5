// A version's life counts only time that an owner has measured while its log commits.

#include "whole/harness/versions_script.h"

namespace tercet::whole::measured_time_test {
namespace {

class MeasuredTime : public VersionsScript {
 protected:
  explicit MeasuredTime(const Shape& shape = {.shards = 1}, Duration keep = kKeep) : VersionsScript(shape, keep) {}

  // The key has its version for `left`, and not for much longer.
  void ExpectKeptFor(const std::string& key, Duration left, Duration slack = 15s) {
    world.RunFor(left);
    EXPECT_FALSE(Applies(SetIfNewer(key, "late", 5)));
    world.RunFor(slack);
    ExpectVersion(key, std::nullopt);
    EXPECT_TRUE(EveryAnswerRight(cluster));
  }
  void FailOver() {
    const std::string owner = cluster.OwnerOf("k");
    cluster.host(owner).Kill();
    Put("k2", "v");
    Start(owner);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
};

TEST_F(MeasuredTime, AStartWithEveryClockAYearAheadEndsNoDeadline) {
  SetAndDelete("k", 10);
  StopAllWithClocksAt(kYear);
  ExpectKeptFor("k", kKeep - 10s, 25s);
}

TEST_F(MeasuredTime, ADeletionWhileEveryClockIsBehindIsKeptOnceTheyAreRight) {
  StopAllWithClocksAt(-kYear);
  SetAndDelete("k", 10);
  StopAllWithClocksAt(0s);
  ExpectKeptFor("k", kKeep - 10s, 25s);
}

TEST_F(MeasuredTime, AStopDoesNotCountAndLosesLittleOfWhatWasMeasured) {
  SetAndDelete("k", 10);
  world.RunFor(kKeep / 2);
  StopAllFor(2 * kKeep);
  ExpectKeptFor("k", kKeep / 2 - 5s, 20s);
}

TEST_F(MeasuredTime, ANewOwnerLearnsTheTimeFromTheManifest) {
  const auto stall_merges = [this] {
    for (const char* merger : {"merge-1", "merge-2"}) cluster.host(merger).StallPool(Pool::kMerge, true);
  };
  stall_merges();
  SetAndDelete("k", 10);
  HandOver();
  world.RunFor(life() + 1s);
  // This puts a stamp in a run with entries.
  SetAndDelete("other", 10);
  HandOver();
  StopAllFor(1s, stall_merges);
  cluster.host(cluster.OwnerOf("k")).Kill();
  EXPECT_TRUE(Applies(SetIfNewer("k", "again", 1)));
}

class MeasuredHour : public MeasuredTime {
 protected:
  MeasuredHour() : MeasuredTime({.shards = 1}, 1h) {}
};

TEST_F(MeasuredHour, AFailoverLosesAtMostFiveMinutes) {
  SetAndDelete("k", 10);
  world.RunFor(14min);
  EXPECT_LT(world.counter("time.stamps"), 20);
  FailOver();
  ExpectKeptFor("k", 45min, 6min);
}

TEST_F(MeasuredTime, ADeletionThatCommitsLongAfterItsAnswerIsKeptInFull) {
  ASSERT_TRUE(Applies(SetIfNewer("k", "v", 10)));
  cluster.host("control-1").Pause(true);  // The epoch stays.
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  for (const std::string& member : members) cluster.host(member).StallPool(Pool::kLog, true);
  EXPECT_EQ(client.Run(Del({"k"}), cluster.OwnerOf("k")).error, "UNCERTAIN");
  world.RunFor(kKeep / 2);
  for (const std::string& member : members) cluster.host(member).StallPool(Pool::kLog, false);
  ExpectKeptFor("k", kKeep);
}

TEST_F(MeasuredTime, APauseOfEveryMachineDoesNotCount) {
  SetAndDelete("k", 10);
  for (const bool paused : {true, false}) {
    for (const auto& names : {cluster.Nodes(), cluster.controllers()}) {
      for (const std::string& name : names) cluster.host(name).Pause(paused);
    }
    if (paused) world.RunFor(2 * kKeep);
  }
  ExpectKeptFor("k", kKeep, 20s);
}

// Each owner starts again from the log, so none runs on from a time that another has not counted.
TEST_F(MeasuredTime, TimePassesThoughTheOwnerKeepsChangingAndNeverTooFast) {
  SetAndDelete("k", 10);
  const Instant deleted = world.Now();
  while (client.Insist(GetVersion("k")).found == Values{"10"}) {
    ASSERT_LT(world.Now() - deleted, 3 * life());
    FailOver();
    world.RunFor(5s);
  }
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(MeasuredTime, ANewOwnerThatIsStillReplayingCountsFromTheLastStamp) {
  SetAndDelete("old", 10);
  world.RunFor(2 * life());
  for (const char* merger : {"merge-1", "merge-2"}) cluster.host(merger).StallPool(Pool::kMerge, true);
  SetAndDelete("old", 10);
  // With no hand-off, the filler is more than the heir's memtables can take.
  for (const char* merger : {"merge-1", "merge-2"}) cluster.host(merger).StallPool(Pool::kCopy, true);
  for (int i = 0; i < 300; ++i) Put("filler" + std::to_string(i), Noise(10'000));
  const std::string owner = cluster.OwnerOf("k");
  const std::string heir = owner == "write-1" ? "write-2" : "write-1";
  for (const Pool pool : {Pool::kFlush, Pool::kMerge}) cluster.host(heir).StallPool(pool, true);
  cluster.host(owner).Kill();
  Put("k2", "v");
  ASSERT_TRUE(cluster.node(heir)->Report().shards.at(0).replaying);
  // The deletion finds its key in a batch that has not committed, and so needs no lookup for its row.
  Client other(cluster);
  cluster.host(heir).StallPool(Pool::kLog, true);
  for (const std::string& backup : cluster.Nodes(Role::kBackup)) cluster.host(backup).StallPool(Pool::kLog, true);
  Begin(other, Set("k", "v"), heir);
  world.RunFor(20ms);
  const auto deletion = Begin(client, DelIfNewer("k", 10), heir);
  world.RunFor(20ms);
  for (const std::string& node : cluster.Nodes()) cluster.host(node).StallPool(Pool::kLog, false);
  ASSERT_TRUE(world.RunUntil([&] { return deletion->has_value(); }, 1s));
  ASSERT_TRUE((*deletion)->applied);
  for (const Pool pool : {Pool::kFlush, Pool::kMerge}) cluster.host(heir).StallPool(pool, false);
  for (const char* merger : {"merge-1", "merge-2"}) cluster.host(merger).StallPool(Pool::kCopy, false);
  ExpectKeptFor("k", kKeep);
}

class MeasuredTimeOnNineMachines : public MeasuredTime {
 protected:
  MeasuredTimeOnNineMachines() : MeasuredTime(NineMachines()) {}

  static Shape NineMachines() {
    Shape shape{.shards = 1, .writes = 2, .merges = 7, .backups = 0};
    shape.settings.hand_off_after = 1h;
    return shape;
  }
};

TEST_F(MeasuredTimeOnNineMachines, BlankNodesWithEarlyClocksStartFirstUnderAnEmptyEtcd) {
  world.RunFor(70s);  // The founders forget their list of each other.
  SetAndDelete("k", 10);
  const Placement placement = cluster.PlacementOf("k");
  std::vector<std::string> first = cluster.Nodes(Role::kMerge);
  std::erase_if(first, [&](const std::string& name) { return Contains(Names(placement.Holders()), name); });
  first.resize(3);
  for (const auto& names : {cluster.Nodes(), cluster.controllers()}) {
    for (const std::string& name : names) cluster.host(name).CutPower();
  }
  cluster.etcd().RollBack({});
  // The first is as 0.2.0 leaves a node: it knows the cluster, but not its size.
  ASSERT_TRUE(cluster.host(first[0]).drive().Remove("node/machines"));
  Wipe(first[1]);
  Wipe(first[2]);
  Wipe("control-1");  // Its folder lists the nodes.
  Start("control-1");
  for (const std::string& name : first) {
    cluster.host(name).SetWallClockError(30 * 24h);
    Start(name);
  }
  world.RunFor(15s);
  for (const std::string& name : cluster.Nodes()) {
    if (!Contains(first, name)) Start(name);
  }
  ASSERT_TRUE(Succeeded(cluster.ConfirmNodes()));
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_FALSE(Applies(SetIfNewer("k", "late", 5)));
}

}  // namespace
}  // namespace tercet::whole::measured_time_test
