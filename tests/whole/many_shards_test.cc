// What recovery costs when each node has a hundred shards or more.

#include "whole/harness/script.h"

namespace tercet::whole::many_shards_test {
namespace {

class HundredsOfShards : public Script {
 protected:
  static constexpr ShardId kShards = 256;

  static Shape WithLongLogs() {
    Shape shape{.shards = kShards, .writes = 3};
    shape.settings = {.log_segment_bytes = kMiB, .hand_off_after = 1h, .direct_clients = true};
    return shape;
  }
  HundredsOfShards() : Script(WithLongLogs()) {}

  // One record for each shard in turn, so that each shard's lie far apart.
  void WriteRounds(int rounds) {
    for (int round = 0; round < rounds; ++round) {
      for (ShardId shard = 0; shard < kShards; ++shard) {
        const std::string key = cluster.TagIn(shard) + std::to_string(round % 16);
        Put(key, values[key] = Noise(900));
      }
    }
    world.RunFor(1s);
  }
  void ExpectAllValues() {
    for (const auto& [key, value] : values) ASSERT_EQ(Read(key), Values{value}) << key;
  }

  std::map<std::string, std::string> values;
};

TEST_F(HundredsOfShards, ReplayTheirLogsInOnePassAfterAFailoverAndARestart) {
  WriteRounds(40);
  cluster.host("write-1").Kill();
  world.RunFor(3s);
  const uint64_t stretches = world.counter("log.stretches_swept");
  EXPECT_THAT(stretches, testing::AllOf(testing::Gt(4U), testing::Lt(200U)));
  ExpectAllValues();
  Start("write-1");
  for (const std::string& node : cluster.Nodes()) cluster.host(node).Kill();
  for (const std::string& node : cluster.Nodes()) Start(node);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_GT(world.counter("log.stretches_swept"), stretches);
  ExpectAllValues();
}

TEST_F(HundredsOfShards, FetchFromOthersWhatThePassFindsDamaged) {
  WriteRounds(24);
  sim::Drive& drive = cluster.host("write-2").drive();
  for (const auto& [path, content] : drive.Save().files) {
    for (size_t at = 50'000; path.starts_with("log/") && at < content.size(); at += 200'001)
      ASSERT_TRUE(drive.Damage(path, at));
  }
  cluster.host("write-1").Kill();
  world.RunFor(5s);
  EXPECT_GT(world.counter("log.stretches_swept"), 0U);
  EXPECT_GT(world.counter("log.damaged_record"), 0U);
  ExpectAllValues();
}

TEST_F(HundredsOfShards, MoveToASlowNewNodeAFewAtATime) {
  const std::string added = "write-4";
  ASSERT_EQ(cluster.Add(Role::kWrite), added);
  cluster.host(added).drive().faults().delay = 40ms;
  ptrdiff_t most = 0;
  for (int i = 0; i < 300; ++i, world.RunFor(10ms)) {
    most = std::max(most, std::ranges::count_if(cluster.node("write-1")->map().shards, [&](const ShardEntry& entry) {
                      return entry.proposal && entry.proposal->next.owner().node == NodeIdOf(added);
                    }));
  }
  EXPECT_THAT(most, testing::AllOf(testing::Gt(8), testing::Le(24)));
}

}  // namespace
}  // namespace tercet::whole::many_shards_test
