// Open bugs of the archive. test_archive.py runs each.

#include "cluster/features.h"
#include "known/promised.h"
#include "whole/harness/lagging_source_fixture.h"
#include "whole/harness/script.h"
#include "whole/harness/two_holes_fixture.h"

namespace tercet::whole::archive_test {
namespace {

class KnownArchiveBeforeEras : public LaggingSource {
 protected:
  KnownArchiveBeforeEras() : LaggingSource(kShards, features::kEras.since - 1) {}
};

// They fail just as the step is confirmed, before a controller can know.
TEST_F(KnownArchiveBeforeEras, TheClocksAreSetBackPastTheStartOfAnArchiveWithSomeShardsDown) {
  for (const std::string& name : source.Nodes()) source.host(name).SetWallClockError(Triggered() ? -50s : 0s);
  world.RunFor(4s);
  for (const char* name : {"write-1", "write-2", "backup-1"}) source.host(name).CutPower();
  std::ignore = TryToConfirmTime(source);
  world.RunFor(8s);
  Write("new");
  world.RunFor(60s);
  for (const TimeSpan& span : archive.Times()) {
    const auto rows = archive.Export(span.last).value();
    for (const auto& [key, row] : rows) Promised(row.value.view() == "old", "a second mixes two times");
  }
}

class KnownArchivePowerCut : public Script {
 protected:
  KnownArchivePowerCut() : Script({.writes = 3}) {}
};

TEST_F(KnownArchivePowerCut, ANodeReturnsTenSecondsAfterTheOthers) {
  ArchiveOperator archive(cluster);
  ASSERT_TRUE(Succeeded(archive.Start()));
  Diary diary(cluster, 10);
  world.RunFor(6s);
  for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
  world.RunFor(35s);
  for (const std::string& name : cluster.Nodes()) {
    if (name != "merge-1") Start(name);
  }
  world.RunFor(Triggered() ? 10s : 0s);
  Start("merge-1");
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  EXPECT_TRUE(Succeeded(diary.CheckAll(archive, 3)));
  Promised(archive.Times().size() == 1, "the archive has a hole");
}

using KnownTwoHoles = TwoHoles;

TEST_F(KnownTwoHoles, TheLeaderChangesAfterTwoHolesWhileAShardIsDown) {
  if (Triggered()) Start("control-1");
  world.RunFor(30s);
  Promised(LatestOfStatusCanBeRead(), "status names a second in a hole");
}

}  // namespace
}  // namespace tercet::whole::archive_test
