// How a holder finds out whether its copy is sound, and what waits for that.

#include <gmock/gmock.h>

#include "deep/rig.h"

namespace tercet::deep::scrub_test {
namespace {

// About 4 MB in one run, on m1 and b1.
class Scrubbing : public testing::Test {
 protected:
  void SetUp() override {
    rig_.Place({"m1"}, {"b1"});
    ASSERT_TRUE(rig_.HandOff(rig_.Values(0, 1000, 4000)));
    ASSERT_TRUE(rig_.Settle());
    values_ = rig_.committed().runs[0].values[0].file.id;
    rig_.world.RunFor(2s);
  }

  void RestartBackup() {
    rig_.Start("b1");
    rig_.Place({"m1"}, {"b1"});
  }
  void ScrubBackupEvery(Duration period) {
    rig_.settings.scrub_every = period;
    RestartBackup();
  }

  sim::Drive& drive(const std::string& name) { return rig_.host(name).drive(); }
  std::string Path(const std::string& name) { return rig_.FilesOnDisk(name).at(values_); }
  // A start renames the file that arrived last, which is the value file.
  std::string LastingPath(const std::string& name) {
    return rig_.FilesOnDisk(name).at(rig_.committed().runs[0].table.id);
  }
  void Rot(const std::string& name) { drive(name).DamageBehindCache(Path(name), 100); }
  uint64_t Repairs(const std::string& name) { return rig_.holder(name).load().files_repaired; }

  // With nothing but its disk.
  void ExpectAllDataOn(const std::string& name) {
    rig_.world.RunFor(2s);
    for (const auto& [id, node] : rig_.map.nodes) {
      if (node.name != "w1") rig_.Kill(node.name);
    }
    rig_.host(name).CutPower();
    rig_.Start(name);
    EXPECT_TRUE(rig_.ReadAll(rig_.holder(name).Reader(kShard)) == rig_.contents());
  }

  VerifyProgress Progress(const std::string& name) { return rig_.holder(name).verification(); }

