#include "log/epoch/salvage_mark.h"

#include <gtest/gtest.h>

#include "cluster/salvage_rank.h"
#include "log/protocol/succession.h"

namespace tercet::salvage_mark_test {
namespace {

Opening OpeningAt(Epoch epoch, LogIndex index) { return {{epoch}, {{{{1, 1}, 1}, {epoch, index}}}}; }

TEST(SalvageMark, AnOrdinaryOpeningStaysAsItIs) {
  Opening opening = OpeningAt({2, 2}, 100);
  EXPECT_FALSE(MarkIfSalvaged(opening, Waiver::kNone));
  EXPECT_EQ(opening.index(), 100U);
  EXPECT_EQ(opening.checkpoint.salvaged, Epoch{});
}

TEST(SalvageMark, ALeapThatTheFirstReleaseLeftUnmarkedIsMarkedOnce) {
  Opening opening = OpeningAt({2, 2}, kSalvageLeap + 100);
  EXPECT_TRUE(MarkIfSalvaged(opening, Waiver::kNone));
  EXPECT_EQ(opening.index(), kSalvageLeap + 100);
  EXPECT_EQ(opening.checkpoint.salvaged, (Epoch{2, 2}));
  EXPECT_FALSE(MarkIfSalvaged(opening, Waiver::kNone));
}

TEST(SalvageMark, ASalvageOutranksAnEarlierOneOfWhichItKnowsNothing) {
  constexpr Duration kNow = 57 * 365 * 24h;
  Opening first = OpeningAt({SalvageEpochNumber(5000, kNow), 1}, 1'000'000);
  Opening second = OpeningAt({SalvageEpochNumber(0, kNow + 1min), 1}, 2);
  ASSERT_TRUE(MarkIfSalvaged(first, Waiver::kSilence));
  ASSERT_TRUE(MarkIfSalvaged(second, Waiver::kSilence));
  EXPECT_EQ(first.resumes_at(), 1'000'000U);
  EXPECT_GT(second.placement.epoch.number, first.placement.epoch.number + 10'000);
  EXPECT_GT(second.index(), first.index() + 1'000'000'000);
}

TEST(SalvageMark, SalvagesInARowDoNotRunAheadOfTheClock) {
  constexpr Duration kNow = 57 * 365 * 24h;
  Opening last = OpeningAt({1, 1}, 100);
  for (int i = 0; i < 3; ++i) {
    last = OpeningAt({SalvageEpochNumber(last.placement.epoch.number, kNow), 1}, last.index() + 100);
    ASSERT_TRUE(MarkIfSalvaged(last, Waiver::kSilence));
  }
  Opening blind = OpeningAt({SalvageEpochNumber(0, kNow + 5s), 1}, 2);
  ASSERT_TRUE(MarkIfSalvaged(blind, Waiver::kLoss));
  EXPECT_GT(blind.index(), last.index() + 1'000'000);
}

TEST(SalvageMark, ATrimFromAHistoryThatWasGivenUpCostsNoRecord) {
  const Epoch mark{2000, 1};
  Opening parent = OpeningAt(mark, 500);
  parent.checkpoint = {.covered = 499, .salvaged = mark};
  const SealReply member{
      .memory = {.salvaged = mark},
      .holding = {.end = 600, .opening = parent, .checkpoint_index = 500, .checkpoint = parent.checkpoint},
      .extents = {{mark, 500, 600}}};
  const SealReply returned{.memory = {.trimmed = 9000}};
  const Opening opening =
      Salvage({parent.placement, true, {{NodeId{1}, member}, {NodeId{2}, returned}}}, parent.checkpoint, {{4000, 1}});
  EXPECT_TRUE(opening.lineage.Includes(mark, 600));
}

TEST(SalvageMark, AWrongClockNeitherTakesTheEpochBackNorUsesUpTheIndexes) {
  EXPECT_GT(SalvageEpochNumber(5000, 0s), 5000U);
  const Epoch far{SalvageEpochNumber(0, Duration::max()), 1};
  EXPECT_LT(LeastIndexOfSalvage(far), LogIndex{1} << 63);
  EXPECT_GT(LeastVersionOfSalvage({SalvageEpochNumber(far.number, 0s), 1}), LeastVersionOfSalvage(far));
}

}  // namespace
}  // namespace tercet::salvage_mark_test
