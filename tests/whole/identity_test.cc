// Who a node is, and which machine it is on, when names change around it.

#include <set>

#include "base/spelling.h"
#include "whole/harness/script.h"

namespace tercet::whole::identity_test {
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
      options.machine.clear();
      options.host_name = "container-" + std::to_string(++started_);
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
    options.machine.clear();
    options.host_name = "third";
    options.kernel = 3;
  };
  Start("backup-1");
  ExpectEveryKey();
  EXPECT_THAT(MachinesOf('1'), testing::Contains("third"));
  EXPECT_EQ(cluster.PlacementOf("k").members.size(), 3U);
}

// write-1, merge-1 and backup-1 share a host. Each other node has its own.
class SharedHost : public Renaming {
 protected:
  SharedHost() {
    cluster.edit_flags = [this](NodeOptions& options) {
      if (!options.name.ends_with('1')) return;
      options.kernel = boot;
      options.host_name = "host";
      options.machine = machines[options.name];
      options.zone = zones[options.name];
    };
  }

  void SetUp() override {
    Script::SetUp();
    PutKeys();
  }

  void StartAnew() {
    CutAllPower();
    ++boot;
    StartAll();
    ExpectEveryKey();
  }

  std::set<std::string> Shown(const char* field) {
    std::set<std::string> names;
    const nlohmann::json status = cluster.Status().value();
    for (const auto& node : status["nodes"]) {
      if (node["name"].get<std::string>().ends_with('1')) names.insert(node[field].get<std::string>());
    }
    return names;
  }

  bool HasTwoCopiesOnTheHost() {
    for (const std::string& name : cluster.Nodes()) {
      if (cluster.node(name) == nullptr) continue;
      for (const ShardEntry& shard : cluster.node(name)->map().shards) {
        const auto here = [](const std::string& member) { return member.ends_with('1'); };
        if (std::ranges::count_if(Names(shard.active->members), here) > 1) return true;
      }
    }
    return false;
  }

  uint64_t boot = 1;
  std::map<std::string, std::string> machines;
  std::map<std::string, std::string> zones;
};

using Shows = std::set<std::string>;

TEST_F(SharedHost, ANodeWithNoMachineIsOnThatOfTheOthers) {
  machines = {{"write-1", "host-7"}, {"merge-1", "host-7"}};
  for (const char* name : {"write-1", "merge-1", "backup-1"}) {
    Start(name);
    world.RunFor(2s);
  }
  ExpectEveryKey();
  EXPECT_EQ(Shown("machine"), Shows{"host-7"});
  EXPECT_FALSE(HasTwoCopiesOnTheHost());
}

TEST_F(SharedHost, NodesThatRunFollowOneThatIsGivenAMachineAndAreNeverPlacedBesideIt) {
  StartAnew();
  ASSERT_EQ(Shown("machine").size(), 1U);
  machines["backup-1"] = "host-7";
  Start("backup-1");
  for (int i = 0; i < 3000; ++i) {
    world.RunFor(10ms);
    ASSERT_FALSE(HasTwoCopiesOnTheHost()) << i;
    if (i != 500) continue;
    EXPECT_THAT(cluster.Status().value()["troubles"].dump(), testing::HasSubstr("belongs on the machine host-7"));
  }
  ExpectEveryKey();
  EXPECT_EQ(Shown("machine"), Shows{"host-7"});
  EXPECT_EQ(world.counter("node.misplaced"), 2);
}

TEST_F(SharedHost, ANewNodeWithNoMachineThatIsFirstAfterARebootIsKnownByItsHostName) {
  machines = {{"write-1", "host-7"}, {"merge-1", "host-7"}, {"backup-1", "host-7"}};
  StartAnew();
  for (const char* name : {"write-1", "merge-1", "backup-1"}) cluster.host(name).CutPower();
  world.RunFor(5s);
  cluster.edit_flags = [this](NodeOptions& options) {
    options.name = "newcomer-1";
    options.machine.clear();
    options.kernel = boot + 1;
    options.host_name = "host";
  };
  cluster.Add(Role::kBackup);
  world.RunFor(2s);
  EXPECT_EQ(cluster.Status().value()["nodes"].size(), cluster.Nodes().size());
  EXPECT_EQ(Shown("machine"), Shows{"host-7"});
}

TEST_F(SharedHost, NodesThatAreEachGivenAMachineStayApart) {
  machines = {{"write-1", "a"}, {"merge-1", "b"}, {"backup-1", "c"}};
  StartAnew();
  EXPECT_EQ(Shown("machine"), (Shows{"a", "b", "c"}));
  EXPECT_EQ(cluster.Status().value()["machines_on_one_kernel"].dump(), R"([["a","b","c"]])");
}

