// An owner that a salvage goes without has stopped by then, and owners go on for long with no controller.

#include "control/lease/lease_granter.h"
#include "whole/harness/salvage_script.h"
#include "whole/harness/versions_script.h"

namespace tercet::whole::lease_test {
namespace {

using testing::HasSubstr;
using NameList = std::vector<std::string>;

class Lease : public SalvageScript {
 protected:
  Lease() : SalvageScript({.shards = 1, .merges = 1, .backups = 1, .controllers = 3}) {}

  void SetUp() override {
    SalvageScript::SetUp();
    Put("k", "old");
    world.RunFor(3s);
    owner = cluster.OwnerOf("k");
  }

  std::string Send(const std::string& node, const Command& command) {
    return Client(cluster).Call(node, command).ToString();
  }
  bool OwnerTakesWrites() { return Send(owner, {"SET", "k", "old"}) == "OK"; }
  bool OwnerAnswersReads() { return Send(owner, {"GET", "k"}) == "old"; }
  bool BackupAnswersReads() {
    return Client(cluster, check::Source::kBackup).Run(Get("k"), "backup-1").found == Values{"old"};
  }

  void Part(const NameList& some, const NameList& others) {
    for (const std::string& one : some) {
      for (const std::string& other : others) Cut(one, other);
    }
  }
  // The old nodes run on with these controllers, which lose etcd. The rest get new nodes, and find the shard stuck.
  void CutOffWith(const NameList& companions) {
    BeginCutWith(companions);
    world.RunFor(40s);
    ASSERT_NE(Stuck(), "");
  }
  void BeginCutWith(const NameList& companions) {
    NameList beyond = old_nodes;
    NameList here = cluster.controllers();
    for (const std::string& name : companions) {
      cluster.etcd().Isolate(name, true);
      std::erase(here, name);
      beyond.push_back(name);
    }
    Part(beyond, here);
    for (const Role role : {Role::kWrite, Role::kWrite, Role::kMerge, Role::kBackup}) {
      new_nodes.push_back(cluster.Add(role));
      Part(beyond, {new_nodes.back()});
    }
  }

  // As `tercet salvage --accept-loss`, which runs on.
  void OrderSalvage(bool switched_off = false) {
    outcome.reset();
    cluster.admin().Salvage(
        {.accept_loss = true, .switched_off = switched_off},
        [this](Result<AdminClient::Salvaged> result) { outcome = std::move(result); },
        [this](const std::string& text) { waiting = text; });
  }
  bool Ends(Duration limit) {
    return world.RunUntil([this] { return outcome.has_value(); }, limit);
  }
  void ExpectOldNodesStoppedOnceFreed(Duration limit) {
    ASSERT_TRUE(Ends(limit)) << waiting;
    ASSERT_TRUE(Succeeded(*outcome));
    ASSERT_TRUE((*outcome)->all_freed) << (*outcome)->report;
    EXPECT_FALSE(OwnerTakesWrites());
    EXPECT_FALSE(OwnerAnswersReads());
    EXPECT_FALSE(BackupAnswersReads());
    ASSERT_TRUE(world.RunUntil([this] { return cluster.OwnerOf("k") != owner; }, 10s));
    EXPECT_EQ(client.Insist(Set("k", "new"), 10s, cluster.OwnerOf("k")).error, "");
  }
  std::string Troubles() { return cluster.Status().value().at("troubles").dump(); }

