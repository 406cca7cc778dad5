// Epoch changes that must end with no operator, since every acknowledged write is there.

#include "whole/harness/script.h"

namespace tercet::whole::fencing_test {
namespace {

class Fencing : public Script {
 protected:
  explicit Fencing(const Shape& shape = {}) : Script(shape) {}

  void PutAll(const std::string& value) {
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) Put(cluster.TagIn(shard), value);
  }
  void ExpectAll(const std::string& value) {
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard)
      EXPECT_EQ(Read(cluster.TagIn(shard)), Values{value}) << Stuck();
    EXPECT_TRUE(EveryAnswerRight(cluster));
  }
  void CutAllPower() {
    for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
  }
  void StartAll() {
    for (const std::string& name : cluster.Nodes()) Start(name);
  }
};

TEST_F(Fencing, AStartOnUnmountedFoldersDoesNotOutlastTheRealDisks) {
  PutAll("saved");
  CutAllPower();
  std::map<std::string, sim::DiskImage> disks;
  for (const std::string& name : cluster.Nodes(Role::kWrite)) {
    disks[name] = cluster.host(name).drive().Save();
    Wipe(name);
  }
  StartAll();
  world.RunFor(10s);
  for (const auto& [name, disk] : disks) {
    cluster.host(name).CutPower();
    cluster.host(name).drive().Restore(disk);
  }
  for (const auto& [name, disk] : disks) Start(name);
  ExpectAll("saved");
}

TEST_F(Fencing, ProposalsDoNotPileUpWhileAShardWaits) {
  PutAll("saved");
  CutAllPower();
  for (const char* name : {"write-1", "write-2", "merge-1", "merge-2"}) Start(name);
  const auto seals_for_restarts = [this](int count) {
    const uint64_t before = world.counter("log.seals_sent");
    for (int i = 0; i < count; ++i) {
      Start("write-2");
      world.RunFor(700ms);
    }
    return world.counter("log.seals_sent") - before;
  };
  const uint64_t at_first = seals_for_restarts(10);
  seals_for_restarts(40);
  EXPECT_LT(seals_for_restarts(10), 2 * at_first);
  for (const std::string& name : cluster.Nodes(Role::kBackup)) Start(name);
  ExpectAll("saved");
}

TEST_F(Fencing, RestartsBackOffWhileAShardWaitsForAMemberThatIsDown) {
  constexpr uint64_t kRestarts = 60;
  CutAllPower();
  for (const char* name : {"write-1", "write-2", "merge-1", "merge-2"}) Start(name);
  world.RunFor(10s);
  const uint64_t before = world.counter("control.proposed");
  for (uint64_t i = 0; i < kRestarts; ++i) {
    Start("write-2");
    world.RunFor(150ms);
  }
  EXPECT_LT(world.counter("control.proposed") - before, kRestarts * cluster.shape().shards / 4);
}

TEST_F(Fencing, AProposalWithNoWitnessThatNeverOpenedCostsNoAcceptedLoss) {
  PutAll("saved");
  CutAllPower();
  for (const char* name : {"control-1", "write-1", "backup-1"}) Start(name);
  world.RunFor(3s);
  cluster.Retire("write-1");
  Start("control-1");
  StartAll();
  world.RunFor(10s);
  ASSERT_THAT(cluster.Salvage().value(), testing::Not(testing::HasSubstr("--accept-loss")));
  ExpectAll("saved");
}

TEST_F(Fencing, AStallThatHasEndedDoesNotMakeALaterMoveRefuseWrites) {
  const std::string owner = cluster.OwnerOf("k");
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  const auto stall = [&](bool stalled) {
    for (const std::string& name : members) cluster.host(name).StallPool(Pool::kLog, stalled);
  };
  cluster.host("control-1").Kill();
  stall(true);
  for (int i = 0; i < 3; ++i) ASSERT_NE(client.Run(Set("k", "stalled"), owner).error, "");
  stall(false);
  world.RunFor(1s);
  ASSERT_EQ(client.Run(Set("k", "after"), owner).error, "");
  Start("control-1");
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  cluster.Stop(owner);
  std::string error;
  while (error.empty()) error = client.Run(Set("k", "moving"), owner).error;
  EXPECT_EQ(error, "MOVED");
}

