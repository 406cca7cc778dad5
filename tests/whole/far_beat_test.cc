// A stream that a gateway spreads over many far owners keeps a longer beat, and nothing else does.

#include <algorithm>
#include <deque>
#include <set>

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
  // 4,000 keys a second.
  void ThinStream(Duration length) {
    for (const Instant end = world.Now() + length; world.Now() < end; world.RunFor(500us)) SendWrites(2);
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

TEST_F(FarBeat, NoRoundWaitsForAnOwnersBeatWhateverItsClock) {
  PutHostsApart();
  Duration error{};
  for (const std::string& name : cluster.Nodes()) cluster.host(name).SetWallClockError(error += 1ms);
  WarmUp();
  std::vector<Duration> waits;
  Stream(400ms, [&] { waits.emplace_back((sent - app.replies_waiting()) / kWritesInStep * 500us); });
  std::ranges::sort(waits);
  // Half a beat for its round, two round trips, and under a beat for the sync and all else.
  EXPECT_LT(waits[waits.size() / 2], kFarBeat / 2 + 2 * kRoundTrip + kFarBeat);
}

class LongFarBeat : public FarBeat {
 protected:
  // Their loops wait for a core far longer than they run.
  void Starve(size_t owners) {
    std::set<std::string> names;
    for (ShardId shard = 0; names.size() < owners; ++shard) names.insert(cluster.OwnerOf(cluster.TagIn(shard)));
    for (const std::string& name : names) cluster.host(name).ChargeForCpu({.per_event = 5us, .core_percent = 3});
  }
  uint64_t TicksAtIt(Duration length) {
    const uint64_t ticks = gateway.counter("gateway.ticks_at_long_beat");
    Stream(length);
    return gateway.counter("gateway.ticks_at_long_beat") - ticks;
  }
};

TEST_F(LongFarBeat, IsKeptOnlyOnceAThirdOfTheOwnersAskForIt) {
  PutHostsApart();
  Starve(2);
  EXPECT_EQ(TicksAtIt(6s), 0U);
  EXPECT_GT(world.counter("write.seconds_of_dear_packets"), 0U);
  Starve(3);
  Stream(5500ms);
  EXPECT_GE(TicksAtIt(500ms), 9U);
}

TEST_F(LongFarBeat, IsFollowedByAGatewayThatIsNearItsOwners) {
  PutHostsApart();
  Starve(8);
  GatewayHost near(cluster);
  PlainClient near_app(cluster, near);
  Stream(7s, [&] {
    for (int i = 0; i < kWritesInStep / 2; ++i) near_app.Send({"SET", "near" + std::to_string(sent++ % 1000), "v"});
  });
  EXPECT_GT(near.counter("gateway.ticks_at_long_beat"), 9U);
}

TEST_F(LongFarBeat, IsNotAskedForWhereAllGatewaysAreNear) {
  Starve(8);
  EXPECT_EQ(TicksAtIt(7s), 0U);
  EXPECT_GT(world.counter("write.seconds_of_dear_packets"), 0U);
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

// It never has more than about a hundred writes under way.
TEST_F(FarBeat, IsKeptByAThinStream) {
  PutHostsApart();
  ThinStream(3s);
  const uint64_t flushes = world.counter("write.flushes");
  const uint64_t far_beats = world.counter("write.far_beats");
  ThinStream(400ms);
  EXPECT_GT(world.counter("write.far_beats") - far_beats, (world.counter("write.flushes") - flushes) * 9 / 10);
  const uint64_t beats = 8 * (400ms / kFarBeat);
  EXPECT_LE(world.counter("write.flushes") - flushes, beats + beats / 10);
}

TEST_F(FarBeat, IsNotForLessThanAWriteForEachOwnerAndBeat) {
  PutHostsApart();
  for (const Instant end = world.Now() + 8s; world.Now() < end; world.RunFor(1500us)) SendWrites(1);
  EXPECT_EQ(world.counter("write.far_beats"), 0U);
}

TEST_F(FarBeat, IsSeldomTriedOnCallersThatShareAConnectionAndWait) {
  PutHostsApart();
  const auto call = [this](Duration length) {
    for (const Instant end = world.Now() + length; world.Now() < end; world.RunFor(250us))
      SendWrites(static_cast<int>(app.replies_waiting() + 64 - sent));
  };
  call(6s);
  const uint64_t flushes = world.counter("write.flushes");
  const uint64_t far_beats = world.counter("write.far_beats");
  call(6s);
  EXPECT_LT(world.counter("write.far_beats") - far_beats, (world.counter("write.flushes") - flushes) / 10);
}

class ReaderBesideAFarStream : public FarBeat {
 protected:
  // It sends a GET whenever it has had its last reply for `pause`, or else for 30 and 90 ms in turn. Returns the share
  // of those that were unhurried.
  double ShareUnhurried(Duration length, std::optional<Duration> pause = std::nullopt) {
    const uint64_t unhurried = world.counter("read.unhurried");
    const uint64_t before = asked;
    Stream(length, [&] {
      if (reader.replies_waiting() < asked) owed_at = world.Now();
      if (world.Now() - owed_at > pause.value_or(asked % 2 == 0 ? 30ms : 90ms)) Ask();
    });
    return static_cast<double>(world.counter("read.unhurried") - unhurried) / static_cast<double>(asked - before);
  }
  void SendWithoutWaiting() {
    Stream(2ms, [this] { Ask(); });
  }
  void Ask() {
    reader.Send({"GET", std::to_string(asked++)});
    owed_at = world.Now();
  }

  PlainClient reader{cluster, gateway};
  uint64_t asked = 0;
  Instant owed_at;
};

TEST_F(ReaderBesideAFarStream, StaysInTheRoundsHoweverThinOnceItHasSentWithoutWaiting) {
  PutHostsApart();
  WarmUp();
  SendWithoutWaiting();
  ShareUnhurried(1200ms);
  EXPECT_GT(ShareUnhurried(1s), 0.9);
}

TEST_F(ReaderBesideAFarStream, IsServedAtOnceIfItHasAlwaysWaited) {
  PutHostsApart();
  WarmUp();
  EXPECT_EQ(ShareUnhurried(500ms), 0);
}

TEST_F(ReaderBesideAFarStream, IsServedAtOnceAgainWhenItsRepliesSetItsPace) {
  PutHostsApart();
  WarmUp();
  SendWithoutWaiting();
  ShareUnhurried(1200ms, 0ms);
  EXPECT_EQ(ShareUnhurried(300ms, 0ms), 0);
}

// The reader is one of eight connections that were opened together.
class PoolBesideAFarStream : public ReaderBesideAFarStream {
 protected:
  PoolBesideAFarStream() {
    for (int i = 1; i < 8; ++i) others.emplace_back(cluster, gateway);
    PutHostsApart();
    WarmUp();
  }

  std::deque<PlainClient> others;
};

TEST_F(PoolBesideAFarStream, ItsThinReadersWaitForRoundsWhileItLasts) {
  EXPECT_GT(ShareUnhurried(1s), 0.8);
  others.clear();
  ShareUnhurried(1200ms);
  EXPECT_EQ(ShareUnhurried(500ms), 0);
}

TEST_F(PoolBesideAFarStream, AConnectionThatHasWrittenIsServedAtOnce) {
  ASSERT_EQ(reader.Call({"SET", "k", "v"}), "OK");
  EXPECT_EQ(ShareUnhurried(2s), 0);
}

TEST_F(PoolBesideAFarStream, ALoopIsServedAtOnceWhetherItSleepsOrNot) {
  for (const Duration pause : {0ms, 20ms}) {
    ShareUnhurried(1200ms, pause);
    EXPECT_EQ(ShareUnhurried(300ms, pause), 0);
  }
}

TEST_F(PoolBesideAFarStream, AnOperatorWhoConnectsLaterIsServedAtOnce) {
  PlainClient later(cluster, gateway);
  for (int i = 0; i < 10; ++i) {
    later.Send({"GET", "k"});
    Stream(i % 2 == 0 ? 30ms : 90ms);
  }
  EXPECT_EQ(later.replies_waiting(), 10U);
  EXPECT_EQ(world.counter("read.unhurried"), 0U);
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
