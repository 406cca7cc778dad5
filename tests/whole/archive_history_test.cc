// An archive with rival chains, with another history of its cluster, or with a missing object.

#include "archive/history.h"
#include "archive/read/verify.h"
#include "base/calendar.h"
#include "control/admin/archive_messages.h"
#include "control/admin/purger.h"
#include "node/prepare_image.h"
#include "whole/harness/archive_script.h"
#include "whole/harness/feed_script.h"
#include "whole/harness/salvage_script.h"

namespace tercet::whole::archive_history_test {
namespace {

using testing::HasSubstr;

class ArchiveHistory : public SalvageScript {
 protected:
  struct ColdCopy {
    std::map<std::string, sim::DiskImage> disks;
    sim::FakeEtcd::Image etcd;
  };

  explicit ArchiveHistory(uint32_t shards = 8) : SalvageScript({.shards = shards, .writes = 3, .backups = 2}) {}

  nlohmann::json Status() { return cluster.Status().value().at("archive"); }
  void PutAll(const std::string& value) {
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) Put(cluster.TagIn(shard), value);
  }
  // The value that every shard has, or else what is wrong.
  std::string ValueIn(const Result<ArchiveOperator::Rows>& rows) {
    if (!rows) return rows.error().message;
    std::set<std::string> values;
    for (const auto& [key, row] : *rows) values.emplace(row.value.view());
    return values.size() == 1 && rows->size() == cluster.shape().shards ? *values.begin() : "a mixture";
  }
  std::string Latest() { return ValueIn(archive.Export(std::nullopt)); }
  std::string Last(const std::string& prefix) {
    std::string last;
    for (const std::string& path : archive.drive().Files()) {
      if (path.starts_with(prefix) && !path.ends_with(".part")) last = std::max(last, path);
    }
    return last;
  }
  std::string LoseLast(const std::string& prefix) {
    std::string path = Last(prefix);
    EXPECT_TRUE(Succeeded(archive.drive().Remove(path)));
    return path;
  }
  void Store(const std::string& path, const std::string& bytes) {
    const auto writer = archive.store().Create(path).value();
    ASSERT_TRUE(writer->Append(bytes) && writer->Finish());
  }
  std::shared_ptr<archive::Repository> Place() {
    return archive::Repository::Open(tool.OpenPlace("/archive"), "/archive").value();
  }
  // As release 0.4.0 would have written it.
  void Rewrite(const archive::LogName& from, const archive::LogName& to) {
    archive::Contents contents;
    std::vector<std::string> bodies;
    const std::vector<archive::Piece> pieces = Place()->ReadContents(from).value();
    for (const archive::Piece& piece : pieces) {
      contents.sections.emplace_back(piece.section).end = {piece.section.end.index, piece.section.end.second};
      bodies.push_back(archive.store().Read(from.Path(), piece.offset, piece.section.bytes).value());
    }
    ASSERT_TRUE(Succeeded(Place()->WriteLog(to, contents, bodies)));
  }
  ColdCopy StopAndCopy() {
    ColdCopy copy{.etcd = cluster.etcd().Snapshot()};
    for (const auto& names : {cluster.Nodes(), cluster.controllers()}) {
      CutPowerOf(names);
      for (const std::string& name : names) copy.disks[name] = cluster.host(name).drive().Save();
    }
    return copy;
  }
  void StartFrom(const ColdCopy& copy) {
    cluster.commits().ExcuseForks();
    StopAndCopy();
    cluster.etcd().RollBack(copy.etcd);
    for (const auto& [name, image] : copy.disks) {
      cluster.host(name).drive().Restore(image);
      Start(name);
    }
  }
  // Runs a trial and then the real cluster from `copy` and `fork`, with so many writes each, and joins their archives.
  sim::DiskImage RunTwice(const ColdCopy& copy, const sim::DiskImage& fork, int of_trial, int of_real) {
    sim::DiskImage both;
    for (const auto& [value, writes] : {std::pair{"trial", of_trial}, {"real", of_real}}) {
      StartFrom(copy);
      archive.drive().Restore(fork);
      for (int i = 0; i < writes; ++i) PutAll(value);
      EXPECT_TRUE(Succeeded(archive.AwaitPresent()));
      sim::DiskImage own = archive.drive().Save();
      own.files.merge(both.files);
      both = own;
    }
    return both;
  }

