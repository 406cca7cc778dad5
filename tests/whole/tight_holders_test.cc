// Holders that have little room to spare, which moves of files must not use up.

#include <algorithm>
#include <set>

#include "whole/harness/script.h"

namespace tercet::whole::tight_holders_test {
namespace {

// Each holder has five or six shards. A shard is one table of 1 MiB, which takes 4 s to copy.
class TightHolders : public Script {
 protected:
  static constexpr uint32_t kShards = 32;
  static constexpr size_t kKeysPerShard = 128;
  static constexpr size_t kValueBytes = 8 * kKiB;
  static constexpr size_t kShardsThatFillADisk = 14;  // About 9 of them make it count as full.

  static Shape ThreeZones(uint64_t copy_bytes_per_second) {
    Shape shape{.shards = kShards, .writes = 3, .merges = 6, .backups = 12, .zones = 3};
    shape.settings.large_value_bytes = 2 * kValueBytes;
    shape.settings.copy_bytes_per_second = copy_bytes_per_second;
    shape.settings.hand_off_after = 3s;
    return shape;
  }
  explicit TightHolders(uint64_t copy_bytes_per_second = 256 * kKiB) : Script(ThreeZones(copy_bytes_per_second)) {}

  void WriteToEachShard(size_t key) {
    for (ShardId shard = 0; shard < kShards; ++shard)
      Put(cluster.TagIn(shard) + std::to_string(key), Noise(kValueBytes));
  }
  void Load() {
    for (size_t key = 0; key < kKeysPerShard; ++key) WriteToEachShard(key);
    HandOver();
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  void LimitDisks() {
    for (const Role role : {Role::kMerge, Role::kBackup}) {
      for (const std::string& name : cluster.Nodes(role))
        cluster.host(name).drive().faults().capacity_bytes = kShardsThatFillADisk * kKeysPerShard * kValueBytes;
    }
    world.RunFor(10s);
  }
  void Overwrite(size_t keys) {
    for (size_t key = 0; key < keys; ++key, world.RunFor(500ms)) WriteToEachShard(key);
  }
  void KillAll() {
    for (const std::string& name : cluster.Nodes()) cluster.host(name).Kill();
    cluster.host("control-1").Kill();
    world.RunFor(5s);
  }
  nlohmann::json StatusOf(const std::string& name) {
    const nlohmann::json status = cluster.Status().value();
    return *std::ranges::find_if(status.at("nodes"), [&name](const auto& node) { return node.at("name") == name; });
  }
  // Every shard is fully copied again, and then nothing moves.
  void ExpectRest() {
    const auto moves = [this] { return world.counter("control.moved_for_balance"); };
    const Instant deadline = world.Now() + 200s;
    uint64_t before = 0;
    do {
      ASSERT_LT(world.Now(), deadline) << "the moves don't end";
      ASSERT_TRUE(Succeeded(cluster.AwaitHealthy(deadline - world.Now())));
      before = moves();
      world.RunFor(15s);
    } while (moves() != before);
    for (ShardId shard = 0; shard < kShards; ++shard) EXPECT_TRUE(Read(cluster.TagIn(shard) + "0").at(0).has_value());
  }
};

TEST_F(TightHolders, AWaveOfMergesFillsDisksForAMoment) {
  Load();
  LimitDisks();
  uint32_t fewest = kShards;
  for (size_t key = 0; key < kKeysPerShard / 2; ++key, world.RunFor(500ms)) {
    WriteToEachShard(key);
    fewest = std::min(fewest, cluster.Status().value().at("shards").at("fully_copied").get<uint32_t>());
  }
  EXPECT_GE(fewest, kShards / 2);
}

TEST_F(TightHolders, AllRestartAndTheLeadersDialsHangAtFirst) {
  Load();
  LimitDisks();
  KillAll();
  // The nodes still dial the leader, and each other.
  world.BlockDials(cluster.host("control-1"));
  Start("control-1");
  const std::set<std::string> late{"write-1", "write-2", "merge-1", "backup-1", "backup-2", "backup-3"};
  for (const std::string& name : cluster.Nodes()) {
    if (!late.contains(name)) Start(name);
  }
  world.RunFor(4s);
  for (const std::string& name : late) Start(name);
  world.RunFor(6s);
  const nlohmann::json status = cluster.Status().value();
  for (const auto& node : status.at("nodes")) {
    if (node.at("role") == "write") continue;
    EXPECT_LT(node.at("shards"), kShardsThatFillADisk) << node.at("name");
  }
  world.HealAll();
  for (ShardId shard = 0; shard < kShards; ++shard) EXPECT_TRUE(Read(cluster.TagIn(shard) + "0").at(0).has_value());
}

TEST_F(TightHolders, ThoseThatReturnOneByOneAreNotBlamedInTurnForTheLeadersDials) {
  Load();
  KillAll();
  world.BlockDials(cluster.host("control-1"));
  Start("control-1");
  const std::vector<std::string> backups = cluster.Nodes(Role::kBackup);
  for (const std::string& name : backups) {
    Start(name);
    world.RunFor(4s);
  }
  const auto blamed = [this](const std::string& name) {
    return StatusOf(name).dump().find("wrong-address") != std::string::npos;
  };
  EXPECT_LE(std::ranges::count_if(backups, blamed), backups.size() / 4);
}

TEST_F(TightHolders, ComeToRestAfterLossesInAWaveAndARestartOfAll) {
  Load();
  LimitDisks();
  Overwrite(kKeysPerShard / 4);
  cluster.host("merge-2").Kill();
  cluster.host("backup-4").Kill();
  Overwrite(kKeysPerShard / 2);
  KillAll();
  Start("control-1");
  for (const std::string& name : cluster.Nodes()) Start(name);
  Overwrite(kKeysPerShard / 4);
  Start("control-1");
  ExpectRest();
}

TEST_F(TightHolders, DrainInAWave) {
  cluster.Add(Role::kMerge);  // Five have no room for all shards.
  Load();
  LimitDisks();
  for (const char* name : {"backup-1", "merge-1"}) {
    Overwrite(kKeysPerShard / 4);
    ASSERT_TRUE(Succeeded(cluster.Remove(name, 200s)));
  }
  ExpectRest();
}

TEST_F(TightHolders, ADrainThatTheOthersHaveNoRoomForIsRefused) {
  Load();
  LimitDisks();
  Overwrite(kKeysPerShard / 4);
  ASSERT_TRUE(Succeeded(cluster.Remove("backup-1", 200s)));
  Overwrite(kKeysPerShard / 4);
  const auto removed = cluster.Remove("merge-1", 200s);
  ASSERT_FALSE(removed);
  EXPECT_THAT(removed.error().message, testing::HasSubstr("Start another merge node first"));
  ExpectRest();
}

TEST_F(TightHolders, ComeToRestAfterAZoneWasAwayForLong) {
  Load();
  LimitDisks();
  const std::vector<std::string> away = cluster.InZone("zone-2");
  for (const std::string& name : away) cluster.host(name).Kill();
  Overwrite(kKeysPerShard / 4);
  world.RunFor(60s);
  for (const std::string& name : away) Start(name);
  ExpectRest();
}

// No shard that leaves gives room back within a minute.
class TightHoldersOfLargeShards : public TightHolders {
 protected:
  TightHoldersOfLargeShards() : TightHolders(16 * kKiB) {}
};

TEST_F(TightHoldersOfLargeShards, OneWhoseHandOffsFindNoRoomLosesItsShardsSoon) {
  Load();
  sim::Drive& drive = cluster.host("merge-1").drive();
  for (size_t key = 0; key < kKeysPerShard / 2; ++key, world.RunFor(500ms)) {
    // As another program would, which takes whatever comes free.
    drive.faults().capacity_bytes = drive.used_bytes();
    WriteToEachShard(key);
  }
  for (ShardId shard = 0; shard < kShards; ++shard) EXPECT_NE(cluster.MergerOf(cluster.TagIn(shard)), "merge-1");
}

}  // namespace
}  // namespace tercet::whole::tight_holders_test
