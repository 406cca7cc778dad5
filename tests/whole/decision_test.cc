// Conditional writes, which are decided against the end of the log while other writes go on.

#include "whole/harness/script.h"

namespace tercet::whole::decision_test {
namespace {

class Decision : public Script {
 protected:
  Decision() : Script({.shards = 1, .writes = 2, .merges = 1, .backups = 1}) {}
  void SetUp() override {
    Script::SetUp();
    owner = cluster.OwnerOf("k");
    for (const char* key : {"{k}a", "{k}b"}) Put(key, "10");
    HandOver();
    ASSERT_EQ(other.Run(Set("warm", "up"), owner).error, "");
  }
  void TearDown() override { EXPECT_TRUE(EveryAnswerRight(cluster)); }

  void SlowDisks(Duration delay) {
    for (const std::string& name : cluster.Nodes()) cluster.host(name).drive().faults().delay = delay;
  }
  // The answers to lookups are worked out at once, and arrive much later.
  void SlowLookups() {
    for (const std::string& name : Names(cluster.PlacementOf("k").Holders()))
      world.SlowHost(cluster.host(name), {20ms});
  }
  void StallLookups(bool stalled) {
    world.ForceChaos("deep.read_on_worker", true);
    for (const std::string& name : Names(cluster.PlacementOf("k").Holders()))
      cluster.host(name).StallPool(Pool::kRead, stalled);
  }

