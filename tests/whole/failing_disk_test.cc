// Disks that pass the probe, and yet fail real work.

#include "whole/harness/script.h"

namespace tercet::whole {
namespace {

class FailingDisk : public Script {
 protected:
  FailingDisk() : Script({.shards = 4, .writes = 2, .merges = 2, .backups = 2}) {}

  bool Named(const std::string& name) {
    const nlohmann::json status = cluster.Status().value();
    return std::ranges::any_of(status.at("nodes"), [&](const nlohmann::json& node) {
      return node.at("name") == name && node.at("ailment") == "failing-disk";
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

}  // namespace
}  // namespace tercet::whole
