// The archive: what it holds, and what becomes of it when nodes, clocks or its place fail.

#include "base/calendar.h"
#include "control/admin/archivist.h"
#include "whole/harness/archive_script.h"
#include "whole/harness/confirm_time.h"
#include "whole/harness/salvage_script.h"
#include "whole/harness/versions_script.h"

namespace tercet::whole {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

template <class T>
std::string ErrorOf(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

class Archive : public SalvageScript {
 protected:
  explicit Archive(const Shape& shape = {.writes = 3, .controllers = 2}) : SalvageScript(shape) {}

  json Status() { return cluster.Status().value().at("archive"); }
  std::vector<std::string> Objects(const std::string& prefix) {
    std::vector<std::string> paths = archive.drive().Files();
    std::erase_if(paths, [&](const std::string& path) { return !path.starts_with(prefix); });
    return paths;
  }
  void ExpectWhole(const Diary& diary, size_t spans = 1, uint64_t step = 3) {
    ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
    EXPECT_THAT(archive.Times(), SizeIs(spans));
    EXPECT_TRUE(Succeeded(diary.CheckAll(archive, step)));
  }
  void RestartEverything(Duration clock_error) {
    CutPowerOf(cluster.Nodes());
    CutPowerOf(cluster.controllers());
    for (const std::string& name : cluster.Nodes()) cluster.host(name).SetWallClockError(clock_error);
    StartAll(cluster.controllers());
    StartAll(cluster.Nodes());
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }

  ArchiveOperator archive{cluster};
};

TEST_F(Archive, HoldsWhatWasThereBeforeItAndEverySecondSince) {
  Diary diary(cluster);
  world.RunFor(8s);
  EXPECT_EQ(Status(), nullptr);
  ASSERT_THAT(archive.Start(24h, 5s).value(), HasSubstr("archives to /archive"));
  ASSERT_THAT(archive.Times(), SizeIs(1));
  for (int i = 0; i < 30; ++i) {
    world.RunFor(700ms);
    EXPECT_LT(Status().at("lag_ms"), 3000);
  }
  ExpectWhole(diary, 1, 1);
  EXPECT_GE(Objects("bases/00000").size(), 3);
}

TEST_F(Archive, AStartNeverFindsItsFirstRecordsTrimmed) {
  const Diary diary(cluster);
  for (int i = 0; i < 25; ++i) {
    world.RunFor(world.random().Between(1ms, 1000ms));
    ASSERT_TRUE(Succeeded(archive.Start().and_then([this](const auto&) { return archive.Stop(); })));
  }
  EXPECT_EQ(world.counter("archive.breaks"), 0);
}

TEST_F(Archive, GivesVersionsAndRememberedDeletionsOfARange) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  for (const char* key : {"a:kept", "a:gone", "b:other"}) ASSERT_TRUE(client.Insist(SetIfNewer(key, "v", 7)).applied);
  Put("a:plain", "v");
  const UnixMs before = archive.AwaitPresent().value();
  for (const char* key : {"a:gone", "a:plain"}) ASSERT_EQ(client.Insist(Del({key})).number, 1);

  const auto rows = archive.Export(archive.AwaitPresent().value(), {"a:", "a;"}).value();
  ASSERT_THAT(rows, SizeIs(2));
  EXPECT_TRUE(rows.at("a:kept").live && rows.at("a:kept").version == 7U);
  EXPECT_TRUE(!rows.at("a:gone").live && rows.at("a:gone").version == 7U);
  EXPECT_THAT(archive.Export(before).value(), SizeIs(4));
}

TEST_F(Archive, AStopTakesInTheLastWriteAndTheTimeUntilTheNextStartIsRefused) {
  Diary diary(cluster);
  ASSERT_TRUE(Succeeded(archive.Start()));
  Put("last", "v");
  ASSERT_THAT(archive.Stop().value(), HasSubstr("up to"));
  EXPECT_TRUE(archive.Export(std::nullopt).value().contains("last"));
  const std::vector<std::string> objects = Objects("");
  world.RunFor(20s);
  EXPECT_EQ(Objects(""), objects);

  const UnixMs last = archive.Times().at(0).last;
  ASSERT_TRUE(Succeeded(archive.Start()));
  ExpectWhole(diary, 2);
  EXPECT_THAT(ErrorOf(archive.Export(last + 3000)), HasSubstr("nearest time that can is " + FormatTime(last)));
  EXPECT_THAT(Status().at("holes"), IsEmpty());
}

TEST_F(Archive, APlaceThatBackupsCannotUseIsRefusedAndSoIsASecondOne) {
  EXPECT_THAT(ErrorOf(archive.Order(1)), AllOf(HasSubstr("backup-"), HasSubstr("/archive/tercet-archive is missing")));
  const uint64_t label_id = archive.Claim().value();
  archive.drive().faults().read_only = true;
  EXPECT_THAT(ErrorOf(archive.Order(label_id)), HasSubstr("read-only"));
  EXPECT_EQ(Status(), nullptr);
  archive.drive().faults() = {};
  ASSERT_TRUE(Succeeded(archive.Start()));
  EXPECT_THAT(ErrorOf(ArchiveOperator(cluster, "/other").Start()), HasSubstr("archive stop"));
  ASSERT_TRUE(Succeeded(archive.Start(48h)));
  EXPECT_EQ(Status().at("keep_for_ms"), 48h / 1ms);
  EXPECT_THAT(archive.Times(), SizeIs(1));
}

TEST_F(Archive, LosingAnyOneProcessOrDiskLeavesNoHole) {
  Diary diary(cluster, 3000);
  ASSERT_TRUE(Succeeded(archive.Start(24h, 10s)));
  for (const auto& names : {cluster.Nodes(), cluster.controllers()}) {
    for (const std::string& name : names) {
      name.ends_with('1') ? Wipe(name) : cluster.host(name).Kill();
      world.RunFor(8s);
      EXPECT_LT(Status().at("lag_ms"), 3000) << name;
      Start(name);
      ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    }
  }
  ExpectWhole(diary);
  EXPECT_GT(world.counter("archive.records_fetched"), 0);
}

TEST_F(Archive, ABackupThatWakesAfterItWasReplacedDoesNoHarm) {
  Diary diary(cluster);
  ASSERT_TRUE(Succeeded(archive.Start(24h, 3s)));
  for (const char* name : {"backup-1", "backup-2"}) {
    cluster.host(name).Pause(true);
    world.RunFor(12s);
    cluster.host(name).Pause(false);
    world.RunFor(12s);
  }
  ExpectWhole(diary);
}

TEST_F(Archive, ABackupThatAloneCannotReachThePlaceLeavesNoHole) {
  Diary diary(cluster, 3000);
  ASSERT_TRUE(Succeeded(archive.Start(24h, 20s)));
  for (const auto& [name, length] : {std::pair{"backup-1", 45s}, {"backup-2", 5s}, {"backup-2", 25s}}) {
    cluster.host(name).CutOffPlaces(true);
    world.RunFor(length);
    if (length > 10s) {
      EXPECT_LT(Status().at("lag_ms"), 3000) << name;
      EXPECT_THAT(Status().at("error").dump(), HasSubstr(name));
      ASSERT_TRUE(Succeeded(archive.TakeSnapshot()));
    }
    cluster.host(name).CutOffPlaces(false);
    const UnixMs latest = archive.Times().back().last;
    for (int i = 0; i < 50; ++i) {
      world.RunFor(100ms);
      ASSERT_GE(archive.Times().at(0).last, latest);
    }
  }
  EXPECT_EQ(Status().at("error"), "");
  ExpectWhole(diary);
}

TEST_F(Archive, ARollingRestartWhileThePlaceIsAwayGivesNoWrongSecond) {
  Diary diary(cluster);
  ASSERT_TRUE(Succeeded(archive.Start()));
  const UnixMs before = archive.AwaitPresent().value();
  archive.drive().faults().open_fails = true;
  for (const std::string& name : cluster.Nodes()) {
    cluster.host(name).Kill();
    Start(name);
    world.RunFor(2s);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  archive.drive().faults() = {};
  ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  EXPECT_GE(archive.Times().at(0).last, before);
  EXPECT_TRUE(Succeeded(diary.CheckAll(archive)));
  world.RunFor(2s);
  EXPECT_THAT(Status().at("holes"), SizeIs(archive.Times().size() - 1));
}

TEST_F(Archive, GoesOnThroughTheReplacementOfEveryNode) {
  Diary diary(cluster);
  ASSERT_TRUE(Succeeded(archive.Start()));
  for (const Role role : {Role::kBackup, Role::kWrite, Role::kMerge}) {
    for (const std::string& name : cluster.Nodes(role)) {
      cluster.Add(role);
      world.RunFor(1s);
      ASSERT_TRUE(Succeeded(cluster.Remove(name)));
    }
  }
  ExpectWhole(diary);
}

class ArchiveWithOneBackup : public Archive {
 protected:
  ArchiveWithOneBackup() : Archive(Roomy()) {}

  // Each lone write takes a block of the log, so the usual bound holds only some seconds of them.
  static Shape Roomy() {
    Shape shape{.backups = 1};
    shape.settings.debt_limit_bytes *= 4;
    return shape;
  }
};

TEST_F(ArchiveWithOneBackup, TheWriteNodesHoldTheLogUntilItReturns) {
  Diary diary(cluster, 1000);
  ASSERT_TRUE(Succeeded(archive.Start()));
  cluster.host("backup-1").CutPower();
  world.RunFor(10s);
  Start("backup-1");
  ExpectWhole(diary);
}

class ArchiveOutage : public Archive, public testing::WithParamInterface<sim::DiskFaults> {};

TEST_P(ArchiveOutage, AShortOneCostsNothing) {
  Diary diary(cluster, 1000);
  ASSERT_TRUE(Succeeded(archive.Start(24h, 5s)));
  archive.drive().faults() = GetParam();
  world.RunFor(8s);
  archive.drive().faults() = {};
  ExpectWhole(diary);
  EXPECT_EQ(diary.failures(), 0);
}

TEST_P(ArchiveOutage, ALongOneCostsNoWriteAndBoundedRoomAndLeavesAHoleThatShows) {
  Diary diary(cluster, 3000);
  ASSERT_TRUE(Succeeded(archive.Start()));
  world.RunFor(3s);
  archive.drive().faults() = GetParam();
  world.RunFor(100s);
  EXPECT_NE(Status().at("error"), "");
  EXPECT_THAT(cluster.Status().value().at("troubles").dump(), HasSubstr("The archive is "));
  const auto log_bytes = [this] { return cluster.node("write-1")->Report().load.log_bytes; };
  const uint64_t bound = cluster.shape().settings.debt_limit_bytes / 4;
  EXPECT_THAT(log_bytes(), AllOf(testing::Gt(bound), testing::Lt(2 * bound)));

  archive.drive().faults() = {};
  ExpectWhole(diary, 2);
  world.RunFor(20s);
  const std::vector<TimeSpan> times = archive.Times();
  const json hole = {{"first", FormatTime(times.at(0).last + 1000)}, {"last", FormatTime(times.at(1).first - 1000)}};
  EXPECT_EQ(Status().at("holes"), json::array({hole}));
  EXPECT_EQ(Status().at("error"), "");
  EXPECT_EQ(diary.failures(), 0);
}

constexpr std::array kOutages{"Full", "Hung", "Gone"};
INSTANTIATE_TEST_SUITE_P(Place, ArchiveOutage,
                         testing::Values(sim::DiskFaults{.capacity_bytes = 0}, sim::DiskFaults{.hung = true},
                                         sim::DiskFaults{.open_fails = true}),
                         [](const auto& info) { return kOutages.at(info.index); });

TEST_F(Archive, AfterASalvageItHasThePastAsItWasAndThePresentAsItIs) {
  const std::string key = cluster.TagIn(0);
  ASSERT_TRUE(Succeeded(archive.Start()));
  Put(key, "handed over");
  HandOver();
  for (const std::string& name : cluster.Nodes(Role::kWrite)) cluster.host(name).StallPool(Pool::kFlush, true);
  Put(key, "lost");
  const UnixMs before = archive.AwaitPresent().value();
  const std::vector<std::string> members = Names(cluster.PlacementOf(key).members);
  for (const std::string& name : members) Wipe(name);
  for (const std::string& name : cluster.Nodes(Role::kWrite)) cluster.host(name).StallPool(Pool::kFlush, false);
  StartAll(members);
  SalvageOnceStuck();
  ASSERT_EQ(Read(key), Values{"handed over"});
  world.RunFor(10s);
  ASSERT_TRUE(Succeeded(cluster.Salvage({.accept_loss = true})));

  EXPECT_EQ(archive.Export(archive.AwaitPresent().value()).value().at(key).value.view(), "handed over");
  EXPECT_EQ(archive.Export(before).value().at(key).value.view(), "lost");
  EXPECT_THAT(archive.Times(), SizeIs(2));
  EXPECT_EQ(archive.Verify(), "");
}

TEST_F(Archive, KeepsWhatItMustAndStopsGrowing) {
  Diary diary(cluster);
  ASSERT_TRUE(Succeeded(archive.Start(20s, 5s)));
  world.RunFor(60s);
  const uint64_t bytes = archive.drive().used_bytes();
  for (int i = 0; i < 40; ++i) {
    world.RunFor(3s);
    const TimeSpan span = archive.Times().at(0);
    ASSERT_THAT(span.last - span.first, AllOf(testing::Ge(20'000), testing::Le(45'000)));
  }
  EXPECT_LT(archive.drive().used_bytes(), bytes * 3 / 2);
  ExpectWhole(diary);
}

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

TEST_F(Archive, ALogThatHasLostOnlyItsEndIsNamed) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  const UnixMs time = archive.AwaitPresent().value();
  const std::vector<std::string> kept = Objects("log/");
  ASSERT_TRUE(Succeeded(archive.Stop()));
  for (const std::string& path : Objects("log/")) {
    ASSERT_TRUE(std::ranges::count(kept, path) != 0 || archive.drive().Remove(path));
  }
  EXPECT_THAT(archive.Verify(), AllOf(HasSubstr("/archive/log/"), HasSubstr("is missing")));
  EXPECT_THAT(ErrorOf(archive.Export(std::nullopt)), HasSubstr("try --at " + FormatTime(time)));
}

TEST_F(Archive, ALogThatEndsBeforeTheLastBasesIsNamedAndItsSecondsCanBeRead) {
  Diary diary(cluster);
  ASSERT_TRUE(Succeeded(archive.Start(24h, 5s)));
  const UnixMs time = archive.AwaitPresent().value();
  const std::vector<std::string> kept = Objects("log/");
  world.RunFor(12s);
  ASSERT_TRUE(Succeeded(archive.Stop()));
  for (const std::string& path : Objects("log/")) {
    ASSERT_TRUE(std::ranges::count(kept, path) != 0 || archive.drive().Remove(path));
  }
  EXPECT_THAT(archive.Verify(), HasSubstr("/archive/log lacks"));
  EXPECT_THAT(ErrorOf(archive.Export(std::nullopt)), HasSubstr("try --at " + FormatTime(time)));
  EXPECT_TRUE(
      Succeeded(archive.Export(time).and_then([&](const auto& rows) { return diary.Check(rows, time, 100ms); })));
}

TEST_F(Archive, TheOrderOutlastsAnEmptiedEtcdWithEveryProcessRestarted) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  cluster.etcd().Wipe();
  RestartEverything(0s);
  Put("key", "v");
  EXPECT_TRUE(archive.Export(archive.AwaitPresent().value()).value().contains("key"));
}

