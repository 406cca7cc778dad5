// Hand-offs and merges when little goes wrong.

#include <gmock/gmock.h>

#include "deep/common/abridge.h"
#include "deep/merge/merge_policy.h"
#include "deep/rig.h"

namespace tercet::deep::flow_test {
namespace {

using testing::UnorderedElementsAre;

TEST(Flow, AHandOffReachesEveryHolder) {
  Rig rig;
  rig.Place({"m1"}, {"b1", "b2"});
  Writes writes = rig.Values(0, 100);
  writes.merge(rig.Values(100, 100, 20 * kKiB));
  ASSERT_TRUE(rig.HandOff(writes));
  ASSERT_TRUE(rig.Settle());

  EXPECT_EQ(rig.ReadAll(), rig.contents());
  EXPECT_EQ(rig.ReadAll(rig.holder("b2").Reader(kShard)), rig.contents());
  EXPECT_EQ(rig.holder("b1").Covered(kShard), rig.committed().covered);
  EXPECT_THAT(rig.committed().sources, UnorderedElementsAre(NodeIdOf("m1"), NodeIdOf("b1"), NodeIdOf("b2")));
  EXPECT_EQ(rig.Describe().whole_holders.size(), 3U);
  const DeepLoad load = rig.holder("m1").load();
  EXPECT_EQ(load.hand_offs_installed, 1U);
  EXPECT_EQ(load.hand_off_bytes, rig.Describe().deep_bytes);
  EXPECT_EQ(load.deep_bytes, rig.Describe().deep_bytes);
  EXPECT_EQ(load.installs_refused, 0U);
  EXPECT_EQ(rig.holder("b1").load().copied_bytes, 0U) << "new files are not history";
}

TEST(Flow, ASettledShardSendsNothing) {
  for (const char* listener : {"w1", "m1", "b1"}) {
    Rig rig;
    rig.Place({"m1"}, {"b1"});
    ASSERT_TRUE(rig.HandOff(rig.Values(0, 10)));
    ASSERT_TRUE(rig.Settle());
    int heard = 0;
    const auto hear = [&heard](auto&&...) { ++heard; };
    Peers& peers = *rig.StartPuppet(listener).peers;
    peers.Serve<HolderState>(hear);
    peers.Serve<Install>(hear);
    peers.Serve<AskRelease>(hear);
    peers.On<Offer>(hear);
    peers.On<Stage>(hear);
    peers.On<Staged>(hear);
    peers.On<Publish>(hear);
    rig.world.RunFor(20s);
    EXPECT_EQ(heard, 0) << listener;
  }
}

TEST(Flow, APublishHasOnlyTheRunsThatItsHolderHasNotReportedSeeing) {
  Rig rig;
  rig.Place({"m1"}, {"b1", "p1"});
  Peers& puppet = *rig.node("p1").peers;
  Publish last;
  puppet.On<Publish>([&last](const Process&, Publish publish) { last = std::move(publish); });
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(rig.HandOff(rig.Values(10 * i, 10)));
  rig.world.RunFor(2s);
  ASSERT_EQ(last.manifest, rig.committed());
  const Manifest held = last.manifest;

  puppet.Call(NodeIdOf("w1"), HolderState{kShard, last.placement.epoch, 1, held.version}, 1s, [](const auto&) {});
  ASSERT_TRUE(rig.HandOff(rig.Values(100, 10)));
  rig.world.RunFor(2s);
  EXPECT_EQ(last.manifest.runs.size(), 1U);
  Publish copy = last;
  EXPECT_FALSE(Unabridge({}, copy));
  ASSERT_TRUE(Unabridge(held, last));
  EXPECT_EQ(last.manifest, rig.committed());
}

TEST(Flow, AMergeKeepsToItsNodesPace) {
  Rig rig;
  rig.Place({"m1"}, {"b1"});
  for (int i = 0; i < 6; ++i) ASSERT_TRUE(rig.HandOff(rig.Values(5000 * i, 5000, 900)));
  // The merger hears of the last hand-off a moment after it has committed.
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.world.counter("deep.merges_started") == 1; }, 10ms));
  const Instant began = rig.world.Now();
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.committed().runs.size() == 1; }, 2s));
  EXPECT_GT(rig.world.Now() - began, 500ms);
}

