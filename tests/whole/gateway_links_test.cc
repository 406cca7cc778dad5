// What a gateway's links cost while they are idle, or while the map changes, and whom their pacing holds up.

#include "gateway/pacing.h"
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
  cluster.host(cluster.controllers().front()).Kill();
  ASSERT_TRUE(world.RunUntil([&] { return gateway.counter("gateway.chart_fetched") > fetched; }, 30s));
  EXPECT_LT(gateway.counter("gateway.slot_table_bytes") - bytes, whole / 10);
  UseEveryShard();
}

TEST(ClientPace, OnlyAClientThatSendsWhileItIsOwedRepliesWaitsForRounds) {
  const Instant now(1h);
  gateway::ClientPace pace;
  for (int i = 0; i < 100; ++i) pace.OnInput({.writes = 100}, now);
  EXPECT_TRUE(pace.pipelines(now));
  EXPECT_FALSE(pace.patient(now));
  pace.OnInput({.overlaps = true, .reads = 1}, now);
  EXPECT_TRUE(pace.patient(now));
  EXPECT_FALSE(pace.patient(now + 1s));
}

TEST(ClientPace, RoundsDoNotCapTheRateOfALoaderOrADeepReader) {
  const Instant now(1h);
  for (const gateway::ClientPace::Input input :
       {gateway::ClientPace::Input{.overlaps = true, .ample = true, .writes = 500}, {.overlaps = true, .reads = 50}}) {
    gateway::ClientPace pace;
    for (int i = 0; i < 100; ++i) pace.OnInput({.overlaps = true, .writes = 1}, now);
    ASSERT_TRUE(pace.patient(now));
    pace.OnInput(input, now);
    EXPECT_FALSE(pace.patient(now));
  }
}

}  // namespace
}  // namespace tercet::whole::gateway_links_test
