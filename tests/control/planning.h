#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "control/placement/balance.h"
#include "control/placement/layout.h"
#include "control/placement/repair.h"

namespace tercet::control {

// Placement alone: every change takes effect at once.
class Planning : public testing::Test {
 protected:
  NodeId Add(Role role, unsigned machine, unsigned zone = 0) {
    const NodeId id{Hash("node", nodes.size())};
    fleet->SetCondition(
        {.process = {id, Incarnation{1}, MachineId{machine}, ZoneId{zone}}, .role = role, .presence = Presence::kUp});
    return nodes.emplace_back(id);
  }

  void Reset(size_t shards, size_t copies = 2) {
    fleet = std::make_unique<ClusterModel>(copies, least_zones);
    fleet->SetShardCount(shards);
    nodes.clear();
  }

  // Each machine has a node of each of `roles`.
  void Build(unsigned machines, const std::vector<Role>& roles, size_t shards) {
    Reset(shards);
    for (unsigned machine = 0; machine < machines; ++machine) {
      for (const Role role : roles) Add(role, machine);
    }
    LayOutAndRefine();
  }

  void LayOutAndRefine() {
    LayOut(*fleet);
    while (RefineLayout(*fleet, [](ShardId) { return true; })) {
    }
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
    constexpr int kMostRounds = 1000;
    std::string last;
    for (int round = 0; round < kMostRounds; ++round) {
      size_t made = RepairAll();
      std::vector<Readiness> readiness;
      for (ShardId shard = 0; made == 0 && shard < fleet->shard_count(); ++shard) {
        readiness.push_back(Repair(*fleet, shard) ? Readiness::kSettled : Readiness::kChanging);
      }
      if (made == 0) made = Balance(*fleet, readiness, weights).size();
      if (made == 0) return moves;
      moves += made;
      if (round >= kMostRounds - 4) last += Describe();
    }
    ADD_FAILURE() << "the moves never end:" << last;
    return moves;
  }

  // Each node is its role, its number, its machine and its zone.
  std::string Describe() const {
    std::string text = "\n";
    for (ShardId shard = 0; shard < fleet->shard_count(); ++shard) {
      const Placement placement = fleet->placement(shard).value_or(Placement{});
      for (const auto& processes : {placement.members, placement.mergers, placement.backups}) {
        for (const Process& process : processes) {
          const Worker& node = fleet->Of(process.node);
          text += fmt::format("{}{}@{}/{}{} ", "wmb"[static_cast<int>(node.role)],
                              std::ranges::find(nodes, process.node) - nodes.begin(),
                              static_cast<uint64_t>(process.machine), static_cast<uint64_t>(process.zone),
                              node.sound() ? "" : "!");
        }
        text += "| ";
      }
      text += "\n";
    }
    return text;
  }

  size_t Spread(Role role, Duty duty) const {
    std::set<size_t> counts;
    for (const Worker* node : fleet->Alive(role)) counts.insert(node->shards(duty).size());
    return *counts.rbegin() - *counts.begin();
  }

  // Without `in_log`, those among write nodes are left out.
  std::multiset<size_t> PeerCounts(bool in_log = true) const {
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
    std::multiset<size_t> counts;
    const auto writes = [this](NodeId node) { return fleet->Of(node).role == Role::kWrite; };
    for (const auto& [node, others] : peers) {
      counts.insert(others.size() - (!in_log && writes(node) ? std::ranges::count_if(others, writes) : 0));
    }
    return counts;
  }

  size_t MostPeers() const { return *PeerCounts().rbegin(); }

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

  size_t least_zones = 2;  // From the next Reset on.
  std::unique_ptr<ClusterModel> fleet;
  std::vector<NodeId> nodes;
  const std::vector<Role> all_roles = {Role::kWrite, Role::kMerge, Role::kBackup};
};

}  // namespace tercet::control
