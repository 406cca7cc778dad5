#include "deep/common/install_check.h"

#include <gtest/gtest.h>

namespace tercet::deep::install_check_test {
namespace {

FileInfo FileNumbered(uint64_t number) { return {{1, number}, 1000, number}; }
Process ProcessOn(uint64_t node, uint64_t machine) { return {NodeId{node}, Incarnation{1}, MachineId{machine}}; }

// A merge of the two oldest of three runs, and a hand-off, both of which pass. Each test spoils one thing.
class InstallCheck : public testing::Test {
 protected:
  Verdict Check(const Install& install) const { return CheckInstall(placement_, manifest_, merger_, install); }

  Process merger_ = ProcessOn(2, 2);
  const Process backup_ = ProcessOn(3, 3);
  const Process neighbour_ = ProcessOn(4, 2);
  const Placement placement_{{7, 1}, {ProcessOn(1, 1)}, {backup_, neighbour_}, {merger_, ProcessOn(5, 5)}};
  const ValueFileUse values_{FileNumbered(10), 500};
  Manifest manifest_{
      5, 30, {{20, 30, FileNumbered(3)}, {10, 20, FileNumbered(2)}, {0, 10, FileNumbered(1), {values_}}}, {}};
  Install merge_{
      0,
      placement_.epoch,
      {{FileNumbered(2).id, FileNumbered(1).id}, RunInfo{0, 20, FileNumbered(4), {values_}}, {FileNumbered(4)}, true},
      {merger_, backup_}};
  Install hand_off_{0, placement_.epoch, {{}, RunInfo{30, 40, FileNumbered(5)}, {FileNumbered(5)}}, {merger_, backup_}};
};

TEST_F(InstallCheck, AMergeReplacesItsInputsInPlace) {
  ASSERT_EQ(Check(merge_), Verdict::kAccepted);
  const Manifest next = ApplyEdit(manifest_, merge_.edit);
  EXPECT_EQ(next.runs, (std::vector{manifest_.runs[0], *merge_.edit.output}));
  EXPECT_EQ(next.covered, 30U);
  EXPECT_FALSE(Settled(manifest_, merge_.edit));
  EXPECT_TRUE(Settled(next, merge_.edit));
}

TEST_F(InstallCheck, AHandOffBecomesTheNewestRun) {
  ASSERT_EQ(Check(hand_off_), Verdict::kAccepted);
  const Manifest next = ApplyEdit(manifest_, hand_off_.edit);
  EXPECT_EQ(next.runs.front(), hand_off_.edit.output);
  EXPECT_EQ(next.covered, 40U);
}

TEST_F(InstallCheck, AnEmptyOutputInstallsAsNoRun) {
  merge_.edit.output.reset();
  merge_.edit.new_files.clear();
  merge_.synced_by.clear();
  ASSERT_EQ(Check(merge_), Verdict::kAccepted);
  EXPECT_EQ(ApplyEdit(manifest_, merge_.edit).runs, std::vector{manifest_.runs[0]});
}

TEST_F(InstallCheck, ADuplicateChangesNothing) {
  manifest_ = ApplyEdit(ApplyEdit(manifest_, merge_.edit), hand_off_.edit);
  EXPECT_EQ(Check(merge_), Verdict::kDuplicate);
  EXPECT_EQ(Check(hand_off_), Verdict::kDuplicate);
}

TEST_F(InstallCheck, RefusesAnotherEpoch) {
  merge_.epoch = {6, 1};
  hand_off_.epoch = {7, 2};
  EXPECT_EQ(Check(merge_), Verdict::kStaleEpoch);
  EXPECT_EQ(Check(hand_off_), Verdict::kStaleEpoch);
}

TEST_F(InstallCheck, RefusesAllButTheFirstMergersProcess) {
  merger_.incarnation = Incarnation{2};
  EXPECT_EQ(Check(merge_), Verdict::kNotMerger);
  merger_ = placement_.mergers[1];
  EXPECT_EQ(Check(merge_), Verdict::kNotMerger);
}

TEST_F(InstallCheck, OnlyOneOfTwoOverlappingMergesInstalls) {
  const Edit rival{{FileNumbered(3).id, FileNumbered(2).id}, RunInfo{10, 30, FileNumbered(6)}, {FileNumbered(6)}};
  manifest_ = ApplyEdit(manifest_, rival);
  EXPECT_EQ(Check(merge_), Verdict::kInputsGone);
}

TEST_F(InstallCheck, RefusesInputsThatAreNotNeighboursInOrder) {
  merge_.edit.inputs = {FileNumbered(3).id, FileNumbered(1).id};
  EXPECT_EQ(Check(merge_), Verdict::kInputsApart);
  merge_.edit.inputs = {FileNumbered(1).id, FileNumbered(2).id};
  EXPECT_EQ(Check(merge_), Verdict::kInputsApart);
}

TEST_F(InstallCheck, AHandOffMustSpanTheCoveredPosition) {
  RunInfo& run = *hand_off_.edit.output;
  run.after = 31;
  EXPECT_EQ(Check(hand_off_), Verdict::kNotAtCovered) << "a gap";
  run.after = 15;
  EXPECT_EQ(Check(hand_off_), Verdict::kAccepted) << "an overlap is harmless";
  run.upto = 30;
  EXPECT_EQ(Check(hand_off_), Verdict::kNotAtCovered) << "a late run would hide newer values";
}

TEST_F(InstallCheck, NeedsTwoHoldersOfThisEpochOnTwoMachines) {
  Process restarted = backup_;
  restarted.incarnation = Incarnation{2};
  for (const Process& second : {merger_, neighbour_, restarted, placement_.owner()}) {
    hand_off_.synced_by = {merger_, second};
    EXPECT_EQ(Check(hand_off_), Verdict::kTooFewCopies);
  }
  hand_off_.synced_by = {merger_, placement_.mergers[1]};
  EXPECT_EQ(Check(hand_off_), Verdict::kAccepted);
}

TEST_F(InstallCheck, NeedsTwoZonesIfTheHoldersSpanTwo) {
  Placement placement = placement_;
  placement.backups = {backup_};
  for (Process* holder : {&merger_, &placement.mergers.front(), &placement.backups.front()}) holder->zone = ZoneId{1};
  hand_off_.synced_by = {merger_, placement.backups.front()};
  EXPECT_EQ(CheckInstall(placement, manifest_, merger_, hand_off_), Verdict::kTooFewCopies);
  placement.mergers.pop_back();
  EXPECT_EQ(CheckInstall(placement, manifest_, merger_, hand_off_), Verdict::kAccepted);
}

TEST_F(InstallCheck, RefusesAnOutputThatPointsIntoAReclaimedValueFile) {
  manifest_.runs[2].values.clear();
  EXPECT_EQ(Check(merge_), Verdict::kFileUnlisted);
}

TEST_F(InstallCheck, TombstonesGoOnlyWithTheOldestRun) {
  merge_.edit.inputs = {FileNumbered(3).id, FileNumbered(2).id};
  merge_.edit.output = RunInfo{10, 30, FileNumbered(4)};
  EXPECT_EQ(Check(merge_), Verdict::kTombstonesNeeded);
  merge_.edit.drops_tombstones = false;
  EXPECT_EQ(Check(merge_), Verdict::kAccepted);
}

TEST_F(InstallCheck, RefusesAnOutputThatMakesNoSense) {
  merge_.edit.output->upto = 35;
  EXPECT_EQ(Check(merge_), Verdict::kMalformed) << "it would pass for newer than the run above it";
  hand_off_.edit.output->tombstones = 1;
  EXPECT_EQ(Check(hand_off_), Verdict::kMalformed);
}

TEST_F(InstallCheck, AManifestIsWellFormedOnlyWithDistinctRunsInOrder) {
  EXPECT_TRUE(manifest_.WellFormed());
  const auto spoiled = [this](auto spoil) {
    Manifest manifest = manifest_;
    spoil(manifest);
    return !manifest.WellFormed();
  };
  EXPECT_TRUE(spoiled([](Manifest& m) { std::swap(m.runs[0], m.runs[1]); }));
  EXPECT_TRUE(spoiled([](Manifest& m) { m.covered = 29; }));
  EXPECT_TRUE(spoiled([](Manifest& m) { m.runs[1].table = m.runs[2].table; }));
  EXPECT_TRUE(spoiled([](Manifest& m) { m.runs[2].values[0].live_bytes = 1001; }));
}

TEST_F(InstallCheck, ApplyingAnEditThatWasNotAcceptedAborts) {
  const Manifest merged = ApplyEdit(manifest_, merge_.edit);
  EXPECT_DEATH(ApplyEdit(merged, merge_.edit), "broken invariant");
}

}  // namespace
}  // namespace tercet::deep::install_check_test
