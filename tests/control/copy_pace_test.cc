#include "control/nodes/copy_pace.h"

#include <gtest/gtest.h>

namespace tercet::control::copy_pace_test {
namespace {

TEST(CopyPace, EvensOutSwingsFollowsALastingChangeAndForgetsTheLastCopy) {
  CopyPace pace;
  Instant now;
  for (int second = 0; second < 600; ++second) {
    pace.Note(true, second / 5 % 2 == 0 ? 900 : 100, now += 1s);
    if (second > 100) {
      ASSERT_NEAR(pace.bytes_per_second(), 500, 50);
    }
  }
  for (int second = 0; second < 900; ++second) pace.Note(true, 200, now += 1s);
  EXPECT_NEAR(pace.bytes_per_second(), 200, 10);
  pace.Note(false, 0, now += 1s);
  pace.Note(true, 700, now += 1s);
  EXPECT_EQ(pace.bytes_per_second(), 700);
}

}  // namespace
}  // namespace tercet::control::copy_pace_test
