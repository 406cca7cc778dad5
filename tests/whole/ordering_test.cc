#include "whole/harness/script.h"

namespace tercet::whole {
namespace {

class UnheardRefusal : public Script {
 protected:
  UnheardRefusal() : Script({.shards = 1, .writes = 2, .merges = 1, .backups = 1}) {}
};

// The owner stalls, and then finds in one turn of its loop that a lookup has failed and that the connection has sent
// another write to the slot. A woken process takes its backlog in one turn only some of the time, hence the rounds.
TEST_F(UnheardRefusal, NoWriteIsAcceptedBehindItInTheSameTurn) {
  Put("{t}cold", "1");
  HandOver();
  const std::string owner = cluster.OwnerOf("{t}");
  cluster.host("control-1").Kill();
  for (const char* holder : {"merge-1", "backup-1"}) cluster.host(holder).Pause(true);

  for (int round = 0; round < 16; ++round) {
    Client pipeline(cluster);
    const auto first = Begin(pipeline, Add("{t}cold", 1), owner);
    world.RunFor(cluster.shape().settings.request_timeout - 100ms);
    ASSERT_FALSE(*first);
    cluster.host(owner).Pause(true);
    world.RunFor(500ms);
    const auto second = Begin(pipeline, Set("{t}other", "v"), owner);
    world.RunFor(10ms);
    cluster.host(owner).Pause(false);
    ASSERT_TRUE(world.RunUntil([&] { return *first && *second; }, 5s));
    EXPECT_EQ((*first)->error, "CLUSTERDOWN");
    EXPECT_EQ((*second)->error, "CLUSTERDOWN") << "round " << round;
  }
  EXPECT_EQ(client.Run(Set("{t}other", "v"), owner).error, "");
}

class UncertainWrite : public Script, public testing::WithParamInterface<bool> {
 protected:
  UncertainWrite() : Script({.shards = 1, .writes = 1, .merges = 1, .backups = 1}) {}
};

// The other member confirms reads all along, as that needs no sync.
TEST_P(UncertainWrite, AReadBehindItDoesNotPassIt) {
  Put("k", "old");
  const std::string owner = cluster.OwnerOf("k");
  cluster.host("control-1").Kill();
  cluster.host("backup-1").StallPool(Pool::kLog, true);
  const auto write = Begin(client, Set("k", "new"), owner);
  const auto read = Begin(client, GetParam() ? Prefix("k") : Get("k"), owner);
  ASSERT_TRUE(world.RunUntil([&] { return write->has_value(); }, 5s));
  ASSERT_EQ((*write)->error, "UNCERTAIN");
  world.RunFor(200ms);
  cluster.host("backup-1").StallPool(Pool::kLog, false);
  ASSERT_TRUE(world.RunUntil([&] { return read->has_value(); }, 5s));
  EXPECT_EQ((*read)->found, Values{"new"});
}

INSTANTIATE_TEST_SUITE_P(GetAndScan, UncertainWrite, testing::Bool());

}  // namespace
}  // namespace tercet::whole
