#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/messages.h"
#include "control/rig.h"
#include "control/state/records.h"

namespace tercet::test::leadership_test {
namespace {

using testing::HasSubstr;

class Leadership : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.AwaitHealthy());
    rig.world.RunFor(6s);
  }

  void ExpectFailoverWithin(Duration limit) {
    rig.Kill("write-1");
    EXPECT_TRUE(rig.Await([&] { return rig.Owned("write-1") == 0; }, limit));
  }

  // Gives every shard a few more epochs.
  void Churn() {
    for (const char* name : {"backup-1", "write-1"}) {
      rig.Start(name);
      rig.world.RunFor(1s);
      ASSERT_TRUE(rig.AwaitHealthy());
    }
  }

  void ExpectEtcdHasWhatServes() {
    const auto image = rig.etcd.Snapshot();
    for (const auto& [shard, served] : rig.stage.served) {
      const auto record =
          control::DecodeRecord<control::ShardRecord>({.value = image.keys.at(control::ShardKey(shard)).bytes});
      EXPECT_EQ(record.value().active, served);
    }
    EXPECT_EQ(rig.stage.forks, 0);
  }

  Rig rig{{.write = 3, .controllers = 3}};
};

TEST_F(Leadership, SuccessorMovesNothingAndSendsNoWholeMap) {
  const uint64_t maps = rig.world.counter("control.whole_map_sent");
  rig.controller(rig.Leader().value()).Kill();
  EXPECT_TRUE(rig.AwaitHealthy(4s));
  EXPECT_EQ(rig.proposals(), 64);
  EXPECT_EQ(rig.world.counter("control.whole_map_sent"), maps);
  ExpectFailoverWithin(100ms);
}

TEST_F(Leadership, LeaderThatIsStoppedIsSucceededBeforeItsLeaseWouldEnd) {
  rig.StopController(rig.Leader().value());
  EXPECT_TRUE(rig.Await([&] { return rig.Leader().has_value(); }, 300ms));
  EXPECT_TRUE(rig.AwaitHealthy());
  EXPECT_EQ(rig.proposals(), 64);
}

TEST_F(Leadership, LeaderWhoseWritesDoNotReachEtcdMakesWay) {
  const unsigned old = rig.Leader().value();
  rig.etcd.DropLargeCallsOf(rig.controller(old).name());
  ExpectFailoverWithin(8s);
  EXPECT_NE(rig.Leader(), old);
  EXPECT_TRUE(rig.AwaitHealthy(30s));
  ExpectEtcdHasWhatServes();
}

TEST_F(Leadership, SoDoesOneThatIsElectedAndCannotReadEtcd) {
  const unsigned old = rig.Leader().value();
  const unsigned sound = (old + 2) % 3;
  rig.etcd.DropLargeCallsOf(rig.controller((old + 1) % 3).name());
  rig.controller(sound).Pause(true);
  const uint64_t elections = rig.world.counter("control.elected");
  rig.StopController(old);
  ASSERT_TRUE(rig.Await([&] { return rig.world.counter("control.elected") > elections; }, 5s));
  rig.controller(sound).Pause(false);
  ExpectFailoverWithin(20s);
  EXPECT_EQ(rig.Leader(), sound);
}

TEST_F(Leadership, LeaderStaysWhileEtcdIsSlowToWriteForAll) {
  const unsigned leader = rig.Leader().value();
  rig.etcd.SetWritesHang(true);
  rig.Kill("write-1");
  EXPECT_FALSE(rig.Await([&] { return rig.Leader() != leader; }, 20s));
  rig.etcd.SetWritesHang(false);
  EXPECT_TRUE(rig.Await([&] { return rig.Owned("write-1") == 0; }, 5s));
}

TEST_F(Leadership, TheLastControllerKeepsTheLeadThoughItCannotWriteAndSaysSo) {
  const unsigned only = rig.Leader().value();
  for (const unsigned other : {1, 2}) rig.controller((only + other) % 3).Kill();
  rig.world.RunFor(5s);
  rig.etcd.DropLargeCallsOf(rig.controller(only).name());
  rig.Kill("write-1");
  EXPECT_FALSE(rig.Await([&] { return rig.Leader() != only; }, 20s));
  EXPECT_THAT(rig.Get(only, "/health"), HasSubstr("etcd stores none of this leader's writes"));
}

