// What a gateway's links cost while they are idle, or while the map changes, and whom their pacing holds up.

#include "whole/harness/gateway_script.h"

namespace tercet::whole::gateway_links_test {
namespace {

class GatewayLinks : public GatewayScript {
 protected:
  GatewayLinks() : GatewayScript({.shards = 64, .writes = 4}) {}

  void UseEveryShard() {
    for (ShardId shard = 0; shard < 64; ++shard) ASSERT_EQ(app.Call({"SET", cluster.TagIn(shard), "v"}), "OK");
  }
};

TEST_F(GatewayLinks, ThoseThatAreIdleRestAndStayOpen) {
  UseEveryShard();
  world.RunFor(10s);
  const size_t links = gateway.thread().health().links;
  const uint64_t opened = gateway.counter("gateway.link_opened");
  const uint64_t hails = world.counter("resp.link.hails");
  world.RunFor(80s);
  // One more asks for the slot table each second.
  EXPECT_LE(world.counter("resp.link.hails") - hails, 80 + links * 10);
  UseEveryShard();
  EXPECT_EQ(gateway.counter("gateway.link_opened"), opened);
}

TEST_F(GatewayLinks, AGatewayWhoseLinksRestSoonNoticesThatItIsCutOff) {
  UseEveryShard();
  world.RunFor(20s);
  for (const std::string& node : cluster.Nodes()) world.Partition(gateway.host(), cluster.host(node));
  EXPECT_TRUE(world.RunUntil([this] { return !gateway.thread().health().trouble.empty(); }, 3s));
}

TEST_F(GatewayLinks, AChangeOfTheMapComesAsAStep) {
  ASSERT_EQ(app.Call({"GET", "k"}), "(nil)");
  const uint64_t whole = gateway.counter("gateway.slot_table_bytes") / gateway.counter("gateway.chart_fetched");
  UseEveryShard();
  world.RunFor(10s);
  const uint64_t fetched = gateway.counter("gateway.chart_fetched");
  const uint64_t bytes = gateway.counter("gateway.slot_table_bytes");
  cluster.host(cluster.OwnerOf("k")).Kill();
  UseEveryShard();
  ASSERT_GT(gateway.counter("gateway.chart_fetched"), fetched);
  EXPECT_LT(gateway.counter("gateway.slot_table_bytes") - bytes,
            (gateway.counter("gateway.chart_fetched") - fetched) * whole * 3 / 4);
}

TEST_F(GatewayLinks, OnlyAReaderThatDoesNotWaitForEachReplyWaitsForRounds) {
  UseEveryShard();
  const auto time_reads = [this] {
    const Instant began = world.Now();
    for (int i = 0; i < 100; ++i) EXPECT_EQ(app.Call({"GET", cluster.TagIn(0)}), "v");
    return (world.Now() - began) / 100;
  };
  const Duration alone = time_reads();
  world.ForceChaos("gateway.stream", true);
  EXPECT_LT(time_reads(), alone + 100us);

  for (int i = 0; i < 10; ++i, world.RunFor(50us)) app.Send({"GET", cluster.TagIn(0)});
  for (int i = 0; i < 10; ++i) ASSERT_EQ(app.Next(), "v");
  const Duration in_rounds = time_reads();
  EXPECT_GT(in_rounds, alone + 500us);
  EXPECT_LT(in_rounds, alone + 2 * kFlushBeat);

  world.RunFor(1s);
  EXPECT_LT(time_reads(), alone + 100us);
}

}  // namespace
}  // namespace tercet::whole::gateway_links_test
