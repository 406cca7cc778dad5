#include <gmock/gmock.h>

#include <random>

#include "control/placement/cluster_model.h"
#include "control/rig.h"

namespace tercet::test::failover_test {
namespace {

using testing::HasSubstr;

class Failover : public testing::Test {
 protected:
  void Begin(Rig::Shape shape = {}) {
    rig = std::make_unique<Rig>(shape);
    ASSERT_TRUE(rig->AwaitHealthy()) << rig->Status();
    rig->world.RunFor(3s);
  }

  sim::Host& Host(const std::string& name) { return *(*rig)[name].host; }

  size_t Pairing(const std::string& owner, const std::string& other) {
    return rig->Count([&](const Placement& placement) {
      return placement.owner().node == NodeIdOf(owner) && tercet::Names(control::Everyone(placement), NodeIdOf(other));
    });
  }

  void ExpectCalm(Duration time = 30s) {
    const uint64_t before = rig->etcd.commits();
    rig->world.RunFor(time);
    EXPECT_EQ(rig->etcd.commits(), before);
  }

  std::unique_ptr<Rig> rig;
};

// Its link to the leader mends first, and it still suspects every neighbour.
TEST_F(Failover, ANodeThatReturnsGetsNobodyFoundDownForABriefStall) {
  Begin({.write = 3});
  for (const auto& [name, seat] : rig->seats()) {
    if (name != "write-3") rig->world.Partition(*seat.host, Host("write-3"));
  }
  rig->world.Partition(rig->controller(0), Host("write-3"));
  rig->world.RunFor(3s);
  ASSERT_EQ(rig->world.counter("control.node_down"), 1);
  const uint64_t probes = rig->world.counter("control.probed");
  rig->world.Heal(rig->controller(0), Host("write-3"));
  ASSERT_TRUE(rig->Await([&] { return rig->world.counter("control.probed") > probes; }, 10s));
  for (const char* name : {"write-1", "write-2", "backup-1", "backup-2"}) Host(name).Pause(true);
  rig->world.RunFor(330ms);
  for (const char* name : {"write-1", "write-2", "backup-1", "backup-2"}) Host(name).Pause(false);
  rig->world.RunFor(300ms);
  rig->world.HealAll();
  EXPECT_TRUE(rig->AwaitHealthy(30s));
  EXPECT_EQ(rig->world.counter("control.node_down"), 1);
}

TEST_F(Failover, NewClusterTakesOneEpochAndThenWritesNothing) {
  Begin();
  EXPECT_EQ(rig->proposals(), 64);
  EXPECT_EQ(rig->Owned("write-1"), 32);
  EXPECT_EQ((*rig)["merge-1"].linked->link().map().shards[0].readers.size(), 2);
  ExpectCalm(2min);
}

TEST_F(Failover, KilledOwnerIsReplacedByItsStandbyAtOnce) {
  Begin({.write = 4});
  const auto before = rig->stage.served;
  rig->Kill("write-1");
  EXPECT_TRUE(rig->Await([&] { return rig->Owned("write-1") == 0; }, 50ms));
  for (const auto& [shard, old] : before) {
    if (old.owner().node != NodeIdOf("write-1")) continue;
    EXPECT_EQ(rig->stage.served[shard].owner(), old.members[1]);
    EXPECT_EQ(rig->stage.served[shard].Holders(), old.Holders());
  }
  EXPECT_TRUE(rig->AwaitHealthy());
  EXPECT_EQ(rig->StatusOf("write-1")["state"], "down");
}

TEST_F(Failover, FrozenOwnerIsReplacedAndRejoins) {
  Begin();
  Host("write-1").Pause(true);
  EXPECT_TRUE(rig->Await([&] { return rig->Owned("write-1") == 0; }, 800ms));
  rig->world.RunFor(30s);
  Host("write-1").Pause(false);
  EXPECT_TRUE(rig->Await([&] { return rig->Owned("write-1") == 32; }, 5s));
  EXPECT_TRUE(rig->AwaitHealthy());
}

TEST_F(Failover, ShortPauseChangesNothing) {
  Begin();
  Host("write-1").Pause(true);
  rig->world.After(450ms, [&] { Host("write-1").Pause(false); });
  ExpectCalm();
}

TEST_F(Failover, NodeCutOffFromTheControllerAloneKeepsItsShards) {
  Begin();
  rig->world.Partition(Host("write-1"), rig->controller(0));
  ExpectCalm();
  EXPECT_EQ(rig->Status()["healthy"], false);
  EXPECT_EQ(rig->StatusOf("write-1")["reporting"], false);
  rig->world.HealAll();
  ExpectCalm();
  EXPECT_TRUE(rig->AwaitHealthy());
}

TEST_F(Failover, OwnerThatCannotHearOfProposalsLosesShardsThatNeedOne) {
  Begin({.write = 3});
  rig->world.Partition(Host("write-1"), rig->controller(0));
  rig->world.RunFor(3s);
  rig->Kill("merge-1");
  EXPECT_TRUE(rig->Await([&] { return rig->Naming("merge-1") == 0; }, 3s));
}

TEST_F(Failover, ControllerCutOffFromEveryoneBlamesNobody) {
  Begin({.write = 6, .merge = 6, .backup = 6});
  for (const auto& [name, seat] : rig->seats()) rig->world.Partition(*seat.host, rig->controller(0));
  rig->world.RunFor(20s);
  rig->world.HealAll();
  EXPECT_TRUE(rig->AwaitHealthy());
  EXPECT_EQ(rig->proposals(), 64);
}

TEST_F(Failover, OwnerCutOffFromItsPeersAloneIsTheBrokenOne) {
  Begin({.write = 3, .merge = 3, .backup = 3});
  const uint64_t copies = rig->stage.copies;
  for (const auto& [name, seat] : rig->seats()) {
    if (name != "write-1") rig->world.Partition(*seat.host, Host("write-1"));
  }
  EXPECT_TRUE(rig->Await([&] { return rig->Owned("write-1") == 0; }, 1s));
  rig->world.RunFor(10s);
  EXPECT_EQ(rig->Naming("write-1"), 0);
  EXPECT_EQ(rig->stage.copies, copies);
  ExpectCalm();
  rig->world.HealAll();
  EXPECT_TRUE(rig->Await([&] { return rig->Owned("write-1") >= 21; }, 10s));
}

TEST_F(Failover, OneBrokenLinkIsPlacedAroundWithoutFlapping) {
  for (const std::string other : {"write-2", "merge-1", "merge-2", "backup-1"}) {
    SCOPED_TRACE(other);
    Begin();
    rig->world.PartitionOneWay(Host("write-1"), Host(other));
    EXPECT_TRUE(rig->Await([&] { return Pairing("write-1", other) == 0; }, 1500ms));
    rig->world.RunFor(15s);
    ExpectCalm();
    EXPECT_TRUE(rig->AwaitHealthy());
    rig->world.HealAll();
    rig->world.RunFor(10s);
    EXPECT_EQ(rig->Owned("write-1"), 32);
    EXPECT_EQ(rig->StatusOf("merge-1")["shards"], 32);
  }
}

TEST_F(Failover, MergerThatReachesNoBackupIsReplaced) {
  Begin();
  for (const char* backup : {"backup-1", "backup-2"}) rig->world.Partition(Host("merge-1"), Host(backup));
  EXPECT_TRUE(rig->Await([&] { return rig->Naming("merge-1") == 0; }, 3s));
  rig->world.RunFor(5s);
  ExpectCalm();
}

TEST_F(Failover, DeadMergerIsReplacedAndGetsItsOwnShardsBack) {
  Begin({.merge = 3});
  rig->Kill("merge-1");
  EXPECT_TRUE(rig->Await([&] { return rig->Naming("merge-1") == 0; }, 2s));
  ASSERT_TRUE(rig->AwaitHealthy());
  const uint64_t copies = rig->stage.copies;
  rig->Start("merge-1");
  EXPECT_TRUE(rig->Await([&] { return rig->Naming("merge-1") >= 21; }, 3s));
  EXPECT_LE(rig->stage.copies, copies + 1);
}

TEST_F(Failover, DeadBackupLosesItsVoteAtOnceAndItsFilesAfterAGrace) {
  Begin({.backup = 3});
  const uint64_t copies = rig->stage.copies;
  const Process dead = (*rig)["backup-1"].info.process;
  rig->Kill("backup-1");
  EXPECT_TRUE(rig->Await([&] { return rig->Count([&](auto& placed) { return placed.HasMember(dead); }) == 0; }, 50ms));
  rig->world.RunFor(15s);
  EXPECT_EQ(rig->stage.copies, copies);
  EXPECT_EQ(rig->Status()["healthy"], false);
  EXPECT_TRUE(rig->AwaitHealthy());
  EXPECT_EQ(rig->Naming("backup-1"), 0);
}

TEST_F(Failover, NewBackupEndsTheGraceOfADeadOne) {
  Begin();
  rig->Kill("backup-1");
  rig->world.RunFor(2s);
  const nlohmann::json shards = rig->Status()["shards"];
  EXPECT_EQ(shards["serving"], 64);
  EXPECT_EQ(shards["moving"], 0);
  EXPECT_EQ(shards["fully_copied"], 0);
  rig->Add("backup-3");
  EXPECT_TRUE(rig->Await([&] { return rig->Naming("backup-3") == 64; }, 1s));
  EXPECT_TRUE(rig->AwaitHealthy());
}

// These owners report as release 0.2.0 does, which calls a holder whole however far it has fallen behind.
TEST_F(Failover, UnderOwnersOfAnOlderReleaseAHolderThatLacksFilesIsNoCopy) {
  Begin();
  (*rig)["backup-2"].node->base.deep.missing_bytes = kMiB;
  rig->world.RunFor(2s);
  EXPECT_EQ(rig->Status()["shards"]["fully_copied"], 64);
  rig->world.RunFor(5s);
  EXPECT_EQ(rig->Status()["shards"]["fully_copied"], 0);
  EXPECT_EQ(rig->Status()["shards"]["single_copy"], 0);
  rig->Kill("backup-1");
  rig->world.RunFor(1s);
  EXPECT_EQ(rig->Status()["shards"]["single_copy"], 64);
}

TEST_F(Failover, MergeNodeStandsInForTheOnlyBackup) {
  Begin({.backup = 1});
  const auto standing_in = [&] { return rig->Count([](auto& placed) { return placed.mergers.size() == 2; }); };
  rig->Kill("backup-1");
  EXPECT_TRUE(rig->Await([&] { return standing_in() == 64; }, 2s));
  rig->Start("backup-1");
  EXPECT_TRUE(rig->Await([&] { return standing_in() == 0; }, 2s));
}

TEST_F(Failover, RollingRestartCopiesNothing) {
  Begin({.write = 3, .merge = 3, .backup = 3});
  const uint64_t copies = rig->stage.copies;
  for (const auto& [name, seat] : rig->seats()) {
    seat.node->base.leaving = true;
    seat.linked->link().ReportSoon();
    rig->world.RunFor(5ms);
    const auto votes = [process = seat.info.process](const Placement& placed) { return placed.HasMember(process); };
    EXPECT_TRUE(rig->Await([&] { return rig->Count(votes) == 0; }, 100ms)) << name;
    rig->Kill(name);
    rig->world.RunFor(10s);
    rig->Start(name);
    rig->world.RunFor(100ms);
    ASSERT_TRUE(rig->AwaitHealthy()) << name;
  }
  EXPECT_EQ(rig->stage.copies, copies);
}

TEST_F(Failover, RestartOfEverythingKeepsTheHolders) {
  Begin({.write = 3, .merge = 3, .backup = 3});
  const uint64_t copies = rig->stage.copies;
  for (const auto& [name, seat] : rig->seats()) rig->Kill(name);
  rig->StartController(0);
  for (const auto& [name, seat] : rig->seats()) {
    rig->world.RunFor(500ms);
    rig->Start(name);
  }
  EXPECT_TRUE(rig->AwaitHealthy());
  EXPECT_EQ(rig->stage.copies, copies);
}

TEST_F(Failover, StuckShardKeepsOneProposalUntilItIsSalvaged) {
  Begin({.write = 3, .shards = 4});
  const Placement lost = rig->stage.served[0];
  std::vector<std::string> victims;
  for (const auto& [name, seat] : rig->seats()) {
    if (seat.info.process == lost.members[0] || seat.info.process == lost.members[1]) victims.push_back(name);
  }
  for (const std::string& name : victims) rig->Kill(name);
  rig->world.RunFor(5s);
  ExpectCalm(2min);
  auto status = rig->Status();
  EXPECT_EQ(status["stuck_shards"][0]["waiting_for"], "seals from dead members");
  EXPECT_EQ(status["stuck_shards"][0]["slots"], "0-4095");
  EXPECT_THAT(rig->Salvage({.accept_loss = true}).value(), HasSubstr("shard 0 (slots 0-4095)"));
  EXPECT_TRUE(rig->AwaitHealthy());
  EXPECT_THAT(rig->Salvage().value(), HasSubstr("No shard is stuck"));
}

TEST_F(Failover, SealedAndOutbidShardsGetHigherEpochs) {
  Begin({.write = 1, .shards = 1});
  FakeNode& owner = *(*rig)["write-1"].node;
  owner.forced[0] = ShardPhase::kSealed;
  (*rig)["write-1"].linked->link().ReportSoon();
  rig->world.RunFor(1ms);
  owner.highest_epoch = 40;
  EXPECT_TRUE(rig->Await([&] { return rig->stage.served[0].epoch.number == 41; }, 100ms));
}

TEST_F(Failover, OwnerThatSaysNothingGetsNewEpochsEverMoreSlowly) {
  Begin({.write = 1, .shards = 1});
  (*rig)["write-1"].node->mute = true;
  rig->world.RunFor(1min);
  EXPECT_THAT(rig->proposals(), testing::AllOf(testing::Ge(4), testing::Le(7)));
  (*rig)["write-1"].node->mute = false;
  EXPECT_TRUE(rig->AwaitHealthy());
}

TEST_F(Failover, OneMachineGetsNoProposalAndStatusSaysWhy) {
  Begin({.backup = 0});
  rig->Kill("write-2");
  rig->world.RunFor(1s);
  auto status = rig->Status();
  EXPECT_EQ(status["shards"]["serving"], 0);
  EXPECT_THAT(status["waiting_for"].get<std::string>(), HasSubstr("two machines"));
  ExpectCalm();
  rig->Add("backup-1");
  EXPECT_TRUE(rig->AwaitHealthy());
}

TEST(RandomFaults, ClusterSettlesOnceTheyEnd) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Rig rig({.write = 3, .merge = 3, .backup = 3, .controllers = 2, .shards = 16, .seed = seed});
    ASSERT_TRUE(rig.AwaitHealthy());
    rig.world.SetChaos(true);
    rig.etcd.LoseReplies(5);
    std::vector<std::string> names;
    for (const auto& [name, seat] : rig.seats()) names.push_back(name);
    std::mt19937_64 random(seed);
    auto image = rig.etcd.Snapshot();
    for (int step = 0; step < 40; ++step) {
      const std::string& name = names[random() % names.size()];
      sim::Host& host = *rig[name].host;
      sim::Host& other = *rig[names[random() % names.size()]].host;
      const std::vector<std::function<void()>> faults = {
          [&] { rig.Kill(name); },
          [&] { rig.Start(name); },
          [&] { rig.Start(name); },
          [&] { rig.StartController(random() % 2); },
          [&] { rig.world.PartitionOneWay(host, other); },
          [&] { rig.world.Partition(host, rig.controller(random() % 2)); },
          [&] { rig.world.HealAll(); },
          [&] { rig.etcd.RollBack(std::exchange(image, rig.etcd.Snapshot())); },
          [&] { rig.etcd.Wipe(); }};
      faults[random() % faults.size()]();
      rig.world.RunFor(1ms * (random() % 3000));
    }
    rig.world.HealAll();
    rig.world.SetChaos(false);
    rig.etcd.LoseReplies(0);
    for (const std::string& name : names) {
      if (!rig[name].host->running()) rig.Start(name);
    }
    rig.world.RunFor(30s);
    EXPECT_EQ(rig.Status()["healthy"], true) << rig.Status();
    EXPECT_EQ(rig.stage.forks, 0);
    const uint64_t commits = rig.etcd.commits();
    rig.world.RunFor(30s);
    EXPECT_EQ(rig.etcd.commits(), commits);
  }
}

}  // namespace
}  // namespace tercet::test::failover_test
