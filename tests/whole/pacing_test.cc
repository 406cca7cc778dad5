// When writes wait for company.

#include "runtime/stream_gauge.h"
#include "shard/write/beat_pacer.h"
#include "whole/harness/script.h"

namespace tercet::whole::pacing_test {
namespace {

class Pacing : public Script {
 protected:
  explicit Pacing(const Settings& settings = TinySettings())
      : Script({.shards = 4, .writes = 1, .merges = 1, .backups = 2, .settings = settings}) {}

  // Runs clients that each wait for a reply, and gives the share of their writes that waited for a beat.
  double ShareHeldBack(int clients) {
    std::vector<std::unique_ptr<Client>> all;
    uint64_t writes = 0;
    std::function<void(int)> next = [&](int i) {
      all[i]->Submit(
          Set("k" + std::to_string(i), "v"), [&, i](const check::Operation&) { ++writes, next(i); }, "write-1");
    };
    for (int i = 0; i < clients; ++i) all.push_back(std::make_unique<Client>(cluster));
    for (int i = 0; i < clients; ++i) next(i);
    world.RunFor(5s);
    return static_cast<double>(world.counter("write.waited_for_beat")) / static_cast<double>(writes);
  }
};

TEST_F(Pacing, ASteadyStreamSharesOneFlushInEachBeat) {
  uint64_t acknowledged = 0;
  const auto stream = [&](int writes) {
    for (int i = 0; i < writes; ++i, world.RunFor(world.random().Between(0us, 600us))) {
      client.Submit(
          Set("k" + std::to_string(i), "v"),
          [&](const check::Operation& done) { acknowledged += done.error.empty() ? 1 : 0; }, "write-1");
    }
  };
  stream(1000);
  const uint64_t flushes = world.counter("write.flushes");
  stream(6000);
  EXPECT_LT(world.counter("write.flushes") - flushes, 6000U / 11);
  world.RunFor(100ms);
  EXPECT_EQ(acknowledged, 7000U);
}

// Sorting a hand-off would fill tiny memtables, and writes would then wait for the slow disk and not for a beat.
class PacingWithMemory : public Pacing {
 protected:
  static Settings Roomy() {
    Settings settings = TinySettings();
    settings.memtable_bytes = 2 * kMiB;
    return settings;
  }
  PacingWithMemory() : Pacing(Roomy()) {}
};

TEST_F(PacingWithMemory, AHeavyStreamFlushesLessOftenOnlyWhileCommitsAreBehind) {
  const auto flushes_in_120ms = [&](Duration disk_delay) {
    for (const std::string& name : cluster.Nodes()) cluster.host(name).drive().faults().delay = disk_delay;
    uint64_t before = 0;
    for (int i = 0; i < 7200; ++i, world.RunFor(25us)) {
      if (i == 2400) before = world.counter("write.flushes");
      client.Submit(
          Set("k" + std::to_string(i), "v"), [](const check::Operation&) {}, "write-1");
    }
    return world.counter("write.flushes") - before;
  };
  EXPECT_GE(flushes_in_120ms(0ms), 28U);
  EXPECT_THAT(flushes_in_120ms(20ms), testing::AllOf(testing::Ge(9U), testing::Le(11U)));
}

class LongBeats : public PacingWithMemory {
 protected:
  // Sends 4,000 writes a second on its own schedule, and gives the slowest one's time.
  Duration Stream(Duration length) {
    const auto slowest = std::make_shared<Duration>();
    for (const Instant end = world.Now() + length; world.Now() < end; world.RunFor(250us)) {
      client.Submit(
          Set("k" + std::to_string(sent++), "v"),
          [this, slowest, at = world.Now()](const check::Operation& done) {
            EXPECT_EQ(done.error, "");
            *slowest = std::max(*slowest, world.Now() - at);
          },
          "write-1");
    }
    return *slowest;
  }
  // Keeps one more write of this client in flight.
  void WriteInALoop(Client& writer) {
    writer.Submit(
        Set("loop" + std::to_string(sent++), "v"), [&](const check::Operation&) { ++looped, WriteInALoop(writer); },
        "write-1");
  }

