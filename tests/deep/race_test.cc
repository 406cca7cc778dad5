// Races between real manifest owners and holders. Those that need hand-made messages are in the fence tests.

#include "deep/rig.h"

namespace tercet::deep::race_test {
namespace {

// m1 has begun a merge of all the runs, which reclaims a value file, and is held at its first step.
class Race : public testing::Test {
 protected:
  void SetUp() override {
    rig_.Place({"m1"}, {"b1"});
    rig_.host("m1").StallPool(Pool::kMerge, true);
    for (int i = 0; i < 6; ++i) ASSERT_TRUE(rig_.HandOff(rig_.Values(5 * i, 10, 2000)));
    rig_.world.RunFor(1s);
    ASSERT_EQ(rig_.world.counter("deep.merges_started"), 1U);
  }

  void FinishMerge() {
    rig_.host("m1").StallPool(Pool::kMerge, false);
    rig_.world.RunFor(1s);
  }

  // Deleted keys would come back if the old merge were installed after this.
  void PauseReplaceAndWakeTheMerger() {
    rig_.host("m1").Pause(true);
    rig_.Place({"m2"}, {"b1"});
    rig_.HoldCommits(false);
    ASSERT_TRUE(rig_.HandOff(rig_.Values(0, 10, 3000)));
    ASSERT_TRUE(rig_.HandOff(Rig::Deletions(5, 20)));
    rig_.world.RunFor(90s);
    ASSERT_EQ(rig_.committed().runs.size(), 1U);
    Manifest expected = rig_.committed();
    expected.version += 2;  // It is a source again while the holders verify their copies, and then is dropped.
    rig_.host("m1").Pause(false);
    FinishMerge();
    ASSERT_TRUE(rig_.Settle());
    EXPECT_EQ(rig_.committed(), expected);
    EXPECT_EQ(rig_.ReadAll(), rig_.contents());

    rig_.Place({"m1"}, {"b1"});
    ASSERT_TRUE(rig_.HandOff(rig_.Values(100, 10)));
    ASSERT_TRUE(rig_.Settle());
    EXPECT_EQ(rig_.ReadAll(), rig_.contents());
  }

  // Its substitute merges nothing, so the old merge's inputs are all still in place.
  void PauseReplaceAndRestoreTheMerger() {
    rig_.host("m1").Pause(true);
    rig_.Place({"m2"}, {"b1"});
    rig_.host("m2").StallPool(Pool::kMerge, true);
    rig_.world.RunFor(30s);
    const std::vector<RunInfo> inputs = rig_.committed().runs;
    rig_.Place({"m1"}, {"b1"});
    rig_.host("m1").Pause(false);
    FinishMerge();
    rig_.host("m2").StallPool(Pool::kMerge, false);
    ASSERT_TRUE(rig_.Settle());
    EXPECT_NE(rig_.committed().runs, inputs);
    EXPECT_EQ(rig_.holder("m1").load().installs_refused, 1U);
    EXPECT_EQ(rig_.holder("m1").load().merges_installed, 1U);
    EXPECT_EQ(rig_.world.counter("deep.merges_carried_over"), 0U);
    EXPECT_GE(rig_.world.counter("deep.merges_started"), 3U);  // Its own, the substitute's, and its own again.
    EXPECT_EQ(rig_.ReadAll(), rig_.contents());
  }

