#include "control/admin/purger.h"
#include "whole/harness/script.h"

namespace tercet::whole::drain_test {
namespace {

using testing::HasSubstr;

// One shard with 800 KiB of deep files, on merge-1 and backup-1.
class Drain : public Script {
 protected:
  explicit Drain(const Settings& settings = TinySettings())
      : Script({.shards = 1, .writes = 2, .merges = 1, .backups = 1, .settings = settings}) {}

  void SetUp() override {
    Script::SetUp();
    for (int i = 0; i < 100; ++i) Put("k" + std::to_string(i), Noise(8 * kKiB));
    HandOver();
  }
  std::string AddSlow(Role role) {
    cluster.shape().settings.copy_bytes_per_second = 4 * kKiB;
    std::string name = cluster.Add(role);
    world.RunFor(2s);
    return name;
  }
  void BeginRemoval(const std::string& name) {
    ASSERT_TRUE(Succeeded(cluster.Await<AdminClient::Removal>([&](auto done) { cluster.admin().Remove(name, done); })));
    world.RunFor(3s);
  }
  void ExpectDebtToDrain() {
    for (int i = 0; i < 3; ++i, HandOver()) Put("new" + std::to_string(i), Noise(8 * kKiB));
    EXPECT_LT(cluster.Status().value().at("debt_bytes"), 8 * kKiB);
  }
};

TEST_F(Drain, OneHolderStaysUntilASuccessorIsWhole) {
  AddSlow(Role::kMerge);
  AddSlow(Role::kBackup);
  for (const char* name : {"merge-1", "backup-1"}) BeginRemoval(name);
  ExpectDebtToDrain();
  for (const char* name : {"merge-1", "backup-1"}) EXPECT_TRUE(Succeeded(cluster.Remove(name, 30min)));
}

TEST_F(Drain, ABackupTakesItsWorkBackWhenItsSuccessorDies) {
  const std::string successor = AddSlow(Role::kBackup);
  BeginRemoval("backup-1");
  cluster.host(successor).CutPower();
  world.RunFor(25s);
  ExpectDebtToDrain();
  EXPECT_THAT(cluster.Status().value().at("troubles").dump(), HasSubstr("drain-suspended"));
}

TEST_F(Drain, APurgeNamesARemovedNodeWhoseReturnEtcdHasForgotten) {
  const std::string spare = cluster.Add(Role::kMerge);  // No epoch names it, which would list it again.
  world.RunFor(5s);
  cluster.host(spare).Kill();
  const control::AdminRequest removal{control::AdminRequest::Verb::kRemove, spare};
  ASSERT_TRUE(Succeeded(cluster.Await<std::string>([&](auto done) { cluster.admin().Insist(removal, done); })));
  const sim::FakeEtcd::Image image = cluster.etcd().Snapshot();
  Start(spare);
  world.RunFor(10s);
  cluster.host(spare).Kill();
  world.RunFor(20s);
  cluster.host("control-1").Kill();
  cluster.etcd().RollBack(image);
  Start("control-1");
  const auto purged = cluster.Await<std::string>([&](auto done) { cluster.admin().Insist(control::Purge{1}, done); });
  EXPECT_THAT(purged ? *purged : purged.error().message, HasSubstr(spare));  // It may wait for the node instead.
}

// merge-1 drains into a successor that copies slowly.
class DrainOrder : public Drain {
 protected:
  void SetUp() override {
    Drain::SetUp();
    AddSlow(Role::kMerge);
    unordered = cluster.etcd().Snapshot();
    folder_before = cluster.host("control-1").drive().Save();
    BeginRemoval("merge-1");
    ordered = cluster.etcd().Snapshot();
    ASSERT_TRUE(Drains());
  }
  bool Drains() { return cluster.Status().value().at("nodes").dump().find("\"draining\"") != std::string::npos; }
  void LeadFrom(const sim::FakeEtcd::Image& image) {
    cluster.host("control-1").CutPower();
    cluster.etcd().RollBack(image);
    Start("control-1");
    world.RunFor(15s);
  }
  Result<std::string> CallOff(const std::string& name) {
    return cluster.Await<std::string>([&](auto done) { cluster.admin().Insist(control::KeepNode{name}, done); });
  }

