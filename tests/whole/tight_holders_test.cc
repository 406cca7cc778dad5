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

  static Shape ThreeZones() {
    Shape shape{.shards = kShards, .writes = 3, .merges = 6, .backups = 12, .zones = 3};
    shape.settings.large_value_bytes = 2 * kValueBytes;
    shape.settings.copy_bytes_per_second = 256 * kKiB;
    shape.settings.hand_off_after = 3s;
    return shape;
  }
  TightHolders() : Script(ThreeZones()) {}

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
  for (const std::string& name : cluster.Nodes()) cluster.host(name).Kill();
  cluster.host("control-1").Kill();
  world.RunFor(5s);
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

}  // namespace
}  // namespace tercet::whole::tight_holders_test