TEST_F(Leadership, StoppingWaitsForNoEtcdThatIsDownAndDisturbsNoOtherLeader) {
  const unsigned leader = rig.Leader().value();
  rig.StopController((leader + 1) % 3);
  EXPECT_FALSE(rig.Await([&] { return rig.Leader() != leader; }, 3s));
  rig.etcd.SetDown(true);
  rig.StopController(leader);
  rig.etcd.SetDown(false);
  EXPECT_TRUE(rig.AwaitHealthy());
}

TEST_F(Leadership, FrozenLeaderIsSucceededAndChangesNothingWhenItWakes) {
  const unsigned old = rig.Leader().value();
  rig.controller(old).Pause(true);
  ExpectFailoverWithin(5s);
  ASSERT_TRUE(rig.AwaitHealthy());
  const uint64_t commits = rig.etcd.commits();
  rig.controller(old).Pause(false);
  rig.world.RunFor(10s);
  EXPECT_NE(rig.Leader(), old);
  EXPECT_EQ(rig.etcd.commits(), commits);
}

TEST_F(Leadership, LeaderCutOffFromEtcdIsSucceeded) {
  rig.etcd.Isolate(rig.controller(rig.Leader().value()).name(), true);
  ExpectFailoverWithin(5s);
}

TEST_F(Leadership, LeaderCutOffFromTheNodesIsSucceeded) {
  const unsigned old = rig.Leader().value();
  for (const auto& [name, seat] : rig.seats()) rig.world.Partition(*seat.host, rig.controller(old));
  ExpectFailoverWithin(10s);
  rig.world.RunFor(30s);
  EXPECT_NE(rig.Leader(), old);
  EXPECT_EQ(rig.world.counter("control.elected"), 2);
}

TEST_F(Leadership, LeaderCutOffFromSomeNodesMakesWayOnce) {
  const unsigned old = rig.Leader().value();
  for (const char* name : {"write-2", "write-3"}) rig.world.Partition(*rig[name].host, rig.controller(old));
  ExpectFailoverWithin(10s);
  rig.world.RunFor(60s);
  EXPECT_EQ(rig.world.counter("control.yielded"), 1);
  EXPECT_EQ(rig.world.counter("control.elected"), 2);
}

TEST(Challenge, GoesToTheFollowerThatReachesTheMost) {
  for (const unsigned step : {1, 2}) {
    Rig rig({.write = 3, .controllers = 3});
    ASSERT_TRUE(rig.AwaitHealthy());
    rig.world.RunFor(6s);
    const unsigned old = rig.Leader().value();
    rig.world.Partition(*rig["write-1"].host, rig.controller(old));
    rig.world.Partition(*rig["write-3"].host, rig.controller((old + step) % 3));
    rig.world.RunFor(8s);
    EXPECT_EQ(rig.Leader(), (old + 2 * step) % 3);
  }
}

TEST_F(Leadership, ANodeThatAdvertisesAControllersAddressChangesNoLeader) {
  rig.Add("write-4").info.address = rig.addresses().front();
  rig.Start("write-4");
  rig.world.RunFor(60s);
  EXPECT_EQ(rig.world.counter("control.elected"), 1);
}

TEST_F(Leadership, LeaderThatCanOpenNoConnectionMakesWay) {
  const unsigned old = rig.Leader().value();
  rig.world.BlockDials(rig.controller(old));
  rig.Add("write-4");
  EXPECT_TRUE(rig.Await([&] { return rig.Owned("write-4") == 16; }, 20s));
  EXPECT_NE(rig.Leader(), old);
}

TEST_F(Leadership, StaysWhereNoOtherControllerIsInTouchWithMore) {
  const unsigned old = rig.Leader().value();
  for (unsigned i = 0; i < 3; ++i) rig.world.Partition(*rig[fmt::format("write-{}", i + 1)].host, rig.controller(i));
  rig.world.RunFor(60s);
  EXPECT_EQ(rig.Leader(), old);
  EXPECT_EQ(rig.world.counter("control.elected"), 1);
}

