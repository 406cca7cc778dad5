#include "whole/harness/script.h"

namespace tercet::whole::control_plane_test {
namespace {

void LoseEtcdAndAllPower(Cluster& cluster) {
  for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
  cluster.host("control-1").CutPower();
  cluster.etcd().Wipe();
}

class ThreeControllers : public Script {
 protected:
  ThreeControllers() : Script({.shards = 1, .merges = 3, .backups = 1, .controllers = 3}) {}
};

TEST_F(ThreeControllers, ALeaderThatLacksTheHeirMakesWayOnceForOneThatLacksAnotherNode) {
  Put("k", "v");
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  const std::string idle = cluster.MergerOf("k") == "merge-1" ? "merge-2" : "merge-1";
  const std::string leader = cluster.etcd().Snapshot().keys.at("/tercet/election/leader").bytes;
  for (const std::string& controller : cluster.controllers())
    Cut(controller, leader.find(controller) != std::string::npos ? members[1] : idle);
  cluster.Retire(members[0]);
  world.RunFor(40s);
  EXPECT_EQ(client.Run(Get("k"), members[1]).found, Values{"v"});
  world.RunFor(1min);
  EXPECT_EQ(world.counter("control.yielded"), 1);
}

// The parameter is how long after the first shard's opening that happens, in steps of 250 microseconds.
class Creation : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Moments, Creation, testing::Range(0, 60, 3));

TEST_P(Creation, GoesOnAfterEtcdAndAllPowerAreLostHalfway) {
  Cluster cluster(1);
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.world().counter("log.epoch_opened") > 0; }, 10s));
  cluster.world().RunFor(GetParam() * 250us);
  LoseEtcdAndAllPower(cluster);
  ASSERT_TRUE(Succeeded(cluster.Start("control-1")));
  for (const std::string& name : cluster.Nodes()) ASSERT_TRUE(Succeeded(cluster.Start(name)));
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(cluster.world().counter("control.created"), 1);
}

TEST(LateCreation, GoesOnWhenOnlyEtcdKnewThatTheShardWasActive) {
  Cluster cluster(1, {.shards = 1});
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.world().counter("control.activated") > 0; }, 10s));
  for (const std::string& name : cluster.Nodes()) cluster.host(name).StallPool(Pool::kLog, true);
  cluster.world().RunFor(1s);
  LoseEtcdAndAllPower(cluster);
  ASSERT_TRUE(Succeeded(cluster.Start("control-1")));
  for (const std::string& name : cluster.Nodes()) {
    ASSERT_TRUE(Succeeded(cluster.Start(name)));
    cluster.host(name).StallPool(Pool::kLog, false);
  }
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
}

class EditedEtcd : public Script {};

TEST_F(EditedEtcd, ThatListsNoNodeAndNoShardStartsNoShardEmpty) {
  Put("k", "v");
  world.RunFor(3s);
  auto image = cluster.etcd().Snapshot();
  std::erase_if(image.keys, [](const auto& entry) { return !entry.first.ends_with("/cluster"); });
  const std::vector<std::string> old = cluster.Nodes();
  LoseEtcdAndAllPower(cluster);
  cluster.etcd().RollBack(image);
  Start("control-1");
  for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) cluster.Add(role);
  world.RunFor(30s);
  EXPECT_EQ(cluster.Status().value()["shards"]["serving"], 0);
  for (const std::string& name : old) Start(name);
  EXPECT_EQ(Read("k"), Values{"v"});
}

TEST_F(EditedEtcd, WithAKeyThatCannotBeReadStopsNoFailover) {
  cluster.Add(Role::kWrite);
  for (const char* spoilt : {"/cluster", "/shards/", "/nodes/", "/election/", "/tercet/"}) {
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    Put("k", spoilt);
    world.RunFor(3s);
    auto image = cluster.etcd().Snapshot();
    for (auto& [key, value] : image.keys) {
      if (key.find(spoilt) != std::string::npos) value = {"\xff", ++image.revision};
    }
    std::erase_if(image.keys, [](const auto& entry) { return entry.second.lease != 0; });
    cluster.etcd().RollBack(image);
    const std::string owner = cluster.OwnerOf("k");
    cluster.host(owner).Kill();
    ASSERT_EQ(client.Insist(Get("k"), 15s).found, Values{spoilt});
    Start(owner);
  }
}

TEST(Creation, NeedsNoOperatorIfTheTermEndsBeforeEtcdHasAnswered) {
  Cluster cluster(1);
  cluster.etcd().SetLatency(100ms);
  const auto recorded = [&] { return cluster.etcd().Snapshot().keys.contains("/tercet/state/cluster"); };
  ASSERT_TRUE(cluster.world().RunUntil(recorded, 30s));
  ASSERT_TRUE(Succeeded(cluster.Start("control-1")));
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
}

