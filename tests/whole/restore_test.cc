// `tercet restore`, and a standby that follows and takes over.

#include "base/calendar.h"
#include "whole/harness/chain.h"
#include "whole/harness/confirm_time.h"
#include "whole/harness/nemesis.h"
#include "whole/harness/script.h"
#include "whole/harness/two_sites.h"

namespace tercet::whole {
namespace {

using testing::HasSubstr;
using Goal = Restoration::Stage;
using Order = restore::Restorer::Order;

Order At(std::optional<UnixMs> time, Goal goal = Goal::kOpen, Slots slots = {}) {
  return {{"", true, time}, goal, slots};
}
Order Following(Slots slots = {}) { return At(std::nullopt, Goal::kFollowing, slots); }
std::string ErrorOf(const Result<std::string>& result) { return result ? "no error" : result.error().message; }

Shape Shards(uint32_t count) {
  Shape shape{.shards = count, .writes = 3, .controllers = 2};
  shape.settings.keep_versions_for = 2min;
  return shape;
}

class Restore : public testing::Test, protected TwoSites {
 protected:
  explicit Restore(uint32_t shards = 4) : TwoSites(1, Shards(4), Shards(shards)) {}

  // Starts the archive once some of the data lies in files.
  void Archive(Duration base_every = 1h) {
    source.world().RunFor(8s);
    ASSERT_TRUE(Succeeded(archive.Start(24h, base_every)));
    CopyPlace();
  }
  UnixMs Present() {
    const UnixMs time = archive.AwaitPresent().value();
    CopyPlace();
    return time;
  }
  std::string Snapshot() {
    std::string id = archive.TakeSnapshot().value();
    CopyPlace();
    return id;
  }
  Result<std::string> Run(Order order = {}) { return Tool(target).Restore(std::move(order)).Await(); }
  void DelayOwners(Tool& tool, Duration by) {
    for (const std::string& name : target.Nodes(Role::kWrite))
      world.SlowLink(tool.host(), target.host(name), {.delay = by});
  }
  void ExpectLoading() {
    Client reader(target, check::Source::kBackup);
    for (ShardId shard = 0; shard < target.shape().shards; ++shard) {
      const std::string key = target.TagIn(shard);
      for (const Request& request : {Get(key), Set(key, "v"), Del({key}), Prefix(key), Prefix("diary")})
        EXPECT_EQ(client.Run(request).error, "LOADING") << request.commands[0][0] << " in shard " << shard;
      for (const Request& request : {Get(key), Prefix("diary")}) EXPECT_EQ(reader.Run(request).error, "LOADING");
    }
  }
  // Runs the planned switch, and compares the two clusters.
  void ExpectSwitch() {
    const UnixMs time = Archived(Tool(source).Demote()).value();
    ASSERT_TRUE(Succeeded(Tool(target).Promote().Await(30s)));
    EXPECT_EQ(ContentsOf(target).value(), ContentsOf(source).value());
    EXPECT_TRUE(Succeeded(TargetHolds(archive.Export(time))));
  }

