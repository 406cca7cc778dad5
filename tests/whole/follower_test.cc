// `tercet restore --follow`, which keeps a standby up to date.

#include "base/calendar.h"
#include "peer/command_options.h"
#include "scan/messages.h"
#include "whole/harness/chain.h"
#include "whole/harness/confirm_time.h"
#include "whole/harness/restore_fixture.h"

namespace tercet::whole::follower_test {
namespace {

using testing::HasSubstr;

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

// Writes a snapshot that ends with each shard's last archived record, and returns its id.
std::string SnapshotOfAll(ObjectStore& store, UnixMs time) {
  const auto place = archive::Repository::Open({&store, [](ObjectStore*) {}}, "/archive").value();
  archive::Snapshot snapshot{time};
  for (ShardId shard = 0; shard < place->label().shard_count; ++shard)
    snapshot.shards.push_back({place->LatestBase(shard).value().value()});
  const auto note = [&snapshot](const archive::LogName& name, const Result<std::vector<archive::Piece>>& pieces) {
    snapshot.log.last = name.time;
    for (const archive::Piece& piece : pieces.value()) {
      LogIndex& position = snapshot.shards.at(piece.section.shard).position;
      position = std::max(position, piece.section.end.index);
    }
    return true;
  };
  EXPECT_TRUE(Succeeded(place->WalkLog(0, archive::Repository::Order::kOldestFirst, note)));
  std::string id = archive::SnapshotId(time, 0);
  EXPECT_TRUE(Succeeded(place->WriteSnapshot(id, snapshot)));
  return id;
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
  ASSERT_TRUE(Succeeded(promotion.TakeOverSwitchedOff().AwaitOutput("--now")));
  Tool follower(target);
  follower.Restore(Following());
  EXPECT_THAT(promotion.Await().value(), HasSubstr("up to " + FormatTime(time)));
  const auto rows = archive.ExportSnapshot(SnapshotOfAll(archive.store(), time));
  EXPECT_TRUE(Succeeded(TargetHolds(rows)));
  EXPECT_FALSE(TargetHolds(archive.Export(time))) << "the archive has no write after that second";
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

TEST_F(Restore, AFollowerThatRestartsWhileBackupsStandInForEachOtherMissesNoWrite) {
  Archive();
  std::optional<Tool> follower;
  ASSERT_TRUE(Succeeded(follower.emplace(target).Restore(Following()).AwaitOutput("Following")));
  for (const char* name : {"backup-1", "backup-2"}) source.host(name).CutOffPlaces(true);
  world.RunFor(40s);  // The log outgrows its hold.
  for (const char* name : {"backup-2", "backup-1"}) {
    source.host(name).CutOffPlaces(false);
    for (int restarts = 0; restarts < 3; ++restarts, world.RunFor(4s)) follower.emplace(target).Restore(Following());
  }
  Present();
  ASSERT_GT(source.world().counter("archive.breaks"), 0);
  ExpectSwitch();
}

TEST_F(Restore, NoScanOnBackupsShowsAShardThatIsBeingLoadedAgain) {
  diary.Stop();
  for (ShardId shard = 0; shard < 4; ++shard)
    ASSERT_EQ(writer.Insist(Set("kept" + source.TagIn(shard), "v")).error, "");
  Archive();
  Tool follower(target);
  ASSERT_TRUE(Succeeded(follower.Restore(Following()).AwaitOutput("Following")));
  // So a load begins between the cut of some scans and their pins.
  world.SlowLink(target.host("backup-1"), target.host("backup-2"), {.delay = 150ms});
  ASSERT_TRUE(archive.Stop() && archive.Start());
  std::list<Client> readers;
  std::map<bool, int> answers;
  for (std::optional<Instant> end; !end || world.Now() < *end; world.RunFor(20ms)) {
    ASSERT_LT(readers.size(), 1000);
    if (!end && follower.output().find("load again") != std::string::npos) end = world.Now() + 2s;
    readers.emplace_back(target, check::Source::kBackup).Submit(Prefix("kept"), [&](const check::Operation& scan) {
      ++answers[scan.outcome == check::Outcome::kOk];
      EXPECT_TRUE(scan.outcome != check::Outcome::kOk || scan.keys.size() == 4) << scan.keys.size();
    });
  }
  world.RunFor(10s);
  EXPECT_GT(answers[true], 0);
  EXPECT_GT(answers[false], 0);
}

// The test sends a scan's pins itself, so that no owner can refuse the scan first.
TEST_F(Restore, NoScanOnBackupsPinsAShardThatIsBeingLoadedAgain) {
  Archive();
  Tool follower(target);
  ASSERT_TRUE(Succeeded(follower.Restore(Following()).AwaitOutput("Following")));
  Runtime& runtime = world.AddHost("scanner").Boot();
  Peers peers(runtime, OptionsOfCommand(runtime, kSecret));
  const std::string key = target.TagIn(0);
  const auto pin = [&] {
    const NodeId backup = peers.Alias(target.AddressOf(target.NameOf(target.PlacementOf(key).backups.at(0))));
    const scan::Pin request{runtime.Random(), {scan::Piece{}}, {.range = KeyRange{}}, 1s};
    return target.Await<scan::Pin::Reply>([&](auto done) { peers.Call(backup, request, 5s, done); });
  };
  world.RunFor(5s);
  ASSERT_TRUE(Succeeded(pin()));

  DelayOwners(follower, 300ms);
  ASSERT_TRUE(archive.Stop() && archive.Start());
  for (int tries = 0; client.Run(Get(key)).error != "LOADING"; world.RunFor(20ms)) ASSERT_LT(++tries, 3000);
  follower.host().Pause(true);
  world.RunFor(2s);
  ASSERT_EQ(client.Run(Get(key)).error, "LOADING");
  EXPECT_FALSE(pin().has_value());

  DelayOwners(follower, 0ms);
  follower.host().Pause(false);
  world.RunFor(15s);
  EXPECT_TRUE(Succeeded(pin()));
}

TEST_P(RestoreInto, AStandbyThatLosesThePlaceWhileItLoadsAgainIsPromotedWithWhatItHad) {
  Archive();
  Tool follower(target);
  ASSERT_TRUE(Succeeded(follower.Restore(Following()).AwaitOutput("Following")));
  ASSERT_TRUE(writer.Insist(SetIfNewer("key", "before", 1)).applied);
  Present();
  // Each shard follows to its own end. So the place goes between two log objects, and all end with the same second.
  source.world().RunFor(1750ms - source.world().TrueTime() % 1s);
  for (const std::string& name : source.Nodes()) source.host(name).CutOffPlaces(true);
  ASSERT_TRUE(Succeeded(archive.Stop()));
  for (const std::string& name : source.Nodes()) source.host(name).CutOffPlaces(false);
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

}  // namespace
}  // namespace tercet::whole::follower_test
