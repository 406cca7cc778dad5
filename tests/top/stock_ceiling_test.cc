#include "top/stock_ceiling.h"

#include <gtest/gtest.h>

#include "store/batch.h"

namespace tercet::stock_ceiling_test {
namespace {

TEST(StockCeiling, BoundsMoreGroupsThanItListsAndIsExactForTheLatest) {
  constexpr uint64_t kKeys = 100'003;
  const auto version = [](uint64_t key) { return 1 + key * 7919 % kKeys; };
  Buffer batch;
  for (uint64_t key = 0; key < kKeys; ++key)
    AppendMutation(batch, {.key = std::to_string(key), .value = "v", .version = version(key)}, kKiB);
  const Ceiling ceiling = CeilingOf({.batches = {batch.view()}});
  EXPECT_TRUE(ceiling.WellFormed());
  EXPECT_LT(ceiling.outliers.size(), kKeys / 5);
  uint64_t exact = 0;
  for (uint64_t key = 0; key < kKeys; ++key) {
    ASSERT_FALSE(ceiling.IsBelow(version(key), std::to_string(key))) << key;
    exact += ceiling.IsBelow(version(key) + 1, std::to_string(key)) ? 1 : 0;
  }
  EXPECT_GT(exact, 16'000U);
}

}  // namespace
}  // namespace tercet::stock_ceiling_test
