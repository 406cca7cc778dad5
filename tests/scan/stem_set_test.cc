#include "scan/stem_set.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <set>

#include "sim/world.h"

namespace tercet::test::stem_set_test {
namespace {

using scan::StemSet;
using Pair = std::pair<std::string, StemSet::Id>;

TEST(StemSet, AgreesWithASet) {
  sim::World world(1);
  sim::Random& random = world.random();
  const auto any_stem = [&random] {
    std::string stem(random.OneIn(100) ? 600 : 0, 'a');
    for (size_t left = random.Below(7); left > 0; --left) stem += random.OneOf({'\0', 'a', 'b', '\xff'});
    return stem;
  };
  StemSet stems;
  const uint64_t empty_bytes = stems.bytes();
  std::set<Pair> model;
  for (int step = 0; step < 30'000; ++step) {
    const Pair pair{any_stem(), 60 * random.Below(5)};
    ASSERT_EQ(stems.Insert(pair.first, pair.second), model.insert(pair).second);
    if (random.OneIn(500)) {
      stems.Sweep(random.Below(100), [&](std::string_view stem, StemSet::Id id) {
        return id != pair.second && model.erase({std::string(stem), id}) == 1;
      });
    }
    ASSERT_EQ(stems.size(), model.size());
    if (!random.OneIn(50)) continue;
    const std::string bound = any_stem();
    std::vector<Pair> seen;
    const auto see = [&seen](std::string_view stem, StemSet::Id id) { return seen.emplace_back(stem, id), true; };
    stems.VisitFrom(bound, see);
    ASSERT_EQ(std::exchange(seen, {}), std::vector(model.lower_bound({bound, 0}), model.end()));
    stems.VisitBackFrom(bound, see);
    ASSERT_EQ(seen, std::vector(std::reverse_iterator(bound.empty() ? model.end() : model.lower_bound({bound, 0})),
                                model.rend()));
  }
  for (int round = 0; round < 2; ++round) stems.Sweep(SIZE_MAX, [](std::string_view, StemSet::Id) { return true; });
  EXPECT_EQ(stems.bytes(), empty_bytes);
}

// As one of nine owners of 1,024 shards has them.
TEST(StemSet, AMetersTagTakesUnderTenBytes) {
  sim::World world(1);
  std::vector<std::vector<size_t>> meters(1024);
  for (size_t meter = 0; meter < 1'000'000; ++meter) meters[world.random().Below(meters.size())].push_back(meter);
  StemSet stems;
  for (StemSet::Id shard = 0; shard < 114; ++shard) {
    for (const size_t meter : meters[shard]) stems.Insert(fmt::format("{{m{:08}}}", meter), shard);
  }
  EXPECT_LT(stems.bytes(), 10 * stems.size());
}

}  // namespace
}  // namespace tercet::test::stem_set_test
