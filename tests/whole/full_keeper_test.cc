// A node whose disk another program keeps full still saves its marks.

#include "log/replication/watermark_store.h"
#include "whole/harness/salvage_script.h"

namespace tercet::whole::full_keeper_test {
namespace {

struct FullKeeper : SalvageScript {
  FullKeeper() : SalvageScript({.shards = 1, .merges = 1, .backups = 1}) {}
};

TEST_F(FullKeeper, ExposesOldImagesAfterItsOwnRestart) {
  Put("k", "old");
  HandOver();
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  cluster.host("control-1").CutPower();
  sim::Drive& drive = cluster.host("merge-1").drive();
  drive.faults().capacity_bytes = 0;
  std::map<std::string, sim::DiskImage> images;
  for (const std::string& name : members) images[name] = cluster.host(name).drive().Save();
  ASSERT_EQ(client.Run(Set("k", "new"), members[0]).error, "");
  world.RunFor(2s);
  CutPowerOf(cluster.Nodes());
  drive.faults() = {};
  for (const std::string& name : members) cluster.host(name).drive().Restore(images.at(name));
  Start("control-1");
  StartAll(cluster.Nodes());
  world.RunFor(15s);
  EXPECT_NE(client.Insist(Get("k"), 2s).found, Values{"old"});
  EXPECT_THAT(Stuck(), testing::HasSubstr("old images"));
}

// Its disk fills while it has few of the shards, and it then inherits the rest.
TEST(FullKeeperOfManyShards, SavesItsMarksThoughItsShareHasGrownManyTimesOver) {
  sim::World world(1);
  sim::Host& host = world.AddHost("keeper");
  Runtime& runtime = host.Boot();
  ASSERT_TRUE(Succeeded(runtime.disk().MakeFolder("node")));
  ClusterMap map;
  map.shards.resize(1024);
  const Identity identity;
  std::vector<ShardCommit> commits;
  const auto take_shards = [&](size_t count) {
    while (commits.size() < count)
      commits.push_back({static_cast<ShardId>(commits.size()), {{100'000, runtime.Random()}, uint64_t{1} << 40}});
    world.RunFor(2s);
  };
  const auto give = [&commits] { return commits; };
  WatermarkStore store(runtime, map, identity, give);
  take_shards(8);
  sim::Drive& drive = host.drive();
  drive.faults().capacity_bytes = drive.used_bytes();
  std::vector<SyncWatermark> marks(2000);
  for (SyncWatermark& mark : marks) mark = {NodeId{runtime.Random()}, Incarnation{runtime.Random()}, uint64_t{1} << 48};
  for (const SyncWatermark& mark : marks) map.nodes[mark.node].process.incarnation = mark.incarnation;
  store.Note(marks);
  take_shards(1024);
  WatermarkStore next(runtime, map, identity, give);
  EXPECT_EQ(next.Recover().size(), 1024);
  EXPECT_EQ(next.Of({marks.front().incarnation, marks.back().incarnation}).size(), 2);
}

}  // namespace
}  // namespace tercet::whole::full_keeper_test
