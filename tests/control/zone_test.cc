#include "base/units.h"
#include "control/placement/rest.h"
#include "control/planning.h"

namespace tercet::control::zone_test {
namespace {

class Zones : public Planning {
 protected:
  // Each machine has a node of each of `roles`, and machines take their turns in the zones.
  void BuildIn(unsigned zones, unsigned machines, size_t shards, const std::vector<Role>& roles) {
    Reset(shards);
    for (unsigned machine = 0; machine < machines; ++machine) {
      for (const Role role : roles) Add(role, machine, 1 + machine % zones);
    }
    LayOutAndRefine();
  }

  void SetPresence(unsigned zone, Presence presence) {
    for (const NodeId node : nodes) {
      if (fleet->Of(node).process.zone != ZoneId{zone}) continue;
      Change(node, [presence](Condition& condition) { condition.presence = presence; });
    }
  }

  void ExpectEveryShardIn(size_t zones) const {
    for (ShardId shard = 0; shard < fleet->shard_count(); ++shard) {
      const Placement& placement = *fleet->placement(shard);
      ExpectLawful(placement);
      ASSERT_EQ(placement.members.size(), 3);
      ASSERT_EQ(CountZones(placement.members), zones) << "shard " << shard;
      ASSERT_EQ(placement.Holders().size(), 3) << "shard " << shard;
      ASSERT_EQ(CountZones(placement.Holders()), zones) << "shard " << shard;
    }
  }
};

TEST_F(Zones, MembersAndHoldersLieInDistinctZonesWithEvenSharesAndFewPeers) {
  for (const auto& [zones, machines] : {std::pair(3U, 3U), {3, 6}, {3, 30}, {4, 8}, {5, 200}, {3, 999}}) {
    SCOPED_TRACE(machines);
    BuildIn(zones, machines, 4096, all_roles);
    ExpectEveryShardIn(3);
    EXPECT_LE(Spread(Role::kWrite, Duty::kOwner), 1);
    EXPECT_LE(Spread(Role::kMerge, Duty::kMerger), 1);
    EXPECT_LE(Spread(Role::kBackup, Duty::kBackup), 2);
    EXPECT_LE(MostPeers(), 6 + kSpread);
    EXPECT_EQ(Settle(), 0);
  }
}

TEST_F(Zones, UnequalZonesStillKeepCopiesApart) {
  Reset(256);
  unsigned machine = 0;
  for (const unsigned zone : {1, 1, 1, 1, 2, 2, 3}) {
    for (const Role role : all_roles) Add(role, ++machine, zone);
  }
  LayOutAndRefine();
  Settle();
  ExpectEveryShardIn(3);
  EXPECT_LE(Spread(Role::kWrite, Duty::kOwner), 1);
}

TEST_F(Zones, TooFewZonesAreAllUsedAndKeepThreeMachines) {
  for (const unsigned zones : {1, 2}) {
    BuildIn(zones, 6, 64, all_roles);
    Settle();
    ExpectEveryShardIn(zones);
    for (ShardId shard = 0; shard < 64; ++shard) ASSERT_EQ(Machines(fleet->placement(shard)->Holders()), 3);
  }
}

TEST_F(Zones, ARunningClusterMovesIntoTheZonesThatItIsGiven) {
  Build(9, all_roles, 256);
  for (const NodeId node : nodes) {
    // Machines that the first layout paired end up in one zone.
    Change(node, [](Condition& condition) {
      condition.process.zone = ZoneId{1 + static_cast<uint64_t>(condition.process.machine) % 3};
    });
    Settle();
  }
  ExpectEveryShardIn(3);
  EXPECT_LE(Spread(Role::kWrite, Duty::kOwner), 1);
  EXPECT_LE(Spread(Role::kMerge, Duty::kMerger), 3);
}

TEST_F(Zones, ALostZoneLeavesCopiesInBothOthersAndGetsItsShareBack) {
  BuildIn(3, 9, 256, all_roles);
  SetPresence(2, Presence::kGone);
  Settle();
  ExpectEveryShardIn(2);
  SetPresence(2, Presence::kUp);
  Settle();
  ExpectEveryShardIn(3);
  EXPECT_LE(Spread(Role::kWrite, Duty::kOwner), 1);
}

TEST_F(Zones, ABackupVotesForAZoneWhoseWriteNodesAreDown) {
  BuildIn(3, 6, 64, all_roles);
  for (const Worker* node : std::vector(fleet->Alive(Role::kWrite))) {
    if (node->process.zone == ZoneId{1}) Change(node->id(), [](Condition& down) { down.presence = Presence::kGone; });
  }
  RepairAll();
  ExpectEveryShardIn(3);
}

TEST_F(Zones, AMergeNodeStandsInForBackupsThatAreAllInOneZone) {
  Reset(16);
  unsigned machine = 0;
  for (const unsigned zone : {1, 2}) {
    Add(Role::kWrite, ++machine, zone);
    Add(Role::kMerge, ++machine, zone);
    Add(Role::kBackup, ++machine, 1);
  }
  LayOutAndRefine();
  for (ShardId shard = 0; shard < 16; ++shard) EXPECT_EQ(CountZones(fleet->placement(shard)->Holders()), 2);
}

// One shard, whose merger in zone 1 has a backup by its side and one in zone 2.
class SecondZone : public Zones {
 protected:
  SecondZone() {
    Reset(1);
    for (const unsigned zone : {1, 2}) Add(Role::kWrite, zone, zone);
    merger = Add(Role::kMerge, 3, 1);
    near = Add(Role::kBackup, 4, 1);
    far = Add(Role::kBackup, 5, 2);
    LayOutAndRefine();
    fleet->NoteShardBytes(kGiB);
    Add(Role::kBackup, 6, 1);
    successor = Add(Role::kBackup, 7, 2);
  }
  void SetRoom(NodeId node, uint64_t bytes) {
    Change(node, [bytes](Condition& condition) { condition.room_bytes = bytes; });
  }
  bool Holds(NodeId node) const { return Names(fleet->placement(0)->Holders(), node); }
  Result<> MayRemove(NodeId node) const {
    return CheckRemoval(*fleet, {.process = fleet->Of(node).process, .role = fleet->Of(node).role});
  }

