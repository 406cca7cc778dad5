// Open bugs of full disks. test_outages.py runs each.

#include "known/promised.h"
#include "whole/harness/script.h"

namespace tercet::whole::disks_test {
namespace {

class KnownDisk : public Script {
 protected:
  static Shape OneOfEach(uint32_t shards) {
    Shape shape{.shards = shards, .writes = 1, .merges = 1, .backups = 1};
    shape.settings.debt_limit_bytes = shape.settings.top_bytes = shape.settings.memtable_bytes = 256 * kMiB;
    return shape;
  }
  explicit KnownDisk(uint32_t shards = 1) : Script(OneOfEach(shards)) {}

  void Limit(const std::string& name, uint64_t bytes) { cluster.host(name).drive().faults().capacity_bytes = bytes; }
};

TEST_F(KnownDisk, KeysAreDeletedWhileAnotherProgramGoesOnFillingAHoldersDisk) {
  constexpr int kKeys = 2048;
  for (int i = 0; i < kKeys; ++i) Put(std::to_string(i), Noise(8 * kKiB));
  HandOver();
  const auto fill_for_10s = [this] {
    for (int i = 0; i < 10'000; ++i, world.RunFor(1ms)) Limit("merge-1", cluster.host("merge-1").drive().used_bytes());
  };
  fill_for_10s();
  cluster.host("merge-1").Pause(true);
  for (int i = 0; i < kKeys; ++i) {
    if (i % 8 == 0) continue;
    ASSERT_EQ(client.Insist(Del({std::to_string(i)})).error, "");
  }
  cluster.host("merge-1").Pause(false);
  if (Triggered()) fill_for_10s();
  world.RunFor(1min);
  Promised(cluster.Status().value().at("deep_bytes") < 8 * kMiB, "the deleted keys still take their room");
}

TEST_F(KnownDisk, AKeyExpiresWhileTheOnlyWriteNodeHasNoByteFree) {
  ASSERT_EQ(client.Insist(Expiring(Set("k", "v"), 20s)).error, "");
  if (Triggered()) Limit("write-1", 0);
  world.RunFor(30s);
  const std::string error = client.Insist(Get("k"), 10s).error;
  Promised(error.empty(), "a read gets " + error);
}

class KnownTinyDisk : public KnownDisk {
 protected:
  KnownTinyDisk() : KnownDisk(256) {
    for (const std::string& name : cluster.Nodes()) Limit(name, Triggered() ? 4 * kMiB : 32 * kMiB);
  }
};

TEST_F(KnownTinyDisk, ManyShardsStartOnTinyDisksWithNoByteFree) {
  for (ShardId shard = 0; shard < 256; ++shard) Put(cluster.TagIn(shard), "v");
  for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
  const auto fill = [this] {
    for (const std::string& name : cluster.Nodes()) Limit(name, cluster.host(name).drive().used_bytes());
  };
  fill();
  for (const std::string& name : cluster.Nodes()) Start(name);
  for (int i = 0; i < 1000; ++i, world.RunFor(10ms)) fill();
  std::string error;
  for (ShardId shard = 0; shard < 256 && error.empty(); ++shard)
    error = client.Insist(Get(cluster.TagIn(shard)), 10s).error;
  Promised(error.empty(), "a read gets " + error);
}

}  // namespace
}  // namespace tercet::whole::disks_test
