#include "base/units.h"
#include "control/planning.h"

namespace tercet::control::capacity_test {
namespace {

constexpr size_t kShards = 240;

// Each node is on a machine of its own.
class Capacity : public Planning {
 protected:
  void BuildApart(unsigned each, bool one_standby = true) {
    Reset(kShards);
    fleet->AllowOneStandby(one_standby);
    for (const Role role : all_roles) {
      for (unsigned i = 0; i < each; ++i) Join(role);
    }
    LayOutAndRefine();
  }

  NodeId Join(Role role) { return Add(role, static_cast<unsigned>(nodes.size())); }
  NodeId Nth(Role role, size_t n) const { return fleet->Alive(role).at(n)->id(); }
  double Has(NodeId node, Duty duty) const { return static_cast<double>(fleet->Of(node).shards(duty).size()); }

  template <class T>
  void Set(NodeId node, T Condition::*field, std::type_identity_t<T> value) {
    Change(node, [&](Condition& condition) { condition.*field = value; });
  }

  // One round, among shards that can't catch up.
  size_t BalanceUnsettled() { return Balance(*fleet, std::vector(kShards, Readiness::kCopyingLog)).size(); }
};

TEST_F(Capacity, EveryDutyFollowsItAndComesBack) {
  for (const auto& [role, duty] : {std::pair(Role::kWrite, Duty::kOwner),
                                   {Role::kWrite, Duty::kMember},
                                   {Role::kMerge, Duty::kMerger},
                                   {Role::kBackup, Duty::kBackup}}) {
    for (const auto& [each, one_standby] : {std::pair(5U, false), {12U, false}, {5U, true}, {12U, true}}) {
      BuildApart(each, one_standby);
      const NodeId slow = Nth(role, 0);
      const double even = Has(slow, duty);
      for (const double capacity : {0.5, 0.25, 0.0, 0.125, 1.0}) {
        SCOPED_TRACE(testing::Message() << static_cast<int>(duty) << " of " << each << " at " << capacity);
        Set(slow, HoldsFiles(duty) ? &Condition::file_capacity : &Condition::capacity, capacity);
        Settle();
        const double share = even * each * capacity / (each - 1 + capacity);
        // A node stands by for whole owners, so a slow one may have none.
        const bool spared = one_standby && duty == Duty::kMember && capacity < 1 && Has(slow, duty) == 0;
        const double slack = capacity == 0 ? 0 : 1 + share * (duty == Duty::kMember ? 0.25 : 0.1);
        EXPECT_NEAR(Has(slow, duty), spared ? 0 : share, slack);
        EXPECT_EQ(Settle(), 0);
      }
    }
  }
}

TEST_F(Capacity, ASlowNodeLosesWhatClientsWaitForAtOnceAndKeepsItsFiles) {
  BuildApart(3);
  const NodeId writer = Nth(Role::kWrite, 0);
  const NodeId backup = Nth(Role::kBackup, 0);
  const double held = Has(backup, Duty::kBackup);
  for (const NodeId node : {writer, backup}) Set(node, &Condition::capacity, 0);
  RepairAll();
  EXPECT_EQ(Has(writer, Duty::kOwner) + Has(writer, Duty::kMember) + Has(backup, Duty::kMember), 0);
  Settle();
  EXPECT_EQ(Has(backup, Duty::kBackup), held);
}

TEST_F(Capacity, AStalledNodeLosesEveryDutyThoughNoShardSettles) {
  BuildApart(3);
  for (const Role role : all_roles) Set(Nth(role, 0), &Condition::stalled, true);
  RepairAll();
  for (const Role role : all_roles) {
    for (const Duty duty : {Duty::kOwner, Duty::kMember, Duty::kMerger}) EXPECT_EQ(Has(Nth(role, 0), duty), 0);
  }
  Settle();
  EXPECT_EQ(Has(Nth(Role::kBackup, 0), Duty::kBackup), 0);
}

TEST_F(Capacity, TheOnlyNodeOfARoleKeepsItsDutiesHoweverSick) {
  BuildApart(1);
  Join(Role::kBackup);
  Settle();
  for (const Role role : {Role::kWrite, Role::kMerge}) {
    Set(Nth(role, 0), &Condition::capacity, 0);
    Set(Nth(role, 0), &Condition::stalled, true);
  }
  Settle();
  EXPECT_EQ(Has(Nth(Role::kWrite, 0), Duty::kOwner), kShards);
  EXPECT_EQ(Has(Nth(Role::kMerge, 0), Duty::kMerger), kShards);
}

TEST_F(Capacity, ANewMergeNodeRelievesTheFullOneFirstThoughNoShardSettles) {
  BuildApart(2);
  const NodeId full = Nth(Role::kMerge, 0);
  const NodeId other = Nth(Role::kMerge, 1);
  fleet->NoteShardBytes(kGiB);
  for (const NodeId node : {full, other}) Set(node, &Condition::room_bytes, 130 * kGiB);
  Set(full, &Condition::disk_full, true);
  EXPECT_EQ(BalanceUnsettled(), 0) << "the other has no room to spare";

  const NodeId added = Join(Role::kMerge);
  Set(added, &Condition::room_bytes, 100 * kGiB);
  EXPECT_EQ(BalanceUnsettled(), 80);
  EXPECT_EQ(Has(other, Duty::kMerger), 120);
  EXPECT_EQ(Has(full, Duty::kMerger), 40);
}

TEST_F(Capacity, ANewBackupFreesBothOfTwoFullOnes) {
  BuildApart(2);
  const std::vector full = {Nth(Role::kBackup, 0), Nth(Role::kBackup, 1)};
  fleet->NoteShardBytes(kGiB);
  for (const NodeId node : full) Set(node, &Condition::disk_full, true);
  Settle();
  for (const NodeId node : full) EXPECT_EQ(Has(node, Duty::kBackup), kShards) << "a stale copy is better than none";

  const NodeId added = Join(Role::kBackup);
  Set(added, &Condition::room_bytes, 100 * kGiB);
  Settle();
  EXPECT_EQ(Has(added, Duty::kBackup), 80);
  for (const NodeId node : full) EXPECT_EQ(Has(node, Duty::kBackup), kShards - 80);
}

// It frees nothing while it has no shard, and no deletion is merged without it.
TEST_F(Capacity, AFullHolderThatReturnsGetsBackTheShardsThatNoOtherCouldTake) {
  for (const auto& [role, duty, each] :
       {std::tuple(Role::kMerge, Duty::kMerger, 2U), {Role::kBackup, Duty::kBackup, 1U}}) {
    BuildApart(each);
    Join(Role::kWrite);
    Settle();
    for (const Role holder : {Role::kMerge, Role::kBackup}) {
      for (unsigned i = 0; i < each; ++i) Set(Nth(holder, i), &Condition::disk_full, true);
    }
    Settle();
    const NodeId node = Nth(role, 0);
    const std::set<ShardId> held = fleet->Of(node).shards(duty);
    ASSERT_FALSE(held.empty());
    Set(node, &Condition::presence, Presence::kGone);
    Settle();
    ASSERT_EQ(Has(node, duty), 0);
    Set(node, &Condition::presence, Presence::kUp);
    Settle();
    EXPECT_TRUE(fleet->Of(node).shards(duty) == held) << Has(node, duty) << " of " << held.size();
  }
}

TEST_F(Capacity, SharesAreEvenWhileDisksAreEmptyAndFollowTheirRoomAsTheyFill) {
  BuildApart(2);
  const NodeId small = Nth(Role::kMerge, 0);
  Set(small, &Condition::room_bytes, 100 * kGiB);
  Set(Nth(Role::kMerge, 1), &Condition::room_bytes, 300 * kGiB);
  fleet->NoteShardBytes(10 * kMiB);
  EXPECT_EQ(Settle(), 0);
  fleet->NoteShardBytes(kGiB);
  Settle();
  EXPECT_EQ(Has(small, Duty::kMerger), kShards / 4);
}

// Three merge nodes have 80 shards of 1 GiB each, and room for 200.
class Room : public Capacity {
 protected:
  Room() {
    BuildApart(3);
    fleet->NoteShardBytes(kGiB);
    for (ShardId shard = 0; shard < kShards; ++shard) fleet->NoteBytesOf(shard, kGiB);
    for (size_t i = 0; i < 3; ++i) Set(Nth(Role::kMerge, i), &Condition::room_bytes, 200 * kGiB);
    first = Nth(Role::kMerge, 0);
  }

