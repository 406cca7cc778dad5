// Nodes that are alive, and slow or unable to work.

#include "cluster/role_name.h"
#include "whole/harness/script.h"

namespace tercet::whole::sick_test {
namespace {

using testing::HasSubstr;

Shape WardShape() { return {.shards = 8, .writes = 4, .merges = 2, .backups = 3}; }

nlohmann::json StatusIn(Cluster& cluster, const std::string& name) {
  const nlohmann::json status = cluster.Status().value();
  for (const auto& node : status.at("nodes")) {
    if (node.at("name") == name) return node;
  }
  return {};
}

// Shards in which clients wait for the node: it owns, votes or, if `merging` counts, merges.
size_t DutiesIn(Cluster& cluster, const std::string& name, bool merging = true) {
  const auto named = [&](const Process& process) { return cluster.NameOf(process) == name; };
  size_t duties = 0;
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
    const std::string tag = cluster.TagIn(shard);
    duties +=
        std::ranges::any_of(cluster.PlacementOf(tag).members, named) || (merging && cluster.MergerOf(tag) == name);
  }
  return duties;
}

class Ward : public Script {
 protected:
  explicit Ward(const Shape& shape = WardShape()) : Script(shape) {}

  nlohmann::json StatusOf(const std::string& name) { return StatusIn(cluster, name); }
  size_t Duties(const std::string& name, bool merging = true) { return DutiesIn(cluster, name, merging); }

  // The longest that a write and a read of an old key take, in any shard.
  Duration SlowestRequest() {
    Duration slowest{};
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
      const std::string tag = cluster.TagIn(shard);
      const Instant began = world.Now();
      EXPECT_EQ(client.Run(Set(tag + "timed", Noise(16)), cluster.OwnerOf(tag)).error, "");
      EXPECT_EQ(client.Run(Get(tag + "old"), cluster.OwnerOf(tag)).error, "");
      slowest = std::max(slowest, world.Now() - began);
    }
    return slowest;
  }

  void Stutter(sim::Host& host, Duration run, Duration stop) {
    host.Pause(true);
    world.After(stop, [&host] { host.Pause(false); });
    world.After(stop + run, stutters.Bind([this, &host, run, stop] { Stutter(host, run, stop); }));
  }

  Lifetime stutters;
};

using Case = std::tuple<std::string, std::string>;

std::string NameOfCase(const testing::TestParamInfo<Case>& info) {
  std::string name = std::get<0>(info.param) + "_" + std::get<1>(info.param);
  std::ranges::replace(name, '-', '_');
  return name;
}

class DeadDisk : public Ward, public testing::WithParamInterface<Case> {};

TEST_P(DeadDisk, CostsTheNodeItsDutiesWithinFiveSeconds) {
  const auto& [name, health_fault] = GetParam();
  Workload workload(cluster);
  world.RunFor(2s);
  ASSERT_GT(Duties(name), 0);
  sim::DiskFaults& faults = cluster.host(name).drive().faults();
  (health_fault == "hung-disk" ? faults.hung : faults.read_only) = true;
  world.RunFor(5s);
  EXPECT_EQ(Duties(name), 0);

  // A node whose log can't be written stops.
  if (cluster.host(name).running()) {
    EXPECT_EQ(StatusOf(name).at("ailment"), health_fault);
    EXPECT_EQ(cluster.Status().value().at("degraded"), true);
    EXPECT_THAT(client.Call("write-2", {"CLUSTER", "INFO"}).text, HasSubstr("cluster_ailing_nodes:1"));
  }
  for (ShardId i = 0; i < 1200; ++i) Put(cluster.TagIn(i % 8) + "bulk", Noise(2 * kKiB));
  HandOver();
  EXPECT_LT(cluster.Status().value().at("debt_bytes"), kMiB);

  faults = {};
  if (!cluster.host(name).running()) Start(name);
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
  world.RunFor(4s);
  EXPECT_THAT(client.Call("write-2", {"CLUSTER", "INFO"}).text, HasSubstr("cluster_ailing_nodes:0"));
  world.RunFor(36s);
  EXPECT_EQ(StatusOf(name).at("ailment"), "");
  EXPECT_GT(StatusOf(name).at("shards"), 0);
}

INSTANTIATE_TEST_SUITE_P(, DeadDisk,
                         testing::Combine(testing::Values("write-1", "merge-1", "backup-1"),
                                          testing::Values("hung-disk", "failing-disk")),
                         NameOfCase);

