#include "top/hand_off_pacer.h"

#include <gtest/gtest.h>

#include <deque>

#include "sim/world.h"

namespace tercet::test::hand_off_pacer_test {
namespace {

struct Load {
  size_t shards;
  uint64_t bytes_per_second;
};

class Pacing : public testing::TestWithParam<Load> {};

// All shards begin together, and every eighth gets ten times the writes of the others.
TEST_P(Pacing, HandOffsCarryAboutWhatArrivesInAnyTenSeconds) {
  const auto [shards, bytes_per_second] = GetParam();
  sim::World world(1);
  const Settings settings;
  HandOffPacer pacer(world.AddHost("node").Boot(), settings);
  std::deque<HandOffPacer::Account> accounts;
  std::vector<uint64_t> held(shards);
  uint64_t handed = 0;
  for (size_t i = 0; i < shards; ++i) {
    accounts.emplace_back(pacer, [&, i] {
      handed += std::exchange(held[i], 0);
      accounts[i].Clear();
    });
  }
  for (int window = 0; window < 40; ++window) {
    handed = 0;
    for (int step = 0; step < 50; ++step) {
      for (size_t i = 0; i < shards; ++i) {
        const uint64_t bytes = bytes_per_second / 5 / shards * 8 / 17 * (i % 8 == 0 ? 10 : 1);
        held[i] += bytes;
        accounts[i].Add(bytes);
      }
      world.RunFor(200ms);
    }
    EXPECT_LT(handed, 10 * bytes_per_second * (window < 15 ? 2.5 : 1.6)) << window;
    EXPECT_GT(handed, 10 * bytes_per_second * (window < 15 ? -1 : 0.5)) << window;
  }
}

TEST(HandOffPacer, AColdShardGetsItsTurnWhileAHotOneKeepsTheNodeOverBudget) {
  sim::World world(1);
  const Settings settings;
  HandOffPacer pacer(world.AddHost("node").Boot(), settings);
  int cold_turns = 0;
  HandOffPacer::Account hot(pacer, [&] { hot.Clear(); });
  HandOffPacer::Account cold(pacer, [&] {
    ++cold_turns;
    cold.Clear();
  });
  cold.Add(1);
  for (Duration passed{}; passed < settings.hand_off_after; passed += 1s) {
    hot.Add(200 * kMiB);
    world.RunFor(1s);
  }
  EXPECT_EQ(cold_turns, 1);
}

INSTANTIATE_TEST_SUITE_P(Loads, Pacing,
                         testing::Values(Load{32, 20 * kMiB}, Load{32, 200 * kMiB}, Load{128, 10 * kMiB},
                                         Load{128, 50 * kMiB}, Load{800, 25 * kMiB}));

}  // namespace
}  // namespace tercet::test::hand_off_pacer_test