  ArchiveOperator archive{cluster};
  Runtime& tool = world.AddHost("tool").Boot();
};

TEST_F(ArchiveHistory, AChainThatGoesOnBesideAStandInsIsReadToItsEndAndResumedThere) {
  PutAll("before");
  ASSERT_TRUE(Succeeded(archive.Start()));
  const std::vector<std::string> old = archive.drive().Files();
  for (const char* name : {"backup-1", "backup-2"}) cluster.host(name).CutOffPlaces(true);
  PutAll("in the outage");
  HandOver();
  // A purge empties the log's segments, and backup-2's shards outgrow the hold on them. So only backup-1's memory has
  // those records.
  bool purged = false;
  cluster.admin().Follow(
      control::Purge{1}, [](const std::string&) {}, [&purged](const auto& outcome) { purged = outcome.has_value(); });
  for (uint32_t turn = 0; !purged; ++turn, world.RunFor(100ms)) {
    ASSERT_LT(turn, 600);
    const std::string key = cluster.TagIn(turn % cluster.shape().shards);
    if (cluster.NameOf(cluster.PlacementOf(key).backups.front()) == "backup-2") Put(key, Noise(200 * kKiB));
  }
  cluster.host("backup-2").Kill();
  Start("backup-2");
  cluster.host("backup-2").CutOffPlaces(true);
  world.RunFor(3s);
  const uint64_t bases = world.counter("archive.bases");
  cluster.host("backup-2").CutOffPlaces(false);
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("archive.bases") >= bases + 4; }, 30s));
  // The stand-in's bases are still on their way when backup-1 gets through.
  auto late = archive.drive().Save().files;
  std::erase_if(late, [&](const auto& file) { return !file.first.starts_with("bases/") || Contains(old, file.first); });
  for (const auto& [path, bytes] : late) ASSERT_TRUE(Succeeded(archive.drive().Remove(path)));
  cluster.host("backup-2").StallPool(Pool::kArchive, true);
  cluster.host("backup-1").CutOffPlaces(false);
  world.RunFor(1800ms);
  for (const auto& [path, bytes] : late) Store(path, bytes);
  cluster.host("backup-2").StallPool(Pool::kArchive, false);

  for (const char* value : {"after", "with the stand-in"}) {
    PutAll(value);
    world.RunFor(15s);
    EXPECT_LT(Status().at("lag_ms"), 3000);
    EXPECT_EQ(Latest(), value);
    EXPECT_EQ(archive.Times().size(), 2);
    EXPECT_EQ(archive.Verify(), "");
    cluster.host("backup-1").Kill();
  }
}

TEST_F(ArchiveHistory, AClusterThatWentBackToAColdCopyWritesNothingMoreThereAndSaysSo) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  const ColdCopy copy = StopAndCopy();
  StartFrom(copy);
  PutAll("abandoned");
  ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  StartFrom(copy);
  const std::string last = Last("log/");
  for (int i = 0; i < 50; ++i) PutAll("kept");
  world.RunFor(10s);
  EXPECT_EQ(Last("log/"), last);
  EXPECT_THAT(cluster.Status().value().at("troubles").dump(), HasSubstr("this cluster never had"));
  EXPECT_EQ(Latest(), "abandoned");

  ASSERT_TRUE(Succeeded(archive.Stop()));
  ArchiveOperator other(cluster, "/other");
  ASSERT_TRUE(Succeeded(other.Start()));
  EXPECT_EQ(ValueIn(other.Export(std::nullopt)), "kept");
}

TEST_F(ArchiveHistory, EachOfTwoReturnsToTheSameImagesBeginsAChainOfItsOwn) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  const ColdCopy copy = StopAndCopy();
  StartFrom(copy);
  PutAll("abandoned");
  for (const char* value : {"first", "second"}) {
    ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
    CutPowerOf(cluster.Nodes());
    for (const std::string& name : cluster.Nodes()) {
      cluster.host(name).drive().Restore(copy.disks.at(name));
      ASSERT_TRUE(Succeeded(PrepareImage(cluster.host(name).Boot().disk())));
    }
    StartAll(cluster.Nodes());
    SalvageOnceStuck();
    PutAll(value);
    ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
    EXPECT_EQ(Latest(), value);
    EXPECT_EQ(archive.Verify(), "");
  }
}

