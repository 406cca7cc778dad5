// Open bugs that need the simulator's exact timing. test_simulated.py runs each. As there, only Promised may break.

#include "known/promised.h"
#include "whole/harness/salvage_script.h"

namespace tercet::whole::simulated_test {
namespace {

Shape OneShard(uint32_t merges, uint32_t backups, uint32_t zones) {
  Shape shape{.shards = 1, .writes = 2, .merges = merges, .backups = backups, .zones = zones};
  shape.settings.hand_off_after = 1h;
  shape.settings.scrub_every = 20s;
  return shape;
}

class Known : public SalvageScript {
 protected:
  explicit Known(const Shape& shape = OneShard(1, 1, 0)) : SalvageScript(shape) {}

  void SetUp() override {
    SalvageScript::SetUp();
    Put("k", "old");
    world.RunFor(1s);
    members = Names(cluster.PlacementOf("k").members);
  }
  void PromisedToServe() {
    world.RunFor(30s);
    Promised(Read("k") == Values{"old"}, "the shard waits for " + Stuck());
  }

  std::vector<std::string> members;
};

TEST_F(Known, ASecondMemberDiesBeforeTheFirstIsReplaced) {
  for (const Role role : {Role::kWrite, Role::kBackup}) cluster.Add(role);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  members = Names(cluster.PlacementOf("k").members);
  cluster.Retire(members[2]);
  world.RunFor(100ms);
  cluster.Retire(members[0]);
  PromisedToServe();
}

class KnownWithTwoMembers : public Known {
 protected:
  KnownWithTwoMembers() : Known({.shards = 1, .writes = 1, .merges = 1, .backups = 1}) {}
};

// With its merge node down, an epoch of two members has no witness.
TEST_F(KnownWithTwoMembers, ALogWithNoWitnessLosesADiskInABlackout) {
  ASSERT_EQ(members.size(), 2U);
  cluster.host("merge-1").Kill();
  if (!Triggered()) Start("merge-1");
  world.RunFor(5s);
  Start(members[1]);
  world.RunFor(5s);
  for (const std::string& name : {members[0], std::string("control-1")}) cluster.host(name).CutPower();
  Wipe(members[1]);
  for (const std::string& name : cluster.Nodes()) Start(name);
  Start("control-1");
  world.RunFor(30s);
  std::ignore = cluster.Salvage();
  PromisedToServe();
}

class KnownInTwoZones : public Known {
 protected:
  KnownInTwoZones() : Known(OneShard(2, 0, 2)) {}
};

TEST_F(KnownInTwoZones, TheZoneOfAMemberAndTheWitnessIsDestroyed) {
  ASSERT_EQ(members.size(), 2U);
  for (const std::string& name : cluster.InZone(cluster.ZoneOf(cluster.MergerOf("k")))) {
    if (!Contains(cluster.controllers(), name)) cluster.Retire(name);
  }
  for (const Role role : {Role::kWrite, Role::kWrite, Role::kMerge, Role::kMerge}) cluster.Add(role);
  world.RunFor(30s);
  ASSERT_TRUE(Succeeded(cluster.Salvage()));
  PromisedToServe();
}

TEST_F(Known, AnOwnerDiesWhileNoControllerRuns) {
  cluster.host("control-1").Kill();
  cluster.Retire(members[0]);
  world.RunFor(30s);
  Promised(client.Run(Get("k"), members[1]).found == Values{"old"}, "nobody has taken the shard over");
}

TEST_F(Known, ClientsAloneCannotReachAnOwner) {
  world.Partition(client.host(), cluster.host(members[0]));
  world.RunFor(30s);
  Promised(Read("k") == Values{"old"}, "clients are still sent to " + cluster.OwnerOf("k"));
}

class KnownInAWard : public Known {
 protected:
  KnownInAWard() : Known({.shards = 8, .writes = 4, .merges = 2, .backups = 3}) {}
};

TEST_F(KnownInAWard, ALinkFloodsSoFastThatItPassesForAnOutage) {
  world.LimitUplink(cluster.host("write-1"), 50 * kKiB);
  const Instant began = world.Now();
  for (ShardId i = 0; world.counter("control.ailment.slow-link") == 0 && world.Now() - began < 6s; ++i) {
    client.Submit(Set(cluster.TagIn(i % 8) + std::to_string(i % 200), Noise(4 * kKiB)), [](const auto&) {});
    world.RunFor(4ms);
  }
  Promised(world.Now() - began < 6s, "the link is not named within 6 s");
}

TEST_F(KnownInAWard, ABackupsLinkHoldsButIsTooThinForItsFiles) {
  for (const std::string& merger : cluster.Nodes(Role::kMerge)) {
    world.SlowLink(cluster.host("backup-1"), cluster.host(merger), {.bytes_per_second = 8 * kKiB});
  }
  for (ShardId i = 0; i < 1200; ++i, world.RunFor(50ms)) Put(cluster.TagIn(i % 8) + std::to_string(i), Noise(4 * kKiB));
  const nlohmann::json status = cluster.Status().value();
  Promised(status.at("shards").at("fully_copied") == 8,
           "it keeps shards that it can't copy: " + status.at("copies").dump());
}

// Everything that knew better is away or blank.
class KnownWithNoMemory : public Known {
 protected:
  std::vector<std::string> AddNodes() {
    return {cluster.Add(Role::kWrite), cluster.Add(Role::kWrite), cluster.Add(Role::kMerge),
            cluster.Add(Role::kBackup)};
  }
  // Another controller, which the nodes are not told of.
  void StartASecondControllerOn(sim::FakeEtcd::Image image) {
    std::erase_if(image.keys, [](const auto& item) { return item.first.starts_with(control::kElectionPrefix); });
    second_etcd.RollBack(image);
    second_host.drive().Restore(cluster.host("control-1").drive().Save());
    Runtime& runtime = second_host.Boot();
    second_host.Own(
        Controller::Start(runtime, second_etcd.Connect(runtime), {.listen = second, .secret = kSecret}).value());
  }
  void TearDown() override { second_host.CutPower(); }