  uint64_t sent = 0;
  uint64_t looped = 0;
  Client other{cluster};
};

TEST_F(LongBeats, AStreamWaitsForThreeBeatsWhileItsCommitsAreQuick) {
  Stream(3500ms);
  const uint64_t flushes = world.counter("write.flushes");
  EXPECT_LT(Stream(3s), 25ms);
  EXPECT_LT(world.counter("write.flushes") - flushes, 3s / 10ms);
}

TEST_F(LongBeats, EndOnceCommitsUseUpTheBudget) {
  Stream(3500ms);
  ASSERT_GT(world.counter("write.long_beats"), 0U);
  for (const std::string& name : cluster.Nodes()) world.SlowHost(cluster.host(name), {.delay = 2ms});
  Stream(500ms);
  const uint64_t long_beats = world.counter("write.long_beats");
  Stream(3500ms);
  EXPECT_EQ(world.counter("write.long_beats"), long_beats);
}

TEST_F(LongBeats, DoNotPassForSlowCommits) {
  const auto delay_disks = [this](Duration delay) {
    for (const std::string& name : cluster.Nodes()) cluster.host(name).drive().faults().delay = delay;
  };
  Stream(3500ms);
  const uint64_t long_beats = world.counter("write.long_beats");
  for (int i = 0; i < 20; ++i) {
    delay_disks(5ms);
    Stream(12ms);
    delay_disks(0ms);
    ASSERT_LT(Stream(288ms), 25ms);
  }
  ASSERT_GT(world.counter("write.long_beats") - long_beats, 6s / 15ms);
  EXPECT_EQ(cluster.Status().value().at("bottleneck"), "None: every role keeps up.");
}

TEST_F(LongBeats, DoNotSlowALoneClientBesideTheStream) {
  Stream(3500ms);
  ASSERT_GT(world.counter("write.long_beats"), 0U);
  WriteInALoop(other);
  Stream(2s);
  EXPECT_GT(looped, 2s / 5ms);
}

TEST_F(LongBeats, AreSeldomTriedOnAPipelineThatWaitsForItsReplies) {
  for (int i = 0; i < 300; ++i) WriteInALoop(other);
  world.RunFor(3500ms);
  EXPECT_GT(world.counter("write.long_beats"), 0U);
  EXPECT_LE(world.counter("write.long_beats"), 8U);
}

TEST_F(Pacing, ALoneClientNeverWaits) { EXPECT_EQ(ShareHeldBack(1), 0); }

TEST_F(Pacing, ClientsThatWaitForTheirRepliesAreSeldomHeldBack) { EXPECT_LT(ShareHeldBack(16), 0.05); }

TEST(StreamGauge, OneSlowSampleDoesNotMakeWaitingClientsPassForAStream) {
  for (int slow = 16; slow < 1000; slow += 8) {
    StreamGauge gauge;
    Instant now;
    int held_back = 0;
    for (int flush = 0; flush < 2000; ++flush) {
      held_back += gauge.streaming() ? 1 : 0;
      now += gauge.streaming() ? 4ms : flush == slow ? 14ms : 2ms;
      gauge.OnWrites(now, 16, true);
    }
    ASSERT_LT(held_back, 100) << slow;
  }
}

// The beat that a stream ends up with if one commit in thirty stalls.
Duration BeatAfterCommitsOf(Duration usual, Duration stall) {
  BeatPacer pacer;
  Duration wall{};
  for (int flush = 0; flush < 3000; ++flush) {
    const Duration beat = pacer.beat();
    wall += beat;
    pacer.OnFlush({Instant(wall), wall, static_cast<uint64_t>(beat / 10us), true, beat > kFlushBeat});
    pacer.OnCommitted(flush % 30 == 0 ? stall : usual);
  }
  return pacer.beat();
}

TEST(BeatPacer, RareStallsOfCommitsShortenTheBeat) {
  EXPECT_EQ(BeatAfterCommitsOf(2ms, 10ms), 12ms);
  EXPECT_EQ(BeatAfterCommitsOf(2ms, 20ms), 4ms);
}

TEST(BeatPacer, LeavesRoomForAGatewaysRounds) { EXPECT_EQ(BeatAfterCommitsOf(5ms, 5ms), 8ms); }

class PacingOfManyShards : public Script {
 protected:
  PacingOfManyShards() : Script({.shards = 1024, .writes = 1, .merges = 1, .backups = 2}) {}
};

TEST_F(PacingOfManyShards, ThinBatchesWaitForTwoBeatsAndNoMore) {
  uint64_t before = 0;
  uint64_t acknowledged = 0;
  for (int i = 0; i < 18'000; ++i, world.RunFor(10us)) {
    if (i == 6000) before = world.counter("write.flushes");
    client.Submit(
        Set("k" + std::to_string(i), "v"),
        [&](const check::Operation& done) { acknowledged += done.error.empty() ? 1 : 0; }, "write-1");
  }
  EXPECT_THAT(world.counter("write.flushes") - before, testing::AllOf(testing::Ge(14U), testing::Le(16U)));
  world.RunFor(100ms);
  EXPECT_EQ(acknowledged, 18'000U);
}

}  // namespace
}  // namespace tercet::whole::pacing_test