TEST_F(ArchiveHistory, TwoHistoriesInOneChainAreNamedAlsoInTheFormatOfTheLastRelease) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  PutAll("shared");
  const UnixMs shared = archive.AwaitPresent().value();
  const ColdCopy copy = StopAndCopy();
  const sim::DiskImage fork = archive.drive().Save();
  const sim::DiskImage both = RunTwice(copy, fork, 1, 30);
  StopAndCopy();
  archive.drive().Restore(both);
  const auto drop_epochs = [this](const archive::LogName& name, const auto&) {
    Rewrite(name, name);
    return true;
  };
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(archive.Verify(), HasSubstr("two histories"));
    EXPECT_THAT(Latest(), HasSubstr("two histories"));
    EXPECT_EQ(ValueIn(archive.Export(shared)), "shared");
    ASSERT_TRUE(Succeeded(Place()->WalkLog(0, archive::Repository::Order::kOldestFirst, drop_epochs)));
  }
}

// The writes of the copy and of the original to each shard.
class TwoHistoriesInTwoChains : public ArchiveHistory, public testing::WithParamInterface<std::tuple<int, int>> {};
INSTANTIATE_TEST_SUITE_P(With, TwoHistoriesInTwoChains,
                         testing::Combine(testing::Values(1, 10, 100), testing::Values(1, 10, 100)));

// After so long a stop each begins a chain, and neither sees the other's before that has a base.
TEST_P(TwoHistoriesInTwoChains, AreNamedByReadersAndByStatus) {
  const auto [of_copy, of_original] = GetParam();
  ASSERT_TRUE(Succeeded(archive.Start(24h, 40s)));
  PutAll("shared");
  const UnixMs shared = archive.AwaitPresent().value();
  const ColdCopy copy = StopAndCopy();
  const sim::DiskImage fork = archive.drive().Save();
  world.RunFor(400s);
  const sim::DiskImage both = RunTwice(copy, fork, of_copy, of_original);
  archive.drive().Restore(both);
  world.RunFor(30s);
  EXPECT_THAT(Latest(), HasSubstr("two histories"));
  EXPECT_THAT(archive.Verify(), HasSubstr("two histories"));
  EXPECT_THAT(cluster.Status().value().at("troubles").dump(), HasSubstr("this cluster never had"));
  EXPECT_LT(archive.Times().back().last, shared + 400 * kSecondMs);
  EXPECT_EQ(ValueIn(archive.Export(shared)), "shared");
}

class ShortLivedCopy : public ArchiveHistory, public testing::WithParamInterface<int> {
 protected:
  ShortLivedCopy() : ArchiveHistory(1) {}
};
// Each draws other nonces, so that in some the copy has the lower epoch.
INSTANTIATE_TEST_SUITE_P(AfterSeconds, ShortLivedCopy, testing::Range(400, 406), testing::PrintToStringParamName());

// The original's log has passed the end of the copy's by the time of its first base.
TEST_P(ShortLivedCopy, DoesNotPassForTheOriginalsPast) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  PutAll("shared");
  const UnixMs shared = archive.AwaitPresent().value();
  const ColdCopy copy = StopAndCopy();
  const sim::DiskImage fork = archive.drive().Save();
  world.RunFor(GetParam() * 1s);
  StartFrom(copy);
  PutAll("trial");
  const UnixMs of_copy = archive.AwaitPresent().value();
  StopAndCopy();
  sim::DiskImage both = archive.drive().Save();

  archive.drive().Restore(fork);
  archive.drive().faults().open_fails = true;
  StartFrom(copy);
  for (int i = 0; i < 100; ++i) PutAll("real");
  archive.drive().faults() = {};
  ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  sim::DiskImage own = archive.drive().Save();
  own.files.merge(both.files);
  archive.drive().Restore(own);
  EXPECT_THAT(ValueIn(archive.Export(of_copy)), HasSubstr("two histories"));
  EXPECT_EQ(ValueIn(archive.Export(shared)), "shared");
}

