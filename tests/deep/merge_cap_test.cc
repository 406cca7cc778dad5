#include <gtest/gtest.h>

#include "deep/rig.h"

namespace tercet::deep::merge_cap_test {
namespace {

TEST(MergeCap, HoldsForValuesThatAreLargerThanAStep) {
  Rig rig;
  rig.settings.merge_bytes_per_second = 64 * kKiB;
  rig.Place({"m1"}, {"b1"});
  ASSERT_TRUE(rig.HandOff(rig.Values(0, 48, 128 * kKiB)));
  const auto merged = [&] { return rig.holder("m1").load().merges_installed > 0; };
  const Instant began = rig.world.Now();
  ASSERT_TRUE(rig.HandOff(Rig::Deletions(0, 32)));
  ASSERT_TRUE(rig.world.RunUntil([&] { return merged() && rig.Describe().deep_bytes < 3 * kMiB; }, 2min));
  // The 16 values that are left take 2 s each, and only the last is paid for afterwards.
  EXPECT_GE(rig.world.Now() - began, 29s);
  EXPECT_EQ(rig.ReadAll(), rig.contents());
}

}  // namespace
}  // namespace tercet::deep::merge_cap_test