TEST_F(Leadership, LeaderThatMostNodesHaveLostIsReplacedBeforeItsLeaseEnds) {
  const unsigned old = rig.Leader().value();
  rig.world.Isolate(rig.controller(old));
  rig.etcd.Isolate(rig.controller(old).name(), true);
  rig.etcd.SetDown(true);
  rig.world.RunFor(1900ms);
  rig.etcd.SetDown(false);
  ExpectFailoverWithin(1900ms);
}

TEST(ChangeOfControllers, RunningNodesFollowOneThatTheyWereNeverToldOf) {
  Rig rig({.write = 3});
  ASSERT_TRUE(rig.AwaitHealthy());
  rig.controller(0).CutPower();
  rig.AddController();
  rig.world.RunFor(45s);
  rig.Kill("write-1");
  EXPECT_TRUE(rig.Await([&] { return rig.Owned("write-1") == 0; }, 2s));
}

TEST_F(Leadership, OutageOfEtcdMovesNothingAndIsNamed) {
  rig.etcd.SetDown(true);
  rig.world.RunFor(10s);
  EXPECT_THAT(rig.Status()["error"].get<std::string>(), HasSubstr("etcd did not answer"));
  EXPECT_THAT(rig.Get(0, "/health"), HasSubstr("503"));
  rig.etcd.SetDown(false);
  EXPECT_TRUE(rig.AwaitHealthy());
  EXPECT_EQ(rig.proposals(), 64);
}

TEST_F(Leadership, LostAnswersOnlyCostTime) {
  rig.etcd.LoseReplies(20);
  for (int round = 0; round < 5; ++round) {
    rig.Start("backup-1");
    rig.world.RunFor(5s);
  }
  rig.etcd.LoseReplies(0);
  EXPECT_TRUE(rig.AwaitHealthy());
  EXPECT_GT(rig.world.counter("control.commit_in_doubt"), 0);
  ExpectEtcdHasWhatServes();
}

TEST_F(Leadership, EmptiedEtcdIsRebuiltWithItsDeadNodes) {
  Churn();
  const auto id = rig.Status()["cluster_id"];
  rig.Kill("backup-2");
  rig.world.RunFor(1s);
  const uint64_t proposals = rig.proposals();
  rig.etcd.Wipe();
  rig.world.RunFor(8s);
  EXPECT_EQ(rig.Status()["cluster_id"], id);
  EXPECT_EQ(rig.StatusOf("backup-2")["state"], "down");
  EXPECT_EQ(rig.proposals(), proposals);
  ExpectEtcdHasWhatServes();
}

TEST_F(Leadership, RebuildAfterEveryProcessRestartedListsPlaceholders) {
  rig.Kill("write-1");
  for (const auto& [name, seat] : rig.seats()) rig.Kill(name);
  rig.etcd.Wipe();
  for (const auto& [name, seat] : rig.seats()) {
    if (name != "write-1") rig.Start(name);
  }
  rig.world.RunFor(1s);
  ASSERT_TRUE(rig.AwaitHealthy(15s));
  rig.world.RunFor(10ms);  // Status may tell of a step that is still on its way to the nodes.
  const NodeInfo* absent = rig["write-2"].linked->link().map().Find(NodeIdOf("write-1"));
  ASSERT_NE(absent, nullptr);
  EXPECT_FALSE(absent->up);
  rig.Start("write-1");
  EXPECT_TRUE(rig.Await([&] { return rig.Owned("write-1") > 20; }, 5s));
  ASSERT_TRUE(rig.AwaitHealthy());
  ExpectEtcdHasWhatServes();
}

class Forgotten : public Leadership {
 protected:
  void LoseEtcdAndEveryNode() {
    for (const auto& [name, seat] : rig.seats()) rig.Kill(name);
    rig.etcd.Wipe();
    rig["merge-1"].disk.epochs.clear();
  }
  void ExpectShardsToWaitForASalvage(const std::string& cause) {
    rig.Start("merge-1");
    rig.Add("write-8");
    rig.Add("write-9");
    rig.world.RunFor(1min);
    EXPECT_EQ(rig.Owned("write-8"), 0);
    EXPECT_TRUE(rig.stage.fresh_starts.empty());
    EXPECT_THAT(rig.Status()["stuck_shards"][0]["waiting_for"].get<std::string>(), HasSubstr(cause));
    EXPECT_TRUE(rig.Salvage({.accept_loss = true}));
    EXPECT_TRUE(rig.AwaitHealthy());
  }
};

