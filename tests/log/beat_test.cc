// Records that go at one beat share one sync.

#include "log/rig.h"

namespace tercet::beat_test {
namespace {

class Beat : public LogTest {
 protected:
  static constexpr uint64_t kBeats = 100;

  Beat() {
    Change("ab", {});
    Change("ba", {}, 1);
  }

  // Both owners append at every fourth beat, or so long after it.
  uint64_t SyncsAt(SyncPace pace, Duration late = {}) {
    const uint64_t before = world.counter("log.syncs");
    world.RunFor(kFlushBeat - SinceBeat(node('a').runtime, kFlushBeat) + late);
    for (uint64_t i = 0; i < kBeats; ++i, world.RunFor(4 * kFlushBeat)) {
      node('a').logs.AtPace(pace, [this] { node('a').logs.AppendWrites(0, "w", false, {}); });
      node('b').logs.AtPace(pace, [this] { node('b').logs.AppendWrites(1, "w", false, {}); });
    }
    Settle();
    return world.counter("log.syncs") - before;
  }
};

TEST_F(Beat, AnOwnerSyncsItsOwnStreamTogetherWithTheOneThatItFollows) {
  EXPECT_GT(SyncsAt(SyncPace::kNow), 3 * kBeats);
  EXPECT_LE(SyncsAt(SyncPace::kStream), 2 * kBeats);
  EXPECT_EQ(node('b').shown.size(), 2 * kBeats);
}

// It takes two flushes to learn when the next is due.
TEST_F(Beat, SoDoOwnersThatAreBusyForLongAfterTheBeat) { EXPECT_LE(SyncsAt(SyncPace::kStream, 2ms), 2 * (kBeats + 2)); }

// Its own copy is not needed before the partner's answer is back.
TEST_F(Beat, SoDoesOneWhoseLinksAreLong) {
  world.SlowLink(host('a'), host('b'), {.delay = 2ms});
  SyncsAt(SyncPace::kStream);
  ASSERT_EQ(node('a').peers.LeastRoundTrip(NodeIdOf("b")), 4ms);
  EXPECT_LE(SyncsAt(SyncPace::kStream), 2 * (kBeats + 10));
}

// Such owners flush when their gateways' rounds are in.
TEST_F(Beat, SoDoesOneOnLongLinksThatKeepsNoSteadyBeat) {
  world.SlowLink(host('a'), host('b'), {.delay = 2ms});
  SyncsAt(SyncPace::kStream);
  const uint64_t before = world.counter("log.syncs");
  for (uint64_t i = 0; i < kBeats; ++i, world.RunFor((3 + i % 2 * 2) * kFlushBeat)) {
    node('a').logs.AtPace(SyncPace::kStream, [this] { node('a').logs.AppendWrites(0, "w", false, {}); });
    node('b').logs.AtPace(SyncPace::kStream, [this] { node('b').logs.AppendWrites(1, "w", false, {}); });
  }
  EXPECT_LE(world.counter("log.syncs") - before, 2 * (kBeats + 10));
}

TEST_F(Beat, AFlushThatComesLateInItsBeatDoesNotWaitForThoseOfTheNext) {
  const auto flush = [this](char owner, ShardId shard) {
    node(owner).logs.AtPace(SyncPace::kStream, [&] { node(owner).logs.AppendWrites(shard, "w", false, {}); });
  };
  uint64_t synced_early = 0;  // Before the next beat's gathering ends.
  for (uint64_t i = 0; i < kBeats; ++i, world.RunFor(2 * kFlushBeat)) {
    world.RunFor(kFlushBeat - SinceBeat(node('a').runtime, kFlushBeat) + 2800us);
    const uint64_t before = world.counter("log.syncs");
    flush('a', 0);
    world.RunFor(1200us);
    flush('b', 1);
    world.RunFor(1ms);
    synced_early += world.counter("log.syncs") - before;
  }
  EXPECT_GT(synced_early, 3 * kBeats / 2);  // Two each time, but for slow syncs.
}

}  // namespace
}  // namespace tercet::beat_test