  sim::FakeEtcd::Image unordered;
  sim::FakeEtcd::Image ordered;
  sim::DiskImage folder_before;
};

TEST_F(DrainOrder, OutlastsTheLossOfEtcdOrOfTheControllersFolder) {
  cluster.etcd().RollBack({});  // Under the running controller.
  world.RunFor(30s);
  EXPECT_TRUE(Drains());
  for (const sim::FakeEtcd::Image& image : {unordered, sim::FakeEtcd::Image{}}) {
    LeadFrom(image);
    EXPECT_TRUE(Drains());
  }
  Wipe("control-1");
  LeadFrom(cluster.etcd().Snapshot());
  EXPECT_TRUE(Drains());
}

TEST_F(DrainOrder, IsOverruledByALaterRefusal) {
  for (const char* name : {"merge-2", "control-1"}) cluster.host(name).CutPower();
  cluster.host("control-1").drive().Restore(folder_before);
  LeadFrom(unordered);
  ASSERT_THAT(Succeeded(cluster.Remove("merge-1")).message(), testing::StartsWith("can't remove merge-1"));
  Start("merge-2");
  world.RunFor(1s);
  LeadFrom(ordered);
  EXPECT_FALSE(Drains());
}

TEST_F(DrainOrder, IsNotRefusedByALeaderThatHasYetToReadIt) {
  for (const char* name : {"merge-2", "control-1"}) cluster.host(name).CutPower();
  cluster.etcd().RollBack({});
  Start("control-1");
  for (int i = 0; i < 100; ++i, world.RunFor(100ms)) {
    const auto reply = cluster.Await<AdminClient::Removal>([&](auto done) { cluster.admin().Remove("merge-1", done); });
    ASSERT_TRUE(reply || reply.error().code != Code::kInvalid) << reply.error().message;
  }
  Start("merge-2");
  world.RunFor(5s);
  EXPECT_TRUE(Drains());
}

TEST_F(DrainOrder, CanBeCalledOffForGoodWhileItsCommandStillRuns) {
  std::optional<Result<std::string>> outcome;
  const control::AdminRequest command{.verb = control::AdminRequest::Verb::kRemove, .name = "merge-1", .command = 7};
  cluster.admin().Follow(
      command, [](const std::string&) {}, [&outcome](Result<std::string> end) { outcome = std::move(end); });
  world.RunFor(1s);
  ASSERT_TRUE(Succeeded(CallOff("merge-1")));
  ASSERT_TRUE(world.RunUntil([&] { return outcome.has_value(); }, 1s));
  EXPECT_THAT(Succeeded(*outcome).message(), HasSubstr("called off"));
  LeadFrom(ordered);
  const auto resumed = cluster.Await<std::string>([&](auto done) { cluster.admin().Insist(command, done); });
  EXPECT_THAT(Succeeded(resumed).message(), HasSubstr("called off"));
  EXPECT_FALSE(Drains());
  EXPECT_TRUE(Succeeded(cluster.Remove("merge-2")));
  EXPECT_THAT(Succeeded(CallOff("merge-2")).message(), HasSubstr("removed already"));
  EXPECT_THAT(Succeeded(CallOff("merge-9")).message(), HasSubstr("no node named"));
}

TEST_F(DrainOrder, EndsWithTheRemovalSoThatAnOldEtcdDoesNotDrainTheNodeAgain) {
  ASSERT_TRUE(Succeeded(cluster.Await<std::string>(
      [&](auto done) {
        cluster.admin().Follow(
            control::AdminRequest{control::AdminRequest::Verb::kRemove, "merge-1"}, [](const std::string&) {}, done);
      },
      30min)));
  cluster.host("control-1").CutPower();
  Start("merge-1");
  LeadFrom(ordered);
  EXPECT_FALSE(Drains());
}

// Both holders are down, and blank ones have taken their places.
class ReplacedHolders : public Drain {
 protected:
  ReplacedHolders() : Drain(WithOneBackup()) {}

