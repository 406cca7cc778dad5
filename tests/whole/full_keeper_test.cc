// A node whose disk another program keeps full still saves its marks.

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

}  // namespace
}  // namespace tercet::whole::full_keeper_test