TEST_F(Forgotten, ShardThatNobodyRemembersIsNotStartedEmpty) {
  LoseEtcdAndEveryNode();
  const unsigned leader = rig.Leader().value();
  rig.controller(leader).Kill();
  rig.StartController(leader);
  ExpectShardsToWaitForASalvage("know nothing of it");
}

// Or a blank node would take the next map's nodes for all there are, and a later leader would start the shards empty.
TEST_F(Forgotten, EvenTheReplyToARepeatedReportSaysThatNodesMayBeMissing) {
  LoseEtcdAndEveryNode();
  rig.world.RunFor(10s);
  sim::Host& host = rig.world.AddHost("blank");
  Runtime& runtime = host.Boot();
  const Process self{NodeIdOf("blank"), Incarnation{1}, MachineIdOf("blank")};
  const auto peers = std::make_shared<Peers>(runtime, Peers::Options{.self = self, .secret = kSecret});
  host.Own(peers);
  const CheckIn check_in{.node = {self, "blank", "blank", Role::kWrite, {"blank", 1}, true}, .sequence = 1};
  size_t replies = 0;
  for (int round = 0; round < 3; ++round, rig.world.RunFor(200ms)) {
    peers->Call(peers->Alias(rig.addresses()[rig.Leader().value()]), check_in, 1s, [&](Result<CheckInReply> reply) {
      EXPECT_TRUE(reply.value().rebuilding);
      ++replies;
    });
  }
  EXPECT_EQ(replies, 3U);
}

// The new nodes get the old leader's map before it notices that etcd is empty.
TEST_F(Forgotten, ShardThatOnlyAMapRemembersWaitsForItsMembers) {
  LoseEtcdAndEveryNode();
  ExpectShardsToWaitForASalvage("seals from dead members");
}

TEST_F(Leadership, RollbackUnderTheSameLeaderIsWrittenOver) {
  const auto image = rig.etcd.Snapshot();
  Churn();
  rig.etcd.RollBack(image);
  rig.world.RunFor(3s);
  EXPECT_EQ(rig.world.counter("control.elected"), 1);
  ExpectEtcdHasWhatServes();
}

TEST_F(Leadership, NewLeaderOfARolledBackEtcdAdoptsTheNodesEpochs) {
  const auto image = rig.etcd.Snapshot();
  Churn();
  const uint64_t proposals = rig.proposals();
  rig.controller(rig.Leader().value()).Kill();
  rig.etcd.RollBack(image);
  EXPECT_TRUE(rig.AwaitHealthy());
  EXPECT_EQ(rig.proposals(), proposals);
  ExpectEtcdHasWhatServes();
}

TEST_F(Leadership, RecordOfAnUnknownVersionIsRefused) {
  auto image = rig.etcd.Snapshot();
  image.keys.at(control::ShardKey(3)).bytes[0] = 99;
  std::string& bytes = image.keys.at(control::ClusterKey()).bytes;
  auto cluster = control::DecodeRecord<control::ClusterRecord>({control::ClusterKey(), bytes}).value();
  cluster.version = 99;
  bytes = control::EncodeRecord(cluster);
  rig.etcd.RollBack(image);
  for (unsigned i = 0; i < 3; ++i) rig.StartController(i);
  EXPECT_THAT(rig.Status()["error"].get<std::string>(), HasSubstr("version 99"));
  EXPECT_EQ(rig.etcd.Snapshot().keys.at(control::ShardKey(3)).bytes[0], 99);
}