  static Settings WithOneBackup() {
    Settings settings = TinySettings();
    settings.backup_copies = 1;
    return settings;
  }
  void SetUp() override {
    Drain::SetUp();
    for (const char* name : {"merge-1", "backup-1"}) cluster.host(name).CutPower();
    AddSlow(Role::kMerge);
    AddSlow(Role::kBackup);
    world.RunFor(70s);
    ASSERT_THAT(Names(cluster.PlacementOf("k0").Holders()), testing::ElementsAre("merge-2", "backup-2"));
    ASSERT_THAT(Stuck(), HasSubstr("deep files"));
  }
};

TEST_F(ReplacedHolders, TheirFilesAreNotCalledLostOnceTheyAreBack) {
  cluster.host("control-1").Pause(true);
  for (const char* name : {"merge-1", "backup-1"}) Start(name);
  world.RunFor(8s);
  EXPECT_EQ(cluster.node(cluster.OwnerOf("k0"))->Report().shards.at(0).waiting_for, "");
}

TEST_F(ReplacedHolders, AShardDoesNotServeWhileEachHasOnlySomeOfItsFiles) {
  for (const std::string name : {"merge-1", "backup-1"}) {
    sim::Drive& drive = cluster.host(name).drive();
    bool lost = name == "merge-1";
    for (const auto& [path, content] : drive.Save().files) {
      if (!path.starts_with("deep/") || content.size() <= 64 * kKiB || !std::exchange(lost, !lost)) continue;
      ASSERT_TRUE(drive.Remove(path));
    }
    Start(name);
  }
  Start(cluster.OwnerOf("k0"));
  world.RunFor(10s);
  const uint64_t serving = cluster.Status().value().at("shards").at("serving");
  bool refused = false;
  for (int i = 0; i < 100 && !refused; ++i) refused = !client.Insist(Get("k" + std::to_string(i)), 2s).error.empty();
  ASSERT_TRUE(refused);
  EXPECT_LT(serving, cluster.shape().shards);
}

// The first that the parameter names returns empty, and then the second with its files.
class EmptyReturningHolder : public ReplacedHolders, public testing::WithParamInterface<std::vector<std::string>> {
 protected:
  void ExpectTheSecondToBeUsed();
};

INSTANTIATE_TEST_SUITE_P(Each, EmptyReturningHolder,
                         testing::Values(std::vector<std::string>{"backup-1", "merge-1"},
                                         std::vector<std::string>{"merge-1", "backup-1"}));

TEST_P(EmptyReturningHolder, IsNotPreferredToOneWithTheFiles) {
  cluster.host(GetParam().front()).drive().Wipe();
  ExpectTheSecondToBeUsed();
}

TEST_P(EmptyReturningHolder, NorIsOneThatLacksOnlyItsLargeFiles) {
  sim::Drive& drive = cluster.host(GetParam().front()).drive();
  for (const auto& [path, content] : drive.Save().files) {
    if (!path.starts_with("deep/") || content.size() <= 64 * kKiB) continue;
    ASSERT_TRUE(drive.Remove(path));
  }
  ExpectTheSecondToBeUsed();
}

void EmptyReturningHolder::ExpectTheSecondToBeUsed() {
  for (const std::string& name : GetParam()) {
    Start(name);
    world.RunFor(4s);
  }
  EXPECT_THAT(Names(cluster.PlacementOf("k0").Holders()), testing::Contains(GetParam().back()));
  ExpectDebtToDrain();
  Start(cluster.OwnerOf("k0"));
  for (int i = 0; i < 100; ++i) ASSERT_EQ(client.Insist(Get("k" + std::to_string(i)), 5s).error, "");
}

// The parameter names the processes that start: holders, and perhaps a new leader.
class ReturningHolders : public ReplacedHolders, public testing::WithParamInterface<std::vector<std::string>> {};

TEST_P(ReturningHolders, OneIsListedUntilASuccessorIsWhole) {
  for (const std::string& name : GetParam()) Start(name);
  world.RunFor(8s);
  EXPECT_EQ(Stuck(), "");
  ExpectDebtToDrain();
  Start(cluster.OwnerOf("k0"));
  for (int i = 0; i < 100; ++i) ASSERT_EQ(client.Insist(Get("k" + std::to_string(i)), 5s).error, "");
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy(30min)));
}

INSTANTIATE_TEST_SUITE_P(
    Each, ReturningHolders,
    testing::ValuesIn(std::vector<std::vector<std::string>>{
        {"merge-1"}, {"backup-1"}, {"merge-1", "backup-1"}, {"control-1", "merge-1"}, {"control-1", "backup-1"}}));

TEST_F(Drain, NoneBeginsIntoADiskThatIsTooSmall) {
  const std::string small = cluster.Add(Role::kMerge);
  sim::Drive& drive = cluster.host(small).drive();
  drive.faults().capacity_bytes = drive.used_bytes() + 800 * kKiB;
  world.RunFor(5s);
  EXPECT_THAT(Succeeded(cluster.Remove("merge-1")).message(), HasSubstr("can't remove merge-1: the other disks"));
}

TEST_F(Drain, AFullBackupHoldsNoOtherNodeBack) {
  const std::string full = cluster.Add(Role::kBackup);
  cluster.Add(Role::kMerge);
  world.RunFor(2s);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  sim::Drive& drive = cluster.host(full).drive();
  drive.faults().capacity_bytes = drive.used_bytes();
  for (int i = 0; i < 20; ++i) Put("more" + std::to_string(i), Noise(8 * kKiB));
  HandOver();
  EXPECT_TRUE(Succeeded(cluster.Remove(cluster.MergerOf("k"))));
}

}  // namespace
}  // namespace tercet::whole::drain_test
