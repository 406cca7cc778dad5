// A scan across shards outlasts the epochs that it has cut, unless one of them may have hidden a write from it.

#include <gmock/gmock.h>

#include "scan/rig.h"

namespace tercet::test::epochs_test {
namespace {

using testing::ElementsAre;

// The key's shard moves from `first` to `heir`.
class ScanOverEpochs : public testing::Test {
 protected:
  ScanOverEpochs() {
    cluster.DataOf(key)[key] = "old";
    cluster.List();
  }

  void Begin() {
    first.coordinator.Gather({.range = RangeOfPrefix("{k}")}, [this](Result<Answer> got) { answer = std::move(got); });
    cluster.world.RunFor(30ms);
  }
  std::vector<std::string> Rows() {
    EXPECT_TRUE(cluster.world.RunUntil([this] { return answer.has_value(); }, 10s));
    return Describe(answer.value().value());
  }
  void SealFor(FakeOwner& next) {
    cluster.Propose(shard, next);
    first.Seal(shard);
  }
  // As the next epoch would commit it from the log.
  void LeaveInDoubt(const std::string& written) {
    std::string batch;
    AppendMutation(batch, {written, "new"}, kKiB);
    first.participant.OnLeftInDoubt(shard, batch);
  }
  void Commit(FakeOwner& owner, const std::string& value) {
    std::string batch;
    AppendMutation(batch, {key, value}, kKiB);
    owner.participant.OnCommitted(shard, batch);
    owner.shards.at(shard).data[key] = value;
  }
  FakeOwner& After(size_t places) { return cluster.owners[(shard + places) % 3]; }
  uint64_t new_starts() const { return cluster.world.counter("scan.retried") + cluster.world.counter("scan.conflict"); }

  Cluster cluster{1, 4};
  const std::string key = "{k}";
  const ShardId shard = cluster.ShardOfKey(key);
  FakeOwner& first = After(0);
  FakeOwner& heir = After(1);
  std::optional<Result<Answer>> answer;
};

TEST_F(ScanOverEpochs, ASealedShardIsCutAndItsHeirVouchesForIt) {
  SealFor(heir);
  LeaveInDoubt("out of the range");
  Begin();
  EXPECT_FALSE(answer);
  cluster.Move(shard, heir);
  Commit(heir, "new");
  EXPECT_THAT(Rows(), ElementsAre("{k} = 3:old"));
  EXPECT_EQ(new_starts(), 0);
}

TEST_F(ScanOverEpochs, AnOwnerThatStaysVouchesForItself) {
  SealFor(first);
  Begin();
  cluster.Move(shard, first);
  EXPECT_THAT(Rows(), ElementsAre("{k} = 3:old"));
  EXPECT_EQ(new_starts(), 0);
}

TEST_F(ScanOverEpochs, AnHeirThatTheMapDoesNotShowYetIsReadInsteadOfTheOldOwner) {
  cluster.Move(shard, heir);
  Commit(heir, "new");
  Begin();
  EXPECT_THAT(Rows(), ElementsAre("{k} = 3:new"));
  EXPECT_EQ(new_starts(), 0);
}

TEST_F(ScanOverEpochs, AWriteInDoubtSpoilsTheCut) {
  SealFor(heir);
  LeaveInDoubt(key);
  Begin();
  cluster.Move(shard, heir);
  cluster.DataOf(key)[key] = "new";
  EXPECT_THAT(Rows(), ElementsAre("{k} = 3:new"));
}

TEST_F(ScanOverEpochs, AlsoIfItsOwnerStaysAndServesAgainBeforeTheCheck) {
  first.before_pin = [this] {
    cluster.world.After(1us, [this] {
      first.Seal(shard);
      LeaveInDoubt(key);
      cluster.Move(shard, first);
      cluster.DataOf(key)[key] = "new";
    });
  };
  Begin();
  EXPECT_THAT(Rows(), ElementsAre("{k} = 3:new"));
}

// The heir may have committed the same record before the check.
TEST_F(ScanOverEpochs, SoDoesOneThatADeposedOwnerCommitsAfterTheCheck) {
  first.before_confirm = [this] {
    Commit(first, "new");
    cluster.Propose(shard, heir);
    cluster.Move(shard, heir);
  };
  Begin();
  EXPECT_THAT(Rows(), ElementsAre("{k} = 3:new"));
}

TEST_F(ScanOverEpochs, NoHeirVouchesPastAThirdOwner) {
  SealFor(heir);
  Begin();
  cluster.Move(shard, After(2));
  Commit(After(2), "new");
  cluster.Move(shard, heir);
  EXPECT_THAT(Rows(), ElementsAre("{k} = 3:new"));
}

TEST_F(ScanOverEpochs, NoHeirVouchesThatIsDeposed) {
  SealFor(heir);
  Begin();
  cluster.Move(shard, heir);
  cluster.Move(shard, After(2));
  Commit(After(2), "new");
  cluster.world.After(10ms, [this] { cluster.Publish(shard); });
  EXPECT_THAT(Rows(), ElementsAre("{k} = 3:new"));
}

TEST_F(ScanOverEpochs, AScanDoesNotWaitOutAnOwnerThatIsDown) {
  heir.host.Pause(true);
  Begin();
  const Instant began = cluster.world.Now();
  cluster.map.nodes.at(heir.peers.self().node).up = false;
  for (const auto& [id, moved] : heir.shards) {
    cluster.Move(id, first);
    cluster.Publish(id);
  }
  EXPECT_THAT(Rows(), ElementsAre("{k} = 3:old"));
  EXPECT_LT(cluster.world.Now() - began, Settings().request_timeout / 2);
}

}  // namespace
}  // namespace tercet::test::epochs_test
