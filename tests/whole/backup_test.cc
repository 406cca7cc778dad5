#include "whole/harness/gateway_host.h"
#include "whole/harness/script.h"

namespace tercet::whole::backup_test {
namespace {

using check::Source;

Shape WithSlowCopies() {
  Shape shape{.shards = 1, .writes = 2, .merges = 2, .backups = 1};
  shape.settings.copy_bytes_per_second = 256 * kKiB;
  return shape;
}

class Backup : public Script {
 protected:
  Backup() : Script(WithSlowCopies()) {}

  void StoreHistory() {
    for (int i = 0; i < 256; ++i) Put("old" + std::to_string(i), Noise(8 * kKiB));
    Put("k", "deep");
    HandOver();
  }
  // By a new client, since the old one may still hold a connection to a process that has lost power.
  bool Listed() {
    const std::vector<std::string> nodes = Client(cluster).Lookup("k");
    EXPECT_FALSE(nodes.empty());
    return Contains(nodes, std::string("backup-1"));
  }
  // Overwrites a few keys, and gives the longest time that a write took.
  Duration Surge(Duration length) {
    Duration longest{};
    for (const Instant end = world.Now() + length; world.Now() < end; world.RunFor(2ms)) {
      const Instant began = world.Now();
      EXPECT_EQ(client.Run(Set("hot" + std::to_string(world.random().Below(64)), Noise(kKiB))).error, "");
      longest = std::max(longest, world.Now() - began);
    }
    return longest;
  }
  void CutOffFromOwner() {
    cluster.host("control-1").Pause(true);
    Cut(cluster.OwnerOf("k"), "backup-1");
  }
};

TEST_F(Backup, AHalfBuiltOneRedirectsEvenWhenAskedDirectly) {
  StoreHistory();
  Wipe("backup-1");
  Start("backup-1");
  world.RunFor(2s);
  Put("new", "live");
  EXPECT_FALSE(Listed());
  for (const Source source : {Source::kBackup, Source::kLocal}) {
    Client reader(cluster, source);
    for (const Request& read : {Get("k"), Get("new"), MGet({"{a}1", "{a}2"}), Prefix("{a}")}) {
      EXPECT_EQ(reader.Run(read, "backup-1").error, "MOVED");
    }
  }
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  world.RunFor(1s);
  EXPECT_TRUE(Listed());
  EXPECT_EQ(Client(cluster, Source::kBackup).Run(Get("k"), "backup-1").found, Values{"deep"});
}

// The log is trimmed many times over while the copy runs.
TEST_F(Backup, ARebuildInASurgeEndsAndDelaysNoWrite) {
  StoreHistory();
  Wipe("backup-1");
  Start("backup-1");
  Surge(1s);
  ASSERT_FALSE(Listed());
  const uint64_t installs = world.counter("deep.install_accepted");
  Duration longest{};
  for (int second = 0; second < 30 && !Listed(); ++second) longest = std::max(longest, Surge(1s));
  EXPECT_TRUE(Listed());
  EXPECT_LT(longest, 25ms);
  EXPECT_GT(world.counter("deep.install_accepted"), installs + 5);
  EXPECT_EQ(Client(cluster, Source::kBackup).Run(Prefix("hot"), "backup-1").keys.size(), 64U);
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

// Old log is read record by record, which on a busy disk is slower than it is written.
class LongRebuild : public Backup {
 protected:
  void SetUp() override {
    Backup::SetUp();
    StoreHistory();
    Surge(1s);
    Wipe("backup-1");
  }

  // Returns how many records were replayed.
  uint64_t Rebuild() {
    Start("backup-1");
    const uint64_t replayed = world.counter("log.records_replayed");
    Surge(1s);
    for (int second = 0; second < 30 && !Listed(); ++second) Surge(1s);
    EXPECT_EQ(Client(cluster, Source::kBackup).Run(Prefix("hot"), "backup-1").keys.size(), 64U);
    const uint64_t records = world.counter("log.records_replayed") - replayed;
    EXPECT_TRUE(EveryAnswerRight(cluster));
    return records;
  }
};

TEST_F(LongRebuild, ReplaysNoLog) {
  world.ResetConnections(cluster.host(cluster.OwnerOf("k")), cluster.host("backup-1"));
  EXPECT_EQ(Rebuild(), 0U);
}

// The new epoch's first records go into the dead link, and have to be fetched. The surge makes hundreds a second.
TEST_F(LongRebuild, ReplaysOnlyWhatADeadLinkHasSwallowed) { EXPECT_LT(Rebuild(), 50U); }

TEST_F(Backup, AShortRebuildDoesNotWaitForAHandOff) {
  Put("k", "deep");
  HandOver();
  cluster.host(cluster.OwnerOf("k")).StallPool(Pool::kFlush, true);
  Put("{k}new", "only in the log");
  Wipe("backup-1");
  Start("backup-1");
  EXPECT_EQ(Client(cluster, Source::kBackup).Insist(MGet({"k", "{k}new"}), 3s, "backup-1").found,
            (Values{"deep", "only in the log"}));
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Backup, AFrozenOneIsReportedAndHoldsUpNeitherWritesNorTheLog) {
  Put("k", "v");
  cluster.host("backup-1").Pause(true);
  EXPECT_LT(Surge(20s), 50ms);
  const nlohmann::json status = cluster.Status().value();
  EXPECT_EQ(status.at("nodes").back().at("state"), "down");
  EXPECT_LT(status.at("debt_bytes"), kMiB);

  cluster.host("backup-1").Pause(false);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Client(cluster, Source::kBackup).Insist(Prefix("hot"), 5s, "backup-1").keys.size(), 64U);
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Backup, OneThatCannotAskTheOwnerRedirects) {
  Put("k", "old");
  Client reader(cluster, Source::kBackup);
  ASSERT_EQ(reader.Run(Get("k"), "backup-1").found, Values{"old"});
  CutOffFromOwner();
  Put("k", "new");
  EXPECT_EQ(reader.Run(Get("k"), "backup-1").error, "MOVED");
}

TEST_F(Backup, ALocalReadIsNeverTwoSecondsStale) {
  Put("k", "old");
  Client reader(cluster, Source::kLocal);
  ASSERT_EQ(reader.Run(Get("k"), "backup-1").found, Values{"old"});
  CutOffFromOwner();
  Put("k", "new");
  world.RunFor(2s);
  EXPECT_EQ(reader.Run(Get("k"), "backup-1").error, "MOVED");
}

TEST_F(Backup, ALocalReadIsNotStaleAfterAPauseThatStoppedBothClocks) {
  Put("k", "old");
  Client reader(cluster, Source::kLocal);
  ASSERT_EQ(reader.Run(Get("k"), "backup-1").found, Values{"old"});
  CutOffFromOwner();
  cluster.host("backup-1").Pause(true);
  const Instant paused = world.Now();
  Put("k", "new");
  world.RunFor(6s);
  cluster.host("backup-1").LoseTime(world.Now() - paused);
  cluster.host("backup-1").SetWallClockError(paused - world.Now());
  cluster.host("backup-1").Pause(false);
  EXPECT_EQ(reader.Run(Get("k"), "backup-1").error, "MOVED");
}

TEST_F(Backup, ALocalReadShowsNothingFromBeforeItsConnectionAskedForIt) {
  Put("k", "old");
  ASSERT_EQ(Client(cluster, Source::kLocal).Run(Get("k"), "backup-1").found, Values{"old"});
  CutOffFromOwner();
  Put("k", "new");
  EXPECT_EQ(Client(cluster, Source::kLocal).Run(Get("k"), "backup-1").error, "MOVED");
}

TEST_F(Backup, OneThatLacksARecordWaitsForItBeforeItAnswers) {
  Put("k", "old");
  world.RunFor(100ms);
  world.ForceChaos("log.forget_fresh_record", true);
  cluster.host("backup-1").StallPool(Pool::kRead, true);
  Put("k", "new");
  Client reader(cluster, Source::kBackup);
  const auto read = Begin(reader, Get("k"), "backup-1");
  world.RunFor(100ms);
  cluster.host("backup-1").StallPool(Pool::kRead, false);
  world.RunFor(100ms);
  EXPECT_EQ(read->value().found, Values{"new"});
}

// Its top is built again from the log, and passes through states that the reader has already left behind.
TEST_F(Backup, ALocalReadDoesNotGoBackwardWhenTheTopIsRebuilt) {
  cluster.host(cluster.MergerOf("k")).StallPool(Pool::kCopy, true);
  Put("k", "old");
  for (int i = 0; i < 40; ++i) Put("{k}" + std::to_string(i), Noise(8 * kKiB));
  world.RunFor(100ms);
  GatewayHost gateway(cluster, {});
  Client reader(cluster, Source::kLocal, &gateway);
  ASSERT_EQ(reader.Run(Get("k")).found, Values{"old"});
  for (int i = 0; i < 140; ++i) Put("filler", Noise(8 * kKiB));
  Put("k", "new");
  Put("filler", "carries the commit position");
  world.RunFor(20ms);
  ASSERT_EQ(reader.Run(Get("k")).found, Values{"new"});

  sim::Drive& drive = cluster.host("backup-1").drive();
  for (const std::string& path : drive.Files()) {
    if (path.starts_with("top/")) drive.Damage(path, 100);
  }
  drive.faults().delay = 10ms;
  Begin(reader, Prefix("{k}"), "");
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("top.rebuilt") > 0; }, 1s));
  Begin(reader, Get("k"), "");
  world.RunFor(1s);
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

class TwoBackups : public Script {
 protected:
  TwoBackups() : Script({.shards = 1}) {}
};

TEST_F(TwoBackups, OneWithNoVoteGetsNoAnswerFromADeposedOwner) {
  Put("k", "old");
  const Placement placement = cluster.PlacementOf("k");
  const std::string owner = cluster.NameOf(placement.owner());
  const std::string backup = cluster.NameOf(placement.backups.at(placement.HasMember(placement.backups[0]) ? 1 : 0));
  CutFromCluster(owner);
  CutFromCluster(backup);
  world.Heal(cluster.host(owner), cluster.host(backup));
  ASSERT_EQ(client.Insist(Set("k", "new"), 30s, cluster.NameOf(placement.members[1])).error, "");
  EXPECT_EQ(Client(cluster, Source::kBackup).Run(Get("k"), backup).error, "MOVED");
}

}  // namespace
}  // namespace tercet::whole::backup_test
