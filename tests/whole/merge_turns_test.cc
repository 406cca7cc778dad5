// Shards that were loaded and overwritten alike are merged in turn, and a merge makes no disk look fuller.

#include "whole/harness/script.h"

namespace tercet::whole::merge_turns_test {
namespace {

// One merge node has all shards. Each is a table of 1 MiB, which takes about a second to merge.
class MergeTurns : public Script {
 protected:
  static constexpr uint32_t kShards = 16;
  static constexpr size_t kKeysPerShard = 128;
  static constexpr size_t kValueBytes = 8 * kKiB;
  static constexpr uint64_t kShardBytes = kKeysPerShard * kValueBytes;

  static Shape OneMergeNode() {
    Shape shape{.shards = kShards, .merges = 1};
    shape.settings.large_value_bytes = 2 * kValueBytes;
    shape.settings.merge_bytes_per_second = kShardBytes;
    shape.settings.hand_off_after = 3s;
    return shape;
  }
  MergeTurns() : Script(OneMergeNode()) {}

  void WriteToEachShard(size_t keys, size_t bytes = kValueBytes) {
    for (size_t key = 0; key < keys; ++key) {
      for (ShardId shard = 0; shard < kShards; ++shard) Put(cluster.TagIn(shard) + std::to_string(key), Noise(bytes));
    }
  }
  // No shard is idle meanwhile.
  void Trickle(Duration time) {
    for (const Instant end = world.Now() + time; world.Now() < end; world.RunFor(250ms)) {
      WriteToEachShard(1, 1);
      most_debt = std::max(most_debt, Report().deep.merge_debt_bytes);
      ever_full |= Report().load.disk_full;
    }
  }
  void LoadAndOverwrite(size_t keys) {
    WriteToEachShard(kKeysPerShard);
    world.RunFor(60s);
    WriteToEachShard(keys);
    Trickle(10s);
  }
  NodeReport Report() { return cluster.node("merge-1")->Report(); }
  uint64_t Merged() { return world.counter("deep.merged_table_bytes"); }
  uint64_t& capacity() { return cluster.host("merge-1").drive().faults().capacity_bytes; }

  uint64_t most_debt = 0;
  bool ever_full = false;
};

TEST_F(MergeTurns, ADiskThatGetsTightMakesOnlyAFewShardsDue) {
  LoadAndOverwrite(kKeysPerShard / 7);
  const uint64_t before = Merged();
  most_debt = 0;
  for (capacity() = 3 * kShards * kShardBytes; most_debt < kShardBytes / 2; capacity() -= kShardBytes / 2) Trickle(1s);
  Trickle(30s);
  EXPECT_LT(most_debt, 3 * kShardBytes);
  EXPECT_LT(Merged() - before, kShards / 2 * kShardBytes);
  EXPECT_FALSE(ever_full);
}

TEST_F(MergeTurns, NoLongMergeBeginsBesideOneThatTakesThePace) {
  LoadAndOverwrite(kKeysPerShard / 2);
  most_debt = 0;
  const uint64_t before = Merged();
  Trickle(10s);
  EXPECT_GT(Merged() - before, 2 * kShardBytes);
  EXPECT_LT(most_debt, 2 * kShardBytes);
}

}  // namespace
}  // namespace tercet::whole::merge_turns_test
