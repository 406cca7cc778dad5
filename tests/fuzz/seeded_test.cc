// Runs the fuzz targets without libFuzzer: on their seeds, and on a fixed series of random edits of them.

#include <gtest/gtest.h>

#include "fuzz/targets.h"
#include "sim/random.h"

namespace tercet::fuzz::seeded_test {

void PrintTo(const Target& target, std::ostream* out) { *out << target.name; }

namespace {

constexpr int kRounds = 1000;

void Edit(sim::Random& random, const Seeds& seeds, std::string& input) {
  const size_t at = random.Below(input.size() + 1);
  const std::string& donor = seeds[random.Below(seeds.size())];
  const uint64_t kind = random.Below(4);
  if (kind == 0) {
    input.erase(at, random.Between(1, 16));
  } else if (kind == 1) {
    input.insert(at, donor, random.Below(donor.size()), random.Between(1, 64));
  } else {
    input.replace(at, 1, 1, static_cast<char>(random.OneOf<uint64_t>({0, 1, 0x7f, 0x80, 0xff, random.Next()})));
  }
}

class Parser : public testing::TestWithParam<Target> {};

TEST_P(Parser, AcceptsItsSeeds) {
  for (const std::string& seed : GetParam().seeds()) EXPECT_TRUE(GetParam().run(seed)) << testing::PrintToString(seed);
}

TEST_P(Parser, SurvivesEditedSeeds) {
  const Seeds seeds = GetParam().seeds();
  sim::Random random(1);
  int accepted = 0;
  for (int round = 0; round < kRounds; ++round) {
    std::string input = seeds[round % seeds.size()];
    for (uint64_t edits = random.Between(1, 3); edits > 0; --edits) Edit(random, seeds, input);
    accepted += GetParam().run(input) ? 1 : 0;
  }
  // The edits get past the first check, and don't all pass the last.
  EXPECT_GT(accepted, 0);
  EXPECT_LT(accepted, kRounds);
}

INSTANTIATE_TEST_SUITE_P(Each, Parser, testing::ValuesIn(Targets()));

}  // namespace
}  // namespace tercet::fuzz::seeded_test
