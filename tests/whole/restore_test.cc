// `tercet restore` of a snapshot or a second.

#include "base/calendar.h"
#include "whole/harness/chain.h"
#include "whole/harness/nemesis.h"
#include "whole/harness/restore_fixture.h"

namespace tercet::whole::restore_test {
namespace {

using testing::HasSubstr;

INSTANTIATE_TEST_SUITE_P(Shards, RestoreInto, testing::Values(1, 4, 16), testing::PrintToStringParamName());

TEST_P(RestoreInto, ASnapshotTakenUnderLoadAndKillsIsOneInstant) {
  const Chain chain(source);
  Archive();
  Nemesis nemesis(source, {"kill", "pause"}, {1s, 2s}, {});
  source.world().RunFor(3s);
  const uint64_t before = chain.acknowledged();
  const std::string id = Snapshot();
  const auto rows = archive.ExportSnapshot(id);
  ASSERT_TRUE(Succeeded(Run({{id}})));
  EXPECT_TRUE(Succeeded(TargetHolds(rows)));
  EXPECT_GE(chain.LastIn(*rows).value(), before);
}

TEST_P(RestoreInto, ASecondHasItsWritesAndTheyOutlastAPowerCut) {
  Archive(3s);
  const UnixMs time = Present();
  world.RunFor(5s);
  ASSERT_THAT(ContentsOf(target).value(), testing::IsEmpty());
  ASSERT_THAT(Run(At(time)).value(), HasSubstr(FormatTime(time)));
  EXPECT_TRUE(Succeeded(diary.Check(archive.Export(time).value(), time, 100ms)));
  EXPECT_TRUE(Succeeded(TargetHolds(archive.Export(time))));
  for (const std::string& name : target.Nodes()) target.host(name).CutPower();
  for (const std::string& name : target.Nodes()) ASSERT_TRUE(Succeeded(target.Start(name)));
  ASSERT_TRUE(Succeeded(target.AwaitHealthy()));
  EXPECT_TRUE(Succeeded(TargetHolds(archive.Export(time))));
}

TEST_P(RestoreInto, VersionsStillRefuseLateWritesAndAreForgottenInTheirTime) {
  const std::vector<std::string> keys{"in a file", "gone in a file", "in the log", "gone in the log"};
  for (const std::string& key : keys) {
    if (key == "in the log") Archive();
    ASSERT_TRUE(writer.Insist(SetIfNewer(key, "v", 7)).applied);
    ASSERT_TRUE(!key.starts_with("gone") || writer.Insist(Del({key})).number == 1);
  }
  const std::string id = Snapshot();
  LoseSource();
  world.RunFor(150s);  // The new cluster's own age must not count.
  ASSERT_TRUE(Succeeded(Run({{id}})));
  for (const Duration wait : {0s, 90s}) {
    world.RunFor(wait);
    for (const std::string& key : keys) EXPECT_FALSE(client.Insist(SetIfNewer(key, "late", 6)).applied) << key;
  }
  world.RunFor(60s);
  for (const std::string& key : keys)
    EXPECT_EQ(client.Insist(SetIfNewer(key, "late", 6)).applied, key.starts_with("gone")) << key;
}

TEST_P(RestoreInto, ClientsGetLoadingUntilAnotherCommandHasFinishedIt) {
  source.world().RunFor(8s);
  const std::string id = Snapshot();
  {
    Tool first(target);
    first.Restore({});
    ASSERT_TRUE(world.RunUntil([this] { return world.counter("deep.install_accepted") > 0; }, 10s));
  }
  world.RunFor(10s);
  ExpectLoading();
  EXPECT_THAT(target.Status().value().at("troubles").dump(), HasSubstr("run it again"));
  EXPECT_THAT(ErrorOf(Tool(target).TakeOver(true).Await()), HasSubstr("still loading"));
  Snapshot();
  Tool second(target);
  EXPECT_THAT(second.Restore({}).Await().value(), HasSubstr(id));
  EXPECT_THAT(second.output(), HasSubstr("may have later"));
  EXPECT_TRUE(Succeeded(TargetHolds(archive.ExportSnapshot(id))));
  EXPECT_THAT(Run().value(), HasSubstr(id));
  ASSERT_EQ(client.Insist(Set("new", "v")).error, "");
  EXPECT_THAT(ErrorOf(Run()), HasSubstr("create a new cluster"));
}

TEST_P(RestoreInto, ABadObjectIsNamedAndTheClusterStaysClosedUntilAnotherStateIsRestored) {
  Archive();
  const UnixMs early = Present();
  const std::vector<std::string> before = copy().Files();
  const UnixMs late = Present() + kSecondMs;
  Present();
  LoseSource();
  const sim::DiskImage sound = copy().Save();
  const std::vector<std::string> all = copy().Files();
  // An earlier file may be left from an upload that a merge overtook, and belong to no base.
  const std::string file =
      *std::find_if(all.rbegin(), all.rend(), [](const auto& path) { return path.starts_with("files/00003"); });
  const std::string log =
      *std::ranges::find_if(all, [&](const auto& path) { return path.starts_with("log/") && !Contains(before, path); });
  for (const std::string& path : {log, file}) {
    std::array<sim::DiskImage, 4> images{sound, sound, sound, sound};
    images[0].files.erase(path);
    images[1].files[path].back() ^= 1;
    images[2].files[path].pop_back();
    images[3].files[path] = sound.files.at(before.front());
    for (const sim::DiskImage& image : images) {
      copy().Restore(image);
      EXPECT_THAT(ErrorOf(Run(At(path == log ? late : late - kSecondMs))), HasSubstr("/archive/" + path));
      ExpectLoading();
    }
  }
  copy().Restore(sound);
  ASSERT_TRUE(Succeeded(Run(At(early))));
  EXPECT_TRUE(Succeeded(TargetHolds(archive.Export(early))));
  EXPECT_TRUE(Succeeded(target.AwaitHealthy()));
}

TEST_F(Restore, OnlyTheSameWishGoesOnWithWhatAnInterruptedCommandBegan) {
  Archive();
  const UnixMs early = Present();
  const std::string id = Snapshot();
  const UnixMs late = Present();
  LoseSource();
  for (const auto& [order, name] :
       {std::pair{At(early), FormatTime(early)}, {Order{{id}}, id}, {At(early), FormatTime(early)}}) {
    Tool tool(target);
    tool.host().StallPool(Pool::kMerge, true);
    ASSERT_TRUE(Succeeded(tool.Restore(order).AwaitOutput("Loaded 0")));
    EXPECT_THAT(tool.output(), HasSubstr(name));
  }
  EXPECT_THAT(Run(At(std::nullopt)).value(), HasSubstr(FormatTime(late)));
  EXPECT_TRUE(Succeeded(TargetHolds(archive.Export(late))));
}

TEST_F(Restore, TheLatestSecondIsChosenAnewIfTheOneThatWasBegunHasExpired) {
  ASSERT_TRUE(Succeeded(archive.Start(5s, 2s)));
  CopyPlace();
  {
    Tool first(target);
    first.host().StallPool(Pool::kMerge, true);
    ASSERT_TRUE(Succeeded(first.Restore(At(std::nullopt)).AwaitOutput("Loaded 0")));
  }
  world.RunFor(30s);
  LoseSource();
  ASSERT_TRUE(Succeeded(Run(At(std::nullopt))));
  EXPECT_TRUE(Succeeded(TargetHolds(archive.Export(std::nullopt))));
}

TEST_F(Restore, AClusterThatHasTakenAWriteIsRefusedAndLeftOpen) {
  Snapshot();
  ASSERT_EQ(client.Insist(Set("key", "v")).error, "");
  ASSERT_EQ(client.Insist(Del({"key"})).number, 1);
  for (const Duration wait : {0s, 60s}) {
    world.RunFor(wait);
    EXPECT_THAT(ErrorOf(Run()), HasSubstr("has taken writes"));
  }
  EXPECT_THAT(ContentsOf(target).value(), testing::IsEmpty());
}

TEST_F(Restore, AWriteThatComesWhileTheShardsCloseIsKeptAndCallsItOff) {
  Snapshot();
  const std::string key = target.TagIn(3);
  Tool tool(target);
  for (const std::string& name : target.Nodes()) world.SlowLink(tool.host(), target.host(name), {.delay = 100ms});
  ASSERT_TRUE(Succeeded(tool.Restore({}).AwaitOutput("Restoring")));
  ASSERT_EQ(client.Run(Set(key, "v")).error, "");
  EXPECT_THAT(ErrorOf(tool.Await()), HasSubstr("has taken writes"));
  EXPECT_EQ(ContentsOf(target).value(), (Contents{{key, "v"}}));
}

TEST_F(Restore, ABackupThatSleptThroughItNeverAnswersThatAKeyIsAbsent) {
  ASSERT_EQ(writer.Insist(Set("key", "v")).error, "");
  Snapshot();
  Client reader(target, check::Source::kBackup);
  const std::string backup = reader.Lookup("key").back();
  ASSERT_EQ(reader.Run(Get("key"), backup).found, Values{std::nullopt});
  target.host(backup).StallPool(Pool::kCopy, true);
  ASSERT_TRUE(Succeeded(Run()));
  EXPECT_NE(reader.Run(Get("key"), backup).found, Values{std::nullopt});
  target.host(backup).StallPool(Pool::kCopy, false);
  EXPECT_EQ(reader.Insist(Get("key"), 30s, backup).found, Values{"v"});
}

TEST_F(Restore, AnArchiveOfTheNewClusterHasWhatWasLoaded) {
  ArchiveOperator own(target, "/own");
  ASSERT_TRUE(Succeeded(own.Start()));
  Archive();
  const std::string id = Snapshot();
  const auto rows = archive.ExportSnapshot(id).value();
  ASSERT_TRUE(Succeeded(Run({{id}})));
  EXPECT_EQ(own.Export(own.AwaitPresent().value()).value().size(), rows.size());
  EXPECT_EQ(own.Verify(), "");
}

TEST_F(Restore, AStandbyRefusesWritesAndExpiresNothingUntilItIsPromoted) {
  diary.Stop();
  ASSERT_EQ(writer.Insist(Expiring(Set("brief", "v"), 20s)).error, "");
  const auto rows = archive.ExportSnapshot(Snapshot());
  ASSERT_TRUE(rows.value().contains("brief"));
  ASSERT_THAT(Run({.goal = Goal::kStandby}).value(), HasSubstr("standby"));
  world.RunFor(60s);
  ASSERT_TRUE(Succeeded(target.Start(target.OwnerOf("brief"))));
  ASSERT_TRUE(Succeeded(target.AwaitHealthy()));
  EXPECT_TRUE(Succeeded(TargetHolds(rows)));
  for (const Request& write : {Set("a", "v"), Del({"brief"}), SetIfNewer("a", "v", 1), Add("n", 1)})
    EXPECT_EQ(client.Run(write).error, "READONLY");
  ASSERT_TRUE(Succeeded(Tool(target).Promote({restore::Switch::Aim::kDrill}).Await(1s)));
  EXPECT_EQ(client.Insist(Get("brief")).found, Values{std::nullopt});
  EXPECT_EQ(client.Run(Set("a", "v")).error, "");
}

TEST_P(RestoreInto, CommandsThatStartTogetherShareTheSlotsAndAgreeOnTheLatestSecond) {
  Archive();
  LoseSource();
  Tool low(target);
  ASSERT_TRUE(Succeeded(low.Restore(At(std::nullopt, Goal::kOpen, {0, 8191})).AwaitOutput("Restoring")));
  low.host().Pause(true);
  const UnixMs first = archive.Times().back().last;
  const UnixMs second = Present();
  Tool all(target);
  ASSERT_TRUE(Succeeded(all.Restore(At(std::nullopt)).AwaitOutput("Restoring")));
  low.host().Pause(false);
  ASSERT_TRUE(Succeeded(all.Await()));
  ASSERT_TRUE(Succeeded(low.Await()));
  const UnixMs time = all.Await()->find(FormatTime(first)) != std::string::npos ? first : second;
  EXPECT_THAT(low.Await().value(), HasSubstr(FormatTime(time)));
  EXPECT_TRUE(Succeeded(TargetHolds(archive.Export(time))));
}

TEST_F(Restore, ACommandThatFindsANewerBaseGoesOnWithTheOneThatAnotherHasBegun) {
  Archive(3s);
  world.RunFor(30s);
  const UnixMs time = Present();
  LoseSource();
  const sim::DiskImage whole = copy().Save();
  sim::DiskImage early = whole;  // All but each shard's first base are still being uploaded.
  std::set<std::string> folders;
  std::erase_if(early.files, [&](const auto& file) {
    return file.first.starts_with("bases/") && !folders.insert(file.first.substr(0, file.first.rfind('/'))).second;
  });
  copy().Restore(early);
  std::optional<Tool> first(target);
  Tool second(target);
  for (Tool* tool : {&*first, &second}) {
    tool->host().StallPool(Pool::kMerge, true);
    ASSERT_TRUE(Succeeded(tool->Restore(At(time)).AwaitOutput("Loaded 0")));
    copy().Restore(whole);
  }
  first->host().StallPool(Pool::kMerge, false);
  ASSERT_TRUE(world.RunUntil([this] { return world.counter("deep.install_accepted") > 0; }, 10s));
  first.reset();
  second.host().StallPool(Pool::kMerge, false);
  ASSERT_TRUE(Succeeded(second.Await()));
  EXPECT_TRUE(Succeeded(TargetHolds(archive.Export(time))));
}

TEST_F(Restore, FullDisksAreNamedAndTheClusterStaysClosedUntilThereIsRoom) {
  Archive();
  const std::string id = Snapshot();
  const auto rows = archive.ExportSnapshot(id);
  LoseSource();
  for (const std::string& name : target.Nodes(Role::kMerge)) {
    sim::Drive& drive = target.host(name).drive();
    drive.faults().capacity_bytes = drive.used_bytes() + 64 * kKiB;
  }
  Tool tool(target);
  ASSERT_TRUE(Succeeded(tool.Restore({{id}}).AwaitOutput("full")));
  ExpectLoading();
  for (const std::string& name : target.Nodes(Role::kMerge)) target.host(name).drive().faults() = {};
  ASSERT_TRUE(Succeeded(tool.Await()));
  EXPECT_TRUE(Succeeded(TargetHolds(rows)));
}

TEST_F(Restore, MergeNodesThatJoinMeanwhileGetTheirFiles) {
  Archive();
  const std::string id = Snapshot();
  const auto rows = archive.ExportSnapshot(id);
  LoseSource();
  Tool tool(target);
  tool.host().StallPool(Pool::kMerge, true);
  ASSERT_TRUE(Succeeded(tool.Restore({{id}}).AwaitOutput("Loaded 0")));
  for (const std::string& name : target.Nodes(Role::kMerge)) {
    target.Add(Role::kMerge);
    target.host(name).CutPower();
  }
  world.RunFor(30s);
  tool.host().StallPool(Pool::kMerge, false);
  ASSERT_TRUE(Succeeded(tool.Await()));
  EXPECT_TRUE(Succeeded(TargetHolds(rows)));
}

TEST_F(Restore, OneCommandOutlastsTheLossOfANodeOfEachRoleAndOfTheControllers) {
  Archive();
  const std::string id = Snapshot();
  const auto rows = archive.ExportSnapshot(id);
  LoseSource();
  ASSERT_TRUE(Succeeded(target.Configure("trust_disks", 1)));  // One member stays away, and another restarts.
  copy().faults().delay = 300ms;
  Tool tool(target);
  tool.Restore({{id}});
  ASSERT_TRUE(world.RunUntil([this] { return world.counter("deep.pulled_bytes") > 0; }, 60s));
  for (const char* name : {"merge-1", "write-1", "backup-1", "control-1", "control-2"}) {
    ASSERT_FALSE(tool.ended());
    target.host(name).CutPower();
    world.RunFor(50ms);
  }
  world.RunFor(5s);
  for (const char* name : {"backup-1", "control-2"}) ASSERT_TRUE(Succeeded(target.Start(name)));
  ASSERT_TRUE(Succeeded(tool.Await()));
  EXPECT_TRUE(Succeeded(TargetHolds(rows)));
}

}  // namespace
}  // namespace tercet::whole::restore_test
