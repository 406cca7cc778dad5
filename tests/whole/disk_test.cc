#include "whole/harness/script.h"

namespace tercet::whole::disk_test {
namespace {

class Disks : public Script {
 protected:
  Disks() : Script({.shards = 2, .writes = 1, .merges = 2, .backups = 2}) {}
};

TEST_F(Disks, AFullOneRefusesWritesClearlyAndRecovers) {
  Put("k", "before");
  sim::Drive& drive = cluster.host("write-1").drive();
  drive.faults().capacity_bytes = drive.used_bytes();
  world.RunFor(1s);

  EXPECT_THAT(client.Call("write-1", {"SET", "k", "refused"}).text, testing::HasSubstr("disk is full"));
  EXPECT_EQ(Read("k"), Values{"before"});
  EXPECT_EQ(cluster.Status().value().at("nodes").at(0).at("disk_full"), true);

  drive.faults() = {};
  Put("k", "after");
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Disks, AFullOneInAnyRoleLosesNothing) {
  Workload workload(cluster);
  for (const std::string& name : cluster.Nodes()) {
    sim::Drive& drive = cluster.host(name).drive();
    drive.faults().capacity_bytes = drive.used_bytes();
    world.RunFor(3s);
    drive.faults() = {};
  }
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

TEST_F(Disks, AnAddedBackupFreesTwoFullOnes) {
  for (int i = 0; i < 400; ++i) Put("k" + std::to_string(i), Noise(8 * kKiB));
  HandOver();
  const std::vector<std::string> full = cluster.Nodes(Role::kBackup);
  // They first make room by removing the spare segments of their logs, so that is taken too.
  for (int times = 0; times < 3; ++times, world.RunFor(2s)) {
    for (const std::string& name : full) {
      sim::Drive& drive = cluster.host(name).drive();
      drive.faults().capacity_bytes = drive.used_bytes();
    }
  }
  Workload workload(cluster);
  world.RunFor(5s);
  const auto freed = [&](const std::string& name) { return !cluster.node(name)->Report().load.disk_full; };
  ASSERT_TRUE(std::ranges::none_of(full, freed));
  const std::string added = cluster.Add(Role::kBackup);
  ASSERT_TRUE(world.RunUntil([&] { return std::ranges::all_of(full, freed); }, 20s));
  EXPECT_EQ(cluster.node(added)->Report().shards_kept, 2);
  EXPECT_TRUE(Succeeded(workload.AwaitWrites()));
  for (const std::string& name : full) cluster.host(name).drive().faults() = {};
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

TEST_F(Disks, EveryMachineLosesPowerInTheMiddleOfAWriteAgainAndAgain) {
  Workload workload(cluster);
  for (uint64_t round = 1; round <= 6; ++round) {
    const uint64_t before = workload.acknowledged_writes();
    world.RunFor(2s);
    EXPECT_GT(workload.acknowledged_writes(), before);
    for (const std::string& name : cluster.Nodes()) cluster.host(name).CrashAtDiskCall(sim::Crash::kCutPower, round);
    world.RunFor(50ms);
    for (const std::string& name : cluster.Nodes()) {
      cluster.host(name).CrashAtDiskCall(sim::Crash::kCutPower, 0);
      cluster.host(name).CutPower();
    }
    for (const std::string& name : cluster.Nodes()) Start(name);
  }
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

Shape HandingOverOnlyBySize() {
  Shape shape{.shards = 2, .writes = 1, .merges = 1, .backups = 2};
  shape.settings.hand_off_after = 24h;
  return shape;
}

class SharedLog : public Script {
 protected:
  SharedLog() : Script(HandingOverOnlyBySize()) {}
};

// The idle shard's record keeps alive the segment that holds the deleted value.
TEST_F(SharedLog, ADeletedKeyDoesNotReturnFromASegmentThatAnotherShardPins) {
  const std::string idle = cluster.TagIn(0);
  const std::string busy = cluster.TagIn(1);
  Put(idle, "pin");
  Put(busy + "gone", "value");

  const std::string other = cluster.Add(Role::kWrite);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  cluster.host("write-1").CutPower();
  ASSERT_EQ(client.Insist(Del({busy + "gone"})).error, "");
  for (int i = 0; i < 2000; ++i, world.RunFor(5ms)) Put(busy + std::to_string(i % 64), Noise(4 * kKiB));
  ASSERT_GE(world.counter("deep.merges_started"), 3);

  Start("write-1");
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ASSERT_TRUE(Succeeded(cluster.Remove(other)));
  for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
  for (const std::string& name : cluster.Nodes()) Start(name);

  EXPECT_EQ(Read(busy + "gone"), Values{std::nullopt});
  EXPECT_EQ(Read(idle), Values{"pin"});
}

}  // namespace
}  // namespace tercet::whole::disk_test
