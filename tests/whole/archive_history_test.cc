// An archive with rival chains, with another history of its cluster, or with a missing object.

#include "base/calendar.h"
#include "whole/harness/archive_script.h"
#include "whole/harness/salvage_script.h"

namespace tercet::whole {
namespace {

using testing::HasSubstr;

class ArchiveHistory : public SalvageScript {
 protected:
  struct ColdCopy {
    std::map<std::string, sim::DiskImage> disks;
    sim::FakeEtcd::Image etcd;
  };

  ArchiveHistory() : SalvageScript({.shards = 8, .writes = 3, .backups = 2}) {}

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
  ColdCopy StopAndCopy() {
    ColdCopy copy{.etcd = cluster.etcd().Snapshot()};
    for (const auto& names : {cluster.Nodes(), cluster.controllers()}) {
      CutPowerOf(names);
      for (const std::string& name : names) copy.disks[name] = cluster.host(name).drive().Save();
    }
    return copy;
  }
  void StartFrom(const ColdCopy& copy) {
    StopAndCopy();
    cluster.etcd().RollBack(copy.etcd);
    for (const auto& [name, image] : copy.disks) {
      cluster.host(name).drive().Restore(image);
      Start(name);
    }
  }

  ArchiveOperator archive{cluster};
};

TEST_F(ArchiveHistory, AChainThatGoesOnBesideAStandInsIsReadToItsEndAndResumedThere) {
  PutAll("before");
  ASSERT_TRUE(Succeeded(archive.Start()));
  const std::vector<std::string> old = archive.drive().Files();
  for (const char* name : {"backup-1", "backup-2"}) cluster.host(name).CutOffPlaces(true);
  PutAll("in the outage");
  HandOver();
  for (const char* name : {"write-1", "write-2", "write-3", "backup-2"}) {  // Now only backup-1 has those records.
    cluster.host(name).Kill();
    Start(name);
    cluster.host("backup-2").CutOffPlaces(true);
    world.RunFor(3s);
  }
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
  for (const auto& [path, bytes] : late) {
    const auto writer = archive.store().Create(path).value();
    ASSERT_TRUE(writer->Append(bytes) && writer->Finish());
  }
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

TEST_F(ArchiveHistory, TwoHistoriesInOneChainAreNamedAlsoInTheFormatOfTheLastRelease) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  PutAll("shared");
  const UnixMs shared = archive.AwaitPresent().value();
  const ColdCopy copy = StopAndCopy();
  const sim::DiskImage fork = archive.drive().Save();
  sim::DiskImage both;
  for (const auto& [value, writes] : {std::pair{"trial", 1}, {"real", 30}}) {
    StartFrom(copy);
    archive.drive().Restore(fork);
    for (int i = 0; i < writes; ++i) PutAll(value);
    ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
    sim::DiskImage own = archive.drive().Save();
    own.files.merge(both.files);
    both = own;
  }
  StopAndCopy();
  archive.drive().Restore(both);
  const auto place = archive::Place::Open(world.AddHost("editor").Boot().OpenPlace("/archive"), "/archive").value();
  const auto drop_epochs = [&](const archive::LogName& name, const Result<std::vector<archive::Piece>>& pieces) {
    archive::Contents contents;
    std::vector<std::string> bodies;
    for (const archive::Piece& piece : pieces.value()) {
      contents.sections.emplace_back(piece.section).end = {piece.section.end.index, piece.section.end.second};
      bodies.push_back(archive.store().Read(name.Path(), piece.offset, piece.section.bytes).value());
    }
    return place->WriteLog(name, contents, bodies).has_value();
  };
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(archive.Verify(), HasSubstr("two histories"));
    EXPECT_THAT(Latest(), HasSubstr("two histories"));
    EXPECT_EQ(ValueIn(archive.Export(shared)), "shared");
    ASSERT_TRUE(Succeeded(place->WalkLog(0, archive::Place::Order::kOldestFirst, drop_epochs)));
  }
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
  const auto place = archive::Place::Open(world.AddHost("tool").Boot().OpenPlace("/archive"), "/archive").value();
  EXPECT_FALSE(archive::Moment::Find(*place, {}));
  ASSERT_TRUE(Succeeded(archive.DeleteSnapshot(id)));
  EXPECT_EQ(archive.Verify(), "");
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
}  // namespace tercet::whole
