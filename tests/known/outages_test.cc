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
  for (const char* name : {"write-2", "backup-1"}) cluster.Stop(name);
  world.RunFor(30s);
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
  Promised(Read("k") != Values{"old"}, "the key has its old value again");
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