  NodeId merger{}, near{}, far{}, successor{};
};

TEST_F(SecondZone, ItsLastHolderDrainsOnlyIntoANodeOfThatZone) {
  SetRoom(successor, kMiB);
  Change(far, [](Condition& condition) { condition.draining = true; });
  Settle();
  EXPECT_TRUE(Holds(far));
  SetRoom(successor, 100 * kGiB);
  Settle();
  EXPECT_FALSE(Holds(far));
  EXPECT_TRUE(Holds(successor));
}

TEST_F(SecondZone, ADrainingHolderReturnsWhenItsSuccessorFillsUp) {
  Change(far, [](Condition& condition) { condition.draining = true; });
  Settle();
  ASSERT_FALSE(Holds(far));
  Change(successor, [](Condition& condition) { condition.disk_full = true; });
  Settle();
  EXPECT_TRUE(Holds(far));
}

TEST_F(SecondZone, ACrampedBackupIsBetterThanWaitingForADeadOne) {
  SetRoom(successor, kMiB);
  Change(far, [](Condition& condition) { condition.presence = Presence::kGone; });
  Settle();
  EXPECT_FALSE(Holds(far));
  EXPECT_TRUE(Holds(successor));
}

TEST_F(SecondZone, ItsLackOfRoomKeepsOnlyItsOwnNodesFromLeaving) {
  SetRoom(successor, kMiB);
  EXPECT_FALSE(MayRemove(far));
  SetRoom(far, kMiB);
  EXPECT_TRUE(MayRemove(near));
}

TEST_F(Zones, NoDrainBeginsThatAHalfRenamedMachineWouldKeepFromEnding) {
  Reset(1);
  for (const unsigned zone : {1, 2}) Add(Role::kWrite, zone, zone);
  Add(Role::kMerge, 3, 0);
  Add(Role::kMerge, 3, 1);
  Add(Role::kBackup, 4, 1);
  const Process last = fleet->Of(Add(Role::kBackup, 5, 2)).process;
  EXPECT_FALSE(CheckRemoval(*fleet, {.process = last, .role = Role::kBackup}));
  // Whichever merge node comes first.
  Change(nodes[2], [](Condition& merger) { merger.process.zone = ZoneId{1}; });
  Change(nodes[3], [](Condition& merger) { merger.process.zone = ZoneId{}; });
  EXPECT_FALSE(CheckRemoval(*fleet, {.process = last, .role = Role::kBackup}));
}

TEST_F(Zones, RoomOnOneMachineCountsForOneCopy) {
  Build(2, all_roles, 4);
  fleet->NoteShardBytes(kGiB);
  const NodeId small = Add(Role::kBackup, 2);
  Change(small, [](Condition& condition) { condition.room_bytes = 2 * kGiB; });
  Change(nodes[4], [](Condition& merger) { merger.draining = true; });
  EXPECT_FALSE(CheckRemoval(*fleet, {.process = fleet->Of(nodes[5]).process, .role = Role::kBackup}));
}

TEST_F(Zones, NoLogIsPlacedInTheLastZoneAlone) {
  BuildIn(2, 6, 64, all_roles);
  SetPresence(2, Presence::kGone);
  for (ShardId shard = 0; shard < 64; ++shard) EXPECT_FALSE(Repair(*fleet, shard, {.new_epoch = true}));
  EXPECT_NE(WhyUnplaceable(*fleet), "");
}

TEST_F(Zones, IfAllowedTheLastZoneDoesNotWaitForHoldersInTheOthers) {
  least_zones = 1;
  BuildIn(2, 6, 64, all_roles);
  SetPresence(2, Presence::kDown);
  RepairAll();
  for (ShardId shard = 0; shard < 64; ++shard) {
    const Placement& placement = *fleet->placement(shard);
    ExpectLawful(placement);
    EXPECT_EQ(CountZones(placement.Holders()), 1);
    EXPECT_GE(Machines(placement.Holders()), 2);
  }
}

}  // namespace
}  // namespace tercet::control::zone_test
