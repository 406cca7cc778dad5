#include "base/quantity.h"

#include <gtest/gtest.h>

namespace tercet::quantity_test {
namespace {

TEST(Quantity, ReadsSizesAsPeopleTypeThem) {
  EXPECT_EQ(ParseSize("4096"), 4096U);
  EXPECT_EQ(ParseSize("256KiB"), 256 * kKiB);
  EXPECT_EQ(ParseSize("1.5 gib"), 1536 * kMiB);
  EXPECT_EQ(ParseSize("64M"), 64 * kMiB);
  EXPECT_EQ(ParseSize("10MB"), 10'000'000U);
  for (const char* bad : {"", "MiB", "-1", "1 Mi B", "nan", "inf", "1e30", "12 apples"})
    EXPECT_FALSE(ParseSize(bad)) << bad;
}

TEST(Quantity, TimesNeedAUnit) {
  EXPECT_EQ(ParseDuration("400ms"), 400ms);
  EXPECT_EQ(ParseDuration("1.5s"), 1500ms);
  EXPECT_EQ(ParseDuration("10m"), 10min);
  EXPECT_EQ(ParseDuration("0"), 0s);
  EXPECT_FALSE(ParseDuration("30"));
  EXPECT_FALSE(ParseDuration("1M"));
}

TEST(Quantity, CountsAreWhole) {
  EXPECT_EQ(ParseCount("600k"), 600'000U);
  EXPECT_EQ(ParseCount("2.3M"), 2'300'000U);
  EXPECT_EQ(ParseCount("40_000"), 40'000U);
  EXPECT_FALSE(ParseCount("1.5"));
}

TEST(Quantity, ShowsAboutThreeDigits) {
  EXPECT_EQ(FormatCount(950), "950");
  EXPECT_EQ(FormatCount(2'049'000), "2.05M");
  EXPECT_EQ(FormatSize(1020), "1020 B");
  EXPECT_EQ(FormatSize(1536 * kMiB), "1.5 GiB");
  EXPECT_EQ(FormatDuration(12340us), "12.3 ms");
  EXPECT_EQ(FormatDuration(24h), "24 h");
}

}  // namespace
}  // namespace tercet::quantity_test
