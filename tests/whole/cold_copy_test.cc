// A copy of a cluster, etcd included, is started at other addresses beside the original.

#include "control/state/records.h"
#include "whole/harness/script.h"

namespace tercet::whole {
namespace {

class Copy : public Script {
 protected:
  Copy() : Script({.shards = 8, .writes = 4, .merges = 1, .backups = 1}) {}

  void PutAll(const std::string& value) {
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) Put(cluster.TagIn(shard), value);
  }
  void TakeCopy() {
    for (const std::string& name : cluster.Nodes()) disks[name] = cluster.host(name).drive().Save();
    sim::FakeEtcd::Image image = cluster.etcd().Snapshot();
    std::erase_if(image.keys, [](const auto& item) { return item.first.starts_with(control::kElectionPrefix); });
    etcd.RollBack(image);
  }
  void StartItsController() {
    sim::Host& host = world.AddHost(controller.host);
    Runtime& runtime = host.Boot();
    host.Own(Controller::Start(runtime, etcd.Connect(runtime, controller.host),
                               {.listen = controller, .secret = kSecret, .settings = cluster.shape().settings})
                 .value());
    hosts.push_back(&host);
  }
  void TearDown() override {
    for (sim::Host* host : hosts) host->CutPower();
  }
  // Returns the name of its host.
  std::string StartIts(const std::string& node) {
    cluster.edit_flags = [this](NodeOptions& options) { options.controllers = {controller}; };
    hosts.push_back(&cluster.StartTwin(node, disks.at(node)));
    cluster.edit_flags = [](NodeOptions&) {};
    return hosts.back()->name();
  }

  const Address controller{"copy-control", 6380};
  sim::FakeEtcd etcd{world};
  std::map<std::string, sim::DiskImage> disks;
  std::vector<sim::Host*> hosts;
};

TEST_F(Copy, OfAStoppedClusterNeverReachesTheOriginalsNodes) {
  PutAll("old");
  for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
  TakeCopy();
  for (const std::string& name : cluster.Nodes()) Start(name);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  PutAll("new");

  StartItsController();
  const std::string door = StartIts("write-3");
  StartIts("write-4");
  world.RunFor(10s);
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard)
    EXPECT_EQ(client.Insist(Get(cluster.TagIn(shard)), 100ms, door).error, "CLUSTERDOWN");

  for (const char* name : {"write-3", "write-4"}) {
    cluster.Stop(name);
    world.RunFor(4s);
    Start(name);
  }
  world.RunFor(10s);
  for (const std::string& name : cluster.Nodes()) StartIts(name);
  world.RunFor(5s);
  TearDown();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy())) << Stuck();
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) EXPECT_EQ(Read(cluster.TagIn(shard)), Values{"new"});
}

TEST_F(Copy, OfARunningClusterTakesNoNodeWhileTheOriginalChangesItsLeader) {
  PutAll("saved");
  TakeCopy();
  StartItsController();
  world.RunFor(5s);
  cluster.host("control-1").Kill();
  world.RunFor(1s);
  Start("control-1");
  world.RunFor(5s);
  EXPECT_EQ(world.counter("link.introduced"), 0);
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
}

}  // namespace
}  // namespace tercet::whole
