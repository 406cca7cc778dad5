// Reads from backups through a gateway, whose clients pool their connections.

#include "whole/harness/gateway_script.h"

namespace tercet::whole::gateway_reads_test {
namespace {

class GatewayReads : public GatewayScript {
 protected:
  GatewayReads() : GatewayScript({.shards = 1, .writes = 3}, {.threads = 2}) {}

  void SetUp() override {
    GatewayScript::SetUp();
    for (PlainClient* reader : {&one, &other}) ASSERT_EQ(reader->Call({"READONLY", "LOCAL"}), "OK");
    ASSERT_EQ(app.Call({"SET", "k", "0"}), "OK");
    for (int i = 0; i < 3; ++i) {
      for (PlainClient* reader : {&one, &other}) ASSERT_EQ(reader->Call({"GET", "k"}), "0");
    }
  }

  std::vector<std::string> Backups() { return Names(cluster.PlacementOf("k").backups); }
  uint64_t ReadsOfBackups() {
    uint64_t reads = 0;
    for (const std::string& backup : Backups()) reads += cluster.node(backup)->Report().load.reads;
    return reads;
  }

  PlainClient one{cluster, gateway};
  PlainClient other{cluster, gateway};
};

TEST_F(GatewayReads, ALocalReadAsksOnlyABackup) {
  const uint64_t before = ReadsOfBackups();
  world.SlowHost(cluster.host(cluster.OwnerOf("k")), {.delay = 20ms});
  const Instant began = world.Now();
  for (int i = 0; i < 10; ++i) EXPECT_EQ(one.Call({"GET", "k"}), "0");
  EXPECT_LT(world.Now() - began, 20ms);
  EXPECT_EQ(ReadsOfBackups() - before, 10);
}

TEST_F(GatewayReads, ABackupThatIsCutOffAnswersUntilItWouldBeTwoSecondsStale) {
  const std::vector<std::string> backups = Backups();
  for (const std::string& controller : cluster.controllers()) cluster.host(controller).Pause(true);
  for (const std::string& backup : backups) CutFromCluster(backup);
  Put("k", "1");
  world.RunFor(1s);
  EXPECT_EQ(one.Call({"GET", "k"}), "0");
  world.RunFor(1s);
  EXPECT_EQ(one.Call({"GET", "k"}), "1");
}

TEST_F(GatewayReads, EveryConnectionSeesAWriteOfAnother) {
  for (const std::string& backup : Backups()) {
    world.SlowLink(cluster.host(cluster.OwnerOf("k")), cluster.host(backup), {.delay = 10ms});
  }
  for (int i = 1; i <= 20; ++i) {
    ASSERT_EQ(app.Call({"SET", "k", std::to_string(i)}), "OK");
    ASSERT_EQ((i % 2 == 0 ? one : other).Call({"GET", "k"}), std::to_string(i));
  }
}

TEST_F(GatewayReads, ALocalReadShowsWhatAScanAcrossShardsHasShown) {
  world.SlowLink(cluster.host(cluster.OwnerOf("k")), cluster.host(Backups().back()), {.delay = 30ms});
  int keys = 1;
  for (const Command& scan :
       std::vector<Command>{{"RANGE", "a", "z"}, {"PREFIX", "k"}, {"SCAN", "0", "COUNT", "100"}, {"DBSIZE"}}) {
    for (int i = 0; i < 10; ++i) {
      const std::string key = "k" + std::to_string(++keys);
      Put(key, "v");  // Not through the gateway.
      ASSERT_THAT(app.Call(scan), testing::HasSubstr(scan[0] == "DBSIZE" ? std::to_string(keys) : key));
      for (PlainClient* reader : {&one, &other}) ASSERT_EQ(reader->Call({"GET", key}), "v") << scan[0];
    }
  }
}

TEST_F(GatewayReads, APoolNeverGoesBackwardFromOneBackupToTheOther) {
  world.SlowLink(cluster.host(cluster.OwnerOf("k")), cluster.host(Backups().back()), {.delay = 30ms});
  PlainClient third(cluster, gateway);
  PlainClient fourth(cluster, gateway);
  for (PlainClient* reader : {&third, &fourth}) ASSERT_EQ(reader->Call({"READONLY", "LOCAL"}), "OK");
  int highest = 0;
  for (int i = 1; i <= 50; ++i) {
    Put("k", std::to_string(i));  // Not through the gateway.
    world.RunFor(5ms);
    for (PlainClient* reader : {&one, &other, &third, &fourth}) {
      const int seen = std::stoi(reader->Call({"GET", "k"}));
      ASSERT_GE(seen, std::exchange(highest, seen));
    }
  }
  EXPECT_GT(highest, 0);
}

TEST_F(GatewayReads, ABackupWhoseClocksStoodStillShowsNothingStale) {
  const std::vector<std::string> backups = Backups();
  // So they stay in the map.
  for (const std::string& controller : cluster.controllers()) cluster.host(controller).Pause(true);
  // So it keeps its links to them. After a failed dial it would leave the read to the owner.
  gateway.host().Pause(true);
  for (const std::string& backup : backups) {
    CutFromCluster(backup);
    cluster.host(backup).Pause(true);
  }
  const Instant paused = world.Now();
  Put("k", "1");
  world.RunFor(5s);
  for (const std::string& backup : backups) {
    cluster.host(backup).LoseTime(world.Now() - paused);
    cluster.host(backup).SetWallClockError(paused - world.Now());
    cluster.host(backup).Pause(false);
  }
  gateway.host().Pause(false);
  world.RunFor(500ms);
  const uint64_t before = ReadsOfBackups();
  EXPECT_EQ(one.Call({"GET", "k"}), "1");
  EXPECT_GT(ReadsOfBackups(), before);
  EXPECT_EQ(other.Call({"GET", "k"}), "1");
}

TEST_F(GatewayReads, AReceiptOfADeposedOwnerMakesNoBackupFresh) {
  const std::string owner = cluster.OwnerOf("k");
  const std::vector<std::string> backups = Backups();
  GatewayHost second(cluster);
  PlainClient writer(cluster, second);
  world.Partition(second.host(), cluster.host(owner));
  ASSERT_EQ(one.Call({"SET", "{k}n", "0"}), "OK");
  world.PartitionOneWay(cluster.host(owner), gateway.host());
  one.Send({"INCR", "{k}n"});
  world.RunFor(20ms);
  CutFromCluster(owner);
  for (const std::string& node : cluster.Nodes()) world.Partition(gateway.host(), cluster.host(node));
  ASSERT_EQ(writer.Call({"SET", "k", "0"}), "OK");
  for (const std::string& backup : backups) CutFromCluster(backup);
  ASSERT_EQ(writer.Call({"SET", "k", "1"}), "OK");
  ASSERT_EQ(app.Call({"READONLY", "LOCAL"}), "OK");
  world.ResetConnections(gateway.host(), cluster.host(owner));
  world.Heal(gateway.host(), cluster.host(owner));
  ASSERT_EQ(one.Next(), ":1");
  ASSERT_EQ(world.counter("resp.link.answered_from_log"), 1);
  for (const std::string& backup : backups) world.Heal(gateway.host(), cluster.host(backup));
  world.RunFor(500ms);
  app.Send({"GET", "k"});
  world.RunFor(200ms);
  world.HealAll();
  EXPECT_EQ(app.Next(), "1");
}

TEST_F(GatewayReads, WithNoBackupTheOwnerAnswers) {
  for (const std::string& backup : Backups()) cluster.host(backup).CutPower();
  EXPECT_EQ(one.Call({"GET", "k"}), "0");
  EXPECT_EQ(one.Call({"RANGE", "a", "z"}), "[k, 0]");
}

}  // namespace
}  // namespace tercet::whole::gateway_reads_test
