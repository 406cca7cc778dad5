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
    for (const Instant end = world.Now() + time; world.Now() < end; world.RunFor(100ms)) {
      if (!std::ranges::includes(Files(), files)) return true;
    }
    return false;
  }
  void WriteSixMiB() {
    for (int i = 0; i < 768; ++i, world.RunFor(2ms)) Put("k" + std::to_string(i), Noise(8 * kKiB));
    HandOver();
  }
  // Leaves it dead, with files that merges have since replaced.
  void LeaveItBehind() {
    WriteSixMiB();
    world.RunFor(10s);
    cluster.host("backup-2").Kill();
    files = Files();
    WriteSixMiB();
    ASSERT_FALSE(std::ranges::includes(ListedFiles(cluster, 0), files));
  }
  void StallCopying(bool stalled) {
    for (const char* source : {"merge-1", "backup-1"}) cluster.host(source).StallPool(Pool::kCopy, stalled);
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

TEST_F(LastCopyInASecondZone, GivesWayToTheNextTreeOnlyAfterAMinuteWithoutRoom) {
  LeaveItBehind();
  StallCopying(true);
  Start("backup-2");
  world.RunFor(2s);
  ASSERT_TRUE(Placed());
  FillItsDisk();
  StallCopying(false);
  EXPECT_FALSE(LosesAFileWithin(50s));
  EXPECT_TRUE(LosesAFileWithin(30s));
}

TEST_F(LastCopyInASecondZone, OutlastsAFileThatFailsToOpenAtAStart) {
  LeaveItBehind();
  for (const auto& [path, content] : drive().Save().files) {
    if (path.starts_with("deep/") && content.size() >= 20'000) drive().faults().unopenable = path;
  }
  StallCopying(true);
  Start("backup-2");
  drive().faults().unopenable.clear();
  EXPECT_FALSE(LosesAFileWithin(10s));
  Start("backup-2");
  EXPECT_FALSE(LosesAFileWithin(10s));
  StallCopying(false);
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_TRUE(LosesAFileWithin(10s));
}

TEST_F(LastCopyInASecondZone, OutlastsItsReturnWhileItsSuccessorCopiesAnew) {
  cluster.host("backup-2").Kill();
  cluster.Add(Role::kBackup);
  const std::string successor = cluster.Add(Role::kBackup);
  ASSERT_EQ(cluster.ZoneOf(successor), cluster.ZoneOf("backup-2"));
  world.RunFor(1min);
  ASSERT_EQ(FilesOnDisk(cluster, successor, 0), files);
  Wipe(successor);
  Start(successor);
  cluster.host(successor).StallPool(Pool::kCopy, true);
  world.RunFor(2s);
  Start("backup-2");
  EXPECT_FALSE(LosesAFileWithin(8s));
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