TEST_F(SharedHost, SpellingsOfAMachineOrZoneAreOne) {
  machines = {{"write-1", "host-7 "}, {"merge-1", "HOST-7"}, {"backup-1", "\u201Chost\u20117\u201D"}};
  zones = {{"write-1", "K\u00F6ln\r"}, {"merge-1", "\uFEFFKo\u0308ln"}, {"backup-1", "k\u00D6ln\u00A0"}};
  StartAnew();
  EXPECT_EQ(Shown("machine").size(), 1U);
  EXPECT_EQ(Shown("zone").size(), 1U);
  EXPECT_EQ(cluster.Status().value()["zones"], 1);
  EXPECT_FALSE(HasTwoCopiesOnTheHost());
}

TEST_F(SharedHost, ANodeWithNoZoneIsInThatOfItsMachineForAsLongAsOneIsGiven) {
  StartAnew();
  zones["merge-1"] = "hall-a";
  Start("merge-1");
  world.RunFor(30s);
  ExpectEveryKey();
  EXPECT_EQ(Shown("zone"), Shows{"hall-a"});
  zones.clear();
  Start("merge-1");
  world.RunFor(30s);
  EXPECT_EQ(cluster.Status().value()["zones"], 0);
}

TEST_F(SharedHost, AMachineIsInTheZoneThatMostOfItsNodesAreGiven) {
  zones = {{"write-1", "hall-b"}, {"merge-1", "hall-b"}, {"backup-1", "hall-a"}};
  StartAnew();
  world.RunFor(30s);
  EXPECT_EQ(Shown("zone"), Shows{"hall-b"});
  EXPECT_THAT(cluster.Status().value()["troubles"].dump(),
              testing::HasSubstr("backup-1 was given the zone hall-a, but its machine host counts as in hall-b"));

  // The machine moves, one node at a time.
  for (const char* name : {"write-1", "merge-1"}) {
    zones[name] = "Hall-A";
    Start(name);
    world.RunFor(30s);
    EXPECT_EQ(Shown("zone").size(), 1U) << name;
  }
  ExpectEveryKey();
  EXPECT_EQ(Likeness(*Shown("zone").begin()), "hall-a");
  EXPECT_EQ(cluster.Status().value()["degraded"], false);
  const int64_t moves = world.counter("node.misplaced");
  world.RunFor(30s);
  EXPECT_EQ(world.counter("node.misplaced"), moves);
}

TEST_F(SharedHost, AMachineWhoseNodesDisagreeMakesNoSecondZone) {
  cluster.commits().ExcuseZones();
  zones = {{"write-1", "hall-b"}, {"merge-1", "hall-b"}, {"backup-1", "hall-a"}};
  cluster.edit_flags = [on_the_host = cluster.edit_flags](NodeOptions& options) {
    options.zone = "hall-a";
    on_the_host(options);
  };
  StartAnew();
  world.RunFor(30s);
  // Most of them may be right, so copies are still kept apart.
  EXPECT_EQ(Shown("zone"), Shows{"hall-b"});
  const nlohmann::json status = cluster.Status().value();
  EXPECT_EQ(status.at("zones"), 1);
  EXPECT_EQ(status.at("shards").at("single_zone"), cluster.shape().shards);
}

// A new, empty folder offers the name of write-1, whose own folder then returns at another address.
class Namesake : public Renaming {
 protected:
  void SetUp() override {
    Script::SetUp();
    PutKeys();
  }

  sim::Host& StartEmptyFolder() { return cluster.StartTwin("write-1", {}); }
};

TEST_F(Namesake, IsStoppedThoughItIsFarFromTheLeader) {
  const sim::Host& twin = StartEmptyFolder();
  world.SlowLink(twin, cluster.host("control-1"), {.delay = 20ms});
  world.RunFor(5s);
  EXPECT_THAT(twin.halt_reason(), testing::HasSubstr("a node named write-1 is already running"));
  EXPECT_TRUE(cluster.host("write-1").running());
  ExpectEveryKey();
}

TEST_F(Namesake, GivesTheNameBackToAFolderThatIsFarFromTheLeader) {
  CutAllPower();
  const sim::Host& newcomer = StartEmptyFolder();
  for (const std::string& name : cluster.Nodes()) {
    if (name != "write-1") Start(name);
  }
  world.RunFor(10s);
  world.SlowLink(cluster.host("write-1"), cluster.host("control-1"), {.delay = 20ms});
  Start("write-1");
  world.RunFor(5s);
  EXPECT_TRUE(cluster.host("write-1").running());
  EXPECT_THAT(newcomer.halt_reason(), testing::HasSubstr("a node named write-1 is already running"));
  ExpectEveryKey();
}

