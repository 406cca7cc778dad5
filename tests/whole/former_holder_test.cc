// A node that was replaced while it was away gives up its files only on what its successors have now.

#include "whole/harness/disks.h"
#include "whole/harness/script.h"

namespace tercet::whole::former_holder_test {
namespace {

// The parameter says whether backup-1 was cut off, and not killed.
class FormerHolder : public Script, public testing::WithParamInterface<bool> {
 protected:
  FormerHolder() : Script(OneBackupCopy()) {}

  static Shape OneBackupCopy() {
    Shape shape{.shards = 1, .writes = 3, .merges = 1, .backups = 1};
    shape.settings.backup_copies = 1;
    return shape;
  }

  void SetUp() override {
    Script::SetUp();
    Put("k", value);
    HandOver();
    GetParam() ? CutFromCluster("backup-1") : cluster.host("backup-1").Kill();
    const std::string successor = cluster.Add(Role::kBackup);
    if (GetParam()) Cut("backup-1", successor);
    world.RunFor(1min);
    ASSERT_EQ(Names(cluster.PlacementOf("k").backups), std::vector{successor});
    ASSERT_EQ(NewestManifest(cluster, 0).sources.size(), 2U);
    holders = {"merge-1", successor};
  }
  void Return() { GetParam() ? world.HealAll() : Start("backup-1"); }
  void WipeHolders() {
    for (const std::string& name : holders) Wipe(name);
  }
  void StartHolders() {
    for (const std::string& name : holders) Start(name);
  }
  void ExpectNothingLost() {
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    EXPECT_TRUE(Read("k") == Values{value});
  }

  const std::string value = Noise(20'000);
  std::vector<std::string> holders;
};

TEST_P(FormerHolder, GivesAStuckShardItsFilesBack) {
  WipeHolders();
  StartHolders();
  world.RunFor(30s);
  ASSERT_THAT(Stuck(), testing::HasSubstr("deep files"));
  Return();
  ExpectNothingLost();
}

TEST_P(FormerHolder, KeepsItsFilesWhileItsSuccessorsAreDown) {
  WipeHolders();
  Return();
  world.RunFor(5s);
  StartHolders();
  ExpectNothingLost();
}

TEST_P(FormerHolder, OutlastsDamageThatNobodyHasRead) {
  for (const std::string& name : holders) {
    sim::Drive& drive = cluster.host(name).drive();
    for (const std::string& path : drive.Files()) {
      if (path.starts_with("deep/")) drive.DamageBehindCache(path, 10);
    }
  }
  Return();
  world.RunFor(30s);
  EXPECT_GT(world.counter("deep.scrub_found_damage"), 0U);
  for (const std::string& name : holders) cluster.host(name).CutPower();
  StartHolders();
  ExpectNothingLost();
}

INSTANTIATE_TEST_SUITE_P(WasCutOff, FormerHolder, testing::Bool());

}  // namespace
}  // namespace tercet::whole::former_holder_test
