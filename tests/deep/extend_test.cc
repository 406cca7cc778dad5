// Which runs that no manifest names a salvage goes on with.

#include <gmock/gmock.h>

#include "deep/common/rescue.h"

namespace tercet::deep::extend_test {
namespace {

using testing::ElementsAre;

RunInfo RunOf(LogIndex after, LogIndex upto, bool merged = false) {
  return {.after = after, .upto = upto, .table = {{after, upto}, 1}, .merged = merged};
}

Manifest Saved() { return {.covered = 20, .runs = {RunOf(10, 20), RunOf(0, 10)}}; }

TEST(Extend, TakesRunsInTheOrderOfTheLogAndStopsAtAGap) {
  const Manifest extended = Extend(Saved(), {RunOf(41, 50), RunOf(30, 40), RunOf(15, 30), RunOf(0, 20, true)});
  EXPECT_THAT(extended.runs, ElementsAre(RunOf(30, 40), RunOf(15, 30), RunOf(10, 20), RunOf(0, 10)));
  EXPECT_EQ(extended.covered, 40U);
}

TEST(Extend, AMergeTakesThePlaceOfItsInputs) {
  EXPECT_THAT(Extend(Saved(), {RunOf(10, 30, true)}).runs, ElementsAre(RunOf(10, 30, true), RunOf(0, 10)));
  EXPECT_THAT(Extend(Saved(), {RunOf(0, 30, true)}).runs, ElementsAre(RunOf(0, 30, true)));
  EXPECT_EQ(Extend(Saved(), {RunOf(20, 30, true)}).runs.size(), 3U);
}

TEST(Extend, LeavesAShardAloneThatIsBeingRestored) {
  Manifest loading = Saved();
  loading.restoration.stage = Restoration::Stage::kLoading;
  EXPECT_EQ(Extend(loading, {RunOf(20, 30)}), loading);
}

TEST(Extend, BelievesNoLabelInAShardThatHasTablesOfAnotherCluster) {
  Manifest restored = Saved();
  restored.restoration.loaded = 10;
  EXPECT_EQ(Extend(restored, {RunOf(0, 5000, true)}), restored);
}

TEST(Extend, TakesWhatARestoredShardHasMadeSinceItsLastRestore) {
  Manifest restored = Saved();
  restored.restoration = {.origin = {.label_id = 7, .time = 1000}, .loaded = 10};
  RunInfo own = RunOf(20, 30);
  own.stamp = restored.Stamp();
  EXPECT_EQ(Extend(restored, {own, RunOf(0, 5000, true)}).covered, 30U);
  restored.restoration.loaded = 25;  // As when the tree is from before the restore's end.
  EXPECT_EQ(Extend(restored, {own}), restored);
  restored.restoration = {.origin = {.label_id = 7, .time = 2000}, .loaded = 10};
  EXPECT_EQ(Extend(restored, {own}), restored);
}

TEST(Extend, OnAHolderThatMissedTheRestoreGivesNoStandIn) {
  const Manifest misled = Extend({.version = 1}, {RunOf(0, 25)});
  const Manifest newest{.version = 9, .covered = 30, .runs = {RunOf(10, 30)}, .restoration = {.loaded = 10}};
  const Rescued rescued = Rescue(newest, {misled}, {misled.runs.at(0).table.id}, {});
  EXPECT_THAT(rescued.manifest.runs, ElementsAre());
}

TEST(Rescue, OneLostInputOfALostMergeCostsNoOther) {
  const Manifest earlier{.version = 1, .covered = 30, .runs = {RunOf(20, 30), RunOf(10, 20), RunOf(0, 10)}};
  const Manifest newest{.version = 2, .covered = 30, .runs = {RunOf(0, 30, true)}};
  const std::set<FileId> sound{RunOf(20, 30).table.id, RunOf(0, 10).table.id};
  const Rescued rescued = Rescue(newest, {earlier}, sound, {});
  EXPECT_THAT(rescued.manifest.runs, ElementsAre(RunOf(20, 30), RunOf(0, 10)));
  EXPECT_THAT(rescued.lost_runs, ElementsAre(RunOf(10, 20)));
}

}  // namespace
}  // namespace tercet::deep::extend_test
