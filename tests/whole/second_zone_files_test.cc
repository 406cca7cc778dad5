// The only copy of the deep files in a second zone is not given up for copies in the first.

#include "whole/harness/disks.h"
#include "whole/harness/script.h"

namespace tercet::whole {
namespace {

// backup-2 is the only holder in its zone.
class LastCopyInASecondZone : public Script {
 protected:
  LastCopyInASecondZone() : Script({.shards = 1, .writes = 4, .merges = 1, .backups = 2, .zones = 2}) {}

  void SetUp() override {
    Script::SetUp();
    Put("k", Noise(20'000));
    HandOver();
    files = Files();
    ASSERT_FALSE(files.empty());
  }

  std::set<FileId> Files() { return FilesOnDisk(cluster, "backup-2", 0); }
  bool Placed() { return Contains(Names(cluster.PlacementOf("k").backups), std::string("backup-2")); }
  bool LosesAFileWithin(Duration time) {
    return world.RunUntil([this] { return !std::ranges::includes(Files(), files); }, time);
  }
  void FillItsDisk() { drive().faults().capacity_bytes = drive().used_bytes(); }
  sim::Drive& drive() { return cluster.host("backup-2").drive(); }

  std::set<FileId> files;
};

TEST_F(LastCopyInASecondZone, OutlastsABrokenLinkToTheMerger) {
  Cut("merge-1", "backup-2");
  EXPECT_FALSE(LosesAFileWithin(2min));
  EXPECT_FALSE(Placed());
  world.HealAll();
  EXPECT_FALSE(LosesAFileWithin(1min));
  EXPECT_TRUE(Placed());
  EXPECT_EQ(cluster.Status().value()["shards"]["single_zone"], 0);
}

TEST_F(LastCopyInASecondZone, OutlastsADiskThatIsFullForAWhile) {
  const auto capacity = drive().faults().capacity_bytes;
  FillItsDisk();
  EXPECT_FALSE(LosesAFileWithin(30s));
  EXPECT_FALSE(Placed());
  drive().faults().capacity_bytes = capacity;
  EXPECT_FALSE(LosesAFileWithin(2min));
  EXPECT_TRUE(Placed());
}

TEST_F(LastCopyInASecondZone, GoesIfItsDiskStaysFull) {
  FillItsDisk();
  EXPECT_TRUE(LosesAFileWithin(90s));
}

TEST_F(LastCopyInASecondZone, GoesWithItsNodeIfOneZoneIsAllowed) {
  Cut("merge-1", "backup-2");
  world.RunFor(30s);
  cluster.shape().settings.least_zones = 1;
  Start("control-1");
  world.RunFor(10s);
  EXPECT_TRUE(Succeeded(cluster.Remove("backup-2")));
}

}  // namespace
}  // namespace tercet::whole