TEST(FindFork, GoesByTheLineageWhereThatReaches) {
  const archive::Chain later{.id = 2, .timed_after = 50, .lineage = {{{1, 1}, 10}, {{}, 20}, {{2, 7}, 30}}};
  const auto forks = [&later](LogIndex index, Epoch epoch, Epoch last) {
    const std::vector<archive::ChainPoint> points{{{.id = 1}, {.index = index, .epoch = epoch}},
                                                  {later, {.index = 90, .epoch = last}}};
    return archive::FindFork(points).has_value();
  };
  EXPECT_FALSE(forks(9, {1, 0}, {2, 7}));
  EXPECT_FALSE(forks(19, {1, 1}, {2, 7}));
  EXPECT_FALSE(forks(25, {1, 1}, {2, 7}));
  EXPECT_TRUE(forks(30, {1, 1}, {2, 7}));
  EXPECT_TRUE(forks(60, {2, 3}, {2, 7}));
  EXPECT_TRUE(forks(50, {2, 3}, {4, 1}));
  EXPECT_FALSE(forks(60, {3, 3}, {4, 1}));
}

TEST(FindFork, GivesTheLastSecondThatBothChainsGoOnFrom) {
  const auto point = [](const archive::Chain& chain, LogIndex index, uint64_t second, uint64_t epoch) {
    return archive::ChainPoint{chain, {.index = index, .second = second * kSecondMs, .epoch = {epoch, 1}}};
  };
  const auto find = [](const std::vector<archive::ChainPoint>& points) { return archive::FindFork(points); };
  const archive::Chain shared{.id = 1};
  const archive::Chain original{.id = 2, .previous = 1, .previous_last = 10 * kSecondMs};
  const archive::Chain copy{.id = 3, .previous = 1, .previous_last = 10 * kSecondMs};
  const archive::Chain next_of_copy{.id = 4, .previous = 3, .previous_last = 502 * kSecondMs};

  EXPECT_EQ(find({point(original, 40, 500, 2), point(copy, 50, 501, 3)}), std::nullopt);
  EXPECT_EQ(find({point(original, 40, 510, 2), point(copy, 50, 501, 3)}), 10 * kSecondMs);
  // The clocks were set back between these.
  EXPECT_EQ(find({point(copy, 40, 502, 2), point(next_of_copy, 50, 100, 3)}), std::nullopt);
  // The original's first base had the name of the copy's, and has replaced it.
  EXPECT_EQ(find({point(original, 50, 503, 2), point(next_of_copy, 50, 503, 3)}), 10 * kSecondMs);
  // The original went on with the shared chain.
  EXPECT_EQ(find({point(shared, 60, 504, 2), point(copy, 40, 500, 2), point(next_of_copy, 50, 503, 3)}),
            10 * kSecondMs);
}

// They run in turn here, over the same seconds. Of two objects with one name, either may be the one that stays.
TEST_F(ArchiveHistory, TwoClustersThatBeginChainsInOneSecondReplaceNoneOfEachOthersBases) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  const ColdCopy copy = StopAndCopy();
  const sim::DiskImage fork = archive.drive().Save();
  world.RunFor(400s);
  const Instant began = world.Now();
  std::vector<sim::DiskImage> written;
  for (const char* value : {"trial", "real"}) {
    for (const auto& [name, disk] : copy.disks) cluster.host(name).SetWallClockError(began - world.Now());
    archive.drive().Restore(fork);
    StartFrom(copy);
    world.RunFor(15s);
    PutAll(value);
    world.RunFor(3s);
    StopAndCopy();
    written.push_back(archive.drive().Save());
  }
  for (const auto& [path, bytes] : written[0].files) {
    if (path.starts_with("bases/") && !fork.files.contains(path)) {
      EXPECT_FALSE(written[1].files.contains(path)) << path;
    }
  }
  written[1].files.merge(written[0].files);
  archive.drive().Restore(written[1]);
  EXPECT_THAT(Latest(), HasSubstr("two histories"));
}

// The writes of the copy and of the original, and for how long each was off. After 400 s each begins a chain.
class FeedOfTwoHistories : public ArchiveHistory, public testing::WithParamInterface<std::tuple<int, int, int>> {};
INSTANTIATE_TEST_SUITE_P(With, FeedOfTwoHistories,
                         testing::Combine(testing::Values(1, 30), testing::Values(2, 40), testing::Values(0, 400)));