TEST_F(Namesake, GivesTheNameBackToTheFolderThatShardsWaitFor) {
  CutAllPower();
  const sim::Host& newcomer = StartEmptyFolder();
  for (const std::string& name : cluster.Nodes()) {
    if (name != "write-1") Start(name);
  }
  world.RunFor(10s);
  ASSERT_LT(cluster.Status().value()["shards"]["serving"], cluster.shape().shards);
  Start("write-1");
  world.RunFor(5s);
  ExpectEveryKey();
  EXPECT_THAT(newcomer.halt_reason(), testing::HasSubstr("a node named write-1 is already running"));
  EXPECT_EQ(world.counter("log.salvaged"), 0);
}

TEST_F(Namesake, GivesTheNameBackWhileEtcdIsBeingRebuilt) {
  CutAllPower();
  cluster.etcd().Wipe();
  cluster.host("control-1").Kill();
  cluster.host("control-1").drive().Wipe();
  Start("control-1");
  StartEmptyFolder();
  world.RunFor(10s);
  StartAll();
  ASSERT_TRUE(Succeeded(cluster.ConfirmNodes()));
  ExpectEveryKey();
  EXPECT_EQ(cluster.host("write-1").halt_reason(), "");
}

TEST_F(Namesake, GivesTheNameBackBeforeAnyNodeHasToldWhatShardsNeed) {
  CutAllPower();
  cluster.etcd().Wipe();
  Start("control-1");
  StartEmptyFolder();
  world.RunFor(10s);
  Start("write-1");
  world.RunFor(3s);
  ASSERT_EQ(cluster.host("write-1").halt_reason(), "");
  StartAll();
  ExpectEveryKey();
}

TEST_F(Namesake, GivesTheNameBackThoughAnImageOfTheTrueFolderHasLostIt) {
  const sim::DiskImage old = cluster.host("write-1").drive().Save();
  Start("write-1");
  for (const sim::DiskImage& image : {old, sim::DiskImage{}}) {
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    CutAllPower();
    cluster.StartTwin("write-1", image);
    world.RunFor(5s);
    Start("write-1");
    world.RunFor(5s);
    ASSERT_EQ(cluster.host("write-1").halt_reason(), "");
    StartAll();
  }
  ExpectEveryKey();
}

TEST_F(Namesake, KeepsTheNameOnceTheOldFolderIsNotNeeded) {
  cluster.host("write-1").CutPower();
  const sim::Host& newcomer = StartEmptyFolder();
  world.RunFor(20s);
  Start("write-1");
  world.RunFor(5s);
  EXPECT_THAT(cluster.host("write-1").halt_reason(), testing::HasSubstr("already running"));
  EXPECT_TRUE(newcomer.running());
}

TEST_F(Renaming, AnEmptyFolderOnAFormerAddressGetsANameOfItsOwn) {
  cluster.edit_flags = [](NodeOptions& options) { options.name.clear(); };
  const std::string host = cluster.Add(Role::kBackup);
  world.RunFor(5s);
  const size_t listed = cluster.Status().value()["nodes"].size();
  Start(host);
  world.RunFor(5s);
  EXPECT_EQ(cluster.Status().value()["nodes"].size(), listed);
  Wipe(host);
  Start(host);
  world.RunFor(5s);
  std::map<std::string, std::string> states;
  const nlohmann::json status = cluster.Status().value();
  for (const auto& node : status["nodes"]) states[node["name"]] = node["state"];
  EXPECT_EQ(states["backup-backup-3:6380"], "down");
  EXPECT_EQ(states["backup-backup-3:6380-2"], "up");
}

TEST_F(Renaming, AnotherSpellingOfANameMeansTheSameNode) {
  cluster.edit_flags = [](NodeOptions& options) { options.name = " Backup-2\u200B"; };
  Wipe("backup-2");
  Start("backup-2");
  world.RunFor(5s);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(cluster.Status().value()["nodes"].size(), cluster.Nodes().size());
  ASSERT_TRUE(cluster.host("backup-2").running());

  cluster.admin().Remove("BACKUP-2\r", [](const auto& removal) { EXPECT_TRUE(removal.has_value()); });
  world.RunFor(1s);
  EXPECT_THAT(cluster.Status().value().dump(), testing::HasSubstr("draining"));
}

}  // namespace
}  // namespace tercet::whole::identity_test
