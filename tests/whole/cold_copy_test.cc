// A copy of a cluster, etcd included, is started at other addresses beside the original.

#include "control/admin/node_confirmer.h"
#include "control/prepare_image.h"
#include "control/state/records.h"
#include "node/prepare_image.h"
#include "whole/harness/script.h"

namespace tercet::whole::cold_copy_test {
namespace {

class Copy : public Script {
 protected:
  Copy() : Script({.shards = 8, .writes = 4, .merges = 1, .backups = 1}) {}

  void PutAll(const std::string& value) {
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) Put(cluster.TagIn(shard), value);
  }
  void TakeCopy() {
    cluster.commits().ExcuseForks();
    for (const std::string& name : cluster.Nodes()) disks[name] = cluster.host(name).drive().Save();
    sim::FakeEtcd::Image image = cluster.etcd().Snapshot();
    std::erase_if(image.keys, [](const auto& item) { return item.first.starts_with(control::kElectionPrefix); });
    etcd.RollBack(image);
  }
  // As `tercet prepare-image --copy` on each folder.
  void GiveItAnIdOfItsOwn() {
    disks["control-1"] = cluster.host("control-1").drive().Save();
    sim::Host& bench = world.AddHost("bench");
    for (auto& [name, image] : disks) {
      bench.drive().Restore(image);
      Disk& disk = bench.Boot().disk();
      ASSERT_TRUE(
          Succeeded(name == "control-1" ? control::PrepareAsCopy(disk, "trial") : PrepareAsCopy(disk, "trial")));
      bench.CutPower();
      image = bench.drive().Save();
    }
    etcd.Wipe();
  }
  void StartItsController() {
    sim::Host& host = world.AddHost(controller.host);
    if (disks.contains("control-1")) host.drive().Restore(disks.at("control-1"));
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
  void GiveItBlankNodes() {
    cluster.edit_flags = [this](NodeOptions& options) { options.controllers = {controller}; };
    for (const Role role : {Role::kWrite, Role::kWrite, Role::kMerge, Role::kBackup}) cluster.Add(role);
    world.RunFor(30s);
  }
  // Returns the report, the error, or what it waits for after a minute.
  std::string SalvageIt(bool switched_off) {
    AdminClient admin(world.AddHost("operator-" + std::to_string(cluster.NextNumber())).Boot(), {controller}, kSecret);
    std::string waiting;
    const auto salvaged = cluster.Await<AdminClient::Salvaged>([&](auto done) {
      admin.Salvage({.accept_loss = true, .switched_off = switched_off}, done,
                    [&](const std::string& text) { waiting = text; });
    });
    if (salvaged) return salvaged->report;
    return salvaged.error().code == Code::kTimeout ? waiting : salvaged.error().message;
  }

  const Address controller{"copy-control", 6380};
  sim::FakeEtcd etcd{world, "copy-etcd"};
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

TEST_F(Copy, ThatHasLedBesideTheOriginalTakesNoNodeHoweverLongThatHasNoLeader) {
  PutAll("saved");
  TakeCopy();
  StartItsController();
  world.RunFor(10s);
  cluster.host("control-1").Kill();
  world.RunFor(60s);
  EXPECT_EQ(world.counter("link.introduced"), 0);
}

TEST_F(Copy, ThatMeetsNodesWithNoLeaderTakesNoneUnlessAnOperatorConfirmsIt) {
  PutAll("saved");
  world.RunFor(2s);
  TakeCopy();
  disks["control-1"] = cluster.host("control-1").drive().Save();
  cluster.host("control-1").Kill();
  StartItsController();
  world.RunFor(60s);
  EXPECT_EQ(world.counter("link.introduced"), 0);

  AdminClient admin(world.AddHost("copy-operator").Boot(), {controller}, kSecret);
  ASSERT_TRUE(Succeeded(cluster.Await<std::string>([&](auto done) { admin.Insist(control::ConfirmNodes{}, done); })));
  world.RunFor(10s);
  EXPECT_GE(world.counter("link.introduced"), cluster.Nodes().size());
  EXPECT_EQ(Read(cluster.TagIn(0)), Values{"saved"});
}

TEST_F(Copy, WithAnIdOfItsOwnServesItsDataAndTakesNoNodeWhileTheOriginalHasNoLeader) {
  PutAll("saved");
  world.RunFor(1s);
  TakeCopy();
  GiveItAnIdOfItsOwn();
  PutAll("newer");
  cluster.host("control-1").Kill();
  StartItsController();
  world.RunFor(10s);
  std::vector<std::string> twins;
  for (const std::string& name : cluster.Nodes()) twins.push_back(StartIts(name));
  world.RunFor(20s);
  EXPECT_EQ(world.counter("link.introduced"), 0);
  const auto reads_saved = [&](const std::string& twin) {
    return client.Call(twin, {"GET", cluster.TagIn(0)}).text == "saved";
  };
  EXPECT_TRUE(std::ranges::any_of(twins, reads_saved));

  Start("control-1");
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Read(cluster.TagIn(0)), Values{"newer"});
}

TEST_F(Copy, ThatIsSalvagedLeavesNoMarkWithTheOriginalsControllers) {
  PutAll("saved");
  for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
  TakeCopy();
  disks["control-1"] = cluster.host("control-1").drive().Save();
  for (const std::string& name : cluster.Nodes()) Start(name);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  StartItsController();
  for (const char* name : {"write-3", "write-4", "merge-1"}) StartIts(name);
  world.RunFor(30s);
  for (const std::string& name : cluster.Nodes()) world.Partition(*hosts.front(), cluster.host(name));
  ASSERT_THAT(SalvageIt(/*switched_off=*/true), testing::HasSubstr("may be missing"));
  world.RunFor(5s);
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard)
    EXPECT_EQ(cluster.node("write-1")->map().lease.marks.Of(shard), 0);
}

TEST_F(Copy, WithAnIdOfItsOwnIsSalvagedThoughTheOriginalsNodesAnswer) {
  PutAll("saved");
  world.RunFor(3s);
  TakeCopy();
  GiveItAnIdOfItsOwn();
  PutAll("newer");
  StartItsController();
  for (const char* name : {"write-3", "write-4", "merge-1"}) StartIts(name);
  world.RunFor(30s);
  EXPECT_THAT(SalvageIt(/*switched_off=*/true), testing::HasSubstr("may be missing"));
  EXPECT_EQ(Read(cluster.TagIn(0)), Values{"newer"});
}

TEST_F(Copy, OfAControllerOnAnEmptyEtcdSalvagesNothingWhileTheOldOwnersAnswer) {
  PutAll("saved");
  world.RunFor(3s);
  disks["control-1"] = cluster.host("control-1").drive().Save();
  const std::vector<std::string> old_nodes = cluster.Nodes();
  StartItsController();
  GiveItBlankNodes();
  EXPECT_THAT(SalvageIt(/*switched_off=*/false), testing::HasSubstr("under a controller with another etcd"));
  cluster.host("control-1").Kill();
  world.RunFor(5s);
  EXPECT_THAT(SalvageIt(/*switched_off=*/true), testing::HasSubstr("waits until it reports or is switched off"));
  for (const std::string& name : old_nodes) cluster.host(name).CutPower();
  EXPECT_THAT(SalvageIt(/*switched_off=*/true), testing::HasSubstr("shard 0 "));
}

// The image is from the lifetime of the processes, which would otherwise vouch for their logs.
TEST_F(Copy, OfOneDiskThatIsRestoredDoesNotVouch) {
  Put("k", "old");
  cluster.host("control-1").Kill();
  TakeCopy();
  Put("k", "new");
  for (const std::string& name : cluster.Nodes()) {
    cluster.host(name).CutPower();
    cluster.host(name).drive().Restore(disks.at(name));
    ASSERT_TRUE(Succeeded(PrepareImage(cluster.host(name).Boot().disk())));
    Start(name);
  }
  Start("control-1");
  world.RunFor(20s);
  EXPECT_EQ(client.Insist(Get("k"), 2s).error, "CLUSTERDOWN");
}

}  // namespace
}  // namespace tercet::whole::cold_copy_test
