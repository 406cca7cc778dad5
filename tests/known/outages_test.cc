// Open bugs in what status says, in operators' orders, and in who is found sick. test_outages.py runs each.

#include <fmt/core.h>

#include "known/promised.h"
#include "whole/harness/salvage_script.h"

namespace tercet::whole::outages_test {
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
  cluster.commits().ExcuseForks();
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

class KnownWithFarHolders : public KnownOutage {
 protected:
  KnownWithFarHolders()
      : KnownOutage({.shards = 1,
                     .writes = 3,
                     .backups = 0,
                     .settings = {.hand_off_after = 1s, .request_timeout = 500ms, .direct_clients = true}}) {}

  void ForEachRun(const std::string& verb, int runs) {
    for (int run = 0; run < runs; ++run) {
      Command command{verb};
      for (int i = 0; i < 3000; ++i) {
        command.push_back(fmt::format("{{t}}{:03}:{}", run, i));
        if (verb == "MSET") command.emplace_back("v");
      }
      ASSERT_NE(client.Call(cluster.OwnerOf("{t}"), command).type, Reply::Type::kError);
    }
  }
};

// In the control, the same deletions form one run.
TEST_F(KnownWithFarHolders, APageSpansHundredsOfRunsOfDeletedKeys) {
  constexpr int kRuns = 300;
  ForEachRun("MSET", kRuns);
  for (int run = Triggered() ? 1 : kRuns; run <= kRuns; ++run) Put(fmt::format("{{t}}{:03}", run), "live");
  world.RunFor(10s);
  cluster.host(cluster.MergerOf("{t}")).StallPool(Pool::kMerge, true);  // So no merge drops the deletions.
  ForEachRun("DEL", kRuns);
  HandOver();
  for (const std::string& holder : cluster.Nodes(Role::kMerge)) {
    for (const std::string& name : cluster.Nodes(Role::kWrite))
      world.SlowLink(cluster.host(holder), cluster.host(name), {.delay = 80ms});
  }
  Reply reply;
  for (int tries = 0; tries < 10 && reply.type != Reply::Type::kArray; ++tries)
    reply = Client(cluster).Call(cluster.OwnerOf("{t}"), {"PREFIX", "{t}", "LIMIT", std::to_string(kRuns)});
  Promised(reply.type == Reply::Type::kArray, "every try gets " + reply.text);
}

class KnownWithThreeControllers : public KnownOutage {
 protected:
  KnownWithThreeControllers() : KnownOutage({.shards = 1, .merges = 4, .backups = 1, .controllers = 3}) {}
};

TEST_F(KnownWithThreeControllers, TheLeaderLacksTheHeirAndTheOthersLackTwoIdleNodes) {
  Put("k", "v");
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  std::vector<std::string> idle = cluster.Nodes(Role::kMerge);
  std::erase(idle, cluster.MergerOf("k"));
  idle.resize(Triggered() ? 2 : 1);
  const std::string leader = cluster.etcd().Snapshot().keys.at("/tercet/election/leader").bytes;
  for (const std::string& controller : cluster.controllers()) {
    const bool leads = leader.find(controller) != std::string::npos;
    for (const std::string& name : leads ? std::vector{members[1]} : idle) Cut(controller, name);
  }
  cluster.Retire(members[0]);
  world.RunFor(1min);
  Promised(client.Run(Get("k"), members[1]).found == Values{"v"}, "the only write node that is left gets no shard");
}

class KnownWithManyWriteNodes : public KnownOutage {
 protected:
  KnownWithManyWriteNodes() : KnownOutage({.shards = 32, .writes = 8, .backups = 3}) {}
};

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
    world.LimitUplink(cluster.host(name), Triggered() ? 100 * kKiB : kGiB);
  Wipe("backup-1");
  Start("backup-1");
  world.RunFor(30s);
  Promised(world.counter("control.ailment.slow-link") == 0, "a link that is as good as the others is named as slow");
}

}  // namespace
}  // namespace tercet::whole::outages_test
