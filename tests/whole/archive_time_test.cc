// The archive's seconds, when the cluster stops or its clocks are wrong.

#include "base/calendar.h"
#include "whole/harness/archive_fixture.h"
#include "whole/harness/confirm_time.h"
#include "whole/harness/versions_script.h"

namespace tercet::whole::archive_time_test {
namespace {

using testing::HasSubstr;

TEST_F(Archive, AStartWithEveryClockHoursAheadDeletesNothingAndItGoesOnOnceTheyAreRight) {
  ASSERT_TRUE(Succeeded(archive.Start(2min, 5s)));
  Put("key", "old");
  const UnixMs first = archive.AwaitPresent().value();
  world.RunFor(20s);
  RestartEverything(20h);
  Put("key", "ahead");
  world.RunFor(30s);
  EXPECT_GT(archive.Times().back().last, first + 20h / 1ms);
  EXPECT_EQ(archive.Export(first).value().at("key").value.view(), "old");

  RestartEverything(0s);
  ConfirmTime(cluster);
  Put("key", "right");
  world.RunFor(15s);
  const UnixMs now = (world.TrueTime() / 1s - 3) * 1000;
  EXPECT_EQ(archive.Export(now).value().at("key").value.view(), "right");
  EXPECT_EQ(archive.Export(std::nullopt).value().at("key").value.view(), "right");
  EXPECT_THAT(ErrorOf(archive.Export(now + 60'000)), HasSubstr("can't be read"));
  EXPECT_EQ(archive.Export(first).value().at("key").value.view(), "old");
}

TEST_F(Archive, ClocksThatWereBehindForAWhileDoNotReplaceThePast) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  Put("key", "old");
  const UnixMs first = archive.AwaitPresent().value();
  world.RunFor(80s);
  const UnixMs last = archive.AwaitPresent().value();
  Put("key", "new");
  for (const Duration error : {-60s, 0s}) {
    SetAndConfirmClocks(cluster, error);
    world.RunFor(15s);
  }
  for (UnixMs time = first; time <= last; time += kSecondMs)
    ASSERT_EQ(archive.Export(time).value().at("key").value.view(), "old") << FormatTime(time);
  EXPECT_EQ(archive.Export(std::nullopt).value().at("key").value.view(), "new");
  EXPECT_EQ(archive.Verify(), "");
}

TEST_F(Archive, AStartWithEveryClockHoursBehindLosesNeitherThePastNorThePresent) {
  ASSERT_TRUE(Succeeded(archive.Start(10min, 1s)));
  Put("key", "old");
  const UnixMs first = archive.AwaitPresent().value();
  for (const auto& [error, value] : {std::pair{-20h, "behind"}, {0h, "right"}}) {
    RestartEverything(error);
    ConfirmTime(cluster);
    Put("key", value);
    world.RunFor(15s);
    EXPECT_EQ(archive.Verify(), "") << value;
    const auto rows = archive.Export(std::nullopt);
    ASSERT_TRUE(Succeeded(rows)) << value;
    EXPECT_EQ(rows->at("key").value.view(), value);
  }
  EXPECT_EQ(archive.Export(first).value().at("key").value.view(), "old");
}

TEST_F(Archive, RetentionSparesThePresentWhenTheClocksAreSetBackByMoreThanItKeeps) {
  Put("key", "v");
  ASSERT_TRUE(Succeeded(archive.Start(10s, 1s)));
  world.RunFor(20s);
  SetAndConfirmClocks(cluster, -2h);
  world.RunFor(10s);
  EXPECT_EQ(archive.Verify(), "");
  EXPECT_TRUE(Succeeded(archive.Export((world.TrueTime() - 2h - 3s) / 1s * kSecondMs)));
}

TEST_F(Archive, NoSecondMixesShardsFromBeforeAndAfterTheClocksWereSetBack) {
  const auto put_all = [this](const std::string& value) {
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) Put(cluster.TagIn(shard), value);
  };
  const auto expect_alike = [this] {
    for (const TimeSpan& span : archive.Times()) {
      for (UnixMs time = span.first; time <= span.last; time += kSecondMs) {
        const auto rows = archive.Export(time).value();
        for (const auto& [key, row] : rows) ASSERT_EQ(row.value.view(), rows.begin()->second.value.view());
      }
    }
  };
  put_all("old");
  ASSERT_TRUE(Succeeded(archive.Start()));
  world.RunFor(40s);
  put_all("new");
  cluster.host("backup-1").CutOffPlaces(true);  // So its shards get their new bases later.
  SetAndConfirmClocks(cluster, -30s);
  for (int i = 0; i < 20; ++i) {
    world.RunFor(i < 15 ? 1s : 5s);
    ASSERT_NO_FATAL_FAILURE(expect_alike());
  }
  EXPECT_EQ(archive.Export(std::nullopt).value().begin()->second.value.view(), "new");
}

TEST_F(Archive, TheSecondsThatTheClusterLeapsOverWhenItsDoubtEndsAreRefused) {
  ASSERT_TRUE(Succeeded(archive.Start(5min, 5s)));
  Put("key", "old");
  const UnixMs first = archive.AwaitPresent().value();
  world.RunFor(20s);
  RestartEverything(72h);
  Put("key", "before");
  world.RunFor(5s);
  const UnixMs by_the_wall = (world.TrueTime() + 72h) / 1s * kSecondMs;
  world.RunFor(5s);
  EXPECT_EQ(archive.Export(std::nullopt).value().at("key").value.view(), "old");
  EXPECT_EQ(archive.ExportSnapshot(archive.TakeSnapshot().value()).value().at("key").value.view(), "before");
  Put("key", "after");
  ConfirmTime(cluster);
  world.RunFor(15s);
  EXPECT_GT(archive.Times().back().last, by_the_wall);
  EXPECT_THAT(ErrorOf(archive.Export(by_the_wall)), HasSubstr("can't be read"));
  EXPECT_EQ(archive.Export(std::nullopt).value().at("key").value.view(), "after");
  world.RunFor(30s);
  EXPECT_EQ(archive.Export(first).value().at("key").value.view(), "old");
}

TEST_F(Archive, ALongStopReplacesNoSecondFromBeforeIt) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  Put("key", "old");
  const UnixMs first = archive.AwaitPresent().value();
  world.RunFor(20s);
  const UnixMs last = archive.AwaitPresent().value();
  RestartEverything(48h);
  Put("key", "new");
  world.RunFor(40s);
  ConfirmTime(cluster);
  world.RunFor(15s);
  for (UnixMs time = first; time <= last; time += kSecondMs)
    ASSERT_EQ(archive.Export(time).value().at("key").value.view(), "old") << FormatTime(time);
  EXPECT_EQ(archive.Export(std::nullopt).value().at("key").value.view(), "new");
}

TEST_F(Archive, OneSlowClockInABareMajorityReplacesNoSecond) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  Put("key", "old");
  world.RunFor(20s);
  const UnixMs before = archive.AwaitPresent().value();
  CutPowerOf(cluster.Nodes());
  cluster.host("write-2").SetWallClockError(-75s);
  std::vector<std::string> first = cluster.Nodes(Role::kWrite);
  first.emplace_back("backup-1");
  StartAll(first);
  Put("key", "new");
  world.RunFor(100s);
  for (const std::string& name : cluster.Nodes()) {
    if (!Contains(first, name)) Start(name);
  }
  const UnixMs after = archive.AwaitPresent().value();
  EXPECT_EQ(archive.Export(before).value().at("key").value.view(), "old");
  EXPECT_EQ(archive.Export(after).value().at("key").value.view(), "new");
}

TEST_F(Archive, ThatWasStartedUnderFastClocksGoesOnOnceTheyAreRight) {
  SetAndConfirmClocks(cluster, 2h);
  ASSERT_TRUE(Succeeded(archive.Start()));
  SetAndConfirmClocks(cluster, 0s);
  world.RunFor(15s);
  EXPECT_TRUE(Succeeded(archive.TakeSnapshot()));
  EXPECT_THAT(Status().dump(), HasSubstr(FormatTime(world.TrueTime() / 1ms).substr(0, 13)));
}

TEST_F(Archive, TheLatestSnapshotIsTheLastThatWasMadeThoughTheClocksWentBack) {
  std::vector<std::string> ids;
  for (const Duration error : {10min, 0min, 0min}) {
    SetAndConfirmClocks(cluster, error);
    ids.push_back(archive.TakeSnapshot().value());
  }
  EXPECT_TRUE(std::ranges::is_sorted(ids)) << testing::PrintToString(ids);
  EXPECT_TRUE(Succeeded(archive.ExportSnapshot(ids.back())));
  EXPECT_EQ(archive.Verify(), "");
}

TEST_F(Archive, SlowClocksMoveNoSecondUnlessTheyAreMostAndThenByNoMoreThanTheirError) {
  Diary diary(cluster);
  ASSERT_TRUE(Succeeded(archive.Start()));
  for (const char* name : {"write-1", "backup-1"}) cluster.host(name).SetWallClockError(-4s);
  world.RunFor(15s);
  EXPECT_TRUE(Succeeded(diary.CheckAll(archive)));
  SetAndConfirmClocks(cluster, -4s);
  world.RunFor(15s);
  EXPECT_TRUE(Succeeded(diary.CheckAll(archive, 1, 4s + 100ms)));
}

TEST_F(Archive, DeletingSnapshotsJustAfterTheClocksWereSetBackSparesTheNewLog) {
  Put("key", "v");
  ASSERT_TRUE(Succeeded(archive.Start()));
  std::vector<std::string> ids(20);
  for (std::string& id : ids) id = archive.TakeSnapshot().value();
  SetAndConfirmClocks(cluster, -2h);
  ASSERT_TRUE(world.RunUntil([this] { return world.counter("archive.breaks") > 0; }, 20s));
  for (const std::string& id : ids) {
    world.RunFor(100ms);
    ASSERT_TRUE(Succeeded(archive.DeleteSnapshot(id)));
  }
  world.RunFor(8s);
  EXPECT_EQ(archive.Verify(), "");
  EXPECT_TRUE(Succeeded(archive.Export((world.TrueTime() - 2h - 3s) / 1s * kSecondMs)));
}

TEST_F(Archive, NoSecondLacksAKeyThatWasRenewedJustBeforeItsDeadline) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  // So writes wait in their batches for the last commit.
  for (const std::string& name : cluster.Nodes()) cluster.host(name).drive().faults().delay = 5ms;
  const Diary diary(cluster);
  std::map<UnixMs, std::string> renewed;
  for (Duration early = -1ms; early < 4ms; early += 125us) {
    const std::string key = "k" + std::to_string(early / 1us);
    const UnixMs deadline = (world.TrueTime() + 500ms) / 1s * kSecondMs + kSecondMs;
    ASSERT_EQ(client.Call(cluster.OwnerOf(key), {"SET", key, "v", "PXAT", std::to_string(deadline)}).ToString(), "OK");
    world.RunFor(std::chrono::milliseconds(deadline) - early - world.TrueTime());
    if (client.Call(cluster.OwnerOf(key), {"PERSIST", key}).integer() == 1) renewed[deadline] = key;
  }
  ASSERT_GT(renewed.size(), 20);
  ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  for (const auto& [second, key] : renewed)
    EXPECT_TRUE(archive.Export(second, {"k", "l"}).value().contains(key)) << key;
}

}  // namespace
}  // namespace tercet::whole::archive_time_test