class BlankStart : public Script {};

TEST_F(BlankStart, OfAsManyNodesAsAtFirstCreatesNoSecondCluster) {
  Put("k", "v");
  const std::vector<std::string> old = cluster.Nodes();
  LoseEtcdAndAllPower(cluster);
  cluster.host("control-1").drive().Wipe();
  Start("control-1");
  for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) {
    for (size_t i = 0; i < old.size(); ++i) cluster.Add(role);
  }
  world.RunFor(30s);
  EXPECT_EQ(world.counter("control.created"), 1);
  for (const std::string& name : old) Start(name);
  ASSERT_TRUE(Succeeded(cluster.ConfirmNodes()));
  EXPECT_EQ(Read("k"), Values{"v"});
}

TEST(LateCreation, NewNodesDoNotCreateASecondClusterBeforeListedOnesReport) {
  Cluster cluster(1, {.writes = 2, .merges = 1, .backups = 0});
  cluster.host("merge-1").Pause(true);
  cluster.world().RunFor(1s);
  const auto before_creation = cluster.etcd().Snapshot();
  cluster.host("merge-1").Pause(false);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));

  const std::vector<std::string> founders = cluster.Nodes();
  LoseEtcdAndAllPower(cluster);
  cluster.etcd().RollBack(before_creation);
  ASSERT_TRUE(Succeeded(cluster.Start("control-1")));
  for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) cluster.Add(role);
  cluster.OrderCreation();
  cluster.world().RunFor(8s);
  for (const std::string& name : founders) ASSERT_TRUE(Succeeded(cluster.Start(name)));
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(cluster.world().counter("control.created"), 1);
}

TEST(LateCreation, ASuccessorDoesNotHurryPastTheOnlyNodeThatHasTheId) {
  Cluster cluster(1, {.controllers = 2});
  sim::World& world = cluster.world();
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("control.created") > 0; }, 10s));
  const std::vector<std::string> founders = cluster.Nodes();
  for (const std::string& name : founders) cluster.host(name).CutPower();
  const std::string latecomer = cluster.Add(Role::kWrite);
  world.RunFor(5s);
  cluster.host(latecomer).Pause(true);
  for (const std::string& name : cluster.controllers()) {
    if (cluster.host(name).drive().Save().files.contains("controller/cluster")) cluster.host(name).CutPower();
  }
  cluster.etcd().Wipe();
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("control.elected") > 1; }, 10s));

  for (const std::string& name : founders) ASSERT_TRUE(Succeeded(cluster.Start(name)));
  world.RunFor(1500ms);
  cluster.host(latecomer).Pause(false);
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(world.counter("control.created"), 1);
}

TEST(LateCreation, AnEtcdFromAFalseStartIsRebuiltLikeAnEmptyOne) {
  Cluster cluster(1, {.shards = 4});
  ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.world().counter("control.created") > 0; }, 10s));
  for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
  cluster.world().RunFor(1s);
  const auto false_start = cluster.etcd().Snapshot();
  LoseEtcdAndAllPower(cluster);
  ASSERT_TRUE(Succeeded(cluster.Start("control-1")));
  for (const std::string& name : cluster.Nodes()) ASSERT_TRUE(Succeeded(cluster.Start(name)));
  cluster.OrderCreation();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ASSERT_EQ(cluster.world().counter("control.created"), 2);
  Client client(cluster);
  ASSERT_EQ(client.Insist(Set("k", "v")).error, "");

  cluster.etcd().RollBack(false_start);
  ASSERT_TRUE(Succeeded(cluster.Start("control-1")));
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(client.Insist(Get("k")).found, Values{"v"});
}

class ControlPlane : public Script {
 protected:
  ControlPlane() : Script({.shards = 1}) {}
};

