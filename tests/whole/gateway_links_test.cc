// What a gateway's links cost while they are idle, or while the map changes, and whom their pacing holds up.

#include "base/codec.h"
#include "base/hash.h"
#include "gateway/pacing.h"
#include "gateway/routing_table.h"
#include "resp/connection/link_replies.h"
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

// A node's end of a link, with three writes that can wait.
class HeldReplies : public GatewayScript, Stream {
 protected:
  using Place = resp::link::LinkReplies::Place;

  Place Begin(uint8_t flags) { return replies_.OnRequest({.flags = flags}); }
  void BeginRound() { replies_.BeginRound(kFarBeat); }
  // Returns how many replies have left after `time`.
  size_t Answer(Place place, Duration time = 1us) {
    replies_.Add({.kind = resp::link::Kind::kReply}, nullptr, "", place);
    world.RunFor(time);
    return written_ / sizeof(resp::link::Header);
  }

 private:
  void SetHandler(StreamHandler* /*handler*/) override {}
  void Write(std::string_view bytes) override { written_ += bytes.size(); }
  void WriteShared(Bytes bytes) override { written_ += bytes.size(); }
  size_t queued_bytes() const override { return 0; }
  size_t undelivered_bytes() const override { return 0; }
  size_t bytes_in_window() const override { return 0; }
  void PauseInput(bool /*paused*/) override {}
  void Expect(size_t /*bytes*/) override {}
  Address remote() const override { return {}; }
  Address local() const override { return {}; }

  size_t written_ = 0;
  size_t charged_ = 0;
  resp::Charge charge_;
  resp::link::LinkReplies replies_{gateway.runtime(), *this, charge_, charged_};

 protected:
  const Place first = Begin(resp::link::kWrites | resp::link::kCanWait);
  const Place second = Begin(resp::link::kWrites | resp::link::kCanWait);
  const Place third = Begin(resp::link::kWrites | resp::link::kCanWait);
};

TEST_F(HeldReplies, LeaveTogetherOnceTheyHaveNoGap) {
  EXPECT_EQ(Answer(third, 500us), 0U);
  EXPECT_EQ(Answer(first, 500us), 0U);
  EXPECT_EQ(Answer(second, 500us), 3U);
}

TEST_F(HeldReplies, DoNotWaitLongForAGap) { EXPECT_EQ(Answer(third, 2500us), 1U); }

TEST_F(HeldReplies, NeverHoldUpAClientThatWaits) {
  EXPECT_EQ(Answer(third, 500us), 0U);
  EXPECT_EQ(Answer(Begin(resp::link::kWrites), 500us), 2U);
}

// Two more writes follow, which keep the far beat.
class HeldFarReplies : public HeldReplies {
 protected:
  static constexpr uint8_t kFarWrite = resp::link::kWrites | resp::link::kCanWait | resp::link::kUnhurried;

  const Place far = Begin(kFarWrite);
  const Place later = Begin(kFarWrite);
};

TEST_F(HeldFarReplies, WaitForTheirRoundAndTakeReadsAlong) {
  EXPECT_EQ(Answer(far, 1ms), 0U);
  EXPECT_EQ(Answer(Begin(resp::link::kCanWait), 4ms), 0U);
  EXPECT_EQ(Answer(later, 1500us), 3U);
}

// A lone write brings a flush forward, which may take only the start of a round.
TEST_F(HeldFarReplies, LeaveInOnePacketOnceTheirRoundIsAnswered) {
  Answer(first);
  Answer(second);
  Answer(third, 500us);
  BeginRound();
  const Place next = Begin(kFarWrite);
  EXPECT_EQ(Answer(far, 4ms), 3U);
  EXPECT_EQ(Answer(later, 500us), 5U);
  EXPECT_EQ(Answer(next, 500us), 6U);
}

TEST_F(HeldFarReplies, DoNotWaitLongerThanABeat) { EXPECT_EQ(Answer(far, kFarBeat + 500us), 1U); }

