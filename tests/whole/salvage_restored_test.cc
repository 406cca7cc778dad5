// A salvage of a shard that has tables of another cluster.

#include "whole/harness/emptied_shard_fixture.h"
#include "whole/harness/script.h"
#include "whole/harness/two_sites.h"

namespace tercet::whole::salvage_restored_test {
namespace {

class SalvageOfARestoredShard : public testing::Test, protected TwoSites {
 protected:
  SalvageOfARestoredShard() : TwoSites(1, {.shards = 1}, {.shards = 1, .merges = 1, .backups = 1}) {}

  void SetUp() override {
    Client writer(source);
    // So the source's labels reach further than this log.
    for (int i = 0; i < 200; ++i) ASSERT_EQ(writer.Insist(MSet(keys, {"old", "old", "old"})).error, "");
    source.world().RunFor(8s);
    ASSERT_TRUE(Succeeded(archive.Start()));
    const UnixMs second = archive.AwaitPresent().value();
    CopyPlace();
    ASSERT_TRUE(Succeeded(Tool(target).Restore({{"", true, second}}).Await()));
    LoseSource();
    world.RunFor(10s);
    for (char& byte : large) byte = static_cast<char>(world.random().Next());
  }
  void Overwrite() { ASSERT_EQ(client.Insist(Multi({keys[0], keys[1]}, {large, std::nullopt})).error, ""); }
  void ExpectEveryWrite() { EXPECT_TRUE(client.Insist(MGet(keys)).found == (Values{large, std::nullopt, "old"})); }
  void StartAllBut(const std::string& absent) {
    for (const std::string& name : target.Nodes()) ASSERT_TRUE(name == absent || target.Start(name));
    world.RunFor(20s);
  }

  sim::World& world = target.world();
  Client client{target};
  const std::vector<std::string> keys{"{k}changed", "{k}deleted", "{k}kept"};
  std::string large = std::string(300 * kKiB, '\0');
};

TEST_F(SalvageOfARestoredShard, KeepsAHandOffThatOnlyTheLostLogsNamed) {
  const uint64_t handed_over = world.counter("deep.handed_over_bytes");
  Overwrite();
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("deep.handed_over_bytes") > handed_over; }, 60s));
  for (const std::string& name : target.Nodes()) {
    target.host(name).CutPower();
    if (name != "merge-1") target.host(name).drive().Wipe();
  }
  StartAllBut("");
  ASSERT_THAT(target.Salvage({.accept_loss = true}).value(), testing::HasSubstr("shard 0 "));
  ExpectEveryWrite();
}

TEST_F(SalvageOfARestoredShard, SetsNoFileAsideThatEndsWithinTheLogThatItKept) {
  const std::string owner = target.OwnerOf("k");
  const auto deep_files = [this] { return target.host("merge-1").drive().List("deep").value().size(); };
  const size_t before = deep_files();
  // So the hand-off reaches one holder, and is not installed.
  world.Partition(target.host("merge-1"), target.host("backup-1"));
  Overwrite();
  ASSERT_TRUE(world.RunUntil([&] { return deep_files() > before; }, 5s));
  world.RunFor(50ms);
  for (const std::string& name : target.Nodes()) target.host(name).CutPower();
  world.HealAll();
  StartAllBut(owner);
  ASSERT_THAT(target.Salvage().value(), testing::HasSubstr("shard 0 "));
  ASSERT_TRUE(Succeeded(target.Start(owner)));
  target.Add(Role::kMerge);
  world.RunFor(1min);
  ASSERT_TRUE(Succeeded(target.AwaitHealthy()));
  EXPECT_TRUE(Succeeded(target.Remove("merge-1")));
  ExpectEveryWrite();
}

TEST_F(SalvageThatEmptiesARestoredShard, IsNotUndoneByARestoreThatWouldBringADeletedKeyBack) {
  ASSERT_TRUE(Succeeded(Tool(target).Restore(order).Await()));
  ASSERT_EQ(Client(target).Insist(Multi({target.TagIn(1)}, {std::nullopt})).error, "");
  LoseTheLastShard();
  ExpectRefusal(order);
  ExpectRefusal(Only(kSecondHalf));
  EXPECT_EQ(ContentsOf(target).value().count(target.TagIn(1)), 0);
}