  std::string owner;
  Client other{cluster};
};

TEST_F(Decision, AChainOfThemNeedsNoLookupAndNoCommitBetween) {
  SlowDisks(50ms);
  const uint64_t lookups = world.counter("write.lookups");
  // A lone write would be sent off at once. Behind this one, the chain gathers in one batch.
  Begin(other, Set("ahead", "v"), owner);
  world.RunFor(5ms);
  const auto first = Begin(client, SetIfNewer("warm", "5", 5), owner);
  const auto late = Begin(client, SetIfNewer("warm", "4", 4), owner);
  const auto repeat = Begin(client, SetIfNewer("warm", "5", 5), owner);
  const auto sum = Begin(client, Add("warm", 1), owner);
  ASSERT_TRUE(world.RunUntil([&] { return first->has_value(); }, 1s));
  world.RunFor(1ms);
  EXPECT_TRUE(first->value().applied);
  EXPECT_FALSE(late->value().applied);
  EXPECT_FALSE(repeat->value().applied);
  EXPECT_EQ(sum->value().number, 6);
  EXPECT_EQ(world.counter("write.lookups"), lookups);
}

TEST_F(Decision, ANilWaitsForTheWriteThatCausedIt) {
  CutFromCluster(owner);
  const auto newer = Begin(client, SetIfNewer("warm", "lost", 9), owner);
  world.RunFor(10ms);
  const auto older = Begin(other, SetIfNewer("warm", "refused", 8), owner);
  ASSERT_TRUE(world.RunUntil([&] { return older->has_value(); }, 10s));
  EXPECT_EQ(older->value().error, "UNCERTAIN");
}

// An owner notes its own versions as it decides them, and so must not take them for all that there are.
class ReturningOwner : public Decision, public testing::WithParamInterface<bool> {};

TEST_P(ReturningOwner, KnowsTheVersionsThatAnotherOwnerLogged) {
  ASSERT_TRUE(client.Run(SetIfNewer("warm", "5", 5), owner).applied);
  world.Isolate(cluster.host(owner));
  ASSERT_TRUE(world.RunUntil([this] { return cluster.OwnerOf("k") != owner; }, 10s));
  const std::string heir = cluster.OwnerOf("k");
  world.RunFor(100ms);
  ASSERT_TRUE(client.Run(SetIfNewer("warm", "9", 9), heir).applied);
  if (GetParam()) HandOver();
  world.Isolate(cluster.host(owner), false);
  world.RunFor(2s);
  if (cluster.OwnerOf("k") != owner) cluster.host(heir).Kill();
  Put("{k}a", "served");
  ASSERT_EQ(cluster.OwnerOf("k"), owner);
  const check::Operation late = other.Run(SetIfNewer("warm", "7", 7), owner);
  EXPECT_EQ(late.error, "");
  EXPECT_FALSE(late.applied);
}

INSTANTIATE_TEST_SUITE_P(HandedOver, ReturningOwner, testing::Bool());

TEST_F(Decision, OneThatWaitsForALookupSeesWhatCommitsMeanwhile) {
  SlowLookups();
  const auto increment = Begin(client, Add("{k}a", 1), owner);
  world.RunFor(5ms);
  ASSERT_EQ(other.Run(Set("{k}a", "100"), owner).error, "");
  ASSERT_FALSE(increment->has_value());
  world.RunFor(1s);
  EXPECT_EQ(world.counter("write.lookup_overtaken"), 1);
  EXPECT_EQ(increment->value().number, 101);
  EXPECT_EQ(Read("{k}a"), Values{"101"});
}

TEST_F(Decision, APipelineThatWaitsForLookupsIsOvertakenOnceHoweverManyWritesCommit) {
  constexpr int kDepth = 20;
  constexpr int kCommits = 10;
  StallLookups(true);
  std::vector<decltype(Begin(client, Add("", 1), owner))> increments(kDepth);
  for (auto& increment : increments) increment = Begin(client, Add("{k}a", 1), owner);
  world.RunFor(5ms);
  for (int i = 1; i <= kCommits; ++i) ASSERT_EQ(other.Run(Set("{k}a", std::to_string(100 * i)), owner).error, "");
  StallLookups(false);
  world.RunFor(1s);
  EXPECT_EQ(world.counter("write.lookup_overtaken"), kCommits + kDepth - 1);
  for (int i = 0; i < kDepth; ++i) EXPECT_EQ(increments[i]->value().number, 100 * kCommits + i + 1);
}

TEST_F(Decision, SeesTheLastWriteAmongManyUncommittedRecords) {
  for (const char* key : {"{k}x", "{k}y", "{k}z"}) Put(key, "0");
  SlowDisks(300ms);
  std::vector<decltype(Begin(client, Add("", 1), owner))> increments(300);
  for (size_t i = 0; i < increments.size(); ++i, world.RunFor(5ms))
    increments[i] = Begin(client, Add(i % 20 == 0 ? "{k}x" : i % 2 == 0 ? "{k}y" : "{k}z", 1), owner);
  world.RunFor(2s);
  EXPECT_EQ(increments[280]->value().number, 15);
  EXPECT_EQ(increments[298]->value().number, 135);
  EXPECT_EQ(increments[299]->value().number, 150);
}

TEST_F(Decision, OneThatWaitsForALookupSeesWhatHasNotCommittedYet) {
  SlowLookups();
  SlowDisks(200ms);
  const auto increment = Begin(client, Add("{k}a", 1), owner);
  world.RunFor(5ms);
  Begin(other, Set("{k}a", "100"), owner);
  world.RunFor(2s);
  EXPECT_EQ(increment->value().number, 101);
}

TEST_F(Decision, ALookupHoldsUpOnlyItsOwnConnectionsSlot) {
  StallLookups(true);
  const auto deletion = Begin(client, Del({"{k}a"}), owner);
  Begin(client, Set("{k}c", "behind it"), owner);
  Begin(client, Set("elsewhere", "passed"), owner);
  world.RunFor(20ms);
  EXPECT_EQ(other.Run(Get("elsewhere"), owner).found, Values{"passed"});
  EXPECT_EQ(other.Run(Set("{k}c", "passed"), owner).error, "");
  EXPECT_EQ(other.Run(Get("{k}c"), owner).found, Values{"passed"});
  ASSERT_FALSE(deletion->has_value());
  StallLookups(false);
  world.RunFor(1s);
  EXPECT_EQ(deletion->value().number, 1);
  EXPECT_EQ(Read("{k}c"), Values{"behind it"});
}

TEST_F(Decision, APipelineOfLookupsTakesOneRoundTrip) {
  SlowLookups();
  const auto first = Begin(client, Add("{k}a", 1), owner);
  const auto second = Begin(client, Add("{k}b", 2), owner);
  const auto third = Begin(client, Add("{k}a", 3), owner);
  ASSERT_TRUE(world.RunUntil([&] { return first->has_value(); }, 1s));
  world.RunFor(5ms);
  EXPECT_EQ(second->value().number, 12);
  EXPECT_EQ(third->value().number, 14);
}

TEST_F(Decision, RowsThatWereDroppedForWantOfMemoryAreLookedUpAgain) {
  world.ForceChaos("write.drop_early_rows", true);
  const uint64_t lookups = world.counter("write.lookups");
  // The row cache answers the second lookup, so its write still waits behind the first, whose lookup stalls.
  ASSERT_EQ(other.Run(Get("{k}b"), owner).found, Values{"10"});
  StallLookups(true);
  Begin(client, Add("{k}a", 1), owner);
  const auto second = Begin(client, Add("{k}b", 2), owner);
  world.ForceChaos("write.look_up_needlessly", true);
  world.RunFor(10ms);
  StallLookups(false);
  world.RunFor(1s);
  EXPECT_EQ(second->value().number, 12);
  EXPECT_EQ(world.counter("write.lookups"), lookups + 3);
}

TEST_F(Decision, WhenALookupFailsNothingBehindItIsAccepted) {
  for (const std::string& name : Names(cluster.PlacementOf("k").Holders())) cluster.host(name).Kill();
  cluster.host("control-1").Kill();
  const auto deletion = Begin(client, Del({"{k}a"}), owner);
  world.RunFor(1s);
  const auto behind = Begin(client, Set("{k}c", "behind it"), owner);
  ASSERT_TRUE(world.RunUntil([&] { return behind->has_value(); }, 10s));
  EXPECT_EQ(deletion->value().error, "CLUSTERDOWN");
  EXPECT_EQ(behind->value().error, "CLUSTERDOWN");
  EXPECT_EQ(other.Run(Set("{k}c", "another connection"), owner).error, "");
}

}  // namespace
}  // namespace tercet::whole::decision_test
