// A standby whose source has a shard that is down.

#include "whole/harness/script.h"
#include "whole/harness/two_sites.h"

namespace tercet::whole {
namespace {

using testing::HasSubstr;

// The parameter is the standby's number of shards.
class LaggingSource : public testing::TestWithParam<uint32_t>, protected TwoSites {
 protected:
  static constexpr ShardId kShards = 8;

  LaggingSource() : TwoSites(1, {.shards = kShards, .writes = 4, .backups = 3}, {.shards = GetParam()}) {}

  void SetUp() override {
    ASSERT_TRUE(Succeeded(archive.Start()));
    CopyPlace();
    ASSERT_EQ(Write("old").size(), kShards);
    ASSERT_TRUE(Succeeded(Follow(follower).AwaitOutput("Following")));
    world.RunFor(4s);
  }
  Tool& Follow(std::optional<Tool>& tool) {
    return tool.emplace(target).Restore({{"", true}, restore::Stage::kFollowing});
  }
  // Gives the keys that took it.
  std::vector<std::string> Write(const std::string& value) {
    std::vector<std::string> keys;
    for (ShardId shard = 0; shard < kShards; ++shard) {
      if (Client(source).Insist(Set(source.TagIn(shard), value), 1s).error.empty()) keys.push_back(source.TagIn(shard));
    }
    return keys;
  }
  void SalvageSomeAndLeaveOthersDown() {
    for (const std::string& name : source.Nodes()) source.host(name).CutPower();
    for (const std::string& name : source.Nodes())
      ASSERT_TRUE(name == "write-1" || name == "write-2" || source.Start(name));
    world.RunFor(20s);
    ASSERT_THAT(source.Salvage().value(), HasSubstr("shard "));
    world.RunFor(5s);
    written = Write("new");
    ASSERT_THAT(written.size(), testing::AllOf(testing::Gt(0), testing::Lt(kShards)));
  }
  void ExpectATakeOverWithAllThatWasWritten() {
    LoseSource();
    ASSERT_TRUE(Succeeded(Tool(target).TakeOver().Await())) << follower->output();
    for (ShardId shard = 0; shard < kShards; ++shard) {
      const std::string key = source.TagIn(shard);
      EXPECT_EQ(Client(target).Insist(Get(key)).found, Values{Contains(written, key) ? "new" : "old"}) << shard;
    }
  }

  sim::World& world = target.world();
  std::optional<Tool> follower;
  std::vector<std::string> written;
};

INSTANTIATE_TEST_SUITE_P(Shards, LaggingSource, testing::Values(8, 16));

TEST_P(LaggingSource, HoldsNoShardBackThatWasSalvaged) {
  SalvageSomeAndLeaveOthersDown();
  world.RunFor(5s);
  ExpectATakeOverWithAllThatWasWritten();
}

TEST_P(LaggingSource, NorIfTwoFollowersRunAndOneIsKilledAsItLoads) {
  std::optional<Tool> other;
  const auto loads = [&] { return follower->output().find("load again") != std::string::npos; };
  follower.reset();
  SalvageSomeAndLeaveOthersDown();
  Follow(other);
  Follow(follower);
  world.RunUntil(loads, 15s);
  world.RunFor(world.random().Between(0ms, 100ms));
  Follow(follower);
  ExpectATakeOverWithAllThatWasWritten();
}

using LaggingSourceOfASmallerStandby = LaggingSource;
INSTANTIATE_TEST_SUITE_P(Shards, LaggingSourceOfASmallerStandby, testing::Values(1));

TEST_P(LaggingSourceOfASmallerStandby, GetsATakeOverRefusedThatWouldDropArchivedWrites) {
  for (const char* name : {"write-1", "write-2", "backup-1"}) source.host(name).CutPower();
  world.RunFor(10s);
  ASSERT_THAT(Write("new").size(), testing::AllOf(testing::Gt(0), testing::Lt(kShards)));
  world.RunFor(5s);
  LoseSource();
  const Result<std::string> outcome = Tool(target).TakeOver().Await();
  ASSERT_FALSE(outcome) << *outcome;
  EXPECT_THAT(outcome.error().message, HasSubstr("fewer shards"));
  EXPECT_TRUE(Succeeded(Tool(target).TakeOver(true).Await()));
}

}  // namespace
}  // namespace tercet::whole
