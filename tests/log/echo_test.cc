// One question and its echo confirm the reads of all shards that have the same partner.

#include "log/rig.h"

namespace tercet::echo_test {
namespace {

class OneEcho : public LogTest {
 protected:
  OneEcho() : other(Change("abc", {}, 1)), first(Change("abc", {})) {}

  uint64_t AskedByShard() { return world.counter("log.confirmed_by_shard"); }

  const Placement other;
  const Placement first;
};

TEST_F(OneEcho, ConfirmsWithNoQuestionForTheShard) {
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(Confirms('a'));
  EXPECT_EQ(AskedByShard(), 0U);
}

TEST_F(OneEcho, FromAPartnerThatHasBeenSealedConfirmsNothing) {
  ASSERT_TRUE(Confirms('a'));
  world.Partition(host('a'), host('d'));
  Change("dbc", first);
  ASSERT_TRUE(Write('d', "later"));
  ASSERT_NE(node('a').log().serving(), nullptr);
  EXPECT_FALSE(Confirms('a'));
}

TEST_F(OneEcho, AfterAChangeOfAnotherShardIsCheckedOnceForThisOne) {
  Change("dbc", other, 1);
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(Confirms('a'));
  EXPECT_EQ(AskedByShard(), 1U);
}

TEST_F(OneEcho, DoesNotConfirmAReadThatBeganAfterItsQuestion) {
  world.SlowHost(host('a'), {.delay = 1ms});
  Leader& leader = *node('a').log().serving();
  bool earlier = false;
  bool later = false;
  leader.Confirm([&earlier] { earlier = true; });
  world.RunFor(1500us);
  leader.Confirm([&later] { later = true; });
  ASSERT_TRUE(world.RunUntil([&] { return earlier; }, 1s));
  EXPECT_FALSE(later);
  EXPECT_TRUE(world.RunUntil([&] { return later; }, 1s));
}

TEST_F(OneEcho, IsAwaitedOnLongLinksAsACommitIs) {
  world.SlowHost(host('a'), {.delay = 6ms});
  const auto use = [this] {
    for (int i = 0; i < 40; ++i) ASSERT_TRUE(Confirms('a') && Write('a', "w"));
  };
  use();
  const uint64_t asked = AskedByShard();
  const uint64_t hedged = world.counter("log.hedged");
  ASSERT_GT(std::min(asked, hedged), 0U);
  use();
  EXPECT_EQ(AskedByShard(), asked);
  EXPECT_LT(world.counter("log.hedged"), hedged + 10);  // A few syncs are slow by chance.
}

}  // namespace
}  // namespace tercet::echo_test