TEST(Flow, OverwritesAreMergedAndDiskUseLevelsOff) {
  for (const size_t value_bytes : {200, 4000}) {
    Rig rig;
    rig.Place({"m1"}, {"b1"});
    const int keys = static_cast<int>(2 * kMiB / value_bytes);
    ASSERT_TRUE(rig.HandOff(rig.Values(0, keys, value_bytes)));
    const uint64_t live = rig.Describe().deep_bytes;
    for (int round = 0; round < 40; ++round) {
      const auto first = static_cast<int>(rig.world.random().Below(keys - keys / 10));
      ASSERT_TRUE(rig.HandOff(rig.Values(first, keys / 10, value_bytes)));
      ASSERT_TRUE(rig.Settle());
      EXPECT_LE(rig.holder("b1").load().deep_bytes, live * 3 / 2);
    }
    EXPECT_GT(rig.holder("m1").load().merges_installed, 0U);
    EXPECT_EQ(rig.ReadAll(), rig.contents());
  }
}

TEST(Flow, AnIdleShardGivesBackTheSpaceOfDeletedKeys) {
  Rig rig;
  rig.Place({"m1"}, {"b1"});
  ASSERT_TRUE(rig.HandOff(rig.Values(0, 20, 2000)));
  ASSERT_TRUE(rig.HandOff(Rig::Deletions(0, 20)));
  rig.world.RunFor(3 * rig.settings.hand_off_after);
  EXPECT_TRUE(rig.committed().runs.empty());
  EXPECT_EQ(rig.holder("m1").load().deep_bytes, 0U);
  EXPECT_EQ(rig.holder("b1").load().deep_bytes, 0U);
}

TEST(Flow, AnIntervalWithNoWritesNeedsNoHolder) {
  Rig rig;
  rig.Place({}, {});
  rig.manifest_owner().SkipTo(7, {});
  rig.world.RunFor(10ms);
  EXPECT_EQ(rig.manifest_owner().readable(), 7U);
  ASSERT_TRUE(rig.HandOff({}));
  const auto answer = rig.Await(rig.node("w1").manifest_owners->Reader(kShard), {.keys = {"a", "b"}}, 7, 100);
  ASSERT_TRUE(answer);
  EXPECT_EQ(answer->position, 17U);
  ASSERT_EQ(answer->rows.size(), 2U);
  EXPECT_FALSE(answer->rows[0].live);
}

TEST(Flow, AFrozenBackupCostsNothing) {
  Rig rig;
  rig.Place({"m1"}, {"b1", "b2"});
  ASSERT_TRUE(rig.Settle());
  rig.host("b1").Pause(true);
  for (int i = 0; i < 10; ++i) {
    rig.Offer(rig.Values(i, 50));
    ASSERT_TRUE(rig.AwaitHandOff(100ms));
  }
  rig.host("b1").Pause(false);
  EXPECT_TRUE(rig.Settle());
}

TEST(Flow, AHandOffWaitsForASecondMachineAndASecondMergerStandsIn) {
  Rig rig;
  rig.Start("b1", "m1");
  rig.Place({"m1"}, {"b1"});
  rig.Offer(rig.Values(0, 10));
  EXPECT_FALSE(rig.AwaitHandOff(5s));
  rig.Place({"m1", "m2"}, {"b1"});
  EXPECT_TRUE(rig.AwaitHandOff(1s));
}

TEST(Flow, ALongMergeOfOldRunsDoesNotStopMergesOfNewOnes) {
  Rig rig;
  rig.settings.merge_threads = 1;
  rig.settings.merge_bytes_per_second = 64 * kKiB;
  rig.Place({"m1"}, {"b1"});
  ASSERT_TRUE(rig.HandOff(rig.Values(0, 10000)));
  ASSERT_TRUE(rig.HandOff(rig.Values(0, 10000)));
  const RunInfo oldest = rig.committed().runs.back();
  for (int i = 0; i < 8; ++i) ASSERT_TRUE(rig.HandOff(Rig::Deletions(i, 1)));
  rig.world.RunFor(10s);
  EXPECT_EQ(rig.holder("m1").load().merges_installed, 1U);
  EXPECT_EQ(rig.committed().runs.back(), oldest);
  EXPECT_GT(rig.holder("m1").load().merge_busy, 0.9);
  EXPECT_GT(rig.holder("m1").load().merge_debt_bytes, kMiB);
  ASSERT_TRUE(rig.Settle());
  EXPECT_EQ(rig.ReadAll(), rig.contents());
}

TEST(Flow, SlowMergesBoundTheGarbageOfLargeValues) {
  Rig rig;
  rig.settings.top_bytes = 256 * kKiB;
  rig.settings.merge_bytes_per_second = 16 * kKiB;
  rig.Place({"m1"}, {"b1"});
  ASSERT_TRUE(rig.HandOff(rig.Values(0, 256, 4 * kKiB)));
  const uint64_t live_bytes = rig.Describe().deep_bytes;
  for (int i = 0; i < 60; ++i) {
    rig.Offer(rig.Values(i * 37 % 192, 64, 4 * kKiB));
    ASSERT_TRUE(rig.AwaitHandOff(10min));
    ASSERT_LT(rig.Describe().deep_bytes, 3 * live_bytes);
    rig.world.RunFor(kTick);
  }
  EXPECT_EQ(rig.ReadAll(), rig.contents());
}