class ManyShards : public Fencing {
 protected:
  ManyShards() : Fencing({.shards = 1024, .merges = 1, .backups = 2}) {}
};

TEST_F(ManyShards, FailOverInWavesOfBoundedSize) {
  cluster.host("write-1").Kill();
  const std::vector<ShardEntry>& entries = cluster.node("write-2")->map().shards;
  ptrdiff_t most_at_once = 0;
  // Slow syncs keep the first changes open while the leader reviews the rest.
  cluster.host("write-2").StallPool(Pool::kLog, true);
  for (int i = 0; i < 15; ++i) {
    world.RunFor(100ms);
    most_at_once =
        std::max(most_at_once,
                 std::ranges::count_if(entries, [](const ShardEntry& entry) { return entry.proposal.has_value(); }));
  }
  EXPECT_EQ(most_at_once, 512);
  cluster.host("write-2").StallPool(Pool::kLog, false);
  world.RunFor(3s);
  EXPECT_EQ(cluster.Status()->at("shards").at("serving"), 1024);
}

// Each machine runs one node of each role: write-1, merge-1 and backup-1 are on the first.
class SharedMachines : public Fencing {
 protected:
  explicit SharedMachines(uint32_t count, uint32_t controllers = 1, const std::string& host = "db")
      : Fencing({.shards = 8, .writes = count, .merges = count, .backups = count, .controllers = controllers}) {
    cluster.edit_flags = [host](NodeOptions& options) { options.machine = host + options.name.back(); };
    StartAll();
  }

  static std::vector<std::string> On(char machine) {
    return {std::string("write-") + machine, std::string("merge-") + machine, std::string("backup-") + machine};
  }
  void AddMachine() {
    for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) cluster.Add(role);
  }
};

class ThreeMachines : public SharedMachines {
 protected:
  ThreeMachines() : SharedMachines(3) {}
};

TEST_F(ThreeMachines, ServeAfterAnOrderlyStopAndTheLossOfOnesDisk) {
  PutAll("saved");
  for (const char machine : {'1', '2', '3'}) {
    for (const std::string& name : On(machine)) cluster.Stop(name);
    world.RunFor(5s);
  }
  for (const std::string& name : On('2')) Wipe(name);
  Start("control-1");
  StartAll();
  ExpectAll("saved");
}

class TwoMachines : public SharedMachines {
 protected:
  TwoMachines() : SharedMachines(2) {}
};

// Those that answer have what they have in FC3, where a third machine has gone on meanwhile.
TEST_F(TwoMachines, ServeAfterOneHasStoppedInOrderAndTheOtherHasLostItsDisk) {
  PutAll("saved");
  for (const std::string& name : On('2')) cluster.Stop(name);
  world.RunFor(30s);
  cluster.host("control-1").CutPower();
  for (const std::string& name : On('1')) Wipe(name);
  Start("control-1");
  StartAll();
  ExpectAll("saved");
}

TEST_F(TwoMachines, GoOnWhenADeadOneIsReplacedAlsoUnderALaterLeader) {
  PutAll("saved");
  Start("control-1");
  world.RunFor(10s);
  for (const std::string& name : On('2')) cluster.Retire(name);
  AddMachine();
  ExpectAll("saved");
}

// The nodes run on the hosts of the first two controllers.
class TwoMachinesAndAThirdController : public SharedMachines, public testing::WithParamInterface<char> {
 protected:
  TwoMachinesAndAThirdController() : SharedMachines(2, 3, "control-") {}