class SlowNode : public Ward, public testing::WithParamInterface<Case> {};

TEST_P(SlowNode, IsNamedAndDelaysNoClientAfterTenSeconds) {
  const auto& [name, health_fault] = GetParam();
  for (ShardId shard = 0; shard < 8; ++shard) Put(cluster.TagIn(shard) + "old", Noise(kKiB));
  Workload workload(cluster);
  HandOver();
  sim::Host& host = cluster.host(name);
  if (health_fault == "slow-cpu") Stutter(host, 20ms, 250ms);
  if (health_fault == "slow-link") world.SlowHost(host, {40ms});
  if (health_fault == "slow-disk") host.drive().faults().delay = 150ms;
  world.RunFor(10s);

  // Commits and reads go around a holder, and around an owner's disk.
  const bool owner_waits_for_hedge = name == "write-1" && health_fault == "slow-disk";
  if (name == "write-1" && !owner_waits_for_hedge) {
    EXPECT_EQ(Duties(name), 0);
  }
  const nlohmann::json troubles = cluster.Status().value().at("troubles");
  ASSERT_EQ(troubles.size(), 1) << troubles;
  EXPECT_EQ(troubles[0].at("subject"), name);
  EXPECT_EQ(troubles[0].at("cause"), health_fault);
  workload.Drain();
  EXPECT_LT(SlowestRequest(), owner_waits_for_hedge ? 40ms : 20ms);

  stutters.Reset();
  world.HealAll();
  host.drive().faults() = {};
  world.RunFor(30s);
  EXPECT_EQ(StatusOf(name).at("capacity"), 1);
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

INSTANTIATE_TEST_SUITE_P(, SlowNode,
                         testing::Combine(testing::Values("write-1", "merge-1", "backup-1"),
                                          testing::Values("slow-cpu", "slow-link", "slow-disk")),
                         NameOfCase);

class LoneNode : public Ward {
 protected:
  LoneNode() : Ward({.shards = 1, .writes = 3, .merges = 1, .backups = 1}) {}

  std::string TroublesAfter(Duration time) {
    world.RunFor(time);
    const nlohmann::json troubles = cluster.Status().value().at("troubles");
    std::string text;
    for (const auto& each : troubles) text += each.value("subject", "") + " " + each.value("cause", "") + ";";
    return text;
  }
};

TEST_F(LoneNode, IsNamedWhileItIsFarSlowerThanOtherRolesAndKeepsItsDuties) {
  Stutter(cluster.host("merge-1"), 20ms, 250ms);
  EXPECT_EQ(TroublesAfter(10s), "");
  EXPECT_EQ(TroublesAfter(20s), "merge-1 slow-cpu;");
  EXPECT_EQ(cluster.Status().value().at("degraded"), true);
  stutters.Reset();
  EXPECT_EQ(TroublesAfter(5s), "");
  cluster.host("backup-1").drive().faults().delay = 400ms;
  EXPECT_EQ(TroublesAfter(30s), "backup-1 slow-disk;");
  EXPECT_EQ(cluster.Status().value().at("degraded"), true);
  EXPECT_EQ(world.counter("control.share_cut"), 0);
}

TEST_F(LoneNode, IsNotNamedForADelayThatAllHaveNorForABackupsDistance) {
  for (const std::string& name : cluster.Nodes()) cluster.host(name).drive().faults().delay = 300ms;
  world.SlowHost(cluster.host("backup-1"), {40ms});
  EXPECT_EQ(TroublesAfter(30s), "");
}

// The simulator has no packets, so stalled copies stand in for a link that drops the large ones.
class UnfedBackup : public Ward {
 protected:
  void RestartEmptyAndUnfed(const std::vector<std::string>& names) {
    for (ShardId shard = 0; shard < 8; ++shard) {
      for (int i = 0; i < 40; ++i) Put(cluster.TagIn(shard) + std::to_string(i), Noise(500));
    }
    HandOver();
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    for (const std::string& name : names) {
      cluster.host(name).CutPower();
      sim::Drive& drive = cluster.host(name).drive();
      for (const std::string& path : drive.Files()) {
        if (path.starts_with("deep/")) std::ignore = drive.Remove(path);
      }
      Start(name);
      cluster.host(name).StallPool(Pool::kCopy, true);
    }
  }
};

TEST_F(UnfedBackup, LosesItsFilesToTheOthersUntilItIsMended) {
  RestartEmptyAndUnfed({"backup-1"});
  world.RunFor(30s);
  EXPECT_EQ(StatusOf("backup-1").at("ailment"), "slow-link");
  EXPECT_EQ(cluster.Status().value().at("shards").at("fully_copied"), 8);
  cluster.host("backup-1").StallPool(Pool::kCopy, false);
  world.RunFor(2min);
  EXPECT_EQ(StatusOf("backup-1").at("file_capacity"), 1);
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
}

TEST_F(UnfedBackup, IsNotBlamedIfAnotherGetsNothingEither) {
  RestartEmptyAndUnfed({"backup-1", "backup-2"});
  world.RunFor(30s);
  for (const char* name : {"backup-1", "backup-2"}) EXPECT_EQ(StatusOf(name).at("file_capacity"), 1);
}

TEST_F(Ward, ANodeTellsOfTheBytesOfRequestsAndRepliesThatChangeNothing) {
  Put("k", Noise(100 * kKiB));
  const std::string owner = cluster.OwnerOf("k");
  const auto bytes = [&] { return cluster.node(owner)->Report().load.client_bytes; };
  const uint64_t before = bytes();
  client.Call(owner, {"GET", "k"});
  client.Call(owner, {"EXISTS", "{k}" + std::string(kKiB, 'x')});
  EXPECT_EQ((bytes() - before) / kKiB, 101U);
}

TEST_F(Ward, AHolderTellsOfTheBytesThatItReadsForOwners) {
  Put("k", Noise(100 * kKiB));
  HandOver();
  const auto bytes = [&] {
    uint64_t sum = 0;
    for (const Role role : {Role::kMerge, Role::kBackup}) {
      for (const std::string& name : cluster.Nodes(role)) sum += cluster.node(name)->Report().load.client_bytes;
    }
    return sum;
  };
  const uint64_t before = bytes();
  client.Call(cluster.OwnerOf("k"), {"GET", "k"});
  EXPECT_EQ((bytes() - before) / kKiB, 100U);
}

TEST_F(Ward, ThreeNodesThatAreSlowAtOnceAreEachBlamedForTheirOwnFault) {
  Workload workload(cluster);
  Stutter(cluster.host("write-1"), 30ms, 150ms);
  world.SlowHost(cluster.host("write-2"), {40ms});
  world.SlowHost(cluster.host("backup-3"), {40ms});
  world.RunFor(12s);
  std::map<std::string, std::string> causes;
  const nlohmann::json status = cluster.Status().value();
  for (const auto& trouble : status.at("troubles")) causes[trouble.at("subject")] = trouble.at("cause");
  EXPECT_EQ(causes, (decltype(causes){{"write-1", "slow-cpu"}, {"write-2", "slow-link"}, {"backup-3", "slow-link"}}));
  for (const char* name : {"write-1", "write-2"}) EXPECT_EQ(Duties(name), 0) << name;
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

// The merge node with the shard pings the write nodes, and the other mostly does not.
class LopsidedWard : public Ward {
 protected:
  LopsidedWard() : Ward({.shards = 4, .writes = 3, .merges = 2, .backups = 2}) {}
};

TEST_F(LopsidedWard, NoLinkIsNamedWhenEveryWriteNodeIsBusy) {
  for (const std::string& name : cluster.Nodes(Role::kWrite)) Stutter(cluster.host(name), 3ms, 90ms);
  world.RunFor(30s);
  EXPECT_EQ(world.counter("control.ailment.slow-link"), 0);
}

// The seed decides whether the node's reports stop, come late, or are overtaken by a neighbour's suspicion.
class ThinLink : public testing::TestWithParam<uint64_t> {};

TEST_P(ThinLink, IsNamedAndGetsNoShardBackUntilItCouldCarryAShare) {
  Cluster cluster(GetParam(), WardShape());
  sim::World& world = cluster.world();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  Client client(cluster);
  Lifetime loading;
  ShardId writes = 0;
  std::function<void()> write = [&] {
    ++writes;
    std::string noise(4 * kKiB, '\0');
    std::ranges::generate(noise, [&] { return static_cast<char>(world.random().Next()); });
    client.Submit(Set(cluster.TagIn(writes % 8) + std::to_string(writes % 200), noise), [](const auto&) {});
    world.After(4ms, loading.Bind(write));
  };
  write();
  world.LimitUplink(cluster.host("write-1"), 200 * kKiB);
  const Instant began = world.Now();
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("control.ailment.slow-link") > 0; }, 6s))
      << (world.counter("control.node_down") > 0 ? "it was found down first, which is the open bug R71" : "");
  for (world.RunFor(4s); world.Now() - began < 22s; world.RunFor(1s)) {
    SCOPED_TRACE(Seconds(world.Now() - began));
    ASSERT_EQ(DutiesIn(cluster, "write-1"), 0);
    if (world.Now() - began >= 10s) {
      ASSERT_EQ(StatusIn(cluster, "write-1").at("ailment"), "slow-link");
    }
  }

  world.HealAll();
  world.RunFor(8s);
  EXPECT_GT(StatusIn(cluster, "write-1").at("capacity"), 0);
}

