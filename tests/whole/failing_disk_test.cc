// Disks that pass the probe, and yet fail real work.

#include "whole/harness/script.h"

namespace tercet::whole::failing_disk_test {
namespace {

class FailingDisk : public Script {
 protected:
  FailingDisk() : Script({.shards = 4, .writes = 2, .merges = 2, .backups = 2}) {}

  bool Named(const std::string& name, const std::string& health_fault = "failing-disk") {
    const nlohmann::json status = cluster.Status().value();
    return std::ranges::any_of(status.at("nodes"), [&](const nlohmann::json& node) {
      return node.at("name") == name && node.at("ailment") == health_fault;
    });
  }

  bool IsNamedWithin(const std::string& name, Duration limit) {
    for (const Instant end = world.Now() + limit; !Named(name); world.RunFor(500ms)) {
      if (world.Now() >= end) return false;
    }
    return true;
  }

  size_t MergedBy(const std::string& name) {
    size_t shards = 0;
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
      shards += cluster.MergerOf(cluster.TagIn(shard)) == name ? 1 : 0;
    }
    return shards;
  }

  sim::DiskFaults& faults(const std::string& name) { return cluster.host(name).drive().faults(); }
};

TEST_F(FailingDisk, AMergeNodeThatCanMakeNoFileIsNamedAndLosesItsShards) {
  Workload workload(cluster);
  faults("merge-1").no_inodes = true;
  ASSERT_TRUE(IsNamedWithin("merge-1", 15s));
  world.RunFor(2s);
  EXPECT_EQ(MergedBy("merge-1"), 0U);
  faults("merge-1") = {};
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

TEST_F(FailingDisk, AWriteNodeThatCanNotSaveItsMarksIsNamed) {
  Workload workload(cluster);
  faults("write-1").unopenable = "node/marks.new";
  EXPECT_TRUE(IsNamedWithin("write-1", 15s));
}

TEST_F(FailingDisk, ANodeWithNoByteFreeStillSavesTheTime) {
  world.RunFor(10s);
  sim::Drive& drive = cluster.host("merge-1").drive();
  drive.faults().capacity_bytes = 0;
  world.RunFor(1s);
  const std::string before = drive.Save().files.at("node/time");
  world.RunFor(10s);
  EXPECT_NE(drive.Save().files.at("node/time"), before);
}

TEST_F(FailingDisk, AWriteNodeThatCanNotWriteItsEndMarkIsNamed) {
  Workload workload(cluster);
  faults("write-1").unopenable = "node/end";
  Start("write-1");
  EXPECT_TRUE(IsNamedWithin("write-1", 30s));
}

TEST_F(FailingDisk, ABackupThatCanMakeNoFileIsNamed) {
  Workload workload(cluster);
  faults("backup-1").no_inodes = true;
  EXPECT_TRUE(IsNamedWithin("backup-1", 15s));
  faults("backup-1") = {};
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

TEST_F(FailingDisk, AMomentOfErrorsNamesNobody) {
  Workload workload(cluster);
  faults("merge-1").no_inodes = true;
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("disk.errors") > 0; }, 15s));
  world.RunFor(1s);
  faults("merge-1") = {};
  EXPECT_FALSE(IsNamedWithin("merge-1", 15s));
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

TEST_F(FailingDisk, AWriteNodeThatCanNotReplaceItsListOfSegmentsIsNamed) {
  Workload workload(cluster);
  faults("write-1").unopenable = "node/segments.new";
  EXPECT_TRUE(IsNamedWithin("write-1", 15s));
  faults("write-1") = {};
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

TEST_F(FailingDisk, AHolderThatCanNotSaveAManifestIsNamed) {
  Workload workload(cluster);
  faults("backup-1").unopenable = "manifests/0.new";
  EXPECT_TRUE(IsNamedWithin("backup-1", 15s));
  faults("backup-1") = {};
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

TEST_F(FailingDisk, AWriteNodeThatCanReadNoneOfItsLogIsNamedAndKeepsNoCopy) {
  Put("k", "v");
  faults("write-1").unreadable = "log/";
  ASSERT_TRUE(IsNamedWithin("write-1", 15s));
  Workload workload(cluster);
  world.RunFor(5s);
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
    EXPECT_THAT(Names(cluster.PlacementOf(cluster.TagIn(shard)).members), testing::Not(testing::Contains("write-1")));
  }
  EXPECT_TRUE(Named("write-1"));
  faults("write-1") = {};
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

TEST_F(FailingDisk, ALogWithBadBlocksNamesNobody) {
  Put("k", "v");
  faults("write-1").unreadable = "log/";
  faults("write-1").unreadable_from = kDiskBlockBytes;
  EXPECT_FALSE(IsNamedWithin("write-1", 15s));
}

class UnreadableManifests : public FailingDisk {
 protected:
  void SetUp() override {
    FailingDisk::SetUp();
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) Put(cluster.TagIn(shard), "v");
    HandOver();
    host.CutPower();
    saved = host.drive().List("manifests").value();
    ASSERT_GT(saved.size(), 1U);
  }

  sim::Host& host = cluster.host("merge-1");
  std::vector<std::string> saved;
};

TEST_F(UnreadableManifests, StopAStartAndAreKeptIfTheDiskReadsNoneOfThem) {
  faults("merge-1").unreadable = "manifests/";
  std::ignore = cluster.Start("merge-1");
  EXPECT_FALSE(host.running());
  EXPECT_THAT(host.halt_reason(), testing::HasSubstr("start the node again once its disk works"));
  faults("merge-1") = {};
  Start("merge-1");
  EXPECT_EQ(world.counter("deep.saved_manifests_damaged"), 0U);
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
}

TEST_F(UnreadableManifests, AreReadAgainIfTheErrorsComeAndGo) {
  for (int start = 0; start < 30; ++start) {
    faults("merge-1").read_fails_one_in = 8;
    std::ignore = cluster.Start("merge-1");
    host.Kill();
  }
  EXPECT_EQ(world.counter("deep.saved_manifests_damaged"), 0U);
}

TEST_F(UnreadableManifests, AreDamageIfTheDiskReadsAnother) {
  faults("merge-1").unreadable = "manifests/" + saved.back();
  Start("merge-1");
  EXPECT_EQ(world.counter("deep.saved_manifests_damaged"), 1U);
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
}

class HungCall : public FailingDisk {
 protected:
  std::unique_ptr<DiskWatch::Call> Begin(const std::string& name, DiskWatch::Kind kind) {
    return std::make_unique<DiskWatch::Call>(cluster.host(name).disk_watch(), kind);
  }

  // Each begins before the last has ended.
  void MakeCalls(const std::string& name, DiskWatch::Kind kind, int count, Duration length) {
    std::unique_ptr<DiskWatch::Call> last;
    for (int i = 0; i < count; ++i, world.RunFor(length)) last = Begin(name, kind);
  }
};

TEST_F(HungCall, OneReadIsNamedAndAStreamOfShortOnesIsNot) {
  MakeCalls("write-1", DiskWatch::Kind::kRead, 8, 1500ms);
  EXPECT_EQ(world.counter("control.share_cut"), 0U);
  const auto hung = Begin("write-1", DiskWatch::Kind::kRead);
  MakeCalls("write-1", DiskWatch::Kind::kRead, 15, 300ms);
  EXPECT_TRUE(Named("write-1", "hung-disk"));
}

TEST_F(HungCall, OneSyncCostsAMergeNodeItsShardsAndSyncsOfTwelveSecondsDoNot) {
  MakeCalls("merge-1", DiskWatch::Kind::kOther, 3, 12s);
  EXPECT_EQ(world.counter("control.share_cut"), 0U);
  auto hung = Begin("merge-1", DiskWatch::Kind::kOther);
  world.RunFor(19s);
  EXPECT_TRUE(Named("merge-1", "hung-disk"));
  EXPECT_EQ(MergedBy("merge-1"), 0U);
  hung.reset();
  world.RunFor(60s);
  EXPECT_TRUE(Named("merge-1", ""));
}

TEST_F(HungCall, APausedProcessDoesNotBlameItsDisk) {
  auto call = Begin("merge-1", DiskWatch::Kind::kRead);
  cluster.host("merge-1").Pause(true);
  world.RunFor(20s);
  cluster.host("merge-1").Pause(false);
  world.RunFor(1s);
  call.reset();
  world.RunFor(5s);
  EXPECT_EQ(world.counter("control.ailment.hung-disk"), 0U);
}

}  // namespace
}  // namespace tercet::whole::failing_disk_test
