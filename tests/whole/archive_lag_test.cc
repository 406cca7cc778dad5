// The archive while some shards lag behind the others.

#include <nlohmann/json.hpp>

#include "archive/catalog.h"
#include "base/calendar.h"
#include "whole/harness/archive_script.h"
#include "whole/harness/expect.h"
#include "whole/harness/two_holes_fixture.h"

namespace tercet::whole::archive_lag_test {
namespace {

// All members of shard 7's log have been off for far longer than the archive keeps its seconds.
class ArchiveLag : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    archive.emplace(cluster);
    diary.emplace(cluster);
    ASSERT_TRUE(Succeeded(archive->Start(4s, 2s)));
    world.RunFor(3s);
    const Placement placement = cluster.PlacementOf(cluster.TagIn(7));
    for (const Process& member : placement.members) stopped.push_back(cluster.NameOf(member));
    for (const std::string& name : stopped) cluster.host(name).CutPower();
    world.RunFor(25s);
    latest = ParseTime(cluster.Status().value().at("archive").at("latest").get<std::string>()).value();
  }

  Result<> CheckLatest() {
    return archive->Export(latest).and_then([this](const auto& rows) { return diary->Check(rows, latest, 100ms); });
  }

  Cluster cluster{1, {.shards = 8, .writes = 6, .backups = 4}};
  sim::World& world = cluster.world();
  std::optional<ArchiveOperator> archive;
  std::optional<Diary> diary;
  std::vector<std::string> stopped;
  UnixMs latest = 0;
};

TEST_F(ArchiveLag, TheLatestSecondOutlastsAnOutageOfOneShardAndExpiresAfterIt) {
  EXPECT_TRUE(Succeeded(CheckLatest()));

  for (const std::string& name : stopped) ASSERT_TRUE(Succeeded(cluster.Start(name)));
  ASSERT_TRUE(Succeeded(archive->AwaitPresent()));
  world.RunFor(5s);
  EXPECT_GT(archive->Times().at(0).first, latest);
  EXPECT_EQ(archive->Verify(), "");
}

TEST_F(ArchiveLag, TheLatestSecondOutlastsBasesThatAreAwayForAWhile) {
  ObjectStore& store = archive->store();
  const std::string folder = archive::BasesFolder(7);
  std::map<std::string, std::string> away;
  for (const std::vector<std::string> leaves = store.List(folder).value(); const std::string& leaf : leaves) {
    const std::string path = (folder + '/').append(leaf);
    away[path] = store.Read(path, 0, kMiB).value();
    ASSERT_TRUE(Succeeded(archive->drive().Remove(path)));
  }
  ASSERT_TRUE(archive->Times().empty());
  world.RunFor(10s);

  for (const auto& [path, bytes] : away) {
    const auto writer = store.Create(path).value();
    ASSERT_TRUE(writer->Append(bytes) && writer->Finish());
  }
  EXPECT_TRUE(Succeeded(CheckLatest()));
}

// A stand-in began a chain and wrote its base, but the first backup went on with the old one.
TEST_F(ArchiveLag, TheLatestSecondOutlastsTheBaseOfAnAbandonedChain) {
  const auto place = archive::Repository::Open(world.AddHost("tool").Boot().OpenPlace("/archive"), "/archive").value();
  const archive::Catalog catalog = archive::Catalog::Read(*place).value();
  int rivals = 0;
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
    archive::Base rival = place->ReadBase(catalog.BaseFor(shard, {0, latest}).Path()).value();
    if (catalog.LastOf(rival.info) < latest + 10 * kSecondMs) continue;
    archive::Chain& chain = rival.info.chain;
    chain.previous = chain.id++;
    chain.first = rival.info.from;
    chain.after = chain.timed_after = rival.info.covered;
    ++rival.info.archived;
    rival.awaits_mark = false;
    ASSERT_TRUE(Succeeded(place->WriteBase(rival)));
    ++rivals;
  }
  ASSERT_GT(rivals, 0);
  ASSERT_TRUE(Succeeded(CheckLatest()));
  world.RunFor(10s);
  EXPECT_TRUE(Succeeded(CheckLatest()));
}

TEST_F(TwoHoles, AreKnownToTheNextLeader) {
  for (int change = 0; change < 2; ++change) {
    Start("control-1");
    world.RunFor(30s);
    EXPECT_TRUE(LatestOfStatusCanBeRead());
  }
}

TEST_F(TwoHoles, StatusNamesASecondFromBeforeBoth) {
  EXPECT_EQ(cluster.Status().value().at("archive").at("latest"), FormatTime(archive.Times().back().last));
  EXPECT_TRUE(LatestOfStatusCanBeRead());
}

}  // namespace
}  // namespace tercet::whole::archive_lag_test
