// The old files of a holder that is down wait for ten minutes, as far as its shards are safe without it.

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

  void Fill(int values_in_a_shard) {
    Script::SetUp();
    for (ShardId shard = 0; shard < kShards; ++shard) {
      for (int i = 0; i < values_in_a_shard; ++i) Put(cluster.TagIn(shard) + std::string(i, '+'), value);
    }
    HandOver();
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  void SetUp() override {
    Fill(1);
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

class MergerReboot : public Reboot {
 protected:
  void SetUp() override {
    Fill(8);
    world.RunFor(30s);
    absent = cluster.MergerOf(key);
    other = cluster.NameOf(cluster.PlacementOf(key).backups.at(0));
    pulled_before = world.counter("deep.pulled_bytes");
    verified_before = world.counter("deep.scrubbed_bytes");
    went_at = world.Now();
  }
  void CutPowerFor(Duration length) {
    cluster.host(absent).CutPower();
    world.RunFor(length);
    ASSERT_NE(cluster.MergerOf(key), absent);
    ASSERT_EQ(Pulled(), 0U);
  }
  void WriteMeanwhile() {
    const std::set<FileId> old_files = ListedFiles(cluster, 0);
    Put(key + "new", "v");
    HandOver();
    ASSERT_NE(ListedFiles(cluster, 0), old_files);
    EXPECT_TRUE(Read(key) == Values{value});
  }
  void ExpectNothingOldWasRead() {
    ExpectThreeCopiesSoon();
    world.RunFor(1min);
    EXPECT_EQ(cluster.MergerOf(key), absent);
    EXPECT_LT(Pulled(), kValueBytes / 10);
    EXPECT_LT(world.counter("deep.scrubbed_bytes") - verified_before, kValueBytes / 10);
    EXPECT_EQ(NodesWith(cluster, 0, *ListedFiles(cluster, 0).begin()).size(), 3U);
    EXPECT_TRUE(Read(key + "new") == Values{"v"});
  }
  void ExpectRotIsMendedOn(const std::vector<size_t>& backups) {
    CutPowerFor(30s);
    const std::string fresh = Noise(1000);
    Put(key + "new", fresh);
    HandOver();
    const std::vector<std::string> names = Names(cluster.PlacementOf(key).backups);
    const auto damage_sound_copy = [&](size_t backup) {
      sim::Drive& drive = cluster.host(names.at(backup)).drive();
      return std::ranges::any_of(drive.Save().files, [&](const auto& file) {
        return file.first.starts_with("deep/") && drive.Damage(file.first, file.second.find(fresh));
      });
    };
    ASSERT_TRUE(std::ranges::all_of(backups, damage_sound_copy));
    Start(absent);
    ExpectThreeCopiesSoon();
    world.RunFor(1min);
    EXPECT_TRUE(std::ranges::all_of(backups, damage_sound_copy));
    EXPECT_TRUE(Read(key + "new") == Values{fresh});
  }

  uint64_t verified_before = 0;
};

TEST_P(MergerReboot, AShortCrashHasNothingOldRead) {
  CutPowerFor(4s);
  WriteMeanwhile();
  Start(absent);
  ExpectNothingOldWasRead();
}

TEST_P(MergerReboot, AFreezeHasNothingOldRead) {
  cluster.host(absent).Pause(true);
  world.RunFor(30s);
  WriteMeanwhile();
  cluster.host(absent).Pause(false);
  ExpectNothingOldWasRead();
}

TEST_P(MergerReboot, StatusSaysHowToEndTheWait) {
  CutPowerFor(30s);
  const nlohmann::json status = cluster.Status().value();
  EXPECT_EQ(status.at("shards").at("single_copy"), 0);
  EXPECT_THAT(status.at("not_healthy_because").dump(), AllOf(HasSubstr(absent), HasSubstr("tercet remove")));
  EXPECT_TRUE(Succeeded(cluster.Remove(absent, 15s)));
  ExpectThreeCopiesSoon();
}

TEST_P(MergerReboot, TheLossOfABackupEndsTheWait) {
  CutPowerFor(30s);
  cluster.host(other).CutPower();
  world.RunFor(3s);
  ExpectCopies(2);
}

TEST_P(MergerReboot, ABlankReturnEndsTheWait) {
  CutPowerFor(30s);
  Wipe(absent);
  Start(absent);
  ExpectThreeCopiesSoon();
}

TEST_P(MergerReboot, ANewFileThatRotsOnBothBackupsIsMendedBeforeTheSubstituteLetsItGo) { ExpectRotIsMendedOn({0, 1}); }

// The node that returns pulls from one backup, so only an audit can find the rot on the other.
TEST_P(MergerReboot, ANewFileThatRotsOnTheFirstBackupIsMended) { ExpectRotIsMendedOn({0}); }
TEST_P(MergerReboot, ANewFileThatRotsOnTheSecondBackupIsMended) { ExpectRotIsMendedOn({1}); }

// As `tercet verify --without` asks, before the absent node's disk is given up.
TEST_P(MergerReboot, AVerificationEndsTheWait) {
  CutPowerFor(30s);
  const Address substitute = cluster.AddressOf(cluster.MergerOf(key));
  const auto ask = [&] {
    return cluster.Await<VerifyProgress>([&](auto done) { cluster.admin().Verify(substitute, 1, done); }).value();
  };
  EXPECT_GT(ask().shards_left, 0);
  world.RunFor(5s);
  EXPECT_EQ(ask().shards_left, 0);
  ExpectCopies(3);
}

TEST_P(MergerReboot, GarbageEndsTheWait) {
  CutPowerFor(30s);
  for (int i = 0; i < 3; ++i) Put(key + std::string(i, '+'), value);
  HandOver();
  world.RunFor(3s);
  ExpectCopies(3);
}

INSTANTIATE_TEST_SUITE_P(Zones, MergerReboot, testing::Values(0, 3));

using LongMergerReboot = MergerReboot;

TEST_P(LongMergerReboot, FiveMinutesAndANewLeaderHaveNothingOldRead) {
  CutPowerFor(2min);
  for (const std::string& name : cluster.controllers()) Start(name);
  RunUntilAbsentFor(5min);
  WriteMeanwhile();
  Start(absent);
  ExpectNothingOldWasRead();
}

TEST_P(LongMergerReboot, TheWaitEndsAfterTenMinutesWhoeverLeads) {
  CutPowerFor(5min);
  for (const std::string& name : cluster.controllers()) Start(name);
  RunUntilAbsentFor(9min);
  EXPECT_EQ(Pulled(), 0U);
  RunUntilAbsentFor(10min + 10s);
  ExpectThreeCopiesSoon();
}

INSTANTIATE_TEST_SUITE_P(Zones, LongMergerReboot, testing::Values(3));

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
