// Nodes that restart while the archive is behind.

#include <fmt/core.h>

#include "log/wal/log_store.h"
#include "whole/harness/archive_script.h"
#include "whole/harness/salvage_script.h"

namespace tercet::whole::archive_restart_test {
namespace {

class ArchiveRestart : public SalvageScript {
 protected:
  explicit ArchiveRestart(const Shape& shape = Roomy()) : SalvageScript(shape) {}

  static Shape Roomy() {
    Shape shape{.writes = 3};
    shape.settings.debt_limit_bytes = 256 * kMiB;
    return shape;
  }
  void BeginOutage() {
    ASSERT_TRUE(Succeeded(archive.Start()));
    archive.drive().faults().open_fails = true;
    diary.emplace(cluster, 10);
    HandOver();
  }
  void ExpectNoHole() {
    HandOver();
    archive.drive().faults() = {};
    ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
    EXPECT_EQ(archive.Times().size(), 1);
    EXPECT_TRUE(Succeeded(diary->CheckAll(archive, 3, 2s)));
  }

  ArchiveOperator archive{cluster};
  std::optional<Diary> diary;
};

TEST_F(ArchiveRestart, OfEachNodeInTurnDuringAnOutageLeavesNoHole) {
  BeginOutage();
  for (const std::string& name : cluster.Nodes()) {
    cluster.host(name).Kill();
    Start(name);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  ExpectNoHole();
}

TEST_F(ArchiveRestart, OfAllNodesAtOnceDuringAnOutageLeavesNoHole) {
  BeginOutage();
  for (int round = 0; round < 2; ++round) {
    CutPowerOf(cluster.Nodes());
    StartAll(cluster.Nodes());
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  ExpectNoHole();
}

TEST_F(ArchiveRestart, OfBackupsOnEmptyDisksLeavesNoHoleThoughOnlyFormerMembersHoldTheLog) {
  BeginOutage();
  for (int i = 0; i < 5; ++i) cluster.Add(Role::kWrite);
  for (const char* name : {"write-1", "write-2", "write-3"}) {
    cluster.host(name).Pause(true);
    world.RunFor(8s);
    cluster.host(name).Pause(false);
  }
  for (const std::string& name : cluster.Nodes(Role::kBackup)) {
    Wipe(name);
    Start(name);
    world.RunFor(5s);
  }
  ExpectNoHole();
}

TEST_F(ArchiveRestart, OfTheLastHoldersLeavesNoHoleThoughTheyReturnLongAfterThePlace) {
  BeginOutage();
  const std::vector<std::string> holders = cluster.Nodes(Role::kWrite);
  for (int i = 0; i < 3; ++i) cluster.Add(Role::kWrite);
  for (const std::string& name : holders) {
    cluster.host(name).CutPower();
    world.RunFor(8s);
  }
  for (const std::string& name : cluster.Nodes(Role::kBackup)) {
    Wipe(name);
    Start(name);
    world.RunFor(5s);
  }
  archive.drive().faults() = {};
  world.RunFor(40s);
  StartAll(holders);
  ExpectNoHole();
}

TEST_F(ArchiveRestart, OfAllButOneMachineGivesNoWriteToAnEarlierSecond) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  diary.emplace(cluster, 10);
  const auto restart = [this] {
    CutPowerOf(cluster.Nodes());
    for (const std::string& name : cluster.Nodes()) {
      if (name != "merge-1") Start(name);  // The clocks wait a second for its answer.
    }
    world.RunFor(2200ms);
    Start("merge-1");
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  };
  restart();
  EXPECT_TRUE(Succeeded(diary->CheckAll(archive)));
  // If the saved time is old, it stays in doubt for longer than writes wait. The promise must hold even then.
  for (int round = 0; round < 3; ++round) restart();
  EXPECT_TRUE(Succeeded(diary->CheckAll(archive, 1, 2s)));
}

class ArchivePowerCut : public ArchiveRestart, public testing::WithParamInterface<int> {
 protected:
  ArchivePowerCut() : ArchiveRestart({.writes = 3}) {}
};
INSTANTIATE_TEST_SUITE_P(LastNodeLateByMs, ArchivePowerCut, testing::Values(0, 500, 2000, 10000, 60000),
                         testing::PrintToStringParamName());

TEST_P(ArchivePowerCut, UnderLoadLeavesNoHole) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  diary.emplace(cluster, 10);
  for (const Duration cut : {11s, 35s}) {
    world.RunFor(6s);
    CutPowerOf(cluster.Nodes());
    world.RunFor(cut);
    for (const std::string& name : cluster.Nodes()) {
      if (name != "merge-1") Start(name);
    }
    world.RunFor(GetParam() * 1ms);
    Start("merge-1");
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  }
  EXPECT_EQ(world.counter("archive.breaks"), 0);
  EXPECT_EQ(archive.Times().size(), 1);
  EXPECT_TRUE(Succeeded(diary->CheckAll(archive, 3)));
}

// The node that kept running shows that the others' clocks were ahead, after those have named seconds.
TEST_F(ArchiveRestart, WithClocksThatALateNodeProvesWrongGoesOnInANewEra) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  diary.emplace(cluster, 10);
  world.RunFor(5s);
  world.Isolate(cluster.host("merge-1"));
  std::vector<std::string> others = cluster.Nodes();
  std::erase(others, "merge-1");
  CutPowerOf(others);
  for (const std::string& name : others) cluster.host(name).SetWallClockError(120s);
  StartAll(others);
  world.RunFor(20s);
  const auto latest = [this] { return archive.Find({.by_time = true}).value().time(); };
  const UnixMs presumed = latest();
  world.Isolate(cluster.host("merge-1"), false);
  world.RunFor(2s);
  for (const std::string& name : others) cluster.host(name).SetWallClockError(0s);
  world.RunFor(20s);
  diary->Stop();
  const UnixMs present = archive.AwaitPresent().value();
  EXPECT_GT(presumed, present);
  EXPECT_LT(latest(), presumed);
  EXPECT_TRUE(Succeeded(diary->Check(archive.Export(present).value(), present, 100ms)));
  EXPECT_EQ(archive.Verify(), "");
}

class ArchiveRestartInHaste : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(DebtLimitInMiB, ArchiveRestartInHaste, testing::Values(16, 32),
                         testing::PrintToStringParamName());

// The log of this outage is about as much as a node holds under the lower limit.
TEST_P(ArchiveRestartInHaste, LeavesNoHoleUnlessTheLogOutgrowsItsHold) {
  Shape shape;
  shape.settings.debt_limit_bytes = GetParam() * kMiB;
  Cluster cluster(1, shape);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ArchiveOperator archive(cluster);
  ASSERT_TRUE(Succeeded(archive.Start()));
  archive.drive().faults().open_fails = true;
  const Diary diary(cluster, 10);
  cluster.world().RunFor(5s);
  for (const std::string& name : cluster.Nodes()) {
    cluster.host(name).Kill();
    ASSERT_TRUE(Succeeded(cluster.Start(name)));
    cluster.world().RunFor(1s);
  }
  uint64_t longest_log = 0;
  for (const std::string& name : cluster.Nodes()) {
    uint64_t bytes = 0;
    for (const auto& [path, content] : cluster.host(name).drive().Save().files)
      bytes += path.starts_with(kLogFolder) ? content.size() : 0;
    longest_log = std::max(longest_log, bytes);
  }
  archive.drive().faults() = {};
  ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  EXPECT_TRUE(Succeeded(diary.CheckAll(archive, 3, 2s)));
  if (archive.Times().size() == 1) return;
  EXPECT_EQ(GetParam(), 16) << "the higher limit allows no hole";
  EXPECT_GT(longest_log, shape.settings.debt_limit_bytes / 4);
  cluster.world().RunFor(1s);  // For the backups' reports.
  EXPECT_THAT(cluster.Status().value().at("archive").at("holes"), testing::Not(testing::IsEmpty()));
}

class ArchiveAfterALongOutage : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(ValueBytes, ArchiveAfterALongOutage, testing::Values(10, 3000),
                         testing::PrintToStringParamName());

TEST_P(ArchiveAfterALongOutage, GoesOnWithoutADeadWriteNode) {
  Shape shape{.writes = 3};
  shape.settings.debt_limit_bytes = 8 * kMiB;
  Cluster cluster(1, shape);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ArchiveOperator archive(cluster);
  ASSERT_TRUE(Succeeded(archive.Start()));
  archive.drive().faults().open_fails = true;
  const Diary diary(cluster, GetParam());
  cluster.world().RunFor(60s);
  cluster.host("write-3").CutPower();
  cluster.world().RunFor(5s);
  for (const std::string& name : cluster.Nodes(Role::kBackup)) {  // They forget the records that wait in memory.
    cluster.host(name).Kill();
    ASSERT_TRUE(Succeeded(cluster.Start(name)));
    cluster.world().RunFor(3s);
  }
  archive.drive().faults() = {};
  cluster.world().RunFor(30s);
  EXPECT_GT(cluster.world().counter("archive.breaks"), 0);
  EXPECT_LT(cluster.Status().value().at("archive").at("lag_ms"), 5000);
  EXPECT_TRUE(Succeeded(diary.CheckAll(archive, 3, 2s)));
}

class ArchiveRestartOfMembers : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seed, ArchiveRestartOfMembers, testing::Range<uint64_t>(1, 3),
                         testing::PrintToStringParamName());

