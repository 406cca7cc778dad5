#include "cli/memory_fit.h"

#include <gmock/gmock.h>

namespace tercet::cli::memory_fit_test {
namespace {

using testing::HasSubstr;

TEST(MemoryFit, RequestsAndBacklogsGetWhatTheBudgetsLeave) {
  EXPECT_EQ(PerMilleOfLimits({}, Role::kWrite, UINT64_MAX), 1000U);
  EXPECT_EQ(PerMilleOfLimits({}, Role::kWrite, 4 * kGiB), 1000U);
  EXPECT_EQ(PerMilleOfLimits({}, Role::kWrite, 2 * kGiB), 468U);
  EXPECT_EQ(PerMilleOfLimits({}, Role::kWrite, 256 * kMiB), 33U);
}

TEST(MemoryFit, WithRoomNothingChanges) {
  for (const uint64_t limit : {1120 * kMiB, UINT64_MAX}) {
    Settings settings;
    EXPECT_EQ(FitToMemory(settings, Role::kWrite, limit), "");
    EXPECT_EQ(settings.memtable_bytes + settings.cache_bytes, 512 * kMiB);
  }
}

TEST(MemoryFit, DefaultsShareHalfOfWhatTheProgramLeaves) {
  Settings backup;
  EXPECT_THAT(FitToMemory(backup, Role::kBackup, 256 * kMiB), HasSubstr("limited to 256 MiB, so cache_bytes is 40"));
  EXPECT_EQ(backup.memtable_bytes, 40 * kMiB);
  Settings merge;
  FitToMemory(merge, Role::kMerge, 256 * kMiB);
  EXPECT_EQ(merge.cache_bytes, 80 * kMiB);
}

TEST(MemoryFit, TheOperatorsValueStandsAndIsWarnedOf) {
  Settings settings{.named = {"memtable_bytes"}};
  EXPECT_THAT(FitToMemory(settings, Role::kWrite, 256 * kMiB), HasSubstr("may be killed"));
  EXPECT_EQ(settings.memtable_bytes, 256 * kMiB);
  EXPECT_EQ(settings.cache_bytes, 8 * kMiB);
}

}  // namespace
}  // namespace tercet::cli::memory_fit_test