  sim::World& world = target.world();
  Client writer{source};
  Client client{target};
  Diary diary{source, 6000};
};

// From four shards.
class RestoreInto : public Restore, public testing::WithParamInterface<uint32_t> {
 protected:
  RestoreInto() : Restore(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Shards, RestoreInto, testing::Values(1, 4, 16), testing::PrintToStringParamName());

TEST_P(RestoreInto, ASnapshotTakenUnderLoadAndKillsIsOneInstant) {
  const Chain chain(source);
  Archive();
  Nemesis nemesis(source, {"kill", "pause"}, {1s, 2s}, {});
  source.world().RunFor(3s);
  const uint64_t before = chain.acknowledged();
  const auto rows = archive.ExportSnapshot(Snapshot());
  ASSERT_TRUE(Succeeded(Run()));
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
  Snapshot();
  LoseSource();
  world.RunFor(150s);  // The new cluster's own age must not count.
  ASSERT_TRUE(Succeeded(Run()));
  for (const Duration wait : {0s, 90s}) {
    world.RunFor(wait);
    for (const std::string& key : keys) EXPECT_FALSE(client.Insist(SetIfNewer(key, "late", 6)).applied) << key;
  }
  world.RunFor(60s);
  for (const std::string& key : keys)
    EXPECT_EQ(client.Insist(SetIfNewer(key, "late", 6)).applied, key.starts_with("gone")) << key;
}

TEST_P(RestoreInto, ClientsGetLoadingUntilAnotherCommandHasFinishedIt) {
  Archive();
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
  EXPECT_THAT(Run().value(), HasSubstr(id));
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
       {std::pair{At(early), FormatTime(early)}, {Order{}, id}, {At(early), FormatTime(early)}}) {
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
  const auto rows = archive.ExportSnapshot(Snapshot()).value();
  ASSERT_TRUE(Succeeded(Run()));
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

TEST_P(RestoreInto, AStandbyKeepsUpAndAPlannedSwitchLosesNothing) {
  const Chain chain(source);
  Archive(5s);
  Tool follower(target);
  ASSERT_TRUE(Succeeded(follower.Restore(Following()).AwaitOutput("Following")));
  for (uint64_t version = 1; version <= 8; ++version) {
    const Values value{version % 2 != 0 ? check::Value(std::to_string(version)) : std::nullopt};
    ASSERT_TRUE(writer.Insist(value[0] ? SetIfNewer("key", *value[0], version) : DelIfNewer("key", version)).applied);
    world.RunFor(2s);
    EXPECT_EQ(client.Run(Get("key")).found, value);
  }
  const nlohmann::json status = target.Status().value().at("restore");
  EXPECT_EQ(status.at("following"), GetParam());
  EXPECT_LT(status.at("lag_ms"), 3000);
  ExpectSwitch();
  EXPECT_EQ(writer.Run(Set("key", "v")).error, "READONLY");
  EXPECT_THAT(follower.Await().value(), HasSubstr("promoted"));
  EXPECT_FALSE(client.Insist(SetIfNewer("key", "late", 8)).applied);
  ASSERT_TRUE(Succeeded(Tool(source).TakeOver().Await()));
  EXPECT_EQ(writer.Run(Set("key", "v")).error, "");
}

TEST_F(Restore, AFollowerThatWakesAppliesNothingOldAndNothingAfterThePromotion) {
  Archive();
  Tool sleeper(target);
  ASSERT_TRUE(Succeeded(sleeper.Restore(Following()).AwaitOutput("Following")));
  Tool low(target);
  Tool high(target);
  low.Restore(Following({0, 5000}));
  high.Restore(Following({5001, 16383}));
  sleeper.host().Pause(true);
  for (const char* value : {"old", "new"}) {
    ASSERT_EQ(writer.Insist(Set("key", value)).error, "");
    world.RunFor(4s);
  }
  sleeper.host().Pause(false);
  for (const Instant end = world.Now() + 2s; world.Now() < end;) ASSERT_EQ(client.Run(Get("key")).found, Values{"new"});
  sleeper.host().Pause(true);
  ASSERT_TRUE(Succeeded(Tool(target).Promote({restore::Switch::Aim::kDrill}).Await(5s)));
  ASSERT_EQ(writer.Insist(Set("key", "too late")).error, "");
  world.RunFor(4s);
  sleeper.host().Pause(false);
  EXPECT_THAT(sleeper.Await().value(), HasSubstr("promoted"));
  EXPECT_EQ(client.Run(Get("key")).found, Values{"new"});
}

TEST_F(Restore, AFollowerThatOversleptTheRetentionLoadsAgainOnlyIfNoOtherWentOn) {
  ASSERT_TRUE(Succeeded(archive.Start(5s, 2s)));
  CopyPlace();
  Tool sleeper(target);
  ASSERT_TRUE(Succeeded(sleeper.Restore(Following()).AwaitOutput("Following")));
  for (const bool alone : {false, true}) {
    std::optional<Tool> other;
    if (!alone) other.emplace(target).Restore(Following());
    sleeper.host().Pause(true);
    world.RunFor(50s);
    sleeper.host().Pause(false);
    world.RunFor(15s);
    EXPECT_EQ(sleeper.output().find("load again") != std::string::npos, alone) << sleeper.output();
  }
  ExpectSwitch();
}

TEST_F(Restore, AFollowerNamesABadLogObjectAndNoPromotionPassesOverIt) {
  Archive();
  ASSERT_TRUE(Succeeded(Tool(target).Restore(Following()).AwaitOutput("Following")));
  Present();
  const std::vector<std::string> before = copy().Files();
  world.RunFor(4s);
  LoseSource();
  const sim::DiskImage sound = copy().Save();
  std::vector<std::string> later = copy().Files();
  std::erase_if(later, [&](const auto& path) { return !path.starts_with("log/") || Contains(before, path); });
  for (const std::string& path : {later.front(), later.back()}) {
    std::array<sim::DiskImage, 3> images{sound, sound, sound};
    images[0].files.erase(path);
    images[1].files[path].back() ^= 1;
    images[2].files[path].front() ^= 1;
    for (const sim::DiskImage& image : images) {
      copy().Restore(image);
      Tool promotion(target);
      promotion.Promote({restore::Switch::Aim::kDrill});
      EXPECT_THAT(ErrorOf(Run(Following())), HasSubstr("/archive/" + path));
      ASSERT_FALSE(promotion.ended());
    }
  }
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

TEST_F(Restore, AfterTheSourceIsLostAPromotionWaitsForAFollowerAndSaysHowFarEachShardGot) {
  Archive();
  ASSERT_TRUE(Succeeded(Tool(target).Restore(Following()).AwaitOutput("Following")));
  for (int i = 0; i < 40; ++i) {  // So that a second is split.
    std::string noise(200 * kKiB, '\0');
    for (char& byte : noise) byte = static_cast<char>(world.random().Next());
    ASSERT_EQ(writer.Insist(Set("large" + std::to_string(i % 13), noise)).error, "");
  }
  const UnixMs time = Present();
  LoseSource();
  Tool promotion(target);
  ASSERT_TRUE(Succeeded(promotion.TakeOver().AwaitOutput("--now")));
  Tool follower(target);
  follower.Restore(Following());
  EXPECT_THAT(promotion.Await().value(), HasSubstr("up to " + FormatTime(time)));
  EXPECT_TRUE(Succeeded(TargetHolds(archive.Export(time))));
}

TEST_P(RestoreInto, AFollowerLoadsShardsAgainAfterAHoleInTheArchive) {
  for (const char* key : {"deleted before", "deleted in the hole"})
    ASSERT_TRUE(writer.Insist(SetIfNewer(key, "v", 7)).applied);
  ASSERT_EQ(writer.Insist(Set("plain", "v")).error, "");
  Archive();
  Tool follower(target);
  ASSERT_TRUE(Succeeded(follower.Restore(Following()).AwaitOutput("Following")));
  ASSERT_EQ(writer.Insist(Del({"deleted before"})).number, 1);
  world.RunFor(5s);
  ASSERT_TRUE(Succeeded(archive.Stop()));
  for (const char* key : {"plain", "deleted in the hole"}) ASSERT_EQ(writer.Insist(Del({key})).number, 1);
  world.RunFor(20s);
  ASSERT_TRUE(Succeeded(archive.Start()));
  ASSERT_TRUE(Succeeded(follower.AwaitOutput("load again")));
  world.RunFor(15s);
  ExpectSwitch();
}

TEST_P(RestoreInto, AStandbyThatLosesThePlaceWhileItLoadsAgainIsPromotedWithWhatItHad) {
  Archive();
  Tool follower(target);
  ASSERT_TRUE(Succeeded(follower.Restore(Following()).AwaitOutput("Following")));
  ASSERT_TRUE(writer.Insist(SetIfNewer("key", "before", 1)).applied);
  Present();
  ASSERT_TRUE(Succeeded(archive.Stop()));
  world.RunFor(5s);
  const UnixMs time = archive.Times().back().last;
  const auto rows = archive.Export(time);
  ASSERT_TRUE(writer.Insist(SetIfNewer("key", "in the hole", 2)).applied);
  world.RunFor(15s);
  ASSERT_TRUE(Succeeded(archive.Start()));
  ASSERT_TRUE(Succeeded(follower.AwaitOutput("load again")));
  const uint64_t pulled = world.counter("deep.pulled_bytes");
  DelayOwners(follower, 300ms);
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("deep.pulled_bytes") > pulled; }, 60s));
  world.RunFor(200ms);  // Each shard gets a run, and the follower has not heard of that.
  follower.host().Pause(true);
  DelayOwners(follower, 0ms);
  LoseSource();
  world.RunFor(2min);  // No merge may mix the old runs with the new.