  const NameList old_nodes = cluster.Nodes();
  NameList new_nodes;
  std::string owner;
  std::string waiting;
  std::optional<Result<AdminClient::Salvaged>> outcome;
};

TEST_F(Lease, ServiceOutlastsTheControllersByFifteenMinutesAndResumesWithOne) {
  CutPowerOf(cluster.controllers());
  world.RunFor(15min);
  EXPECT_TRUE(OwnerTakesWrites() && OwnerAnswersReads() && BackupAnswersReads());
  world.RunFor(1min);
  for (const Command& command : {Command{"SET", "k", "new"}, Command{"GET", "k"}})
    EXPECT_THAT(Send(owner, command), testing::AllOf(HasSubstr("-CLUSTERDOWN"), HasSubstr("lease has run out")));
  EXPECT_NE(Client(cluster).Run(Prefix(""), owner).error, "");
  EXPECT_FALSE(BackupAnswersReads());

  Start("control-2");
  world.RunFor(3s);
  EXPECT_TRUE(OwnerAnswersReads() && OwnerTakesWrites() && BackupAnswersReads());
  world.RunFor(kOwnerLease);
  EXPECT_TRUE(OwnerTakesWrites());
}

TEST_F(Lease, IsNamedByANodeThatPassesAScanOn) {
  // So that a scan gives up before the client does.
  cluster.edit_flags = [](NodeOptions& options) { options.settings.request_timeout = 1s; };
  StartAll(old_nodes);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  CutPowerOf(cluster.controllers());
  world.RunFor(kOwnerLease);
  for (const std::string& node : cluster.Nodes(Role::kWrite)) {
    Client walker(cluster);
    walker.Call(node, {"READONLY"});
    EXPECT_THAT(walker.Call(node, {"SCAN", "0"}).ToString(), HasSubstr("lease has run out")) << node;
  }
}

TEST_F(Lease, AMajorityWithoutEtcdRenewsItAndAMinorityDoesNot) {
  cluster.etcd().SetDown(true);
  CutPowerOf(cluster.controllers());
  StartAll({"control-1", "control-2"});
  world.RunFor(kOwnerLease + 1min);
  EXPECT_TRUE(OwnerTakesWrites());

  CutPowerOf({"control-2"});
  world.RunFor(5min + 30s);
  EXPECT_THAT(cluster.Status().error().message, HasSubstr("stops serving in 9.9"));
  world.RunFor(11min);
  EXPECT_FALSE(OwnerTakesWrites());
  Start("control-3");
  world.RunFor(3s);
  EXPECT_TRUE(OwnerTakesWrites());
}

TEST_F(Lease, EndsForAVirtualMachineWhoseBootClockStoodStill) {
  CutPowerOf(cluster.controllers());
  for (const std::string& name : old_nodes) cluster.host(name).Pause(true);
  world.RunFor(kOwnerLease);
  for (const std::string& name : old_nodes) cluster.host(name).LoseTime(kOwnerLease);
  for (const std::string& name : old_nodes) cluster.host(name).Pause(false);
  EXPECT_FALSE(OwnerTakesWrites());
}

// The node takes some seconds to believe the leap and refuse reads outright. Until then only the echo's check stands.
TEST_F(Lease, ConfirmsNoReadFromTheMomentThatSuchAMachineWakes) {
  CutPowerOf(cluster.controllers());
  ASSERT_TRUE(OwnerAnswersReads());
  for (const std::string& name : old_nodes) cluster.host(name).Pause(true);
  world.RunFor(kOwnerLease);
  for (const std::string& name : old_nodes) cluster.host(name).LoseTime(kOwnerLease);
  for (const std::string& name : old_nodes) cluster.host(name).Pause(false);
  for (int i = 0; i < 3; ++i) EXPECT_FALSE(OwnerAnswersReads()) << i;
}

TEST_F(Lease, IsNeitherShortenedNorLengthenedByAWallClockThatJumps) {
  CutPowerOf(cluster.controllers());
  for (const Duration error : std::vector<Duration>{24h, -24h, 20min, 24h * 365 * 50, 1h}) {
    world.RunFor(10s);
    for (const std::string& name : {owner, std::string("merge-1")}) cluster.host(name).SetWallClockError(error);
    for (int i = 0; i < 20; ++i, world.RunFor(300ms)) {
      ASSERT_EQ(Send(owner, {"SET", "k", "old"}), "OK") << error / 1s << " s, request " << i;
      ASSERT_EQ(Send(owner, {"GET", "k"}), "old") << error / 1s << " s, request " << i;
    }
  }
  world.RunFor(14min);
  EXPECT_TRUE(OwnerTakesWrites());
  EXPECT_EQ(world.counter("lease.ran_out"), 0U);
  world.RunFor(1min);
  EXPECT_FALSE(OwnerTakesWrites());
}

TEST_F(Lease, EndsForAPausedMachineThatHadAWrongWallClock) {
  CutPowerOf(cluster.controllers());
  cluster.host(owner).SetWallClockError(24h);
  world.RunFor(5s);
  cluster.host(owner).Pause(true);
  world.RunFor(kOwnerLease);
  cluster.host(owner).LoseTime(kOwnerLease);
  cluster.host(owner).Pause(false);
  for (int i = 0; i < 3; ++i, world.RunFor(2s)) EXPECT_FALSE(OwnerTakesWrites());
}

// That is how machines look that were paused together, and whose wall clocks are then set one after another.
TEST_F(Lease, EndsOnceMostWallClocksHaveJumpedAheadInWhateverOrder) {
  CutPowerOf(cluster.controllers());
  for (const std::string& name : old_nodes) {
    cluster.host(name).SetWallClockError(1h);
    world.RunFor(5s);
  }
  EXPECT_FALSE(OwnerTakesWrites());
  EXPECT_EQ(world.counter("lease.ran_out"), cluster.Nodes(Role::kWrite).size());
}

TEST_F(Lease, ASalvageWaitsForNodesThatAreCutOffWithOneController) {
  CutOffWith({"control-3"});
  OrderSalvage();
  ASSERT_FALSE(Ends(14min));
  EXPECT_TRUE(OwnerTakesWrites());
  EXPECT_THAT(waiting, testing::AllOf(testing::ContainsRegex("wait 1.. s more"), HasSubstr(owner)));
  EXPECT_THAT(Troubles(), testing::ContainsRegex("wait 1.. s more"));
  ExpectOldNodesStoppedOnceFreed(3min);

  world.HealAll();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Read("k"), Values{"new"});
}

TEST_F(Lease, ASalvageDoesNotGoOnWhileAMajorityBeyondTheCutRenews) {
  CutOffWith({"control-2", "control-3"});
  OrderSalvage();
  ASSERT_FALSE(Ends(kOwnerLeaseWait + 1min));
  EXPECT_THAT(waiting, HasSubstr("the leader can't reach"));
  for (const char* other : {"control-2", "control-3"}) world.Heal(cluster.host("control-1"), cluster.host(other));
  ASSERT_FALSE(Ends(1min));
  EXPECT_THAT(waiting, HasSubstr("still runs"));
  EXPECT_TRUE(OwnerTakesWrites());
}

TEST_F(Lease, ALeaderWhoseEtcdAnswersOnlyKeepalivesRenewsNothing) {
  CutPowerOf({"control-2", "control-3"});
  world.RunFor(10s);
  StartAll({"control-2", "control-3"});
  world.RunFor(5s);
  BeginCutWith({"control-1"});
  cluster.etcd().Strand("control-1");
  world.RunFor(40s);
  OrderSalvage();
  ExpectOldNodesStoppedOnceFreed(kOwnerLeaseWait + 1min);
}

TEST_F(Lease, NobodyIsBelievedThatANodeIsSwitchedOffWhileControllersRenewIt) {
  CutOffWith({"control-2", "control-3"});
  for (const char* other : {"control-2", "control-3"}) world.Heal(cluster.host("control-1"), cluster.host(other));
  world.RunFor(10s);
  OrderSalvage(/*switched_off=*/true);
  ASSERT_FALSE(Ends(1min));
  EXPECT_THAT(waiting, HasSubstr("have just renewed"));
  CutPowerOf(old_nodes);
  ExpectOldNodesStoppedOnceFreed(30s);
}

TEST_F(Lease, EvenWithNoLeaseToWaitForASalvageWaitsUntilItsMarksAreStored) {
  CutOffWith({});
  CutPowerOf(old_nodes);
  for (const std::string& name : cluster.controllers()) cluster.host(name).StallPool(Pool::kLog, true);
  OrderSalvage(/*switched_off=*/true);
  ASSERT_FALSE(Ends(20s));
  for (const std::string& name : cluster.controllers()) cluster.host(name).StallPool(Pool::kLog, false);
  ExpectOldNodesStoppedOnceFreed(30s);
  for (const std::string& name : cluster.controllers())
    EXPECT_GT(control::LoadControllerState(cluster.host(name).drive()).value().marks.Of(0), 0U) << name;
}

TEST_F(Lease, ControllersWithoutEtcdNeverRenewWhatASalvageGaveUp) {
  CutOffWith({});
  OrderSalvage();
  ExpectOldNodesStoppedOnceFreed(kOwnerLeaseWait);
  cluster.etcd().SetDown(true);
  CutPowerOf(cluster.controllers());
  StartAll(cluster.controllers());
  for (const std::string& node : old_nodes) {
    for (const std::string& controller : cluster.controllers())
      world.Heal(cluster.host(node), cluster.host(controller));
  }
  world.RunFor(10s);
  ASSERT_GT(world.counter("lease.renewed_by_majority"), 0);
  EXPECT_FALSE(OwnerTakesWrites());
  EXPECT_FALSE(OwnerAnswersReads());
}

TEST_F(Lease, ALeaderThatKnowsNothingWaitsForWhatEarlierOnesMayHaveRenewed) {
  CutPowerOf(cluster.controllers());
  cluster.etcd().Wipe();
  Part(old_nodes, cluster.controllers());
  StartAll(cluster.controllers());
  CutOffWith({});
  OrderSalvage();
  ASSERT_FALSE(Ends(1min)) << (*outcome ? (*outcome)->report : outcome->error().message);
  for (const std::string& name : cluster.controllers()) Start(name);
  ASSERT_TRUE(Ends(20s));
  EXPECT_FALSE(outcome->has_value());
  world.RunFor(20s);
  OrderSalvage();
  ASSERT_FALSE(Ends(16min));
  ExpectOldNodesStoppedOnceFreed(1min);
}

// A shard shows as stuck only once its new owner has said why, or has been silent for some seconds.
TEST_F(Lease, ASalvageClaimsNoSuccessWhileItIsTooEarlyToTell) {
  BeginCutWith({});
  for (int tries = 0; cluster.Status()->at("shards").at("serving") != 0; world.RunFor(10ms)) ASSERT_LT(++tries, 4000);
  OrderSalvage();
  ASSERT_TRUE(Ends(1s));
  ASSERT_TRUE(Succeeded(*outcome));
  EXPECT_TRUE(OwnerTakesWrites());
  EXPECT_FALSE((*outcome)->all_freed);
  EXPECT_THAT((*outcome)->report, HasSubstr("1 shards do not serve"));
}

TEST_F(Lease, NodesThatReturnDuringTheWaitLoseNothing) {
  CutOffWith({});
  OrderSalvage();
  ASSERT_FALSE(Ends(1min));
  ASSERT_EQ(Send(owner, {"SET", "k", "meanwhile"}), "OK");
  world.HealAll();
  ASSERT_TRUE(Ends(30s));
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Read("k"), Values{"meanwhile"});
}