TEST_P(FeedOfTwoHistories, AReaderThatWasGivenTheCopysWritesIsTold) {
  const auto [of_copy, of_original, seconds_off] = GetParam();
  ASSERT_TRUE(Succeeded(archive.Start()));
  const UnixMs shared = archive.AwaitPresent().value();
  FeedHost feed(cluster);
  Mirror mirror(cluster, {feed.address()}, {}, shared);
  const ColdCopy copy = StopAndCopy();
  const sim::DiskImage fork = archive.drive().Save();
  world.RunFor(seconds_off * 1s);
  StartFrom(copy);
  for (int i = 0; i < of_copy; ++i) PutAll("trial");
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) Put(cluster.TagIn(shard) + "trial", "only");
  ASSERT_TRUE(Succeeded(mirror.Check()));
  StopAndCopy();
  sim::DiskImage trial = archive.drive().Save();

  feed.host().Pause(true);
  archive.drive().Restore(fork);
  StartFrom(copy);
  for (int i = 0; i < of_original; ++i) PutAll("real");
  ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  sim::DiskImage both = archive.drive().Save();
  both.files.merge(trial.files);
  archive.drive().Restore(both);
  feed.host().Pause(false);
  // A gap for every shard does as well.
  EXPECT_THAT(ErrorOf(mirror.Check()), testing::AnyOf("no error", HasSubstr("two histories")));
}

TEST_F(ArchiveHistory, TheMissingBaseOfALaterChainIsNamedAndTheLatestSecondDoesNotGoBack) {
  for (const char* value : {"old", "new"}) {
    ASSERT_TRUE(Succeeded(archive.Start()));
    PutAll(value);
    ASSERT_TRUE(Succeeded(archive.Stop()));
  }
  const std::string lost = LoseLast("bases/00002");
  EXPECT_THAT(archive.Verify(), HasSubstr(lost + " is missing"));
  EXPECT_THAT(Latest(), HasSubstr(lost + " is missing"));
}

TEST_F(ArchiveHistory, AMissingSnapshotIsNamedUntilItIsDeleted) {
  std::string id;
  for (const char* value : {"old", "new"}) {
    PutAll(value);
    id = archive.TakeSnapshot().value();
  }
  LoseLast("snapshots/");
  EXPECT_THAT(archive.Verify(), HasSubstr(id + " is missing"));
  EXPECT_FALSE(archive::ArchivedState::Find(*Place(), {}));
  ASSERT_TRUE(Succeeded(archive.DeleteSnapshot(id)));
  EXPECT_EQ(archive.Verify(), "");
}

TEST_F(ArchiveHistory, ASalvagedCopyBeginsNoChainBesideOneThatKeepsGrowing) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  HandOver();
  ColdCopy copy = StopAndCopy();
  const sim::DiskImage then = archive.drive().Save();
  StartFrom(copy);
  world.RunFor(150s);
  auto later = archive.drive().Save().files;
  std::erase_if(later, [&](const auto& file) { return then.files.contains(file.first); });
  for (const char* name : {"write-1", "write-2", "write-3", "backup-1", "backup-2"}) copy.disks[name] = {};
  StartFrom(copy);
  archive.drive().Restore(then);
  Duration at{};  // The original goes on.
  for (const auto& file : later) world.After(at += 500ms, [this, file] { Store(file.first, file.second); });

  world.RunFor(20s);
  ASSERT_TRUE(Succeeded(cluster.Salvage({.accept_loss = true})));
  world.RunFor(30s);
  EXPECT_TRUE(then.files.contains(Last("bases/")));
  EXPECT_THAT(Status().at("error").dump(), HasSubstr("this cluster never had"));
}

TEST_F(ArchiveHistory, OldRecordsFromABackupThatWakesLateDoNotSetItsEndBack) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  world.RunFor(3s);
  const std::string early = Last("log/");
  PutAll("later");
  const UnixMs time = archive.AwaitPresent().value();
  ASSERT_TRUE(Succeeded(archive.Stop()));
  Rewrite(*archive::LogName::Parse(early.substr(early.rfind('/') + 1)), {time + 10 * kSecondMs, 1});
  EXPECT_EQ(Latest(), "later");
}

