#include "peer/fixture.h"

namespace tercet::peer::suspicion_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class Suspicion : public PeersTest {
 protected:
  Member& a_ = Start("a");
  Member& b_ = Start("b");
};
INSTANTIATE_TEST_SUITE_P(Seeds, Suspicion, Seeds());

TEST_P(Suspicion, IdleNodesTrustEachOtherEvenIfOnlyOneWatches) {
  Member& c = Start("c");
  WatchEachOther(a_, b_);
  c.peers->Watch({a_.id, c.id});
  world_.RunFor(3min);
  EXPECT_EQ(world_.counter("peer.suspected"), 0);
  EXPECT_LE(world_.counter("peer.dial"), 3);
}

TEST_P(Suspicion, AKillIsNoticedAtOnceAndSoIsTheRestart) {
  WatchEachOther(a_, b_);
  world_.After(5ms, [&] { b_.host->Kill(); });
  const Instant start = world_.Now();
  EXPECT_THAT(Ask(a_, b_.id, {"ignore"}), FailsWith(Code::kTimeout, "no link to b:7000"));
  EXPECT_TRUE(Suspects(a_, b_, true, 1ms));
  EXPECT_LT(world_.Now() - start, 10ms);

  const uint64_t dials = world_.counter("peer.dial");
  world_.RunFor(10s);
  EXPECT_LT(world_.counter("peer.dial") - dials, 50);
  Start("b");
  EXPECT_TRUE(Suspects(a_, b_, false, 270ms));
  world_.RunFor(1s);
  EXPECT_THAT(a_.suspicions, ElementsAre(Pair(b_.id, true), Pair(b_.id, false)));
}

TEST_P(Suspicion, ARefusedNodeThatIsNotWatchedIsClearedWhenItReturns) {
  b_.host->Kill();
  EXPECT_THAT(Ask(a_, b_.id), FailsWith(Code::kTimeout, "refused"));
  EXPECT_TRUE(a_.peers->Suspected(b_.id));
  world_.RunFor(10s);
  Start("b");
  EXPECT_TRUE(Suspects(a_, b_, false, 1100ms));
}

TEST_P(Suspicion, ANodeThatIsGoneIsForgotten) {
  b_.host->Kill();
  EXPECT_FALSE(Ask(a_, b_.id));
  world_.RunFor(2min);
  const uint64_t dials = world_.counter("peer.dial");
  world_.RunFor(1min);
  EXPECT_EQ(world_.counter("peer.dial"), dials);
  EXPECT_THAT(a_.suspicions, ElementsAre(Pair(b_.id, true), Pair(b_.id, false)));
}

TEST_P(Suspicion, APartitionIsNoticedAndSoIsItsEnd) {
  WatchEachOther(a_, b_);
  world_.Partition(*a_.host, *b_.host);
  EXPECT_FALSE(Suspects(a_, b_, true, 290ms));
  EXPECT_TRUE(Suspects(a_, b_, true, 170ms));
  world_.RunFor(20s);
  EXPECT_GE(world_.counter("peer.silent_link_abandoned"), 2);
  world_.HealAll();
  EXPECT_TRUE(Suspects(a_, b_, false, 300ms));
  EXPECT_EQ(Ask(b_, a_.id), "hello");
  world_.RunFor(5s);
  EXPECT_THAT(a_.suspicions, ElementsAre(Pair(b_.id, true), Pair(b_.id, false)));
}

// Dials that cross leave two links. One is given up in the partition, and the other comes back before the next dial.
TEST_P(Suspicion, APartitionThatEndsJustAsALinkIsGivenUpLeavesNoSuspicion) {
  WatchEachOther(a_, b_);
  world_.Partition(*a_.host, *b_.host);
  b_.host->Pause(true);
  world_.RunFor(300ms);
  b_.host->Pause(false);
  ASSERT_TRUE(world_.RunUntil([&] { return world_.counter("peer.link_broken") > 0; }, 5s));
  world_.HealAll();
  world_.RunFor(1s);
  EXPECT_FALSE(a_.peers->Suspected(b_.id));
  EXPECT_FALSE(b_.peers->Suspected(a_.id));
}

TEST_P(Suspicion, AOneWayPartitionIsNoticedOnBothSides) {
  WatchEachOther(a_, b_);
  world_.PartitionOneWay(*a_.host, *b_.host);
  world_.RunFor(800ms);
  EXPECT_TRUE(a_.peers->Suspected(b_.id));
  EXPECT_TRUE(b_.peers->Suspected(a_.id));
}

TEST_P(Suspicion, ItsOwnPauseIsNotHeldAgainstOthers) {
  WatchEachOther(a_, b_);
  a_.host->Pause(true);
  world_.RunFor(700ms);
  EXPECT_TRUE(b_.peers->Suspected(a_.id));
  a_.host->Pause(false);
  EXPECT_TRUE(Suspects(b_, a_, false, 60ms));
  world_.RunFor(2s);
  EXPECT_THAT(a_.suspicions, IsEmpty());
}

TEST_P(Suspicion, ASlowHugeFrameIsNoSilenceForEitherSide) {
  WatchEachOther(a_, b_);
  world_.SlowLink(*a_.host, *b_.host, {.bytes_per_second = 8 * kMiB});
  a_.peers->Send(b_.id, Note{1, std::string(24 * kMiB, 'x')});
  EXPECT_FALSE(world_.RunUntil([&] { return !b_.notes.empty(); }, 2s));
  EXPECT_TRUE(world_.RunUntil([&] { return !b_.notes.empty(); }, 10s));
  EXPECT_EQ(world_.counter("peer.suspected"), 0);
}

TEST_P(Suspicion, ASilentLinkIsReplacedEvenIfNotWatched) {
  ASSERT_EQ(Ask(a_, b_.id, {"hello"}, 1s, Lane::kBulk), "hello");
  world_.Partition(*a_.host, *b_.host);
  EXPECT_THAT(Ask(a_, b_.id, {"hello"}, 30s, Lane::kBulk), FailsWith(Code::kTimeout, "went silent"));
}

}  // namespace
}  // namespace tercet::peer::suspicion_test
