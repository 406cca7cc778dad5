#include <gtest/gtest.h>

#include "whole/harness/script.h"

namespace tercet::whole::restart_test {
namespace {

TEST(Restart, AnotherNodeServesTheWritesOfAKilledOwner) {
  Cluster cluster(1);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  Client client(cluster);
  ASSERT_EQ(client.Run(Set("k", "v")).error, "");

  const std::string owner = cluster.OwnerOf("k");
  cluster.host(owner).Kill();

  EXPECT_EQ(client.Insist(Get("k")).found, std::vector<check::Value>{"v"});
  EXPECT_NE(cluster.OwnerOf("k"), owner);
}

TEST(Restart, PowerLossOfEveryMachineLosesNothingAcknowledged) {
  Cluster cluster(2);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  Workload workload(cluster);
  cluster.world().RunFor(5s);
  ASSERT_GT(workload.acknowledged_writes(), 500);

  for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
  cluster.host("control-1").CutPower();
  for (const std::string& name : cluster.Nodes()) ASSERT_TRUE(Succeeded(cluster.Start(name)));
  ASSERT_TRUE(Succeeded(cluster.Start("control-1")));

  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

Shape WithDebt() {
  Shape shape{.shards = 2, .writes = 2, .merges = 1, .backups = 1};
  shape.settings.top_bytes = 64 * kMiB;
  shape.settings.hand_off_after = 1h;
  return shape;
}

// Nothing is handed over, so a few megabytes are only in the logs and the tops.
class RestartInDebt : public Script {
 protected:
  static constexpr size_t kKeys = 2000;

  RestartInDebt() : Script(WithDebt()) {}
  void SetUp() override {
    Script::SetUp();
    for (size_t i = 0; i < kKeys; ++i) Put(Key(i), Noise(i % 10 == 0 ? 8 * kKiB : 200));
    world.RunFor(5s);
  }

  static std::string Key(size_t i) { return "k" + std::to_string(i); }

  void ExpectAllKeys() {
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    Client backup(cluster, check::Source::kBackup);
    for (size_t i = 0; i < kKeys; ++i) {
      for (Client* reader : {&client, &backup}) ASSERT_TRUE(reader->Insist(Get(Key(i))).found.at(0).has_value());
    }
    EXPECT_TRUE(EveryAnswerRight(cluster));
  }
};

TEST_F(RestartInDebt, EachNodeGoesOnFromItsRunsThoughOneOwnerIsLate) {
  const std::string late = cluster.OwnerOf(Key(0));
  for (const std::string& name : cluster.Nodes()) cluster.host(name).Kill();
  for (const std::string& name : cluster.Nodes()) {
    if (name != late) Start(name);
  }
  world.RunFor(3s);
  Start(late);
  ExpectAllKeys();
  EXPECT_EQ(world.counter("top.inherited"), 4);
  EXPECT_EQ(world.counter("top.rebuilt"), 0);
  // An owner and a backup would each replay all.
  EXPECT_LT(world.counter("log.records_replayed"), kKeys / 4);
}

TEST_F(RestartInDebt, ABackupThatIsLateKeepsItsVoteAndItsLog) {
  for (const std::string& name : cluster.Nodes()) cluster.host(name).Kill();
  for (const std::string& name : cluster.Nodes()) {
    if (name != "backup-1") Start(name);
  }
  world.RunFor(3s);
  const uint64_t activated = world.counter("control.activated");
  Start("backup-1");
  ExpectAllKeys();
  EXPECT_EQ(world.counter("control.activated") - activated, cluster.shape().shards);
  EXPECT_EQ(world.counter("log.backfilled"), 0);
}

TEST_F(RestartInDebt, RunsThatAPowerCutOrRotHasSpoiledAreMadeAgain) {
  for (const std::string& name : cluster.Nodes()) {
    sim::Host& host = cluster.host(name);
    name == "write-1" ? host.Kill() : host.CutPower();
    for (const std::string& path : host.drive().Files()) {
      if (name == "write-1" && path.starts_with("top/")) host.drive().Damage(path);
    }
  }
  for (const std::string& name : cluster.Nodes()) Start(name);
  ExpectAllKeys();
  EXPECT_GT(world.counter("top.rebuilt"), 0);
}

// A kill can catch a new file half written over an old one, which still has its name and size. No read shows that here.
TEST_F(RestartInDebt, RunsThatHoldAnotherFilesBytesAreNotHandedOver) {
  cluster.shape().settings.hand_off_after = 1s;
  for (const std::string& name : cluster.Nodes()) {
    cluster.host(name).Kill();
    sim::DiskImage image = cluster.host(name).drive().Save();
    std::string other;
    for (auto& [path, content] : image.files) {
      if (!path.starts_with("top/")) continue;
      const std::string bytes = std::exchange(other, content).substr(0, content.size() / 2);
      content.replace(0, bytes.size(), bytes);
    }
    cluster.host(name).drive().Restore(image);
  }
  for (const std::string& name : cluster.Nodes()) Start(name);
  world.RunFor(15s);
  EXPECT_EQ(world.counter("top.inherited"), 4);
  EXPECT_EQ(world.counter("top.rebuilt"), 2);
  for (const std::string& name : cluster.Nodes(Role::kWrite)) {
    for (const std::string& path : cluster.host(name).drive().Files()) EXPECT_FALSE(path.starts_with("top/")) << path;
  }
  ExpectAllKeys();
}

TEST_F(RestartInDebt, RunsDoNotBringBackWhatASalvageGaveUp) {
  for (const std::string& name : cluster.Nodes()) cluster.host(name).Kill();
  for (const std::string& name : cluster.Nodes()) {
    sim::DiskImage image = cluster.host(name).drive().Save();
    std::erase_if(image.files, [](const auto& file) { return file.first.starts_with("log/"); });
    cluster.host(name).drive().Restore(image);
    Start(name);
  }
  world.RunFor(10s);
  ASSERT_TRUE(Succeeded(cluster.Salvage({.accept_loss = true})));
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(world.counter("top.inherited"), 0);
  EXPECT_EQ(Read(Key(0)), Values{std::nullopt});
  EXPECT_EQ(Client(cluster, check::Source::kBackup).Insist(Get(Key(0))).found, Values{std::nullopt});
}

}  // namespace
}  // namespace tercet::whole::restart_test
