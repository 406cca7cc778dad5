// Which state a reader takes from an archive, and when it refuses to choose.

#include "base/calendar.h"
#include "whole/harness/archive_fixture.h"
#include "whole/harness/confirm_time.h"
#include "whole/harness/restore_fixture.h"

namespace tercet::whole::archive_choice_test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class ArchiveChoice : public Archive {
 protected:
  ArchiveChoice() : Archive({.shards = 8, .writes = 4, .backups = 3}) {}

  // Both an unnamed state and `--at latest` are refused, and the error names a time that works.
  void ExpectLatestRefused(const std::string& why) {
    const UnixMs last = archive.Times().back().last;
    for (const archive::Wish& wish : {archive::Wish(), latest})
      EXPECT_THAT(ErrorOf(archive.Find(wish)),
                  AllOf(HasSubstr(why), HasSubstr("--at " + FormatTime(last)), HasSubstr("--follow")));
    EXPECT_TRUE(Succeeded(archive.Export(last)));
  }

  const archive::Wish latest{.by_time = true};
};

TEST_F(ArchiveChoice, IsTheLatestSnapshotOnlyWhileTheArchiveEndsWithIt) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  ASSERT_TRUE(Succeeded(archive.Stop()));
  std::string id;
  for (int i = 0; i < 2; ++i) {
    id = archive.TakeSnapshot().value();
    world.RunFor(5s);
    EXPECT_EQ(archive.Find({}).value().snapshot_id(), id);
  }
  ASSERT_TRUE(Succeeded(archive.Start()));
  EXPECT_THAT(ErrorOf(archive.Find({})), AllOf(HasSubstr("--at latest"), HasSubstr(id)));
  id = archive.TakeSnapshot().value();
  ASSERT_TRUE(Succeeded(archive.Stop()));
  EXPECT_THAT(ErrorOf(archive.Find({})), AllOf(HasSubstr("--at latest"), HasSubstr(id)));
  EXPECT_TRUE(Succeeded(archive.Find({id})));
  EXPECT_TRUE(Succeeded(archive.Find(latest)));
}

TEST_F(ArchiveChoice, IsNotTheLatestSecondWhileSomeShardsAreFarAheadOfIt) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  const std::vector<std::string> down{"write-1", "write-2", "backup-1"};
  CutPowerOf(down);
  world.RunFor(20s);
  ExpectLatestRefused("up to");
  SetAndConfirmClocks(cluster, -1h);
  world.RunFor(10s);
  ExpectLatestRefused("after a hole");
  StartAll(down);
  world.RunFor(20s);
  EXPECT_TRUE(Succeeded(archive.Find(latest)));
}

TEST_F(ArchiveChoice, NorIfTheArchiveEndsInAHoleWhoseBasesNeverCame) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  const std::vector<std::string> old_bases = Objects("bases/");
  SetAndConfirmClocks(cluster, 1h);
  world.RunFor(10s);
  CutPowerOf(cluster.Nodes());
  for (const std::string& path : Objects("bases/")) {
    if (Contains(old_bases, path)) continue;
    ASSERT_TRUE(archive.store().Remove(archive::MarkOf(path)) && archive.store().Remove(path));
  }
  ExpectLatestRefused("after a hole");
}

TEST_F(ArchiveChoice, NorIfItEndsWithWritesOfNoKnownTime) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  RestartEverything(72h);
  Put("key", "untimed");
  world.RunFor(5s);
  ExpectLatestRefused("doubted its time");
}

TEST_F(ArchiveChoice, ComesWithItsAgeIfTheWholeArchiveIsOld) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  const archive::ArchivedState moment = archive.Find(latest).value();
  EXPECT_EQ(moment.Caveat(latest, moment.time() + 5 * kSecondMs), "");
  EXPECT_THAT(moment.Caveat(latest, moment.time() + 7200 * kSecondMs), HasSubstr("ends 2 h ago"));
  EXPECT_EQ(moment.Caveat({.by_time = true, .time = moment.time()}, moment.time() + 7200 * kSecondMs), "");
}

TEST_F(Restore, ThatNamesNoStateLeavesTheClusterUnusedIfTheArchiveGoesOnPastItsSnapshot) {
  Archive();
  const std::string id = Snapshot();
  const UnixMs time = Present();
  EXPECT_THAT(ErrorOf(Run()), AllOf(HasSubstr("--at latest"), HasSubstr(id)));
  ASSERT_TRUE(Succeeded(Run(At(time))));
  EXPECT_TRUE(Succeeded(TargetHolds(archive.Export(time))));
}

TEST_F(Restore, ThatWasInterruptedKeepsToItsEraThoughALaterOneHasTakenItsSecond) {
  Archive();
  world.RunFor(30s);
  const UnixMs time = Present();
  const Result<ArchiveOperator::Rows> begun = archive.Export(time);
  ASSERT_TRUE(Succeeded(Run(At(time, Goal::kOpen, {0, kSlotCount / 2 - 1}))));
  SetAndConfirmClocks(source, -25s);
  world.RunFor(30s);
  ASSERT_EQ(archive.Find({.by_time = true, .time = time}).value().era(), 1);
  ASSERT_TRUE(Succeeded(Run(At(time))));
  EXPECT_TRUE(Succeeded(TargetHolds(begun)));
}

}  // namespace
}  // namespace tercet::whole::archive_choice_test