TEST_F(SalvageThatEmptiesARestoredShard, NorAfterADemotion) {
  ASSERT_TRUE(Succeeded(Tool(target).Restore(order).Await()));
  ASSERT_TRUE(Succeeded(Tool(target).Demote().Await()));
  LoseTheLastShard();
  ExpectRefusal(Only(kSecondHalf));
}

TEST_F(SalvageThatEmptiesARestoredShard, NorIfItEmptiesAllTheOthers) {
  ASSERT_TRUE(Succeeded(Tool(target).Restore(order).Await()));
  ASSERT_EQ(Client(target).Insist(Multi({target.TagIn(1)}, {std::nullopt})).error, "");
  target.world().RunFor(10s);
  const auto nodes = target.Nodes();
  LoseAndSalvage({nodes.begin(), nodes.end()});
  for (const auto& given : {order, Only(kFirstHalf), {{"", true}, restore::Stage::kFollowing}}) {
    const Result<std::string> outcome = Tool(target).Restore(given).Await();
    ASSERT_THAT(outcome ? *outcome : outcome.error().message, testing::HasSubstr("a salvage has emptied shard 0"));
  }
  EXPECT_THAT(ContentsOf(target).value(), testing::IsEmpty());
  EXPECT_EQ(Client(target).Insist(Set("k", "new")).error, "");
}

TEST_F(SalvageThatEmptiesARestoredShard, NorIfItsRangeWasOpenWhileAnotherLoads) {
  ASSERT_TRUE(Succeeded(Tool(target).Restore(Only(kSecondHalf)).Await()));
  ASSERT_EQ(Client(target).Insist(Multi({target.TagIn(1)}, {std::nullopt})).error, "");
  LoseTheLastShard();
  for (const auto& given : {Only(kSecondHalf), Only(kFirstHalf), order}) ExpectRefusal(given);
  EXPECT_THAT(Client(target).Run(Get(target.TagIn(0))).error, testing::HasSubstr("LOADING"));
}

TEST_F(SalvageThatEmptiesARestoredShard, LeavesAWayToLoadItBesideARangeThatIsOpen) {
  ASSERT_TRUE(Succeeded(Tool(target).Restore(Only(kFirstHalf)).Await()));
  LoseTheLastShard();
  ExpectRefusal(Only(kSecondHalf));
  ASSERT_TRUE(Succeeded(Tool(target).TakeOver(true).Await()));
  EXPECT_EQ(Client(target).Insist(Set(target.TagIn(1), "imported")).error, "");
  EXPECT_EQ(ContentsOf(target).value().size(), 2);
}

TEST_F(SalvageThatEmptiesARestoredShard, LeavesItUnreadIfItsRangeWasNeverFilled) {
  ASSERT_TRUE(Succeeded(Tool(target).Restore(Only(kFirstHalf)).Await()));
  LoseTheLastShard();
  EXPECT_THAT(Client(target).Run(Get(target.TagIn(1))).error, testing::HasSubstr("LOADING"));
  Client reader(target, check::Source::kBackup);
  const std::string backup = target.NameOf(target.PlacementOf(target.TagIn(1)).backups.front());
  EXPECT_NE(reader.Insist(Get(target.TagIn(1)), 3s, backup).found, Values{std::nullopt});
  ASSERT_TRUE(Succeeded(Tool(target).TakeOver(true).Await()));
  EXPECT_EQ(Client(target).Insist(Get(target.TagIn(1))).found, Values{std::nullopt});
  EXPECT_EQ(reader.Insist(Get(target.TagIn(1)), 30s, backup).found, Values{std::nullopt});
}

