// Whatever keeps moving is waited for, however long it takes.

#include "base/slot.h"
#include "whole/harness/script.h"

namespace tercet::whole::slow_link_test {
namespace {

constexpr uint64_t kRate = 200 * kKiB;

class SlowTransfers : public Script {
 protected:
  SlowTransfers() : Script({.shards = 2, .writes = 2, .merges = 1, .backups = 1}) {}

  void SlowEveryLink() {
    for (const std::string& from : cluster.Nodes()) {
      for (const std::string& to : cluster.Nodes()) {
        if (from != to) world.SlowLink(cluster.host(from), cluster.host(to), {.bytes_per_second = kRate});
      }
    }
  }
};

// The record takes 40 s, which is longer than any timeout or backoff.
TEST_F(SlowTransfers, ARecordThatOnlyItsOwnerHasIsFetchedOnceAfterARestart) {
  Workload workload(cluster);
  world.RunFor(1s);
  const std::string value = Noise(40 * kRate);
  const std::string owner = cluster.OwnerOf("k");
  SlowEveryLink();
  Begin(client, Set("k", value), owner);
  world.RunFor(600ms);
  for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
  for (const std::string& name : cluster.Nodes()) Start(name);
  const uint64_t proposals = world.counter("control.proposed");

  EXPECT_EQ(client.Insist(Set("{k}after", "v"), 55s).error, "");
  EXPECT_LE(world.counter("control.proposed") - proposals, 8U);
  world.HealAll();
  EXPECT_TRUE(Read("k") == Values{value});
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

// The record takes 40 s. The next proposal's seal waits behind it, so it arrives when no epoch wants it.
TEST_F(SlowTransfers, AProposalThatIsReplacedGoesOnWithTheCopyOfARecord) {
  const std::string value = Noise(40 * kRate);
  SlowEveryLink();
  Begin(client, Set("k", value), cluster.OwnerOf("k"));
  world.RunFor(600ms);
  for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
  for (const std::string& name : cluster.Nodes()) Start(name);
  world.RunFor(20s);
  const uint64_t replaced = world.counter("control.proposal_replaced");
  Start("backup-1");

  EXPECT_EQ(client.Insist(Set("{k}after", "v"), 30s).error, "");
  EXPECT_GT(world.counter("control.proposal_replaced"), replaced);
  world.HealAll();
  EXPECT_TRUE(Read("k") == Values{value});
}

// The record takes 10 s, and the rate is that of each connection.
TEST_F(SlowTransfers, ALargeWriteHoldsUpNoOtherShardAndNoRead) {
  const std::string owner = cluster.OwnerOf("k");
  for (const std::string& name : cluster.Nodes(Role::kWrite)) {
    ASSERT_TRUE(name == owner || Succeeded(cluster.Remove(name)));
  }
  const std::string other = cluster.TagIn(1 - ShardOf(SlotOf("k"), 2));
  Put("{k}old", "v");
  HandOver();
  SlowEveryLink();
  const uint64_t proposals = world.counter("control.proposed");
  const uint64_t fetches = world.counter("log.tail_fetched");
  const std::string value = Noise(10 * kRate);
  Client writer(cluster);
  Begin(writer, Set("k", value), owner);
  for (int i = 0; i < 60; ++i) {
    const Instant began = world.Now();
    ASSERT_EQ(client.Run(Set(other, std::to_string(i)), owner).error, "");
    ASSERT_EQ(client.Run(Get("{k}old"), owner).found, Values{"v"});
    EXPECT_LT(world.Now() - began, 100ms);
    world.RunFor(200ms);
  }
  EXPECT_TRUE(Read("k") == Values{value});
  EXPECT_EQ(world.counter("write.uncertain"), 0U);
  EXPECT_EQ(world.counter("log.tail_fetched"), fetches);
  EXPECT_EQ(world.counter("control.proposed"), proposals);
}

// The record takes 10 s to the backup. The owner's small messages pass it, and must not vouch for the copy without it.
TEST_F(SlowTransfers, ALocalReadIsNotStaleBehindALargeRecord) {
  const std::string owner = cluster.OwnerOf("k");
  Put("k", "old");
  Client reader(cluster, check::Source::kLocal);
  ASSERT_EQ(reader.Run(Get("k"), "backup-1").found, Values{"old"});
  world.SlowLink(cluster.host(owner), cluster.host("backup-1"), {.bytes_per_second = kRate});
  Put("{k}large", Noise(10 * kRate));
  Put("k", "new");
  const Instant written = world.Now();
  int refused = 0;
  for (; world.Now() < written + 15s; world.RunFor(50ms)) {
    const bool may_be_old = world.Now() < written + 2s;
    const check::Operation read = reader.Run(Get("k"), "backup-1");
    refused += read.error == "MOVED" ? 1 : 0;
    if (read.error == "MOVED" || may_be_old) continue;
    ASSERT_EQ(read.found, Values{"new"});
  }
  EXPECT_GT(refused, 0);
  EXPECT_EQ(reader.Run(Get("k"), "backup-1").found, Values{"new"});
}

// The delay stands for the queue that the record builds in the network.
TEST_F(SlowTransfers, ALargeWriteDoesNotMakeItsOwnerSlowButALinkThatStaysSlowDoes) {
  cluster.Add(Role::kWrite);
  cluster.Add(Role::kBackup);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  const std::string writer = cluster.OwnerOf("k");
  world.SlowHost(cluster.host(writer), {.delay = 40ms});
  Begin(client, Set("k", Noise(2 * kMiB)), writer);
  world.RunFor(15s);
  EXPECT_EQ(world.counter("control.ailment.slow-link"), 0U);
  world.RunFor(25s);
  EXPECT_GT(world.counter("control.ailment.slow-link"), 0U);
}

// Its version is kept until a deadline that counts from before the commit.
TEST_F(SlowTransfers, ADeletionIsNotAcknowledgedLateForTravellingWithALargeValue) {
  const std::string owner = cluster.OwnerOf("k");
  SlowEveryLink();
  client.Call(owner, {"MULTI"});
  client.Call(owner, {"SET", "k", Noise(10 * kRate)});
  client.Call(owner, {"DELIFNEWER", "{k}gone", "5"});
  EXPECT_THAT(client.Call(owner, {"EXEC"}).ToString(), testing::HasSubstr("no second machine confirmed it in time"));
}

TEST_F(SlowTransfers, DeepFilesReachANewBackupThoughEachChunkTakesLongerThanItsTimeout) {
  const std::string value = Noise(2 * kMiB);
  Put("k", value);
  HandOver();
  const std::string added = cluster.Add(Role::kBackup);
  world.SlowHost(cluster.host(added), {.bytes_per_second = 64 * kKiB});
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy(60s)));
  EXPECT_TRUE(Contains(Names(cluster.PlacementOf("k").backups), added));
}

}  // namespace
}  // namespace tercet::whole::slow_link_test
