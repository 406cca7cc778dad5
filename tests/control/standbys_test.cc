#include <random>
#include <ranges>

#include "control/placement/staffing.h"
#include "control/planning.h"

namespace tercet::control::standbys_test {
namespace {

struct Shape {
  unsigned writers = 0;
  unsigned shards = 0;
  unsigned zones = 0;
  unsigned writers_per_machine = 1;
};

void PrintTo(const Shape& shape, std::ostream* out) {
  *out << fmt::format("{}w_{}s_{}z_{}m", shape.writers, shape.shards, shape.zones, shape.writers_per_machine);
}

// There are a third as many merge nodes and backups as write nodes, and at least three.
class Fleet : public Planning, public testing::WithParamInterface<Shape> {
 protected:
  void Begin(bool upgraded = true) {
    Reset(shape.shards);
    fleet->AllowOneStandby(upgraded);
    for (unsigned i = 0; i < shape.writers; ++i) {
      const unsigned machine = i / shape.writers_per_machine;
      Add(Role::kWrite, machine, ZoneOf(machine));
    }
    for (unsigned i = 0; i < std::max(3U, shape.writers / 9 * 3); ++i) {
      for (const Role role : {Role::kMerge, Role::kBackup}) Add(role, nodes.size(), ZoneOf(i));
    }
    LayOutAndRefine();
  }

  unsigned ZoneOf(unsigned number) const { return shape.zones == 0 ? 0 : 1 + number % shape.zones; }
  const std::vector<const Worker*>& writers() const { return fleet->Alive(Role::kWrite); }
  const Worker& AnyWriter() { return *writers()[random_() % writers().size()]; }
  void Set(const std::vector<NodeId>& some, Presence presence) {
    for (const NodeId node : some) Change(node, [presence](Condition& condition) { condition.presence = presence; });
  }

  template <class Test>
  std::vector<NodeId> NodesWhere(Test test) const {
    std::vector<NodeId> some = nodes;
    std::erase_if(some, [&](NodeId node) { return !fleet->Of(node).alive() || !test(fleet->Of(node).process); });
    return some;
  }

  std::vector<Placement> Placements() const {
    std::vector<Placement> all;
    all.reserve(shape.shards);
    for (ShardId shard = 0; shard < shape.shards; ++shard) all.push_back(*fleet->placement(shard));
    return all;
  }

  // Returns the most shards that an heir has gained.
  size_t FailOver(const std::vector<NodeId>& lost) {
    const std::vector<Placement> before = Placements();
    Set(lost, Presence::kGone);
    RepairAll();
    std::map<NodeId, size_t> gains;
    size_t most = 0;
    for (ShardId shard = 0; shard < shape.shards; ++shard) {
      const Placement& placement = *fleet->placement(shard);
      ExpectLawful(placement);
      EXPECT_GE(CountZones(placement.members), 2);
      if (placement.owner() != before[shard].owner()) most = std::max(most, ++gains[placement.owner().node]);
    }
    return most;
  }

  // Returns how many shards have another owner once the moves have ended.
  size_t SettleAndCountOwners() {
    const std::vector<Placement> before = Placements();
    Settle();
    size_t moved = 0;
    for (ShardId shard = 0; shard < before.size(); ++shard)
      moved += fleet->placement(shard)->owner() != before[shard].owner();
    return moved;
  }

  size_t Quarter() const { return std::max(shape.shards / shape.writers / 4, 1U); }

  // An owner has a second standby only if the first would displace the voting backup of some shards.
  void ExpectGathered(const std::string& when, double most_owners = 1.5) {
    std::map<NodeId, double> loads;
    size_t batches = 0;
    for (const Worker* owner : writers()) {
      batches += owner->standbys.size();
      EXPECT_LE(owner->standbys.size(), shape.zones == 3 ? 2 : 1) << when;
      for (const auto& [standby, shards] : owner->standbys)
        loads[standby] += shards / static_cast<double>(owner->shards(Duty::kOwner).size());
      if (owner->standbys.size() != 2) continue;
      const auto in_the_way = [&](const auto& entry) {
        const Process& standby = fleet->Of(entry.first).process;
        return 2 * entry.second >= owner->shards(Duty::kOwner).size() &&
               std::ranges::any_of(owner->shards(Duty::kOwner),
                                   [&](ShardId shard) { return DisplacesVoter(*fleet->placement(shard), standby); });
      };
      EXPECT_TRUE(std::ranges::any_of(owner->standbys, in_the_way)) << when;
    }
    const double most = std::ranges::max(loads | std::views::values);
    EXPECT_LE(most, most_owners + kRoundingError) << when;
    RecordProperty(when, fmt::format("{:.2f} standbys for an owner; the fullest stands by for {:.2f}",
                                     static_cast<double>(batches) / static_cast<double>(writers().size()), most));
  }