TEST_F(Lease, TheWaitIsCalledOffIfAnotherNodeGoesDown) {
  CutOffWith({});
  OrderSalvage();
  ASSERT_FALSE(Ends(10s));
  CutPowerOf({new_nodes[2]});
  ASSERT_TRUE(Ends(10s));
  EXPECT_THAT(outcome->error().message, HasSubstr(new_nodes[2] + " has gone down"));
}

TEST_F(Lease, ANodeThatKeepsRestartingIsNamedAtOnceAndAddsNothingToTheWait) {
  CutOffWith({});
  const std::string restless = cluster.Add(Role::kMerge);
  for (int start = 0; start < 2; ++start) {
    cluster.host(restless).Kill();
    world.RunFor(10s);
    OrderSalvage();
    ASSERT_FALSE(Ends(1min));
    Start(restless);
    ASSERT_TRUE(Ends(10s));
    EXPECT_THAT(Succeeded(*outcome).message(), HasSubstr(restless + " has come up"));
  }
  cluster.host(restless).Kill();
  world.RunFor(10s);
  OrderSalvage();
  ExpectOldNodesStoppedOnceFreed(15min);
}

TEST_F(Lease, NewProcessesUnderTheOldNamesOnOtherHostsDoNotShowThatTheOldOnesEnded) {
  Part(old_nodes, cluster.controllers());
  world.RunFor(10s);
  for (const std::string& name : old_nodes) Part(old_nodes, {cluster.StartTwin(name, {}).name()});
  world.RunFor(30s);
  OrderSalvage();
  EXPECT_FALSE(Ends(1min));
  EXPECT_THAT(waiting, HasSubstr(owner));
  EXPECT_TRUE(OwnerTakesWrites());
}

