// What nobody waits for shares one slow tick.

#include "log/rig.h"
#include "log/wal/end_mark.h"

namespace tercet::slow_tick_test {
namespace {

TEST(Chores, ShareTheirWakeUpsAndKeepTheirRates) {
  sim::World world{1};
  Runtime& runtime = world.AddHost("a").Boot();
  std::set<Instant> wake_ups;
  std::map<Duration, int> runs;
  std::deque<Ticker> tickers;
  for (const Duration interval : {1000ms, 500ms, 250ms, 100ms, 50ms}) {
    world.RunFor(3ms);
    tickers.emplace_back(runtime, interval, [&, interval] {
      wake_ups.insert(runtime.Now());
      ++runs[interval];
    });
  }
  world.RunFor(10s);
  EXPECT_LE(wake_ups.size(), 201U);
  ASSERT_EQ(runs.size(), tickers.size());
  for (const auto& [interval, count] : runs) EXPECT_NEAR(count, 10s / interval, 1) << interval / 1ms;
}

TEST(Chores, FirstRunWithinTheirInterval) {
  sim::World world{1};
  Runtime& runtime = world.AddHost("a").Boot();
  for (int i = 0; i < 20; ++i, world.RunFor(7ms)) {
    bool ran = false;
    const Ticker ticker(runtime, kSlowTick, [&] { ran = true; });
    world.RunFor(kSlowTick);
    EXPECT_TRUE(ran);
  }
}

TEST(Chores, DoNotMakeUpForAPause) {
  sim::World world{1};
  sim::Host& host = world.AddHost("a");
  Runtime& runtime = host.Boot();
  std::vector<Instant> runs;
  const Ticker ticker(runtime, kSlowTick, [&] { runs.push_back(runtime.Now()); });
  for (Duration pause = 100ms; pause < 400ms; pause += 7ms, world.RunFor(200ms)) {
    host.Pause(true);
    world.RunFor(pause);
    host.Pause(false);
  }
  ASSERT_GT(runs.size(), 80U);
  for (size_t i = 1; i < runs.size(); ++i) EXPECT_GE(runs[i] - runs[i - 1], kSlowTick / 2);
}

// Node a owns, b is its partner, and c is the spare member.
class SlowTick : public LogTest {
 protected:
  SlowTick() { Change("abc", {}); }

