// Changes of owner, as clients see them.

#include <set>

#include "whole/harness/script.h"

namespace tercet::whole::owner_test {
namespace {

class Owner : public Script {
 protected:
  Owner() : Script({.shards = 1, .writes = 2, .merges = 2, .backups = 1}) {}
  void SetUp() override {
    Script::SetUp();
    owner = cluster.OwnerOf("k");
    standby = cluster.NameOf(cluster.PlacementOf("k").members.at(1));
    Put("k", "old");
  }

  bool AwaitNewOwner() {
    return world.RunUntil([&] { return cluster.OwnerOf("k") != owner; }, 10s);
  }

  std::string owner;
  std::string standby;
};

TEST_F(Owner, AStallThatEndedInAFailoverDoesNotMakeTheShardsReturnRefuseWrites) {
  CutFromCluster(owner);
  for (int i = 0; i < 3; ++i) ASSERT_NE(client.Run(Set("k", "stalled"), owner).error, "");
  world.HealAll();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ASSERT_NE(cluster.OwnerOf("k"), owner);
  cluster.Stop(standby);
  const Instant until = world.Now() + 30s;
  std::string error = "MOVED";
  while (error == "MOVED" && world.Now() < until) error = client.Run(Set("k", "back"), owner).error;
  EXPECT_EQ(error, "");
}

TEST_F(Owner, WritesInFlightAtAPlannedMoveAllSucceed) {
  for (const std::string& name : cluster.Nodes()) cluster.host(name).drive().faults().delay = 3ms;
  std::map<std::string, size_t> errors;
  cluster.Stop(owner);
  for (int i = 0; i < 2000; ++i, world.RunFor(100us)) {
    client.Submit(Set("k" + std::to_string(i), "v"), [&](const check::Operation& done) { ++errors[done.error]; });
  }
  world.RunFor(1s);
  EXPECT_THAT(errors, testing::ElementsAre(testing::Pair("", 2000)));
  EXPECT_EQ(cluster.OwnerOf("k"), standby);
  EXPECT_GT(world.counter("write.resolved_by_successor"), 0);
  EXPECT_EQ(client.Insist(Prefix("k")).keys.size(), 2001U);
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Owner, AWriteThatItsSuccessorLacksIsNotAcknowledged) {
  CutFromCluster(owner);
  const auto write = Begin(client, Set("k", "stranded"), owner);
  ASSERT_TRUE(AwaitNewOwner());
  world.HealAll();
  ASSERT_TRUE(world.RunUntil([&] { return write->has_value(); }, 1min));
  EXPECT_EQ(write->value().error, "UNCERTAIN");
  EXPECT_EQ(Read("k"), Values{"old"});
}

// A proposal finds the write and opens, but etcd is away. A later proposal might not find it.
TEST_F(Owner, AWriteIsNotAcknowledgedFromAnEpochThatIsNotActive) {
  for (const std::string& name : cluster.Nodes()) cluster.host(name).drive().faults().delay = 20ms;
  cluster.host(standby).StallPool(Pool::kLog, true);
  cluster.host("backup-1").StallPool(Pool::kLog, true);
  const auto write = Begin(client, Set("k", "maybe"), owner);
  world.RunFor(5ms);
  cluster.Stop(owner);
  ASSERT_TRUE(world.RunUntil([&] { return cluster.node(standby)->map().shards[0].proposal.has_value(); }, 1s));
  cluster.etcd().SetDown(true);
  world.RunFor(50ms);
  const uint64_t opened = world.counter("log.epoch_opened");
  cluster.host(standby).StallPool(Pool::kLog, false);
  cluster.host("backup-1").StallPool(Pool::kLog, false);
  world.RunFor(500ms);
  ASSERT_GT(world.counter("log.epoch_opened"), opened);
  EXPECT_FALSE(write->has_value());
}

TEST_F(Owner, OneThatWakesAfterItsLogWasMergedAwayAcknowledgesNothing) {
  Client stale(cluster);
  ASSERT_EQ(stale.Run(Get("k"), owner).error, "");
  CutFromCluster(owner);
  cluster.host(owner).Pause(true);
  ASSERT_TRUE(AwaitNewOwner());
  Put("k", "new");
  world.RunFor(30s);
  ASSERT_GT(world.counter("deep.install_accepted"), 0);

  const auto write = Begin(stale, Set("k", "stale"), owner);
  world.RunFor(10ms);
  world.HealAll();
  cluster.host(owner).Pause(false);
  ASSERT_TRUE(world.RunUntil([&] { return write->has_value(); }, 1min));
  EXPECT_NE(write->value().error, "");
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Read("k"), Values{"new"});
}

TEST_F(Owner, OneThatIsCutOffAnswersNoRead) {
  CutFromCluster(owner);
  ASSERT_TRUE(AwaitNewOwner());
  ASSERT_EQ(client.Insist(Set("k", "new"), 10s, standby).error, "");
  EXPECT_EQ(client.Run(Get("k"), owner).error, "CLUSTERDOWN");
}

TEST_F(Owner, AnAnswerFromBeforeAChangeOfEpochIsReadAgain) {
  ASSERT_EQ(Read("k"), Values{"old"});
  const Epoch epoch = cluster.PlacementOf("k").epoch;
  for (const std::string& member : {standby, std::string("backup-1")}) cluster.host(member).Pause(true);
  const auto read = Begin(client, Get("k"), owner);
  world.RunFor(10ms);
  const uint64_t repeated = world.counter("read.answer_outlived_epoch");
  for (const std::string& member : {standby, std::string("backup-1")}) Start(member);
  // The owner is asked, since one that stays serves before the map has its new epoch. Each member may bring one.
  std::set<Epoch> later;
  const auto answered = [&] {
    for (const ShardReport& report : cluster.node(owner)->Report().shards) {
      if (report.phase == ShardPhase::kServing && report.epoch > epoch) later.insert(report.epoch);
    }
    return read->has_value();
  };
  ASSERT_TRUE(world.RunUntil(answered, 1min));
  ASSERT_FALSE(later.empty());
  EXPECT_EQ(read->value().found, Values{"old"});
  EXPECT_EQ(world.counter("read.answer_outlived_epoch"), repeated + later.size());
}

TEST_F(Owner, ACrowdOfReadsDoesNotWaitForAFrozenStandby) {
  ASSERT_EQ(Read("k"), Values{"old"});
  cluster.host(standby).Pause(true);
  for (int round = 0; round < 10; ++round) {
    int answered = 0;
    for (int i = 0; i < 200; ++i) {
      client.Submit(Get("k"), [&](const check::Operation& done) { answered += done.found == Values{"old"} ? 1 : 0; });
    }
    ASSERT_TRUE(world.RunUntil([&] { return answered == 200; }, 15ms));
  }
}

// A write that changes nothing is a read, and needs the same confirmation.
TEST_F(Owner, OneThatIsCutOffDoesNotSayThatAConditionFailed) {
  CutFromCluster(owner);
  const auto early = Begin(client, SetIfEqual("k", "next", "new"), owner);
  world.RunFor(200ms);
  EXPECT_FALSE(early->has_value());
}

TEST_F(Owner, AMemberThatRestartsConfirmsNoReadForTheOldOne) {
  Cut(owner, standby);
  Cut(owner, "control-1");
  for (const char* merger : {"merge-1", "merge-2"}) Cut(owner, merger);
  ASSERT_EQ(client.Run(Get("k"), owner).found, Values{"old"});
  Cut(owner, "backup-1");
  ASSERT_TRUE(AwaitNewOwner());
  ASSERT_EQ(client.Insist(Set("k", "new"), 10s, standby).error, "");
  Start("backup-1");
  world.Heal(cluster.host(owner), cluster.host("backup-1"));
  EXPECT_NE(client.Run(Get("k"), owner).error, "");
  EXPECT_EQ(client.Insist(Get("k"), 10s, standby).found, Values{"new"});
}

TEST_F(Owner, AMemberWithADamagedLogDoesNotSayWhereItEnds) {
  cluster.host(standby).CutPower();
  cluster.host("control-1").Pause(true);
  Put("k", "new");
  Put("later", "write");
  Wipe(owner);
  cluster.host("backup-1").CutPower();
  sim::Drive& drive = cluster.host("backup-1").drive();
  for (const auto& [path, content] : drive.Save().files) {
    if (const size_t at = content.find("new"); path.starts_with("log/") && at != std::string::npos)
      drive.Damage(path, at);
  }
  for (const std::string& name : {owner, standby, std::string("backup-1")}) Start(name);
  cluster.host("control-1").Pause(false);
  world.RunFor(10s);
  EXPECT_EQ(client.Insist(Get("k"), 1s).error, "CLUSTERDOWN");
  EXPECT_THAT(Stuck(), testing::HasSubstr("a disk with the end of its log"));
}

TEST_F(Owner, ANewOneReadsNothingOlderThanItsLogWhileItReplays) {
  Put("k", "new");
  world.RunFor(50ms);  // If the standby lacked that write, the change of epoch itself would need a read.
  for (const std::string& name : cluster.Nodes()) cluster.host(name).StallPool(Pool::kRead, true);
  cluster.host(owner).Kill();
  ASSERT_TRUE(AwaitNewOwner());
  world.RunFor(50ms);
  EXPECT_EQ(client.Run(Get("k"), standby).found, Values{"new"});
  EXPECT_GT(world.counter("write.read_from_backup"), 0);
}

TEST_F(Owner, ANewOneThatLacksTheLastWriteReadsNothingOlder) {
  Cut(owner, standby);
  Put("k", "new");
  for (const std::string& name : cluster.Nodes()) cluster.host(name).StallPool(Pool::kRead, true);
  cluster.host(owner).Kill();
  EXPECT_NE(client.Run(Get("k"), standby).found, Values{"old"});
  for (const std::string& name : cluster.Nodes()) cluster.host(name).StallPool(Pool::kRead, false);
  EXPECT_EQ(Read("k"), Values{"new"});
}

TEST_F(Owner, AWriteInACutIsShownToNobodyUntilTheCutEnds) {
  Client scanner(cluster);
  Client other(cluster);
  Client on_backup(cluster, check::Source::kBackup);
  ASSERT_EQ(other.Insist(Get("k")).found, Values{"old"});
  ASSERT_EQ(on_backup.Insist(Get("k")).found, Values{"old"});
  world.SlowLink(cluster.host(owner), cluster.host(standby), {8ms});
  const auto scan = Begin(scanner, Prefix("k"), standby);
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("scan.pieces_pinned") > 0; }, 1s));
  const auto held = Begin(client, Set("k", "new"), owner);
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("scan.commit_put_off") > 0; }, 1s));
  EXPECT_EQ(other.Run(Get("k")).found, Values{"old"});
  EXPECT_EQ(on_backup.Run(Get("k"), "backup-1").found, Values{"old"});
  EXPECT_FALSE(held->has_value());
  world.RunFor(1s);
  EXPECT_EQ(held->value().error, "");
  EXPECT_EQ(scan->value().found, Values{"old"});
  EXPECT_EQ(world.counter("scan.conflict"), 0);
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_F(Owner, AScanReadsOnABackupWhileANewOneReplays) {
  world.RunFor(10ms);
  cluster.host(standby).StallPool(Pool::kRead, true);
  cluster.host(owner).Kill();
  ASSERT_TRUE(AwaitNewOwner());
  Client reader(cluster, check::Source::kBackup);
  for (const std::string value : {"1", "2", "3"}) {
    ASSERT_EQ(client.Run(Set("k", value), standby).error, "");
    EXPECT_EQ(client.Run(Prefix("k"), standby).found, Values{value});
    EXPECT_EQ(reader.Run(Prefix("k"), "backup-1").found, Values{value});
  }
  EXPECT_GE(world.counter("scan.replay_spared"), 3);
  EXPECT_EQ(world.counter("scan.hold_expired"), 0);
}