TEST(Takeover, ALeaderThatNodesAreStillFindingDoesNotYield) {
  Rig rig({.write = 4, .merge = 4, .backup = 4, .controllers = 2});
  ASSERT_TRUE(rig.AwaitHealthy());
  const unsigned old = rig.Leader().value();
  sim::Host& successor = rig.controller(1 - old);
  for (const auto& [name, seat] : rig.seats()) rig.world.Partition(*seat.host, successor);
  rig.StopController(old);
  ASSERT_TRUE(rig.Await([&] { return rig.Leader() == 1 - old; }, 1s));
  rig.StartController(old);
  for (const auto& [name, seat] : rig.seats()) {
    rig.world.Heal(*seat.host, successor);
    rig.world.RunFor(2s);
  }
  EXPECT_EQ(rig.world.counter("control.yielded"), 0);
  EXPECT_TRUE(rig.AwaitHealthy());
}

TEST(Takeover, QuietNodesAreProbedAFewAtATimeUntilAllHaveBeen) {
  Rig rig({.write = 80, .merge = 40, .backup = 80, .shards = 128});
  ASSERT_TRUE(rig.AwaitHealthy());
  for (const auto& [name, seat] : rig.seats()) seat.host->Pause(true);
  const auto probes = [&] { return rig.world.counter("control.probed"); };
  const uint64_t before = probes();
  for (int tick = 0; tick < 20; ++tick) {
    const uint64_t so_far = probes();
    rig.world.RunFor(100ms);
    EXPECT_LE(probes() - so_far, 64);
  }
  EXPECT_GE(probes() - before, 200);
}

TEST(Founding, FollowerPointsToALeaderThatIsNotListed) {
  Rig rig({.write = 0, .merge = 0, .backup = 0, .controllers = 2});
  ASSERT_TRUE(rig.Await([&] { return rig.Leader().has_value(); }, 1s));
  sim::Host& admin_server = rig.world.AddHost("desk");
  const auto admin =
      std::make_shared<AdminClient>(admin_server.Boot(), std::vector{rig.addresses()[1 - *rig.Leader()]}, kSecret);
  admin_server.Own(admin);
  std::string status;
  admin->Status([&](Result<std::string> text) { status = text.value(); });
  rig.world.RunFor(1s);
  EXPECT_THAT(status, HasSubstr("no write node is up"));
}

TEST(Founding, WaitsForArrivalsToPause) {
  Rig rig({.write = 0, .merge = 0, .backup = 0});
  std::string outcome;
  rig.admin().Create(0, [&](Result<std::string> text) { outcome = text.value(); });
  for (const char* name : {"write-1", "write-2", "write-3", "write-4", "merge-1", "backup-1"}) {
    rig.Add(name);
    rig.world.RunFor(1s);
  }
  EXPECT_TRUE(rig.AwaitHealthy());
  EXPECT_EQ(rig.proposals(), 64);
  EXPECT_TRUE(rig.Await([&] { return !outcome.empty(); }, 1s));
  EXPECT_THAT(outcome, HasSubstr("is created"));
}

TEST(Founding, BlankNodesAreNoOrderToCreateACluster) {
  Rig rig({.write = 0, .merge = 0, .backup = 0});
  for (const char* name : {"write-1", "write-2", "merge-1", "backup-1"}) rig.Add(name);
  rig.world.RunFor(60s);
  EXPECT_EQ(rig.world.counter("control.created"), 0);
  EXPECT_THAT(rig.Status().dump(), HasSubstr("tercet create"));
}

TEST(Founding, AControllerWhoseDiskHangsStillLeads) {
  Rig rig({.controllers = 1});
  rig.controller(0).StallPool(Pool::kLog, true);
  EXPECT_TRUE(rig.AwaitHealthy());
  EXPECT_THAT(rig.controller(0).drive().Files(), testing::IsEmpty()) << "it has written on its loop";
  rig.controller(0).StallPool(Pool::kLog, false);
  rig.world.RunFor(1s);
  EXPECT_THAT(rig.controller(0).drive().Files(), testing::ElementsAre("controller/cluster", "controller/keepsake"));
}

TEST(Founding, NeverGivesUpOnTheExpectedNodes) {
  Rig rig({.write = 3, .merge = 1, .backup = 1});
  rig.Kill("write-3");
  rig.world.RunFor(60s);
  EXPECT_EQ(rig.world.counter("control.created"), 0);
  rig.Start("write-3");
  EXPECT_TRUE(rig.AwaitHealthy());
}

}  // namespace
}  // namespace tercet::test::leadership_test
