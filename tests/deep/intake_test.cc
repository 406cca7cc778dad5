#include "deep/merge/hand_off_throttle.h"

#include <gmock/gmock.h>

#include "base/units.h"

namespace tercet::deep::intake_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Gear : public testing::Test {
 protected:
  std::vector<ShardId> called;
  HandOffThrottle intake{[this](ShardId shard) { called.push_back(shard); }};
};

TEST_F(Gear, LevelsInShapeTakeAnything) {
  intake.Tick(0, 0);
  EXPECT_TRUE(intake.Ask(1, kGiB));
  EXPECT_TRUE(intake.Ask(2, kGiB));
  // What was taken then is not owed later.
  intake.Tick(0.5, kKiB);
  EXPECT_TRUE(intake.Ask(3, kKiB));
}

TEST_F(Gear, UnderStrainHandOffsFollowMergesInOrder) {
  intake.Tick(0.5, 0);
  for (const ShardId shard : {7, 3, 7, 5, 9}) EXPECT_FALSE(intake.Ask(shard, kMiB));
  intake.Withdraw(5);
  intake.Tick(0.5, 0);
  EXPECT_THAT(called, IsEmpty());
  intake.Tick(0.5, 2 * kMiB);
  EXPECT_THAT(called, ElementsAre(7));
  EXPECT_TRUE(intake.Ask(7, kMiB));
  EXPECT_FALSE(intake.Ask(7, kMiB));
  intake.Tick(0.5, 6 * kMiB);
  EXPECT_THAT(called, ElementsAre(7, 3, 9, 7));
}

TEST_F(Gear, ItEngagesLateAndHoldsForAsLongAsHandOffsWait) {
  intake.Tick(0.4, 0);
  EXPECT_TRUE(intake.Ask(1, kGiB));
  intake.Tick(0.5, 0);
  EXPECT_FALSE(intake.Ask(2, kMiB));
  intake.Tick(0.2, 0);
  EXPECT_THAT(called, IsEmpty());
  intake.Tick(0.2, kMiB);
  EXPECT_THAT(called, ElementsAre(2));
  intake.Tick(0.2, 0);
  EXPECT_TRUE(intake.Ask(3, kGiB));
}

TEST_F(Gear, AtTheBoundNothingPassesUntilTheStrainIsGone) {
  intake.Tick(1, kGiB);
  EXPECT_FALSE(intake.Ask(1, 1));
  intake.Tick(1.5, kGiB);
  EXPECT_THAT(called, IsEmpty());
  intake.Tick(0, 0);
  EXPECT_THAT(called, ElementsAre(1));
}

}  // namespace
}  // namespace tercet::deep::intake_test
