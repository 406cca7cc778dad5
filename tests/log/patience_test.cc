#include "log/replication/patience.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace tercet::patience_test {
namespace {

// Waits usually take 5 ms.
class LooksOfPatience : public testing::Test {
 protected:
  LooksOfPatience() {
    for (uint64_t goal = 1; goal <= 40; ++goal) {
      patience_.OnWaiting(0, goal);
      world_.RunFor(5ms);
      patience_.OnReached(0, goal);
    }
  }

  sim::World world_{1};
  sim::Host& host_ = world_.AddHost("a");
  Runtime& runtime_ = host_.Boot();
  int looks_ = 0;
  Patience patience_{runtime_, 2, [this] { ++looks_; }};
};

TEST_F(LooksOfPatience, NoneComesForWaitsThatEndInTime) {
  for (int i = 0; i < 20; ++i) {
    patience_.Watch(runtime_.Now());
    world_.RunFor(6ms);
    if (i % 2 == 1) patience_.Watch(std::nullopt);
  }
  world_.RunFor(1s);
  EXPECT_EQ(looks_, 0);
}

TEST_F(LooksOfPatience, OneComesAtTheBeatAfterTwiceTheUsualWait) {
  patience_.Watch(runtime_.Now());
  world_.RunFor(9ms);
  EXPECT_EQ(looks_, 0);
  world_.RunFor(2ms + kFlushBeat);
  EXPECT_EQ(looks_, 1);
}

TEST_F(LooksOfPatience, ALoopThatHasStalledWaitsAgain) {
  patience_.Watch(runtime_.Now());
  host_.Pause(true);
  world_.RunFor(40ms);
  host_.Pause(false);
  world_.RunFor(9ms);
  EXPECT_EQ(looks_, 0);
  world_.RunFor(3ms);
  EXPECT_EQ(looks_, 1);
}

}  // namespace
}  // namespace tercet::patience_test
