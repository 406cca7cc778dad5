#include "whole/harness/script.h"

namespace tercet::whole::status_test {
namespace {

class Growth : public Script {
 protected:
  Growth() : Script({.shards = 16, .writes = 2, .merges = 2, .backups = 2}) {}
};

// A holder that is busy with one shard's newest files has not thereby lost those of another.
TEST_F(Growth, ANewBackupMakesNoOtherHolderLookIncomplete) {
  for (ShardId shard = 0; shard < 16; ++shard) Put(cluster.TagIn(shard), Noise(4 * kKiB));
  HandOver();
  for (const std::string& name : cluster.Nodes(Role::kBackup)) cluster.host(name).drive().faults().delay = 50ms;
  std::string added;
  for (ShardId step = 0; step < 1000; ++step) {
    if (step == 500) added = cluster.Add(Role::kBackup);
    Put(cluster.TagIn(step % 16), Noise(8 * kKiB));
    const nlohmann::json status = cluster.Status().value();
    ASSERT_EQ(status["shards"]["single_copy"], 0) << step;
    for (const auto& node : status["nodes"]) {
      if (node["role"] == "write" || node["name"] == added) continue;
      ASSERT_EQ(node["state"], "up") << node["name"] << step;
    }
  }
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
}

}  // namespace
}  // namespace tercet::whole::status_test
