// What controllers keep in their folders stands in for an etcd that is emptied or goes back.

#include "whole/harness/salvage_script.h"

namespace tercet::whole::controller_state_test {
namespace {

// The parameter says whether the controller that then leads has lost its folder, and must ask another.
class ControllerStates : public SalvageScript, public testing::WithParamInterface<bool> {
 protected:
  ControllerStates() : SalvageScript({.shards = 1, .merges = 1, .backups = 1, .controllers = 2}) {}

  void StopAllAndRollBackEtcd(const sim::FakeEtcd::Image& image) {
    CutPowerOf(cluster.Nodes());
    CutPowerOf(cluster.controllers());
    cluster.etcd().RollBack(image);
    if (GetParam()) Wipe("control-1");
    cluster.etcd().Isolate("control-2", true);
    StartAll(cluster.controllers());
  }

  const std::vector<std::string> first_nodes = cluster.Nodes();
};

TEST_P(ControllerStates, StopAHistoryThatWasGivenUpThoughNoNodeThatIsUpKnowsOfTheSalvage) {
  Put("k", "old");
  CutPowerOf(first_nodes);
  std::vector<std::string> successors;
  for (const Role role : {Role::kWrite, Role::kWrite, Role::kMerge, Role::kBackup})
    successors.push_back(cluster.Add(role));
  world.RunFor(10s);
  SalvageOnceStuck();
  Put("k", "reloaded");
  world.RunFor(2s);
  StopAllAndRollBackEtcd({});
  StartAll(first_nodes);
  world.RunFor(20s);
  EXPECT_EQ(Client(cluster).Insist(Get("k"), 2s, "write-1").error, "CLUSTERDOWN");
  StartAll(successors);
  world.RunFor(20s);
  EXPECT_EQ(Client(cluster).Insist(Get("k")).found, Values{"reloaded"});
}

TEST_P(ControllerStates, ListASilentNodeThatJoinedAfterEtcdsSnapshot) {
  const sim::FakeEtcd::Image image = cluster.etcd().Snapshot();
  const std::string late = cluster.Add(Role::kMerge);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  world.RunFor(2s);
  StopAllAndRollBackEtcd(image);
  Start("write-1");
  world.RunFor(20s);
  EXPECT_THAT(cluster.Status().value().at("nodes").dump(), testing::HasSubstr('"' + late + '"'));
}

TEST_P(ControllerStates, KeepAShardFromStartingEmptyThoughEtcdIsEditedToSayThatNoneHasServed) {
  world.RunFor(2s);
  const sim::FakeEtcd::Image image = EtcdOfAClusterThatNeverServed();
  StopAllAndRollBackEtcd(image);
  world.RunFor(10s);
  for (const Role role : {Role::kWrite, Role::kWrite, Role::kMerge, Role::kBackup}) cluster.Add(role);
  world.RunFor(20s);
  EXPECT_EQ(cluster.Status()->at("shards").at("serving"), 0);
}

TEST_P(ControllerStates, ForgetARemovedNodeThatTheyStillList) {
  const std::string gone = cluster.Add(Role::kMerge);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ASSERT_TRUE(Succeeded(cluster.Remove(gone)));
  StopAllAndRollBackEtcd({});
  StartAll(first_nodes);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  world.RunFor(30s);
  EXPECT_THAT(cluster.Status().value().at("nodes").dump(), testing::Not(testing::HasSubstr('"' + gone + '"')));
}

INSTANTIATE_TEST_SUITE_P(BlankLeader, ControllerStates, testing::Bool());

}  // namespace
}  // namespace tercet::whole::controller_state_test
