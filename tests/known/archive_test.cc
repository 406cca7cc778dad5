// Open bugs of the archive and the second site. test_archive.py runs each.

#include "known/promised.h"
#include "whole/harness/confirm_time.h"
#include "whole/harness/lagging_source_fixture.h"
#include "whole/harness/script.h"
#include "whole/harness/two_sites.h"

namespace tercet::whole::archive_test {
namespace {

class KnownLaggingSource : public LaggingSource {
 protected:
  KnownLaggingSource() : LaggingSource(kShards) {}
};

TEST_F(KnownLaggingSource, ASourceIsLostAfterItsClocksWereSetBackWithSomeShardsDown) {
  world.RunFor(130s);  // So the archive is older than the step.
  ASSERT_NO_FATAL_FAILURE(SetClocksBackWhileSomeShardsAreDown(Triggered() ? 120s : 0s));
  world.RunFor(40s);
  LoseSource();
  Tool tool(target);
  std::ignore = tool.TakeOverSwitchedOff().Await(1min);
  Promised(tool.ended(), "the take-over neither ends nor is refused");
}

TEST_F(KnownLaggingSource, TheClocksAreSetBackPastTheStartOfAnArchiveWithSomeShardsDown) {
  ASSERT_NO_FATAL_FAILURE(SetClocksBackWhileSomeShardsAreDown(Triggered() ? 50s : 0s));
  world.RunFor(60s);
  for (const TimeSpan& span : archive.Times()) {
    const auto rows = archive.Export(span.last).value();
    for (const auto& [key, row] : rows) Promised(row.value.view() == "old", "a second mixes two times");
  }
}

TEST_F(KnownLaggingSource, SomeShardsAreDownWhileTheClocksLeapAheadAndBack) {
  for (const char* name : {"write-1", "write-2", "backup-1"}) source.host(name).CutPower();
  world.RunFor(8s);
  for (const Duration error : {Triggered() ? 1h : 0h, 0h}) {
    SetAndConfirmClocks(source, error);
    world.RunFor(6s);
  }
  for (const char* name : {"write-1", "write-2", "backup-1"}) ASSERT_TRUE(Succeeded(source.Start(name)));
  world.RunFor(20s);
  ASSERT_EQ(Write("new").size(), kShards);
  world.RunFor(20s);
  const auto rows = archive.Export(std::nullopt).value();
  ASSERT_EQ(rows.size(), kShards);
  for (const auto& [key, row] : rows) Promised(row.value.view() == "new", "the archive's seconds end at the leap");
}

}  // namespace
}  // namespace tercet::whole::archive_test
