#include "whole/harness/disks.h"
#include "whole/harness/script.h"

namespace tercet::whole::removal_test {
namespace {

using testing::HasSubstr;
using testing::Not;

// One shard, whose deep files are on merge-1 and backup-1 alone.
class Removal : public Script {
 protected:
  Removal() : Script({.shards = 1, .writes = 2, .merges = 1, .backups = 1}) {}

  std::string Refusal(const std::string& name, Duration limit) {
    const Result<> removed = cluster.Remove(name, limit);
    return removed ? "removed" : removed.error().message;
  }
  // With no marks, a shard that lacks a member waits for an operator.
  void BlackOutAndLoseMarks() {
    for (const std::string& name : cluster.Nodes()) {
      cluster.host(name).CutPower();
      std::ignore = cluster.host(name).drive().Remove("node/marks");
    }
  }
  // Leaves the process running.
  void RemoveOnly(const std::string& name, int most_tries = 300) {
    for (int tries = 0; !Ask(name).value().finished; world.RunFor(100ms)) ASSERT_LT(++tries, most_tries);
    world.RunFor(2s);
  }
  Result<AdminClient::Removal> Ask(const std::string& name) {
    return cluster.Await<AdminClient::Removal>([&](auto done) { cluster.admin().Remove(name, done); });
  }
  std::vector<std::string> Listed() {
    std::vector<std::string> names;
    const nlohmann::json status = cluster.Status().value();
    for (const auto& node : status.at("nodes")) names.push_back(node.at("name"));
    return names;
  }
  void LeaveTheOnlyFilesOnADownBackup() {
    Put("k", "deep");
    HandOver();
    cluster.host("backup-1").CutPower();
    Wipe("merge-1");
    Start("merge-1");
    cluster.Add(Role::kBackup);
    world.RunFor(3s);
  }
  void GiveUpTheFilesOfADownMergeNode() {
    Put("k", "deep");
    HandOver();
    cluster.host("merge-1").CutPower();
    Wipe("backup-1");
    Start("backup-1");
    cluster.Add(Role::kMerge);
    world.RunFor(1min);
    ASSERT_TRUE(Succeeded(cluster.Salvage({.accept_loss = true})));
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
};

TEST_F(Removal, ADownNodeIsNotForgottenBeforeTheOtherCopiesAreVerified) {
  cluster.shape().settings.copy_bytes_per_second = 4 * kMiB;
  for (const char* name : {"merge-1", "backup-1"}) Start(name);
  const std::string spare = cluster.Add(Role::kBackup);
  const std::string value = Noise(100'000);
  for (int key = 0; key < 200; ++key) Put(std::to_string(key), value);
  HandOver();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  cluster.Stop(spare);
  world.RunFor(5s);
  for (const char* name : {"merge-1", "backup-1"}) {
    sim::Drive& drive = cluster.host(name).drive();
    std::vector<std::string> values;
    for (const auto& [path, content] : drive.Save().files) {
      if (path.ends_with(".data") && content.size() >= value.size()) values.push_back(path);
    }
    ASSERT_TRUE(drive.Damage(values.at(values.size() / 2), 50'000));
  }
  EXPECT_THAT(Refusal(spare, 1min), HasSubstr("keep its disk"));
  Start(spare);
  EXPECT_TRUE(Succeeded(cluster.Remove(spare)));
  for (int key = 0; key < 200; ++key) ASSERT_EQ(Read(std::to_string(key)), Values{value});
}

TEST_F(Removal, ADownNodeWithTheOnlyFilesIsNotForgottenAndDrainsWhenItReturns) {
  LeaveTheOnlyFilesOnADownBackup();
  EXPECT_THAT(Refusal("backup-1", 2min), HasSubstr("keep its disk"));
  Start("backup-1");
  EXPECT_TRUE(Succeeded(cluster.Remove("backup-1")));
  EXPECT_EQ(Read("k"), Values{"deep"});
}

TEST_F(Removal, ItIsForgottenOnceASalvageHasAcceptedTheLoss) {
  LeaveTheOnlyFilesOnADownBackup();
  EXPECT_THAT(Refusal("backup-1", 30s), HasSubstr("tercet salvage"));
  ASSERT_TRUE(Succeeded(cluster.Salvage({.accept_loss = true})));
  EXPECT_TRUE(Succeeded(cluster.Remove("backup-1")));
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
}

TEST_F(Removal, ADeadNodeIsForgottenAsSoonAsItsCopiesAreMadeGood) {
  Put("k", "deep");
  HandOver();
  cluster.host("backup-1").CutPower();
  cluster.Add(Role::kBackup);
  world.RunFor(1s);
  EXPECT_TRUE(Succeeded(cluster.Remove("backup-1", 5s)));
  Wipe("merge-1");
  Start("merge-1");
  EXPECT_EQ(Read("k"), Values{"deep"});
}

// The write is on the owner and the backup. The backup then loses it unknowingly, so only the owner has it.
TEST_F(Removal, AnEpochChangeStillWaitsForADeadMember) {
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  const sim::DiskImage image = cluster.host("backup-1").drive().Save();
  cluster.host(members[1]).CutPower();
  ASSERT_EQ(client.Run(Set("k", "v"), members[0]).error, "");
  cluster.host(members[0]).CutPower();
  cluster.host("backup-1").CutPower();
  cluster.host("backup-1").drive().Restore(image);
  Start("backup-1");
  Start(members[1]);
  world.RunFor(3s);

  EXPECT_THAT(Refusal(members[0], 5min), HasSubstr("keep its disk"));
  Start(members[0]);
  SalvageBesideAnImage();
  EXPECT_EQ(Read("k"), Values{"v"});
}

TEST_F(Removal, ADrainThatHasBegunIsNeverReportedAsRefused) {
  ASSERT_FALSE(Ask("write-2").value().finished);
  for (const char* name : {"write-2", "backup-1"}) cluster.host(name).Kill();
  world.RunFor(3s);
  EXPECT_THAT(Ask("write-2").value().progress, HasSubstr("two machines"));
  Start("backup-1");
  world.RunFor(3s);
  ASSERT_THAT(cluster.Salvage().value(), HasSubstr("loses nothing unless"));
  EXPECT_TRUE(Succeeded(cluster.Remove("write-2")));
}

TEST_F(Removal, NoneEndsWhileAnEmptyEtcdIsBeingRebuilt) {
  const std::string idle = cluster.Add(Role::kMerge);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  cluster.etcd().Wipe();
  Start("control-1");
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("control.elected") == 2; }, 10s));
  world.RunFor(1s);
  EXPECT_TRUE(Succeeded(cluster.Remove(idle)));
  EXPECT_EQ(world.counter("control.rebuilt"), 1);
}

TEST_F(Removal, ANodeThatKeepsNothingStaysWhileAShardMayNeedItsAnswer) {
  const std::string idle = cluster.Add(Role::kMerge);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  const std::string owner = cluster.OwnerOf("k");
  cluster.host(owner).CutPower();
  Start("backup-1");
  world.RunFor(3s);
  EXPECT_THAT(Refusal(idle, 10s), HasSubstr("until every shard serves"));
  Start(owner);
  EXPECT_TRUE(Succeeded(cluster.Remove(idle)));
}

// Its owner is dead, and nobody knows yet. The proposal that replaces the newcomer's will have to seal that one too.
TEST_F(Removal, ANodeStaysWhileAProposalThatNamedItIsNotSuperseded) {
  for (Duration delay = 0ms; delay < 600ms; delay += 20ms) {
    Cluster fresh(1, {.shards = 4, .writes = 2, .merges = 1, .backups = 3});
    ASSERT_TRUE(Succeeded(fresh.AwaitHealthy()));
    fresh.host("write-2").CutPower();
    const std::string newcomer = fresh.Add(Role::kWrite);
    while (fresh.Status().value().at("nodes").size() < fresh.Nodes().size()) fresh.world().RunFor(1ms);
    fresh.world().RunFor(delay);
    const auto ask = [&](auto done) { fresh.admin().Remove(newcomer, done); };
    for (int tries = 0; !fresh.Await<AdminClient::Removal>(ask).value().finished; fresh.world().RunFor(10ms))
      ASSERT_LT(++tries, 3000);
    fresh.Retire(newcomer);
    fresh.world().RunFor(10s);
    EXPECT_EQ(fresh.Status().value().at("shards").at("serving"), 4) << delay / 1ms;
  }
}

TEST_F(Removal, ANodeThatHasJustDiedIsNotRemovedOnTheWordOfAnOldReport) {
  const std::string idle = cluster.Add(Role::kMerge);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  cluster.host(idle).CutPower();
  const uint64_t downs = world.counter("control.node_down");
  ASSERT_TRUE(Succeeded(cluster.Remove(idle)));
  EXPECT_GT(world.counter("control.node_down"), downs);
}

TEST_F(Removal, OneThatEtcdForgetsCanBeDoneAgain) {
  const auto image = cluster.etcd().Snapshot();
  RemoveOnly("write-2", 100);
  cluster.etcd().RollBack(image);
  Start("control-1");
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_TRUE(Succeeded(cluster.Remove("write-2")));
}

TEST_F(Removal, ARemovedProcessStaysOutWhenEtcdIsEmptiedOrGoesBack) {
  const std::string gone = cluster.Add(Role::kBackup);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  const auto image = cluster.etcd().Snapshot();
  RemoveOnly(gone);
  for (const auto& etcd : {image, sim::FakeEtcd::Image{}}) {
    cluster.etcd().RollBack(etcd);
    Start("control-1");
    world.RunFor(15s);
    EXPECT_THAT(Listed(), Not(testing::Contains(gone)));
    EXPECT_THAT(Names(cluster.PlacementOf("k").backups), testing::ElementsAre("backup-1"));
  }
}

TEST_F(Removal, AnOldRecordOfOneDoesNotSpeakForTheNodeThatJoinedAgain) {
  const std::string other = cluster.Add(Role::kBackup);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  RemoveOnly("backup-1");
  const auto image = cluster.etcd().Snapshot();
  Start("backup-1");
  Wipe(other);
  Put("k", "deep");
  HandOver();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  for (const char* name : {"control-1", "backup-1"}) cluster.host(name).Kill();
  cluster.etcd().RollBack(image);
  Start("control-1");
  world.RunFor(8s);
  EXPECT_THAT(Listed(), testing::Contains("backup-1"));
  EXPECT_THAT(Refusal("backup-1", 30s), HasSubstr("one machine only"));
}

TEST_F(Removal, ANodeThatOnlyAnOldEpochNamesIsForgotten) {
  cluster.Add(Role::kWrite);
  cluster.Add(Role::kBackup);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  world.RunFor(2min);
  cluster.host("backup-1").CutPower();
  ASSERT_TRUE(Succeeded(cluster.Remove(cluster.OwnerOf("k"))));
  world.RunFor(2s);  // Until then the controller's folder has its name.
  cluster.host("control-1").Kill();
  cluster.etcd().Wipe();
  for (const std::string& name : cluster.Nodes()) cluster.host(name).Pause(name != "backup-1");
  for (const char* name : {"backup-1", "control-1"}) Start(name);
  world.RunFor(5s);
  ASSERT_THAT(Listed(), testing::Contains(HasSubstr("unknown-")));
  for (const std::string& name : cluster.Nodes()) cluster.host(name).Pause(false);
  world.RunFor(30s);
  EXPECT_THAT(Listed(), testing::UnorderedElementsAreArray(cluster.Nodes()));
}

TEST_F(Removal, AFounderStaysForgottenWhenEtcdIsEmptiedInTheFirstMinute) {
  ASSERT_TRUE(Succeeded(cluster.Remove("write-2")));
  world.RunFor(2s);
  cluster.etcd().Wipe();
  Start("control-1");
  world.RunFor(15s);
  EXPECT_THAT(Listed(), testing::UnorderedElementsAreArray(cluster.Nodes()));
}

TEST_F(Removal, AnOldEtcdDoesNotHaltANodeWhoseNameHadAnotherRole) {
  const std::string name = cluster.Add(Role::kMerge);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  const auto image = cluster.etcd().Snapshot();
  RemoveOnly(name);
  Wipe(name);
  cluster.edit_flags = [](NodeOptions& options) { options.role = Role::kBackup; };
  Start(name);
  world.RunFor(10s);
  cluster.etcd().RollBack(image);
  Start("control-1");
  world.RunFor(10s);
  EXPECT_EQ(cluster.host(name).halt_reason(), "");
  EXPECT_TRUE(Names(cluster.PlacementOf("k").backups).size() == 2 && cluster.AwaitHealthy());
}

TEST_F(Removal, ANodeWithFilesSetAsideIsNotLetGo) {
  GiveUpTheFilesOfADownMergeNode();
  Start("merge-1");
  world.RunFor(100ms);
  EXPECT_THAT(Refusal("merge-1", 30s), HasSubstr("set-aside/"));
}

TEST_F(Removal, FilesSetAsideMakeItRefusedOnlyIfTheDrainHasNotBegun) {
  GiveUpTheFilesOfADownMergeNode();
  Start("merge-1");
  world.RunFor(10s);
  EXPECT_THAT(Ask("merge-1").error().message, HasSubstr("set-aside/"));
  EXPECT_THAT(cluster.Status().value().dump(), Not(HasSubstr("draining")));
}

TEST_F(Removal, ADrainThatMeetsFilesSetAsideWaitsUntilTheyAreGone) {
  GiveUpTheFilesOfADownMergeNode();
  Start("merge-1");
  world.RunFor(100ms);
  ASSERT_FALSE(Ask("merge-1").value().finished);
  world.RunFor(10s);
  const auto waiting = Ask("merge-1");
  ASSERT_TRUE(Succeeded(waiting));
  EXPECT_THAT(waiting->progress, HasSubstr("set-aside/"));
  DeleteSetAside(cluster, "merge-1");
  EXPECT_TRUE(Succeeded(cluster.Remove("merge-1")));
}

TEST_F(Removal, TheLastMergeNodeStaysIfTheOtherDiesDuringItsDrain) {
  const std::string other = cluster.Add(Role::kMerge);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ASSERT_FALSE(Ask("merge-1").value().finished);
  world.RunFor(5s);
  cluster.host(other).CutPower();
  world.RunFor(3s);
  EXPECT_THAT(Refusal("merge-1", 30s), HasSubstr("suspended: can't remove merge-1: no merge node"));
  EXPECT_THAT(Refusal("merge-1", 1s), HasSubstr("full or failing do not count"));
  Start(other);
  EXPECT_TRUE(Succeeded(cluster.Remove("merge-1")));
}

TEST_F(Removal, ASalvageThatIsSaidToLoseNothingWaitsForFilesOnAMachineThatIsOnlyLate) {
  Put("k", "deep");
  HandOver();
  BlackOutAndLoseMarks();
  for (const char* name : {"write-1", "write-2"}) Start(name);
  for (const Role role : {Role::kMerge, Role::kBackup}) cluster.Add(role);
  world.RunFor(90s);
  ASSERT_THAT(cluster.Salvage().value(), HasSubstr("loses nothing unless"));
  world.RunFor(1min);
  EXPECT_THAT(Stuck(), HasSubstr("deep files"));
  Start("merge-1");
  EXPECT_EQ(Read("k"), Values{"deep"});
}

TEST_F(Removal, AMachineThatNeverReturnsFromABlackoutGoesAfterASalvageThatLosesNothing) {
  Put("{k}deep", "v");
  HandOver();
  Put("k", "v");
  const std::string owner = cluster.OwnerOf("k");
  BlackOutAndLoseMarks();
  for (const std::string& name : cluster.Nodes()) {
    if (name != owner) Start(name);
  }
  world.RunFor(1min);
  EXPECT_THAT(Stuck(), HasSubstr(owner + " to come back"));
  EXPECT_THAT(Refusal(owner, 1min), HasSubstr("tercet salvage"));
  EXPECT_THAT(cluster.Salvage().value(), HasSubstr("loses nothing unless"));
  EXPECT_TRUE(Succeeded(cluster.Remove(owner, 5s)));
  EXPECT_EQ(Read("{k}deep"), Values{"v"});
  EXPECT_EQ(Read("k"), Values{"v"});
}

}  // namespace
}  // namespace tercet::whole::removal_test
