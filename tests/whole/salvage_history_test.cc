// A salvage forks no history: it happens once, and what follows it outranks all that it did not see.

#include "whole/harness/salvage_script.h"

namespace tercet::whole::salvage_history_test {
namespace {

// The owner acknowledges writes, and the other two members then return on images from before them. Nobody who knows
// better can be asked, so a plain salvage drops the writes.
class OldImages : public SalvageScript {
 protected:
  OldImages() : SalvageScript({.shards = 1, .merges = 1}) {}

  void SetUp() override {
    SalvageScript::SetUp();
    Put("{k}a", "old");
    world.RunFor(100ms);
    const Placement placement = cluster.PlacementOf("{k}");
    const std::vector<std::string> members = Names(placement.members);
    owner = members[0];
    others = {members[1], members[2]};
    std::vector<std::string> backups = Names(placement.backups);
    std::erase(backups, members[2]);
    voteless = backups.at(0);
    for (const std::string& name : others) images[name] = cluster.host(name).drive().Save();
    cluster.host("control-1").Kill();
    for (int i = 0; i < 30; ++i) Put("{k}a", dropped);
  }

  void SalvageWithoutTheOwner() {
    world.ForceChaos("control.relay_refused", true);  // As by a leader of release 0.4.0.
    CutPowerOf(others);
    world.Isolate(cluster.host(owner));
    for (const std::string& name : others) cluster.host(name).drive().Restore(images.at(name));
    for (const std::string& name : others) {
      for (const std::string& bystander : {voteless, std::string("merge-1")}) Cut(bystander, name);
    }
    Start("control-1");
    StartAll(others);
    world.RunFor(10s);
    SalvageOnceStuck();
    world.RunFor(2s);
    for (const std::string& name : others) {
      for (const std::string& bystander : {voteless, std::string("merge-1")})
        world.Heal(cluster.host(bystander), cluster.host(name));
    }
    ASSERT_EQ(client.Insist(Set("{k}b", "new"), 10s, others[0]).error, "");
    ASSERT_EQ(world.counter("log.salvaged"), 0) << "the salvage was to waive only the owner's silence";
  }

  const std::string dropped = Noise(16);
  const Values expected{"old", "new"};
  std::string owner;
  std::string voteless;
  std::vector<std::string> others;
  std::map<std::string, sim::DiskImage> images;
};

TEST_F(OldImages, ABackupWithNoVoteAgreesWithTheOwnerAfterTheSalvage) {
  Client reader(cluster, check::Source::kBackup);
  ASSERT_EQ(reader.Run(Get("{k}a"), voteless).found, Values{dropped});
  SalvageWithoutTheOwner();
  world.RunFor(100ms);
  EXPECT_EQ(reader.Insist(Prefix("{k}"), 1s, voteless).found, expected);
}

TEST_F(OldImages, AnOwnerThatReturnsSetsAsideWhatTheSalvageDropped) {
  cluster.host(owner).CutPower();
  SalvageWithoutTheOwner();
  world.HealAll();
  Start(owner);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  for (int i = 0; i < 100; ++i) Put("other", Noise(8000));
  HandOver();
  EXPECT_TRUE(HasSetAside(owner, dropped));
}

TEST_F(OldImages, AnOwnerThatRanThroughoutDoesNotServeItsOldTop) {
  SalvageWithoutTheOwner();
  world.RunFor(100ms);
  // The shard is changing hands when the old owner first hears of it again.
  cluster.host("merge-1").Pause(true);
  world.Isolate(cluster.host(others[1]));
  Start(others[0]);
  world.RunFor(200ms);
  cluster.host(others[0]).Kill();
  world.RunFor(5s);
  world.Isolate(cluster.host(owner), false);
  world.RunFor(5s);
  world.HealAll();
  cluster.host("merge-1").Pause(false);
  ASSERT_TRUE(world.RunUntil([&] { return cluster.OwnerOf("{k}") == owner; }, 20s));
  EXPECT_EQ(client.Insist(Prefix("{k}")).found, expected);
}

class OneShard : public SalvageScript {
 protected:
  OneShard() : SalvageScript({.shards = 1, .merges = 1, .backups = 1}) {}

