#include <cmath>
#include <random>

#include "control/planning.h"

namespace tercet::control::placement_test {
namespace {

TEST_F(Planning, LayoutIsEvenAndKeepsPeersFewAtEverySize) {
  for (const unsigned machines : {3, 4, 7, 16, 50, 200, 1333}) {
    SCOPED_TRACE(machines);
    Build(machines, all_roles, 4096);
    EXPECT_LE(Spread(Role::kWrite, Duty::kOwner), 1);
    EXPECT_LE(Spread(Role::kMerge, Duty::kMerger), 1);
    EXPECT_LE(Spread(Role::kBackup, Duty::kBackup), 2);
    EXPECT_LE(MostPeers(), 6 + kSpread);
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
  EXPECT_EQ(Balance(*fleet, readiness), std::vector<ShardId>{17});
}

TEST_F(Planning, OneGiantShardEndsUpAlone) {
  Build(4, all_roles, 64);
  std::vector<double> weights(64, 0.5);
  weights[5] = 32;
  Settle(weights);
  EXPECT_EQ(fleet->Of(fleet->placement(5)->owner().node).shards(Duty::kOwner).size(), 1);
  EXPECT_EQ(Settle(weights), 0);
}

TEST_F(Planning, APlacementThatBreaksARuleAborts) {
  Build(3, all_roles, 8);
  Placement crowded = *fleet->placement(0);
  EXPECT_TRUE(fleet->MayPropose(crowded));
  crowded.members[1].machine = crowded.owner().machine;
  EXPECT_DEATH(fleet->Assign(0, crowded), "broken invariant");
  Placement miscast = *fleet->placement(0);
  std::swap(miscast.mergers, miscast.backups);
  EXPECT_FALSE(fleet->MayPropose(miscast));
}

class AnyConditions : public Planning {
 protected:
  // Only some of the present holders are whole, no other becomes so, and none is released.
  void RepairWhileNoCopyEnds() {
    for (ShardId shard = 0; shard < fleet->shard_count(); ++shard) {
      if (!fleet->placement(shard)) continue;
      std::vector<Process> whole = fleet->placement(shard)->Holders();
      whole.resize(std::min<size_t>(whole.size(), shard % 3));
      std::vector<NodeId> keepers;
      for (int changes = 0;; ++changes) {
        ASSERT_LT(changes, 10) << "shard " << shard << Describe();
        ClusterModel::Files files{whole, fleet->placement(shard)->Holders(), keepers};
        std::erase_if(*files.whole, [&](const Process& holder) { return !Contains(files.holders, holder); });
        std::erase_if(files.unreleased, [&](NodeId node) { return Names(files.holders, node); });
        files.roll_called = changes > 0;
        for (const Process& holder : files.holders) keepers.push_back(holder.node);
        fleet->NoteFiles(shard, std::move(files));
        const auto next = Repair(*fleet, shard);
        if (!next || next == fleet->placement(shard)) break;
        ExpectLawful(*next);
        fleet->Assign(shard, *next);
      }
      fleet->NoteFiles(shard, {});
    }
  }

  // `scale` multiplies the shards, and the most nodes and machines.
  void Try(unsigned seed, size_t scale, unsigned zones, bool slow_copies = false) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    Reset(8 * scale, random() % 4);
    const unsigned machines = 2 + random() % (7 * scale);
    for (unsigned count = 3 + random() % (9 * scale); count > 0; --count) {
      const unsigned machine = random() % machines;
      Add(all_roles[random() % 3], machine, zones == 0 || random() % 8 == 0 ? 0 : 1 + machine % zones);
    }
    fleet->NoteShardBytes(100);
    LayOutAndRefine();
    for (int step = 0; step < 12; ++step) {
      const NodeId node = nodes[random() % nodes.size()];
      const NodeId other = nodes[random() % nodes.size()];
      if (node != other && random() % 3 == 0) {
        Change(node, [&](Condition& condition) { condition.unreachable.push_back(other); });
        Change(other, [&](Condition& condition) { condition.unreachable.push_back(node); });
      } else {
        Change(node, [&](Condition& condition) {
          condition.process.incarnation = Incarnation{random() % 2};
          condition.presence = random() % 2 == 0 ? Presence::kUp : static_cast<Presence>(random() % 6);
          for (bool* flag : {&condition.draining, &condition.leaving, &condition.disk_full, &condition.shaky}) {
            *flag = random() % 8 == 0;
          }
          condition.stalled = random() % 8 == 0;
          for (double* capacity : {&condition.capacity, &condition.file_capacity}) {
            *capacity = random() % 2 == 0 ? 1 : static_cast<double>(random() % 3) / 4;
          }
          condition.room_bytes = random() % 2 == 0 ? 0 : random() % (1000 * scale);
        });
      }
      std::vector<double> weights(step % 4 == 3 ? fleet->shard_count() : 0);
      for (double& weight : weights) weight = std::exp2(random() % 5) / 6;
      if (slow_copies) RepairWhileNoCopyEnds();
      Settle(weights);
      for (ShardId shard = 0; shard < fleet->shard_count(); ++shard) {
        if (const auto placement = Repair(*fleet, shard)) ExpectLawful(*placement);
      }
    }
    for (const NodeId node : nodes) {
      Change(node, [](Condition& condition) { condition = {condition.process, condition.role, Presence::kUp}; });
    }
    Settle();
    EXPECT_EQ(Repair(*fleet, 0).has_value(), WhyUnplaceable(*fleet).empty());
  }
};

TEST_F(AnyConditions, GiveAnchorsThatComeToRest) {
  for (unsigned seed = 0; seed < 3000 && !HasFailure(); ++seed) Try(seed, 1, seed % 4, true);
}

TEST_F(AnyConditions, GiveLawfulPlacementsThatComeToRest) {
  for (unsigned seed = 0; seed < 3000 && !HasFailure(); ++seed) Try(seed, 1, seed % 2 * (seed % 5));
}

TEST_F(AnyConditions, ComeToRestAlsoWhereShardsAreGathered) {
  for (unsigned seed = 1200; seed < 1300 && !HasFailure(); ++seed) Try(seed, 8, seed % 2 * (seed % 5));
}

}  // namespace
}  // namespace tercet::control::placement_test
