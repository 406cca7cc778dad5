// A control plane that remembers nothing does not guess.

#include "whole/harness/salvage_script.h"

namespace tercet::whole::blank_control_plane_test {
namespace {

class BlankControlPlane : public SalvageScript {
 protected:
  BlankControlPlane() : SalvageScript({.shards = 1, .merges = 1, .backups = 1}) {}

  void SetUp() override {
    SalvageScript::SetUp();
    Put("k", "old");
    world.RunFor(1s);
  }
  std::vector<std::string> AddNodes() {
    return {cluster.Add(Role::kWrite), cluster.Add(Role::kWrite), cluster.Add(Role::kMerge),
            cluster.Add(Role::kBackup)};
  }
  void StartABlankControllerOn(const sim::FakeEtcd::Image& image) {
    Wipe("control-1");
    cluster.etcd().RollBack(image);
    Start("control-1");
  }
  void ExpectToWait() {
    world.RunFor(1min);
    EXPECT_EQ(cluster.Status()->at("shards").at("serving"), 0);
    EXPECT_THAT(cluster.Status()->at("waiting_for").dump(), testing::HasSubstr("tercet confirm-nodes"));
  }
  // Returns the nodes that have the key's new value, and have lost power.
  std::vector<std::string> GiveUpTheFirstNodes() {
    std::vector<std::string> successors = AddNodes();
    world.RunFor(10s);
    SalvageOnceStuck();
    Put("k", "reloaded");
    CutPowerOf(successors);
    return successors;
  }

  const std::vector<std::string> first_nodes = cluster.Nodes();
};

TEST_F(BlankControlPlane, DoesNotServeAHistoryThatASalvageGaveUp) {
  CutPowerOf(first_nodes);
  const std::vector<std::string> successors = GiveUpTheFirstNodes();
  StartABlankControllerOn({});
  StartAll(first_nodes);
  ExpectToWait();
  Start("control-1");
  ExpectToWait();
  StartAll(successors);
  ASSERT_TRUE(Succeeded(cluster.ConfirmNodes()));
  EXPECT_EQ(Read("k"), Values{"reloaded"});
}

TEST_F(BlankControlPlane, DoesNotBelieveNodesThatSleptThroughTheirLease) {
  for (const std::string& name : first_nodes) cluster.host(name).Pause(true);
  world.RunFor(kOwnerLeaseWait);
  GiveUpTheFirstNodes();
  StartABlankControllerOn({});
  for (const std::string& name : first_nodes) cluster.host(name).Pause(false);
  world.RunFor(30s);
  EXPECT_NE(Read("k"), Values{"old"});
}

TEST_F(BlankControlPlane, StartsNoShardEmptyThoughEtcdSaysThatNoneHasServed) {
  const sim::FakeEtcd::Image image = EtcdOfAClusterThatNeverServed();
  CutPowerOf(first_nodes);
  StartABlankControllerOn(image);
  AddNodes();
  cluster.OrderCreation();
  ExpectToWait();
  ASSERT_TRUE(Succeeded(cluster.ConfirmNodes()));
  world.RunFor(20s);
  EXPECT_EQ(cluster.Status()->at("shards").at("serving"), 0);
  StartAll(first_nodes);
  EXPECT_EQ(Read("k"), Values{"old"});
}

TEST_F(BlankControlPlane, NeedsNoOperatorIfEveryWriteNodeHasKeptItsLease) {
  StartABlankControllerOn({});
  world.RunFor(5s);
  Start(cluster.OwnerOf("k"));
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Read("k"), Values{"old"});
}

class BlankControlPlaneOfTwoMachines : public BlankControlPlane {
 protected:
  void SetUp() override {
    cluster.edit_flags = [](NodeOptions& options) {
      const int number = options.name.back() - '0';
      options.machine = "db" + std::to_string(options.role == Role::kBackup ? number + 1 : number);
    };
    StartAll(first_nodes);
    BlankControlPlane::SetUp();
  }
};

TEST_F(BlankControlPlaneOfTwoMachines, SalvagesNothingWhileANodeThatAnOldEtcdLacksIsAway) {
  const sim::FakeEtcd::Image image = cluster.etcd().Snapshot();
  CutPowerOf({"write-2", "backup-1"});
  const std::vector<std::string> third = {cluster.Add(Role::kWrite), cluster.Add(Role::kBackup)};
  Put("k", "new");
  CutPowerOf(third);
  for (const char* name : {"write-1", "merge-1"}) Wipe(name);
  StartABlankControllerOn(image);
  StartAll(first_nodes);
  ExpectToWait();
  EXPECT_FALSE(cluster.Salvage());
  EXPECT_NE(Read("k"), Values{"old"});
}

TEST_F(BlankControlPlaneOfTwoMachines, DoesNotGoByAWriteNodeThatWasCutOffAndReplaced) {
  const sim::FakeEtcd::Image image = cluster.etcd().Snapshot();
  for (const char* name : {"write-2", "backup-1"}) world.Isolate(cluster.host(name));
  const std::vector<std::string> third = {cluster.Add(Role::kWrite), cluster.Add(Role::kBackup)};
  world.RunFor(20s);
  Put("k", "new");
  CutPowerOf(third);
  for (const char* name : {"write-1", "merge-1"}) Wipe(name);
  StartABlankControllerOn(image);
  StartAll({"write-1", "merge-1"});
  world.HealAll();
  ExpectToWait();
  EXPECT_NE(Read("k"), Values{"old"});
}

}  // namespace
}  // namespace tercet::whole::blank_control_plane_test