// Its only sign is that the other members no longer answer for its epoch.
TEST_F(Owner, ADeposedOneCannotServeAScan) {
  ASSERT_EQ(client.Run(Prefix("k"), owner).found, Values{"old"});
  CutFromCluster(owner);
  ASSERT_TRUE(AwaitNewOwner());
  ASSERT_EQ(client.Insist(Set("k", "new"), 30s, standby).error, "");
  const auto scan = Begin(client, Prefix("k"), owner);
  world.RunFor(1s);
  EXPECT_FALSE(scan->has_value());
  world.HealAll();
  world.RunFor(4s);
  EXPECT_EQ(scan->value().found, Values{"new"});
}

TEST_F(Owner, AConditionalWriteSeesTheUncommittedWriteBeforeIt) {
  for (const std::string& name : cluster.Nodes()) cluster.host(name).drive().faults().delay = 20ms;
  Begin(client, Set("n", "10"), owner);
  world.RunFor(5ms);
  Client other(cluster);
  EXPECT_EQ(other.Run(Add("n", 1), owner).number, 11);
}

// The lookup is answered after an epoch change. Deciding on it then would put a write into a log that is sealed.
TEST_F(Owner, ALookupEndsWithItsEpoch) {
  Put("n", "10");
  HandOver();
  const std::string merger = cluster.MergerOf("n");
  for (const std::string& name : {merger, std::string("backup-1")})
    world.SlowLink(cluster.host(owner), cluster.host(name), {30ms});
  const auto increment = Begin(client, Add("n", 1), owner);
  world.RunFor(5ms);
  cluster.Stop(owner);
  ASSERT_TRUE(AwaitNewOwner());
  world.RunFor(1s);
  EXPECT_EQ(increment->value().error, "MOVED");
  EXPECT_EQ(Read("n"), Values{"10"});
}