TEST_F(HeldFarReplies, AReadThatMissesThemGoesWithTheNextRounds) {
  const Place read = Begin(resp::link::kCanWait);
  Answer(far);
  EXPECT_EQ(Answer(later, 500us), 2U);
  EXPECT_EQ(Answer(read, 4ms), 2U);
  BeginRound();
  EXPECT_EQ(Answer(Begin(kFarWrite), 500us), 4U);
  BeginRound();
  EXPECT_EQ(Answer(Begin(resp::link::kCanWait), 500us), 5U);
}

TEST_F(HeldFarReplies, DoNotHoldUpOtherWrites) {
  EXPECT_EQ(Answer(far, 1ms), 0U);
  EXPECT_EQ(Answer(third, 500us), 2U);
}

// A new node has taken the only shard, and the gateway knows that.
class SlotTableSteps : public testing::Test {
 protected:
  static constexpr NodeId kOld{1};
  static constexpr NodeId kNew{2};

  SlotTableSteps() {
    later.nodes.push_back({.id = kNew, .up = true});
    later.shards[0] = {.epoch = {.number = 2}, .owner = kNew};
    routing.Learn(later, Hash(Encode(later)), kNew, start);
  }

  const Instant start{1h};
  const resp::SlotTable earlier{.nodes = {{.id = kOld, .up = true}},
                                .shards = {{.epoch = {.number = 1}, .owner = kOld}}};
  resp::SlotTable later = earlier;
  gateway::RoutingTable routing;
};

TEST_F(SlotTableSteps, ANodeThatIsBehindDoesNotMakeTheGatewayForgetAnOwner) {
  routing.Learn(resp::SlotTableStep{.shard_count = 1, .nodes = earlier.nodes}, Hash(Encode(earlier)), kOld, start);
  EXPECT_NE(routing.Find(kNew), nullptr);
}

// Nodes are asked in turn. If whole tables and steps alternated, the owner might be asked only for steps.
TEST_F(SlotTableSteps, AfterTheMapWentBackWholeTablesComeUntilItsOwnerHasSaidSo) {
  resp::SlotTable restored = later;
  restored.shards = earlier.shards;
  const uint64_t digest = Hash(Encode(restored));
  routing.Learn(resp::SlotTableStep{.shard_count = 1, .changes = {{0, restored.shards[0]}}}, digest, kNew, start);
  ASSERT_EQ(routing.NodesKnown(start + 4s), std::nullopt);
  routing.Learn(restored, digest, kOld, start + 4s);
  ASSERT_EQ(routing.NodesKnown(start + 5s), std::nullopt);
  routing.Learn(restored, digest, kNew, start + 5s);
  EXPECT_EQ(routing.slot_table().shards[0].owner, kOld);
  EXPECT_NE(routing.NodesKnown(start + 6s), std::nullopt);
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

TEST(ClientPace, OneBatchAfterAPauseCostsOnlyOneRound) {
  const Instant now(1h);
  gateway::ClientPace pace;
  pace.OnInput({.overlaps = true, .reads = 50}, now);
  EXPECT_TRUE(pace.patient(now + kFlushBeat));
  pace.OnInput({.overlaps = true, .reads = 50}, now + 30ms);
  EXPECT_FALSE(pace.patient(now + 60ms));
}

TEST(ClientPace, AClientThatHasWrittenLatelyDoesNotOnlyRead) {
  const Instant now(1h);
  gateway::ClientPace pace;
  pace.OnInput({.overlaps = true, .reads = 3}, now);
  EXPECT_TRUE(pace.only_reads(now));
  pace.OnInput({.overlaps = true, .reads = 3, .writes = 1}, now);
  EXPECT_FALSE(pace.only_reads(now + 100ms));
}

}  // namespace
}  // namespace tercet::whole::gateway_links_test
