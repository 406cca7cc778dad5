// Broken links that no placement can go around.

#include "whole/harness/script.h"

namespace tercet::whole::broken_links_test {
namespace {

using testing::HasSubstr;

class BrokenLinks : public Script {
 protected:
  using Script::Script;

  void SetUp() override {
    Script::SetUp();
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) Put(cluster.TagIn(shard), Noise(4 * kKiB));
    HandOver();
  }
  void CutRoles(Role one, Role other) {
    for (const std::string& a : cluster.Nodes(one)) {
      for (const std::string& b : cluster.Nodes(other)) {
        if (a != b) Cut(a, b);
      }
    }
  }
  nlohmann::json Status() { return cluster.Status().value(); }
  std::set<std::string> Named() {
    std::set<std::string> names;
    const nlohmann::json troubles = Status().at("troubles");
    for (const auto& trouble : troubles) {
      if (trouble.at("cause") == "broken-link") names.insert(trouble.at("subject").get<std::string>());
    }
    return names;
  }
  void ExpectAllClearOnceHealed() {
    world.HealAll();
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    world.RunFor(5s);
    EXPECT_THAT(Named(), testing::IsEmpty());
    EXPECT_LT(Status().at("backup_lag_ms"), 2000);
  }
};

TEST_F(BrokenLinks, BackupsThatHearNoOwnerLagAndAreNamed) {
  CutRoles(Role::kWrite, Role::kBackup);
  world.RunFor(15s);
  EXPECT_GT(Status().at("backup_lag_ms"), 10'000);
  EXPECT_THAT(Named(), testing::ElementsAre("backup-1", "backup-2"));
  EXPECT_EQ(Status().at("shards").at("serving"), cluster.shape().shards);
  EXPECT_EQ(world.counter("control.share_cut"), 0);
  ExpectAllClearOnceHealed();
}

TEST_F(BrokenLinks, BackupsThatReachNoMergeNodeAreNamed) {
  CutRoles(Role::kMerge, Role::kBackup);
  world.RunFor(15s);
  EXPECT_THAT(Named(), testing::ElementsAre("backup-1", "backup-2"));
  ExpectAllClearOnceHealed();
}

TEST_F(BrokenLinks, AShardWhoseOwnerReachesNoHolderDoesNotServe) {
  CutRoles(Role::kWrite, Role::kBackup);
  CutRoles(Role::kWrite, Role::kMerge);
  world.RunFor(15s);
  EXPECT_EQ(Status().at("shards").at("serving"), 0);
  EXPECT_THAT(Stuck(), HasSubstr("its owner to reach a merge node or a backup"));
  EXPECT_THAT(cluster.Salvage({.accept_loss = true}).value(), HasSubstr("something that a salvage can't give"));
  ExpectAllClearOnceHealed();
}

TEST_F(BrokenLinks, AShardWhoseOwnerReachesNoMemberDoesNotServe) {
  CutRoles(Role::kWrite, Role::kBackup);
  CutRoles(Role::kWrite, Role::kWrite);
  world.RunFor(15s);
  EXPECT_NE(client.Run(Set("k", "v"), cluster.OwnerOf("k")).error, "");
  EXPECT_EQ(Status().at("shards").at("serving"), 0);
  EXPECT_NE(Stuck(), "");
  ExpectAllClearOnceHealed();
}

TEST_F(BrokenLinks, DebtThatNoMergeNodeCanFetchIsBlamedOnTheNetwork) {
  CutRoles(Role::kWrite, Role::kMerge);
  world.RunFor(10s);
  for (int i = 0; i < 1000 && client.Run(Set("k", Noise(32 * kKiB)), cluster.OwnerOf("k")).error.empty(); ++i) {
  }
  world.RunFor(5s);
  EXPECT_THAT(Status().at("bottleneck").get<std::string>(), HasSubstr("are broken. Check the network."));
  EXPECT_THAT(Named(), testing::Contains(testing::StartsWith("merge")));
  ExpectAllClearOnceHealed();
}

TEST_F(BrokenLinks, OneThatRepairHasGoneAroundIsNoTrouble) {
  Cut("write-1", "merge-1");
  world.RunFor(10s);
  for (int second = 0; second < 30; ++second, world.RunFor(1s)) ASSERT_THAT(Named(), testing::IsEmpty()) << second;
}

class RemovalBesideABrokenLink : public BrokenLinks, public testing::WithParamInterface<Role> {
 protected:
  RemovalBesideABrokenLink() : BrokenLinks({.shards = 16, .writes = 3}) {}
};

TEST_P(RemovalBesideABrokenLink, EndsThoughTheNodeCannotAskTheOwner) {
  const std::string leaving = cluster.Nodes(GetParam()).back();
  cluster.Add(GetParam());
  world.RunFor(10s);
  const auto placed = [&](const ShardEntry& shard) {
    return Contains(Names(shard.active->members), leaving) || Contains(Names(shard.active->Holders()), leaving);
  };
  cluster.admin().Remove(leaving, [](const auto&) {});
  ASSERT_TRUE(
      world.RunUntil([&] { return std::ranges::none_of(cluster.node("write-1")->map().shards, placed); }, 1min));
  Cut(leaving, "write-1");
  EXPECT_TRUE(Succeeded(cluster.Remove(leaving)));
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
}

INSTANTIATE_TEST_SUITE_P(Roles, RemovalBesideABrokenLink, testing::Values(Role::kWrite, Role::kBackup));

}  // namespace
}  // namespace tercet::whole::broken_links_test