// Hand-offs cover records before new members have copied them, and epochs pass while the former members are down.
TEST_P(ArchiveRestartOfMembers, InQuickSuccessionLeavesNoHole) {
  Shape shape{.shards = 64, .writes = 5, .backups = 3};
  shape.settings.debt_limit_bytes = 1 * kGiB;
  shape.settings.hand_off_after = 1s;
  Cluster cluster(GetParam(), shape);
  sim::World& world = cluster.world();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ArchiveOperator archive(cluster);
  ASSERT_TRUE(Succeeded(archive.Start()));
  archive.drive().faults().open_fails = true;
  for (const std::string& name : cluster.Nodes()) cluster.host(name).drive().faults().delay = 40ms;
  const Diary diary(cluster, 10);
  world.RunFor(3s);
  for (int round = 0; round < 2; ++round) {
    const std::vector<std::string> names = {fmt::format("write-{}", 2 * round + 1),
                                            fmt::format("write-{}", 2 * round + 2),
                                            fmt::format("backup-{}", round + 1)};
    for (const std::string& name : names) {
      cluster.host(name).Kill();
      world.RunFor(1s);
    }
    world.RunFor(3s);
    for (const std::string& name : names) ASSERT_TRUE(Succeeded(cluster.Start(name)));
    world.RunFor(4s);
  }
  archive.drive().faults() = {};
  ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  EXPECT_EQ(world.counter("archive.breaks"), 0);
  EXPECT_EQ(archive.Times().size(), 1);
  EXPECT_TRUE(Succeeded(diary.CheckAll(archive, 10, 2s)));
}

