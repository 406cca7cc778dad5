#include <random>

#include "control/planning.h"

namespace tercet::control::standbys_test {
namespace {

// The parameters are the numbers of write nodes and of zones. There are a third as many merge nodes and backups.
class Standbys : public Planning, public testing::WithParamInterface<std::tuple<unsigned, unsigned>> {
 protected:
  Standbys() {
    Reset(1024);
    for (unsigned i = 0; i < writers; ++i) {
      Join(Role::kWrite, i);
      if (i >= writers / 3) continue;
      Join(Role::kMerge, i);
      Join(Role::kBackup, i);
    }
    LayOutAndRefine();
  }

  void Join(Role role, unsigned number) { Add(role, nodes.size(), zones == 0 ? 0 : 1 + number % zones); }
  void Set(NodeId node, Presence presence) {
    Change(node, [presence](Condition& condition) { condition.presence = presence; });
  }

  // The most that a write node would gain by the loss of any other, against an even share.
  double WorstGain() const {
    uint32_t most = 0;
    for (const Worker* owner : fleet->Alive(Role::kWrite)) {
      for (const auto& [standby, shards] : owner->standbys) most = std::max(most, shards);
    }
    return most / static_cast<double>(fleet->Quota(Role::kWrite, Duty::kOwner));
  }

  // Returns how many shards have another owner once the moves have ended.
  size_t SettleAndCountOwners() {
    std::vector<Process> before;
    before.reserve(fleet->shard_count());
    for (ShardId shard = 0; shard < fleet->shard_count(); ++shard) before.push_back(fleet->placement(shard)->owner());
    Settle();
    size_t moved = 0;
    for (ShardId shard = 0; shard < before.size(); ++shard) moved += fleet->placement(shard)->owner() != before[shard];
    return moved;
  }

  const unsigned writers = std::get<0>(GetParam());
  const unsigned zones = std::get<1>(GetParam());
};

TEST_P(Standbys, NoHeirGainsOverAQuarterAndFewShardsMoveAgain) {
  std::mt19937 random(1);
  for (int kills = 0; kills < 6; ++kills) {
    EXPECT_LE(WorstGain(), 0.25) << "after " << kills;
    const Worker& lost = *fleet->Alive(Role::kWrite)[random() % writers];
    const size_t owned = lost.shards(Duty::kOwner).size();
    Set(lost.id(), Presence::kGone);
    RepairAll();
    const size_t moved = SettleAndCountOwners();
    EXPECT_LE(moved, owned / 2);
    RecordProperty(fmt::format("kill_{}", kills), fmt::format("{} of {} move again", moved, owned));
    // The node returns, or another takes its place.
    if (kills % 2 == 0) {
      Set(lost.id(), Presence::kUp);
    } else {
      Add(Role::kWrite, nodes.size(), static_cast<unsigned>(lost.process.zone));
    }
    Settle();
  }
  EXPECT_LE(WorstGain(), 0.25);
}

TEST_P(Standbys, TheOtherZonesShareALostOneEvenly) {
  if (zones == 0) return;
  std::vector<NodeId> zone = nodes;
  std::erase_if(zone, [this](NodeId node) { return fleet->Of(node).process.zone != ZoneId{2}; });
  for (const NodeId node : zone) Set(node, Presence::kGone);
  RepairAll();
  const size_t quota = fleet->Quota(Role::kWrite, Duty::kOwner);
  for (const Worker* heir : fleet->Alive(Role::kWrite)) EXPECT_LE(heir->shards(Duty::kOwner).size(), quota * 11 / 10);
  EXPECT_LE(SettleAndCountOwners(), fleet->shard_count() / 50);
  for (const NodeId node : zone) Set(node, Presence::kUp);
  Settle();
  for (const NodeId node : zone) {
    if (fleet->Of(node).role != Role::kWrite) continue;
    EXPECT_GE(fleet->Of(node).shards(Duty::kOwner).size() + 1, fleet->shard_count() * 97 / 100 / writers);
  }
  EXPECT_LE(WorstGain(), 0.25);
}

// As release 0.5.0 laid a cluster out.
TEST_P(Standbys, TwoForEachOwnerAreSpreadWithOneChangeOfEachShard) {
  std::map<NodeId, std::map<uint64_t, Process>> pairs;
  for (ShardId shard = 0; shard < fleet->shard_count(); ++shard) {
    Placement placement = *fleet->placement(shard);
    Process& standby = placement.members[1];
    const uint64_t half = zones == 0 ? shard % 2 : ZoneKey(standby);
    standby = pairs[placement.owner().node].try_emplace(half, standby).first->second;
    fleet->Assign(shard, placement);
  }
  ASSERT_GE(WorstGain(), 0.3);

  const size_t moves = Settle();
  RecordProperty("moves", static_cast<int>(moves));
  EXPECT_LE(moves, fleet->shard_count());
  EXPECT_LE(WorstGain(), 0.25);
}

INSTANTIATE_TEST_SUITE_P(Fleets, Standbys, testing::Combine(testing::Values(9, 18, 63), testing::Values(0, 3)));

}  // namespace
}  // namespace tercet::control::standbys_test
