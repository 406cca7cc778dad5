#include "base/slot.h"
#include "whole/harness/busy_machine.h"
#include "whole/harness/script.h"

namespace tercet::whole::rolling_restart_test {
namespace {

using Leaving = Script;

// On a busy machine a client can take longer than any fixed time to hear of the new map.
TEST_F(Leaving, ANodeRedirectsForAsLongAsAClientKeepsAsking) {
  const std::string owner = cluster.OwnerOf("k");
  cluster.Stop(owner);
  ASSERT_TRUE(world.RunUntil([&] { return cluster.OwnerOf("k") != owner; }, 1s));
  for (int request = 0; request < 20; ++request) {
    world.RunFor(100ms);
    ASSERT_EQ(client.Run(Set("k", "v"), owner).error, "MOVED") << "request " << request;
  }
  EXPECT_TRUE(world.RunUntil([&] { return !cluster.host(owner).running(); }, 1s));
}

// redis-py fetches the map after each MOVED, and would ask the same backup until it gave up.
TEST_F(Leaving, ABackupAnswersForAsLongAsItsMapListsIt) {
  Put("k", "v");
  Client reader(cluster, check::Source::kBackup);
  const auto listed = [&] {
    const ClusterMap& map = cluster.node("backup-1")->map();
    return Contains(map.shards[ShardOf(SlotOf("k"), map.shards.size())].readers, NodeIdOf("backup-1"));
  };
  ASSERT_TRUE(world.RunUntil(listed, 5s));
  world.SlowHost(cluster.host("control-1"), {.delay = 100ms});
  cluster.Stop("backup-1");
  for (int reads = 0; reader.Run(Get("k"), "backup-1").found == Values{"v"}; world.RunFor(10ms))
    ASSERT_LT(++reads, 200);
  EXPECT_FALSE(listed());
  EXPECT_EQ(cluster.history().back().error, "MOVED");
}

// Of the manual's 5 s, a busy machine needs some to end the process.
TEST_F(Leaving, ANodeThatCannotHandOverGivesUpWithTimeToSpare) {
  const std::string owner = cluster.OwnerOf("k");
  cluster.host("control-1").Kill();
  cluster.Stop(owner);
  world.RunFor(3900ms);
  EXPECT_TRUE(cluster.host(owner).running());
  world.RunFor(200ms);
  EXPECT_FALSE(cluster.host(owner).running());
}

TEST_F(Leaving, ANodeThatCannotHandOverAnswersEveryWriteThatItTook) {
  const std::string owner = cluster.OwnerOf("k");
  cluster.host("control-1").Kill();
  cluster.Stop(owner);
  std::string error;
  for (int i = 0; error.empty() && i < 1'000'000; ++i) error = client.Run(Set("k", "v"), owner).error;
  EXPECT_EQ(error, "CLUSTERDOWN");
  EXPECT_TRUE(cluster.host(owner).running());
}

// A connection to the owner of "k" that has sent a pipeline, and notes whether the replies end with a PONG.
class PlainClient final : public StreamHandler {
 public:
  PlainClient(Cluster& cluster, const std::string& commands)
      : stream(cluster.world().AddHost("plain").Boot().network().Connect(cluster.AddressOf(cluster.OwnerOf("k")))) {
    stream->SetHandler(this);
    stream->Write(commands);
  }

  size_t OnInput(const Bytes& input) override {
    ended |= input.view().ends_with("+PONG\r\n");
    return input.size() - std::min<size_t>(input.size(), 8);
  }
  void OnClosed(const Error& /*why*/) override {}

  std::unique_ptr<Stream> stream;
  bool ended = false;
};

TEST_F(Leaving, ANodeWaitsForTheRestOfAPipelineThatTricklesIn) {
  const std::string owner = cluster.OwnerOf("k");
  PlainClient slow(cluster, "INCR k\r\nPI");
  world.RunFor(100ms);
  cluster.Stop(owner);
  world.RunFor(3s);
  slow.stream->Write("NG\r\n");
  EXPECT_TRUE(world.RunUntil([&] { return !cluster.host(owner).running(); }, 700ms));
  EXPECT_TRUE(slow.ended);
}

// Stops the owner of "k" on a slow disk. Returns how long it took to exit, and whether a client was answered that sent
// it a scan after `send_after`. The scan needs the new owner, and a slow link makes it outlast any sync.
std::pair<Duration, bool> StopWithALateScan(uint64_t seed, Duration send_after) {
  Cluster cluster(seed);
  sim::World& world = cluster.world();
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  const std::string owner = cluster.OwnerOf("k");
  PlainClient late(cluster, "");
  cluster.host(owner).drive().faults().delay = 5ms;
  const Instant began = world.Now();
  const auto exited = [&] { return !cluster.host(owner).running(); };
  cluster.Stop(owner);
  if (!world.RunUntil(exited, send_after)) {
    world.SlowLink(cluster.host(owner), cluster.host(cluster.OwnerOf("k")), {.delay = 10ms});
    late.stream->Write("PREFIX k\r\nPING\r\n");
    EXPECT_TRUE(world.RunUntil(exited, 400ms));
  }
  const Duration took = world.Now() - began;
  world.RunFor(10ms);
  return {took, late.ended};
}

// Both runs are the same until the scan, so the first shows when the second is in its last sync. With a few
// seeds the reply is still on its way when the node next looks for a moment to exit.
TEST(LeavingLate, ACommandThatComesWhileTheLogIsBeingClosedIsAnswered) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const Duration undisturbed = StopWithALateScan(seed, 5s).first;
    EXPECT_TRUE(StopWithALateScan(seed, undisturbed - 3ms).second) << "seed " << seed;
  }
}

class RollingRestart : public testing::TestWithParam<uint64_t> {};

TEST_P(RollingRestart, GivesOnlyRedirectsOnABusyMachine) {
  const Shape spares{.shards = 8, .writes = 3, .merges = 3, .backups = 4, .controllers = 3};
  Cluster cluster(GetParam(), GetParam() % 2 == 0 ? spares : Shape{.shards = 8});
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  Workload workload(cluster);
  const BusyMachine busy(cluster);
  for (const std::string& name : cluster.Nodes()) {
    cluster.Stop(name);
    ASSERT_TRUE(cluster.world().RunUntil([&] { return !cluster.host(name).running(); }, 10s));
    cluster.world().RunFor(cluster.world().random().Between(0ms, 300ms));
    ASSERT_TRUE(Succeeded(cluster.Start(name)));
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  // NOTSENT is no reply: the client could not connect to the node that was down.
  for (const check::Operation& operation : cluster.history()) {
    ASSERT_THAT(operation.error, testing::AnyOf("", "MOVED", "NOTSENT")) << check::FormatOperation(operation);
  }
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

INSTANTIATE_TEST_SUITE_P(Seed, RollingRestart, testing::Range<uint64_t>(1, 5), testing::PrintToStringParamName());

}  // namespace
}  // namespace tercet::whole::rolling_restart_test