  Tool patient(target);
  ASSERT_TRUE(Succeeded(patient.Promote().AwaitOutput("--now")));
  EXPECT_THAT(Tool(target).TakeOver(true).Await().value(), HasSubstr("writes up to " + FormatTime(time)));
  follower.host().Pause(false);
  EXPECT_THAT(follower.Await().value(), HasSubstr("promoted"));
  EXPECT_TRUE(Succeeded(TargetHolds(rows)));
  EXPECT_TRUE(client.Insist(SetIfNewer("key", "after", 2)).applied);
  EXPECT_TRUE(Succeeded(target.AwaitHealthy()));
}

TEST_F(Restore, AFollowerGoesOnThoughAnothersRunWasInstalledBeforeItHeardOfItsOwn) {
  Archive();
  std::array<std::optional<Tool>, 2> followers;
  ASSERT_TRUE(Succeeded(Tool(target).Restore(Following()).AwaitOutput("Following")));
  ASSERT_TRUE(Succeeded(archive.Stop()));
  world.RunFor(20s);
  ASSERT_TRUE(Succeeded(archive.Start()));
  for (std::optional<Tool>& follower : followers) {
    follower.emplace(target).host().StallPool(Pool::kMerge, true);
    ASSERT_TRUE(Succeeded(follower->Restore(Following()).AwaitOutput("Loaded 0")));
    DelayOwners(*follower, 1600ms);  // Its requests arrive, but their answers come too late.
    follower->host().StallPool(Pool::kMerge, false);
    world.RunFor(2900ms);
    follower->host().Pause(true);
    DelayOwners(*follower, 0ms);
  }
  followers[0]->host().Pause(false);
  ExpectSwitch();
}

TEST_P(RestoreInto, AFollowerThatWasAwayWhileTheSourcesClocksWereSetBackMissesNoWrite) {
  diary.Stop();
  Archive();
  world.RunFor(30s);
  ASSERT_TRUE(Succeeded(Tool(target).Restore(Following()).AwaitOutput("Following")));
  SetAndConfirmClocks(source, -20s);
  world.RunFor(10s);
  ASSERT_EQ(writer.Insist(Set("key", "in a repeated second")).error, "");
  world.RunFor(20s);
  Tool follower(target);
  follower.Restore(Following());
  ASSERT_TRUE(Succeeded(Tool(target).Promote({restore::Switch::Aim::kDrill}).Await()));
  EXPECT_EQ(client.Insist(Get("key")).found, Values{"in a repeated second"});
}

TEST_F(Restore, AStandbyFollowsItsSourceThroughASalvageThatLosesWrites) {
  diary.Stop();
  const std::string key = source.TagIn(0);
  Archive();
  Tool follower(target);
  ASSERT_TRUE(Succeeded(follower.Restore(Following()).AwaitOutput("Following")));
  const std::vector<std::string> members = source.Nodes(Role::kWrite);
  for (const std::string& name : members) source.host(name).StallPool(Pool::kFlush, true);
  for (int i = 0; i < 500; ++i) ASSERT_EQ(writer.Insist(Set(key + "lost", "v")).error, "");
  world.RunFor(4s);
  ASSERT_EQ(client.Run(Get(key + "lost")).found, Values{"v"});
  for (const std::string& name : members) source.host(name).CutPower();
  for (const std::string& name : members) {
    source.host(name).drive().Wipe();
    source.host(name).StallPool(Pool::kFlush, false);
    ASSERT_TRUE(Succeeded(source.Start(name)));
  }
  world.RunFor(20s);
  ASSERT_TRUE(Succeeded(source.Salvage({.accept_loss = true})));
  ASSERT_EQ(writer.Insist(Set(key, "after")).error, "");
  world.RunFor(15s);
  ExpectSwitch();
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
  const auto rows = archive.ExportSnapshot(Snapshot());
  LoseSource();
  for (const std::string& name : target.Nodes(Role::kMerge)) {
    sim::Drive& drive = target.host(name).drive();
    drive.faults().capacity_bytes = drive.used_bytes() + 64 * kKiB;
  }
  Tool tool(target);
  ASSERT_TRUE(Succeeded(tool.Restore({}).AwaitOutput("full")));
  ExpectLoading();
  for (const std::string& name : target.Nodes(Role::kMerge)) target.host(name).drive().faults() = {};
  ASSERT_TRUE(Succeeded(tool.Await()));
  EXPECT_TRUE(Succeeded(TargetHolds(rows)));
}

TEST_F(Restore, MergeNodesThatJoinMeanwhileGetTheirFiles) {
  Archive();
  const auto rows = archive.ExportSnapshot(Snapshot());
  LoseSource();
  Tool tool(target);
  tool.host().StallPool(Pool::kMerge, true);
  ASSERT_TRUE(Succeeded(tool.Restore({}).AwaitOutput("Loaded 0")));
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
  const auto rows = archive.ExportSnapshot(Snapshot());
  LoseSource();
  ASSERT_TRUE(Succeeded(target.Configure("trust_disks", 1)));  // One member stays away, and another restarts.
  copy().faults().delay = 300ms;
  Tool tool(target);
  tool.Restore({});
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

class RestoreSeeds : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Random, RestoreSeeds, testing::Range<uint64_t>(1, 25));
constexpr uint64_t kFirstSeedWithHoles = 1110;
INSTANTIATE_TEST_SUITE_P(Holes, RestoreSeeds, testing::Range(kFirstSeedWithHoles, kFirstSeedWithHoles + 8));

TEST_P(RestoreSeeds, AStandbyEndsWithExactlyTheSourcesContentsWhateverFails) {
  sim::Random random(~GetParam());
  Shape first = Shape::Random(random);
  first.backups = std::max(first.backups, 1U);
  Shape second = Shape::Random(random);
  if (random.OneIn(2)) second.shards = first.shards;
  TwoSites sites(GetParam(), first, second);
  Cluster& target = sites.target;
  const Diary diary(sites.source, random.OneOf<size_t>({100, 3000}));
  sites.source.world().RunFor(5s);
  ASSERT_TRUE(Succeeded(sites.archive.Start(random.OneOf<Duration>({1min, 24h}), random.OneOf<Duration>({3s, 1h}))));
  sites.CopyPlace();
  const uint64_t label_id = sites.archive.Claim().value();

  std::vector<std::string> faults = Nemesis::FaultNames();
  std::erase_if(faults, [&](const std::string&) { return !random.OneIn(4); });
  Nemesis at_source(sites.source, {"kill", "pause"}, {3s, 3s}, {});
  Nemesis at_target(target, faults, {500ms, 3s}, {});
  target.world().SetChaos(random.OneIn(2));
  std::array<std::optional<Tool>, 2> followers;
  const auto expect_running = [](std::optional<Tool>& follower) {
    if (follower && follower->ended()) ADD_FAILURE() << follower->output() << ErrorOf(follower->Await());
  };
  for (int i = 0; i < 24; ++i) {
    std::optional<Tool>& follower = followers.at(random.Between(0, 1));
    expect_running(follower);
    sites.copy().faults() = {};
    !follower || random.OneIn(2) ? void(follower.emplace(target).Restore(Following()))
                                 : follower->host().Pause(random.OneIn(2));
    sites.copy().faults() = random.OneOf<sim::DiskFaults>({{}, {}, {.delay = 100ms}, {.read_fails_one_in = 20}});
    target.world().RunFor(random.Between(1ms, i < 12 ? 200ms : 3000ms));
    if (GetParam() < kFirstSeedWithHoles || i % 6 != 2) continue;
    if (sites.archive.Stop()) sites.source.world().RunFor(20s);
    for (int tries = 0; !sites.archive.Order(label_id, 24h, 1h); ++tries) {  // Every backup may be down.
      ASSERT_LT(tries, 30);
      sites.source.world().RunFor(1s);
    }
  }
  sites.copy().faults() = {};
  target.world().SetChaos(false);
  at_source.Heal();
  at_target.Heal();
  ASSERT_TRUE(target.world().RunUntil([&] { return !at_target.keeps_a_node_away() && !at_target.removing(); }, 3min));
  ASSERT_TRUE(Succeeded(sites.source.AwaitHealthy()));
  if (followers[0]) followers[0]->host().Pause(false);
  followers[1].emplace(target).Restore(Following());
  ASSERT_TRUE(Succeeded(Tool(sites.source).Demote().Await()));
  target.world().RunFor(30s);
  std::ranges::for_each(followers, expect_running);
  ASSERT_TRUE(Succeeded(Tool(target).Promote().Await())) << followers[1]->output();
  EXPECT_TRUE(TwoSites::ContentsOf(target).value() == TwoSites::ContentsOf(sites.source).value());
  EXPECT_TRUE(Succeeded(sites.TargetHolds(sites.archive.Export(std::nullopt))));
  EXPECT_TRUE(Succeeded(target.AwaitHealthy(90s)));
}

}  // namespace
}  // namespace tercet::whole
