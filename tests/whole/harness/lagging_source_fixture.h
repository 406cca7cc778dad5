#pragma once

// A standby that follows a source of eight shards, some of which can be brought down.

#include "whole/harness/confirm_time.h"
#include "whole/harness/script.h"
#include "whole/harness/two_sites.h"

namespace tercet::whole {

// The parameter is the standby's number of shards.
class LaggingSource : public testing::TestWithParam<uint32_t>, protected TwoSites {
 protected:
  static constexpr ShardId kShards = 8;

  explicit LaggingSource(uint32_t shards = GetParam(), std::optional<Version> newest = std::nullopt)
      : TwoSites(1, {.shards = kShards, .writes = 4, .backups = 3}, {.shards = shards}, newest) {}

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
  // Gives the keys that took it. It asks the owners, since a new client may spend its second on any dead node.
  std::vector<std::string> Write(const std::string& value) {
    std::vector<std::string> keys;
    for (ShardId shard = 0; shard < kShards; ++shard) {
      const std::string key = source.TagIn(shard);
      if (Client(source).Insist(Set(key, value), 1s, source.OwnerOf(key)).error.empty()) keys.push_back(key);
    }
    return keys;
  }
  void SalvageSomeAndLeaveOthersDown() {
    for (const std::string& name : source.Nodes()) source.host(name).CutPower();
    for (const std::string& name : source.Nodes())
      ASSERT_TRUE(name == "write-1" || name == "write-2" || source.Start(name));
    world.RunFor(20s);
    ASSERT_THAT(source.Salvage().value(), testing::HasSubstr("shard "));
    world.RunFor(5s);
    written = Write("new");
    ASSERT_THAT(written.size(), testing::AllOf(testing::Gt(0), testing::Lt(kShards)));
  }
  void SetClocksBackWhileSomeShardsAreDown(Duration step) {
    for (const char* name : {"write-1", "write-2", "backup-1"}) source.host(name).CutPower();
    world.RunFor(8s);
    SetAndConfirmClocks(source, -step);
    written = Write("new");
    ASSERT_THAT(written.size(), testing::AllOf(testing::Gt(0), testing::Lt(kShards)));
  }
  void ExpectATakeOverWithAllThatWasWritten() {
    LoseSource();
    ASSERT_TRUE(Succeeded(Tool(target).TakeOverSwitchedOff().Await())) << follower->output();
    for (ShardId shard = 0; shard < kShards; ++shard) {
      const std::string key = source.TagIn(shard);
      EXPECT_EQ(Client(target).Insist(Get(key)).found, Values{Contains(written, key) ? "new" : "old"}) << shard;
    }
  }

  sim::World& world = target.world();
  std::optional<Tool> follower;
  std::vector<std::string> written;
};

}  // namespace tercet::whole
