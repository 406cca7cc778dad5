// The settings that belong to the whole cluster.

#include "whole/harness/versions_script.h"

namespace tercet::whole::settings_test {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class SharedSettings : public VersionsScript {
 protected:
  explicit SharedSettings(Duration keep = kKeep)
      : VersionsScript({.writes = 3, .merges = 1, .backups = 2, .controllers = 2}, keep) {}

  json Get(const std::string& name) {
    const auto ask = [this](auto done) { cluster.admin().Insist(control::GetSettings{}, done); };
    return json::parse(cluster.Await<std::string>(ask).value()).at(name);
  }
  Result<std::string> Keep(Duration time) { return cluster.Configure("keep_versions_for", time.count()); }
  // From its next start on.
  void Give(const std::string& name, Duration keep) {
    cluster.edit_flags = [name, keep, others = cluster.edit_flags](NodeOptions& options) {
      others(options);
      if (options.name == name) options.settings.keep_versions_for = keep;
    };
  }
  // In every shard, and so on every write node.
  void ExpectKeptFor(Duration keep) {
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    std::vector<std::string> keys;
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard)
      SetAndDelete(keys.emplace_back(cluster.TagIn(shard) + std::to_string(cluster.NextNumber())), 10);
    world.RunFor(keep);
    for (const std::string& key : keys) EXPECT_FALSE(Applies(SetIfNewer(key, "late", 5))) << cluster.OwnerOf(key);
    world.RunFor(10s);
    for (const std::string& key : keys) ExpectVersion(key, std::nullopt);
  }
  void StopEverything() {
    for (const auto& names : {cluster.Nodes(), cluster.controllers()}) {
      for (const std::string& name : names) cluster.host(name).CutPower();
    }
  }
  void StartAll(const std::vector<std::string>& names) {
    for (const std::string& name : names) Start(name);
  }
  bool Owns(const std::string& name) { return !cluster.node(name)->Report().shards.empty(); }
};

TEST_F(SharedSettings, ANodeWithAValueOfItsOwnAnswersLikeTheOthersAndIsNamed) {
  Give("write-3", 0s);
  Start("write-3");
  world.RunFor(30s);
  ASSERT_TRUE(Owns("write-3"));
  ExpectKeptFor(kKeep);
  EXPECT_EQ(Get("keep_versions_for"), json::parse(R"({"value": "1m", "scope": "cluster",
                                                      "differing": [{"name": "write-3", "value": "0"}]})"));
}

TEST_F(SharedSettings, AChangeHoldsOnceTheCommandReturnsAndMovesNoDeadline) {
  SetAndDelete("before", 10);
  ASSERT_TRUE(Succeeded(Keep(10s)));
  ExpectKeptFor(10s);
  ExpectVersion("before", "10");
}

TEST_F(SharedSettings, ANodeThatWasDownTakesTheChangeBeforeItOwnsAShard) {
  cluster.host("write-3").Kill();
  EXPECT_THAT(Keep(2min).value(), HasSubstr("out of touch (1)"));
  Start("write-3");
  ASSERT_TRUE(world.RunUntil([this] { return Owns("write-3"); }, 1min));
  ExpectKeptFor(2min);
}

TEST_F(SharedSettings, AChangeOutlastsAStopInWhichEtcdAndTheControllersLoseEverything) {
  ASSERT_TRUE(Succeeded(Keep(2min)));
  world.RunFor(1s);
  StopEverything();
  cluster.etcd().Wipe();
  for (const std::string& name : cluster.controllers()) Wipe(name);
  StartAll(cluster.controllers());
  cluster.Add(Role::kWrite);
  world.RunFor(5s);
  StartAll(cluster.Nodes());
  ASSERT_TRUE(Succeeded(cluster.ConfirmNodes()));
  ExpectKeptFor(2min);
  EXPECT_EQ(Get("keep_versions_for").at("value"), "2m");
}

TEST_F(SharedSettings, AnOldEtcdUndoesNoChangeAndAnOldNodeNoLaterOne) {
  const sim::FakeEtcd::Image old = cluster.etcd().Snapshot();
  const auto go_back = [&] {
    for (const std::string& name : cluster.controllers()) cluster.host(name).Kill();
    cluster.etcd().RollBack(old);
    StartAll(cluster.controllers());
    world.RunFor(10s);
  };
  for (const Duration keep : {3min, 4min, 5min}) ASSERT_TRUE(Succeeded(Keep(keep)));
  go_back();
  EXPECT_EQ(Get("keep_versions_for").at("value"), "5m");

  // This change is made with no knowledge of the last three.
  StopEverything();
  go_back();
  ASSERT_TRUE(Succeeded(Keep(2min)));
  StartAll(cluster.Nodes());
  ExpectKeptFor(2min);
}

TEST_F(SharedSettings, BackupCopiesChangeWithNoRestartAndControllersKeepToThem) {
  Put("k", "v");
  for (const uint64_t copies : {1, 2, 1}) {
    ASSERT_TRUE(Succeeded(cluster.Configure("backup_copies", copies)));
    world.RunFor(30s);
    EXPECT_EQ(cluster.PlacementOf("k").backups.size(), copies);
  }
  StartAll(cluster.controllers());
  world.RunFor(30s);
  EXPECT_EQ(cluster.PlacementOf("k").backups.size(), 1);
  EXPECT_EQ(Read("k"), Values{"v"});
}

TEST_F(SharedSettings, WhatIsNotTheClustersOrOutOfRangeIsRefused) {
  EXPECT_THAT(cluster.Configure("cache_bytes", kGiB).error().message, HasSubstr("--set cache_bytes=1GiB"));
  EXPECT_FALSE(cluster.Configure("backup_copies", 0));
  EXPECT_FALSE(cluster.Configure("colour", 1));
}

}  // namespace
}  // namespace tercet::whole::settings_test