  Rig rig_;
};

TEST_F(Race, AMergerThatSleptThroughItsReplacementMergesAfresh) { PauseReplaceAndRestoreTheMerger(); }

TEST_F(Race, AMergerThatSleptThroughItsReplacementProposesNoFinishedMerge) {
  rig_.world.ForceChaos("deep.propose_late", true);
  FinishMerge();
  rig_.host("m1").Pause(true);
  rig_.world.ForceChaos("deep.propose_late", false);
  PauseReplaceAndRestoreTheMerger();
}

TEST_F(Race, AMergerPausedMidMergeInstallsNothing) {
  PauseReplaceAndWakeTheMerger();
  EXPECT_EQ(rig_.holder("m1").load().installs_refused, 1U);
  EXPECT_EQ(rig_.holder("m1").load().merges_installed, 0U);
}

TEST_F(Race, AMergerPausedBeforeItsProposalIsRefused) {
  rig_.world.ForceChaos("deep.propose_late", true);
  FinishMerge();
  rig_.host("m1").Pause(true);
  rig_.world.ForceChaos("deep.propose_late", false);
  PauseReplaceAndWakeTheMerger();
  EXPECT_GE(rig_.world.counter("deep.install_stale_epoch"), 1U);
  EXPECT_EQ(rig_.holder("m1").load().installs_refused, 1U);
}

TEST_F(Race, AMergerPausedBeforeItsCleanUpRemovesNothingNeeded) {
  rig_.HoldCommits(true);
  FinishMerge();
  rig_.host("m1").Pause(true);
  rig_.HoldCommits(false);
  rig_.world.RunFor(10ms);
  ASSERT_EQ(rig_.committed().runs.size(), 1U);
  PauseReplaceAndWakeTheMerger();
}

TEST_F(Race, AnInstallLostWithItsEpochLeavesTheInputsInPlace) {
  rig_.HoldCommits(true);
  FinishMerge();
  ASSERT_EQ(rig_.uncommitted().size(), 1U);
  rig_.world.RunFor(30s);
  EXPECT_EQ(rig_.FewestCopies(), 2U);
  PauseReplaceAndWakeTheMerger();
}

TEST_F(Race, StagedFilesOutlastAnyWaitForTheirCommit) {
  rig_.HoldCommits(true);
  FinishMerge();
  rig_.world.RunFor(10min);
  rig_.Kill("m1");
  rig_.HoldCommits(false);
  rig_.world.RunFor(1s);
  ASSERT_EQ(rig_.committed().runs.size(), 1U);
  EXPECT_EQ(rig_.ReadAll(), rig_.contents());
}

TEST_F(Race, ARefusalDoesNotUnstageAnInstallThatMayStillCommit) {
  rig_.HoldCommits(true);
  rig_.world.ForceChaos("deep.propose_late", true);
  FinishMerge();
  // The first proposal is accepted and its reply is lost. The second meets a sealed owner.
  rig_.world.ForceChaos("deep.propose_late", false);
  rig_.world.PartitionOneWay(rig_.host("w1"), rig_.host("m1"));
  ASSERT_TRUE(rig_.world.RunUntil([&] { return !rig_.uncommitted().empty(); }, 5s));
  rig_.world.ResetConnections(rig_.host("w1"), rig_.host("m1"));
  rig_.Seal();
  rig_.world.HealAll();
  rig_.world.RunFor(30s);
  EXPECT_EQ(rig_.holder("m1").load().installs_refused, 1U);
  ASSERT_EQ(rig_.committed().runs.size(), 1U);
  EXPECT_EQ(rig_.FewestCopies(), 2U);
}

TEST_F(Race, AnInstallIsJudgedAgainstThoseNotYetCommitted) {
  rig_.HoldCommits(true);
  rig_.Offer(Rig::Deletions(0, 3));
  FinishMerge();
  ASSERT_EQ(rig_.uncommitted().size(), 2U);
  rig_.HoldCommits(false);
  ASSERT_TRUE(rig_.Settle());
  EXPECT_EQ(rig_.committed().runs.size(), 2U);
  EXPECT_EQ(rig_.ReadAll(), rig_.contents());
}

TEST_F(Race, AMergerThatStaysKeepsItsMergeThroughEpochs) {
  rig_.Place({"m1"}, {"b1"}, "w2");
  rig_.HoldCommits(true);
  FinishMerge();
  const RunInfo output = rig_.uncommitted().back().runs.at(0);
  rig_.Place({"m1"}, {"b2"});
  rig_.HoldCommits(false);
  ASSERT_TRUE(rig_.Settle());
  EXPECT_EQ(rig_.committed().runs, std::vector{output});
  EXPECT_EQ(rig_.world.counter("deep.merges_started"), 1U);
}

TEST_F(Race, ACopyMadeInAnEarlierEpochDoesNotCount) {
  rig_.world.ForceChaos("deep.propose_late", true);
  FinishMerge();
  rig_.Place({"m1"}, {"b1"});
  rig_.host("b1").Pause(true);
  rig_.world.RunFor(100ms);
  rig_.world.ForceChaos("deep.propose_late", false);
  rig_.world.RunFor(10s);
  EXPECT_EQ(rig_.committed().runs.size(), 6U);
  rig_.host("b1").Pause(false);
  ASSERT_TRUE(rig_.Settle());
  EXPECT_EQ(rig_.committed().runs.size(), 1U);
}

TEST_F(Race, ADamagedOutputIsMergedAgain) {
  rig_.host("b1").Pause(true);
  FinishMerge();
  for (const auto& [id, path] : rig_.FilesOnDisk("m1")) {
    if (!rig_.CommittedFiles().contains(id)) rig_.host("m1").drive().Damage(path);
  }
  rig_.host("b1").Pause(false);
  ASSERT_TRUE(rig_.Settle());
  EXPECT_EQ(rig_.world.counter("deep.edits_withdrawn"), 1U);
  EXPECT_EQ(rig_.ReadAll(), rig_.contents());
}

TEST_F(Race, AStewardThatCannotCommitDoesNotReleaseARestartedNode) {
  rig_.Kill("b1");
  rig_.Place({"m1"}, {"b2"});
  rig_.world.RunFor(2s);
  ASSERT_FALSE(Contains(rig_.committed().sources, NodeIdOf("b1")));
  rig_.HoldCommits(true);
  rig_.Start("b1");
  rig_.world.RunFor(30s);
  EXPECT_EQ(rig_.FewestCopies(), 3U);
}

}  // namespace
}  // namespace tercet::deep::race_test