  const std::vector<std::string> first_nodes = cluster.Nodes();
  const Address second{"second-control", 6380};
  sim::FakeEtcd second_etcd{world, "second-etcd"};
  sim::Host& second_host = world.AddHost(second.host);
};

TEST_F(KnownWithNoMemory, ASecondControlPlaneSalvagesBesideALivingFirstThatItCannotReach) {
  for (const std::string& name : first_nodes) world.Partition(second_host, cluster.host(name));
  StartASecondControllerOn({});
  cluster.edit_flags = [this](NodeOptions& options) { options.controllers = {second}; };
  AddNodes();
  world.RunFor(30s);
  AdminClient admin(world.AddHost("second-operator").Boot(), {second}, kSecret);
  const auto salvaged =
      cluster.Await<AdminClient::Salvaged>([&admin](auto done) { admin.Salvage({.accept_loss = true}, done); }, 20min);
  ASSERT_TRUE(Succeeded(salvaged));
  Promised(!client.Run(Set("k", "doomed"), members[0]).error.empty(),
           "the owner that was given up acknowledges a write");
}

TEST_F(KnownWithNoMemory, NodesThatNobodyReachesAreSaidToBeSwitchedOff) {
  std::vector<std::string> others = AddNodes();
  others.emplace_back("control-1");
  for (const std::string& name : first_nodes) {
    for (const std::string& other : others) Cut(name, other);
  }
  SalvageOnceStuck({.accept_loss = true, .switched_off = true});
  Promised(!client.Run(Set("k", "doomed"), members[0]).error.empty(),
           "the owner that was given up acknowledges a write");
}

}  // namespace
}  // namespace tercet::whole::simulated_test
