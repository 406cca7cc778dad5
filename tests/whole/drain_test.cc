#include "whole/harness/script.h"

namespace tercet::whole {
namespace {

using testing::HasSubstr;

// One shard with 800 KiB of deep files, on merge-1 and backup-1.
class Drain : public Script {
 protected:
  Drain() : Script({.shards = 1, .writes = 2, .merges = 1, .backups = 1}) {}

  void SetUp() override {
    Script::SetUp();
    for (int i = 0; i < 100; ++i) Put("k" + std::to_string(i), Noise(8 * kKiB));
    HandOver();
  }
  std::string AddSlow(Role role) {
    cluster.shape().settings.copy_bytes_per_second = 4 * kKiB;
    std::string name = cluster.Add(role);
    world.RunFor(2s);
    return name;
  }
  void BeginRemoval(const std::string& name) {
    ASSERT_TRUE(Succeeded(cluster.Await<AdminClient::Removal>([&](auto done) { cluster.admin().Remove(name, done); })));
    world.RunFor(3s);
  }
  void ExpectDebtToDrain() {
    for (int i = 0; i < 3; ++i, HandOver()) Put("new" + std::to_string(i), Noise(8 * kKiB));
    EXPECT_LT(cluster.Status().value().at("debt_bytes"), 8 * kKiB);
  }
};

TEST_F(Drain, OneHolderStaysUntilASuccessorIsWhole) {
  AddSlow(Role::kMerge);
  AddSlow(Role::kBackup);
  for (const char* name : {"merge-1", "backup-1"}) BeginRemoval(name);
  ExpectDebtToDrain();
  for (const char* name : {"merge-1", "backup-1"}) EXPECT_TRUE(Succeeded(cluster.Remove(name, 30min)));
}

TEST_F(Drain, ABackupTakesItsWorkBackWhenItsSuccessorDies) {
  const std::string successor = AddSlow(Role::kBackup);
  BeginRemoval("backup-1");
  cluster.host(successor).CutPower();
  world.RunFor(25s);
  ExpectDebtToDrain();
  EXPECT_THAT(cluster.Status().value().at("troubles").dump(), HasSubstr("drain-suspended"));
}

TEST_F(Drain, NoneBeginsIntoADiskThatIsTooSmall) {
  const std::string small = cluster.Add(Role::kMerge);
  sim::Drive& drive = cluster.host(small).drive();
  drive.faults().capacity_bytes = drive.used_bytes() + 800 * kKiB;
  world.RunFor(5s);
  EXPECT_THAT(Succeeded(cluster.Remove("merge-1")).message(), HasSubstr("can't remove merge-1: the other disks"));
}

TEST_F(Drain, AFullBackupHoldsNoOtherNodeBack) {
  const std::string full = cluster.Add(Role::kBackup);
  cluster.Add(Role::kMerge);
  world.RunFor(2s);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  sim::Drive& drive = cluster.host(full).drive();
  drive.faults().capacity_bytes = drive.used_bytes();
  for (int i = 0; i < 20; ++i) Put("more" + std::to_string(i), Noise(8 * kKiB));
  HandOver();
  EXPECT_TRUE(Succeeded(cluster.Remove(cluster.MergerOf("k"))));
}

}  // namespace
}  // namespace tercet::whole
