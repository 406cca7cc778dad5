#include "top/budget.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace tercet::test::budget_test {
namespace {

TEST(TopBudget, KeepsFreedChunksWithinTheBudgetUntilTheyGoUnused) {
  sim::World world(1);
  const Settings settings{.memtable_bytes = 16 * kMiB};
  const uint64_t always_kept = settings.memtable_bytes / 8;
  TopBudget budget(world.AddHost("node").Boot(), settings, 0, nullptr);
  std::optional<Arena> arena(budget.chunks());
  while (arena->bytes() < 10 * kMiB) arena->Allocate(kKiB);
  budget.ChangeMemory(0, 10 * kMiB);
  world.RunFor(1s);
  arena.reset();
  budget.ChangeMemory(10 * kMiB, 0);
  arena.emplace(budget.chunks());
  while (arena->bytes() < 10 * kMiB) arena->Allocate(kKiB);
  arena.reset();
  world.RunFor(5s);
  EXPECT_GT(budget.chunks()->spare_bytes(), 9 * kMiB);

  // Large values take no chunks.
  budget.ChangeMemory(0, 8 * kMiB);
  world.RunFor(1s);
  EXPECT_LE(budget.chunks()->spare_bytes(), 8 * kMiB);
  EXPECT_GT(budget.chunks()->spare_bytes(), always_kept);

  budget.ChangeMemory(8 * kMiB, 0);
  world.RunFor(1min);
  EXPECT_LE(budget.chunks()->spare_bytes(), always_kept);
}

}  // namespace
}  // namespace tercet::test::budget_test
