// Thousands of nodes.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "control/light_node.h"
#include "control/placement/cluster_model.h"
#include "control/rig.h"

namespace tercet::test::scale_test {
namespace {

constexpr unsigned kMachines = 1000;
constexpr uint32_t kShards = 4096;

class Scale : public testing::Test {
 protected:
  struct Seat {
    sim::Host* host;
    LightNode* node;
    NodeId id;
    unsigned machine;
  };

  Scale() { rig.OrderCreation(); }

  void AddNode(Role role, unsigned machine) {
    NodeInfo info{
        .name = fmt::format("node-{}", seats.size()), .machine = fmt::format("machine-{}", machine), .role = role};
    info.address = {info.name, 7000};
    sim::Host& host = rig.world.AddHost(info.name);
    Runtime& runtime = host.Boot();
    info.process = {NodeIdOf(info.name), Incarnation{runtime.Random()}, MachineIdOf(info.machine)};
    const auto node = std::make_shared<LightNode>(LightNode::Surroundings{rig.world, rig.stage, steps, rig.addresses()},
                                                  runtime, info);
    host.Own(node);
    seats.push_back({&host, node.get(), info.process.node, machine});
  }

  // Three nodes of one role on each.
  void StartMachines(unsigned first, unsigned end, Duration gap) {
    for (unsigned machine = first; machine < end; ++machine) {
      const Role role = machine % 6 == 0 ? Role::kMerge : machine % 12 < 6 ? Role::kWrite : Role::kBackup;
      for (int i = 0; i < 3; ++i) AddNode(role, machine);
      rig.world.RunFor(gap);
    }
  }

  bool Informed() const {
    return std::ranges::all_of(seats,
                               [](const Seat& seat) { return !seat.host->running() || seat.node->has_latest_map(); });
  }

  uint64_t Count(const std::string& name) const { return rig.world.counter("control." + name); }

  void KillMachines(unsigned first, unsigned end) {
    for (const Seat& seat : seats) {
      if (seat.machine < first || seat.machine >= end) continue;
      seat.host->Kill();
      rig.stage.dead.insert(seat.id);
    }
    for (const Seat& seat : seats) {
      if (seat.host->running()) seat.node->LookAround();
    }
  }

  size_t WithDeadMembers(int count) const {
    const auto dead = [this](const Process& member) { return rig.stage.dead.contains(member.node); };
    return rig.Count(
        [&](const Placement& placement) { return std::ranges::count_if(placement.members, dead) == count; });
  }

  // A shard that has lost two members waits for one of them.
  bool FailedOver() const { return WithDeadMembers(1) == 0; }

  bool Healthy(int seconds) {
    for (; seconds > 0 && rig.Status()["healthy"] != true; --seconds) rig.world.RunFor(1s);
    return seconds > 0;
  }

  // The figure goes to the test's XML or JSON report.
  void Time(const std::string& name, const std::function<bool()>& done, Duration limit) {
    const Instant start = rig.world.Now();
    EXPECT_TRUE(rig.Await(done, limit)) << name;
    RecordProperty(name + "_ms", static_cast<int>((rig.world.Now() - start) / 1ms));
  }

  Steps steps;
  std::vector<Seat> seats;
  Rig rig{{.write = 0, .merge = 0, .backup = 0, .controllers = 2, .shards = kShards}};
};

TEST_F(Scale, FourThousandNodesStartFailOverAndChangeLeader) {
  for (unsigned i = 0; i < 4 * kMachines; ++i) AddNode(static_cast<Role>(std::min(i % 4, 2U)), i / 4);
  Time(
      "start", [this] { return rig.stage.served.size() == kShards; }, 15s);
  ASSERT_TRUE(Healthy(10));
  EXPECT_EQ(rig.proposals(), kShards);
  for (const Seat& seat : seats) ASSERT_LE(seat.node->neighbours(), 25);
  const uint64_t commits = rig.etcd.commits();
  rig.world.RunFor(3s);
  EXPECT_EQ(rig.etcd.commits(), commits);

  KillMachines(0, 1);
  Time(
      "one_machine", [this] { return FailedOver(); }, 50ms);
  ASSERT_TRUE(rig.Remove("node-2") && rig.Remove("node-3"));
  ASSERT_TRUE(Healthy(10));

  // A node that the last step has not reached when its leader dies does need a whole map.
  ASSERT_TRUE(rig.Await([this] { return Informed(); }, 250ms));
  const uint64_t whole_maps = rig.world.counter("control.whole_map_sent");
  const unsigned first_leader = rig.Leader().value();
  rig.controller(first_leader).Kill();
  KillMachines(1, 2);
  Time(
      "new_leader", [this] { return FailedOver(); }, 5s);
  EXPECT_EQ(rig.world.counter("control.whole_map_sent"), whole_maps);

  // This leader dies while its last step is on its way, so the next finds the nodes at different versions.
  rig.StartController(first_leader);
  ASSERT_TRUE(Healthy(30));
  Time(
      "informed", [this] { return Informed(); }, 5s);
  KillMachines(52, 53);
  ASSERT_TRUE(rig.Await([this] { return FailedOver(); }, 50ms));
  ASSERT_FALSE(Informed());
  rig.controller(rig.Leader().value()).Kill();
  KillMachines(53, 54);
  Time(
      "new_leader_in_mid_step", [this] { return FailedOver(); }, 5s);
  Time(
      "all_informed", [this] { return Informed(); }, 10s);

  KillMachines(2, 52);
  Time(
      "fifty_machines", [this] { return FailedOver(); }, 250ms);
  rig.world.RunFor(1s);
  auto shards = rig.Status()["shards"];
  EXPECT_EQ(shards["stuck"], WithDeadMembers(2) + WithDeadMembers(3));
  EXPECT_EQ(shards["serving"], WithDeadMembers(0));
}

TEST_F(Scale, ANewLeaderFinishesTheFirstLayout) {
  StartMachines(0, 240, 3ms);
  ASSERT_TRUE(rig.Await([this] { return Count("created") == 1; }, 5s));
  const uint64_t commits = rig.etcd.commits();
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.etcd.commits() >= commits + 10; }, 5s));
  rig.controller(rig.Leader().value()).Kill();
  ASSERT_TRUE(Healthy(30));
  EXPECT_GT(rig.proposals(), kShards + kShards / 2);
  EXPECT_LT(Count("moved_for_balance"), kShards / 10);
}

