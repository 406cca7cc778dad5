// Catch-up, release, restart, repair and salvage.

#include <gmock/gmock.h>

#include <list>

#include "deep/copy/puller.h"
#include "deep/rig.h"

namespace tercet::deep::mirror_test {
namespace {

// About 4 MB in one run, on m1 and b1.
class Mirroring : public testing::Test {
 protected:
  void SetUp() override {
    rig_.Place({"m1"}, {"b1"});
    ASSERT_TRUE(rig_.HandOff(rig_.Values(0, 1000, 4000)));
    ASSERT_TRUE(rig_.Settle());
    values_ = rig_.committed().runs[0].values[0].file.id;
  }

  void Damage(const std::string& name) { ASSERT_TRUE(rig_.host(name).drive().Damage(rig_.FilesOnDisk(name)[values_])); }

  Rig rig_;
  FileId values_;
};

TEST_F(Mirroring, ANewBackupTakesLiveFilesFirstAndHistoryAtItsCap) {
  rig_.settings.copy_bytes_per_second = 400 * kKiB;
  const Instant start = rig_.world.Now();
  rig_.Place({"m1"}, {"b2"});
  rig_.Offer(rig_.Values(0, 100, 4000));
  EXPECT_TRUE(rig_.AwaitHandOff(500ms));
  rig_.world.RunFor(5s);
  EXPECT_EQ(rig_.holder("b2").Covered(kShard), std::nullopt);
  EXPECT_FALSE(rig_.Describe().files_copied);
  EXPECT_NEAR(rig_.holder("b2").load().missing_bytes, 2e6, 4e5);
  EXPECT_EQ(rig_.holder("b1").ShardsKept(), std::vector{kShard});

  ASSERT_TRUE(rig_.world.RunUntil([&] { return rig_.Describe().files_copied; }, 60s));
  EXPECT_NEAR(Seconds(rig_.world.Now() - start), 10, 1);
  ASSERT_TRUE(rig_.Settle());
  EXPECT_THAT(rig_.committed().sources, testing::UnorderedElementsAre(NodeIdOf("m1"), NodeIdOf("b2")));
  EXPECT_EQ(rig_.holder("b2").load().missing_bytes, 0U);
}

TEST_F(Mirroring, AnOwnerThatForgetsWhatASalvageKeptDoesNotPassForALostLog) {
  const auto next_epoch = [this](const Manifest& manifest) {
    rig_.Inherit(manifest);
    rig_.Place({"m1"}, {"b1"});
    EXPECT_TRUE(rig_.Settle());
    rig_.world.RunFor(1s);
    return rig_.world.counter("deep.manifest_went_back");
  };
  Manifest manifest = rig_.committed();
  manifest.kept_upto = manifest.version;
  manifest.salvaged = manifest.version += 1000;
  EXPECT_EQ(next_epoch(manifest), 0U);
  manifest.kept_upto = 0;  // As release 0.2.0 passes it on.
  EXPECT_EQ(next_epoch(manifest), 0U);
  // Release 0.4.0 drops these, and a holder that ran it has saved the manifest without them.
  manifest.keeps_ms = 1000;
  manifest.restoration.begun_in = 1;
  manifest.runs[0].merged = !manifest.runs[0].merged;
  EXPECT_EQ(next_epoch(manifest), 0U);
  manifest.runs.clear();
  EXPECT_EQ(next_epoch(manifest), 2U);
}

TEST_F(Mirroring, TheSourceEnforcesItsCapToo) {
  rig_.settings.copy_bytes_per_second = kMiB;
  rig_.Start("m1");
  rig_.Start("b1");
  rig_.settings.copy_bytes_per_second = kGiB;
  rig_.Place({"m1"}, {"b1", "b2"});
  rig_.world.RunFor(1s);
  EXPECT_EQ(rig_.holder("b2").Covered(kShard), std::nullopt);
  EXPECT_TRUE(rig_.Settle());
}

TEST_F(Mirroring, ACopyResumesAfterARestartOfEitherEnd) {
  rig_.settings.copy_bytes_per_second = kMiB;
  rig_.Place({"m1"}, {"b1", "b2"});
  rig_.world.RunFor(2s);
  rig_.Start("b2");
  rig_.Place({"m1"}, {"b1", "b2"});
  rig_.world.RunFor(1s);
  rig_.Kill("b1");
  rig_.Place({"m1"}, {"b2"});
  ASSERT_TRUE(rig_.Settle());
  EXPECT_LT(rig_.holder("b2").load().copied_bytes, 2.5 * kMiB);
  EXPECT_EQ(rig_.ReadAll(rig_.holder("b2").Reader(kShard)), rig_.contents());
}

TEST_F(Mirroring, ANewMergerMergesNewRunsButKeepsTombstonesUntilItHasTheOldOnes) {
  rig_.settings.copy_bytes_per_second = 256 * kKiB;
  rig_.Place({"m2"}, {"b1"});
  for (int i = 0; i < 12; ++i) ASSERT_TRUE(rig_.HandOff(Rig::Deletions(10 * i, 5)));
  rig_.world.RunFor(1s);
  ASSERT_EQ(rig_.holder("m2").Covered(kShard), std::nullopt);
  EXPECT_GT(rig_.holder("m2").load().merges_installed, 0U);
  EXPECT_EQ(rig_.ReadAll(), rig_.contents());
  ASSERT_TRUE(rig_.Settle());
  EXPECT_EQ(rig_.ReadAll(), rig_.contents());
}

TEST_F(Mirroring, FormerHoldersServeUntilAllNewOnesAreWhole) {
  rig_.settings.copy_bytes_per_second = kMiB;
  rig_.Place({"m2"}, {"b2"}, "w2");
  rig_.host("b2").Pause(true);
  EXPECT_EQ(rig_.ReadAll(), rig_.contents());
  rig_.world.RunFor(30s);
  EXPECT_EQ(rig_.FewestCopies(), 3U);
  rig_.host("b2").Pause(false);
  ASSERT_TRUE(rig_.Settle());
  EXPECT_EQ(rig_.world.counter("deep.shards_released"), 2U);
  rig_.world.RunFor(2s);
  EXPECT_TRUE(rig_.host("b1").drive().Files().empty());
}

TEST_F(Mirroring, AFormerHolderStaysWhileThePresentOnesShareAMachine) {
  rig_.Start("b2", "m1");
  rig_.Place({"m1"}, {"b2"});
  rig_.world.RunFor(30s);
  EXPECT_TRUE(rig_.Describe().files_copied);
  EXPECT_EQ(rig_.FewestCopies(), 3U);
}

TEST_F(Mirroring, ARestartedHolderAnswersAtOnceAndCopiesNothing) {
  rig_.world.RunFor(2s);
  rig_.Kill("m1");
  rig_.host("b1").CutPower();
  rig_.Start("b1");
  EXPECT_EQ(rig_.holder("b1").Covered(kShard), rig_.committed().covered);
  EXPECT_EQ(rig_.ReadAll(), rig_.contents());
  rig_.Start("m1");
  rig_.Place({"m1"}, {"b1"});
  ASSERT_TRUE(rig_.Settle());
  EXPECT_EQ(rig_.holder("b1").load().copied_bytes, 0U);
}

TEST_F(Mirroring, ARestartedFormerHolderIsReleased) {
  rig_.Kill("b1");
  rig_.Place({"m1"}, {"b2"});
  ASSERT_TRUE(rig_.Settle());
  rig_.Start("b1");
  EXPECT_EQ(rig_.holder("b1").ShardsKept(), std::vector{kShard});
  EXPECT_TRUE(rig_.Settle());
}

TEST_F(Mirroring, AReadThatMeetsDamageIsAnsweredElsewhereAndTheFileIsRepaired) {
  Damage("b1");
  EXPECT_EQ(rig_.ReadAll(rig_.holder("b1").Reader(kShard)), rig_.contents());
  rig_.world.RunFor(1s);
  EXPECT_EQ(rig_.holder("b1").load().files_repaired, 1U);
  Damage("m1");
  EXPECT_EQ(rig_.ReadAll(), rig_.contents());
  rig_.world.RunFor(1s);
  EXPECT_EQ(rig_.holder("m1").load().files_repaired, 1U);
  rig_.Kill("b1");
  EXPECT_EQ(rig_.ReadAll(), rig_.contents());
}

TEST_F(Mirroring, AScrubFindsDamageThatNobodyReads) {
  rig_.settings.scrub_every = 10s;
  rig_.Start("b1");
  rig_.Place({"m1"}, {"b1"});
  Damage("b1");
  rig_.world.RunFor(15s);
  EXPECT_EQ(rig_.world.counter("deep.scrub_found_damage"), 1U);
  EXPECT_EQ(rig_.holder("b1").load().files_repaired, 1U);
}

TEST_F(Mirroring, APullerThatGetsWrongBytesMakesTheSourceRepairItsCopy) {
  Damage("b1");
  rig_.Place({"m1"}, {"b1", "b2"});
  rig_.world.RunFor(3s);
  EXPECT_EQ(rig_.world.counter("deep.pulls_mismatched"), 1U);
  EXPECT_EQ(rig_.holder("b1").load().files_repaired, 1U);
  EXPECT_TRUE(rig_.Settle());
}

TEST_F(Mirroring, ADamagedInputIsRepairedAndTheMergeDoneAgain) {
  ASSERT_TRUE(rig_.host("m1").drive().Damage(rig_.FilesOnDisk("m1")[rig_.committed().runs[0].table.id], 100));
  ASSERT_TRUE(rig_.HandOff(Rig::Deletions(0, 900)));
  rig_.world.RunFor(10s);
  EXPECT_EQ(rig_.world.counter("deep.merges_failed"), 1U);
  EXPECT_LT(rig_.Describe().deep_bytes, kMiB);
  EXPECT_EQ(rig_.ReadAll(), rig_.contents());
}

TEST_F(Mirroring, WithEveryCopyGoneTheShardSaysSo) {
  Damage("m1");
  rig_.Kill("b1");
  rig_.Place({"m1"}, {"b2"});
  EXPECT_EQ(rig_.ReadAll().error().code, Code::kUnavailable);
  rig_.world.RunFor(5s);
  EXPECT_THAT(rig_.Describe().waiting_for, testing::HasSubstr("deep files"));
}

TEST(History, FilesThatNoSourceHasHoldUpNoOthers) {
  Rig rig;
  const Placement placement = rig.NextPlacement({"p1"}, {"b1"}, "p1");
  Node& puppet = rig.node("p1");
  const PuppetFiles files{puppet};
  Manifest manifest{.version = 9, .covered = 200};
  Runs kept;
  uint64_t lost_bytes = 0;
  for (LogIndex upto = manifest.covered; upto > 0; --upto) {
    const auto run = MakeRun(*puppet.store, rig.Values(0, 5), upto - 1, upto);
    manifest.runs.push_back(run->info());
    if (upto <= 100) {
      kept.push_back(run);
    } else {
      lost_bytes += run->info().table.bytes;
      puppet.store->Discard(kShard, run->info().table.id);
    }
  }
  puppet.peers->Send(NodeIdOf("b1"), Publish{kShard, placement, manifest});
  rig.world.RunFor(20s);
  EXPECT_EQ(rig.FilesOnDisk("b1").size(), kept.size());
  EXPECT_EQ(rig.holder("b1").load().missing_bytes, lost_bytes);
}

TEST(History, GoesShardByShardAndTheFewestCopiesFirst) {
  Rig rig;
  rig.settings.copy_bytes_per_second = kMiB;
  const Placement placement = rig.NextPlacement({"p1"}, {"b1"}, "p1");
  Node& puppet = rig.node("p1");
  const PuppetFiles files{puppet};
  const std::vector<uint32_t> whole_holders{2, 1, 2};
  Runs runs;
  for (ShardId shard = 0; shard < whole_holders.size(); ++shard) {
    Manifest manifest{.version = 9, .covered = 20};
    for (LogIndex upto = manifest.covered; upto > 0; --upto) {
      runs.push_back(MakeRun(*puppet.store, rig.Values(0, 500), upto - 1, upto, shard));
      manifest.runs.push_back(runs.back()->info());
    }
    puppet.peers->Send(NodeIdOf("b1"), Publish{shard, placement, manifest, whole_holders[shard]});
  }
  for (const ShardId shard : {1, 0, 2}) {
    rig.world.RunFor(500ms);
    EXPECT_EQ(rig.holder("b1").Covered(shard), std::nullopt);
    EXPECT_TRUE(rig.world.RunUntil([&] { return rig.holder("b1").Covered(shard).has_value(); }, 1s));
  }
}

TEST(History, ComesFromAllItsSourcesAtOnce) {
  constexpr ShardId kSources = 5;
  constexpr uint64_t kSourceRate = 4 * kMiB;
  Rig rig;
  std::list<PuppetFiles> servers;
  Runs runs;
  uint64_t bytes = 0;
  for (ShardId shard = 0; shard < kSources; ++shard) {
    const std::string name = "p" + std::to_string(shard);
    const Placement placement = rig.NextPlacement({name}, {"b1"}, name);
    servers.emplace_back(rig.node(name), CopyRate(kSourceRate));
    Manifest manifest{.version = 9, .covered = 12};
    for (LogIndex upto = manifest.covered; upto > 0; --upto) {
      runs.push_back(MakeRun(*rig.node(name).store, rig.Values(0, 20, 100'000), upto - 1, upto, shard));
      manifest.runs.push_back(runs.back()->info());
      bytes += runs.back()->info().LiveBytes();
    }
    rig.node(name).peers->Send(NodeIdOf("b1"), Publish{shard, placement, manifest, 2});
  }
  const auto all_whole = [&rig] {
    for (ShardId shard = 0; shard < kSources; ++shard) {
      if (!rig.holder("b1").Covered(shard)) return false;
    }
    return true;
  };
  EXPECT_TRUE(rig.world.RunUntil(all_whole, Duration(1s) * bytes / (4 * kSourceRate)));
}

// Each report makes the holder look at every file of the shard.
TEST(Puller, ReportsOnlyTheLastOfManyLiveFilesSingly) {
  constexpr LogIndex kFiles = 500;
  Rig rig;
  const PuppetFiles server{rig.Start("p1")};
  Node& node = rig.StartPuppet("b1");
  std::map<FileId, Puller::Want> wants;
  Runs runs;
  for (LogIndex upto = 1; upto <= kFiles; ++upto) {
    runs.push_back(MakeRun(*server.node.store, rig.Values(0, 1, 10), upto - 1, upto));
    wants[runs.back()->info().table.id] = {runs.back()->info().table, {NodeIdOf("p1")}, true};
  }
  CopyRate rate(kGiB);
  DiskRoom room(
      *node.runtime, rig.settings, node.store, [] { return Holdings(); }, [](ShardId) {});
  size_t reports = 0;
  size_t files_at_last_report = 0;
  Puller puller(*node.runtime, rig.settings, *node.peers, node.store, rate, room, nullptr, [&](ShardId shard) {
    ++reports;
    files_at_last_report = node.store->List(shard).size();
  });
  puller.Set(kShard, std::move(wants), 1);
  // With no tick, so the last file is reported at once.
  EXPECT_TRUE(rig.world.RunUntil([&] { return files_at_last_report == kFiles; }, 60s));
  EXPECT_LT(reports, kFiles / 10);
}

}  // namespace
}  // namespace tercet::deep::mirror_test
