// Snapshots: each is one instant, and stays until it is deleted.

#include "archive/retention.h"
#include "control/admin/archive_messages.h"
#include "control/admin/purger.h"
#include "whole/harness/chain.h"
#include "whole/harness/nemesis.h"
#include "whole/harness/script.h"

namespace tercet::whole::snapshot_test {
namespace {

using testing::HasSubstr;

class Snapshots : public Script {
 protected:
  Snapshots() : Script({.shards = 8, .writes = 3, .controllers = 2}) {}

  void ExpectOneInstantOfTheCommand(const Chain& chain) {
    const uint64_t before = chain.acknowledged();
    const auto last = archive.TakeSnapshot()
                          .and_then([this](const std::string& id) { return archive.ExportSnapshot(id); })
                          .and_then([&chain](const auto& rows) { return chain.LastIn(rows); });
    ASSERT_TRUE(Succeeded(last));
    EXPECT_GE(*last, before);
  }
  std::vector<std::string> ObjectsWith(const std::string& bytes, const std::string& prefix = "") {
    std::vector<std::string> paths;
    for (const auto& [path, content] : archive.drive().Save().files) {
      if (path.starts_with(prefix) && !path.ends_with(".part") && content.find(bytes) != std::string::npos)
        paths.push_back(path);
    }
    return paths;
  }
  // Until all that no snapshot keeps has been replaced.
  void LetThePastExpire() {
    const Diary diary(cluster);
    ASSERT_TRUE(Succeeded(archive.Start(5s, 2s)));
    world.RunFor(40s);
  }

