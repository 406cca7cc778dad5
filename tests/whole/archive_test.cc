// The archive: what it holds, and what becomes of it when nodes or its place fail.

#include "base/calendar.h"
#include "control/admin/purger.h"
#include "whole/harness/archive_fixture.h"
#include "whole/harness/versions_script.h"

namespace tercet::whole::archive_test {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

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

TEST_F(Archive, ADrainWaitsUntilItHasTheLogThatTheNodeHolds) {
  Diary diary(cluster, 10);
  ASSERT_TRUE(Succeeded(archive.Start()));
  ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  archive.drive().faults().open_fails = true;
  diary.Stop();
  cluster.Add(Role::kMerge);
  EXPECT_TRUE(Succeeded(cluster.Remove("merge-1")));
  EXPECT_FALSE(cluster.Remove("write-1", 1min));
  archive.drive().faults() = {};
  EXPECT_TRUE(Succeeded(cluster.Remove("write-1")));
  ExpectWhole(diary, 1, 10);
}

class ArchiveOutageWithAPurge : public Archive {
 protected:
  ArchiveOutageWithAPurge() : Archive({.shards = 1, .merges = 1, .backups = 1}) {}

  void SetUp() override {
    Archive::SetUp();
    ASSERT_TRUE(archive.Start() && archive.AwaitPresent());
    cluster.host("backup-1").CutOffPlaces(true);
    // More than a backup keeps in its memory, and far less than a node holds for the archive.
    for (int i = 0; i < 20; ++i, world.RunFor(1s)) Put("k", erased + Noise(10 * kKiB));
    Put("k", "v");
    cluster.admin().Follow(
        control::Purge{1}, [this](const std::string& text) { progress = text; },
        [this](const Result<std::string>& outcome) { purged = outcome.has_value(); });
    world.RunFor(1min);
    EXPECT_FALSE(purged);
    EXPECT_THAT(progress, HasSubstr("archive stop"));
    EXPECT_THAT(FilesWithErased(), testing::Not(IsEmpty()));
  }
  std::vector<std::string> FilesWithErased() {
    std::vector<std::string> paths;
    for (const std::string& name : cluster.Nodes()) {
      for (const auto& [path, content] : cluster.host(name).drive().Save().files) {
        if (content.find(erased) != std::string::npos) paths.push_back(path);
      }
    }
    return paths;
  }

  const std::string erased = Noise(24);
  std::string progress;
  bool purged = false;
};

TEST_F(ArchiveOutageWithAPurge, LeavesNoHole) {
  cluster.host("backup-1").CutOffPlaces(false);
  EXPECT_TRUE(world.RunUntil([this] { return purged; }, 30s));
  EXPECT_THAT(FilesWithErased(), IsEmpty());
  ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  EXPECT_THAT(archive.Times(), SizeIs(1));
}

TEST_F(ArchiveOutageWithAPurge, HoldsThatUpOnlyUntilTheArchiveIsStopped) {
  ASSERT_TRUE(Succeeded(archive.Stop()));
  EXPECT_TRUE(world.RunUntil([this] { return purged; }, 5s));
  EXPECT_THAT(FilesWithErased(), IsEmpty());
}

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

}  // namespace
}  // namespace tercet::whole::archive_test
