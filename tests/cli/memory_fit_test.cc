#include "cli/flags/memory_fit.h"

#include <gmock/gmock.h>

#include "cli/flags/machine_nodes.h"

namespace tercet::cli::memory_fit_test {
namespace {

using testing::HasSubstr;

Settings Fitted(Role role, const MemoryFacts& facts, Settings settings = {}) {
  EXPECT_TRUE(FitToMemory(settings, role, facts));
  return settings;
}

std::string Refusal(const MemoryFacts& facts, Settings settings = {}) {
  const auto fit = FitToMemory(settings, Role::kWrite, facts);
  return fit || fit.error().code != Code::kUsage ? "" : fit.error().message;
}

TEST(MemoryFit, WithNoFigureNothingChangesOnAnyMachine) {
  for (const auto limit : {std::optional<uint64_t>(), std::optional<uint64_t>(INT64_MAX)}) {
    Settings settings;
    const auto fit = FitToMemory(settings, Role::kWrite,
                                 {.group_limit = limit, .alone_in_group = true, .machine_bytes = 512 * kGiB});
    EXPECT_EQ(fit->note, "");
    EXPECT_EQ(fit->per_mille_of_limits, 1000U);
    EXPECT_EQ(settings.memtable_bytes + settings.cache_bytes, 512 * kMiB);
  }
}

TEST(MemoryFit, EveryTermOfTheFormulaFitsAndMoreMemoryShrinksNone) {
  for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) {
    Settings before{.memtable_bytes = 0, .cache_bytes = 0};
    for (uint64_t figure = kLeastNodeMemory; figure < 1024 * kGiB; figure += figure / 7) {
      Settings settings;
      const auto fit = FitToMemory(settings, role, {.given = figure});
      ASSERT_TRUE(fit) << fit.error().message;
      const uint64_t memtables = role == Role::kMerge ? 0 : settings.memtable_bytes;
      const uint64_t directory = role == Role::kWrite ? settings.cache_bytes / 2 : 0;
      EXPECT_LE(96 * kMiB + memtables + std::min(memtables / 8, 64 * kMiB) + settings.cache_bytes + directory +
                    3 * kGiB / 1000 * fit->per_mille_of_limits,
                figure);
      EXPECT_GE(settings.memtable_bytes, before.memtable_bytes) << figure;
      EXPECT_GE(settings.cache_bytes, before.cache_bytes) << figure;
      before = settings;
    }
  }
}

TEST(MemoryFit, FourGibibytesKeepTopsInMemoryAndMoreMakeNoLongerReplay) {
  EXPECT_EQ(Fitted(Role::kWrite, {.given = 4 * kGiB}).memtable_bytes, 1536 * kMiB);
  EXPECT_GT(Fitted(Role::kBackup, {.given = 4 * kGiB}).memtable_bytes, 2 * kGiB);
  EXPECT_EQ(Fitted(Role::kWrite, {.given = 400 * kGiB}).memtable_bytes, 1536 * kMiB);
  EXPECT_EQ(Fitted(Role::kBackup, {.given = 400 * kGiB}).memtable_bytes, 4 * kGiB);
}

TEST(MemoryFit, OneGibibyteHasRoomForTheLargestRequest) {
  Settings settings;
  EXPECT_GT(FitToMemory(settings, Role::kWrite, {.given = kGiB})->per_mille_of_limits * 512 * kMiB / 1000, 64 * kMiB);
}

TEST(MemoryFit, ALimitThatOthersShareOnlyLowersTheDefaults) {
  EXPECT_EQ(Fitted(Role::kWrite, {.group_limit = 4 * kGiB, .alone_in_group = true}).memtable_bytes, 1536 * kMiB);
  EXPECT_EQ(Fitted(Role::kWrite, {.group_limit = 4 * kGiB}).memtable_bytes, 256 * kMiB);
  EXPECT_EQ(Fitted(Role::kWrite, {.group_limit = 4 * kGiB}).cache_bytes, 256 * kMiB);
  EXPECT_LT(Fitted(Role::kWrite, {.group_limit = 256 * kMiB}).memtable_bytes, 32 * kMiB);
}

TEST(MemoryFit, TheOperatorsValueStandsAndIsWarnedOf) {
  Settings settings{.named = {"memtable_bytes"}};
  const auto fit = FitToMemory(settings, Role::kWrite, {.group_limit = 256 * kMiB});
  EXPECT_THAT(fit->note, HasSubstr("may be killed"));
  EXPECT_TRUE(fit->is_warning);
  EXPECT_EQ(settings.memtable_bytes, 256 * kMiB);
  EXPECT_EQ(settings.cache_bytes, 8 * kMiB);
  EXPECT_LT(Fitted(Role::kWrite, {.given = 4 * kGiB}, {.cache_bytes = kGiB, .named = {"cache_bytes"}}).memtable_bytes,
            1200 * kMiB);
}

TEST(MemoryFit, TheNodesOfAMachineDivideItsFigure) {
  MachineNodes nodes;
  for (const char* wrong : {"", "3", "write", "write=", "write=100", "write=1,", "write=1,write=2", "gateway=1"})
    EXPECT_FALSE(MachineNodeList(nodes).take(wrong)) << wrong;
  ASSERT_TRUE(MachineNodeList(nodes).take("write=3, backup=1,merge=0"));
  EXPECT_EQ(*SharersOfMemory(nodes, Role::kBackup, kGiB), 4U);
  EXPECT_FALSE(SharersOfMemory(nodes, Role::kMerge, kGiB));
  EXPECT_FALSE(SharersOfMemory(nodes, Role::kWrite, std::nullopt));

  EXPECT_EQ(Fitted(Role::kBackup, {.given = 8 * kGiB, .group_limit = 2 * kGiB, .sharers = 4}).memtable_bytes,
            Fitted(Role::kBackup, {.given = 2 * kGiB}).memtable_bytes);
  EXPECT_THAT(Refusal({.given = kGiB, .sharers = 8}), HasSubstr("128 MiB for each of 8 nodes, but a node needs 256"));
}

TEST(MemoryFit, AFigureThatCanNotWorkIsRefused) {
  EXPECT_THAT(Refusal({.given = 8 * kGiB, .machine_bytes = 4 * kGiB}), HasSubstr("this machine has only 4"));
  EXPECT_THAT(Refusal({.given = 8 * kGiB, .group_limit = kGiB}), HasSubstr("control group allows only 1"));
  EXPECT_THAT(Refusal({.given = kGiB}, {.memtable_bytes = kGiB, .named = {"memtable_bytes"}}),
              HasSubstr("memtable_bytes is 1"));
  EXPECT_THAT(Refusal({.given = kGiB}, {.merge_threads = 64}), HasSubstr("merge_threads"));
}

}  // namespace
}  // namespace tercet::cli::memory_fit_test
