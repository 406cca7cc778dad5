// A stream that a gateway spreads over many far owners keeps a longer beat, and nothing else does.

#include <algorithm>

#include "whole/harness/gateway_script.h"

namespace tercet::whole::far_beat_test {
namespace {

constexpr Duration kRoundTrip = 4ms;

class FarBeat : public GatewayScript {
 protected:
  static Shape WithOwners(uint32_t count) {
    Shape shape{.shards = 32, .writes = count, .merges = 1, .backups = 2};
    shape.settings.memtable_bytes = shape.settings.top_bytes = shape.settings.log_segment_bytes = 16 * kMiB;
    return shape;
  }
  explicit FarBeat(uint32_t owners = 8) : GatewayScript(WithOwners(owners)) {}

  void PutHostsApart() {
    for (const std::string& name : cluster.Nodes()) {
      world.SlowLink(gateway.host(), cluster.host(name), {.delay = kRoundTrip / 2});
      for (const std::string& other : cluster.Nodes()) {
        if (other < name) world.SlowLink(cluster.host(other), cluster.host(name), {.delay = kRoundTrip / 2});
      }
    }
  }

  void SendWrites(int count) {
    for (int i = 0; i < count; ++i) app.Send({"SET", std::to_string(sent++ % 1000), "v"});
  }
  // Writes 40,000 keys a second, and runs `each` every half millisecond.
  void Stream(Duration length, const std::function<void()>& each = {}) {
    for (const Instant end = world.Now() + length; world.Now() < end; world.RunFor(500us)) {
      SendWrites(kWritesInStep);
      if (each) each();
    }
  }
  // Links are measured once a second.
  void WarmUp() { Stream(1500ms); }

  static constexpr int kWritesInStep = 20;
  uint64_t sent = 0;
};

TEST_F(FarBeat, HalvesAStreamsFlushes) {
  PutHostsApart();
  WarmUp();
  const uint64_t flushes = world.counter("write.flushes");
  uint64_t most_unanswered = 0;
  Stream(400ms, [&] { most_unanswered = std::max(most_unanswered, sent - app.replies_waiting()); });
  const uint64_t beats = 8 * (400ms / kFarBeat);
  EXPECT_LE(world.counter("write.flushes") - flushes, beats + beats / 10);
  EXPECT_LT(most_unanswered / kWritesInStep * 500us, 2 * kRoundTrip + 2 * kFarBeat + kFlushBeat);
}

TEST_F(FarBeat, DoesNotHoldUpAClientThatWaitsForEachReply) {
  PutHostsApart();
  WarmUp();
  PlainClient lone(cluster, gateway);
  std::vector<Duration> took;
  std::optional<Instant> asked;
  Stream(1s, [&] {
    if (asked && lone.replies_waiting() > 0) {
      EXPECT_EQ(lone.Next(), "OK");
      took.push_back(world.Now() - *std::exchange(asked, std::nullopt));
    }
    if (asked || !world.random().OneIn(8)) return;
    lone.Send({"SET", "lone" + std::to_string(took.size()), "v"});
    asked = world.Now();
  });
  EXPECT_GT(world.counter("write.far_beats"), 0U);
  std::ranges::sort(took);
  EXPECT_LT(took.at(took.size() * 9 / 10), 2 * kRoundTrip + kFarBeat);
}

TEST_F(FarBeat, IsNotForAClientThatWaitsForEachBatch) {
  PutHostsApart();
  for (const Instant end = world.Now() + 1500ms; world.Now() < end;) {
    SendWrites(500);
    ASSERT_TRUE(world.RunUntil([&] { return app.replies_waiting() == sent; }, 5s));
  }
  EXPECT_EQ(world.counter("write.far_beats"), 0U);
}

TEST_F(FarBeat, IsNotForNearOwners) {
  WarmUp();
  EXPECT_EQ(world.counter("write.far_beats"), 0U);
}

class FarBeatOfFew : public FarBeat {
 protected:
  FarBeatOfFew() : FarBeat(3) {}
};

TEST_F(FarBeatOfFew, IsNotKept) {
  PutHostsApart();
  WarmUp();
  EXPECT_EQ(world.counter("write.far_beats"), 0U);
}

}  // namespace
}  // namespace tercet::whole::far_beat_test