// The old nodes have lists of their own, and meet only controllers that have no etcd.
class LeaseUnderFaults : public Lease, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    cluster.edit_flags = [this](NodeOptions& options) {
      if (!Contains(old_nodes, options.name) || !random.OneIn(3)) return;
      options.controllers.erase(options.controllers.begin() + static_cast<int>(random.Below(3)));
    };
    StartAll(old_nodes);
    Lease::SetUp();
    CutOffWith({});
  }

  void Rewire(bool calm) {
    world.HealAll();
    Part(old_nodes, new_nodes);
    NameList others = cluster.controllers();
    others.insert(others.end(), old_nodes.begin(), old_nodes.end());
    for (const std::string& name : cluster.controllers()) {
      const bool beyond = !calm && random.OneIn(3);
      cluster.etcd().Isolate(name, beyond);
      if (!beyond) Part(old_nodes, {name});
      if (beyond || (!calm && random.OneIn(6))) Start(name);
      for (const std::string& other : others) {
        if (calm || other == name || !random.OneIn(4)) continue;
        const bool out = random.OneIn(2);
        world.PartitionOneWay(cluster.host(out ? name : other), cluster.host(out ? other : name));
      }
    }
  }
  // Whether the command exits with 0.
  bool Freed() const { return outcome && *outcome && (*outcome)->all_freed; }
  // Orders the salvage again whenever it is called off or leaves the shard stuck. Once it is through, the old owner
  // must be silent.
  void Watch(Duration length) {
    for (const Instant end = world.Now() + length; world.Now() < end;) {
      if (outcome && !Freed()) OrderSalvage();
      if (!world.RunUntil([this] { return Freed(); }, 10s)) continue;
      ASSERT_FALSE(OwnerTakesWrites() || OwnerAnswersReads() || BackupAnswersReads()) << (*outcome)->report;
      world.RunFor(5s);
    }
  }

  SeededRandom random{GetParam()};
};