  // Leaves the lead with the controller of one of the two machines, and returns its name.
  std::string ElectOne() {
    std::string winner = std::string("control-") + GetParam();
    for (const std::string& name : cluster.controllers()) cluster.host(name).Kill();
    Start(winner);
    world.RunFor(5s);
    for (const std::string& name : cluster.controllers()) {
      if (name != winner) Start(name);
    }
    return winner;
  }

  void ExpectNoHandover() {
    ElectOne();
    const uint64_t handovers = world.counter("control.handed_over");
    world.RunFor(1min);
    EXPECT_EQ(world.counter("control.handed_over"), handovers);
  }
};
INSTANTIATE_TEST_SUITE_P(Each, TwoMachinesAndAThirdController, testing::Values('1', '2'));

TEST_P(TwoMachinesAndAThirdController, GoOnWhenOneThatHadWonTheElectionDiesAndIsReplaced) {
  const std::string winner = ElectOne();
  PutAll("saved");
  world.RunFor(30s);
  const uint64_t handovers = world.counter("control.handed_over");
  world.RunFor(30s);
  EXPECT_EQ(world.counter("control.handed_over"), handovers);

  cluster.host(winner).CutPower();
  for (const std::string& name : On(GetParam())) cluster.Retire(name);
  cluster.edit_flags = [](NodeOptions& options) { options.machine = "new"; };
  AddMachine();
  ExpectAll("saved");
}

TEST_P(TwoMachinesAndAThirdController, KeepTheirLeaderIfTheThirdCannotReachOneMachine) {
  for (const std::string& name : On(GetParam())) Cut("control-3", name);
  ExpectNoHandover();
}

TEST_P(TwoMachinesAndAThirdController, KeepTheirLeaderIfTheThirdCannotReachEtcd) {
  cluster.etcd().Isolate("control-3", true);
  ExpectNoHandover();
}

TEST_P(TwoMachinesAndAThirdController, GoOnWhenEtcdFallsSilentAsOneDiesAndAgainBeforeItIsReplaced) {
  const std::string winner = ElectOne();
  PutAll("saved");
  world.RunFor(30s);
  cluster.host(winner).CutPower();
  for (const std::string& name : On(GetParam())) cluster.Retire(name);
  for (const Duration pause : {Duration(500ms), Duration(10s), Duration(10s)}) {
    cluster.etcd().SetDown(true);
    world.RunFor(4s);
    cluster.etcd().SetDown(false);
    world.RunFor(pause);
  }
  cluster.edit_flags = [](NodeOptions& options) { options.machine = "new"; };
  AddMachine();
  ExpectAll("saved");
}

// The first leader and one machine are cut off, and a second leader replaces that machine. The first then finds an etcd
// whose election key is free, or is its own again because etcd was restored.
class TwoMachinesAndTwoLeaders : public SharedMachines, public testing::WithParamInterface<bool> {
 protected:
  TwoMachinesAndTwoLeaders() : SharedMachines(2, 2) {}
};
INSTANTIATE_TEST_SUITE_P(Restored, TwoMachinesAndTwoLeaders, testing::Bool());

TEST_P(TwoMachinesAndTwoLeaders, TheFirstGivesNoAssuranceWhenItReturns) {
  cluster.host("control-2").Kill();
  world.RunFor(10s);
  PutAll("old");
  const auto backup = cluster.etcd().Snapshot();
  cluster.etcd().Isolate("control-1", true);
  world.Isolate(cluster.host("control-1"));
  for (const std::string& name : On('2')) world.Isolate(cluster.host(name));
  Start("control-2");
  AddMachine();
  world.RunFor(10s);
  ASSERT_TRUE(Succeeded(cluster.Salvage({.accept_loss = true})));
  PutAll("new");
  for (const char machine : {'1', '3'}) {
    for (const std::string& name : On(machine)) cluster.host(name).CutPower();
  }
  cluster.host("control-2").Kill();
  world.RunFor(5s);
  if (GetParam()) cluster.etcd().RollBack(backup);
  cluster.etcd().Isolate("control-1", false);
  world.Isolate(cluster.host("control-1"), false);
  for (const std::string& name : On('2')) world.Isolate(cluster.host(name), false);
  AddMachine();
  world.RunFor(20s);
  EXPECT_EQ(world.counter("control.term_resumed"), 0);
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard)
    EXPECT_NE(client.Insist(Get(cluster.TagIn(shard)), 1s).error, "");
}

