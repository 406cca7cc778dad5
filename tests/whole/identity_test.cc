// Who a node is, and which machine it is on, when names change around it.

#include <set>

#include "whole/harness/script.h"

namespace tercet::whole {
namespace {

class Renaming : public Script {
 protected:
  void CutAllPower() {
    for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
  }
  void StartAll() {
    for (const std::string& name : cluster.Nodes()) Start(name);
  }
  void PutKeys() {
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) Put(cluster.TagIn(shard), "v");
  }
  void ExpectEveryKey() {
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) EXPECT_EQ(Read(cluster.TagIn(shard)), Values{"v"});
  }
};

TEST_F(Renaming, FoldersThatReturnUnderNewHostNamesServeEveryKey) {
  PutKeys();
  CutAllPower();
  cluster.edit_flags = [](NodeOptions& options) {
    options.name = "new-" + options.name;
    options.machine = "new-" + options.machine;
  };
  StartAll();
  ExpectEveryKey();
  EXPECT_EQ(cluster.Status().value()["nodes"].size(), cluster.Nodes().size());
}

TEST_F(Renaming, AThousandStartsWithAWrongFlagForgetNothing) {
  PutKeys();
  CutAllPower();
  cluster.edit_flags = [](NodeOptions& options) { options.controllers = {{"control-1", 1}}; };
  for (int i = 0; i < 1100; ++i) StartAll();
  cluster.edit_flags = [](NodeOptions&) {};
  StartAll();
  ExpectEveryKey();
}

// Each node is a container with a host name of its own. Those whose names end alike share a host.
class Containers : public Renaming {
 protected:
  Containers() {
    cluster.edit_flags = [this](NodeOptions& options) {
      options.machine = "container-" + std::to_string(++started_);
      options.kernel = 100 * boots[options.name.back()] + options.name.back();
    };
  }

  // The nodes begin as those of a release that knew no kernels do.
  void SetUp() override {
    Script::SetUp();
    PutKeys();
    CutAllPower();
    StartAll();
    ExpectEveryKey();
  }

  std::set<std::string> MachinesOf(char host) {
    std::set<std::string> machines;
    const nlohmann::json status = cluster.Status().value();
    for (const auto& node : status["nodes"]) {
      if (node["name"].get<std::string>().ends_with(host)) machines.insert(node["machine"].get<std::string>());
    }
    return machines;
  }

  void ExpectOneMachineForEachHost() {
    EXPECT_EQ(MachinesOf('1').size(), 1U);
    EXPECT_EQ(MachinesOf('2').size(), 1U);
    EXPECT_NE(MachinesOf('1'), MachinesOf('2'));
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
      const auto members = Names(cluster.PlacementOf(cluster.TagIn(shard)).members);
      ASSERT_EQ(members.size(), 2U);
      EXPECT_NE(members[0].back(), members[1].back());
    }
  }

  std::map<char, uint64_t> boots;

 private:
  int started_ = 0;
};

TEST_F(Containers, OnOneKernelAreOneMachine) { ExpectOneMachineForEachHost(); }

TEST_F(Containers, StayOneMachineWhileTheyReturnFromAReboot) {
  const auto before = MachinesOf('1');
  for (const char* name : {"write-1", "merge-1", "backup-1"}) cluster.host(name).CutPower();
  ++boots['1'];
  world.RunFor(5s);
  for (const char* name : {"backup-1", "write-1", "merge-1"}) {
    Start(name);
    world.RunFor(2s);
    EXPECT_EQ(MachinesOf('1'), before) << name;
  }
  ExpectEveryKey();
  ExpectOneMachineForEachHost();
}

// Nothing can tie the new node to its host's other nodes until one of them returns.
TEST_F(Containers, ANewNodeOnARebootedHostIsNoSecondCopyBesideItsNodesThatAreDown) {
  HandOver();
  for (const char* name : {"write-1", "merge-1", "backup-1", "merge-2", "backup-2"}) cluster.host(name).CutPower();
  ++boots['1'];
  const auto containers = cluster.edit_flags;
  cluster.edit_flags = [&](NodeOptions& options) {
    containers(options);
    if (options.name == "backup-3") options.kernel = 100 * boots['1'] + '1';
  };
  cluster.Add(Role::kBackup);
  for (const char* next : {"merge-1", "backup-1", "write-1"}) {
    world.RunFor(5s);
    const nlohmann::json status = cluster.Status().value();
    EXPECT_EQ(status["healthy"], false) << next;
    EXPECT_EQ(status["shards"]["single_copy"], cluster.shape().shards) << next;
    Start(next);
  }
  EXPECT_THAT(MachinesOf('1'), testing::IsSupersetOf(MachinesOf('3')));
  for (const char* name : {"merge-2", "backup-2"}) Start(name);
  ExpectEveryKey();
}

TEST_F(Containers, StayOneMachineThroughTheLossOfEtcd) {
  cluster.etcd().RollBack({});
  Start("control-1");
  ExpectEveryKey();
  Start("backup-1");
  ExpectEveryKey();
  ExpectOneMachineForEachHost();
}

TEST_F(Containers, GoOnRunningWhenOneRestartsWhileEtcdIsLost) {
  const auto before = MachinesOf('1');
  cluster.etcd().RollBack({});
  for (const char* name : {"write-1", "backup-1"}) Cut(name, "control-1");
  for (const char* name : {"control-1", "merge-1"}) Start(name);
  world.RunFor(5s);
  world.HealAll();
  ExpectEveryKey();
  for (const std::string& name : cluster.Nodes()) EXPECT_EQ(cluster.host(name).halt_reason(), "") << name;
  EXPECT_EQ(MachinesOf('1'), before);
}

TEST_F(Containers, ADiskThatMovesToANewHostIsOnANewMachine) {
  cluster.edit_flags = [](NodeOptions& options) {
    options.machine = "third";
    options.kernel = 3;
  };
  Start("backup-1");
  ExpectEveryKey();
  EXPECT_THAT(MachinesOf('1'), testing::Contains("third"));
  EXPECT_EQ(cluster.PlacementOf("k").members.size(), 3U);
}

}  // namespace
}  // namespace tercet::whole