TEST(Flow, HandOffsAreHeldBackUntilMergesCatchUp) {
  Rig rig;
  rig.Place({"m1"}, {"b1"});
  rig.host("m1").StallPool(Pool::kMerge, true);
  for (size_t i = 0; rig.HandOff(rig.Values(static_cast<int>(i), 3)); ++i) ASSERT_LT(i, kStopAtRuns);
  EXPECT_GE(rig.committed().runs.size(), kSlowAtRuns / 2);
  EXPECT_TRUE(rig.holder("m1").load().refusing_hand_offs);
  rig.host("m1").StallPool(Pool::kMerge, false);
  ASSERT_TRUE(rig.Settle());
  EXPECT_FALSE(rig.holder("m1").load().refusing_hand_offs);
  EXPECT_EQ(rig.ReadAll(), rig.contents());
}

TEST(Flow, AFullDiskKeepsRoomForTheLogAndRecovers) {
  Rig rig;
  rig.Place({"m1"}, {"b1"});
  sim::Drive& drive = rig.host("m1").drive();
  drive.faults().capacity_bytes = kMiB;
  rig.Offer(rig.Values(0, 1000, 1000));
  EXPECT_FALSE(rig.AwaitHandOff(5s));
  EXPECT_GT(rig.world.counter("deep.pulls_out_of_space"), 0U);
  drive.faults().capacity_bytes = 3 * kMiB;
  ASSERT_TRUE(rig.AwaitHandOff());

  // This one would fit, and leave no room to merge it.
  rig.Offer(rig.Values(0, 1400, 1000));
  EXPECT_FALSE(rig.AwaitHandOff(5s));
  rig.host("m1").StallPool(Pool::kMerge, true);
  drive.faults().capacity_bytes = kGiB;
  ASSERT_TRUE(rig.AwaitHandOff());
  drive.faults().capacity_bytes = 3 * kMiB;
  rig.host("m1").StallPool(Pool::kMerge, false);
  uint64_t most_used = 0;
  rig.world.RunUntil(
      [&] {
        most_used = std::max(most_used, drive.used_bytes());
        return false;
      },
      5s);
  EXPECT_GT(rig.world.counter("deep.merges_out_of_space"), 0U);
  EXPECT_LT(most_used, 3 * kMiB - 256 * kKiB);
  drive.faults().capacity_bytes = kGiB;
  rig.world.RunFor(10s);
  EXPECT_EQ(rig.committed().runs.size(), 1U);
  EXPECT_EQ(rig.ReadAll(), rig.contents());
}

TEST(Flow, ATreeThatDeletionsReachedEarlyAnswersNoReaderFromBeforeThem) {
  Rig rig;
  rig.Place({"m1"}, {"b1"});
  ASSERT_TRUE(rig.HandOff(rig.Values(0, 1000)));
  const LogIndex covered = rig.committed().covered;
  const LogIndex upto = 2 * covered;
  rig.host("m1").drive().faults().capacity_bytes = 3 * kMiB;
  rig.world.RunFor(1s);
  Writes writes = rig.Values(1000, 4000, 1000);
  writes.merge(Rig::Deletions(0, 1000));
  rig.Offer(writes);
  rig.manifest_owner().OfferDeletions(MakeRun(*rig.node("w1").store, Rig::Deletions(0, 1000), covered, upto));
  rig.world.RunFor(10s);
  ASSERT_EQ(rig.committed().covered, covered);
  ASSERT_TRUE(rig.committed().runs.empty());
  const DeepReader reader = rig.node("w1").manifest_owners->Reader(kShard);
  EXPECT_FALSE(rig.Await(reader, {.keys = {Rig::Key(0)}}, covered, upto - 1));
  EXPECT_TRUE(rig.Await(reader, {.keys = {Rig::Key(0)}}, covered, upto));
  EXPECT_EQ(rig.holder("b1").LastWholeManifest(kShard).value_or(Manifest()).readable_from(), upto);

  rig.host("m1").drive().faults() = {};
  ASSERT_TRUE(rig.Settle());
  EXPECT_EQ(rig.ReadAll(), rig.contents());
}

}  // namespace
}  // namespace tercet::deep::flow_test