TEST_F(SalvageThatEmptiesARestoredShard, LetsAStandbyBeFilledAgain) {
  order.goal = restore::Stage::kStandby;
  ASSERT_TRUE(Succeeded(Tool(target).Restore(order).Await()));
  LoseTheLastShard();
  ASSERT_TRUE(Succeeded(Tool(target).Restore(order).Await()));
  EXPECT_EQ(ContentsOf(target).value().count(target.TagIn(1)), 1);
}

TEST_F(SalvageThatEmptiesARestoredShard, OrPutsItBackToWhenItLoadedIsUndoneOnlyOnTheOperatorsWord) {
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
  ExpectRefusal(order);
  ASSERT_EQ(Client(target).Run(Get(key)).error, "LOADING");
  order.accept_loss = true;
  ASSERT_TRUE(Succeeded(Tool(target).Restore(order).Await()));
  EXPECT_EQ(Client(target).Insist(Get(key)).found, Values{"old"});
}

using SalvageThatLosesNothing = SalvageThatEmptiesARestoredShard;

TEST_F(SalvageThatLosesNothing, LeavesAnUnusedClusterFitForARestore) {
  target.world().RunFor(5s);
  const std::string absent = target.OwnerOf(target.TagIn(1));
  for (const std::string& name : target.Nodes()) target.host(name).CutPower();
  for (const std::string& name : target.Nodes()) ASSERT_TRUE(name == absent || target.Start(name));
  target.world().RunFor(20s);
  ASSERT_THAT(target.Salvage().value(), testing::HasSubstr("shard 1 "));
  target.world().RunFor(10s);
  ASSERT_TRUE(Succeeded(Tool(target).Restore(order).Await()));
  EXPECT_EQ(ContentsOf(target).value().size(), 2);
}

class SalvageThatTakesARestoredShardsFiles : public SalvageThatEmptiesARestoredShard,
                                             public testing::WithParamInterface<restore::Stage> {};
INSTANTIATE_TEST_SUITE_P(Goal, SalvageThatTakesARestoredShardsFiles,
                         testing::Values(restore::Stage::kOpen, restore::Stage::kStandby));

TEST_P(SalvageThatTakesARestoredShardsFiles, IsNotCalledWholeByTheSameRestore) {
  order.goal = GetParam();
  ASSERT_TRUE(Succeeded(Tool(target).Restore(order).Await()));
  target.world().RunFor(10s);
  std::set<std::string> lost = HoldersOfTheLastShard();
  lost.erase(target.OwnerOf(target.TagIn(1)));  // Its log has the manifest.
  ASSERT_NO_FATAL_FAILURE(LoseAndSalvage(lost));
  ASSERT_EQ(ContentsOf(target).value().count(target.TagIn(1)), 0);
  const Result<std::string> outcome = Tool(target).Restore(Only(kSecondHalf)).Await();
  EXPECT_THAT(outcome ? *outcome : outcome.error().message, testing::HasSubstr("accepted a loss in shard 1"));
}

// The parameter says whether the salvage comes before the take-over.
class SalvageAndATakeOverWithNoFollower : public SalvageThatEmptiesARestoredShard,
                                          public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(SalvageFirst, SalvageAndATakeOverWithNoFollower, testing::Bool());

TEST_P(SalvageAndATakeOverWithNoFollower, LeaveTheFenceToTheNextOne) {
  order.goal = restore::Stage::kFollowing;
  ASSERT_TRUE(Succeeded(Tool(target).Restore(order).AwaitOutput("Following")));
  if (GetParam()) LoseTheLastShard();
  ASSERT_TRUE(Succeeded(Tool(target).TakeOver(true).Await()));
  if (!GetParam()) LoseTheLastShard();
  EXPECT_TRUE(Succeeded(Tool(target).Restore(order).Await()));
  EXPECT_THAT(copy().Files(), testing::Contains(testing::StartsWith(archive::kFencePrefix)));
  EXPECT_EQ(ContentsOf(target).value().count(target.TagIn(1)), 0);
}

}  // namespace
}  // namespace tercet::whole::salvage_restored_test