TEST_P(LeaseUnderFaults, TheOldOwnerNeverServesOnceASalvageIsThrough) {
  OrderSalvage();
  for (int round = 0; round < 12 && !HasFailure(); ++round) {
    Rewire(round == 5);
    Watch(round == 5 ? 19min : random.OneOf<Duration>({10s, 1min, Freed() ? 30s : 6min}));
    if (round == 5) {
      ASSERT_TRUE(Freed()) << waiting;
    }
  }
  world.HealAll();
  for (const std::string& name : cluster.controllers()) cluster.etcd().Isolate(name, false);
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeaseUnderFaults, testing::Range<uint64_t>(0, 4));

// Each host tells its boot, as real ones do.
class LeaseOnKnownBoots : public Lease {
 protected:
  void SetUp() override {
    cluster.edit_flags = [](NodeOptions& options) { options.kernel = Hash(options.advertise.host); };
    StartAll(old_nodes);
    Lease::SetUp();
  }
};

TEST_F(LeaseOnKnownBoots, ASalvageDoesNotWaitForProcessesWhoseAddressesOthersHaveTaken) {
  HandOver();
  const NameList members = Names(cluster.PlacementOf("k").members);
  for (const std::string& name : members) Wipe(name);
  StartAll(members);
  world.RunFor(20s);
  ASSERT_NE(Stuck(), "");
  OrderSalvage();
  ASSERT_TRUE(Ends(3s)) << waiting;
  EXPECT_EQ(Read("k"), Values{"old"});
}

