// The archive while some shards lag behind the others.

#include <nlohmann/json.hpp>

#include "base/calendar.h"
#include "whole/harness/archive_script.h"
#include "whole/harness/expect.h"

namespace tercet::whole {
namespace {

TEST(ArchiveLag, TheLatestSecondOutlastsAnOutageOfOneShardAndExpiresAfterIt) {
  Cluster cluster(1, {.shards = 8, .writes = 6, .backups = 4});
  sim::World& world = cluster.world();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ArchiveOperator archive(cluster);
  const Diary diary(cluster);
  ASSERT_TRUE(Succeeded(archive.Start(4s, 2s)));
  world.RunFor(3s);

  const Placement placement = cluster.PlacementOf(cluster.TagIn(7));
  std::vector<std::string> names;
  names.reserve(placement.members.size());
  for (const Process& member : placement.members) names.push_back(cluster.NameOf(member));
  for (const std::string& name : names) cluster.host(name).CutPower();
  world.RunFor(25s);
  const UnixMs latest = ParseTime(cluster.Status().value().at("archive").at("latest").get<std::string>()).value();
  EXPECT_TRUE(
      Succeeded(archive.Export(latest).and_then([&](const auto& rows) { return diary.Check(rows, latest, 100ms); })));

  for (const std::string& name : names) ASSERT_TRUE(Succeeded(cluster.Start(name)));
  ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  world.RunFor(5s);
  EXPECT_GT(archive.Times().at(0).first, latest);
  EXPECT_EQ(archive.Verify(), "");
}

}  // namespace
}  // namespace tercet::whole