class HeldForTheArchive : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Succeeded(store.Recover()));
    store.HoldTrimmed(1h);
    for (const auto& [epoch, index] : {std::pair{1U, 1U}, {1U, 2U}, {1U, 3U}, {2U, 3U}, {2U, 4U}})
      store.Add(Record::Finish(Record::Draft(), 0, RecordKind::kWrites, {epoch}, index));
  }

  sim::World world{1};
  LogStore store{world.AddHost("node").Boot(), Settings(), [](ShardId, bool) {}};
};

TEST_F(HeldForTheArchive, AreTheCommittedRecordsOfAnEpochThatTheNextOpeningLeavesOut) {
  store.RememberCommitted(0, {{2}}, {{{{1}, 1}, {{2}, 3}}}, 0);
  store.RememberCommitted(0, {{3}}, {{{{2}, 3}, {{3}, 5}}}, 3);
  world.RunFor(1s);
  std::vector<Record> held;
  store.ReadHeld(0, 1, [&held](std::vector<Record> records) { held = std::move(records); });
  world.RunFor(1s);
  EXPECT_EQ(held.size(), 2);
}

TEST_F(HeldForTheArchive, AreAllThatAReleaseDropsButOnlyForWhoeverNamesTheirEpoch) {
  store.RememberCommitted(0, {{1}}, {{{{1}, 1}}}, 0);
  store.Release(0, {{5}});
  world.RunFor(1s);
  std::vector<size_t> counts;
  const auto count = [&](const std::vector<Record>& records) { counts.push_back(records.size()); };
  store.ReadHeld(0, 3, count);
  for (const Extent& wanted : {Extent{{1}, 1, 2}, {{2}, 2, 9}, {{2}, 4, 9}}) {
    store.ReadKeptOrHeld(0, wanted, count);
    world.RunFor(1s);
  }
  EXPECT_THAT(counts, testing::ElementsAre(0, 2, 0, 1));
  EXPECT_EQ(store.FirstKeptOrHeld(0, {2}, 1), 3);
}

}  // namespace
}  // namespace tercet::whole::archive_restart_test
