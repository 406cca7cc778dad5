#include "tools/bench/load/dataset.h"

#include <gtest/gtest.h>
#include <lz4.h>

#include <set>

#include "base/slot.h"

namespace tercet::bench::dataset_test {
namespace {

double Lz4Ratio(const std::string& text) {
  std::string packed(LZ4_compressBound(static_cast<int>(text.size())), '\0');
  return static_cast<double>(text.size()) / LZ4_compress_default(text.data(), packed.data(),
                                                                 static_cast<int>(text.size()),
                                                                 static_cast<int>(packed.size()));
}

TEST(Dataset, ValuesCompressAboutTwiceAloneAndTogether) {
  for (const Mix mix : {Mix::kState, Mix::kHistory, Mix::kLarge}) {
    const Dataset dataset({.seed = 1, .mix = mix, .meters = 8});
    for (const size_t block_bytes : {4 * kKiB, 1 * kMiB}) {
      std::string block;
      // Versions of one key side by side: the most that a store could gain from repeats.
      for (Version version = 1; block.size() < block_bytes; ++version) dataset.AppendValue({3, 49}, version, block);
      EXPECT_NEAR(Lz4Ratio(block), 1.95, 0.15);
    }
  }
}

TEST(Dataset, MixesHaveTheirSizes) {
  const auto mean = [](Mix mix) {
    const Dataset dataset({.seed = 1, .mix = mix, .meters = 2000});
    double bytes = 0;
    for (Meter meter = 0; meter < 2000; ++meter) {
      for (uint32_t index = 0; index < 50; ++index) bytes += static_cast<double>(dataset.ValueSize({meter, index}, 1));
    }
    return bytes / (2000 * 50);
  };
  EXPECT_NEAR(mean(Mix::kState), 175, 5);
  EXPECT_NEAR(mean(Mix::kHistory), 15'400, 300);
  EXPECT_EQ(mean(Mix::kLarge), 16 * kKiB);
}

TEST(Dataset, AFewClocksAreYearsAheadAndTheRestALittleOff) {
  constexpr uint64_t kOrigin = 1'800'000'000'000;
  const Dataset dataset({.seed = 1, .meters = 100'000, .clock_origin_ms = kOrigin});
  int ahead = 0;
  for (Meter meter = 0; meter < dataset.meters(); ++meter) {
    const uint64_t clock = dataset.ClockOf(meter, 5);
    ASSERT_EQ(dataset.ClockOf(meter, 6), clock + 1);
    if (clock > kOrigin + 364 * 24h / 1ms) {
      ++ahead;
    } else {
      ASSERT_NEAR(clock, kOrigin + 5, 1000);
    }
  }
  EXPECT_NEAR(ahead, 100, 35);
}

TEST(Dataset, KnowsOnlyItsOwnValues) {
  const Dataset dataset({.seed = 1, .meters = 8});
  std::string value;
  std::string scratch;
  dataset.AppendValue({1, 2}, 77, value);
  EXPECT_EQ(dataset.VersionOf({1, 2}, value, scratch), 77U);
  EXPECT_FALSE(dataset.VersionOf({1, 3}, value, scratch));
  EXPECT_FALSE(Dataset({.seed = 2, .meters = 8}).VersionOf({1, 2}, value, scratch));
  EXPECT_FALSE(dataset.VersionOf({1, 2}, value.substr(0, value.size() - 1), scratch));
  for (char& byte : value) {
    byte ^= 1;
    EXPECT_FALSE(dataset.VersionOf({1, 2}, value, scratch));
    byte ^= 1;
  }
}

TEST(Dataset, PartsShareTheMetersWithoutOverlap) {
  std::multiset<std::string> tags;
  for (uint32_t part = 0; part < 3; ++part) {
    const Dataset dataset({.meters = 100, .part = part, .parts = 3});
    for (Meter meter = 0; meter < dataset.meters(); ++meter) {
      tags.emplace(dataset.Tag(meter).view());
      EXPECT_EQ(SlotOf(dataset.CounterName(meter).view()), dataset.SlotOfMeter(meter));
    }
  }
  EXPECT_EQ(tags.size(), 100U);
  EXPECT_EQ(std::set(tags.begin(), tags.end()).size(), 100U);
  EXPECT_EQ(*tags.rbegin(), "{m00000099}");
}

}  // namespace
}  // namespace tercet::bench::dataset_test