  void NoteFiles(ShardId shard, const std::vector<Process>& whole, std::vector<NodeId> unreleased) {
    fleet->NoteFiles(shard, {whole, fleet->placement(shard)->Holders(), std::move(unreleased), true});
  }

  NodeId first{};
};

TEST_F(Room, ANewlyFullHolderLosesOnlyTheShardsThatDoNotFit) {
  Set(first, &Condition::disk_full, true);
  Set(first, &Condition::newly_full, true);
  EXPECT_EQ(Settle(), 0);
  Set(first, &Condition::room_bytes, 71 * kGiB);
  Settle();
  EXPECT_EQ(Has(first, Duty::kMerger), 70);
  Set(first, &Condition::newly_full, false);
  Settle();
  EXPECT_EQ(Has(first, Duty::kMerger), 0);
}

TEST_F(Room, FilesThatAHolderMustStillKeepCountUntilItIsReleased) {
  const NodeId added = Join(Role::kMerge);
  Set(added, &Condition::room_bytes, 100 * kGiB);
  for (ShardId shard = 0; shard < 80; ++shard) NoteFiles(shard, fleet->placement(shard)->Holders(), {added});
  EXPECT_TRUE(fleet->HasSpaceNow(fleet->Of(added), 0));
  EXPECT_FALSE(fleet->HasSpaceNow(fleet->Of(added), 80));
  Settle();
  ASSERT_GT(Has(added, Duty::kMerger), 0);
  EXPECT_LT(*fleet->Of(added).shards(Duty::kMerger).rbegin(), 80);

  const uint64_t version = fleet->version();
  for (ShardId shard = 0; shard < 80; ++shard) NoteFiles(shard, fleet->placement(shard)->Holders(), {});
  EXPECT_GT(fleet->version(), version);
  EXPECT_TRUE(fleet->HasSpaceNow(fleet->Of(added), 80));
}

TEST_F(Room, ShardsThatCanNeverArriveLeaveThoughNoneSettles) {
  for (const ShardId shard : fleet->Of(first).shards(Duty::kMerger))
    NoteFiles(shard, fleet->placement(shard)->backups, {});
  Set(first, &Condition::room_bytes, 81 * kGiB);
  EXPECT_EQ(BalanceUnsettled(), 0);
  Set(first, &Condition::room_bytes, 51 * kGiB);
  EXPECT_EQ(BalanceUnsettled(), 30);
}

TEST_F(Room, ItIsNewsWhenTheShardsOfANewlyFullHolderOutgrowIt) {
  Set(first, &Condition::disk_full, true);
  Set(first, &Condition::newly_full, true);
  const ShardId shard = *fleet->Of(first).shards(Duty::kMerger).begin();
  const uint64_t version = fleet->version();
  fleet->NoteBytesOf(shard, 100 * kGiB);
  EXPECT_EQ(fleet->version(), version);
  fleet->NoteBytesOf(shard, 130 * kGiB);
  EXPECT_GT(fleet->version(), version);
}

TEST_F(Capacity, ABackupMovesToEndTheNeedForAStandInThatRefusesTheOldFiles) {
  Reset(1);
  for (const unsigned zone : {1, 2}) {
    for (const Role role : {Role::kWrite, Role::kMerge}) Add(role, static_cast<unsigned>(nodes.size()), zone);
  }
  LayOutAndRefine();
  const Process merger = fleet->placement(0)->mergers.at(0);
  const auto home = static_cast<unsigned>(merger.zone);
  for (const unsigned machine : {10, 11}) Add(Role::kBackup, machine, home);
  Settle();
  const Placement before = fleet->placement(0).value();
  ASSERT_EQ(before.mergers.size(), 2);
  std::vector<Process> whole = before.backups;
  whole.push_back(merger);
  fleet->NoteFiles(0, {whole, before.Holders(), {}, true});

  const NodeId distant = Add(Role::kBackup, 12, 3 - home);
  RepairAll();
  Balance(*fleet, {Readiness::kCopyingFiles});
  EXPECT_EQ(Has(distant, Duty::kBackup), 1);
  EXPECT_EQ(fleet->placement(0)->mergers, std::vector{merger});
}

TEST_F(Room, ADipMovesNothing) {
  Set(first, &Condition::usual_room_bytes, 200 * kGiB);
  Set(first, &Condition::room_bytes, 150 * kGiB);
  EXPECT_EQ(Settle(), 0);
  Set(first, &Condition::usual_room_bytes, 150 * kGiB);
  EXPECT_GT(Settle(), 0);
}

TEST_F(Capacity, TheSwingOfGarbageMovesNothing) {
  BuildApart(2);
  Set(Nth(Role::kMerge, 0), &Condition::room_bytes, 400 * kGiB);
  Set(Nth(Role::kMerge, 1), &Condition::room_bytes, 4000 * kGiB);
  fleet->NoteShardBytes(1400 * kMiB);
  EXPECT_GT(Settle(), 0);
  for (const uint64_t mib : {1000, 1500, 1100, 1400}) {
    fleet->NoteShardBytes(mib * kMiB);
    EXPECT_EQ(Settle(), 0);
  }
}

}  // namespace
}  // namespace tercet::control::capacity_test