  const Shape shape = GetParam();

 private:
  std::mt19937 random_{1};
};

using OneStandby = Fleet;

TEST_P(OneStandby, NoHeirGainsOverAQuarterAndFewShardsMoveAgain) {
  Begin();
  ExpectGathered("new");
  for (int kills = 0; kills < 6; ++kills) {
    const Worker& lost = AnyWriter();
    const size_t owned = lost.shards(Duty::kOwner).size();
    const size_t gain = FailOver({lost.id()});
    EXPECT_LE(gain, Quarter()) << "kill " << kills;
    const size_t moved = SettleAndCountOwners();
    EXPECT_LE(moved, owned / 2);
    RecordProperty(fmt::format("kill_{}", kills), fmt::format("{} to an heir, {} of {} again", gain, moved, owned));
    ExpectGathered(fmt::format("lost_{}", kills), 2);
    // The node returns, or another takes its place.
    if (kills % 2 == 0) {
      Set({lost.id()}, Presence::kUp);
    } else {
      Add(Role::kWrite, nodes.size(), static_cast<unsigned>(lost.process.zone));
    }
    Settle();
    ExpectGathered(fmt::format("back_{}", kills));
  }
}

TEST_P(OneStandby, NoHeirGainsOverAQuarterWhicheverOwnerIsLost) {
  for (unsigned lost = 0; lost < shape.writers; ++lost) {
    Begin();
    EXPECT_LE(FailOver({writers()[lost]->id()}), Quarter()) << lost;
  }
}

TEST_P(OneStandby, NoHeirOfAMachineGainsOverAQuarter) {
  Begin();
  const MachineId machine = AnyWriter().process.machine;
  EXPECT_LE(FailOver(NodesWhere([machine](const Process& node) { return node.machine == machine; })), Quarter());
}

// Such as one that has just joined, or whose few shards are hot.
TEST_P(OneStandby, ANodeWithFewShardsGainsNoMoreThanOthersMay) {
  Begin();
  const NodeId lost = AnyWriter().id();
  Add(Role::kWrite, nodes.size(), static_cast<unsigned>(fleet->Of(lost).process.zone));
  EXPECT_LE(FailOver({lost}), Quarter());
}

TEST_P(OneStandby, AnOwnerReplacesItsStandbyWithOneNodeAndKeepsItsVoters) {
  Begin();
  const Worker& owner = AnyWriter();
  ASSERT_FALSE(owner.standbys.empty());
  const size_t standbys = owner.standbys.size();
  const std::set<ShardId> owned = owner.shards(Duty::kOwner);
  const std::vector<Placement> before = Placements();
  FailOver({owner.standbys.begin()->first});
  std::set<NodeId> next;
  for (const ShardId shard : owned) {
    next.insert(fleet->placement(shard)->members[1].node);
    EXPECT_EQ(fleet->placement(shard)->members[2], before[shard].members[2]);
  }
  EXPECT_LE(next.size(), standbys);
}

// Those have the log, so only the heir must copy it.
TEST_P(OneStandby, HeirsComeFromTheOwnersZoneAndKeepTheOtherMembers) {
  if (shape.zones == 0 || shape.writers < 48) return;  // A small zone has no room for all.
  Begin();
  const Worker& lost = AnyWriter();
  const std::set<ShardId> owned = lost.shards(Duty::kOwner);
  std::vector<Placement> before = Placements();
  FailOver({lost.id()});
  for (const ShardId shard : owned) {
    const Placement& placement = *fleet->placement(shard);
    EXPECT_NE(placement.owner().machine, lost.process.machine);
    EXPECT_EQ(placement.owner().zone, lost.process.zone);
    before[shard].members.front() = placement.owner();
    EXPECT_EQ(placement.members, before[shard].members);
  }
}

TEST_P(OneStandby, TheOtherZonesShareALostOneEvenly) {
  if (shape.zones == 0) return;
  Begin();
  const std::vector<NodeId> zone = NodesWhere([](const Process& node) { return node.zone == ZoneId{2}; });
  FailOver(zone);
  const size_t quota = fleet->Quota(Role::kWrite, Duty::kOwner);
  for (const Worker* heir : writers()) EXPECT_LE(heir->shards(Duty::kOwner).size(), quota * 11 / 10);
  EXPECT_LE(SettleAndCountOwners(), shape.shards / 50);
  ExpectGathered("lost", 2);
  Set(zone, Presence::kUp);
  Settle();
  for (const NodeId node : zone) {
    if (fleet->Of(node).role != Role::kWrite) continue;
    EXPECT_GE(fleet->Of(node).shards(Duty::kOwner).size() + 1, shape.shards * 97 / 100 / shape.writers);
  }
  ExpectGathered("back", 2);
}

TEST_P(OneStandby, AZoneThatWasBrieflyAwayStandsByAgain) {
  if (shape.zones == 0) return;
  Begin();
  const std::vector<NodeId> zone = NodesWhere([](const Process& node) { return node.zone == ZoneId{2}; });
  for (const Presence presence : {Presence::kAway, Presence::kUp}) {
    Set(zone, presence);
    Settle();
  }
  ExpectGathered("back");
}

TEST_P(OneStandby, SpreadStandbysAreGatheredOnlyAfterTheUpgrade) {
  Begin(false);
  for (const Worker* owner : writers()) ASSERT_GE(owner->standbys.size(), 2);
  EXPECT_EQ(Settle(), 0);
  fleet->AllowOneStandby(true);
  const std::vector<Placement> before = Placements();
  const size_t moves = Settle();
  RecordProperty("moves", static_cast<int>(moves));
  EXPECT_LE(moves, shape.shards);
  for (ShardId shard = 0; shard < shape.shards; ++shard)
    EXPECT_EQ(fleet->placement(shard)->owner(), before[shard].owner());
  ExpectGathered("upgraded");
}

INSTANTIATE_TEST_SUITE_P(Fleets, OneStandby,
                         testing::Values(Shape{9, 1024, 0}, Shape{9, 1024, 3}, Shape{18, 1024, 0}, Shape{18, 1024, 3},
                                         Shape{63, 1024, 0}, Shape{63, 1024, 3}, Shape{18, 256, 3, 2},
                                         Shape{48, 256, 3}, Shape{96, 256, 3, 2}, Shape{100, 256, 0}),
                         testing::PrintToStringParamName());

using FiveWriters = Fleet;

// Four are left, which is few, but the lost one had a single standby.
TEST_P(FiveWriters, NoHeirGainsOverAQuarterAndTheStandbysGatherAgain) {
  Begin();
  const NodeId lost = AnyWriter().id();
  EXPECT_LE(FailOver({lost}), Quarter());
  EXPECT_EQ(SettleAndCountOwners(), 0);
  Set({lost}, Presence::kUp);
  Settle();
  ExpectGathered("back", 2);
}

INSTANTIATE_TEST_SUITE_P(Fleets, FiveWriters, testing::Values(Shape{5, 320, 0}, Shape{5, 320, 3}),
                         testing::PrintToStringParamName());

using FewWriters = Fleet;

TEST_P(FewWriters, EveryHeirHasTheLog) {
  Begin();
  for (int kills = 0; kills < 6; ++kills) {
    const std::vector<Placement> before = Placements();
    const NodeId lost = AnyWriter().id();
    FailOver({lost});
    for (ShardId shard = 0; shard < shape.shards; ++shard)
      EXPECT_TRUE(before[shard].HasMember(fleet->placement(shard)->owner())) << "kill " << kills;
    Settle();
    Set({lost}, Presence::kUp);
    Settle();
  }
}

INSTANTIATE_TEST_SUITE_P(Fleets, FewWriters,
                         testing::Values(Shape{2, 64, 0}, Shape{3, 64, 0}, Shape{3, 256, 3}, Shape{4, 256, 0},
                                         Shape{4, 256, 3}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tercet::control::standbys_test
