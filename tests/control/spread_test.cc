#include <numeric>
#include <random>

#include "control/planning.h"

namespace tercet::control::spread_test {
namespace {

// The parameters are the numbers of backups and of zones. There are as many write nodes, and half as many merge nodes.
class Spreading : public Planning, public testing::WithParamInterface<std::tuple<unsigned, unsigned>> {
 protected:
  Spreading() {
    Reset(1024);
    for (unsigned i = 0; i < backups; ++i) {
      Join(Role::kWrite, i);
      Join(Role::kBackup, i);
      if (i < backups / 2) Join(Role::kMerge, i);
    }
    LayOutAndRefine();
  }

  void Join(Role role, unsigned number) { Add(role, nodes.size(), zones == 0 ? 0 : 1 + number % zones); }

  // Returns how many times sooner the copies are back than if one node had to send or to take them all.
  double Lose(const Worker& lost) {
    std::map<ShardId, Placement> before;
    for (const ShardId shard : lost.shards(Duty::kBackup)) before[shard] = *fleet->placement(shard);
    Change(lost.id(), [](Condition& condition) { condition.presence = Presence::kGone; });
    RepairAll();
    std::map<std::pair<NodeId, bool>, size_t> work;
    size_t most = 0;
    for (const auto& [shard, old] : before) {
      for (const Process& backup : fleet->placement(shard)->backups)
        most = std::max(most, ++work[{backup.node, old.HasBackup(backup)}]);
    }
    return static_cast<double>(before.size()) / static_cast<double>(most);
  }

  void Record(const std::string& when) {
    std::set<std::set<NodeId>> sets;
    for (ShardId shard = 0; shard < fleet->shard_count(); ++shard) {
      std::set<NodeId> holders;
      for (const Process& holder : fleet->placement(shard)->Holders()) holders.insert(holder.node);
      sets.insert(holders);
    }
    const std::multiset<size_t> peers = PeerCounts();
    RecordProperty(when, fmt::format("{} sets of holders; peers {} and at most {}", sets.size(),
                                     std::reduce(peers.begin(), peers.end()) / peers.size(), *peers.rbegin()));
  }

  const unsigned backups = std::get<0>(GetParam());
  const unsigned zones = std::get<1>(GetParam());
  // With zones, the lost backup's own must take all.
  const double possible = std::min<double>(kSpread, backups / std::max<double>(zones, 1) - 1);
};

TEST_P(Spreading, ManyBackupsSendAndTakeWhatALostOneHadEvenAfterManyReplacements) {
  std::mt19937 random(1);
  std::vector<double> gains;
  Record("new");
  for (unsigned i = 0; i < backups; ++i) {
    const Worker& lost = *fleet->Alive(Role::kBackup)[random() % backups];
    gains.push_back(Lose(lost));
    Settle();
    Add(Role::kBackup, nodes.size(), static_cast<unsigned>(lost.process.zone));
    Settle();
  }
  const double mean = std::reduce(gains.begin(), gains.end()) / backups;
  RecordProperty("gain", fmt::format("{:.1f} at first, and {:.1f} on average", gains.front(), mean));
  Record("replaced");
  EXPECT_GE(gains.front(), 0.4 * possible);
  EXPECT_GE(mean, 0.5 * possible);
}

INSTANTIATE_TEST_SUITE_P(Fleets, Spreading, testing::Combine(testing::Values(6, 12, 30), testing::Values(0, 3)));

}  // namespace
}  // namespace tercet::control::spread_test
