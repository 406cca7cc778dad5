#include <gtest/gtest.h>

#include <random>
#include <set>

#include "control/placement/balance.h"
#include "control/placement/layout.h"
#include "control/placement/repair.h"

namespace tercet::control {
namespace {

class Planning : public testing::Test {
 protected:
  NodeId Add(Role role, unsigned machine) {
    const NodeId id{Hash("node", nodes.size())};
    fleet->SetCondition({.process = {id, Incarnation{1}, MachineId{machine}}, .role = role, .presence = Presence::kUp});
    return nodes.emplace_back(id);
  }

  void Reset(size_t shards, size_t copies = 2) {
    fleet = std::make_unique<Fleet>(copies);
    fleet->SetShardCount(shards);
    nodes.clear();
  }

  // Each machine has a node of each of `roles`.
  void Build(unsigned machines, const std::vector<Role>& roles, size_t shards) {
    Reset(shards);
    for (unsigned machine = 0; machine < machines; ++machine) {
      for (const Role role : roles) Add(role, machine);
    }
    LayOut(*fleet);
  }

  template <class Edit>
  void Change(NodeId node, Edit edit) {
    Condition condition = fleet->Of(node);
    edit(condition);
    fleet->SetCondition(condition);
  }

  // Returns how many shards changed.
  size_t RepairAll() {
    size_t changed = 0;
    for (ShardId shard = 0; shard < fleet->shard_count(); ++shard) {
      const auto next = Repair(*fleet, shard);
      if (!next || next == fleet->placement(shard)) continue;
      fleet->Assign(shard, *next);
      ++changed;
    }
    return changed;
  }

  // Returns how many moves it took.
  size_t Settle(const std::vector<double>& weights = {}) {
    size_t moves = 0;
    for (int round = 0; round < 1000; ++round) {
      size_t made = RepairAll();
      std::vector<Readiness> readiness;
      for (ShardId shard = 0; shard < fleet->shard_count(); ++shard) {
        readiness.push_back(Repair(*fleet, shard) ? Readiness::kSettled : Readiness::kChanging);
      }
      if (made == 0) made = Balance(*fleet, readiness, weights, Brake()).size();
      if (made == 0) return moves;
      moves += made;
    }
    ADD_FAILURE() << "the moves never end";
    return moves;
  }

  size_t Spread(Role role, Duty duty) const {
    std::set<size_t> counts;
    for (const Worker* node : fleet->Alive(role)) counts.insert(node->shards(duty).size());
    return *counts.rbegin() - *counts.begin();
  }

  size_t MostPeers() const {
    std::map<NodeId, std::set<NodeId>> peers;
    for (ShardId shard = 0; shard < fleet->shard_count(); ++shard) {
      const Placement& placement = *fleet->placement(shard);
      for (const Process& hub : {placement.owner(), placement.mergers.front()}) {
        for (const Process& other : hub == placement.owner() ? Everyone(placement) : placement.backups) {
          if (other == hub) continue;
          peers[hub.node].insert(other.node);
          peers[other.node].insert(hub.node);
        }
      }
    }
    size_t most = 0;
    for (const auto& [node, others] : peers) most = std::max(most, others.size());
    return most;
  }

  static size_t Machines(const std::vector<Process>& processes) {
    std::set<MachineId> machines;
    for (const Process& process : processes) machines.insert(process.machine);
    return machines.size();
  }

  void ExpectLawful(const Placement& placement) const {
    EXPECT_GE(placement.members.size(), 2);
    EXPECT_LE(placement.members.size(), 3);
    EXPECT_EQ(Machines(placement.members), placement.members.size());
    EXPECT_EQ(Machines(placement.backups), placement.backups.size());
    EXPECT_EQ(Machines(placement.mergers), placement.mergers.size());
    EXPECT_EQ(fleet->Of(placement.owner().node).role, Role::kWrite);
    for (const Process& member : placement.members) EXPECT_TRUE(fleet->Runs(member));
  }