INSTANTIATE_TEST_SUITE_P(, ThinLink, testing::Range<uint64_t>(1, 9));

class RelievedNode : public Ward {
 protected:
  void SetUp() override {
    Ward::SetUp();
    world.SlowHost(cluster.host("write-1"), {40ms});
    for (const Instant end = world.Now() + 10s; world.Now() < end; world.RunFor(50ms)) {
      for (ShardId shard = 0; shard < 8; ++shard) Put(cluster.TagIn(shard), "v");
    }
    world.HealAll();
    world.RunFor(2s);  // Until then its reports still tell of the delay.
    ASSERT_EQ(Duties("write-1"), 0);
  }
  void ChangeLeader() {
    Start("control-1");
    ASSERT_TRUE(world.RunUntil([&] { return cluster.Status().has_value(); }, 10s));
    world.RunFor(4s);
  }
};

TEST_F(RelievedNode, GetsItsShareBackByStepsFromANewLeaderToo) {
  for (int change = 0; change < 2; ++change) {
    ChangeLeader();
    EXPECT_EQ(Duties("write-1"), 0);
    EXPECT_EQ(StatusOf("write-1").at("capacity"), 0);
  }
  world.RunFor(25s);
  EXPECT_EQ(StatusOf("write-1").at("capacity"), 1);
  ChangeLeader();
  EXPECT_EQ(StatusOf("write-1").at("capacity"), 1);
  EXPECT_EQ(StatusOf("write-1").at("ailment"), "");
}

