#include "archive/ship/log_headway.h"

#include <gtest/gtest.h>

namespace tercet::archive::log_headway_test {
namespace {

class Headway : public testing::Test {
 protected:
  // Writes an object over a link, while clients write too. Both rates are in bytes a second. Returns what they wrote.
  uint64_t Write(uint64_t bytes, uint64_t link, uint64_t writes) {
    const auto sent = headway.BeginTry(now);
    uint64_t owed = 0;
    for (; *sent < bytes; *sent += link, owed += writes) {
      headway.Look(now += 1s);
      headway.OnOwed(writes);
      troubled |= headway.Stalled(now) || headway.losing_ground();
    }
    headway.OnWritten(bytes, false, now);
    return owed;
  }

  LogHeadway headway;
  Instant now;
  bool troubled = false;
};

TEST_F(Headway, IsNoTroubleHoweverLongABacklogTakesOnALinkThatIsFasterThanTheWrites) {
  for (uint64_t bytes = 60'000; bytes > 7'000;) bytes = Write(bytes, 1000, 700);
  EXPECT_FALSE(troubled);
}

TEST_F(Headway, IsTroubleOnALinkThatIsSlowerThanTheWrites) {
  for (uint64_t bytes = 1000; bytes < 60'000;) bytes = Write(bytes, 1000, 1500);
  EXPECT_TRUE(troubled);
}

TEST_F(Headway, IsTroubleLongBeforeABacklogHasCrossedAThinLinkAfterAnOutage) {
  const auto sent = headway.BeginTry(now);
  headway.Look(now += 15s);
  ASSERT_TRUE(headway.Stalled(now));
  for (int second = 0; second < 12; ++second) {
    *sent += 100;
    headway.OnOwed(2000);
    headway.Look(now += 1s);
  }
  EXPECT_FALSE(headway.Stalled(now));
  EXPECT_TRUE(headway.losing_ground());
}

TEST_F(Headway, IsAStallIfEachTrySendsTheSameBytesInVain) {
  for (int tries = 0; tries < 4; ++tries) {
    *headway.BeginTry(now) += 1000;
    headway.Look(now += 1s);
  }
  EXPECT_TRUE(headway.Stalled(now));
}

}  // namespace
}  // namespace tercet::archive::log_headway_test
