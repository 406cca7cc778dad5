// When status names a bottleneck, and for how long.

#include <gmock/gmock.h>

#include "control/examination.h"

namespace tercet::test::steady_bottleneck_test {
namespace {

using testing::HasSubstr;

TEST_F(Examination, TheBottleneckIsSteadyWhileASymptomComesAndGoes) {
  for (const char* name : {"write-1", "write-2", "write-3", "write-4"}) VitalsOf(name).loop_delay_us = 4000;
  std::set<std::string> lines;
  for (uint64_t second = 0; second < 60; ++second) {
    uint64_t phase = second;
    for (const char* name : {"write-1", "write-2", "write-3", "write-4"}) {
      rig[name].node->base.load.commit_p99_us = second < 5 || ++phase % 2 == 0 ? 40'000 : 20'000;
    }
    rig.world.RunFor(1s);
    if (second >= 5) lines.insert(rig.Status()["bottleneck"].get<std::string>());
  }
  EXPECT_THAT(lines, testing::ElementsAre(HasSubstr("on most write nodes. Add write nodes.")));
}

TEST_F(Examination, TheBottleneckIsSteadyThroughShortSpellsAndClearsAMinuteAfterTheLast) {
  std::set<std::string> lines;
  for (uint64_t second = 0; second < 64; ++second) {
    uint64_t phase = second;
    for (const char* name : {"write-1", "write-2", "write-3", "write-4"}) {
      rig[name].node->base.load.commit_p99_us = 40'000;
      VitalsOf(name).loop_delay_us = phase % 16 < 4 ? 2000 : 1000;
      phase += 4;
    }
    rig.world.RunFor(1s);
    if (second >= 20) lines.insert(rig.Status()["bottleneck"].get<std::string>());
  }
  EXPECT_THAT(lines, testing::ElementsAre(HasSubstr("on most write nodes. Add write nodes.")));

  for (const auto& [name, seat] : rig.seats()) rig[name].node->base.load.commit_p99_us = 0;
  rig.world.RunFor(62s);
  EXPECT_EQ(rig.Status()["bottleneck"], "None: every role keeps up.");
}

TEST_F(Examination, TheAdviceToAddNodesEndsWithTheLoad) {
  const auto advises_after = [this](Duration time, uint64_t rate, uint64_t p99_us) {
    for (const Instant end = rig.world.Now() + time; rig.world.Now() < end; rig.world.RunFor(100ms)) {
      for (const char* name : {"write-1", "write-2", "write-3", "write-4"}) {
        rig[name].node->base.load.writes += rate / 10;
        rig[name].node->base.load.commit_p99_us = p99_us;
        VitalsOf(name).loop_delay_us = p99_us / 20;
      }
    }
    return rig.Status()["add_role"] == "write";
  };
  EXPECT_TRUE(advises_after(20s, 100'000, 40'000));
  EXPECT_TRUE(advises_after(20s, 90'000, 20'000));
  EXPECT_TRUE(advises_after(5s, 100'000, 40'000));
  EXPECT_FALSE(advises_after(7s, 1000, 5000));
}

TEST_F(Examination, SlowSyncsAreNoReasonToAddNodes) {
  for (const auto& [name, seat] : rig.seats()) {
    VitalsOf(name).disk_delay_us = 30'000;
    rig[name].node->base.load.commit_p99_us = 70'000;
  }
  rig.world.RunFor(5s);
  EXPECT_EQ(rig.Status()["add_role"], nullptr);
  EXPECT_THAT(rig.Status()["bottleneck"].get<std::string>(), HasSubstr("syncs are slow on most write nodes"));
}

TEST(Bottleneck, MoreNodesThanShardsAreNotAdvised) {
  Rig rig({.shards = 2});
  ASSERT_TRUE(rig.AwaitHealthy());
  rig["write-1"].node->base.load = {.commit_p99_us = 70'000, .vitals = {.loop_delay_us = 4000}};
  rig.world.RunFor(5s);
  EXPECT_EQ(rig.Status()["add_role"], nullptr);
  EXPECT_THAT(rig.Status()["bottleneck"].get<std::string>(), HasSubstr("on write-1. One shard is too much"));

  rig.Kill("write-1");
  rig.world.RunFor(2s);
  EXPECT_EQ(rig.Status()["bottleneck"], "None: every role keeps up.");
}

}  // namespace
}  // namespace tercet::test::steady_bottleneck_test
