// A backup that is down keeps its shards for ten minutes, as far as they are safe without it.

#include "whole/harness/disks.h"
#include "whole/harness/script.h"

namespace tercet::whole::reboot_test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

// The parameter is the number of zones.
class Reboot : public Script, public testing::WithParamInterface<uint32_t> {
 protected:
  static constexpr uint32_t kShards = 8;
  static constexpr size_t kValueBytes = 200'000;

  Reboot()
      : Script({.shards = kShards, .writes = 3, .merges = 3, .backups = 6, .controllers = 2, .zones = GetParam()}) {}

  void SetUp() override {
    Script::SetUp();
    for (ShardId shard = 0; shard < kShards; ++shard) Put(cluster.TagIn(shard), value);
    HandOver();
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    const Placement placement = cluster.PlacementOf(key);
    const size_t voter = placement.HasMember(placement.backups.at(0)) ? 0 : 1;
    absent = cluster.NameOf(placement.backups.at(voter));
    other = cluster.NameOf(placement.backups.at(1 - voter));
    pulled_before = world.counter("deep.pulled_bytes");
    went_at = world.Now();
    cluster.host(absent).CutPower();
    world.RunFor(1min);
    ASSERT_TRUE(Waits());
  }

  bool Waits() { return Contains(Names(cluster.PlacementOf(key).backups), absent); }
  uint64_t Pulled() const { return world.counter("deep.pulled_bytes") - pulled_before; }
  void RunUntilAbsentFor(Duration length) { world.RunFor(went_at + length - world.Now()); }
  void ExpectThreeCopiesSoon() {
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy(15s)));
    ExpectCopies(3);
  }
  void ExpectCopies(size_t least) {
    const std::set<FileId> files = ListedFiles(cluster, 0);
    EXPECT_FALSE(files.empty());
    for (const FileId file : files) EXPECT_GE(NodesWith(cluster, 0, file).size(), least);
    EXPECT_TRUE(Read(key) == Values{value});
  }
  // It is asked both before its files can arrive and after, and may redirect at first.
  void ExpectItToShowWhatTheOwnerDoes() {
    const Request read = MGet({key, key + "deleted", key + "expired", key + "new"});
    bool answers = false;
    for (const bool stalled : {true, false}) {
      cluster.host(absent).StallPool(Pool::kCopy, stalled);
      for (const Instant end = world.Now() + 2s; world.Now() < end; world.RunFor(20ms)) {
        for (const check::Source source : {check::Source::kBackup, check::Source::kLocal}) {
          Client reader(cluster, source);
          const auto shown = Begin(reader, read, absent);
          ASSERT_TRUE(world.RunUntil([&] { return shown->has_value(); }, 10s));
          answers = shown->value().error.empty();
          ASSERT_TRUE(!answers || shown->value().found == client.Insist(read).found);
        }
      }
    }
    EXPECT_TRUE(answers);
  }

  const std::string key = cluster.TagIn(0);
  const std::string value = Noise(kValueBytes);
  std::string absent;
  std::string other;  // The second backup of `key`.
  uint64_t pulled_before = 0;
  Instant went_at;
};

