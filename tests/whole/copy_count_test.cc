// Status must never say that a copy is there when it is not.

#include <fmt/format.h>

#include "whole/harness/disks.h"
#include "whole/harness/script.h"

namespace tercet::whole::copy_count_test {
namespace {

using testing::HasSubstr;

constexpr uint32_t kShards = 4;

class Counted : public Script {
 protected:
  explicit Counted(const Shape& shape) : Script(shape) {}

  void Fill(size_t bytes = 4 * kKiB) {
    for (ShardId shard = 0; shard < kShards; ++shard) {
      const std::string key = fmt::format("{}{}", cluster.TagIn(shard), cluster.NextNumber());
      Put(key, data[key] = Noise(bytes));
    }
  }
  // The leader is then slow to find a node down.
  void StallAll() {
    for (const bool paused : {true, false}) {
      for (const std::string& name : cluster.Nodes()) cluster.host(name).Pause(paused);
      world.RunFor(paused ? 2s : 4s);
    }
  }
  void ExpectAllData() {
    for (const auto& [key, value] : data) ASSERT_TRUE(Read(key) == Values{value}) << key << ": " << Stuck();
  }
  uint64_t Shards(const char* count) { return cluster.Status().value().at("shards").at(count); }
  // Whether the first line of `tercet status` begins with "Healthy".
  bool AllClear() {
    const nlohmann::json status = cluster.Status().value();
    return status.at("healthy") == true && status.at("degraded") == false;
  }
  template <class Test>
  bool Within(Duration limit, Test test) {
    for (const Instant deadline = world.Now() + limit; world.Now() < deadline; world.RunFor(20ms)) {
      if (test()) return true;
    }
    return false;
  }