  std::vector<std::string> AddAsManyNodesAgain() {
    return {cluster.Add(Role::kWrite), cluster.Add(Role::kWrite), cluster.Add(Role::kMerge),
            cluster.Add(Role::kBackup)};
  }
  // Leaves only new nodes, and lets them salvage. Returns them, and the state of etcd in the middle of the salvage.
  std::pair<std::vector<std::string>, sim::FakeEtcd::Image> SalvageOnNewNodes() {
    CutPowerOf(first_nodes);
    const std::vector<std::string> nodes = AddAsManyNodesAgain();
    world.RunFor(10s);
    SalvageOnceStuck();
    world.RunFor(500ms);
    return {nodes, cluster.etcd().Snapshot()};
  }
  void LoseEtcdAndTheNodes() {
    CutPowerOf(first_nodes);
    RollBackEtcd({});
  }
  void RollBackEtcd(const sim::FakeEtcd::Image& image) {
    cluster.host("control-1").Kill();
    cluster.etcd().RollBack(image);
    Start("control-1");
  }

  const std::vector<std::string> first_nodes = cluster.Nodes();
};

TEST_F(OneShard, AMergeNodeThatSawASalvageStopsTheHistoryThatWasGivenUp) {
  const std::vector<std::string> given_up = {"write-1", "write-2", "backup-1"};
  Put("k", "old");
  HandOver();
  CutPowerOf(given_up);
  const std::vector<std::string> successors = {cluster.Add(Role::kWrite), cluster.Add(Role::kWrite),
                                               cluster.Add(Role::kBackup)};
  SalvageOnceStuck();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  Put("k", "reloaded");
  HandOver();
  CutPowerOf(cluster.Nodes());
  RollBackEtcd({});
  Start("merge-1");
  StartAll(given_up);
  world.RunFor(20s);
  EXPECT_EQ(Client(cluster).Insist(Get("k"), 2s, "write-1").error, "CLUSTERDOWN");
  std::ignore = cluster.Salvage({});
  world.RunFor(10s);
  StartAll(successors);
  world.RunFor(20s);
  EXPECT_EQ(Client(cluster).Insist(Get("k")).found, Values{"reloaded"});
}

TEST_F(OneShard, ANodeThatASalvageOnlySealedDoesNotLiftTheOldHistory) {
  Put("k", "old");
  HandOver();
  const std::string spare = cluster.Add(Role::kWrite);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ASSERT_FALSE(Contains(Names(cluster.PlacementOf("k").members), spare));
  cluster.host(spare).CutPower();
  CutPowerOf(first_nodes);
  const std::vector<std::string> successors = AddAsManyNodesAgain();
  world.RunFor(10s);
  Start(spare);
  SalvageOnceStuck();
  world.RunFor(1s);
  cluster.host(spare).CutPower();
  world.RunFor(6s);
  std::ignore = cluster.Salvage({.accept_loss = true});
  Put("k", "reloaded");
  HandOver();
  CutPowerOf(successors);
  RollBackEtcd({});
  Start(spare);
  StartAll(first_nodes);
  world.RunFor(10s);
  cluster.host("write-2").Kill();
  world.RunFor(10s);
  StartAll(successors);
  world.RunFor(20s);
  EXPECT_EQ(Client(cluster).Insist(Get("k")).found, Values{"reloaded"});
}

TEST_F(OneShard, WritesAfterASalvageOutlastNodesThatEtcdHadForgotten) {
  for (const char* name : {"write-1", "write-2", "write-1"}) {
    for (int i = 0; i < 20; ++i) Put("k", "old");
    Start(name);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  HandOver();
  LoseEtcdAndTheNodes();
  const std::vector<std::string> successors = SalvageOnNewNodes().first;
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  Put("k", "reloaded");
  StartAll(first_nodes);
  world.RunFor(20s);
  EXPECT_EQ(Read("k"), Values{"reloaded"});

  // The old nodes must be fit to carry the shard alone.
  for (const std::string& name : successors) ASSERT_TRUE(Succeeded(cluster.Remove(name)));
  Put("since", "v");
  CutPowerOf(first_nodes);
  StartAll(first_nodes);
  EXPECT_EQ(Read("k"), Values{"reloaded"});
  EXPECT_EQ(Read("since"), Values{"v"});
}

TEST_F(OneShard, AnOldEtcdDoesNotRepeatASalvage) {
  const auto [successors, image] = SalvageOnNewNodes();
  Put("k", "since");
  CutPowerOf(successors);
  RollBackEtcd(image);
  AddAsManyNodesAgain();
  world.RunFor(30s);
  EXPECT_EQ(world.counter("log.salvaged"), 1);
  StartAll(successors);
  EXPECT_EQ(Read("k"), Values{"since"});
}

// The parameter says whether the salvage began from an empty etcd.
class NodesThatASalvageGaveUp : public OneShard, public testing::WithParamInterface<bool> {};

TEST_P(NodesThatASalvageGaveUp, DoNotGoOnWithoutItWhileEtcdKnowsOfIt) {
  Put("k", "old");
  if (GetParam()) LoseEtcdAndTheNodes();
  const auto [successors, image] = SalvageOnNewNodes();
  Put("k", "since");
  CutPowerOf(successors);
  RollBackEtcd(image);
  StartAll(first_nodes);
  world.RunFor(30s);
  EXPECT_EQ(Client(cluster).Insist(Get("k"), 1s, "write-1").error, "CLUSTERDOWN");
  StartAll(successors);
  EXPECT_EQ(Read("k"), Values{"since"});
}

INSTANTIATE_TEST_SUITE_P(EmptyEtcd, NodesThatASalvageGaveUp, testing::Bool());

TEST_F(OneShard, MembersThatWereOnlyCutOffStopOnceTheyReachAHolderThatKnowsOfTheSalvage) {
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  Put("k", "old");
  const std::vector<std::string> successors = {cluster.Add(Role::kWrite), cluster.Add(Role::kWrite),
                                               cluster.Add(Role::kBackup)};
  CutPowerOf(successors);
  for (const std::string& member : members) {
    for (const std::string& other : successors) Cut(member, other);
    for (const char* other : {"control-1", "merge-1"}) Cut(member, other);
  }
  StartAll(successors);
  SalvageOnceStuck();
  ASSERT_EQ(client.Insist(Set("k", "reloaded"), 30s, successors[0]).error, "");
  world.Heal(cluster.host(members[0]), cluster.host("merge-1"));
  world.RunFor(3s);
  EXPECT_NE(Client(cluster).Run(Set("k", "doomed"), members[0]).error, "");
  EXPECT_NE(Client(cluster).Run(Get("k"), members[0]).found, Values{"old"});
}

TEST_F(OneShard, ASalvageIsCalledOffIfAnotherNodeGoesDown) {
  Put("k", "v");
  HandOver();
  for (const char* name : {"write-1", "write-2", "backup-1"}) Wipe(name);
  StartAll({"write-1", "write-2", "backup-1"});
  cluster.Add(Role::kMerge);
  world.RunFor(1s);
  SalvageOnceStuck();
  cluster.host("merge-1").Kill();
  world.RunFor(20s);
  EXPECT_NE(Stuck(), "");
  Start("merge-1");
  world.RunFor(5s);
  SalvageOnceStuck();
  EXPECT_EQ(Read("k"), Values{"v"});
}

TEST_F(OneShard, ColdCopiesBesideANewerEtcdKeepTheirLog) {
  Put("k", "v");
  CutPowerOf(first_nodes);
  std::map<std::string, sim::DiskImage> copies;
  for (const std::string& name : first_nodes) copies[name] = cluster.host(name).drive().Save();
  StartAll(first_nodes);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  CutPowerOf(first_nodes);
  for (const std::string& name : first_nodes) cluster.host(name).drive().Restore(copies.at(name));
  StartAll(first_nodes);
  world.RunFor(10s);
  SalvageOnceStuck();
  EXPECT_EQ(Read("k"), Values{"v"});
}

}  // namespace
}  // namespace tercet::whole::salvage_history_test
