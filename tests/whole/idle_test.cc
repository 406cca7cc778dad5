#include "whole/harness/script.h"

namespace tercet::whole::idle_test {
namespace {

class IdleShard : public Script {
 protected:
  static Shape Roomy() {
    Shape shape{.shards = 1, .writes = 1, .merges = 1, .backups = 1};
    shape.settings.memtable_bytes = shape.settings.top_bytes = 16 * kMiB;
    shape.settings.debt_limit_bytes = 64 * kMiB;
    return shape;
  }
  IdleShard() : Script(Roomy()) {}

  // One meter in 17 is far ahead of the others, so the run's ceiling lists it.
  void WriteRunOfMeters() {
    client.Call("write-1", {"MULTI"});
    for (uint64_t meter = 0; meter < 17'000; ++meter) {
      const uint64_t version = ++last_version_ + (meter % 17 == 0 ? uint64_t{1} << 62 : 0);
      const std::string key = std::to_string(last_version_) + "{t}";
      ASSERT_EQ(client.Call("write-1", {"SET", key, "v", "IFNEWER", std::to_string(version)}).text, "QUEUED");
    }
    client.Call("write-1", {"EXEC"});
    world.RunFor(2s);
  }

 private:
  uint64_t last_version_ = 0;
};

TEST_F(IdleShard, WithALongManifestLogsNothing) {
  cluster.host("merge-1").StallPool(Pool::kMerge, true);
  for (int run = 0; run < 9; ++run) WriteRunOfMeters();
  world.RunFor(3s);
  sim::Drive& drive = cluster.host("merge-1").drive();
  ASSERT_GT(drive.Save().files.at("manifests/0").size(), 128 * kKiB);

  const uint64_t syncs = world.counter("log.syncs");
  world.RunFor(5s);
  EXPECT_EQ(world.counter("log.syncs"), syncs);
}

}  // namespace
}  // namespace tercet::whole::idle_test
