#include <array>
#include <numeric>
#include <random>

#include "control/planning.h"

namespace tercet::control::locality_test {
namespace {

constexpr std::array kRoles = {Role::kWrite, Role::kBackup, Role::kMerge, Role::kWrite, Role::kBackup};

// One node a machine, and 16 shards for each owner. A placement that ignores peers gives a node 30 or more of them.
class Locality : public Planning {
 protected:
  void Begin(size_t size, size_t shards) {
    Reset(shards);
    live_.clear();
    for (size_t i = 0; i < size; ++i) Join(kRoles[i % kRoles.size()]);
    LayOutAndRefine();
  }

  void Join(Role role) { live_.push_back(Add(role, nodes.size())); }
  NodeId AnyNode() { return live_[random_() % live_.size()]; }
  void Set(NodeId node, Presence presence) {
    Change(node, [presence](Condition& condition) { condition.presence = presence; });
  }
  void Lose(NodeId node) {
    Set(node, Presence::kGone);
    std::erase(live_, node);
  }

  // Returns how many times a node was given a shard's files to copy.
  size_t SettleAndCountCopies() {
    std::vector<std::vector<Process>> before;
    before.reserve(fleet->shard_count());
    for (ShardId shard = 0; shard < fleet->shard_count(); ++shard) before.push_back(fleet->placement(shard)->Holders());
    Settle();
    size_t copies = 0;
    for (ShardId shard = 0; shard < fleet->shard_count(); ++shard) {
      for (const Process& holder : fleet->placement(shard)->Holders())
        copies += Contains(before[shard], holder) ? 0 : 1;
    }
    return copies;
  }

  size_t Held(NodeId node) const {
    return fleet->Of(node).shards(Duty::kMerger).size() + fleet->Of(node).shards(Duty::kBackup).size();
  }

  void ExpectFewPeersAndEvenShares(double mean_peers, size_t most_peers) {
    const std::multiset<size_t> peers = PeerCounts();
    EXPECT_LE(static_cast<double>(std::reduce(peers.begin(), peers.end())) / static_cast<double>(peers.size()),
              mean_peers);
    EXPECT_LE(*peers.rbegin(), most_peers);
    for (const auto& [role, duty] :
         {std::pair(Role::kWrite, Duty::kOwner), {Role::kMerge, Duty::kMerger}, {Role::kBackup, Duty::kBackup}}) {
      const auto quota = static_cast<double>(fleet->Quota(role, duty));
      for (const Worker* node : fleet->Alive(role)) EXPECT_NEAR(node->shards(duty).size(), quota, quota / 10 + 1);
    }
  }

  const std::vector<std::pair<size_t, size_t>> sizes = {{40, 256}, {160, 1024}};

 private:
  std::vector<NodeId> live_;
  std::mt19937 random_{1};
};

TEST_F(Locality, ShortAbsencesLeaveNoTrace) {
  for (const auto& [size, shards] : sizes) {
    Begin(size, shards);
    const std::multiset<size_t> before = PeerCounts(false);
    const std::multiset<size_t> with_standbys = PeerCounts();
    for (size_t left = size; left > 0; --left) {
      const NodeId node = AnyNode();
      Set(node, Presence::kAway);
      RepairAll();
      Set(node, Presence::kUp);
      ASSERT_EQ(SettleAndCountCopies(), 0);
    }
    EXPECT_EQ(PeerCounts(false), before);
    // Nothing favours a standby that returns over its substitute.
    const std::multiset<size_t> after = PeerCounts();
    EXPECT_LE(std::reduce(after.begin(), after.end()), std::reduce(with_standbys.begin(), with_standbys.end()));
    EXPECT_LE(*after.rbegin(), *with_standbys.rbegin() + 1);
  }
}

TEST_F(Locality, LongAbsencesLeaveFewPeers) {
  for (const auto& [size, shards] : sizes) {
    Begin(size, shards);
    for (size_t left = size; left > 0; --left) {
      const NodeId node = AnyNode();
      for (const Presence presence : {Presence::kGone, Presence::kUp}) {
        Set(node, presence);
        Settle();
      }
    }
    ExpectFewPeersAndEvenShares(10, 14);
  }
}

TEST_F(Locality, ReplacingNodesLeavesFewPeersAndCopiesLittleElse) {
  for (const auto& [size, shards] : sizes) {
    Begin(size, shards);
    size_t copies = 0;
    size_t needed = 0;
    for (size_t left = size; left > 0; --left) {
      const NodeId node = AnyNode();
      needed += Held(node);
      Lose(node);
      copies += SettleAndCountCopies();
      Join(fleet->Of(node).role);
      copies += SettleAndCountCopies();
      needed += Held(nodes.back());
    }
    ExpectFewPeersAndEvenShares(10, 24);
    EXPECT_LE(copies, needed * 11 / 10);
  }
}

TEST_F(Locality, GrowingNodeByNodeLeavesFewPeers) {
  for (const auto& [size, shards] : sizes) {
    Begin(10, shards);
    for (size_t count = 10; count < size; ++count) {
      Join(kRoles[count % kRoles.size()]);
      Settle();
    }
    ExpectFewPeersAndEvenShares(10, 24);
  }
}

}  // namespace
}  // namespace tercet::control::locality_test
