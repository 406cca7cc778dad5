// A holder is not sent the values that it has.

#include <gmock/gmock.h>

#include "deep/rig.h"

namespace tercet::deep::rebuild_test {
namespace {

constexpr int kValues = 600;
constexpr size_t kValueBytes = 8 * kKiB;

class Rebuild : public testing::Test {
 protected:
  void SetUp() override {
    rig_.Place({"m1"}, {"b1", "b2"});
    ASSERT_TRUE(rig_.HandOff(rig_.Values(0, kValues, kValueBytes)));
    ASSERT_TRUE(rig_.Settle());
  }

  // Deletes two values in three, and returns the bytes that were pulled until the rest had moved to a new file.
  uint64_t Reclaim() {
    const uint64_t before = rig_.world.counter("deep.pulled_bytes");
    Writes deletions;
    for (int i = 0; i < kValues; i += 3) deletions.merge(Rig::Deletions(i + 1, 2));
    EXPECT_TRUE(rig_.HandOff(deletions));
    EXPECT_TRUE(rig_.world.RunUntil([this] { return rig_.Describe().deep_bytes < kValues * kValueBytes / 2; }, 2min));
    EXPECT_TRUE(rig_.Settle());
    for (const char* backup : {"b1", "b2"})
      EXPECT_EQ(rig_.ReadAll(rig_.holder(backup).Reader(kShard)), rig_.contents());
    return rig_.world.counter("deep.pulled_bytes") - before;
  }

  Rig rig_;
};

TEST_F(Rebuild, AReclaimSendsOnlyTables) {
  EXPECT_LT(Reclaim(), 10 * kValueBytes);
  EXPECT_EQ(rig_.world.counter("deep.rebuilt_bytes"), 2 * (kValues / 3) * kValueBytes);
}

TEST_F(Rebuild, AValueThatHasRottedOnOneHolderIsPulledAndNotPassedOn) {
  const FileId values = rig_.committed().runs.at(0).values.at(0).file.id;
  ASSERT_TRUE(rig_.host("b1").drive().Damage(rig_.FilesOnDisk("b1").at(values), 300 * kValueBytes + 5));
  EXPECT_LT(Reclaim(), 20 * kValueBytes);
  EXPECT_EQ(rig_.world.counter("deep.rebuild_gaps"), 1U);
  EXPECT_EQ(rig_.world.counter("deep.pulls_mismatched"), 0U);
}

TEST_F(Rebuild, AHandOffIsPulledWholeByAHolderWhoseTopHasOtherValues) {
  std::string batch;
  for (const auto& [key, value] : rig_.Values(0, kValues, kValueBytes)) AppendMutation(batch, {key, value}, kKiB);
  rig_.holder("b1").SetTopSource(
      [&batch](ShardId, LogIndex, Callback<ValueStock> done) { done({.batches = {batch}}); });
  ASSERT_TRUE(rig_.HandOff(rig_.Values(0, kValues, kValueBytes)));
  ASSERT_TRUE(rig_.Settle());
  EXPECT_EQ(rig_.ReadAll(rig_.holder("b1").Reader(kShard)), rig_.contents());
  EXPECT_THAT(rig_.world.counter("deep.rebuild_gaps"), testing::AllOf(testing::Gt(0U), testing::Lt(20U)))
      << "each is a round trip, and strides that did not grow would make 75";
}

}  // namespace
}  // namespace tercet::deep::rebuild_test
