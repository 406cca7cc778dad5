#include "deep/merge/merge_policy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "deep/common/pacing.h"

namespace tercet::deep::merge_policy_test {
namespace {

constexpr uint64_t kEntryBytes = 100;

RunInfo RunOf(uint64_t bytes, uint64_t tombstones = 0) {
  return {.table = {.bytes = bytes}, .entries = bytes / kEntryBytes, .tombstones = tombstones};
}

// Each run's keys are drawn evenly from the oldest's.
ShardShape ShapeOf(const std::vector<RunInfo>& runs, Duration idle = 0s) {
  ShardShape shape{runs, std::vector<bool>(runs.size(), true), {}, idle, 60s};
  double absent = 1;
  for (const RunInfo& run : runs) {
    shape.shadowed.push_back(1 - absent);
    absent *= 1 - std::min(1.0, static_cast<double>(run.entries) / static_cast<double>(runs.back().entries));
  }
  return shape;
}

struct Costs {
  double rewrites = 0;  // Bytes that merges wrote, for each byte handed off.
  double space = 0;     // The most that was ever kept after merging, against the live data.
  size_t runs = 0;
};

// Hands off equal runs of keys drawn evenly from a shard of `live` bytes, and merges at once whatever is planned.
Costs Overwrite(uint64_t live, uint64_t hand_off, int count) {
  std::vector<RunInfo> runs{RunOf(live)};
  Costs costs;
  for (int i = 0; i < count; ++i) {
    runs.insert(runs.begin(), RunOf(hand_off));
    for (auto plans = PlanMerges(ShapeOf(runs)); !plans.empty(); plans = PlanMerges(ShapeOf(runs))) {
      const auto first = runs.begin() + static_cast<ptrdiff_t>(plans[0].first);
      const auto end = first + static_cast<ptrdiff_t>(plans[0].count);
      double absent = 1;
      std::for_each(first, end, [&](const RunInfo& run) { absent *= 1 - 1.0 * run.table.bytes / live; });
      const auto bytes = static_cast<uint64_t>(std::llround((1 - absent) * live));
      runs.insert(runs.erase(first, end), RunOf(bytes));
      costs.rewrites += 1.0 * bytes / hand_off / count;
    }
    uint64_t total = 0;
    for (const RunInfo& run : runs) total += run.table.bytes;
    costs.space = std::max(costs.space, 1.0 * total / live);
    costs.runs = std::max(costs.runs, runs.size());
  }
  return costs;
}

TEST(MergePolicy, OverwritesCostFewRewritesAndBoundedSpaceAndRuns) {
  for (const uint64_t live : {64 * kMiB, 1 * kGiB, 8 * kGiB}) {
    const Costs costs = Overwrite(live, 16 * kMiB, 5000);
    RecordProperty(std::to_string(live / kMiB) + "MiB",
                   testing::PrintToString(std::tuple(costs.rewrites, costs.space, costs.runs)));
    EXPECT_LE(costs.rewrites, 5);
    EXPECT_LE(costs.space, 1.5);
    EXPECT_LT(costs.runs, kSlowAtRuns);
  }
}

TEST(MergePolicy, AFullMergeWaitsForItsNodeUnlessTheShardIsIdleOrFarOut) {
  const RunInfo old = RunOf(100 * kMiB);
  EXPECT_TRUE(PlanMerges(ShapeOf({RunOf(60 * kMiB), old})).at(0).can_wait);
  EXPECT_FALSE(PlanMerges(ShapeOf({RunOf(60 * kMiB), old}, 60s)).at(0).can_wait);
  EXPECT_FALSE(PlanMerges(ShapeOf({RunOf(80 * kMiB), RunOf(80 * kMiB), old})).at(0).can_wait);
}

TEST(MergePolicy, OnTightDisksAFullMergeComesSoonerButKeepsToItsTurnUntilOneIsFull) {
  const std::vector runs{RunOf(15 * kMiB), RunOf(100 * kMiB)};
  ShardShape shape = ShapeOf(runs);
  EXPECT_TRUE(PlanMerges(shape).empty());
  shape.cramped = true;
  shape.spare_bytes = 10 * kMiB;
  EXPECT_TRUE(PlanMerges(shape).at(0).can_wait);
  EXPECT_FALSE(HasRoom(BulkOf(shape), shape.spare_bytes));
  EXPECT_TRUE(HasRoom(BulkOf(shape), 2 * shape.spare_bytes));
  shape.spare_bytes = 0;
  EXPECT_FALSE(PlanMerges(shape).at(0).can_wait);
}

TEST(MergePolicy, ANodeHasRoomAgainOnceEnoughMergesHaveBegun) {
  const std::vector runs{RunOf(60 * kMiB), RunOf(100 * kMiB)};
  const auto node_with = [&](int merging) {
    Bulk bulk;
    for (int i = 0; i < 10; ++i) {
      ShardShape shape = ShapeOf(runs);
      shape.free.assign(2, i >= merging);
      bulk += BulkOf(shape);
    }
    return bulk;
  };
  EXPECT_FALSE(HasRoom(node_with(5)));
  EXPECT_TRUE(HasRoom(node_with(6)));
}

TEST(MergePolicy, NewRunsMergeWhileOldOnesAreBusyOrMissing) {
  const std::vector<RunInfo> runs(9, RunOf(kMiB));
  ShardShape shape = ShapeOf(runs);
  shape.free[7] = false;
  const auto plans = PlanMerges(shape);
  ASSERT_EQ(plans.size(), 1U);
  EXPECT_EQ(plans[0].first, 0U);
  EXPECT_EQ(plans[0].count, 7U);
  EXPECT_FALSE(plans[0].includes_oldest);
}

TEST(MergePolicy, TombstonesThatDeleteNothingAreGarbageThemselves) {
  const auto plans_with = [](uint64_t tombstones) {
    const std::vector runs{RunOf(40 * kMiB, tombstones), RunOf(100 * kMiB)};
    ShardShape shape = ShapeOf(runs);
    shape.shadowed = {0, 0};
    return PlanMerges(shape);
  };
  EXPECT_TRUE(plans_with(0).empty());
  EXPECT_TRUE(plans_with(40 * kMiB / kEntryBytes).at(0).includes_oldest);
}

// Gives the most that one merge wrote.
uint64_t MergeUntilSettled(std::vector<RunInfo>& runs, uint64_t room_bytes = UINT64_MAX) {
  uint64_t most = 0;
  RunInfo& run = runs.at(0);
  ShardShape shape = ShapeOf(runs);
  shape.room_bytes = room_bytes;
  for (uint64_t number = 0; !PlanMerges(shape).empty();) {
    MergePlan plan = PlanMerges(shape).front();
    std::map<Cohort, uint64_t> outputs;
    std::erase_if(run.values, [&](const ValueFileUse& use) {
      if (plan.reclaim.contains(use.file.id)) outputs[plan.cohorts[use.file.id]] += use.live_bytes;
      return plan.reclaim.contains(use.file.id);
    });
    for (const auto& [cohort, moved] : outputs) run.values.push_back({{{2, number++}, moved}, moved});
    most = std::max(most, plan.work_bytes);
  }
  return most;
}

TEST(MergePolicy, AHugeShardIsReclaimedInSlices) {
  std::vector runs{RunOf(400 * kMiB)};
  for (uint64_t i = 0; i < 1000; ++i) runs[0].values.push_back({{{1, i}, 250 * kMiB}, 135 * kMiB});
  EXPECT_LE(MergeUntilSettled(runs, 14 * kGiB), kGiB);
  uint64_t bytes = 0;
  for (const FileInfo& file : runs[0].Files()) bytes += file.bytes;
  EXPECT_LT(static_cast<double>(bytes) / static_cast<double>(runs[0].LiveBytes()), 1.3);
}

TEST(MergePolicy, WithRoomToSpareALargeTableIsATenthOfAReclaimAndNoFileIsHuge) {
  std::vector runs{RunOf(740 * kMiB)};
  for (uint64_t i = 0; i < 1000; ++i) runs[0].values.push_back({{{1, i}, 100 * kMiB}, 60 * kMiB});
  const uint64_t most = MergeUntilSettled(runs, 500 * kGiB);
  EXPECT_GE(most, 10 * runs[0].table.bytes);
  EXPECT_LE(most, 13 * runs[0].table.bytes);
  for (const FileInfo& file : runs[0].Files()) EXPECT_LT(file.bytes, kGiB);
}

TEST(MergePolicy, NoRoomMakesASliceLargerThanTwelveGibibytes) {
  std::vector runs{RunOf(3 * kGiB)};
  for (uint64_t i = 0; i < 1000; ++i) runs[0].values.push_back({{{1, i}, 250 * kMiB}, 135 * kMiB});
  const uint64_t most = MergeUntilSettled(runs);
  EXPECT_GT(most, 11 * kGiB);
  EXPECT_LE(most, 12 * kGiB);
}

TEST(MergePolicy, TheTableOfAShardOfSomeGigabytesIsATenthOfWhatAReclaimWrites) {
  std::vector runs{RunOf(70 * kMiB)};
  for (uint64_t i = 0; i < 1000; ++i) runs[0].values.push_back({{{1, i}, 7 * kMiB}, 4 * kMiB});
  EXPECT_GE(PlanMerges(ShapeOf(runs)).at(0).work_bytes, 10 * runs[0].table.bytes);
}

TEST(MergePolicy, ABusyShardLeavesYoungValueFilesToDieByThemselves) {
  RunInfo run = RunOf(kMiB);
  run.upto = 1000;
  run.values = {{{{1, 1}, 100 * kMiB}, 75 * kMiB, 0, 1}, {{{1, 2}, 10 * kMiB}, 3 * kMiB, 0, 990}};
  EXPECT_EQ(PlanMerges(ShapeOf({run})).at(0).reclaim, (std::set<FileId>{{1, 1}}));
  EXPECT_EQ(PlanMerges(ShapeOf({run}, 60s)).at(0).cohorts, (Cohorts{{{1, 1}, 1}, {{1, 2}, 0}}));
}

TEST(MergePolicy, AFullDiskReclaimsTheRunThatItHasRoomFor) {
  std::vector runs{RunOf(kMiB), RunOf(100 * kMiB)};
  runs[0].values = {{{{1, 1}, 200 * kMiB}, 10 * kMiB}};
  runs[1].values = {{{{1, 2}, 250 * kMiB}, 50 * kMiB}};
  ShardShape shape = ShapeOf(runs);
  shape.cramped = true;
  shape.room_bytes = 40 * kMiB;
  const MergePlan plan = PlanMerges(shape).at(0);
  EXPECT_EQ(plan.reclaim, (std::set<FileId>{{1, 1}}));
  EXPECT_LE(plan.work_bytes, shape.room_bytes);
}

TEST(MergePolicy, SoundValueFilesAreJoinedOnlyWhenAShardHasTooMany) {
  std::vector runs{RunOf(20 * kMiB)};
  for (uint64_t i = 0; i < 9200; ++i) {
    runs[0].values.push_back({{{1, i}, 7 * kMiB}, 7 * kMiB});
    if (i == 8000) {
      EXPECT_TRUE(PlanMerges(ShapeOf(runs)).empty());
    }
  }
  EXPECT_LE(MergeUntilSettled(runs), 300 * kMiB);
  EXPECT_LT(runs[0].values.size(), 8300U);
}

TEST(MergePolicy, AManifestStaysSmallBesideSmallFiles) {
  std::vector runs{RunOf(kMiB)};
  for (uint64_t i = 0; i < 8000; ++i) runs[0].values.push_back({{{1, i}, 130 * kKiB}, 130 * kKiB});
  MergeUntilSettled(runs);
  EXPECT_LT(runs[0].values.size(), 4100U);
}

TEST(MergePolicy, OnlyNeighboursAreJoinedAndThoseThatWillLiveLongestFirst) {
  constexpr uint64_t kFiles = 9000;
  for (const bool expiring : {false, true}) {
    std::vector runs{RunOf(100 * kMiB)};
    runs[0].upto = kFiles;
    // Their order in the run says nothing of their ends.
    const auto end_of = [](uint64_t number) { return 1 + number * 7919 % kFiles; };
    for (uint64_t i = 0; i < kFiles; ++i) {
      const UnixMs deadline = expiring ? 60'000 * end_of(i) : 0;
      runs[0].values.push_back({{{1, i}, 1200 * kKiB}, 1200 * kKiB, deadline, expiring ? 1 : end_of(i)});
    }
    const MergePlan plan = PlanMerges(ShapeOf(runs)).at(0);
    std::map<Cohort, std::set<uint64_t>> ends;
    for (const FileId file : plan.reclaim) ends[plan.cohorts.at(file)].insert(end_of(file.number));
    EXPECT_GT(plan.reclaim.size(), 800U);
    for (const auto& [cohort, joined] : ends) {
      EXPECT_LE(*joined.rbegin() - *joined.begin(), kFiles / 16);
      EXPECT_GT(*joined.begin(), kFiles * 3 / 4);
    }
  }
}

TEST(MergePolicy, FilesAreJoinedWhateverTheMergeNodesClockSays) {
  constexpr UnixMs kNow = 1'800'000'000'000;
  constexpr UnixMs kDay = 86'400'000;
  std::vector runs{RunOf(100 * kMiB)};
  for (uint64_t i = 0; i < 9000; ++i)
    runs[0].values.push_back({{{1, i}, 1200 * kKiB}, 1200 * kKiB, kNow + kDay + 27'000 * i});
  for (const UnixMs clock : {UnixMs{0}, kNow, kNow + 2 * kDay, kNow + 5 * kDay, kNow + 365 * kDay}) {
    ShardShape shape = ShapeOf(runs);
    shape.local_wall = clock;
    const std::vector<MergePlan> plans = PlanMerges(shape);
    ASSERT_EQ(plans.size(), 1U) << clock;
    std::set<Cohort> outputs;
    for (const FileId file : plans[0].reclaim) outputs.insert(plans[0].cohorts.at(file));
    EXPECT_GT(plans[0].reclaim.size() - outputs.size(), 800U) << clock;
  }
}

TEST(MergePolicy, ShardsThatAreWrittenAlikeDoNotComeDueTogether) {
  for (const ShardId first : {0, 100}) {
    constexpr ShardId kShards = 12;
    std::map<size_t, ShardId> due_after;
    for (ShardId shard = first; shard < first + kShards; ++shard) {
      std::vector runs{RunOf(kGiB)};
      const auto due = [&] {
        ShardShape shape = ShapeOf(runs);
        shape.stagger = StaggerOf(shard);
        return !PlanMerges(shape).empty();
      };
      while (!due()) runs.insert(runs.begin(), RunOf(kMiB));
      ++due_after[runs.size()];
    }
    for (const auto& [runs, shards] : due_after) EXPECT_LE(shards, kShards / 3) << first;
  }
}

TEST(MergePolicy, AFewDeletionsSettleLaterInALargerShard) {
  EXPECT_TRUE(PlanMerges(ShapeOf({RunOf(kKiB, 1), RunOf(kMiB)}, 59s)).empty());
  EXPECT_EQ(PlanMerges(ShapeOf({RunOf(kKiB, 1), RunOf(kMiB)}, 60s)).size(), 1U);
  EXPECT_TRUE(PlanMerges(ShapeOf({RunOf(kKiB, 1), RunOf(kGiB)}, 60s)).empty());
  EXPECT_EQ(PlanMerges(ShapeOf({RunOf(kKiB, 1), RunOf(kGiB)}, 2h)).size(), 1U);
  EXPECT_TRUE(PlanMerges(ShapeOf({RunOf(kGiB)}, 100h)).empty());
}

TEST(MergePolicy, ReclaimsTheDeadestValueFilesAndLeavesTheRest) {
  RunInfo run = RunOf(kMiB);
  for (const uint64_t live : {10, 95, 40, 100}) run.values.push_back({{{1, live}, 100 * kMiB}, live * kMiB});
  const auto plans = PlanMerges(ShapeOf({run}));
  ASSERT_EQ(plans.size(), 1U);
  EXPECT_EQ(plans[0].reclaim, (std::set<FileId>{{1, 10}, {1, 40}}));
}

TEST(MergePolicy, ATenthOfDeadValuesIsReclaimedWhenAShardIsIdleOrADiskIsFull) {
  std::vector runs{RunOf(kMiB)};
  for (uint64_t i = 0; i < 10; ++i) runs[0].values.push_back({{{1, i}, 10 * kMiB}, 9 * kMiB});
  ShardShape shape = ShapeOf(runs);
  EXPECT_TRUE(PlanMerges(shape).empty());
  EXPECT_GE(PlanMerges(ShapeOf(runs, 60s)).at(0).reclaim.size(), 9U);
  shape.cramped = true;
  EXPECT_GE(PlanMerges(shape).at(0).reclaim.size(), 9U);
}

TEST(MergePolicy, AReclaimFitsTheRoomThatIsLeft) {
  std::vector runs{RunOf(kMiB)};
  for (uint64_t i = 0; i < 10; ++i) runs[0].values.push_back({{{1, i}, 30 * kMiB}, 10 * kMiB});
  ShardShape shape = ShapeOf(runs);
  for (const uint64_t room : {12 * kMiB, 50 * kMiB}) {
    shape.room_bytes = room;
    EXPECT_LE(PlanMerges(shape).at(0).work_bytes, room);
  }
  shape.room_bytes = 5 * kMiB;
  EXPECT_TRUE(PlanMerges(shape).empty());
}

TEST(MergePolicy, RunsAreThinnedOneByOneWhereAllDoNotFit) {
  const std::vector runs{RunOf(20 * kMiB, 200'000), RunOf(30 * kMiB), RunOf(100 * kMiB)};
  ShardShape shape = ShapeOf(runs);
  shape.shadowed = {0, 0.5, 0.5};
  const auto planned = [&](uint64_t room) {
    shape.room_bytes = room;
    const MergePlan plan = PlanMerges(shape).at(0);
    return std::tuple(plan.thins, plan.first, plan.count);
  };
  EXPECT_EQ(planned(100 * kMiB), std::tuple(false, 0U, 3U));
  EXPECT_EQ(planned(80 * kMiB), std::tuple(true, 2U, 1U));
  EXPECT_EQ(planned(40 * kMiB), std::tuple(true, 1U, 1U));
}

TEST(MergePolicy, AShardAtItsLimitAlwaysHasAMerge) {
  std::vector<RunInfo> runs;
  runs.reserve(kStopAtRuns);
  for (size_t i = 0; i < kStopAtRuns; ++i) runs.push_back(RunOf(kMiB << (2 * (i % 5))));
  runs.back() = RunOf(1024 * kGiB);
  EXPECT_FALSE(PlanMerges(ShapeOf(runs)).empty());
}

TEST(MergePolicy, HandOffsSlowGraduallyBeforeTheyStop) {
  EXPECT_EQ(HandOffSpacing(kSlowAtRuns), 0s);
  for (size_t runs = kSlowAtRuns; runs < kStopAtRuns; ++runs) EXPECT_LT(HandOffSpacing(runs), HandOffSpacing(runs + 1));
  EXPECT_EQ(HandOffSpacing(kStopAtRuns), Duration::max());
}

// Copies for 30 s beside a log whose syncs take `calm`, and five times that while the copy is over `spare`. Returns the
// mean rate.
double MeanCopyRate(CopyRate& rate, Duration calm, uint64_t spare) {
  constexpr int kTicks = 300;
  double sum = 0;
  for (int tick = 0; tick < kTicks; ++tick) {
    rate.SetLatency(rate.bytes_per_second() > spare ? 5 * calm : calm);
    rate.NoteCopying();
    rate.Adjust();
    sum += static_cast<double>(rate.bytes_per_second());
  }
  return sum / kTicks;
}

TEST(CopyRate, FindsWhatTheDiskCanSpare) {
  CopyRate rate(kGiB);
  EXPECT_GT(MeanCopyRate(rate, 2ms, kGiB), 0.9 * kGiB);
  EXPECT_NEAR(MeanCopyRate(rate, 2ms, 400 * kMiB), 370 * kMiB, 40 * kMiB);
  EXPECT_GT(MeanCopyRate(rate, 2ms, kGiB), 0.9 * kGiB);
}

TEST(CopyRate, IsNotHeldAtItsFloorBySlownessOfAnotherCause) {
  CopyRate rate(kGiB);
  MeanCopyRate(rate, 1ms, kGiB);
  EXPECT_GT(MeanCopyRate(rate, 20ms, kGiB), 0.7 * kGiB);
}

TEST(MergePace, FollowsHandOffsAndHasNoLimitByTheTimeTheyAreHeldBack) {
  const auto bulk = [](uint64_t garbage_percent, size_t runs) {
    return Bulk{10, 10 * runs, 100 * kGiB, garbage_percent * kGiB};
  };
  constexpr double kHandedOver = 10.0 * kMiB;
  const uint64_t calm = MergePace(bulk(8, 6), kHandedOver).value();
  EXPECT_EQ(calm, 30 * kMiB);
  EXPECT_EQ(MergePace(bulk(25, 9), kHandedOver), calm);
  EXPECT_EQ(MergePace(bulk(8, 6), 10 * kHandedOver), 10 * calm);
  EXPECT_GT(MergePace(bulk(8, 6), 0), 0U);
  EXPECT_GT(MergePace(bulk(35, 6), kHandedOver), 3 * calm);
  EXPECT_GT(MergePace(bulk(8, 14), kHandedOver), 3 * calm);
  EXPECT_EQ(MergePace(bulk(8, 6), kHandedOver, 8 * kGiB), calm);
  EXPECT_GT(MergePace(bulk(8, 6), kHandedOver, 5 * kGiB).value(), 3 * calm);
  EXPECT_EQ(MergePace(bulk(8, 6), 0, kGiB), std::nullopt);
  EXPECT_EQ(MergePace(bulk(0, 6), 0, 0), std::nullopt);
  for (const Bulk& strained : {bulk(51, 6), bulk(8, 19)}) {
    EXPECT_GT(Strain(strained, 0), 0);
    EXPECT_EQ(MergePace(strained, 0), std::nullopt);
  }
}

}  // namespace
}  // namespace tercet::deep::merge_policy_test