TEST_F(ArchiveHistory, ABaseThatLandsAfterASweepHasTakenItsFilesIsPassedOver) {
  const Diary diary(cluster);
  ASSERT_TRUE(Succeeded(archive.Start(1h, 3s)));
  world.RunFor(10s);
  const std::string path = Last("bases/");
  world.RunFor(500ms);
  const std::string bytes = archive.drive().Save().files.at(path);
  ASSERT_TRUE(archive.store().Remove("marks/" + path) && archive.store().Remove(path));
  world.RunFor(12s);
  Store(path, bytes);
  EXPECT_TRUE(Succeeded(diary.CheckAll(archive)));
}

TEST_F(ArchiveHistory, BackupsThatAreSoSlowThatEachStandsInForTheOtherStillBeginItWithNoHole) {
  archive.drive().faults().delay = 500ms;
  const std::string report = archive.Start().value();
  const UnixMs first = ParseTime(report.substr(report.rfind(' ') + 1, FormatTime(0).size())).value();
  world.RunFor(60s);
  const TimeSpan last = archive.Times().back();
  EXPECT_TRUE(last.first <= first && last.last > first + 30 * kSecondMs);
}

TEST_F(ArchiveHistory, ACommandThatSeesAnotherFolderLeavesTheArchiveOn) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  EXPECT_FALSE(archive.Order(1));
  EXPECT_FALSE(cluster.Await<std::string>([&](auto done) {
    cluster.admin().Insist(control::TakeSnapshot{2, "/archive", 1}, done);
  }));
  EXPECT_TRUE(Succeeded(archive.AwaitPresent()));
}

TEST_F(ArchiveHistory, APlaceThatVanishesWhileItIsVerifiedIsNotSound) {
  ASSERT_TRUE(Succeeded(archive.TakeSnapshot()));
  const auto vanish = [this](const archive::Verification&) {
    for (const std::string& path : archive.drive().Files()) ASSERT_TRUE(Succeeded(archive.drive().Remove(path)));
  };
  const auto ignore = [](const std::string&) {};
  EXPECT_FALSE(archive::Verify(*Place(), "", ignore, vanish));
}

TEST_F(ArchiveHistory, ABackupThatWasReplacedJustAsItTookASnapshotDeletesItsOwn) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  sim::Host& first = cluster.host(cluster.NameOf(cluster.PlacementOf(cluster.TagIn(0)).backups.front()));
  std::optional<Result<std::string>> id;
  cluster.admin().Insist(control::TakeSnapshot{1, "/archive", archive.Claim().value()},
                         [&id](const Result<std::string>& outcome) { id = outcome; });
  ASSERT_TRUE(world.RunUntil([this] { return !Last("snapshots/").empty(); }, 10s));
  first.Pause(true);
  ASSERT_TRUE(world.RunUntil([&id] { return id.has_value(); }, 30s));
  first.Pause(false);
  world.RunFor(5s);
  EXPECT_EQ(Place()->ListSnapshots().value(), std::vector{id->value()});
}

class ArchiveLoss : public ArchiveHistory, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    ArchiveHistory::SetUp();
    PutAll("in a file");
    HandOver();
    ASSERT_TRUE(Succeeded(archive.Start()));
    PutAll("in the log");
    world.RunFor(20s);
    LoseLast(GetParam());
  }
};
INSTANTIATE_TEST_SUITE_P(Of, ArchiveLoss, testing::Values("files", "bases", "log"),
                         [](const auto& info) { return info.param; });

TEST_P(ArchiveLoss, TheNextSnapshotCanBeRead) {
  EXPECT_EQ(ValueIn(archive.TakeSnapshot().and_then([this](const auto& id) { return archive.ExportSnapshot(id); })),
            "in the log");
}

TEST_P(ArchiveLoss, StatusShowsAHoleAndTheArchiveMendsItself) {
  world.RunFor(30s);
  EXPECT_THAT(Status().at("holes"), testing::Not(testing::IsEmpty()));
  EXPECT_EQ(ValueIn(archive.Export(ParseTime(Status().at("latest").get<std::string>()).value())), "in the log");
  EXPECT_EQ(Latest(), "in the log");
}

}  // namespace
}  // namespace tercet::whole::archive_history_test