  Rig rig_;
  FileId values_;
};

TEST_F(Scrubbing, FindsDamageUnderThePageCache) {
  ScrubBackupEvery(10s);
  Rot("b1");
  rig_.world.RunFor(15s);
  ExpectAllDataOn("b1");
}

TEST_F(Scrubbing, FindsFilesAndManifestsThatWereRemovedWhileOpen) {
  ScrubBackupEvery(10s);
  rig_.world.RunFor(12s);
  ASSERT_TRUE(rig_.ReadAll(rig_.holder("b1").Reader(kShard)));
  for (const std::string& path : drive("b1").Files()) ASSERT_TRUE(drive("b1").Remove(path));
  rig_.world.RunFor(15s);
  ExpectAllDataOn("b1");
}

TEST_F(Scrubbing, AVerificationReadsFilesWhoseInstallHasYetToCommit) {
  for (const std::string name : {"b1", "m1"}) {
    const auto before = rig_.FilesOnDisk(name);
    rig_.HoldCommits(true);
    rig_.Offer(rig_.Values(1000, 10));
    ASSERT_TRUE(rig_.world.RunUntil([this] { return !rig_.uncommitted().empty(); }, 10s));
    for (const auto& [id, path] : rig_.FilesOnDisk(name)) {
      if (!before.contains(id)) drive(name).DamageBehindCache(path, 100);
    }
    const uint64_t found = rig_.world.counter("deep.scrub_found_damage");
    rig_.holder(name).Verify();
    for (int i = 0; i < 50 && Progress(name).sound.empty(); ++i) rig_.world.RunFor(100ms);
    EXPECT_GT(rig_.world.counter("deep.scrub_found_damage"), found) << name;
    rig_.HoldCommits(false);
    ASSERT_TRUE(rig_.AwaitHandOff() && rig_.Settle());
    EXPECT_THAT(Progress(name).sound, testing::ElementsAre(kShard));
  }
  ExpectAllDataOn("b1");
}

TEST_F(Scrubbing, FindsAFileThatHasGrown) {
  ScrubBackupEvery(10s);
  const auto file = drive("b1").Open(Path("b1"), OpenMode::kWrite).value();
  ASSERT_TRUE(file->Write(file->Size().value(), "more"));
  rig_.world.RunFor(15s);
  EXPECT_EQ(Repairs("b1"), 1U);
}

// A round takes over 4 s here, and no process lives for 3 s.
TEST_F(Scrubbing, GoesOnWhereARestartStoppedIt) {
  for (int i = 1; i < 5; ++i) ASSERT_TRUE(rig_.HandOff(rig_.Values(1000 * i, 1000, 4000)));
  ASSERT_TRUE(rig_.Settle());
  rig_.world.RunFor(2s);
  drive("b1").DamageBehindCache(rig_.FilesOnDisk("b1").rbegin()->second, 100);
  for (int i = 0; i < 16; ++i) {
    ScrubBackupEvery(20s);
    rig_.world.RunFor(2500ms);
  }
  EXPECT_GE(rig_.world.counter("deep.scrub_found_damage"), 1U);
  EXPECT_THAT(rig_.world.counter("deep.scrub_rounds"), testing::AllOf(testing::Ge(1U), testing::Le(3U)));
}

TEST_F(Scrubbing, GetsThroughAFileThatTakesLongerThanAnyProcessLives) {
  ASSERT_TRUE(rig_.HandOff(rig_.Values(1000, 4000, 4000)) && rig_.Settle());
  rig_.world.RunFor(2s);
  int damaged = 0;
  for (const auto& [path, content] : drive("b1").Save().files) {
    if (!path.ends_with(".data") || content.size() < 12 * kMiB) continue;
    drive("b1").DamageBehindCache(path, content.size() - 100);
    ++damaged;
  }
  ASSERT_EQ(damaged, 1);
  for (int i = 0; i < 40; ++i) {
    ScrubBackupEvery(20s);
    rig_.world.RunFor(1500ms);
  }
  EXPECT_GE(rig_.world.counter("deep.scrub_found_damage"), 1U);
}

TEST_F(Scrubbing, APassingReadErrorOnEveryCopyNeedsNoOperator) {
  for (const char* name : {"m1", "b1"}) drive(name).faults().read_fails_one_in = 1;
  ASSERT_FALSE(rig_.ReadAll());
  rig_.world.RunFor(5s);
  EXPECT_FALSE(rig_.Describe().files_copied);
  for (const char* name : {"m1", "b1"}) drive(name).faults() = {};
  rig_.world.RunFor(3s);
  EXPECT_TRUE(rig_.ReadAll() == rig_.contents());
  EXPECT_TRUE(rig_.Describe().files_copied);
  EXPECT_EQ(rig_.Describe().waiting_for, "");
}

TEST_F(Scrubbing, ASalvageCountsOnADoubtedFileUntilItsErrorHasLasted) {
  const auto listed = [this] {
    std::optional<size_t> count;
    rig_.node("w1").peers->Call(NodeIdOf("b1"), ListFiles{kShard, rig_.committed().runs[0].Files()}, 1s,
                                [&](const Result<std::vector<FileId>>& files) { count = files.value().size(); });
    rig_.world.RunFor(2s);
    return count;
  };
  rig_.Kill("m1");
  drive("b1").faults().unopenable = LastingPath("b1");
  RestartBackup();
  rig_.world.RunFor(10s);
  EXPECT_EQ(listed(), rig_.CommittedFiles().size());
  rig_.world.RunFor(30s);
  EXPECT_EQ(listed(), rig_.CommittedFiles().size() - 1);
}

TEST_F(Scrubbing, APassingErrorAtTheStartCondemnsNoFile) {
  rig_.Kill("m1");
  drive("b1").faults().unopenable = LastingPath("b1");
  RestartBackup();
  rig_.world.RunFor(5s);
  ASSERT_FALSE(rig_.ReadAll());
  drive("b1").faults() = {};
  rig_.world.RunFor(3s);
  EXPECT_TRUE(rig_.ReadAll(rig_.holder("b1").Reader(kShard)) == rig_.contents());
}

TEST_F(Scrubbing, AFileThatCanNotBeOpenedIsReplaced) {
  RestartBackup();
  drive("b1").faults().unopenable = Path("b1");
  EXPECT_TRUE(rig_.ReadAll(rig_.holder("b1").Reader(kShard)) == rig_.contents());
  rig_.world.RunFor(2s);
  EXPECT_EQ(Repairs("b1"), 1U);
  ExpectAllDataOn("b1");
}

TEST_F(Scrubbing, ALackOfDescriptorsNeitherCondemnsNorVerifies) {
  Rot("b1");
  drive("b1").faults().open_fails = true;
  rig_.holder("b1").Verify();
  rig_.world.RunFor(5s);
  EXPECT_EQ(Progress("b1").shards_left, 1U);
  EXPECT_TRUE(rig_.Describe().files_copied);
  drive("b1").faults() = {};
  rig_.world.RunFor(3s);
  EXPECT_EQ(Repairs("b1"), 1U);
}

TEST_F(Scrubbing, OnlyAHolderOfAShardSaysThatItsCopyIsSound) {
  rig_.Start("b2");
  for (const char* name : {"b1", "b2"}) rig_.holder(name).Verify();
  rig_.world.RunFor(5s);
  EXPECT_EQ(Progress("b1").sound, std::vector{kShard});
  EXPECT_EQ(Progress("b2").sound, std::vector<ShardId>());
}

TEST_F(Scrubbing, AFormerHolderGoesOnlyAfterTheOthersAreVerified) {
  rig_.Place({"m1"}, {"b1", "b2"});
  ASSERT_TRUE(rig_.Settle());
  Rot("m1");
  Rot("b1");
  rig_.Place({"m1"}, {"b1"});
  ASSERT_TRUE(rig_.Settle());
  EXPECT_EQ(Repairs("m1") + Repairs("b1"), 2U);
  ExpectAllDataOn("b1");
}

TEST_F(Scrubbing, AFormerHolderThatDoesNotSayWhatItHasGoesOnlyAfterAllIsVerified) {
  rig_.Place({"m1"}, {"b1", "b2"});
  ASSERT_TRUE(rig_.Settle());
  Rot("b1");
  rig_.Kill("b2");
  rig_.Place({"m1"}, {"b1"});
  ASSERT_TRUE(rig_.world.RunUntil([this] { return rig_.committed().sources.size() == 2; }, 20s));
  EXPECT_EQ(Repairs("b1"), 1U);
}

TEST_F(Scrubbing, ChangesOfEpochDoNotStartTheVerifyingAgain) {
  rig_.settings.copy_bytes_per_second = 4 * kMiB;
  rig_.Start("b1");
  rig_.Place({"m1"}, {"b1", "b2"});
  ASSERT_TRUE(rig_.Settle());
  for (int i = 0; i < 10; ++i) {
    rig_.Place({"m1"}, {"b1"});
    rig_.world.RunFor(300ms);
  }
  EXPECT_THAT(rig_.committed().sources, testing::SizeIs(2));
}

TEST_F(Scrubbing, AnOperatorsCheckEndsOnlyWithASoundCopy) {
  Rot("b1");
  rig_.host("m1").Pause(true);
  rig_.holder("b1").Verify();
  EXPECT_EQ(Progress("b1").shards_left, 1U);
  rig_.world.RunFor(20s);
  EXPECT_EQ(Progress("b1").shards_left, 1U);
  EXPECT_EQ(Progress("b1").shards_stuck, 1U);
  rig_.host("m1").Pause(false);
  rig_.world.RunFor(5s);
  EXPECT_EQ(Progress("b1").shards_left, 0U);
  ExpectAllDataOn("b1");
}

TEST(Pulling, AMergerThatCanNotGetAnOfferedRunSaysThatItHoldsHandOffsBack) {
  Rig rig;
  const Placement placement = rig.NextPlacement({"m1"}, {"b1"}, "p1");
  Node& owner = rig.node("p1");
  const auto run = MakeRun(*owner.store, rig.Values(0, 5), 0, 10);
  owner.peers->Send(NodeIdOf("m1"), Publish{kShard, placement, {}});
  owner.peers->Send(NodeIdOf("m1"), Offer{kShard, placement.epoch, run->info()});
  rig.world.RunFor(5s);
  EXPECT_TRUE(rig.holder("m1").load().refusing_hand_offs);
  const PuppetFiles files{owner};
  rig.world.RunFor(5s);
  EXPECT_FALSE(rig.holder("m1").load().refusing_hand_offs);
}

}  // namespace
}  // namespace tercet::deep::scrub_test
