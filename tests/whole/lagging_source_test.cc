// A standby whose source has a shard that is down.

#include "whole/harness/lagging_source_fixture.h"

namespace tercet::whole::lagging_source_test {
namespace {

using testing::HasSubstr;

INSTANTIATE_TEST_SUITE_P(Shards, LaggingSource, testing::Values(8, 16));

TEST_P(LaggingSource, HoldsNoShardBackThatWasSalvaged) {
  SalvageSomeAndLeaveOthersDown();
  world.RunFor(5s);
  ExpectATakeOverWithAllThatWasWritten();
}

TEST_P(LaggingSource, NorIfTwoFollowersRunAndOneIsKilledAsItLoads) {
  std::optional<Tool> other;
  const auto loads = [&] { return follower->output().find("load again") != std::string::npos; };
  follower.reset();
  SalvageSomeAndLeaveOthersDown();
  Follow(other);
  Follow(follower);
  world.RunUntil(loads, 15s);
  world.RunFor(world.random().Between(0ms, 100ms));
  Follow(follower);
  ExpectATakeOverWithAllThatWasWritten();
}

using LaggingSourceWithFastClocks = LaggingSource;
INSTANTIATE_TEST_SUITE_P(Shards, LaggingSourceWithFastClocks, testing::Values(8));

TEST_P(LaggingSourceWithFastClocks, OffersNewSecondsOnceShardsThatMissedALeapAreSalvaged) {
  for (const char* name : {"write-1", "write-2", "backup-1"}) source.host(name).CutPower();
  world.RunFor(8s);
  for (const Duration error : {1h, 0h}) {
    SetAndConfirmClocks(source, error);
    world.RunFor(6s);
  }
  ASSERT_THAT(source.Salvage({.accept_loss = true}).value(), HasSubstr("shard "));
  for (ShardId shard = 0; shard < kShards; ++shard) {
    written.push_back(source.TagIn(shard));
    ASSERT_EQ(Client(source).Insist(Set(written.back(), "new")).error, "");
  }
  world.RunFor(40s);
  const auto rows = archive.Export(std::nullopt).value();
  ASSERT_EQ(rows.size(), kShards);
  for (const auto& [key, row] : rows) ASSERT_EQ(row.value.view(), "new");
  ExpectATakeOverWithAllThatWasWritten();
}

TEST_P(LaggingSourceWithFastClocks, HoldsNoSoundShardBack) {
  world.RunFor(130s);  // So some seconds of all shards are left.
  ASSERT_NO_FATAL_FAILURE(SetClocksBackWhileSomeShardsAreDown(120s));
  world.RunFor(40s);  // They may be loaded in several turns.
  for (const std::string& key : written) EXPECT_EQ(Client(target).Insist(Get(key), 1s).found, Values{"new"});
}

TEST_P(LaggingSourceWithFastClocks, NorIfNoSecondOfAllShardsIsLeft) {
  ASSERT_NO_FATAL_FAILURE(SetClocksBackWhileSomeShardsAreDown(1h));
  world.RunFor(40s);
  for (const std::string& key : written) EXPECT_EQ(Client(target).Insist(Get(key), 1s).found, Values{"new"});
  for (const char* name : {"write-1", "write-2", "backup-1"}) ASSERT_TRUE(Succeeded(source.Start(name)));
  world.RunFor(20s);
  written = Write("new");
  ASSERT_EQ(written.size(), kShards);
  world.RunFor(20s);
  ExpectATakeOverWithAllThatWasWritten();
}

TEST_P(LaggingSourceWithFastClocks, IsTakenOverIfTheStepWentPastTheStartOfItsArchive) {
  ASSERT_NO_FATAL_FAILURE(SetClocksBackWhileSomeShardsAreDown(1h));
  world.RunFor(40s);
  ExpectATakeOverWithAllThatWasWritten();
}

using LaggingSourceOfASmallerStandby = LaggingSource;
INSTANTIATE_TEST_SUITE_P(Shards, LaggingSourceOfASmallerStandby, testing::Values(1));

TEST_P(LaggingSourceOfASmallerStandby, IsTakenOverWithTheWritesOfTheShardsThatWentOn) {
  for (const char* name : {"write-1", "write-2", "backup-1"}) source.host(name).CutPower();
  world.RunFor(10s);
  written = Write("new");
  ASSERT_THAT(written.size(), testing::AllOf(testing::Gt(0), testing::Lt(kShards)));
  world.RunFor(5s);
  ExpectATakeOverWithAllThatWasWritten();
}

TEST_P(LaggingSourceOfASmallerStandby, GetsATakeOverRefusedIfTheOthersWereSalvaged) {
  ASSERT_NO_FATAL_FAILURE(SalvageSomeAndLeaveOthersDown());
  world.RunFor(5s);
  LoseSource();
  const Result<std::string> outcome = Tool(target).TakeOverSwitchedOff().Await(1min);
  ASSERT_FALSE(outcome) << *outcome;
  EXPECT_THAT(outcome.error().message, HasSubstr("fewer shards"));
}

TEST_P(LaggingSourceOfASmallerStandby, KeepsAllThatWasArchivedByASourceThatHeedsNoFence) {
  Tool patient(target);
  patient.TakeOver();
  const auto is_fence = [](const std::string& path) { return path.starts_with(archive::kFencePrefix); };
  ASSERT_TRUE(world.RunUntil([&] { return std::ranges::any_of(copy().Files(), is_fence); }, 10s));
  follower.reset();
  world.RunFor(5s);
  ASSERT_TRUE(Succeeded(Tool(source).TakeOver().Await()));
  world.RunFor(5s);
  for (const char* name : {"write-1", "write-2", "backup-1"}) source.host(name).CutPower();
  world.RunFor(10s);
  written = Write("new");
  ASSERT_THAT(written.size(), testing::AllOf(testing::Gt(0), testing::Lt(kShards)));
  world.RunFor(5s);
  LoseSource();
  Follow(follower);
  const Result<std::string> outcome = patient.Await();
  ASSERT_FALSE(outcome) << *outcome;
  EXPECT_THAT(outcome.error().message, HasSubstr("heeds no fence"));
  ExpectATakeOverWithAllThatWasWritten();
}

}  // namespace
}  // namespace tercet::whole::lagging_source_test