TEST_P(Reboot, NewWritesHaveTheirCopiesAndBackupsAnswer) {
  Workload workload(cluster);
  world.RunFor(5s);
  workload.Drain();
  HandOver();
  ASSERT_TRUE(Waits());
  EXPECT_THAT(Names(cluster.PlacementOf(key).members), AllOf(testing::SizeIs(3), Not(testing::Contains(absent))));
  for (const FileId file : ListedFiles(cluster, 0)) EXPECT_EQ(NodesWith(cluster, 0, file).size(), 2U);
  EXPECT_TRUE(Succeeded(ReadBack(cluster, workload.requests().tags())));
  Start(absent);
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

TEST_P(Reboot, ItShowsNothingOfItsOldTreeOnItsReturn) {
  Start(absent);
  Put(key + "deleted", value);
  ASSERT_EQ(client.Insist(Expiring(Set(key + "expired", value), 30s)).error, "");
  HandOver();
  ExpectThreeCopiesSoon();
  // A frozen process also keeps its top.
  const bool freezes = GetParam() == 1;
  freezes ? cluster.host(absent).Pause(true) : cluster.host(absent).CutPower();
  ASSERT_EQ(client.Insist(Del({key + "deleted"})).error, "");
  for (int i = 0; i < 12; ++i) {
    Put(key, Noise(kValueBytes));
    HandOver();
  }
  ASSERT_TRUE(Waits());
  freezes ? cluster.host(absent).Pause(false) : Start(absent);
  ExpectItToShowWhatTheOwnerDoes();
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

TEST_P(Reboot, StatusSaysWhatIsMissingAndHowToEndTheWait) {
  const nlohmann::json status = cluster.Status().value();
  EXPECT_EQ(status.at("healthy"), false);
  EXPECT_LT(status.at("shards").at("fully_copied"), kShards);
  EXPECT_EQ(status.at("shards").at("single_copy"), 0);
  EXPECT_THAT(status.at("not_healthy_because").dump(), AllOf(HasSubstr(absent), HasSubstr("tercet remove")));
}

TEST_P(Reboot, TheLossOfTheOtherBackupEndsTheWait) {
  cluster.host(other).CutPower();
  world.RunFor(3s);
  EXPECT_FALSE(Waits());
  ExpectCopies(2);
}

TEST_P(Reboot, TheLossOfTheMergerEndsTheWait) {
  cluster.host(cluster.MergerOf(key)).CutPower();
  world.RunFor(8s);
  ExpectCopies(3);
}

TEST_P(Reboot, DamageThatIsNotMendedAtOnceEndsTheWait) {
  // The good copy takes 20 s to arrive.
  world.SlowLink(cluster.host(other), cluster.host(cluster.MergerOf(key)), {.bytes_per_second = kValueBytes / 20});
  sim::Drive& drive = cluster.host(other).drive();
  for (const std::string& path : drive.Files()) {
    if (path.starts_with("deep/")) drive.Damage(path);
  }
  cluster.admin().Verify(cluster.AddressOf(other), 1, [](const auto& /*progress*/) {});
  world.RunFor(3s);
  EXPECT_FALSE(Waits());
}

TEST_P(Reboot, ABlankReturnIsFilledAtOnce) {
  Wipe(absent);
  Start(absent);
  ExpectThreeCopiesSoon();
}

TEST_P(Reboot, ItsRemovalEndsTheWait) {
  EXPECT_TRUE(Succeeded(cluster.Remove(absent, 15s)));
  ExpectThreeCopiesSoon();
}

TEST_P(Reboot, TheRemovalOfAnotherHolderDoesNotWaitForIt) {
  EXPECT_TRUE(Succeeded(cluster.Remove(other, 15s)));
  ExpectCopies(3);
}

INSTANTIATE_TEST_SUITE_P(Zones, Reboot, testing::Values(0, 1, 3));

using LongReboot = Reboot;

TEST_P(LongReboot, CopiesOnlyWhatItMissed) {
  Put(key + "new", "v");
  RunUntilAbsentFor(9min);
  Start(absent);
  ExpectThreeCopiesSoon();
  EXPECT_TRUE(Waits());
  EXPECT_LT(Pulled(), kValueBytes / 10);
}

TEST_P(LongReboot, TheWaitEndsAfterTenMinutes) {
  RunUntilAbsentFor(10min);
  ExpectThreeCopiesSoon();
}

TEST_P(LongReboot, ANewLeaderGoesOnWithTheSameWait) {
  RunUntilAbsentFor(5min);
  for (const std::string& name : cluster.controllers()) Start(name);
  RunUntilAbsentFor(9min);
  EXPECT_EQ(Pulled(), 0U);
  RunUntilAbsentFor(10min);
  ExpectThreeCopiesSoon();
}

TEST_P(LongReboot, TheLossOfTheLeaderAndTheOwnerDoesNotEndTheWait) {
  Workload workload(cluster);
  world.RunFor(2s);
  cluster.host(cluster.OwnerOf(key)).CutPower();
  for (const std::string& name : cluster.controllers()) Start(name);
  world.RunFor(8s);
  workload.Drain();
  world.RunFor(1min);
  EXPECT_TRUE(Waits());
  Start(absent);
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

TEST_P(LongReboot, ItShowsNothingThatASalvageGaveUpMeanwhile) {
  Put(key, Noise(kValueBytes));
  HandOver();
  const std::array lost{other, cluster.MergerOf(key)};
  for (const std::string& name : lost) Wipe(name);
  for (const std::string& name : lost) Start(name);
  world.RunFor(20s);
  ASSERT_TRUE(Succeeded(cluster.Salvage({.accept_loss = true})));
  Put(key + "new", value);
  HandOver();
  Start(absent);
  ExpectItToShowWhatTheOwnerDoes();
}

TEST_P(LongReboot, AShortReturnDoesNotStartTheWaitAnew) {
  RunUntilAbsentFor(5min);
  Start(absent);
  world.RunFor(2s);
  cluster.host(absent).CutPower();
  RunUntilAbsentFor(10min);
  ExpectThreeCopiesSoon();
}

TEST_P(LongReboot, ALaterRebootHasItsOwnTenMinutes) {
  RunUntilAbsentFor(6min);
  Start(absent);
  world.RunFor(30s);
  cluster.host(absent).CutPower();
  world.RunFor(6min);
  EXPECT_EQ(Pulled(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Zones, LongReboot, testing::Values(3));

// With no other backup to take its place, the cluster has all the copies that its machines allow.
TEST_F(Script, ABackupThatNobodyCanReplaceKeepsItsPlaceInAHealthyCluster) {
  Put("k", Noise(20'000));
  HandOver();
  cluster.host("backup-1").CutPower();
  world.RunFor(5s);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy(20s)));
  EXPECT_THAT(Names(cluster.PlacementOf("k").backups), testing::Contains("backup-1"));
  EXPECT_TRUE(Succeeded(cluster.Remove(cluster.MergerOf("k"), 15s)));
}

TEST_F(Script, WhatABackupMissedWhileCutOffIsCopiedAtThePaceOfOldFiles) {
  const Placement placement = cluster.PlacementOf("k");
  const std::string backup = cluster.NameOf(placement.backups.at(placement.HasMember(placement.backups.at(0)) ? 1 : 0));
  CutFromCluster(backup);
  for (int i = 0; i < 5; ++i) {
    Put("k", Noise(20'000));
    HandOver();
  }
  ASSERT_EQ(cluster.PlacementOf("k"), placement);
  world.HealAll();
  world.RunFor(5s);
  const nlohmann::json nodes = cluster.Status().value().at("nodes");
  const auto row = std::ranges::find_if(nodes, [&](const nlohmann::json& node) { return node.at("name") == backup; });
  EXPECT_GE(row->at("copied_bytes"), 20'000);
}

}  // namespace
}  // namespace tercet::whole::reboot_test