  std::unique_ptr<Fleet> fleet;
  std::vector<NodeId> nodes;
  const std::vector<Role> all_roles = {Role::kWrite, Role::kMerge, Role::kBackup};
};

TEST_F(Planning, LayoutIsEvenAndKeepsPeersFewAtEverySize) {
  for (const unsigned machines : {3, 4, 7, 16, 50, 200, 1333}) {
    SCOPED_TRACE(machines);
    Build(machines, all_roles, 4096);
    EXPECT_LE(Spread(Role::kWrite, Duty::kOwner), 1);
    EXPECT_LE(Spread(Role::kMerge, Duty::kMerger), 1);
    EXPECT_LE(Spread(Role::kBackup, Duty::kBackup), 2);
    EXPECT_LE(MostPeers(), 10);
    EXPECT_EQ(Settle(), 0);
    size_t ranges = 1;
    for (ShardId shard = 0; shard < 4096; ++shard) {
      const Placement& placement = *fleet->placement(shard);
      ExpectLawful(placement);
      ASSERT_EQ(placement.members.size(), 3);
      ASSERT_EQ(Machines(placement.Holders()), 3);
      ASSERT_EQ(fleet->Of(placement.members[1].node).role, Role::kWrite);
      if (shard > 0 && fleet->placement(shard - 1)->owner() != placement.owner()) ++ranges;
    }
    EXPECT_EQ(ranges, machines);
    RecordProperty("peers_at_" + std::to_string(machines), static_cast<int>(MostPeers()));
  }
}

TEST_F(Planning, TwoMachinesGiveTwoMembersAndOneGivesNone) {
  Build(2, all_roles, 8);
  EXPECT_EQ(fleet->placement(0)->members.size(), 2);
  EXPECT_EQ(Machines(fleet->placement(0)->Holders()), 2);
  Build(1, all_roles, 8);
  EXPECT_FALSE(Repair(*fleet, 0));
  EXPECT_NE(WhyUnplaceable(*fleet), "");
}

TEST_F(Planning, WithoutBackupsWriteNodesVoteAndAMergerStandsIn) {
  Build(3, {Role::kWrite, Role::kMerge}, 8);
  EXPECT_EQ(fleet->placement(0)->members.size(), 3);
  EXPECT_EQ(Machines(fleet->placement(0)->mergers), 2);
}

TEST_F(Planning, NewNodeOfEachRoleGetsItsShareOnSharedMachines) {
  for (const auto& [role, duty] :
       {std::pair(Role::kWrite, Duty::kOwner), {Role::kMerge, Duty::kMerger}, {Role::kBackup, Duty::kBackup}}) {
    Build(4, all_roles, 256);
    const NodeId node = Add(role, 0);
    Settle();
    EXPECT_GE(fleet->Of(node).shards(duty).size(), fleet->Quota(role, duty) * 9 / 10);
    for (ShardId shard = 0; shard < 256; ++shard) ASSERT_EQ(Machines(fleet->placement(shard)->Holders()), 3);
  }
}

TEST_F(Planning, OnlySettledShardsMove) {
  Build(3, all_roles, 64);
  for (const Role role : all_roles) Add(role, 9);
  std::vector readiness(64, Readiness::kCopyingLog);
  readiness[17] = Readiness::kSettled;
  EXPECT_EQ(Balance(*fleet, readiness, {}, Brake()), std::vector<ShardId>{17});
}

TEST_F(Planning, OneGiantShardEndsUpAlone) {
  Build(4, all_roles, 64);
  std::vector<double> weights(64, 0.5);
  weights[5] = 32;
  Settle(weights);
  EXPECT_EQ(fleet->Of(fleet->placement(5)->owner().node).shards(Duty::kOwner).size(), 1);
  EXPECT_EQ(Settle(weights), 0);
}

TEST_F(Planning, AnyConditionsGiveLawfulPlacementsThatComeToRest) {
  for (unsigned seed = 0; seed < 1500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Reset(8, random() % 4);
    const unsigned machines = 2 + random() % 7;
    for (unsigned count = 3 + random() % 9; count > 0; --count) Add(all_roles[random() % 3], random() % machines);
    LayOut(*fleet);
    for (int step = 0; step < 12; ++step) {
      const NodeId node = nodes[random() % nodes.size()];
      const NodeId other = nodes[random() % nodes.size()];
      if (node != other && random() % 3 == 0) {
        Change(node, [&](Condition& condition) { condition.unreachable.push_back(other); });
        Change(other, [&](Condition& condition) { condition.unreachable.push_back(node); });
      } else {
        Change(node, [&](Condition& condition) {
          condition.process.incarnation = Incarnation{random() % 2};
          condition.presence = random() % 2 == 0 ? Presence::kUp : static_cast<Presence>(random() % 5);
          for (bool* flag : {&condition.draining, &condition.leaving, &condition.disk_full, &condition.shaky}) {
            *flag = random() % 8 == 0;
          }
        });
      }
      Settle();
      for (ShardId shard = 0; shard < 8; ++shard) {
        if (const auto placement = Repair(*fleet, shard)) ExpectLawful(*placement);
      }
    }
    for (const NodeId node : nodes) {
      Change(node, [](Condition& condition) { condition = {condition.process, condition.role, Presence::kUp}; });
    }
    Settle();
    EXPECT_EQ(Repair(*fleet, 0).has_value(), WhyUnplaceable(*fleet).empty());
  }
}

}  // namespace
}  // namespace tercet::control
