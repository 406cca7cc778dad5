// Open bugs in what status says, in operators' orders, and in who is found sick. test_outages.py runs each.

#include "known/promised.h"
#include "whole/harness/salvage_script.h"

namespace tercet::whole {
namespace {

class KnownOutage : public SalvageScript {
 protected:
  explicit KnownOutage(const Shape& shape = {.shards = 1, .merges = 1, .backups = 1}) : SalvageScript(shape) {}

  void StoreDeepKeys() {
    for (int i = 0; i < 100; ++i) Put("k" + std::to_string(i), Noise(8 * kKiB));
    HandOver();
  }
  std::string AddSlowCopier(Role role) {
    cluster.shape().settings.copy_bytes_per_second = 4 * kKiB;
    return cluster.Add(role);
  }
  Result<AdminClient::Removal> OrderRemoval(const std::string& name) {
    return cluster.Await<AdminClient::Removal>([&](auto done) { cluster.admin().Remove(name, done); });
  }
  nlohmann::json Row(const std::string& name) {
    const nlohmann::json nodes = cluster.Status().value().at("nodes");
    return *std::ranges::find(nodes, name, [](const nlohmann::json& node) -> std::string { return node.at("name"); });
  }
  uint64_t Shards(const char* state) { return cluster.Status().value().at("shards").at(state); }
  void RemoveFiles(const std::string& name, const std::function<bool(const std::string&, size_t)>& doomed) {
    sim::Drive& drive = cluster.host(name).drive();
    for (const auto& [path, content] : drive.Save().files) {
      if (!doomed(path, content.size())) continue;
      ASSERT_TRUE(drive.Remove(path));
    }
  }
};

TEST_F(KnownOutage, AMembersLogFilesAreRemoved) {
  Put("k", "v");
  world.RunFor(100ms);
  if (Triggered()) RemoveFiles("backup-1", [](const std::string& path, size_t) { return path.starts_with("log/"); });
  Promised((Shards("fully_copied") == 0) == Triggered(), "status counts the copy that is gone");
}

TEST_F(KnownOutage, StatusIsAskedJustAfterAHolderLostItsPowerAndDisk) {
  StoreDeepKeys();
  Wipe("merge-1");
  world.RunFor(Triggered() ? 200ms : 5s);
  Promised(Shards("fully_copied") == 0, "status counts the copy that is gone");
}

TEST_F(KnownOutage, ASalvageComesJustAfterACut) {
  Put("k", "v");
  for (const std::string& name : cluster.Nodes(Role::kWrite)) CutFromCluster(name);
  world.RunFor(Triggered() ? 200ms : 10s);
  const auto salvaged = cluster.Await<AdminClient::Salvaged>([this](auto done) { cluster.admin().Salvage({}, done); });
  ASSERT_NE(client.Run(Set("k", "w")).error, "");
  Promised(!salvaged || !salvaged->all_freed, "it succeeds, though the shard does not serve");
}

TEST_F(KnownOutage, EtcdAndTheControllersFolderReturnOnOneOldImage) {
  cluster.edit_flags = [](NodeOptions& options) {
    options.machine = "db" + std::to_string(options.name.back() - '0' + (options.role == Role::kBackup));
  };
  const std::vector<std::string> first_nodes = cluster.Nodes();
  StartAll(first_nodes);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  Put("k", "old");
  world.RunFor(1s);
  const sim::FakeEtcd::Image etcd = cluster.etcd().Snapshot();
  const sim::DiskImage folder = cluster.host("control-1").drive().Save();
  CutPowerOf({"write-2", "backup-1"});
  const std::vector<std::string> third = {cluster.Add(Role::kWrite), cluster.Add(Role::kBackup)};
  Put("k", "new");
  world.RunFor(1s);
  CutPowerOf(third);
  for (const char* name : {"write-1", "merge-1"}) Wipe(name);
  CutPowerOf({"control-1"});
  if (Triggered()) cluster.host("control-1").drive().Restore(folder);
  cluster.etcd().RollBack(etcd);
  Start("control-1");
  StartAll(first_nodes);
  world.RunFor(1min);
  Promised(!cluster.Salvage() || Read("k") != Values{"old"}, "after a plain salvage, the key has its old value again");
}

class KnownWithOneBackupCopy : public KnownOutage {
 protected:
  static Shape OneCopy() {
    Shape shape{.shards = 1, .merges = 1, .backups = 1};
    shape.settings.backup_copies = 1;
    return shape;
  }
  KnownWithOneBackupCopy() : KnownOutage(OneCopy()) {}
};

TEST_F(KnownWithOneBackupCopy, AFormerHolderThatLacksSomeFilesReturnsBeforeAWholeOne) {
  StoreDeepKeys();
  CutPowerOf({"merge-1", "backup-1"});
  for (const Role role : {Role::kMerge, Role::kBackup}) AddSlowCopier(role);
  world.RunFor(75s);
  RemoveFiles("backup-1", [](const std::string& path, size_t bytes) {
    return Triggered() && path.starts_with("deep/") && bytes > 64 * kKiB;
  });
  for (const char* name : {"backup-1", "merge-1"}) {
    Start(name);
    world.RunFor(4s);
  }
  for (int i = 0; i < 3; ++i, HandOver()) Put("new", Noise(8 * kKiB));
  Start(cluster.OwnerOf("k0"));
  world.RunFor(5s);
  std::string error;
  for (int i = 0; i < 100 && error.empty(); ++i) error = client.Insist(Get("k" + std::to_string(i)), 5s).error;
  Promised(error.empty() || Shards("serving") == 0, "status counts the shard as serving, and a read gets " + error);
}

class KnownWithThreeControllers : public KnownOutage {
 protected:
  KnownWithThreeControllers() : KnownOutage({.shards = 1, .merges = 3, .backups = 1, .controllers = 3}) {}
};

TEST_F(KnownWithThreeControllers, EachLacksOneNodeAndTheLeaderLacksTheHeir) {
  Put("k", "v");
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  std::vector<std::string> idle = cluster.Nodes(Role::kMerge);
  std::erase(idle, cluster.MergerOf("k"));
  const std::string leader = cluster.etcd().Snapshot().keys.at(std::string(control::kElectionPrefix) + "leader").bytes;
  for (const std::string& controller : cluster.controllers()) {
    if (leader.find(controller) != std::string::npos) {
      Cut(controller, members[1]);
    } else if (Triggered()) {
      Cut(controller, idle.at(0));
    }
  }
  cluster.Retire(members[0]);
  world.RunFor(1min);
  Promised(client.Run(Get("k"), members[1]).found == Values{"v"}, "nobody has taken the shard over");
}

class KnownWithManyWriteNodes : public KnownOutage {
 protected:
  KnownWithManyWriteNodes() : KnownOutage({.shards = 32, .writes = 8, .backups = 3}) {}
};

TEST_F(KnownWithManyWriteNodes, ThreeOfEightAreSlow) {
  std::vector<std::string> slow = cluster.Nodes(Role::kWrite);
  slow.resize(Triggered() ? 3 : 2);
  for (const std::string& name : slow) world.SlowHost(cluster.host(name), {12ms});
  world.RunFor(30s);
  for (const std::string& name : slow) Promised(Row(name).at("shards") == 0, name + " keeps its shards");
}

TEST_F(KnownWithManyWriteNodes, ANodeFreezesAfterMostHaveStalledOnce) {
  for (const bool paused : {Triggered(), false}) {
    for (const std::string& name : cluster.Nodes()) cluster.host(name).Pause(paused);
    world.RunFor(paused ? 1200ms : 3s);
  }
  const uint64_t falls = world.counter("control.node_down");
  cluster.host("write-1").Pause(true);
  world.RunFor(1s);
  Promised(world.counter("control.node_down") > falls, "it is not found down after suspect_after and one probe");
}

class KnownWithManyBackups : public KnownOutage {
 protected:
  KnownWithManyBackups() : KnownOutage({.shards = 32, .backups = 6}) {}
};

TEST_F(KnownWithManyBackups, ALostOneIsRebuiltOverThinLinks) {
  for (int i = 0; i < 2000; ++i, world.RunFor(2ms)) Put(std::to_string(i), Noise(16 * kKiB));
  HandOver();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  for (const std::string& name : cluster.Nodes())
    world.LimitUplink(cluster.host(name), Triggered() ? 500 * kKiB : kGiB);
  Wipe("backup-1");
  Start("backup-1");
  world.RunFor(30s);
  Promised(world.counter("control.ailment.slow-link") == 0, "a link that is as good as the others is named as slow");
}

}  // namespace
}  // namespace tercet::whole
