// A time daemon's slew, or a faulty clock source, moves a machine's boot clock along with its wall clock.

#include "time/cluster_clock.h"
#include "whole/harness/archive_script.h"
#include "whole/harness/moved_clocks.h"

namespace tercet::whole::wrong_boot_clock_test {
namespace {

// The parameter is the number of merge nodes. With many, a node asks only a few machines in each poll.
class WrongBootClock : public testing::WithParamInterface<uint32_t>, public MovedClocks {
 protected:
  WrongBootClock() : MovedClocks({.shards = 1, .writes = 1, .merges = GetParam()}) {}
};

TEST_P(WrongBootClock, AnOwnerThatWasSlewedBackKeepsNoKeyTooLong) {
  Slew({"write-1"}, -4s);
  ExpectTimelyExpiry();
}

TEST_P(WrongBootClock, AnOwnerThatWasSlewedAheadExpiresNoKeyEarly) {
  Slew({"write-1"}, 4s);
  ExpectTimelyExpiry();
}

TEST_P(WrongBootClock, ALeapOfBothOfAnOwnersClocksExpiresNothing) {
  ASSERT_EQ(Say("SET k v EX 300"), "OK");
  Move("write-1", 10min);
  for (int reads = 0; reads < 40; ++reads, world.RunFor(100ms)) ASSERT_NE(Say("GET k"), "nil");
  ExpectValue("k", "v");
  ExpectTimelyExpiry();
}

INSTANTIATE_TEST_SUITE_P(, WrongBootClock, testing::Values(4, 42));

using WrongBootClocks = WrongBootClock;

TEST_P(WrongBootClocks, OneThatWasSlewedAheadPutsNoRestartInDoubt) {
  Slew({"merge-1"}, 12s);
  StopAllFor(1s);
  world.RunFor(kUntilClocksAreRead);
  ExpectTimelyExpiry();
}

TEST_P(WrongBootClocks, TwoThatWereSlewedWhileCutOffMoveNobodyElse) {
  const std::vector<std::string> two = {"merge-3", "merge-4"};
  for (const std::string& node : two) CutFromCluster(node);
  Slew(two, 9s);
  ASSERT_EQ(Say("SET lock v NX EX 8"), "OK");
  world.HealAll();
  for (int reads = 0; reads < 65; ++reads, world.RunFor(100ms)) ASSERT_EQ(Say("GET lock"), "v");
}

TEST_P(WrongBootClocks, TwoThatLeapTogetherAreNoWitnessesForEachOther) {
  ASSERT_EQ(Say("SET k v EX 300"), "OK");
  for (const std::string& node : cluster.Nodes()) {
    if (node != "write-1" && node != "backup-1")
      world.SlowLink(cluster.host("write-1"), cluster.host(node), {.delay = 50ms});
  }
  for (const char* node : {"write-1", "backup-1"}) Move(node, 10min);
  for (int reads = 0; reads < 200; ++reads, world.RunFor(10ms)) ASSERT_NE(Say("GET k"), "nil");
  ExpectValue("k", "v");
}

TEST_P(WrongBootClocks, OneThatWasCorrectedDoesNotGoBackToTheTimeOfAnotherThatLeapt) {
  ASSERT_EQ(Say("SET k v EX 300"), "OK");
  for (const std::string& node : cluster.Nodes()) {
    if (node != "write-1" && node != "merge-4") Cut("merge-4", node);
  }
  for (const char* node : {"write-1", "merge-4"}) Move(node, 10min);
  for (const std::string& node : cluster.Nodes()) {
    if (node != "write-1")
      world.SlowLink(cluster.host("write-1"), cluster.host(node), {.delay = node == "merge-4" ? 1ms : 20ms});
  }
  for (int reads = 0; reads < 200; ++reads) ASSERT_NE(Say("GET k"), "nil");
  ExpectValue("k", "v");
}

TEST_P(WrongBootClocks, AnOwnerThatIsSlewedWhileItReachesOneMachineExpiresNoKeyEarly) {
  const Instant deadline = world.Now() + 80s;
  ASSERT_EQ(Say("SET k v EX 80"), "OK");
  for (const std::string& node : cluster.Nodes()) {
    if (node != "write-1" && node != "backup-1") Cut("write-1", node);
  }
  Slew({"write-1"}, 4500ms);
  for (; world.Now() < deadline - 1s; world.RunFor(500ms)) ASSERT_NE(Say("GET k"), "nil");
  world.HealAll();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  world.RunFor(kUntilClocksAreRead);
  ExpectTimelyExpiry();
}

TEST_P(WrongBootClocks, AreCorrectedWhileAMinorityOfTheMachinesIsDown) {
  for (const char* node : {"merge-2", "merge-3", "merge-4"}) cluster.host(node).CutPower();
  Slew({"write-1"}, 4s);
  ExpectTimelyExpiry();
  Move("write-1", 10min);
  world.RunFor(2s);
  ExpectTimelyExpiry();
}

TEST_P(WrongBootClocks, APauseOfTheOnlyOwnerLeavesNoHoleInTheArchive) {
  ArchiveOperator archive(cluster);
  Diary diary(cluster);
  ASSERT_TRUE(Succeeded(archive.Start(24h, 1h)));
  world.RunFor(3s);
  const UnixMs paused_at = world.TrueTime() / 1s * 1000;
  cluster.host("write-1").Pause(true);
  world.RunFor(3s);
  cluster.host("write-1").Pause(false);
  world.RunFor(5s);
  ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  for (UnixMs second = paused_at; second < paused_at + 7000; second += 1000)
    EXPECT_TRUE(Succeeded(archive.Export(second)));
  diary.Stop();
  EXPECT_TRUE(Succeeded(diary.CheckAll(archive, 2, ClusterClock::kError)));
}

TEST_P(WrongBootClocks, AWokenOwnerWhoseFirstQuestionsAreLostAsksAgainAtOnce) {
  sim::Host& owner = cluster.host("write-1");
  owner.Pause(true);
  world.RunFor(3s);
  owner.Pause(false);
  for (const std::string& node : cluster.Nodes(Role::kMerge)) world.SlowLink(owner, cluster.host(node), {.delay = 5ms});
  for (int resets = 0; resets < 20; ++resets, world.RunFor(5ms)) {
    for (const std::string& node : cluster.Nodes(Role::kMerge)) world.ResetConnections(owner, cluster.host(node));
  }
  world.RunFor(500ms);
  EXPECT_EQ(Say("SET k v EX 300"), "OK");
}

INSTANTIATE_TEST_SUITE_P(, WrongBootClocks, testing::Values(4));

}  // namespace
}  // namespace tercet::whole::wrong_boot_clock_test