class OwnerOfTwo : public Script {
 protected:
  OwnerOfTwo() : Script({.shards = 4, .writes = 2, .merges = 1, .backups = 1}) {}
};

TEST_F(OwnerOfTwo, AWriteThatAScanHoldsStopsNoOtherShard) {
  const std::string key = "k" + cluster.TagIn(0);
  const std::string owner = cluster.OwnerOf(key);
  ShardId sibling = 1;
  while (cluster.OwnerOf(cluster.TagIn(sibling)) != owner) ++sibling;
  const std::string elsewhere = cluster.TagIn(sibling);
  const std::string coordinator = owner == "write-1" ? "write-2" : "write-1";
  Put(key, "old");
  Client scanner(cluster);
  Client other(cluster);
  ASSERT_EQ(other.Insist(Set(elsewhere, "old")).error, "");
  ASSERT_EQ(scanner.Run(Prefix("k"), coordinator).error, "");
  world.SlowLink(cluster.host(owner), cluster.host(coordinator), {8ms});
  const uint64_t pinned = world.counter("scan.pieces_pinned");
  const auto scan = Begin(scanner, Prefix("k"), coordinator);
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("scan.pieces_pinned") > pinned; }, 1s));
  const auto held = Begin(client, Set(key, "new"), owner);
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("scan.commit_put_off") > 0; }, 1s));
  EXPECT_EQ(other.Run(Set(elsewhere, "new"), owner).error, "");
  EXPECT_FALSE(held->has_value());
  ASSERT_TRUE(world.RunUntil([&] { return held->has_value() && scan->has_value(); }, 1s));
  EXPECT_EQ(held->value().error, "");
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

}  // namespace
}  // namespace tercet::whole::owner_test
