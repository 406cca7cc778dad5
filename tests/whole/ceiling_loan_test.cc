// An owner that has yet to replay its log decides IFNEWER by a bound that it borrows from a backup.

#include "whole/harness/script.h"

namespace tercet::whole::ceiling_loan_test {
namespace {

class CeilingLoan : public Script {
 protected:
  static Shape WithRareHandOffs() {
    Shape shape{.shards = 1};
    shape.settings.hand_off_after = 20s;
    shape.settings.top_bytes = 64 * kMiB;
    shape.settings.debt_limit_bytes = kGiB;
    return shape;
  }
  CeilingLoan() : Script(WithRareHandOffs()) {}

  bool Applies(const std::string& key, uint64_t version) {
    const check::Operation outcome = client.Insist(SetIfNewer(key, "v" + std::to_string(++writes_), version));
    EXPECT_EQ(outcome.error, "");
    return outcome.applied;
  }
  // The heir can't read its log, and gets a write that makes it ask for a bound.
  void KillOwner() {
    world.RunFor(100ms);
    const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
    heir = members[1];
    cluster.host(heir).StallPool(Pool::kRead, true);
    cluster.host(members[0]).Kill();
    ASSERT_TRUE(world.RunUntil([&] { return cluster.OwnerOf("k") == heir; }, 2s));
    for (int i = 0; i < 10; ++i, world.RunFor(10ms)) Begin(client, SetIfNewer("m" + std::to_string(i), "v", 1), heir);
  }

  std::string heir;

 private:
  int writes_ = 0;
};

TEST_F(CeilingLoan, SettlesRisingMessagesOfSlowClocksWithoutLookups) {
  const auto key = [](int meter) { return "{m" + std::to_string(meter) + "}:kwh"; };
  const auto clock = [](uint64_t meter) { return 1000 + 10 * meter; };
  ASSERT_TRUE(Applies("deep", 500));
  world.RunFor(25s);
  for (int meter = 0; meter < 40; ++meter) ASSERT_TRUE(Applies(key(meter), clock(meter)));
  KillOwner();

  const uint64_t lookups = world.counter("write.lookups");
  for (int meter = 0; meter < 20; ++meter) EXPECT_TRUE(Applies(key(meter), clock(meter) + 1));
  EXPECT_EQ(world.counter("write.lookups"), lookups);
  EXPECT_FALSE(Applies(key(0), clock(0) + 1));
  EXPECT_FALSE(Applies(key(39), clock(39)));
  EXPECT_FALSE(Applies("deep", 500));
}

TEST_F(CeilingLoan, CoversWhatTheBackupHasFlushed) {
  ASSERT_TRUE(Applies("k", 500));
  for (int i = 0; i < 200; ++i) Put("noise" + std::to_string(i), Noise(8 * kKiB));
  KillOwner();
  ASSERT_EQ(world.counter("write.ceiling_borrowed"), 1U);
  EXPECT_FALSE(Applies("k", 400));
}

TEST_F(CeilingLoan, GivesWayToTheOwnersTopOnceThatIsReplayed) {
  ASSERT_TRUE(Applies("k", 500));
  KillOwner();
  ASSERT_EQ(world.counter("write.ceiling_borrowed"), 1U);
  cluster.host(heir).StallPool(Pool::kRead, false);
  world.RunFor(1s);
  const uint64_t lookups = world.counter("write.lookups");
  EXPECT_TRUE(Applies("other", 1));
  EXPECT_FALSE(Applies("k", 400));
  EXPECT_EQ(world.counter("write.lookups"), lookups);
}

}  // namespace
}  // namespace tercet::whole::ceiling_loan_test
