// The third member hears late, unless it is needed.

#include "log/rig.h"

namespace tercet::hedge_test {
namespace {

class ThirdMember : public LogTest {
 protected:
  ThirdMember() { Change("abc", {}); }

  Leader& leader() { return *node('a').log().serving(); }
  // Gives the time that the write took to commit.
  Duration TimedWrite() {
    const Instant began = world.Now();
    const LogIndex index = leader().AppendWrites("w");
    EXPECT_TRUE(world.RunUntil([&] { return leader().commit() >= index; }, 1s));
    return world.Now() - began;
  }
  uint64_t Syncs(char name) { return node(name).logs.store().wal().disk_bytes() / kDiskBlockBytes; }
};

TEST_F(ThirdMember, SyncsFarLessOftenThanThePartnerAndStillGetsEverything) {
  // Until a sync is slow by chance, which hurries it for a while.
  uint64_t calm_writes = 0;
  uint64_t calm_syncs = 0;
  for (int round = 0; round < 10; ++round, Settle()) {
    const uint64_t hedges = world.counter("log.hedged");
    const uint64_t syncs = Syncs('c');
    for (int i = 0; i < 16; ++i) TimedWrite();
    if (world.counter("log.hedged") != hedges) continue;
    calm_writes += 16;
    calm_syncs += Syncs('c') - syncs;
  }
  ASSERT_GT(calm_writes, 0U);
  EXPECT_LT(calm_syncs, calm_writes / 3);
  EXPECT_EQ(node('c').shown.size(), 160U);
  EXPECT_EQ(CopiesOf(leader().epoch(), leader().last()), 3U);
}

TEST_F(ThirdMember, StepsInForAPartnerThatFreezesOrAnOwnersDiskThatStalls) {
  for (const char slow : {'b', 'a'}) {
    for (int i = 0; i < 5; ++i) TimedWrite();
    host(slow).StallPool(Pool::kLog, true);
    Duration total{};
    for (int i = 0; i < 200; ++i) total += TimedWrite();
    EXPECT_LT(total, 200 * 3ms) << slow;
    host(slow).StallPool(Pool::kLog, false);
    Settle();
  }
}

class ThirdMemberOfAStream : public ThirdMember {
 protected:
  ThirdMemberOfAStream() {
    world.SlowHost(host('a'), {.delay = 4ms});
    Stream(60);
  }

  // One write at each far beat. Gives the times that they took to commit.
  std::vector<Duration> Stream(size_t writes) {
    const Instant began = world.Now();
    const LogIndex before = leader().last();
    std::vector<Duration> took;
    while (took.size() < writes && world.Now() - began < 10s) {
      const auto appended = static_cast<int64_t>(leader().last() - before);
      if (std::cmp_less(appended, writes) && world.Now() >= began + appended * kFarBeat) leader().AppendWrites("w");
      world.RunFor(100us);
      while (before + took.size() < leader().commit())
        took.push_back(world.Now() - began - std::ssize(took) * kFarBeat);
    }
    return took;
  }
};

TEST_F(ThirdMemberOfAStream, LetsAStallDelayOnlyItsFirstWrites) {
  for (const char slow : {'b', 'a'}) {
    host(slow).StallPool(Pool::kLog, true);
    const std::vector<Duration> took = Stream(25);
    host(slow).StallPool(Pool::kLog, false);
    ASSERT_EQ(took.size(), 25U);
    EXPECT_LT(took[0], 37ms) << slow;
    EXPECT_LE(std::ranges::count_if(took, [](Duration each) { return each > 13ms; }), 6) << slow;  // A few by chance.
    Stream(60);
  }
}

TEST_F(ThirdMemberOfAStream, HearsLateAgainOnceThePartnerIsInTime) {
  host('b').StallPool(Pool::kLog, true);
  Stream(25);
  host('b').StallPool(Pool::kLog, false);
  Stream(5);
  const uint64_t syncs = Syncs('c');
  Stream(100);
  EXPECT_LT(Syncs('c') - syncs, 75U);
}

TEST_F(ThirdMember, AppliesARecordAsItArrivesAndStillSaysWhatItHolds) {
  size_t calm = 0;
  for (size_t written = 1; written <= 20; ++written, Settle()) {
    const uint64_t hedges = world.counter("log.hedged");
    TimedWrite();
    ASSERT_TRUE(world.RunUntil([&] { return CopiesOf(leader().epoch(), leader().last()) == 3; }, 1s));
    if (world.counter("log.hedged") != hedges) continue;
    ++calm;
    EXPECT_EQ(node('c').shown.size(), written);
  }
  EXPECT_GT(calm, 0U);
  EXPECT_TRUE(node('a').log().Report().value().gaps.value().log.trailing.empty());
}

TEST_F(ThirdMember, GetsWhatHasNotCommittedWhenTheEpochEnds) {
  const Placement first = leader().placement();
  node('a').last_words = "last";
  Change("abc", first);
  EXPECT_EQ(world.counter("log.tail_fetched") + world.counter("log.records_replayed"), 0U);
  for (const char name : {'a', 'b', 'c'}) EXPECT_EQ(node(name).shown, Texts{"last"}) << name;
}

TEST_F(ThirdMember, IsNotCalledForTheOwnersOwnLateness) {
  world.SlowHost(host('a'), {.delay = 3ms});
  for (int i = 0; i < 60; ++i) TimedWrite();
  Settle();
  const uint64_t hedges = world.counter("log.hedged");
  for (int i = 0; i < 20; ++i, Settle()) {
    leader().AppendWrites("w");
    host('a').Pause(true);
    world.RunFor(40ms);
    host('a').Pause(false);
  }
  EXPECT_LT(world.counter("log.hedged"), hedges + 10);  // A few syncs are slow by chance.
}

TEST_F(ThirdMember, ConfirmsReadsForAFrozenPartner) {
  TimedWrite();
  host('b').Pause(true);
  const Instant began = world.Now();
  for (int i = 0; i < 200; ++i) {
    bool confirmed = false;
    leader().Confirm([&confirmed] { confirmed = true; });
    ASSERT_TRUE(world.RunUntil([&] { return confirmed; }, 1s));
  }
  EXPECT_LT(world.Now() - began, 200 * 1ms);
}

}  // namespace
}  // namespace tercet::hedge_test
