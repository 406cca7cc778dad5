// What the deep levels keep on the disk, and what they rewrite to keep it small.

#include "deep/rig.h"

namespace tercet::deep {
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

TEST_F(Space, ARunOfMostlyNewKeysCountsOnlyItsOverwrites) {
  ASSERT_TRUE(rig_.HandOff(rig_.Values(kKeys / 4, 2 * kKeys)));
  ASSERT_TRUE(rig_.Settle());
  EXPECT_EQ(merges(), 0U) << "1,500 dead keys, against 4,500";
  ASSERT_TRUE(rig_.HandOff(rig_.Values(0, kKeys)));
  ASSERT_TRUE(rig_.Settle());
  EXPECT_EQ(merges(), 1U);
}

TEST_F(Space, TheInputsOfAMergeGoSoonUnlessAReadStillUsesThem) {
  const DeepReader reader = rig_.node("w1").stewards->Reader(kShard);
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
}  // namespace tercet::deep
