// Open bugs of the archive and the second site. test_archive.py runs each.

#include <iostream>
#include <set>

#include "known/promised.h"
#include "whole/harness/confirm_time.h"
#include "whole/harness/emptied_shard_fixture.h"
#include "whole/harness/lagging_source_fixture.h"
#include "whole/harness/script.h"
#include "whole/harness/two_sites.h"

namespace tercet::whole::archive_test {
namespace {

class KnownArchive : public testing::Test, protected TwoSites {
 protected:
  KnownArchive() : TwoSites(1, {}, {}) {}

  void SetUp() override {
    ASSERT_EQ(writer.Insist(Set("k", "old")).error, "");
    world.RunFor(5s);
    ASSERT_TRUE(Succeeded(archive.Start()));
    CopyPlace();
    ASSERT_TRUE(Succeeded(follower.Restore({{"", true}, restore::Stage::kFollowing}).AwaitOutput("Following")));
  }

  sim::World& world = target.world();
  Client writer{source};
  Tool follower{target};
};

TEST_F(KnownArchive, ASourceThatReachesNoPlaceIsTakenOver) {
  for (const std::string& name : source.Nodes()) source.host(name).CutOffPlaces(true);
  ASSERT_TRUE(Succeeded(Tool(target).TakeOver().Await()));
  if (writer.Run(Set("k", "new")).error.empty()) std::cout << "BROKEN: both sites take writes\n";
}

// Its control has as many shards as the source.
class KnownSmallerStandby : public LaggingSource {
 protected:
  KnownSmallerStandby() : LaggingSource(Triggered() ? 1 : kShards) {}
};

TEST_F(KnownSmallerStandby, ASourceIsLostJustAfterSomeOfItsShards) {
  std::string key;
  for (ShardId shard = 0; shard < kShards; ++shard) {
    if (source.OwnerOf(source.TagIn(shard)) == "write-4") key = source.TagIn(shard);
  }
  ASSERT_NE(key, "");
  // No shard fails over, so those of this node stand still.
  for (const std::string& name : source.controllers()) source.host(name).CutPower();
  source.host("write-1").CutPower();
  world.RunFor(1s);
  ASSERT_EQ(Client(source).Insist(Set(key, "new"), 500ms).error, "");
  world.RunFor(5s);
  LoseSource();
  if (!Tool(target).TakeOver().Await()) return;
  Promised(Client(target).Insist(Get(key)).found == Values{"new"}, "a take-over dropped an archived write");
}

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
  std::ignore = tool.TakeOver().Await(1min);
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

using KnownLostShard = SalvageThatEmptiesARestoredShard;

TEST_F(KnownLostShard, AnOpenShardComesBackAsItWasWhileItLoaded) {
  ASSERT_TRUE(Succeeded(Tool(target).Restore(Only(kFirstHalf)).Await()));
  target.world().RunFor(10s);
  const std::string stale = target.NameOf(target.PlacementOf(target.TagIn(1)).backups.front());
  target.host(stale).CutPower();
  ASSERT_TRUE(Succeeded(Tool(target).Restore(Only(kSecondHalf)).Await()));
  const std::string key = target.TagIn(1);
  ASSERT_EQ(Client(target).Insist(Multi({key}, {std::nullopt})).error, "");
  target.world().RunFor(10s);
  std::set<std::string> lost = HoldersOfTheLastShard();
  lost.erase(stale);
  for (const std::string& name : lost) target.host(name).CutPower();
  ASSERT_TRUE(Succeeded(target.Start(stale)));
  ASSERT_NO_FATAL_FAILURE(LoseAndSalvage(lost));
  ASSERT_NE(Client(target).Insist(Get(key), 1s).found, Values{"old"});
  if (!Tool(target).Restore(order).Await()) return;
  Promised(Client(target).Insist(Get(key)).found != Values{"old"}, "a restore brought a deleted key back");
}

TEST_F(KnownLostShard, AnUnusedClusterIsSalvagedWithNoLoss) {
  target.world().RunFor(5s);
  if (Triggered()) {
    const std::string absent = target.OwnerOf(target.TagIn(1));
    for (const std::string& name : target.Nodes()) target.host(name).CutPower();
    for (const std::string& name : target.Nodes()) ASSERT_TRUE(name == absent || target.Start(name));
    target.world().RunFor(20s);
    ASSERT_THAT(target.Salvage().value(), testing::HasSubstr("shard 1 "));
    target.world().RunFor(10s);
  }
  const Result<std::string> outcome = Tool(target).Restore(order).Await();
  ASSERT_TRUE(outcome || outcome.error().message.starts_with("a salvage has emptied shard")) << outcome.error().message;
  Promised(outcome.has_value(), "an unused cluster that has lost nothing refuses a restore");
}

}  // namespace
}  // namespace tercet::whole::archive_test
