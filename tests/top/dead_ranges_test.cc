#include <fmt/core.h>

#include <set>

#include "store/key.h"
#include "store/paging.h"
#include "top/dead_ranges.h"
#include "top/rig.h"

namespace tercet::test::dead_ranges_test {
namespace {

std::string Job(uint64_t number) { return fmt::format("{{queue}}:{:06}", number); }

Shard::Changes Jobs(uint64_t first, uint64_t end, const std::optional<std::string>& value) {
  Shard::Changes changes;
  for (uint64_t i = first; i < end; ++i) changes.emplace_back(Job(i), value);
  return changes;
}

class Tombstones : public testing::TestWithParam<bool> {
 protected:
  void ExpectRight(const Query& query) {
    ASSERT_EQ(Describe(shard.Read(query).value()), Describe(Ask(shard.At(shard.top->applied()), query)));
  }

  Node node{1};
  Shard shard{node, 0, true};
};

TEST_P(Tombstones, AQueuesHeadIsPassedOnlyOnce) {
  const bool reverse = GetParam();
  shard.WriteDeep(Jobs(0, 30'000, "v"));
  // One job is stuck at each end.
  shard.Write(Jobs(1, 14'000, std::nullopt));
  shard.Write(Jobs(16'000, 29'999, std::nullopt));
  const Query head{.range = KeyRange{Job(0), Job(30'000)}, .limit = 10, .reverse = reverse};
  ExpectRight(head);
  const KeyRange passed = reverse ? KeyRange{Job(16'000), Job(29'999)} : KeyRange{Job(2), Job(14'000)};
  for (uint64_t taken = 0; taken < 100; taken += 10) {
    shard.Write(reverse ? Jobs(15'990 - taken, 16'000 - taken, std::nullopt)
                        : Jobs(14'000 + taken, 14'010 + taken, std::nullopt));
    shard.deep_ranges.clear();
    ExpectRight(head);
    EXPECT_EQ(shard.deep_ranges.size(), 2U);
    for (const KeyRange& asked : shard.deep_ranges) EXPECT_TRUE(IsEmpty(Overlap(asked, passed)));
  }
}

TEST_P(Tombstones, AWriteDuringTheScanOrOneThatTheTopSkipsIsNotHidden) {
  shard.Write(Jobs(0, 2000, std::nullopt));
  const Query all{.range = KeyRange{}, .reverse = GetParam()};
  const auto snapshot = shard.Pin(all);
  shard.Write(Jobs(700, 701, "during"));
  snapshot->Read([](const Result<Answer>& answer) { EXPECT_TRUE(answer.value().rows.empty()); });
  node.world.RunFor(1s);
  ASSERT_EQ(node.world.counter("top.dead_range_noted"), 1U);
  ExpectRight(all);
  shard.WriteDeep(Jobs(1500, 1501, "skipped"));
  ExpectRight(all);
}

TEST_P(Tombstones, AgreeWithAMap) {
  sim::Random& random = node.world.random();
  const auto bound = [&random] { return random.OneIn(3) ? "" : Job(random.Below(4000)); };
  for (int step = 0; step < 300 && !HasFailure(); ++step) {
    const uint64_t first = random.Below(4000);
    if (random.OneIn(4)) shard.Write(Jobs(first, first + random.Below(900), std::nullopt));
    if (random.OneIn(2)) shard.Write(Jobs(first, first + random.OneOf({1, 1, 40}), "v"));
    if (random.OneIn(30)) shard.Write({{"", random.OneIn(2) ? std::optional("v") : std::nullopt}});
    if (random.OneIn(60)) shard.top->Forget(shard.top->applied());
    ExpectRight({.range = KeyRange{bound(), bound()},
                 .limit = random.OneOf({1U, 10U, UINT32_MAX}),
                 .reverse = GetParam() != random.OneIn(4)});
  }
  EXPECT_GT(node.world.counter("top.dead_range_noted"), 50U);
}

// The fake deep levels give every row, which the query allows.
TEST(DeadRanges, AnEarlierScanDoesNotSkipAKeyThatWasOverwrittenWithAnExpiredValue) {
  DeadRanges ranges;
  const KeyRange all{"a", "z"};
  const auto earlier = ranges.BeginWatch(all, false);
  std::string batch;
  AppendMutation(batch, {.key = "old", .value = "gone", .expires_at = 1}, kMiB);
  ranges.OnApplied(batch);
  const auto later = ranges.BeginWatch(all, false);
  ranges.Learn(all, *later, DeadRanges::Run::kInOneStep);
  EXPECT_TRUE(ranges.Ahead(all, *later));
  EXPECT_FALSE(ranges.Ahead(all, *earlier));
}

TEST(DeadRanges, ManyWatchesTakeFewKeysOfALargeBatchAndHideNone) {
  DeadRanges ranges;
  const KeyRange all = RangeOfPrefix("{queue}");
  std::vector<std::shared_ptr<DeadRanges::Watch>> watches(256);
  for (size_t i = 0; i < watches.size(); ++i) watches[i] = ranges.BeginWatch(all, i % 2 == 0);
  std::string batch;
  for (uint64_t i = 0; i < 5000; ++i) AppendMutation(batch, {.key = Job(1000 + i * 7 % 5000), .value = "v"}, kMiB);
  ranges.OnApplied(batch);
  for (const auto& watch : watches) {
    EXPECT_LE(watch->written.size(), 64U);
    watch->Pass(Job(3000));
    ranges.Learn(watch->scanned, *watch, DeadRanges::Run::kInOneStep);
  }
  EXPECT_TRUE(ranges.empty());
}

TEST(OnePerTag, ShowsEveryTagThatHasALiveKey) {
  Node node(1);
  Shard shard(node, 0, true);
  sim::Random& random = node.world.random();
  for (int step = 0; step < 400; ++step, node.world.RunFor(1ms)) {
    Shard::Changes changes(40);
    for (auto& [key, value] : changes) {
      key = fmt::format("{{m{:03}}}:{}", random.Below(600), random.Below(4));
      if (random.OneIn(3)) value = node.Noise(50);
    }
    shard.Write(changes);
    if (step == 100) shard.top->Forget(50);
  }
  std::set<std::string> shown;
  for (std::string start = "{"; !start.empty();) {
    const Query page{.range = KeyRange{start}, .limit = 20, .keys_only = true, .one_per_tag = true};
    const std::vector<Row> rows = shard.Read(page).value().rows;
    for (const Row& row : rows) shown.emplace(TagPrefix(row.key));
    start = rows.size() < page.limit ? "" : RangeOfPrefix(TagPrefix(rows.back().key)).end;
  }
  for (const auto& [key, value] : shard.At(shard.top->applied())) EXPECT_TRUE(shown.contains(key.substr(0, 6))) << key;
}

INSTANTIATE_TEST_SUITE_P(Directions, Tombstones, testing::Bool());

}  // namespace
}  // namespace tercet::test::dead_ranges_test
