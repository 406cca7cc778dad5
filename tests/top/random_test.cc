#include <deque>

#include "top/rig.h"

namespace tercet::test::random_test {
namespace {

std::string AnyKey(sim::Random& random) {
  if (random.OneIn(200)) return "";
  const std::string number = std::to_string(random.Below(30));
  return random.OneIn(4) ? "plain" + number : "{m" + std::to_string(random.Below(12)) + "}:" + number;
}

Shard::Changes AnyChanges(Node& node) {
  sim::Random& random = node.world.random();
  Shard::Changes changes(random.Below(12));
  for (auto& [key, value] : changes) {
    key = AnyKey(random);
    if (!random.OneIn(3)) value = node.Noise(random.Below(random.OneIn(10) ? 6000 : 150));
  }
  return changes;
}

Query AnyQuery(sim::Random& random) {
  Query query{.keys_only = random.OneIn(4)};
  if (random.OneIn(3)) {
    for (uint64_t i = random.OneOf({1, 1, 8}); i > 0; --i) query.keys.Add(AnyKey(random));
    return query;
  }
  const std::string meter = "{m" + std::to_string(random.Below(12));
  query.range = random.OneOf<KeyRange>({{}, {meter + "}", meter + "~"}, {AnyKey(random), AnyKey(random)}});
  query.limit = random.OneOf({0U, 1U, 3U, 40U, UINT32_MAX});
  query.reverse = random.OneIn(2);
  return query;
}

// Pins now, and reads after more has happened to the top.
void CheckRead(Node& node, Shard& shard, int& pending) {
  const Query query = AnyQuery(node.world.random());
  const LogIndex position = shard.top->applied();
  auto check = [&pending, position, expected = Describe(Ask(shard.At(position), query))](Result<Answer> answer) {
    --pending;
    ASSERT_TRUE(answer) << answer.error().message;
    EXPECT_EQ(answer->position, position);
    EXPECT_TRUE(Describe(*answer) == expected);
  };
  ++pending;
  node.runtime.After(node.world.random().Between(0ms, 50ms),
                     [snapshot = shard.Pin(query), check = std::move(check)] { snapshot->Read(check); });
}

void Act(Node& node, Shard& shard, bool stuck, int& pending) {
  sim::Random& random = node.world.random();
  if (node.tops.has_room()) shard.Write(AnyChanges(node));
  if (random.OneIn(8)) CheckRead(node, shard, pending);
  if (random.OneIn(100)) shard.top->HandOverSoon();
  if (stuck) return;
  if (shard.top->offer() && random.OneIn(5)) shard.AcceptOffer();
  if (random.OneIn(60)) shard.top->Forget(random.Between(shard.top->floor(), shard.top->applied()));
  if (random.OneIn(500)) shard.WriteDeep(AnyChanges(node));
  if (random.OneIn(300)) shard.Restart(shard.top->floor());
}

class RandomTop : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomTop, AgreesWithAMapAndEndsEmpty) {
  Node node(GetParam());
  node.world.SetChaos(true);
  sim::Random& random = node.world.random();
  node.host.drive().faults().write_fails_one_in = random.OneOf({0, 0, 100});
  std::deque<Shard> shards;
  for (ShardId id = 0; id < 3; ++id) shards.emplace_back(node, id, id != 0);

  int pending = 0;
  const int stuck_from = random.OneOf({0, 300, 3000});
  for (int step = 0; step < 3000 && !HasFailure(); ++step) {
    Act(node, random.Pick(shards), step >= stuck_from && step < stuck_from + 2200, pending);
    node.world.RunFor(random.Between(0ms, 3ms));
  }

  node.host.drive().faults().write_fails_one_in = 0;
  shards[0].top->Forget(shards[0].top->applied());
  for (Shard& shard : shards) {
    while (!shard.top->empty() && !HasFailure()) {
      ASSERT_TRUE(shard.AwaitOffer(3s));
      shard.AcceptOffer();
    }
    shard.top->Forget(shard.top->applied());
  }
  node.world.RunFor(5s);
  EXPECT_EQ(pending, 0);
  EXPECT_EQ(shards[0].offers, 0);
  EXPECT_EQ(node.tops.bytes(), 0U);
  EXPECT_EQ(node.host.drive().used_bytes(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomTop, testing::Range<uint64_t>(0, 24));

}  // namespace
}  // namespace tercet::test::random_test
