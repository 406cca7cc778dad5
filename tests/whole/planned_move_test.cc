// A shard that moves from an owner in good order leaves little log behind.

#include "whole/harness/script.h"

namespace tercet::whole::planned_move_test {
namespace {

constexpr ShardId kShards = 8;
constexpr int kWritesPerShard = 100;

class PlannedMove : public Script {
 protected:
  static Shape WithRareHandOffs() {
    Shape shape{.shards = kShards};
    shape.settings.hand_off_after = 1h;
    shape.settings.top_bytes = Settings().top_bytes;
    shape.settings.debt_limit_bytes = kGiB;
    return shape;
  }
  PlannedMove() : Script(WithRareHandOffs()) {}

  void SetUp() override {
    Script::SetUp();
    for (ShardId shard = 0; shard < kShards; ++shard) {
      for (int i = 0; i < kWritesPerShard; ++i) Put(cluster.TagIn(shard) + std::to_string(i), Noise(300));
    }
  }

  // Adds a write node, and writes to every shard until one is the new node's. Returns how long that took.
  Duration AddWhileWriting() {
    const Instant began = world.Now();
    const std::string added = cluster.Add(Role::kWrite);
    std::vector<std::string> keys;
    for (bool moved = false; !moved && world.Now() - began < 10s; world.RunFor(10ms)) {
      const std::string& key =
          keys.emplace_back(cluster.TagIn(keys.size() % kShards) + "late" + std::to_string(keys.size()));
      const Instant sent = world.Now();
      Put(key, "v");
      EXPECT_LT(world.Now() - sent, 100ms);
      moved = cluster.OwnerOf(key) == added;
    }
    const Duration took = world.Now() - began;
    world.RunFor(2s);
    for (const std::string& key : keys) EXPECT_EQ(Read(key), Values{"v"});
    return took;
  }
};

TEST_F(PlannedMove, ReplaysOnlyWhatWasWrittenMeanwhile) {
  const uint64_t before = world.counter("log.records_replayed");
  EXPECT_LT(AddWhileWriting(), 1s);
  EXPECT_LT(world.counter("log.records_replayed") - before, kWritesPerShard / 4);
}

TEST_F(PlannedMove, GoesAheadWithAReplayIfTheHandOffHangs) {
  for (const std::string& name : cluster.Nodes(Role::kWrite)) cluster.host(name).StallPool(Pool::kFlush, true);
  EXPECT_LT(AddWhileWriting(), 2s);
  EXPECT_GT(world.counter("write.handed_over_for_move"), 0);
  EXPECT_GE(world.counter("log.records_replayed"), kWritesPerShard);
}

TEST_F(PlannedMove, DoesNotWaitForAnOwnerThatDies) {
  const std::vector<std::string> owners = cluster.Nodes(Role::kWrite);
  for (const std::string& name : owners) cluster.host(name).StallPool(Pool::kFlush, true);
  cluster.Add(Role::kWrite);
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("write.handed_over_for_move") >= owners.size(); }, 5s));
  cluster.host(owners.front()).Kill();
  world.RunFor(200ms);
  for (ShardId shard = 0; shard < kShards; ++shard) EXPECT_NE(cluster.OwnerOf(cluster.TagIn(shard)), owners.front());
}

}  // namespace
}  // namespace tercet::whole::planned_move_test
