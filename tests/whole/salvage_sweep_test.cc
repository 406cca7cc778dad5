// Random losses beyond what the copies cover. The checker of the ordinary seeds allows no loss, so these have their own
// rules: what is written after a salvage stays, and all copies agree, whoever returns and whatever etcd has forgotten.

#include "whole/harness/expect.h"

namespace tercet::whole::salvage_sweep_test {
namespace {

constexpr uint32_t kShards = 2;
constexpr int kKeysPerShard = 6;

class Disaster : public testing::TestWithParam<uint64_t> {
 protected:
  // Small values and large ones, some of which reach the deep levels.
  void WriteSome() {
    for (uint64_t count = random.Between(5, 40); count > 0; --count) {
      const std::string key = cluster.TagIn(random.Below(kShards)) + std::to_string(random.Below(kKeysPerShard));
      const std::string value = std::to_string(cluster.NextNumber()) + std::string(random.OneIn(3) ? 600 : 1, '.');
      ASSERT_EQ(client.Insist(Set(key, value), 60s).error, "");
      written[key] = value;
      if (random.OneIn(6)) world.RunFor(random.Between(1, 2000) * 1ms);
    }
  }

  // Takes most of the nodes away, and replaces them. Returns those that may come back.
  std::vector<std::string> Strike() {
    std::vector<std::string> away;
    const auto cut_off = random.OneOf<Role>({Role::kWrite, Role::kMerge, Role::kBackup});
    const bool lose_etcd = random.OneIn(3);
    if (lose_etcd) cluster.host("control-1").Kill();
    for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) {
      for (const std::string& name : cluster.Nodes(role)) {
        if (random.OneIn(4)) continue;
        // Nothing can stop an old epoch whose owner and another member both still run.
        const bool runs_on = role == cut_off && (role != Role::kWrite || away.empty());
        runs_on ? world.Isolate(cluster.host(name)) : cluster.host(name).CutPower();
        away.push_back(name);
      }
    }
    for (const Role role : {Role::kWrite, Role::kWrite, Role::kMerge, Role::kBackup}) cluster.Add(role);
    if (lose_etcd) {
      cluster.etcd().Wipe();
      EXPECT_TRUE(Succeeded(cluster.Start("control-1")));
    }
    return away;
  }

  void RestartOneThatRuns() {
    const std::vector<std::string> nodes = cluster.Nodes();
    const std::string name = random.OneIn(3) ? "control-1" : nodes[random.Below(nodes.size())];
    EXPECT_TRUE(!cluster.host(name).running() || cluster.Start(name));
  }

  void SalvageUntilNothingIsStuck() {
    world.RunFor(35s);
    for (int tries = 0; tries < 10; ++tries) {
      world.SetChaos(tries == 0 && random.OneIn(2));
      const std::string report = cluster.Salvage({.accept_loss = true}).value_or("");
      if (tries > 1 && report.starts_with("No shard is stuck")) return;
      world.RunFor(random.Between(1, 2500) * 1ms);
      if (!report.starts_with("No shard is stuck")) in_salvage = cluster.etcd().Snapshot();
      if (tries < 2 && random.OneIn(3)) RestartOneThatRuns();
      world.RunFor(15s);
    }
    FAIL() << "ten salvages have not freed the shards";
  }

  void ExpectEveryCopyToHaveWhatWasWritten() {
    for (const auto& [key, value] : written) EXPECT_EQ(client.Insist(Get(key), 60s).found, Values{value}) << key;
    for (ShardId shard = 0; shard < kShards; ++shard) {
      const std::string tag = cluster.TagIn(shard);
      const Values owners = client.Insist(Prefix(tag), 60s).found;
      for (const Process& backup : cluster.PlacementOf(tag).backups) {
        const auto read = Client(cluster, check::Source::kBackup).Run(Prefix(tag), cluster.NameOf(backup));
        EXPECT_TRUE(!read.error.empty() || read.found == owners) << cluster.NameOf(backup);
      }
    }
  }

  using Values = std::vector<check::Value>;
  Cluster cluster{GetParam(), {.shards = kShards, .merges = 1}};
  sim::World& world = cluster.world();
  sim::Random& random = world.random();
  Client client{cluster};
  std::optional<sim::FakeEtcd::Image> in_salvage;
  std::map<std::string, std::string> written;  // Since the last salvage.
};
INSTANTIATE_TEST_SUITE_P(Seeds, Disaster, testing::Range<uint64_t>(1, 25));

TEST_P(Disaster, WhatIsWrittenAfterASalvageStaysAndAllCopiesAgree) {
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  for (int round = 0; round < 2 && !HasFailure(); ++round) {
    WriteSome();
    const std::vector<std::string> away = Strike();
    ASSERT_NO_FATAL_FAILURE(SalvageUntilNothingIsStuck());
    written.clear();
    WriteSome();
    if (in_salvage && random.OneIn(2)) {
      cluster.host("control-1").Kill();
      cluster.etcd().RollBack(*std::exchange(in_salvage, std::nullopt));
      ASSERT_TRUE(Succeeded(cluster.Start("control-1")));
    }
    world.HealAll();
    for (const std::string& name : away) {
      ASSERT_TRUE(cluster.host(name).running() || cluster.Start(name));
    }
    for (const Duration wait : {20ms, 200ms, 2000ms}) {
      world.RunFor(wait);
      ExpectEveryCopyToHaveWhatWasWritten();
    }
    WriteSome();
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy(2min)));
    ExpectEveryCopyToHaveWhatWasWritten();
  }
}

}  // namespace
}  // namespace tercet::whole::salvage_sweep_test
