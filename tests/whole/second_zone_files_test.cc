// The only copy of the deep files in a second zone is not given up for copies in the first.

#include "whole/harness/disks.h"
#include "whole/harness/script.h"

namespace tercet::whole::second_zone_files_test {
namespace {

using testing::HasSubstr;

// backup-2 is the only holder in its zone.
class LastCopyInASecondZone : public Script {
 protected:
  explicit LastCopyInASecondZone(uint32_t zones = 2)
      : Script({.shards = 1, .writes = 4, .merges = 1, .backups = 2, .zones = zones}) {}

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
  // It is a holder again, and has no room for the present tree beside its last.
  void ReturnWithNoRoom() {
    StallCopying(true);
    Start("backup-2");
    world.RunFor(2s);
    ASSERT_TRUE(Placed());
    FillItsDisk();
    StallCopying(false);
  }
  void AllowOneZone() {
    ASSERT_TRUE(Succeeded(cluster.Configure("least_zones", 1)));
    world.RunFor(10s);
  }
  // Deletes it from the folder of the dead node.
  void LoseAFileIn(std::string_view folder) {
    const std::vector<std::string> paths = drive().Files();
    const auto path = std::ranges::find_if(paths, [&](const std::string& each) { return each.starts_with(folder); });
    ASSERT_TRUE(path != paths.end() && drive().Remove(*path));
    files = Files();
  }
  void ExpectFilesKeptUntilItIsWhole() {
    StallCopying(true);
    for (int starts = 0; starts < 2; ++starts) {
      Start("backup-2");
      EXPECT_FALSE(LosesAFileWithin(10s));
    }
    StallCopying(false);
    EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
    EXPECT_TRUE(LosesAFileWithin(10s));
  }
  std::string Troubles() { return cluster.Status().value()["troubles"].dump(); }
  bool TakesWrite(int number) {
    return client.Call(cluster.OwnerOf("k"), {"SET", "new" + std::to_string(number), Noise(8 * kKiB)}).text == "OK";
  }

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
  drive().faults().capacity_bytes = capacity;
  EXPECT_FALSE(LosesAFileWithin(2min));
  EXPECT_TRUE(Placed());
}

TEST_F(LastCopyInASecondZone, ReturnsToItsPlaceOnADiskThatIsNearlyFull) {
  WriteSixMiB();
  world.RunFor(10s);
  const auto fill = [this] {
    const DeepLoad deep = cluster.node("backup-2")->Report().deep;
    return static_cast<double>(deep.deep_bytes) / static_cast<double>(deep.room_bytes);
  };
  for (uint64_t capacity = 3 * drive().used_bytes(); fill() < 0.9; capacity -= capacity / 64, world.RunFor(1s))
    drive().faults().capacity_bytes = capacity;
  ASSERT_EQ(Troubles(), "[]");
  cluster.host("backup-2").Kill();
  world.RunFor(1min);
  ASSERT_FALSE(Placed());
  Start("backup-2");
  world.RunFor(1min);
  EXPECT_TRUE(Placed());
  EXPECT_EQ(cluster.Status().value()["shards"]["single_zone"], 0);
}

TEST_F(LastCopyInASecondZone, NeverGivesWayToTheNextTree) {
  LeaveItBehind();
  ReturnWithNoRoom();
  EXPECT_FALSE(LosesAFileWithin(5min));
  EXPECT_THAT(Troubles(), HasSubstr("least_zones=1"));
}

TEST_F(LastCopyInASecondZone, OutlastsTheLossOfItsSavedManifest) {
  LeaveItBehind();
  LoseAFileIn("manifests/");
  ExpectFilesKeptUntilItIsWhole();
}

TEST_F(LastCopyInASecondZone, OutlastsTheLossOfOneOfItsFiles) {
  LeaveItBehind();
  LoseAFileIn("deep/");
  ExpectFilesKeptUntilItIsWhole();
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
  ExpectFilesKeptUntilItIsWhole();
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

TEST_F(LastCopyInASecondZone, OnAFullDiskHoldsTheHandOffsUntilAnOperatorOrdersOtherwise) {
  FillItsDisk();
  world.RunFor(10s);
  const std::set<FileId> listed = ListedFiles(cluster, 0);
  EXPECT_FALSE(TakesWrite(0));
  EXPECT_FALSE(LosesAFileWithin(5min));
  EXPECT_FALSE(TakesWrite(0));
  EXPECT_EQ(ListedFiles(cluster, 0), listed);
  EXPECT_EQ(cluster.Status().value()["healthy"], false);
  EXPECT_THAT(Troubles(), testing::AllOf(HasSubstr("blocking"), HasSubstr("least_zones=1")));

  AllowOneZone();
  EXPECT_FALSE(LosesAFileWithin(5min));
  EXPECT_TRUE(TakesWrite(0));
  EXPECT_THAT(Troubles(), HasSubstr("tercet remove backup-2"));
  EXPECT_TRUE(Succeeded(cluster.Remove("backup-2")));
}

TEST_F(LastCopyInASecondZone, OnAFullDiskGoesOnceAnotherInItsZoneHasACopy) {
  FillItsDisk();
  EXPECT_FALSE(LosesAFileWithin(30s));
  cluster.Add(Role::kBackup);
  const std::string successor = cluster.Add(Role::kBackup);
  ASSERT_EQ(cluster.ZoneOf(successor), cluster.ZoneOf("backup-2"));
  EXPECT_TRUE(LosesAFileWithin(2min));
  EXPECT_EQ(FilesOnDisk(cluster, successor, 0), files);
}

TEST_F(LastCopyInASecondZone, GoesWithItsNodeIfOneZoneIsAllowed) {
  Cut("merge-1", "backup-2");
  world.RunFor(30s);
  AllowOneZone();
  EXPECT_TRUE(Succeeded(cluster.Remove("backup-2")));
}

// The two other holders are in two zones.
class LastCopyInAThirdZone : public LastCopyInASecondZone {
 protected:
  LastCopyInAThirdZone() : LastCopyInASecondZone(3) {}

  void DamageTheOthers() {
    world.RunFor(30s);
    for (const char* holder : {"merge-1", "backup-1"}) {
      sim::Drive& other = cluster.host(holder).drive();
      for (const auto& [path, content] : other.Save().files) {
        if (path.starts_with("deep/") && content.size() >= 20'000) other.Damage(path, 10'000);
      }
    }
  }
};

TEST_F(LastCopyInAThirdZone, GivesWayToTheNextTree) {
  LeaveItBehind();
  ReturnWithNoRoom();
  EXPECT_TRUE(LosesAFileWithin(20s));
}

TEST_F(LastCopyInAThirdZone, OutlastsDamageToTheOthersThatNobodyHasRead) {
  LeaveItBehind();
  DamageTheOthers();
  ReturnWithNoRoom();
  EXPECT_FALSE(LosesAFileWithin(2min));
}

// Each new manifest owner must have the others verify anew.
TEST_F(LastCopyInAThirdZone, OutlastsSuchDamageThroughFailovers) {
  LeaveItBehind();
  DamageTheOthers();
  ReturnWithNoRoom();
  for (int failovers = 0; failovers < 10; ++failovers) {
    EXPECT_FALSE(LosesAFileWithin(2s + failovers * 200ms));
    Start(cluster.OwnerOf("k"));
    EXPECT_FALSE(LosesAFileWithin(1s));
  }
  EXPECT_FALSE(LosesAFileWithin(30s));
}

}  // namespace
}  // namespace tercet::whole::second_zone_files_test
