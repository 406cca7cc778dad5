#include "whole/harness/versions_script.h"

namespace tercet::whole::versions_test {
namespace {

class Versions : public VersionsScript {};

TEST_F(Versions, ALateMessageDoesNotBringADeletedKeyBack) {
  SetAndDelete("k", 10);
  for (int round = 0; round < 3; ++round, HandOver()) {
    EXPECT_FALSE(Applies(SetIfNewer("k", "late", 9)));
    EXPECT_FALSE(Applies(SetIfNewer("k", "repeat", 10)));
    EXPECT_EQ(client.Insist(Prefix("")).keys, std::vector<std::string>{});
    ExpectVersion("k", "10");
  }
  EXPECT_TRUE(Applies(SetIfNewer("k", "new", 11)));
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Versions, ALateMessageDoesNotOverwriteACorrection) {
  ASSERT_TRUE(Applies(SetIfNewer("k", "wrong", 10)));
  HandOver();
  ASSERT_TRUE(Applies(SetIfEqual("k", "right", "wrong")));
  EXPECT_FALSE(Applies(SetIfNewer("k", "wrong", 10)));
  EXPECT_EQ(Read("k"), Values{"right"});
}

TEST_F(Versions, EveryCopyForgetsAtTheDeadlineAndNotBefore) {
  SetAndDelete("k", 10);
  const Instant deleted = world.Now();
  ASSERT_TRUE(Applies(SetIfNewer("kept", "v", 7)));
  world.RunFor(kKeep / 2);
  ASSERT_EQ(client.Insist(Del({"k"})).number, 0);  // This does not start the wait again.
  world.RunFor(deleted + life() - 300ms - world.Now());
  ExpectVersion("k", "10");
  world.RunFor(deleted + life() + 10ms - world.Now());
  ExpectVersion("k", std::nullopt);
  ExpectVersion("kept", "7");
  EXPECT_TRUE(Applies(SetIfNewer("k", "again", 1)));
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Versions, AReadOrAWriteLogsTheTimeOnWhichItDepends) {
  SetAndDelete("read", 10);
  const Instant deleted = world.Now();
  world.RunFor(5s);
  SetAndDelete("written", 10);
  world.RunFor(kKeep / 2);
  SetAndDelete("last", 10);  // Stamps are then seconds apart when the others pass.
  world.RunFor(deleted + life() + 10ms - world.Now());
  ExpectVersion("read", std::nullopt);
  EXPECT_EQ(world.counter("time.asked_by_read"), 1);
  world.RunFor(5s);
  EXPECT_TRUE(Applies(SetIfAbsent("written", "v")));
  ExpectVersion("written", std::nullopt);
}

TEST_F(Versions, MergesDropThemInTheEndThoughNobodyAsks) {
  SetAndDelete("k", 10);
  world.RunFor(kKeep / 2);
  const uint64_t merges = world.counter("deep.merges_started");
  world.RunFor(life() - kKeep / 2 - 1s);
  EXPECT_EQ(world.counter("deep.merges_started"), merges) << "it merges again and again, and gains nothing";
  EXPECT_EQ(DeepFiles(), 1);
  world.RunFor(20s);
  EXPECT_EQ(DeepFiles(), 0);
  ExpectVersion("k", std::nullopt);
}

TEST_F(Versions, AKeyThatNeverHadOneLeavesNothingBehind) {
  Put("k", "v");
  ASSERT_EQ(client.Insist(Del({"k"})).number, 1);
  world.RunFor(20s);
  EXPECT_EQ(DeepFiles(), 0);
}

TEST_F(Versions, HalfOfTheClocksCanNeitherHastenNorDelayIt) {
  const std::string owner = cluster.OwnerOf("k");
  const std::vector<std::string> wrong = {owner, "backup-1", "backup-2"};
  for (const Duration error : {kYear, -kYear}) {
    SetAndDelete("k", 10);
    SetClocks(wrong, error);
    SetAndDelete("other", 10);
    ExpectVersion("k", "10");
    world.RunFor(life());
    ExpectVersion("k", std::nullopt);
    ExpectVersion("other", std::nullopt);
  }
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Versions, AJumpOfEveryClockAndBackEndsNoDeadlineEarly) {
  for (const Duration error : {kYear, -kYear}) {
    SetAndDelete("before", 10);
    SetClocks(cluster.Nodes(), error);
    ExpectVersion("before", "10");
    const std::string during = error > 0s ? "ahead" : "behind";
    SetAndDelete(during, 10);
    SetClocks(cluster.Nodes(), 0s);
    ExpectVersion("before", "10");
    ExpectVersion(during, "10");
    SetAndDelete("after", 10);
    world.RunFor(life());
    ExpectVersion("before", std::nullopt);
    ExpectVersion("after", std::nullopt);
  }
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Versions, AJumpThatLastsIsFollowedOnceTheOlderDeadlinesHavePassed) {
  SetAndDelete("before", 10);
  SetClocks(cluster.Nodes(), kYear);
  SetAndDelete("after", 10);
  world.RunFor(kKeep - kUntilClocksAreRead - 1s);
  ExpectVersion("before", "10");
  ExpectVersion("after", "10");
  world.RunFor(life() + 10s);
  ExpectVersion("before", std::nullopt);
  ExpectVersion("after", std::nullopt);
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Versions, NodesThatRestartDuringAJumpTakeTheTimeFromOneThatRuns) {
  SetAndDelete("k", 10);
  SetClocks(cluster.Nodes(), kYear);
  std::vector<std::string> restarted = cluster.Nodes();
  std::erase(restarted, "merge-2");
  for (const std::string& node : restarted) cluster.host(node).CutPower();
  for (const std::string& node : restarted) Start(node);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_FALSE(Applies(SetIfNewer("k", "late", 5)));
}

TEST_F(Versions, ASlowCommitDoesNotShortenTheTime) {
  ASSERT_TRUE(Applies(SetIfNewer("k", "v", 10)));
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  for (const std::string& member : members) cluster.host(member).StallPool(Pool::kLog, true);
  const auto deletion = Begin(client, Del({"k"}), cluster.OwnerOf("k"));
  world.RunFor(1s);
  ASSERT_FALSE(*deletion);
  for (const std::string& member : members) cluster.host(member).StallPool(Pool::kLog, false);
  world.RunFor(kKeep);
  EXPECT_EQ((*deletion)->number, 1);
  ExpectVersion("k", "10");
}

TEST_F(Versions, NoneIsShownPastItsDeadlineBecauseTheOwnerIsSlow) {
  SetAndDelete("k", 10);
  SetAndDelete("other", 10);
  world.RunFor(life() - 100ms);
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  for (const std::string& member : members) cluster.host(member).StallPool(Pool::kLog, true);
  world.RunFor(200ms);
  const check::Operation read = Client(cluster, check::Source::kBackup).Run(GetVersion("k"), "backup-1");
  EXPECT_EQ(read.error, "MOVED");
  EXPECT_NE(client.Run(GetVersion("k"), cluster.OwnerOf("k")).found, Values{"10"});
}

TEST_F(Versions, AnEvenSplitAtTheStartForgetsNothingEarly) {
  const std::vector<std::string> wrong = {"write-1", "write-2", "merge-1"};
  SetClocks(wrong, -kYear);
  StopAllFor(1s);
  SetAndDelete("k", 10);
  SetClocks(wrong, 0s);
  ExpectVersion("k", "10");
  world.RunFor(life());
  ExpectVersion("k", std::nullopt);
}

TEST_F(Versions, ANewerMessageNeedsNoLookupThoughOneClockIsYearsAhead) {
  const auto key = [](int meter) { return "{m" + std::to_string(meter) + "}:kwh"; };
  for (int meter = 0; meter < 100; ++meter)
    ASSERT_TRUE(Applies(SetIfNewer(key(meter), "v", meter == 0 ? 1U << 30 : 100)));
  ASSERT_TRUE(Applies(DelIfNewer(key(1), 150)));
  HandOver();
  const uint64_t lookups = world.counter("write.lookups");
  for (int meter = 2; meter < 50; ++meter) ASSERT_TRUE(Applies(SetIfNewer(key(meter), "v", 200)));
  EXPECT_TRUE(Applies(DelIfNewer(key(50), 200)));
  EXPECT_TRUE(Applies(SetIfNewer(key(1000), "v", 200)));
  EXPECT_EQ(world.counter("write.lookups"), lookups);
  EXPECT_FALSE(Applies(SetIfNewer(key(0), "v", 200)));
  EXPECT_FALSE(Applies(SetIfNewer(key(1), "v", 150)));
  EXPECT_FALSE(Applies(SetIfNewer(key(99), "v", 100)));
  EXPECT_TRUE(Applies(SetIfNewer(key(98), "v", 101)));
}

TEST_F(Versions, AnIdleShardLogsTheTimeOnlyWhileADeadlineIsPending) {
  Put("k", "v");
  world.RunFor(20s);
  EXPECT_EQ(world.counter("time.stamps"), 0);
  SetAndDelete("k", 10);
  world.RunFor(life() + 5s);
  const uint64_t stamps = world.counter("time.stamps");
  ASSERT_GT(stamps, 0);
  EXPECT_LT(stamps, 40);
  world.RunFor(10min);
  ExpectVersion("k", std::nullopt);
  EXPECT_EQ(world.counter("time.stamps"), stamps);
}

}  // namespace
}  // namespace tercet::whole::versions_test