TEST_F(RelievedNode, LosesItsRecordByARestartThatNoLeaderSees) {
  cluster.host("control-1").Kill();
  Start("write-1");
  ChangeLeader();
  EXPECT_EQ(StatusOf("write-1").at("capacity"), 1);
}

TEST_F(Ward, ANodeThatWasStoppedInOrderIsNotBlamedForItsLink) {
  world.RunFor(5s);
  for (const char* name : {"write-1", "backup-1", "merge-1"}) {
    cluster.Stop(name);
    world.RunFor(20s);
    EXPECT_EQ(StatusOf(name).at("state"), "down");
  }
  EXPECT_EQ(world.counter("control.ailment.slow-link"), 0);
}

TEST_F(Ward, ANodeThatHasLostOnlyTheControllerKeepsItsDuties) {
  Workload workload(cluster);
  const size_t duties = Duties("write-1");
  Cut("write-1", "control-1");
  world.RunFor(15s);
  EXPECT_GT(world.counter("control.witnesses_asked"), 0);
  EXPECT_EQ(world.counter("control.share_cut"), 0);
  EXPECT_EQ(Duties("write-1"), duties);
  world.HealAll();
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

TEST_F(Ward, WhenAllAreSlowOrOneFreezesOnceNobodyLosesAShare) {
  Workload workload(cluster);
  for (const std::string& name : cluster.Nodes()) {
    world.SlowHost(cluster.host(name), {10ms});
    cluster.host(name).drive().faults().delay = 40ms;
  }
  world.RunFor(10s);
  world.HealAll();
  for (const std::string& name : cluster.Nodes()) cluster.host(name).drive().faults() = {};
  world.RunFor(5s);
  cluster.host("write-1").Pause(true);
  world.RunFor(3s);
  cluster.host("write-1").Pause(false);
  world.RunFor(5s);
  EXPECT_EQ(world.counter("control.share_cut"), 0);
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

TEST_F(Ward, NoEventLoopSyncsOnceItsNodeHasStarted) {
  std::vector<std::string> names = cluster.Nodes();
  for (const Role role : {Role::kWrite, Role::kMerge, Role::kBackup}) names.push_back(cluster.Add(role));
  for (const std::string& name : names) cluster.host(name).drive().loop_syncs() = 0;
  Workload workload(cluster);
  world.RunFor(5s);
  workload.Drain();
  world.RunFor(65s);
  for (const std::string& name : names) EXPECT_EQ(cluster.host(name).drive().loop_syncs(), 0) << name;
}

TEST_F(Ward, ClientsAreToldOfTheControlPlane) {
  const auto told = [&] {
    world.RunFor(6s);
    return client.Call("write-1", {"CLUSTER", "INFO"}).text;
  };
  EXPECT_THAT(told(), HasSubstr("cluster_control:ok"));
  cluster.etcd().SetDeadMember("etcd-3:2379");
  EXPECT_THAT(told(), HasSubstr("cluster_control:degraded"));
  cluster.etcd().SetFull(true);
  EXPECT_THAT(told(), testing::AllOf(HasSubstr("cluster_control:down"), HasSubstr("cluster_state:ok")));
  cluster.etcd().SetFull(false);
  cluster.etcd().SetDeadMember("");
  EXPECT_THAT(told(), HasSubstr("cluster_control:ok"));
  cluster.host("control-1").Kill();
  EXPECT_THAT(told(), HasSubstr("cluster_control:down"));
}

class LoneMerger : public Ward {
 protected:
  LoneMerger() : Ward({.shards = 4, .writes = 2, .merges = 1, .backups = 2}) {}
};

TEST_F(LoneMerger, WithAReadOnlyDiskIsTheBottleneckUntilAnotherIsAdded) {
  Workload workload(cluster);
  cluster.host("merge-1").drive().faults().read_only = true;
  world.RunFor(5s);
  const nlohmann::json status = cluster.Status().value();
  EXPECT_EQ(status.at("healthy"), false);
  EXPECT_EQ(status.at("add_role"), "merge");
  EXPECT_THAT(status.at("bottleneck").get<std::string>(), HasSubstr("merge-1: its disk gives errors"));
  EXPECT_THAT(client.Call("write-1", {"CLUSTER", "INFO"}).text, HasSubstr("cluster_slots_pfail:16384"));

  cluster.Add(Role::kMerge);
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
  EXPECT_EQ(Duties("merge-1"), 0);
}

class FullCluster : public Ward, public testing::WithParamInterface<Role> {
 protected:
  FullCluster() : Ward({.shards = 4, .writes = 2, .merges = GetParam() == Role::kMerge ? 2U : 1U, .backups = 2}) {}
};

TEST_P(FullCluster, RefusesGrowthAndDeletesItsWayOut) {
  for (const std::string& name : cluster.Nodes(GetParam()))
    cluster.host(name).drive().faults().capacity_bytes = 24 * kMiB;
  const auto key = [&](ShardId i) { return cluster.TagIn(i % 4) + std::to_string(i); };
  ShardId written = 0;
  probe::Reply reply;
  const auto write_until_refused = [&] {
    for (; written < 20'000; ++written, world.RunFor(10ms)) {
      reply = client.Call(cluster.OwnerOf(key(written)), {"SET", key(written), Noise(8 * kKiB)});
      if (reply.text != "OK") break;
    }
    EXPECT_THAT(reply.text, HasSubstr("full; delete keys"));
  };
  write_until_refused();
  // A disk is full with an eighth free, and a fifth of the rest.
  for (const std::string& name : cluster.Nodes(GetParam()))
    EXPECT_GT(cluster.host(name).drive().used_bytes(), 24 * kMiB * 2 / 3) << name;
  // A full backup gives up its log and tops, and that room is used once more. A merge node has none to give.
  const ShardId at_first_refusal = written;
  for (ShardId before = 0; std::exchange(before, written) != written;) {
    world.RunFor(8s);
    write_until_refused();
  }
  EXPECT_LE(written, at_first_refusal + at_first_refusal / (GetParam() == Role::kBackup ? 4 : 16));
  world.RunFor(5s);
  EXPECT_EQ(cluster.Status().value().at("add_role"), RoleName(GetParam()));

  for (ShardId i = 0; i < written / 2; ++i) ASSERT_EQ(client.Insist(Del({key(i)})).error, "");
  world.RunFor(15s);
  for (ShardId i = 0; i < written / 4; ++i, world.RunFor(10ms)) Put(key(i), Noise(8 * kKiB));
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Read(key(written / 2 - 1)), Values{std::nullopt});
  EXPECT_TRUE(Read(key(written - 1)).at(0).has_value());
}

INSTANTIATE_TEST_SUITE_P(, FullCluster, testing::Values(Role::kMerge, Role::kBackup),
                         [](const auto& each) { return std::string(RoleName(each.param)); });

}  // namespace
}  // namespace tercet::whole::sick_test