TEST_F(LeaseOnKnownBoots, NorDoesItAfterAChangeOfLeader) {
  HandOver();
  const NameList members = Names(cluster.PlacementOf("k").members);
  for (const std::string& name : members) Wipe(name);
  for (const NameList& restarted : {members, members, cluster.controllers()}) {
    StartAll(restarted);
    world.RunFor(20s);
  }
  ASSERT_NE(Stuck(), "");
  OrderSalvage();
  ASSERT_TRUE(Ends(3s)) << waiting;
  EXPECT_EQ(Read("k"), Values{"old"});
}

TEST_F(LeaseOnKnownBoots, ASalvageSparesAShardWhoseMembersReturnWholeWhileItWaits) {
  const NameList members = Names(cluster.PlacementOf("k").members);
  CutPowerOf(members);
  for (const Role role : {Role::kWrite, Role::kWrite, Role::kBackup}) cluster.Add(role);
  world.RunFor(40s);
  ASSERT_NE(Stuck(), "");
  OrderSalvage();
  ASSERT_FALSE(Ends(10s));
  StartAll(members);
  for (const std::string& name : members) cluster.host(name).StallPool(Pool::kLog, true);
  world.RunFor(3s);
  for (const std::string& name : members) cluster.host(name).StallPool(Pool::kLog, false);
  ASSERT_TRUE(Ends(10s)) << waiting;
  world.RunFor(10s);
  EXPECT_EQ(Read("k"), Values{"old"});
  EXPECT_EQ(world.counter("log.salvaged"), 0U);
}

TEST_F(LeaseOnKnownBoots, ASalvageSparesAShardWhoseHoldersReturnWhileItWaits) {
  const std::string value = Noise(100);
  Put("k", value);
  WriteUntilNoLogHas(value);
  const NameList away{"backup-1", "merge-1", owner};
  for (const Role role : {Role::kWrite, Role::kWrite}) cluster.Add(role);
  for (const std::string& name : away) {
    world.RunFor(10s);
    cluster.host(name).CutPower();
  }
  for (const Role role : {Role::kMerge, Role::kBackup}) cluster.Add(role);
  world.RunFor(90s);
  OrderSalvage();
  ASSERT_FALSE(Ends(10s)) << (*outcome)->report;
  // The leader hears the holders before the owner does.
  Part({"backup-1", "merge-1"}, cluster.Nodes());
  StartAll(away);
  world.RunFor(3s);
  world.HealAll();
  ASSERT_TRUE(Ends(10s)) << waiting;
  EXPECT_THAT(*outcome ? (*outcome)->report : outcome->error().message, testing::Not(HasSubstr("go on")));
  world.RunFor(10s);
  EXPECT_EQ(Read("k"), Values{value});
  EXPECT_EQ(world.counter("log.salvaged"), 0U);
}

TEST_F(LeaseOnKnownBoots, ABackupThatOnlyTheLeaderReachesIsNotTakenForSwitchedOff) {
  for (const char* name : {"write-1", "write-2", "merge-1"}) Cut(name, "backup-1");
  for (const std::string& name : cluster.Nodes(Role::kWrite)) Wipe(name);
  StartAll(cluster.Nodes(Role::kWrite));
  world.RunFor(14s);
  ASSERT_NE(Stuck(), "");
  OrderSalvage(/*switched_off=*/true);
  EXPECT_FALSE(Ends(20s));
  EXPECT_THAT(waiting, HasSubstr("backup-1 still runs"));
}

}  // namespace
}  // namespace tercet::whole::lease_test