TEST_F(Archive, AnOrderThatWasEditedInEtcdIsNotObeyed) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  ArchiveOperator other(cluster, "/other");
  CutPowerOf(cluster.controllers());
  sim::FakeEtcd::Image image = cluster.etcd().Snapshot();
  std::string& bytes = image.keys.at("/tercet/state/operations/archive").bytes;
  auto record = control::DecodeRecord<control::ArchiveRecord>({"", bytes}).value();
  record.order.place = "/other";
  record.order.label_id = other.Claim().value();
  ++record.order.revision;
  ++record.order.run;
  bytes = control::EncodeRecord(record);
  cluster.etcd().RollBack(image);
  StartAll(cluster.controllers());
  world.RunFor(20s);
  EXPECT_THAT(other.drive().Files(), SizeIs(1));
  EXPECT_EQ(Status().at("place"), "/archive");
}

TEST_F(Archive, ANewLeaderFinishesAStartWithoutTheOperator) {
  const control::StartArchive request{1, "/archive", archive.Claim().value(), 3'600'000, 3'600'000};
  archive.drive().faults().hung = true;
  {
    AdminClient admin(world.AddHost("impatient").Boot(), {cluster.AddressOf("control-1")}, kSecret);
    std::string progress;
    admin.Follow(
        request, [&](const std::string& text) { progress = text; }, [](const auto&) {});
    ASSERT_TRUE(world.RunUntil([&] { return progress == "the backups are checking the place"; }, 5s));
  }
  for (const std::string& name : cluster.controllers()) cluster.host(name).Kill();
  archive.drive().faults() = {};
  world.RunFor(5s);
  EXPECT_THAT(archive.Times(), IsEmpty());
  StartAll(cluster.controllers());
  EXPECT_TRUE(Succeeded(archive.AwaitPresent()));
}