TEST_F(ControlPlane, WhileItIsDownReadsWritesAndMergesGoOn) {
  Workload workload(cluster);
  world.RunFor(1s);
  cluster.host("control-1").CutPower();
  cluster.etcd().SetDown(true);
  const auto outage = static_cast<ptrdiff_t>(cluster.history().size());
  const uint64_t installs = world.counter("deep.install_accepted");
  const uint64_t merges = world.counter("deep.merges_started");
  world.RunFor(20s);

  EXPECT_GT(world.counter("deep.install_accepted"), installs + 10);
  EXPECT_GT(world.counter("deep.merges_started"), merges);
  const auto failed = [](const check::Operation& done) { return !done.error.empty() && done.error != "MOVED"; };
  EXPECT_GT(std::ssize(cluster.history()), outage + 1000);
  EXPECT_EQ(std::count_if(cluster.history().begin() + outage, cluster.history().end(), failed), 0);
  cluster.etcd().SetDown(false);
  Start("control-1");
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

TEST_F(ControlPlane, AnEmptyEtcdDoesNotCreateAShardAgainWhileItsNodesAreDown) {
  Put("k", "v");
  const std::vector<std::string> founders = cluster.Nodes();
  const std::vector<std::string> strangers = {cluster.Add(Role::kWrite), cluster.Add(Role::kWrite)};
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  LoseEtcdAndAllPower(cluster);
  Start("control-1");
  for (const std::string& name : strangers) Start(name);
  world.RunFor(1min);
  EXPECT_NE(client.Run(Set("k", "fork"), strangers[0]).error, "");

  for (const std::string& name : founders) Start(name);
  EXPECT_EQ(Read("k"), Values{"v"});
}

class TwoControllers : public Script {
 protected:
  TwoControllers() : Script({.shards = 1, .controllers = 2}) {}

  void ExpectNoSecondClusterUnder(const std::string& controller) {
    Put("k", "v");
    world.RunFor(2s);
    const std::vector<std::string> old_nodes = cluster.Nodes();
    cluster.host("control-2").CutPower();
    LoseEtcdAndAllPower(cluster);
    Start(controller);
    cluster.OrderCreation();
    const std::string blank = cluster.Add(Role::kWrite);
    for (const Role role : {Role::kWrite, Role::kMerge, Role::kMerge, Role::kBackup, Role::kBackup}) cluster.Add(role);
    world.RunFor(1min);
    EXPECT_EQ(client.Run(Get("k"), blank).error, "CLUSTERDOWN");

    for (const std::string& name : old_nodes) Start(name);
    EXPECT_EQ(Read("k"), Values{"v"});
    EXPECT_EQ(world.counter("control.created"), 1);
  }
};

// One of the two has led, and the other has not.
TEST_F(TwoControllers, BlankNodesAndAnEmptyEtcdCreateNoSecondClusterUnderTheOne) {
  ExpectNoSecondClusterUnder("control-1");
}

TEST_F(TwoControllers, BlankNodesAndAnEmptyEtcdCreateNoSecondClusterUnderTheOther) {
  ExpectNoSecondClusterUnder("control-2");
}

class OneBackup : public Script {
 protected:
  OneBackup() : Script({.shards = 1, .backups = 1}) {}
};

TEST_F(OneBackup, AnEmptyEtcdDoesNotCreateAShardAgainWhoseLogIsLostToo) {
  Put("k", "v");
  HandOver();
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  cluster.host("control-1").Kill();
  cluster.etcd().Wipe();
  for (const std::string& name : members) Wipe(name);
  for (const std::string& name : members) Start(name);
  Start("control-1");
  world.RunFor(1min);
  EXPECT_EQ(client.Insist(Get("k"), 2s).error, "CLUSTERDOWN");
  ASSERT_TRUE(Succeeded(cluster.Salvage({.accept_loss = true})));
  EXPECT_EQ(Read("k"), Values{"v"});
}

TEST_F(OneBackup, NorDoesALeaderThatTakesOverInTheMiddleOfTheRebuild) {
  Put("k", "v");
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  cluster.host("control-1").Kill();
  cluster.etcd().Wipe();
  for (const std::string& name : members) Wipe(name);
  Start("control-1");
  world.RunFor(10s);
  Start("control-1");
  for (const std::string& name : members) Start(name);
  world.RunFor(1min);
  EXPECT_EQ(client.Insist(Get("k"), 2s).error, "CLUSTERDOWN");
}

TEST_F(ControlPlane, AControllerDoesNotLeadAnotherClustersEtcd) {
  Put("k", "v");
  Cluster other(2);
  ASSERT_TRUE(Succeeded(other.AwaitHealthy()));
  const auto own = cluster.etcd().Snapshot();
  cluster.host("control-1").Kill();
  cluster.etcd().RollBack(other.etcd().Snapshot());
  Start("control-1");
  world.RunFor(30s);
  for (const std::string& name : cluster.Nodes()) EXPECT_EQ(cluster.host(name).halt_reason(), "");
  EXPECT_EQ(Read("k"), Values{"v"});
  cluster.etcd().RollBack(own);
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
}

TEST_F(ControlPlane, AnOldEtcdLosesNoWriteOfTheEpochsThatItForgot) {
  const auto image = cluster.etcd().Snapshot();
  Workload workload(cluster);
  for (int round = 0; round < 3; ++round) {
    Start(cluster.OwnerOf("k"));
    world.RunFor(2s);
  }
  cluster.etcd().RollBack(image);
  Start("control-1");
  Start(cluster.OwnerOf("k"));
  world.RunFor(2s);
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
  EXPECT_GT(world.counter("control.epoch_adopted"), 0);
}

}  // namespace
}  // namespace tercet::whole::control_plane_test