TEST_F(Scale, TheFirstLayoutTakesManyTurnsAndOutlivesAFaultBetweenThem) {
  // On machines of different sizes, the first draft gives some standbys two owners.
  for (unsigned machine = 1; machine < 450; machine += 12) AddNode(Role::kWrite, machine);
  StartMachines(0, 450, 3ms);
  ASSERT_TRUE(rig.Await([this] { return Count("layout_refined") > 0; }, 5s));
  EXPECT_EQ(rig.proposals(), 0);
  KillMachines(1, 2);
  ASSERT_TRUE(Healthy(40));
  EXPECT_EQ(WithDeadMembers(0), kShards);
}

TEST_F(Scale, AMapThatKeepsChangingIsSentInFewerUpdatesAndStillReachesEveryNode) {
  StartMachines(0, 240, 3ms);
  ASSERT_TRUE(Healthy(10));
  rig.world.RunFor(1s);
  const uint64_t before = Count("map_update_sent");
  for (unsigned machine = 0; machine < 20; ++machine) {
    KillMachines(machine, machine + 1);
    rig.world.RunFor(100ms);
  }
  // Four fast rounds, 4,000 a second, and the nodes that new epochs name, among them each dead owner's standbys.
  EXPECT_LT(Count("map_update_sent") - before, 15'500);
  EXPECT_TRUE(rig.Await([this] { return Informed(); }, 5s));
}

TEST_F(Scale, NothingMovesForBalanceWhileManyNodesAreSilent) {
  StartMachines(0, 240, 3ms);
  ASSERT_TRUE(Healthy(10));
  const sim::Host& leader = rig.controller(rig.Leader().value());
  for (const Seat& seat : seats) {
    if (seat.machine % 5 < 2) rig.world.Partition(*seat.host, leader);
  }
  rig.world.RunFor(1500ms);
  StartMachines(240, 246, 0ms);
  rig.world.RunFor(1s);
  EXPECT_EQ(Count("moved_for_balance"), 0);
  rig.world.HealAll();
  rig.world.RunFor(1s);
  ASSERT_TRUE(Healthy(20));
  for (const Seat& seat : seats) ASSERT_GT(seat.node->neighbours(), 0);
}

// Each controller's link carries 50 MB/s, its calls to etcd included.
class NarrowLink : public Scale {
 protected:
  NarrowLink() {
    for (unsigned i = 0; i < rig.addresses().size(); ++i) {
      rig.world.LimitUplink(rig.controller(i), 50'000'000);
      rig.etcd.ShareUplink(rig.controller(i));
    }
  }
};

TEST_F(NarrowLink, KeepsItsLeaderAndMovesNothingWhileTheMapSpreads) {
  StartMachines(0, 750, 3ms);
  const auto settled = [this] { return rig.stage.served.size() == kShards || Count("stepped_down") > 0; };
  Time("start", settled, 20s);
  ASSERT_EQ(Count("stepped_down"), 0);

  // Most nodes still lack the map, and owners pass them.
  rig.world.RunFor(4s);
  ASSERT_FALSE(Informed());
  EXPECT_EQ(rig.proposals(), kShards);
  KillMachines(1, 2);
  Time(
      "one_machine", [this] { return FailedOver(); }, 1s);
  EXPECT_EQ(Count("moved_for_balance"), 0);

  ASSERT_TRUE(Healthy(20));
  EXPECT_EQ(Count("stepped_down"), 0);
  EXPECT_EQ(Count("node_down"), 3);
  EXPECT_EQ(Count("proposal_replaced") + Count("shard_unreported"), 0);
  EXPECT_LE(Count("map_bytes_sent"), 600 * kKiB * seats.size());
}

TEST_F(NarrowLink, TakesInNodesThatArriveAfterTheClusterIsCreated) {
  StartMachines(0, 360, 3ms);
  ASSERT_TRUE(rig.Await([this] { return Count("created") == 1; }, 5s));
  StartMachines(360, 384, 100ms);
  ASSERT_TRUE(Healthy(40));
  EXPECT_EQ(Count("stepped_down") + Count("node_down"), 0);
  EXPECT_EQ(rig.proposals(), kShards + Count("moved_for_balance"));
  for (const Seat& seat : seats) ASSERT_GT(seat.node->neighbours(), 0);
}

}  // namespace
}  // namespace tercet::test::scale_test
