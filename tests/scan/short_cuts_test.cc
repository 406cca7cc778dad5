// While epochs stand still, a scan of a few tags takes two round trips, and no owner asks anybody else.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "scan/rig.h"

namespace tercet::test::short_cuts_test {
namespace {

using testing::ElementsAre;

constexpr Duration kOneWay = 3ms;

// The last node owns no shard, and is the witness of all.
class CalmScan : public testing::Test {
 protected:
  CalmScan() {
    cluster.DataOf(key)[key] = "old";
    for (FakeOwner& each : cluster.owners) each.witnesses = {{witness.peers.self().node, witness.stamp}};
    cluster.List();
    EXPECT_THAT(Rows(), ElementsAre("{k} = 3:old"));  // It opens the links.
  }

  std::vector<std::string> Rows() { return Describe(cluster.Scan({.range = RangeOfPrefix(key)}).value()); }
  uint64_t count(const char* name) const { return cluster.world.counter(name); }

  Cluster cluster{1, 4, 5};
  const std::string key = "{k}";
  const ShardId shard = cluster.ShardOfKey(key);
  FakeOwner& owner = cluster.OwnerOf(key);
  FakeOwner& heir = cluster.owners[(shard + 1) % 4];
  FakeOwner& witness = cluster.owners[4];
};

TEST_F(CalmScan, TakesTwoRoundTripsThoughItsRowsTakeAnother) {
  ASSERT_NE(&owner, &cluster.owners[0]);
  for (FakeOwner& each : cluster.owners) cluster.world.SlowLink(cluster.owners[0].host, each.host, {kOneWay});
  owner.step_time = 2 * kOneWay;
  bool confirmed = false;
  for (FakeOwner& each : cluster.owners) each.before_confirm = [&confirmed] { confirmed = true; };
  const Instant began = owner.runtime.Now();
  EXPECT_THAT(Rows(), ElementsAre("{k} = 3:old"));
  EXPECT_LT(owner.runtime.Now() - began, 5 * kOneWay);
  EXPECT_FALSE(confirmed);
  EXPECT_FALSE(cluster.AnyPins());
}

TEST_F(CalmScan, ItsWitnessGivesADeposedOwnerAway) {
  cluster.Move(shard, heir);
  ++witness.stamp;
  cluster.DataOf(key)[key] = "new";
  EXPECT_THAT(Rows(), ElementsAre("{k} = 3:new"));
  EXPECT_EQ(count("scan.witness_failed"), 1);
}

TEST_F(CalmScan, AnOwnerConfirmsByItselfIfTheWitnessesThatItNamedNoLongerDo) {
  bool confirmed = false;
  owner.before_pin = [this] { owner.witnesses.clear(); };
  owner.before_confirm = [&confirmed] { confirmed = true; };
  EXPECT_THAT(Rows(), ElementsAre("{k} = 3:old"));
  EXPECT_TRUE(confirmed);
}

TEST_F(CalmScan, ASilentWitnessHoldsUpOneScanBriefly) {
  witness.host.Pause(true);
  const Instant began = owner.runtime.Now();
  for (int i = 0; i < 3; ++i) EXPECT_THAT(Rows(), ElementsAre("{k} = 3:old"));
  EXPECT_LT(owner.runtime.Now() - began, 80ms);
  EXPECT_EQ(count("scan.witness_failed"), 1);
}

TEST_F(CalmScan, CutsThatWereMadeInVainAreReleased) {
  for (int i = 0; owner.shards.at(shard).data.size() < 40; ++i) {
    const std::string other = fmt::format("{{k{}}}", i);
    if (cluster.ShardOfKey(other) != shard && i > 20) continue;
    cluster.OwnerOf(other).Write(other, "v", [](bool) {});
    cluster.world.RunFor(1ms);
  }
  const uint64_t before = count("scan.cut_when_located");
  const Query query{.range = RangeOfPrefix("{k")};
  size_t keys = 0;
  for (FakeOwner& each : cluster.owners) {
    for (const auto& [id, held] : each.shards) keys += held.data.size();
  }
  EXPECT_EQ(cluster.Scan(query).value().rows.size(), keys);
  EXPECT_EQ(count("scan.cut_when_located"), before);
  cluster.world.RunFor(100ms);
  EXPECT_FALSE(cluster.AnyPins());
  EXPECT_EQ(count("scan.hold_expired"), 0);
}

}  // namespace
}  // namespace tercet::test::short_cuts_test
