// What the deep levels keep on the disk, and what they rewrite to keep it small.

#include "deep/rig.h"

namespace tercet::deep::space_test {
namespace {

constexpr int kKeys = 2000;

class Space : public testing::Test {
 protected:
  void SetUp() override {
    rig_.Place({"m1"}, {"b1"});
    ASSERT_TRUE(rig_.HandOff(rig_.Values(0, kKeys)));
    ASSERT_TRUE(rig_.Settle());
  }

  // Every `stride`th key from `first`, so that the runs' ranges overlap whether or not their keys do.
  Writes Spread(int first, int stride, int count) {
    Writes writes;
    for (int i = 0; i < count; ++i) writes.merge(rig_.Values(first + i * stride, 1));
    return writes;
  }

  uint64_t merges() { return rig_.holder("m1").load().merges_installed; }

  Rig rig_;
};

TEST_F(Space, AShardThatOnlyGrowsIsNotRewrittenUntilItsKeysAreOverwritten) {
  for (int i = 0; i < 4; ++i) ASSERT_TRUE(rig_.HandOff(Spread(kKeys + i, 4, kKeys)));
  ASSERT_TRUE(rig_.Settle());
  EXPECT_EQ(merges(), 0U);

  const uint64_t live = rig_.Describe().deep_bytes;
  ASSERT_TRUE(rig_.HandOff(rig_.Values(kKeys, 3 * kKeys)));
  ASSERT_TRUE(rig_.Settle());
  EXPECT_EQ(rig_.committed().runs.size(), 1U);
  EXPECT_LE(rig_.holder("b1").load().deep_bytes, live);
  EXPECT_EQ(rig_.ReadAll(), rig_.contents());
}

TEST_F(Space, AMergerKeepsSampledKeysOnlyOfLargeRunsAndCountsThemAsItsMemory) {
  const auto samples = [this] { return rig_.holder("m1").memory_bytes() - rig_.holder("b1").memory_bytes(); };
  const uint64_t of_large = samples();
  const uint64_t of_one_run = rig_.holder("b1").memory_bytes();
  EXPECT_GE(of_large, 256 * Rig::Key(0).size());
  for (int i = 1; i <= 4; ++i) ASSERT_TRUE(rig_.HandOff(rig_.Values(i * kKeys, 100)));
  ASSERT_TRUE(rig_.Settle());
  ASSERT_EQ(rig_.committed().runs.size(), 5U);
  EXPECT_EQ(samples(), of_large);
  EXPECT_EQ(rig_.holder("b1").memory_bytes(), 5 * of_one_run);
}

TEST_F(Space, ARunOfMostlyNewKeysCountsOnlyItsOverwrites) {
  ASSERT_TRUE(rig_.HandOff(rig_.Values(kKeys / 4, 2 * kKeys)));
  ASSERT_TRUE(rig_.Settle());
  EXPECT_EQ(merges(), 0U) << "1,500 dead keys, against 4,500";
  ASSERT_TRUE(rig_.HandOff(rig_.Values(0, kKeys)));
  ASSERT_TRUE(rig_.Settle());
  EXPECT_EQ(merges(), 1U);
}

// The shard is never idle, and the large values are few among many small ones.
class LargeValues : public Space, public testing::WithParamInterface<bool> {};

TEST_P(LargeValues, AreReclaimedWhileSmallWritesGoOn) {
  constexpr int kSmall = 40'000;
  constexpr int kLarge = 500;
  Writes first = rig_.Values(0, kSmall);
  first.merge(rig_.Values(kSmall, kLarge, 16 * kKiB));
  ASSERT_TRUE(rig_.HandOff(first));
  ASSERT_TRUE(rig_.Settle());
  ASSERT_GT(rig_.Describe().deep_bytes, 12'000'000U);

  ASSERT_TRUE(rig_.HandOff(GetParam() ? Rig::Deletions(kSmall, kLarge) : rig_.Values(kSmall, kLarge)));
  for (int second = 0; second < 10; ++second) {
    ASSERT_TRUE(rig_.HandOff(rig_.Values(second * 10, 10)));
    rig_.world.RunFor(1s);
  }
  EXPECT_LT(rig_.holder("b1").load().deep_bytes, 5'000'000U);
  EXPECT_EQ(rig_.ReadAll(), rig_.contents());
}

INSTANTIATE_TEST_SUITE_P(Space, LargeValues, testing::Bool(),
                         [](const auto& info) { return info.param ? "Deleted" : "OverwrittenBySmallOnes"; });

TEST_F(Space, LargeValuesThatOnlyGrowInNumberAreNotMerged) {
  for (int i = 0; i < 4; ++i) ASSERT_TRUE(rig_.HandOff(rig_.Values(kKeys + 100 * i, 100, 16 * kKiB)));
  ASSERT_TRUE(rig_.Settle());
  EXPECT_EQ(merges(), 0U);
}

struct Costs {
  double mean = 0;  // Of a backup's files, against the live data.
  double peak = 0;
  double rewrites = 0;  // Bytes merged for each byte handed off.
};

// Overwrites or deletes the keys that `draw` picks, for several turnovers. `large` of each 1,000 values are large.
Costs Churn(Rig& rig, uint64_t large, Function<int(int keys)> draw) {
  constexpr int kHandOffs = 240;
  const int keys = static_cast<int>(12'000'000 / (110 + 8 * large));
  rig.Place({"m1"}, {"b1"});
  sim::Random& random = rig.world.random();
  const auto value = [&](int key) { return rig.Values(key, 1, random.Next() % 1000 < large ? 8000 : 100); };
  const auto live_bytes = [&] {
    const auto run = MakeRun(*rig.node("w1").store, {rig.contents().begin(), rig.contents().end()}, 0, 1);
    return static_cast<double>(run->info().LiveBytes());
  };
  Writes all;
  for (int key = 0; key < keys; ++key) all.merge(random.OneIn(10) ? Writes() : value(key));
  EXPECT_TRUE(rig.HandOff(all));

  double live = 0;
  double mean = 0;
  double peak = 0;
  DeepLoad warm;
  for (int i = -kHandOffs / 3; i < kHandOffs; ++i) {
    Writes writes;
    for (int n = 0; n < keys / 50; ++n) {
      const int key = draw(keys);
      writes.merge(random.OneIn(10) ? Rig::Deletions(key, 1) : value(key));
    }
    EXPECT_TRUE(rig.HandOff(writes));
    rig.world.RunFor(10s);
    if (i <= 0) warm = rig.holder("m1").load();
    if (i < 0) continue;
    if (i % 20 == 0) live = live_bytes();
    const double space = static_cast<double>(rig.holder("b1").load().deep_bytes) / live;
    mean += space / kHandOffs;
    peak = std::max(peak, space);
  }
  const DeepLoad load = rig.holder("m1").load();
  const double rewrites = static_cast<double>(load.merged_bytes - warm.merged_bytes) /
                          static_cast<double>(load.hand_off_bytes - warm.hand_off_bytes);
  testing::Test::RecordProperty("mean_peak_rewrites", testing::PrintToString(std::tuple(mean, peak, rewrites)));
  return {mean, peak, rewrites};
}

int Below(Rig& rig, int bound) { return static_cast<int>(rig.world.random().Next() % bound); }

// The parameter is the share of the keys, in thousandths, whose values are large.
class SteadyState : public testing::TestWithParam<uint64_t> {};

TEST_P(SteadyState, OverwritesAndDeletesThatNeverPauseTakeLittleSpace) {
  Rig rig;
  const Costs costs = Churn(rig, GetParam(), [&](int keys) { return Below(rig, keys); });
  EXPECT_LE(costs.mean, 1.3);
  EXPECT_LE(costs.peak, 1.5);
  EXPECT_LE(costs.rewrites, 5);
}

INSTANTIATE_TEST_SUITE_P(Space, SteadyState, testing::Values(0, 10, 1000), testing::PrintToStringParamName());

TEST(Lifetimes, QuietValuesAreNotMovedAlongWithBusyOnes) {
  Rig rig;
  const Costs costs = Churn(rig, 1000, [&](int keys) { return Below(rig, Below(rig, 10) == 0 ? keys : keys / 10); });
  EXPECT_LE(costs.mean, 1.3);
  EXPECT_LE(costs.rewrites, 1.2);
}

TEST(Lifetimes, ValuesThatAreOverwrittenInTurnAreSeldomMoved) {
  Rig rig;
  const Costs costs = Churn(rig, 1000, [next = 0](int keys) mutable { return next++ % keys; });
  EXPECT_LE(costs.mean, 1.3);
  EXPECT_LE(costs.rewrites, 0.2);
}

TEST(Lifetimes, AClusterThatAllowsMoreGarbageMovesLess) {
  Rig rig;
  rig.map.settings = {{"garbage_percent", 50, 1}};
  const Costs costs = Churn(rig, 1000, [&](int keys) { return Below(rig, keys); });
  EXPECT_LE(costs.mean, 1.5);
  EXPECT_LE(costs.rewrites, 1);
}

TEST(RoomLeft, LeavesOutPassingFilesAsFarAsTheyFitAboveTheLine) {
  const auto left = [](uint64_t lasting, uint64_t passing) {
    const uint64_t bytes = (lasting + passing) * kGiB;
    return RoomLeft({.total_bytes = 22 * kGiB, .free_bytes = 22 * kGiB - bytes}, Settings(),
                    {.bytes = bytes, .shards = 12, .passing_bytes = passing * kGiB});
  };
  EXPECT_EQ(left(12, 0), 4 * kGiB);
  EXPECT_EQ(left(12, 4), 4 * kGiB);
  EXPECT_EQ(left(12, 7), 1 * kGiB);
  EXPECT_EQ(left(12, 8), 0);
  EXPECT_EQ(left(16, 0), 0);
}

TEST_F(Space, TheInputsOfAMergeGoSoonUnlessAReadStillUsesThem) {
  const DeepReader reader = rig_.node("w1").manifest_owners->Reader(kShard);
  for (const bool reading : {false, true}) {
    const LogIndex before = rig_.committed().covered;
    const uint64_t merged = merges();
    ASSERT_TRUE(rig_.HandOff(rig_.Values(0, 2 * kKeys)));
    ASSERT_TRUE(rig_.HandOff(rig_.Values(0, 2 * kKeys)));
    for (int i = 0; i < 15; ++i) {
      if (reading) {
        ASSERT_TRUE(rig_.Await(reader, {.keys = {Rig::Key(0)}}, before, before));
      }
      rig_.world.RunFor(100ms);
    }
    ASSERT_GT(merges(), merged);
    EXPECT_EQ(rig_.holder("m1").load().deep_bytes > rig_.Describe().deep_bytes, reading);
  }
}

}  // namespace
}  // namespace tercet::deep::space_test