  void Widen() {
    for (const char name : {'a', 'b', 'c'}) {
      for (size_t i = 0; i < kNodesOfAWideCluster; ++i) node(name).map.nodes[NodeIdOf(std::to_string(i))] = {};
    }
    world.RunFor(1s);
  }
  Leader& leader() { return *node('a').log().serving(); }
  uint64_t CountAt(char name, std::string_view event) {
    const Counters& counters = node(name).runtime.counters();
    return counters.contains(event) ? counters.find(event)->second : 0;
  }
  // Writes at each `gap` for `length`. Gives the most records that the spare member ever lacked.
  size_t Stream(Duration length, Duration gap = kFlushBeat, const std::string& text = "w") {
    size_t most_lacked = 0;
    for (const Instant end = world.Now() + length; world.Now() < end; world.RunFor(gap)) {
      most_lacked = std::max(most_lacked, node('a').shown.size() - node('c').shown.size());
      leader().AppendWrites(text);
    }
    return most_lacked;
  }
  // How often each of these is counted at the spare member in a second of a stream, in which it is not called.
  std::vector<uint64_t> InACalmSecond(const std::vector<std::string_view>& events) {
    std::vector<uint64_t> counts(events.size());
    for (int calm = 0; calm < 5;) {
      const uint64_t hedges = world.counter("log.hedged");
      Stream(kSlowTick);
      std::vector<uint64_t> before;
      before.reserve(events.size());
      for (const std::string_view event : events) before.push_back(CountAt('c', event));
      Stream(200ms);
      if (world.counter("log.hedged") != hedges) continue;
      ++calm;
      for (size_t i = 0; i < events.size(); ++i) counts[i] += CountAt('c', events[i]) - before[i];
    }
    return counts;
  }
};

TEST_F(SlowTick, ANarrowClustersSpareMemberTrailsOnlyByTheSlowBeat) {
  EXPECT_LE(Stream(2s), kSlowBeat / kFlushBeat + 2);
}

TEST_F(SlowTick, AWideClustersSpareMemberSyncsOnceATickAndTrailsByNoMore) {
  Widen();
  const auto counts = InACalmSecond({"log.syncs", "log.end_mark_syncs"});
  EXPECT_LE(counts[0], 1s / kSlowTick);
  EXPECT_EQ(counts[1], 0U);
  EXPECT_LE(Stream(2s), kSlowTick / kFlushBeat + 2);
  world.RunFor(1s);
  EXPECT_EQ(CopiesOf(leader().epoch(), leader().last()), 3U);
  EXPECT_TRUE(node('a').log().Report().value().gaps.value().log.trailing.empty());
  const LogPosition synced = node('c').logs.store().wal().synced_position();
  host('c').CutPower();
  EXPECT_EQ(LoadEndMark(host('c').drive()), synced);
}

TEST_F(SlowTick, AHeavyStreamLeavesTheSpareMemberLittleToCatchUp) {
  Widen();
  // It shows the records of a hedge, which it has already, only with the next frame.
  constexpr Duration kLongestHedge = 2 * kFlushBeat;
  EXPECT_LE(Stream(1s, 1ms, std::string(2 * kKiB, 'w')), 64 / 2 + (kSlowBeat + kLongestHedge) / 1ms);
}

TEST_F(SlowTick, TheSpareMemberStepsInAsFastAsInANarrowCluster) {
  // A few syncs are slow by chance.
  const auto usual_commit = [this] {
    std::vector<Duration> took;
    for (int i = 0; i < 21; ++i, Settle()) {
      Stream(130ms);
      host('b').Pause(true);
      const Instant began = world.Now();
      const LogIndex index = leader().AppendWrites("w");
      EXPECT_TRUE(world.RunUntil([&] { return leader().commit() >= index; }, 1s));
      took.push_back(world.Now() - began);
      host('b').Pause(false);
    }
    std::ranges::sort(took);
    return took[took.size() * 3 / 4];
  };
  const Duration narrow = usual_commit();
  Widen();
  EXPECT_LT(usual_commit(), narrow + kFlushBeat);
}

TEST_F(SlowTick, ARecordThatWasWaitedForGetsItsEndMarkSoonAfterLateOnes) {
  Widen();
  Stream(500ms);
  host('b').Pause(true);
  world.RunFor(kSlowTick - SinceBeat(node('a').runtime, kSlowTick) + 55ms);
  const LogIndex index = leader().AppendWrites("w");
  ASSERT_TRUE(world.RunUntil([&] { return leader().commit() >= index; }, 1s));
  const uint64_t syncs = CountAt('c', "log.end_mark_syncs");
  world.RunFor(5 * kSlowBeat);
  EXPECT_EQ(CountAt('c', "log.end_mark_syncs"), syncs + 1);
}

// The merge node sends nothing but its replies to the marks, and their pongs.
TEST_F(SlowTick, UnderAStreamMarksAndTheirRepliesGoAtEachTickAndOnlyThen) {
  world.SlowHost(host('w'), {.delay = 5ms});
  Stream(5s);
  const auto mark = [this](char of) {
    return node('w').logs.marks().Of({node(of).peers.self().incarnation}).at(0).position;
  };
  std::deque<LogPosition> synced;
  for (int i = 0; i < 30; ++i) {
    Stream(kSlowTick - SinceBeat(node('a').runtime, kSlowTick) + 1ms, 1ms);
    const uint64_t sent = CountAt('w', "peer.frame_sent");
    const LogPosition before = mark('a');
    Stream(10ms, 1ms);
    const LogPosition heard = mark('a');
    EXPECT_GT(heard, before);
    if (synced.size() >= 2) {
      EXPECT_GE(mark('b'), synced[synced.size() - 2]);
    }
    synced.push_back(node('b').logs.store().wal().synced_position());
    Stream(kSlowTick - 20ms, 1ms);
    EXPECT_EQ(mark('a'), heard);
    EXPECT_EQ(CountAt('w', "peer.frame_sent"), sent);
  }
}

}  // namespace
}  // namespace tercet::slow_tick_test
