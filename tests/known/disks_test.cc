// Open bugs of full and damaged disks. test_outages.py runs each.

#include "known/promised.h"
#include "whole/harness/salvage_script.h"

namespace tercet::whole {
namespace {

constexpr size_t kValueBytes = 8 * kKiB;

Shape OneOfEach(uint32_t shards, Duration hand_off_after = 1s, uint64_t top_bytes = 256 * kMiB) {
  Shape shape{.shards = shards, .writes = 1, .merges = 1, .backups = 1};
  shape.settings.debt_limit_bytes = 256 * kMiB;
  shape.settings.top_bytes = shape.settings.memtable_bytes = top_bytes;
  shape.settings.hand_off_after = hand_off_after;
  return shape;
}

class KnownDisk : public SalvageScript {
 protected:
  explicit KnownDisk(const Shape& shape = OneOfEach(1)) : SalvageScript(shape) {}

  sim::Drive& drive(const std::string& name) { return cluster.host(name).drive(); }
  void Limit(const std::string& name, uint64_t bytes) { drive(name).faults().capacity_bytes = bytes; }
  bool Full(const std::string& name) { return cluster.node(name)->Report().load.disk_full; }
  void Store(const std::string& stem, size_t bytes) {
    for (size_t i = 0; i < bytes / kValueBytes; ++i) Put(stem + std::to_string(i), Noise(kValueBytes));
  }
  void DeleteSevenInEight(const std::string& stem, size_t bytes) {
    for (size_t i = 0; i < bytes / kValueBytes; ++i) {
      if (i % 8 == 0) continue;
      ASSERT_EQ(client.Insist(Del({stem + std::to_string(i)})).error, "");
    }
  }
  void PromisedToBeFreed(const std::string& name) {
    world.RunFor(2min);
    Promised(!Full(name), name + " is still full, with KiB in use: " + std::to_string(drive(name).used_bytes() / kKiB));
  }
  std::vector<std::string> Files(const std::string& name, const std::string& folder, const std::string& suffix) {
    std::vector<std::string> paths = drive(name).Files();
    std::erase_if(paths, [&](const std::string& path) { return !path.starts_with(folder) || !path.ends_with(suffix); });
    return paths;
  }
  void CutPowerAndStartWithNoByteFree() {
    CutPowerOf(cluster.Nodes());
    for (const std::string& name : cluster.Nodes()) {
      Limit(name, drive(name).used_bytes());
      const Result<> started = cluster.Start(name);
      Promised(started.has_value(), name + " does not start");
    }
    // Another program takes whatever comes free.
    for (int i = 0; i < 1000; ++i, world.RunFor(10ms)) {
      for (const std::string& name : cluster.Nodes()) Limit(name, drive(name).used_bytes());
    }
  }
};

TEST_F(KnownDisk, AKeyExpiresWhileTheOnlyWriteNodeHasNoByteFree) {
  ASSERT_EQ(client.Insist(Expiring(Set("k", "v"), 20s)).error, "");
  if (Triggered()) Limit("write-1", 0);
  world.RunFor(30s);
  const std::string error = client.Insist(Get("k"), 10s).error;
  Promised(error.empty(), "a read gets " + error);
}

TEST_F(KnownDisk, PowerFailsAgainAndAgainWithNoByteFree) {
  Put("k", "v");
  HandOver();
  for (int cuts = Triggered() ? 20 : 2; cuts > 0; --cuts) CutPowerAndStartWithNoByteFree();
  Promised(Read("k") == Values{"v"}, "reads are refused");
}

TEST_F(KnownDisk, ABackupRestartsWhileItCopiesAndAgainAsItEnds) {
  Store("k", 4 * kMiB);
  HandOver();
  cluster.shape().settings.copy_bytes_per_second = kMiB;
  const std::string backup = cluster.Add(Role::kBackup);
  ASSERT_TRUE(world.RunUntil([&] { return !Files(backup, "deep/", ".part").empty(); }, 30s));
  world.RunFor(1s);
  cluster.shape().settings.copy_bytes_per_second = kGiB;
  Start(backup);
  const size_t files = Files("merge-1", "deep/", ".data").size();
  ASSERT_TRUE(world.RunUntil([&] { return Files(backup, "deep/", ".data").size() == files; }, 30s));
  if (Triggered()) Start(backup);
  world.RunFor(2min);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  Promised(Files(backup, "deep/", ".part").empty(), "a .part file stays beside the finished copy");
}

}  // namespace
}  // namespace tercet::whole