  std::map<std::string, std::string> data;
};

class ThreeHolders : public Counted {
 protected:
  ThreeHolders() : Counted({.shards = kShards, .writes = 2, .merges = 1, .backups = 2}) {}
};

TEST_F(ThreeHolders, EachDiskMayBeReplacedTheMomentThatStatusIsHealthy) {
  Fill();
  HandOver();
  for (const std::string& name : cluster.Nodes()) {
    cluster.Stop(name);
    ASSERT_TRUE(world.RunUntil([&] { return !cluster.host(name).running(); }, 10s));
    Wipe(name);
    ASSERT_FALSE(Within(70s, [&] { return AllClear(); })) << name << " is down";
    Start(name);
    ASSERT_TRUE(Within(30s, [&] { return AllClear(); })) << name;
    if (name.starts_with("write")) continue;
    for (ShardId shard = 0; shard < kShards; ++shard) {
      ASSERT_THAT(FilesOnDisk(cluster, name, shard), testing::IsSupersetOf(ListedFiles(cluster, shard))) << name;
    }
  }
  ExpectAllData();
}

class ManyShardsOnDisks : public Script {
 protected:
  ManyShardsOnDisks() : Script({.shards = 64, .settings = {.hand_off_after = 200ms, .direct_clients = true}}) {}
};

// The audits of status rest on this.
TEST_F(ManyShardsOnDisks, ListTheirFilesWithinThreeSeconds) {
  for (ShardId shard = 0; shard < 64; ++shard) Put(cluster.TagIn(shard), "v");
  const auto handed_off = [&](ShardId shard) {
    return !FilesOnDisk(cluster, cluster.MergerOf(cluster.TagIn(shard)), shard).empty();
  };
  for (ShardId shard = 0; shard < 64; ++shard) {
    for (const Instant limit = world.Now() + 10s; !handed_off(shard); world.RunFor(50ms)) ASSERT_LT(world.Now(), limit);
  }
  world.RunFor(3s);
  for (ShardId shard = 0; shard < 64; ++shard) EXPECT_FALSE(ListedFiles(cluster, shard).empty()) << shard;
}

TEST_F(ThreeHolders, OneThatHasJustDiedInSilenceIsNoCopy) {
  Fill();
  HandOver();
  ASSERT_TRUE(AllClear());
  Wipe("merge-1");
  world.RunFor(5ms);
  EXPECT_EQ(Shards("fully_copied"), 0);
}

TEST_F(ThreeHolders, NoShardServesJustAfterEveryNodeHasDiedInSilence) {
  for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
  world.RunFor(50ms);
  EXPECT_EQ(Shards("serving"), 0);
}

TEST_F(ThreeHolders, ALogWhoseFilesHaveJustBeenRemovedIsNoCopy) {
  Fill();
  world.RunFor(100ms);
  ASSERT_TRUE(AllClear());
  world.RunFor(5ms);
  sim::Drive& drive = cluster.host("write-1").drive();
  const std::vector<std::string> files = drive.List("log").value();
  for (const std::string& file : files) ASSERT_TRUE(drive.Remove("log/" + file));
  EXPECT_EQ(Shards("fully_copied"), 0);
}

TEST_F(ThreeHolders, AMemberThatCannotReadItsLogLetsShardsServeAndIsNoCopy) {
  Fill();
  sim::DiskFaults& faults = cluster.host("write-1").drive().faults();
  faults.unreadable = "log/";
  world.RunFor(15s);
  for (const std::string& name : cluster.Nodes(Role::kBackup)) {
    cluster.host(name).Kill();
    world.RunFor(10s);
  }
  Fill();
  world.RunFor(1s);
  ASSERT_THAT(cluster.Status().value().at("troubles").dump(), HasSubstr("failing-disk"));
  EXPECT_EQ(Shards("serving"), kShards);
  EXPECT_EQ(Shards("single_copy"), kShards);
  faults.hung = true;
  world.RunFor(4s);
  EXPECT_EQ(Shards("serving"), 0);
}

TEST_F(ThreeHolders, ASalvageClaimsNoSuccessJustAfterACut) {
  for (const std::string& name : cluster.Nodes(Role::kWrite)) CutFromCluster(name);
  world.RunFor(50ms);
  const auto salvaged = cluster.Await<AdminClient::Salvaged>([this](auto done) { cluster.admin().Salvage({}, done); });
  EXPECT_FALSE(salvaged && salvaged->all_freed);
}

TEST_F(ThreeHolders, NeitherStatusNorASalvageGivesAnAllClearWhenAllStopSoonAfterAStall) {
  Fill();
  HandOver();
  StallAll();
  ASSERT_EQ(Shards("serving"), kShards);
  for (const char* name : {"merge-1", "backup-1", "backup-2"}) cluster.host(name).Pause(true);
  for (int look = 0; look < 4; ++look) {
    world.RunFor(50ms);
    EXPECT_EQ(Shards("serving"), 0) << look;
    const auto salvaged = cluster.Await<AdminClient::Salvaged>([&](auto done) { cluster.admin().Salvage({}, done); });
    EXPECT_FALSE(salvaged && salvaged->all_freed) << look;
  }
}

TEST_F(ThreeHolders, AReportThatWasOnItsWayDoesNotSpeakForADeadNode) {
  Fill();
  HandOver();
  world.SlowLink(cluster.host("control-1"), cluster.host("merge-1"), {.delay = 40ms});
  for (int round = 0; round < 40; ++round) {
    StallAll();
    world.RunFor(round * 13ms);
    cluster.host("merge-1").Pause(true);
    ASSERT_EQ(Shards("fully_copied"), 0) << round;
  }
}

TEST_F(ThreeHolders, OneThatCannotGetNewFilesIsNoCopy) {
  Cut("backup-2", "merge-1");
  Cut("backup-2", "backup-1");
  world.RunFor(5s);
  Fill();
  world.RunFor(10s);
  ASSERT_TRUE(FilesOnDisk(cluster, "backup-2", 0).empty());
  EXPECT_EQ(Shards("fully_copied"), 0);
  EXPECT_EQ(Shards("single_copy"), 0);
  Wipe("backup-1");
  world.RunFor(1s);
  EXPECT_FALSE(Within(10s, [&] { return Shards("single_copy") != kShards; }));
  EXPECT_TRUE(Succeeded(AuditStatus(cluster)));
}

TEST_F(ThreeHolders, OneThatTrailsDoesNotServeAShardOnceBothOthersHaveGone) {
  world.RunFor(5s);
  cluster.host("backup-2").StallPool(Pool::kCopy, true);
  Fill();
  ASSERT_TRUE(
      world.RunUntil([&] { return cluster.node("merge-1")->Report().deep.hand_offs_installed == kShards; }, 3s));
  world.RunFor(600ms);
  cluster.host("backup-1").Kill();
  EXPECT_EQ(Shards("serving"), kShards);
  cluster.host("merge-1").Kill();
  world.RunFor(50ms);
  EXPECT_FALSE(Within(10s, [&] { return Shards("serving") > 0; }));
}

TEST_F(ThreeHolders, ANewEpochDoesNotMakeAShardServeWhoseFilesAreGone) {
  Fill();
  HandOver();
  for (const char* name : {"merge-1", "backup-1", "backup-2"}) cluster.host(name).Kill();
  world.RunFor(10s);
  cluster.Add(Role::kMerge);
  cluster.Add(Role::kBackup);
  EXPECT_FALSE(Within(30s, [&] { return Shards("serving") > 0; }));
}

TEST_F(ThreeHolders, OneThatTrailsCountsOnlyWhileTheOthersAreUp) {
  cluster.host("backup-2").StallPool(Pool::kCopy, true);
  Fill();
  ASSERT_TRUE(
      world.RunUntil([&] { return cluster.node("merge-1")->Report().deep.hand_offs_installed == kShards; }, 3s));
  world.RunFor(600ms);
  EXPECT_EQ(Shards("single_copy"), 0);
  cluster.host("backup-1").Kill();
  world.RunFor(100ms);
  EXPECT_FALSE(Within(2s, [&] { return Shards("single_copy") != kShards; }));
}

TEST_F(ThreeHolders, SteadyLoadOnUnequalDisksNeverMakesStatusFlap) {
  cluster.host("backup-2").drive().faults().delay = 20ms;
  cluster.host("backup-1").drive().faults().delay = 10ms;
  for (const Instant end = world.Now() + 20s; world.Now() < end;) {
    Fill();
    ASSERT_EQ(Shards("fully_copied"), kShards);
    ASSERT_EQ(Shards("single_copy"), 0);
  }
}

TEST_F(ThreeHolders, NoMergeNodeIsATrouble) {
  cluster.host("merge-1").CutPower();
  world.RunFor(10s);
  const nlohmann::json status = cluster.Status().value();
  EXPECT_EQ(status["degraded"], true);
  EXPECT_THAT(status["troubles"].dump(), HasSubstr("No merge node is up"));
}

class TwoHolders : public Counted {
 protected:
  TwoHolders() : Counted({.shards = kShards, .writes = 3, .merges = 1, .backups = 1}) {}