TEST_F(Archive, APlaceThatWasEmptiedTakesNothingUntilItIsStartedAgain) {
  Diary diary(cluster);
  ASSERT_TRUE(Succeeded(archive.Start()));
  for (const std::string& path : Objects("")) ASSERT_TRUE(Succeeded(archive.drive().Remove(path)));
  world.RunFor(5s);
  EXPECT_THAT(Objects(""), IsEmpty());
  EXPECT_THAT(Status().at("error").dump(), HasSubstr("tercet-archive is missing"));
  ASSERT_TRUE(Succeeded(archive.Start()));
  ExpectWhole(diary);
}

TEST_F(Archive, ABaseCopiesOnlyTheFilesThatThePlaceLacks) {
  Put(cluster.TagIn(0), Noise(2000));
  HandOver();
  ASSERT_TRUE(Succeeded(archive.Start(24h, 2s)));
  const std::vector<std::string> files = Objects("files/");
  ASSERT_TRUE(Succeeded(archive.drive().Remove(files.at(0))));
  world.RunFor(10s);
  EXPECT_THAT(Objects("files/"), SizeIs(files.size()));
  EXPECT_THAT(archive.Export(std::nullopt).value(), SizeIs(1));
}

TEST_F(Archive, EveryDamagedOrMissingObjectIsNamedAndNoneGivesWrongRows) {
  Diary diary(cluster);
  world.RunFor(3s);
  ASSERT_TRUE(Succeeded(archive.Start()));
  world.RunFor(3s);
  const UnixMs time = archive.AwaitPresent().value();
  std::vector<std::string> paths = Objects("");
  std::erase_if(paths, [](const std::string& path) {
    return path.starts_with(archive::kReceiptsFolder) || path.starts_with(archive::kMarksFolder);
  });
  world.RunFor(2s);
  ASSERT_TRUE(Succeeded(archive.Stop()));
  const sim::DiskImage sound = archive.drive().Save();
  const auto spoil = [&](const std::string& path) {
    std::array<sim::DiskImage, 4> images{sound, sound, sound, sound};
    const size_t size = sound.files.at(path).size();
    images[0].files.erase(path);
    images[1].files[path][world.random().Between(0, size - 1)] ^= 1;
    images[2].files[path].resize(size / 2);
    images[3].files[path] = sound.files.at(path == paths[0] ? paths[1] : paths[0]);
    return images;
  };
  size_t refusals = 0;
  for (const std::string& path : paths) {
    for (const sim::DiskImage& image : spoil(path)) {
      archive.drive().Restore(image);
      EXPECT_THAT(archive.Verify(), HasSubstr("/archive/" + path));
      const std::string name = "/archive/" + (path.starts_with("bases/") ? path.substr(0, path.rfind('/')) : path);
      const auto rows = archive.Export(time);
      refusals += rows ? 0 : 1;
      EXPECT_THAT(rows ? ErrorOf(diary.Check(*rows, time, 100ms)) : ErrorOf(rows), HasSubstr(rows ? "no error" : name));
    }
  }
  EXPECT_GT(refusals, 3 * paths.size());

  // No row depends on a receipt or a mark.
  std::vector<std::string> receipts = Objects(archive::kReceiptsFolder);
  ASSERT_FALSE(receipts.empty());
  receipts.push_back(Objects(archive::kMarksFolder).at(0));
  for (const std::string& path : receipts) {
    for (const sim::DiskImage& image : spoil(path)) {
      archive.drive().Restore(image);
      EXPECT_THAT(archive.Verify(), HasSubstr(image.files.contains(path) ? path : ""));
      EXPECT_TRUE(Succeeded(diary.Check(archive.Export(time).value(), time, 100ms))) << path;
    }
  }
}

class ArchiveBeforeUpgrade : public VersionsScript {
 protected:
  ArchiveBeforeUpgrade() : VersionsScript(Era::kBeforeUpgrade) {}
};

TEST_F(ArchiveBeforeUpgrade, IsRefusedAndThenTakesInTheOldFiles) {
  ArchiveOperator archive(cluster);
  Put("old", "v");
  HandOver();
  EXPECT_THAT(ErrorOf(archive.Start()), HasSubstr("tercet upgrade"));
  RollForward();
  ASSERT_TRUE(Succeeded(cluster.Upgrade()));
  ASSERT_TRUE(Succeeded(archive.Start()));
  EXPECT_TRUE(archive.Export(std::nullopt).value().contains("old"));
}

}  // namespace
}  // namespace tercet::whole