TEST_F(TwoMachines, WaitForASilentOneThatAnOldEtcdDoesNotList) {
  PutAll("old");
  const auto backup = cluster.etcd().Snapshot();
  for (const std::string& name : On('2')) cluster.host(name).CutPower();
  AddMachine();
  PutAll("new");
  world.RunFor(2s);
  for (const std::string& name : On('3')) cluster.host(name).CutPower();
  for (const std::string& name : On('1')) Wipe(name);
  cluster.host("control-1").Kill();
  cluster.etcd().RollBack(backup);
  Start("control-1");
  for (const char machine : {'1', '2'}) {
    for (const std::string& name : On(machine)) Start(name);
  }
  world.RunFor(20s);
  ASSERT_TRUE(Succeeded(cluster.Salvage()));
  world.RunFor(10s);
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard)
    EXPECT_NE(client.Insist(Get(cluster.TagIn(shard)), 1s).found, Values{"old"});
}

TEST_F(TwoMachines, ShowNoOldValueAfterAPlainSalvageThoughTheControllerIsOnAnOldImageToo) {
  PutAll("old");
  world.RunFor(1s);
  const auto backup = cluster.etcd().Snapshot();
  const sim::DiskImage folder = cluster.host("control-1").drive().Save();
  for (const std::string& name : On('2')) cluster.host(name).CutPower();
  AddMachine();
  PutAll("new");
  for (const std::string& name : On('3')) cluster.host(name).CutPower();
  for (const std::string& name : On('1')) Wipe(name);
  Wipe("control-1");
  cluster.host("control-1").drive().Restore(folder);
  cluster.etcd().RollBack(backup);
  Start("control-1");
  for (const std::string& name : cluster.Nodes()) {
    if (!Contains(On('3'), name)) Start(name);
  }
  world.RunFor(1min);
  EXPECT_THAT(cluster.Salvage().value(), testing::HasSubstr("--accept-loss"));
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard)
    EXPECT_NE(client.Insist(Get(cluster.TagIn(shard)), 5s).found, Values{"old"});
}

TEST_F(TwoMachines, DoNotForkWhenEtcdForgetsThatOneWasReplaced) {
  PutAll("old");
  const auto backup = cluster.etcd().Snapshot();
  const auto pause = [this](char machine, bool paused) {
    for (const std::string& name : On(machine)) cluster.host(name).Pause(paused);
  };
  for (const std::string& name : On('2')) CutFromCluster(name);
  pause('2', true);
  AddMachine();
  for (const std::string& name : On('2')) CutFromCluster(name);
  PutAll("new");
  for (const char machine : {'1', '3'}) {
    for (const std::string& name : On(machine)) cluster.host(name).CutPower();
  }
  cluster.host("control-1").Kill();
  cluster.etcd().RollBack(backup);
  world.HealAll();
  pause('2', false);
  Start("control-1");
  AddMachine();
  world.RunFor(20s);
  ASSERT_TRUE(Succeeded(cluster.Salvage()));
  world.RunFor(10s);
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard)
    EXPECT_NE(client.Insist(Get(cluster.TagIn(shard)), 1s).error, "");
  for (const char machine : {'1', '3'}) {
    for (const std::string& name : On(machine)) Start(name);
  }
  ExpectAll("new");
}

}  // namespace
}  // namespace tercet::whole::fencing_test