  ArchiveOperator archive{cluster};
};

TEST_F(Snapshots, EachIsOneInstantThoughOneOwnerHearsOfItLate) {
  const Chain chain(cluster);
  ASSERT_TRUE(Succeeded(archive.Start()));
  for (const char* backup : {"backup-1", "backup-2"})
    world.SlowLink(cluster.host(backup), cluster.host("write-2"), {.delay = 15ms});
  for (int i = 0; i < 4; ++i) {
    const Instant began = world.Now();
    ExpectOneInstantOfTheCommand(chain);
    EXPECT_LT(world.Now() - began, 5s);
  }
  EXPECT_GT(world.counter("scan.commit_put_off"), 0);
}

TEST_F(Snapshots, TheyAreTakenWhileNodesAndControllersAreKilled) {
  const Chain chain(cluster);
  world.RunFor(1s);
  Nemesis nemesis(cluster, {"kill", "pause"}, {3s, 2s}, {});
  for (int i = 0; i < 5; ++i) ExpectOneInstantOfTheCommand(chain);
  nemesis.Heal();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(cluster.Status().value().at("archive"), nullptr);
  EXPECT_EQ(archive.Verify(), "");
}

TEST_F(Snapshots, TheShareOfABackupThatStopsIsCheckedByAnother) {
  for (ShardId shard = 0; shard < 8; ++shard) Put(cluster.TagIn(shard), Noise(100));
  HandOver();
  ASSERT_TRUE(Succeeded(archive.Start()));
  const std::string taker = cluster.NameOf(cluster.PlacementOf(cluster.TagIn(0)).backups.at(0));
  const std::string other = taker == "backup-1" ? "backup-2" : "backup-1";
  ASSERT_TRUE(Succeeded(archive.TakeSnapshot()));
  ASSERT_EQ(world.counter("archive.shares_checked"), 2);
  Cut(taker, other);
  const Result<std::string> id = archive.TakeSnapshot();
  ASSERT_TRUE(Succeeded(id));
  EXPECT_EQ(world.counter("archive.shares_passed_on"), 1);
  EXPECT_THAT(archive.ExportSnapshot(*id).value(), testing::SizeIs(8));
}

TEST_F(Snapshots, TheShareOfABackupThatHangsOnThePlaceIsCheckedByAnother) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  sim::Host& other = cluster.host(cluster.NameOf(cluster.PlacementOf(cluster.TagIn(0)).backups.at(1)));
  // At some of these it has shipped all that the draft needs, and has yet to check it.
  for (Duration delay = 0ms; delay < 1500ms; delay += 100ms) {
    const Instant began = world.Now();
    world.After(delay, [&other] { other.StallPool(Pool::kArchive, true); });
    ASSERT_TRUE(Succeeded(archive.TakeSnapshot())) << delay / 1ms;
    EXPECT_LT(world.Now() - began, 20s);
    world.RunFor(delay);
    other.StallPool(Pool::kArchive, false);
    world.RunFor(15s);
  }
  EXPECT_GT(world.counter("archive.shares_passed_on"), 0);
  EXPECT_EQ(archive.Verify(), "");
}

TEST_F(Snapshots, DamageIsFoundInEveryShareThoughItsCheckerDies) {
  std::vector<std::string> values;
  for (ShardId shard = 0; shard < 8; ++shard) Put(cluster.TagIn(shard), values.emplace_back(Noise(100)));
  HandOver();
  ASSERT_TRUE(Succeeded(archive.Start()));
  const auto flip = [this](const std::string& path) {
    sim::DiskImage image = archive.drive().Save();
    image.files[path][image.files[path].size() / 2] ^= 1;
    archive.drive().Restore(image);
  };
  for (ShardId shard = 0; shard < 8; ++shard) {
    const std::string path = ObjectsWith(values[shard], "files/").at(0);
    const std::string checker = cluster.NameOf(cluster.PlacementOf(cluster.TagIn(shard)).backups.at(0));
    flip(path);
    EXPECT_THAT(ErrorOf(archive.TakeSnapshot()), HasSubstr(path + " is damaged"));
    const uint64_t checked = world.counter("archive.shares_checked");
    // So the sound share ends first.
    world.SlowLink(cluster.host("backup-1"), cluster.host("backup-2"), {.delay = 20ms});
    bool watching = true;
    std::function<void()> watch = [&] {
      if (world.counter("archive.shares_checked") > checked) cluster.host(checker).Kill();
      watching = watching && world.counter("archive.shares_checked") == checked;
      if (watching) world.After(1ms, watch);
    };
    watch();
    EXPECT_THAT(ErrorOf(archive.TakeSnapshot()), HasSubstr(path + " is damaged"));
    watching = false;
    world.RunFor(10ms);
    world.HealAll();
    flip(path);
    Start(checker);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  }
  EXPECT_THAT(ObjectsWith("", "snapshots/"), testing::IsEmpty());
}

TEST_F(Snapshots, OneOutlastsRetentionAndItsDeletionFreesItsRoom) {
  const std::string value = Noise(100 * kKiB);
  Put("in a file", value);
  HandOver();
  ASSERT_TRUE(Succeeded(archive.Start()));
  Put("in the log", value);
  const std::string id = archive.TakeSnapshot().value();
  const Diary diary(cluster);
  for (const char* key : {"in a file", "in the log"}) ASSERT_EQ(client.Insist(Del({key})).number, 1);
  ASSERT_TRUE(Succeeded(archive.Start(5s, 2s)));
  world.RunFor(40s);
  ASSERT_LT(archive.Times().at(0).last - archive.Times().at(0).first, 20'000);

  const auto rows = archive.ExportSnapshot(id).value();
  ASSERT_EQ(rows.size(), 2);
  for (const auto& [key, row] : rows) EXPECT_TRUE(row.value.view() == value) << key;
  ASSERT_TRUE(Succeeded(archive.Stop()));
  const uint64_t bytes = archive.drive().used_bytes();
  ASSERT_TRUE(Succeeded(archive.DeleteSnapshot(id)));
  EXPECT_LT(archive.drive().used_bytes(), bytes - 2 * value.size());
  EXPECT_THAT(archive.ExportSnapshot(id).error().message, HasSubstr(id + " is missing"));
  EXPECT_TRUE(Succeeded(diary.CheckAll(archive)));
}

TEST_F(Snapshots, OneTakenWithTheArchiveOffCopiesNoFileTwiceAndLeavesTheOldSecondsAlone) {
  Put("large", Noise(200 * kKiB));
  HandOver();
  ASSERT_TRUE(Succeeded(archive.Start(1s, 1s)));
  ASSERT_TRUE(Succeeded(archive.Stop()));
  const TimeSpan old = archive.Times().at(0);
  const uint64_t bytes = archive.drive().used_bytes();
  world.RunFor(10s);
  const std::string first = archive.TakeSnapshot().value();
  const std::string second = archive.TakeSnapshot().value();
  EXPECT_LT(archive.drive().used_bytes(), bytes + 100 * kKiB);
  ASSERT_TRUE(Succeeded(archive.DeleteSnapshot(first)));
  EXPECT_TRUE(archive.ExportSnapshot(second).value().contains("large"));
  EXPECT_EQ(archive.Times().at(0), old);
  EXPECT_EQ(archive.Verify(), "");
}

TEST_F(Snapshots, NoneIsTakenOverADamagedObjectUntilThatIsDeleted) {
  const std::map<std::string, std::string> values{{"files/", Noise(100)}, {"log/", Noise(100)}};
  Put("files/", values.at("files/"));
  HandOver();
  ASSERT_TRUE(Succeeded(archive.Start()));
  for (const auto& [folder, value] : values) {
    Put(folder, value);
    ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
    const std::string path = ObjectsWith(value, folder).at(0);
    sim::DiskImage image = archive.drive().Save();
    image.files[path][image.files[path].find(value)] ^= 1;
    archive.drive().Restore(image);
    const Result<std::string> refused = archive.TakeSnapshot();
    ASSERT_FALSE(refused) << path;
    EXPECT_THAT(refused.error().message, HasSubstr(path + " is damaged"));
    EXPECT_THAT(ObjectsWith("", "snapshots/"), testing::IsEmpty());

    ASSERT_TRUE(Succeeded(archive.store().Remove(path)));
    const std::string id = archive.TakeSnapshot().value();
    EXPECT_TRUE(archive.ExportSnapshot(id).value().at(folder).value.view() == value);
    ASSERT_TRUE(Succeeded(archive.DeleteSnapshot(id)));
  }
}

TEST_F(Snapshots, OneThatFollowsAPurgeKeepsNoErasedValue) {
  const std::map<std::string, std::string> erased{{"in a file", Noise(100)}, {"in the log", Noise(100)}};
  Put("in a file", erased.at("in a file"));
  Put("before", "v");
  HandOver();
  ASSERT_TRUE(Succeeded(archive.Start()));
  archive.drive().faults().hung = true;  // So one log object has both the value and what follows the purge.
  world.RunFor(1s);
  Put("in the log", erased.at("in the log"));
  for (const auto& [key, value] : erased) ASSERT_EQ(client.Insist(Del({key})).number, 1);
  world.After(1500ms, [this] { archive.drive().faults() = {}; });
  ASSERT_TRUE(
      Succeeded(cluster.Await<std::string>([this](auto done) { cluster.admin().Insist(control::Purge{1}, done); })));
  Put("after", "v");
  const Result<std::string> id = archive.TakeSnapshot();
  ASSERT_TRUE(Succeeded(id));
  for (const auto& [key, value] : erased) ASSERT_THAT(ObjectsWith(value), testing::Not(testing::IsEmpty())) << key;
  EXPECT_EQ(archive.Verify(), "");

  LetThePastExpire();
  for (const auto& [key, value] : erased) EXPECT_THAT(ObjectsWith(value), testing::IsEmpty()) << key;
  const auto rows = archive.ExportSnapshot(*id);
  ASSERT_TRUE(Succeeded(rows));
  EXPECT_THAT(*rows, testing::ElementsAre(testing::Key("after"), testing::Key("before")));
  EXPECT_EQ(archive.Verify(), "");
}

TEST_F(Snapshots, ABackupThatDiesJustAsItTookOneLeavesNoSecond) {
  ASSERT_TRUE(Succeeded(archive.Start(1h, 4s)));
  sim::Host& first = cluster.host(cluster.NameOf(cluster.PlacementOf(cluster.TagIn(0)).backups.front()));
  bool killed = false;
  std::function<void()> watch = [&] {
    killed = !archive.store().List(archive::MarkOf(archive::kSnapshotsFolder)).value().empty();
    killed ? first.Kill() : world.After(100us, watch);
  };
  watch();
  const control::TakeSnapshot request{1, "/archive", archive.Claim().value()};
  const std::string id = cluster.Await<std::string>([&](auto done) { cluster.admin().Insist(request, done); }).value();
  ASSERT_TRUE(killed);
  world.RunFor(5s);  // For a sweep.
  EXPECT_THAT(ObjectsWith("", "snapshots/"), testing::ElementsAre(archive::SnapshotPath(id)));
}

TEST_F(Snapshots, ASpareOneThatLandsLongAfterItsCommandIsNeverReadAndGoesWithTheNext) {
  const std::string first = archive.TakeSnapshot().value();
  const auto place = archive::Repository::Open(world.AddHost("tool").Boot().OpenPlace("/archive"), "/archive").value();
  const archive::Snapshot spare = place->ReadSnapshot(first).value();
  std::vector<std::string> ids(5);
  for (std::string& id : ids) id = archive.TakeSnapshot().value();
  ASSERT_TRUE(Succeeded(archive.DeleteSnapshot(first)));
  const std::string late = archive::SnapshotId(world.TrueTime() / 1ms, 1);
  ASSERT_TRUE(place->WriteSnapshot(late, spare) && place->WriteMark(late, spare));
  EXPECT_EQ(place->ListSnapshots().value(), ids);
  ASSERT_TRUE(Succeeded(archive.DeleteSnapshot(ids.front())));
  EXPECT_TRUE(place->Lacks(archive::SnapshotPath(late)));
  EXPECT_EQ(archive.Verify(), "");
}

// Release 0.4.0 deletes one in this way too.
TEST_F(Snapshots, AMissingOneIsATroubleButStopsNoSweepAndCanBePutBack) {
  Put("key", "old");
  ASSERT_TRUE(Succeeded(archive.Start()));
  const std::string id = archive.TakeSnapshot().value();
  const std::string bytes = archive.drive().Save().files.at(archive::SnapshotPath(id));
  ASSERT_TRUE(Succeeded(archive.store().Remove(archive::SnapshotPath(id))));
  const std::string passing = Noise(100);
  Put("key", passing);
  Put("key", "new");
  LetThePastExpire();
  EXPECT_THAT(ObjectsWith(passing, "log/"), testing::IsEmpty());
  EXPECT_THAT(cluster.Status().value().at("troubles").dump(), HasSubstr("snapshot delete"));

  const auto writer = archive.store().Create(archive::SnapshotPath(id)).value();
  ASSERT_TRUE(writer->Append(bytes) && writer->Finish());
  EXPECT_EQ(archive.ExportSnapshot(id).value().at("key").value.view(), "old");
  world.RunFor(15s);
  EXPECT_THAT(cluster.Status().value().at("troubles"), testing::IsEmpty());
}

TEST_F(Snapshots, ADeletedOneLeavesNothingBehindTheSecondsOfAnArchiveThatWasStopped) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  ASSERT_TRUE(Succeeded(archive.Stop()));
  const UnixMs old = archive.Times().at(0).last;
  const std::string value = Noise(100);
  Put("in a file", value);
  HandOver();
  Put("in the log", value);
  const std::string first = archive.TakeSnapshot().value();
  for (const char* key : {"in a file", "in the log"}) Put(key, "overwritten");
  ASSERT_TRUE(
      Succeeded(cluster.Await<std::string>([this](auto done) { cluster.admin().Insist(control::Purge{1}, done); })));
  const std::string second = archive.TakeSnapshot().value();
  ASSERT_TRUE(Succeeded(archive.DeleteSnapshot(first)));
  EXPECT_THAT(ObjectsWith(value), testing::IsEmpty());
  EXPECT_EQ(archive.ExportSnapshot(second).value().size(), 2);
  EXPECT_TRUE(Succeeded(archive.Export(old)));
  EXPECT_EQ(archive.Verify(), "");
}

TEST_F(Snapshots, TheOnlyOneLeavesNothingAndItsNamesAreNeverUsedAgain) {
  const std::string value = Noise(100);
  Put("in a file", value);
  HandOver();
  std::vector<std::string> erased;
  for (int round = 0; round < 3; ++round) {
    if (round == 2) Put("in the log", value);
    const std::string id = archive.TakeSnapshot().value();
    // The requests of an earlier deletion may come late, or twice.
    for (const std::string& path : erased) ASSERT_TRUE(Succeeded(archive.store().Remove(path)));
    ASSERT_TRUE(Succeeded(archive.ExportSnapshot(id)));
    std::ranges::copy(ObjectsWith(value), std::back_inserter(erased));
    ASSERT_TRUE(Succeeded(archive.DeleteSnapshot(id)));
    world.RunFor(3s);
    ASSERT_THAT(ObjectsWith(value), testing::IsEmpty());
    EXPECT_THAT(ObjectsWith("", "log/"), testing::IsEmpty());
    EXPECT_LE(ObjectsWith("", "files/").size(), 2);  // A ban in each shard that has had a file.
    EXPECT_FALSE(archive.Export(std::nullopt));
    EXPECT_EQ(archive.Verify(), "");
  }
}

TEST_F(Snapshots, TheLatestOneLeavesNothingAndTheEarlierStatesStay) {
  const std::string large = Noise(200 * kKiB);
  Put("large", large);
  HandOver();
  ASSERT_TRUE(archive.Start() && archive.Stop());
  const UnixMs old = archive.Times().at(0).last;
  Put("earlier", "v");
  const std::string first = archive.TakeSnapshot().value();
  const std::string value = Noise(100);
  Put("in a file", value);
  HandOver();
  Put("in the log", value);
  const auto place = archive::Repository::Open(world.AddHost("tool").Boot().OpenPlace("/archive"), "/archive").value();
  EXPECT_FALSE(archive::DeleteSnapshot(*place, archive.TakeSnapshot().value()).value()) << "it says that data stays";
  EXPECT_THAT(ObjectsWith(value), testing::IsEmpty());
  EXPECT_EQ(archive.ExportSnapshot(first).value().size(), 2);
  EXPECT_EQ(archive.Export(old).value().size(), 1);
  EXPECT_EQ(archive.Verify(), "");

  ASSERT_TRUE(Succeeded(archive.Start()));
  EXPECT_EQ(archive.Export(std::nullopt).value().size(), 4);
  EXPECT_EQ(ObjectsWith(large.substr(1000, 100), "files/").size(), 1);
}

TEST_F(Snapshots, OneThatIsTakenWhileTheLastIsDeletedIsWhole) {
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) Put(cluster.TagIn(shard), "v");
  HandOver();
  std::string id = archive.TakeSnapshot().value();
  for (Duration after = 100ms; after < 5s; after += 170ms) {
    world.After(after, [this, id] { EXPECT_TRUE(Succeeded(archive.DeleteSnapshot(id))); });
    const Result<std::string> next = archive.TakeSnapshot();
    ASSERT_TRUE(Succeeded(next)) << after / 1ms;
    world.RunFor(after);
    id = *next;
    const auto rows = archive.ExportSnapshot(id);
    ASSERT_TRUE(Succeeded(rows)) << after / 1ms;
    ASSERT_EQ(rows->size(), cluster.shape().shards);
    ASSERT_EQ(archive.Verify(), "") << after / 1ms;
  }
}

TEST_F(Snapshots, TheDeletionOfTheOnlyOneIsFinishedByRunningItAgain) {
  const std::string value = Noise(100);
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) Put(cluster.TagIn(shard), value);
  HandOver();
  const std::string id = archive.TakeSnapshot().value();
  archive.drive().faults().remove_fails_one_in = 20;
  for (int tries = 0; tries < 3; ++tries) std::ignore = archive.DeleteSnapshot(id);
  archive.drive().faults() = {};
  std::ignore = archive.DeleteSnapshot(id);
  EXPECT_THAT(ObjectsWith(value), testing::IsEmpty());
  EXPECT_EQ(archive.Verify(), "");
}

TEST_F(Snapshots, WithNoneTheLogExpiresThoughShardsAreIdle) {
  ASSERT_TRUE(Succeeded(archive.Start(10s, 5s)));
  const std::string value = Noise(100);
  Put("key", value);
  world.RunFor(5s);
  ASSERT_THAT(ObjectsWith(value, "log/"), testing::Not(testing::IsEmpty()));
  world.RunFor(40s);
  EXPECT_THAT(ObjectsWith(value, "log/"), testing::IsEmpty());
}

}  // namespace
}  // namespace tercet::whole::snapshot_test