  void SetUp() override {
    Counted::SetUp();
    Fill();
    HandOver();
  }

  void LoseBoth() {
    cluster.host("backup-1").CutPower();
    world.RunFor(4s);
    cluster.host("merge-1").CutPower();
    world.RunFor(2s);
  }
};

TEST_F(TwoHolders, FilesOnOneMachineAreNeverHealthy) {
  cluster.host("backup-1").CutPower();
  world.RunFor(2s);
  EXPECT_FALSE(Within(40s, [&] { return cluster.Status().value()["healthy"] == true; }));
  EXPECT_EQ(Shards("serving"), kShards);
  EXPECT_EQ(Shards("single_copy"), kShards);
}

TEST_F(TwoHolders, WithNeitherUpNoShardServes) {
  LoseBoth();
  EXPECT_FALSE(Within(40s, [&] { return Shards("serving") != 0 || Shards("single_copy") != kShards; }));
  EXPECT_THAT(Stuck(), HasSubstr("deep files"));
  Start("merge-1");
  EXPECT_TRUE(Within(5s, [&] { return Shards("serving") == kShards; }));
  ExpectAllData();
}

TEST_F(TwoHolders, ShardsThatAreStuckOnTheirFilesDoNotServe) {
  LoseBoth();
  cluster.Add(Role::kMerge);
  cluster.Add(Role::kBackup);
  world.RunFor(20s);
  EXPECT_EQ(Shards("stuck"), kShards);
  EXPECT_EQ(Shards("serving"), 0);
}

TEST_F(TwoHolders, ShardsThatDoNotServeAreCountedToo) {
  for (const char* name : {"backup-1", "write-1", "write-2"}) cluster.host(name).CutPower();
  world.RunFor(8s);
  EXPECT_EQ(Shards("serving"), 0);
  EXPECT_EQ(Shards("single_copy"), kShards);
  EXPECT_TRUE(Succeeded(AuditStatus(cluster)));
}

class TwoMembers : public Counted {
 protected:
  TwoMembers() : Counted({.shards = kShards, .writes = 2, .merges = 2, .backups = 0}) {}
};

TEST_F(TwoMembers, NoShardServesWhileOneDiskIsFull) {
  sim::Drive& drive = cluster.host("write-1").drive();
  drive.faults().capacity_bytes = drive.used_bytes();
  world.RunFor(10s);
  EXPECT_EQ(Shards("serving"), 0);
}

class LogInOneZone : public Counted {
 protected:
  static Shape OneZone() {
    Shape shape{.shards = kShards, .writes = 2, .merges = 1, .backups = 1, .zones = 1};
    shape.settings.hand_off_after = 1h;
    shape.settings.top_bytes = shape.settings.debt_limit_bytes = 64 * kMiB;
    return shape;
  }
  LogInOneZone() : Counted(OneZone()) {}
};

TEST_F(LogInOneZone, ALeaderThatFoundEtcdEmptyCallsNoShardSafe) {
  cluster.host("control-1").Kill();
  cluster.etcd().Wipe();
  Wipe("control-1");
  for (const char* name : {"write-1", "write-2", "merge-1", "backup-1"}) cluster.host(name).CutPower();
  cluster.Add(Role::kMerge);
  Start("control-1");
  world.RunFor(5s);
  EXPECT_EQ(Shards("single_copy"), kShards);
  EXPECT_EQ(Shards("zone_exposed"), kShards);
}

TEST_F(LogInOneZone, ThatZoneMayBeLostTheMomentThatNoShardIsExposed) {
  for (int round = 0; round < 16; ++round) Fill(64 * kKiB);
  EXPECT_EQ(Shards("single_zone"), kShards);
  const std::vector<std::string> first = cluster.Nodes();
  for (const char* zone : {"zone-2", "zone-3"}) {
    cluster.edit_flags = [zone](NodeOptions& options) { options.zone = zone; };
    for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) {
      const sim::Host& added = cluster.host(cluster.Add(role));
      for (const std::string& name : first) world.SlowLink(cluster.host(name), added, {1ms, 2 * kMiB});
    }
  }
  ASSERT_TRUE(Within(60s, [&] { return Shards("zone_exposed") == 0; }));
  for (const std::string& name : first) Wipe(name);
  world.RunFor(10s);
  ExpectAllData();
}

}  // namespace
}  // namespace tercet::whole::copy_count_test
