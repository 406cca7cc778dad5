// The eras of an archive's seconds: steps back of the clocks while shards are down, and the upgrade that brings eras.

#include <nlohmann/json.hpp>

#include "base/calendar.h"
#include "cluster/features.h"
#include "cluster/saved_number.h"
#include "whole/harness/lagging_source_fixture.h"

namespace tercet::whole::archive_era_test {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::Not;

// Each shard has one key. The parameter is the standby's number of shards.
class ArchiveEras : public LaggingSource {
 protected:
  using Names = std::vector<std::string>;

  explicit ArchiveEras(std::optional<Version> newest = std::nullopt) : LaggingSource(GetParam(), newest) {}

  void SwitchOff(const Names& nodes) {
    for (const std::string& name : nodes) source.host(name).CutPower();
    world.RunFor(8s);
  }
  void SwitchOn(const Names& nodes) {
    for (const std::string& name : nodes) ASSERT_TRUE(Succeeded(source.Start(name)));
    world.RunFor(20s);
  }
  // By shard.
  Names ValuesAt(std::optional<UnixMs> time) {
    const ArchiveOperator::Rows rows = archive.Export(time).value();
    Names values;
    for (ShardId shard = 0; shard < kShards; ++shard) {
      const auto row = rows.find(source.TagIn(shard));
      values.emplace_back(row != rows.end() ? row->second.value.view() : "old");  // Or from just before that.
    }
    return values;
  }
  // Notes what the source holds now, which no write is about to change.
  void NoteState(const Names& keys, const std::string& value) {
    Names next = states.back();
    for (ShardId shard = 0; shard < kShards; ++shard) {
      if (!Contains(keys, source.TagIn(shard))) continue;
      next[shard] = value;
      states.push_back(next);
    }
  }
  void WriteAndNote(const std::string& value) { NoteState(written = Write(value), value); }
  void ExpectOnlyStatesThatTheSourceHad() {
    ASSERT_THAT(archive.Times(), Not(testing::IsEmpty()));
    for (const TimeSpan& span : archive.Times()) {
      for (UnixMs time = span.first; time <= span.last; time += kSecondMs)
        ASSERT_THAT(states, testing::Contains(ValuesAt(time))) << FormatTime(time);
    }
  }
  void ExpectThatAllGoesOn() {
    WriteAndNote("new");
    ASSERT_EQ(written.size(), kShards);
    world.RunFor(20s);
    EXPECT_THAT(ValuesAt(std::nullopt), Each("new"));
    EXPECT_LT(Status().at("lag_ms"), 4000);
    EXPECT_EQ(archive.Verify(), "");
    ExpectATakeOverWithAllThatWasWritten();
  }
  ClockEra LatestEra() { return archive.Find({.by_time = true}).value().era(); }
  nlohmann::json Status() { return source.Status().value().at("archive"); }

  const Names some{"write-1", "write-2", "backup-1"};
  const Names others{"write-3", "write-4", "backup-2"};
  std::vector<Names> states{Names(kShards, "old")};
};
INSTANTIATE_TEST_SUITE_P(Shards, ArchiveEras, testing::Values(1, 8, 16), testing::PrintToStringParamName());

TEST_P(ArchiveEras, GoOnThoughSomeShardsMissedALeapAheadAndBack) {
  SwitchOff(some);
  for (const Duration error : {1h, 0h}) {
    SetAndConfirmClocks(source, error);
    world.RunFor(6s);
  }
  SwitchOn(some);
  ExpectThatAllGoesOn();
}

TEST_P(ArchiveEras, KeepTheOldSecondsUnmixedUntilEveryShardHasANewOne) {
  const std::vector<TimeSpan> before = archive.Times();
  ASSERT_NO_FATAL_FAILURE(SetClocksBackWhileSomeShardsAreDown(50s));
  NoteState(written, "new");
  for (int i = 0; i < 4; ++i, world.RunFor(20s)) {
    const std::vector<TimeSpan> times = archive.Times();
    ASSERT_EQ(times.size(), 1);
    EXPECT_EQ(times[0].first, before.at(0).first);
    EXPECT_GE(times[0].last, before.at(0).last);
    for (UnixMs time = times[0].first; time <= times[0].last; time += kSecondMs)
      ASSERT_THAT(ValuesAt(time), Each("old"));
  }
  const archive::Wish wish{.by_time = true, .time = before.at(0).last};
  EXPECT_THAT(archive.Find(wish).value().Caveat(wish, 0), HasSubstr("twice"));
  SwitchOn(some);
  ExpectThatAllGoesOn();
}

TEST_P(ArchiveEras, MixNoSecondAfterTwoStepsThatOverlap) {
  world.RunFor(60s);
  WriteAndNote("first");
  world.RunFor(20s);
  SwitchOff(some);
  SetAndConfirmClocks(source, -70s);
  WriteAndNote("second");
  world.RunFor(25s);
  ASSERT_NO_FATAL_FAILURE(ExpectOnlyStatesThatTheSourceHad());
  SwitchOn(some);
  WriteAndNote("third");
  ASSERT_TRUE(Succeeded(source.AwaitHealthy(2min)));
  SwitchOff(others);
  SetAndConfirmClocks(source, -170s);
  WriteAndNote("fourth");
  for (int i = 0; i < 4; ++i, world.RunFor(30s)) ASSERT_NO_FATAL_FAILURE(ExpectOnlyStatesThatTheSourceHad());
  SwitchOn(others);
  ASSERT_NO_FATAL_FAILURE(ExpectOnlyStatesThatTheSourceHad());
  ExpectThatAllGoesOn();
}

TEST_P(ArchiveEras, MixNoSecondThoughAnOwnerMissesAConfirmationAndKeepsServing) {
  world.RunFor(40s);
  const std::string key = source.TagIn(0);
  Names island;
  for (const Process& member : source.PlacementOf(key).members) island.push_back(source.NameOf(member));
  for (const std::string& name : source.Nodes()) {
    for (const std::string& apart : Contains(island, name) ? Names() : island)
      source.world().Partition(source.host(name), source.host(apart));
  }
  for (const std::string& apart : island) source.world().Partition(source.host("control-1"), source.host(apart));
  world.RunFor(8s);
  SetAndConfirmClocks(source, -30s);
  for (const char* value : {"first", "second", "third"}) {
    WriteAndNote(value);
    ASSERT_THAT(written, testing::Contains(key));
    world.RunFor(15s);
    ASSERT_NO_FATAL_FAILURE(ExpectOnlyStatesThatTheSourceHad());
  }
  source.world().HealAll();
  source.host(island.front()).Kill();
  world.RunFor(10s);
  SwitchOn({island.front()});
  ASSERT_NO_FATAL_FAILURE(ExpectOnlyStatesThatTheSourceHad());
  ExpectThatAllGoesOn();
}

// The heir hears of the step within a poll. Only for that long can its shards' logs go back to the old era.
TEST_P(ArchiveEras, GoOnThoughAShardFailsOverToANodeThatMissedAConfirmation) {
  for (const char* name : {"write-3", "write-4"}) ASSERT_TRUE(Succeeded(source.Remove(name)));
  Duration error = 0s;
  for (const Duration delay : {0ms, 150ms, 300ms, 450ms, 600ms, 750ms}) {
    source.world().Isolate(source.host("write-2"));
    SetAndConfirmClocks(source, error -= 20s);
    WriteAndNote(std::to_string(delay / 1ms));
    world.RunFor(2s + delay);
    source.world().Isolate(source.host("write-2"), false);
    source.host("write-1").Kill();
    world.RunFor(5s);
    ASSERT_TRUE(Succeeded(source.Start("write-1")));
    ASSERT_TRUE(Succeeded(source.AwaitHealthy(2min)));
    world.RunFor(10s);
    ASSERT_NO_FATAL_FAILURE(ExpectOnlyStatesThatTheSourceHad());
  }
  ExpectThatAllGoesOn();
}

// All but one machine lose power, and start with clocks that are ahead. That one is out of reach, and keeps the time.
class ArchiveErasWithNoConfirmation : public ArchiveEras {
 protected:
  void StartAhead(const Names& late) {
    source.world().Isolate(source.host("merge-1"));
    for (const std::string& name : source.Nodes()) {
      if (name == "merge-1") continue;
      source.host(name).CutPower();
      if (Contains(late, name)) continue;
      source.host(name).SetWallClockError(60s);
      ASSERT_TRUE(Succeeded(source.Start(name)));
    }
    world.RunFor(80s);
  }
  void LetTheTimeFall(const Names& restarted = {}) {
    for (const std::string& name : source.Nodes()) source.host(name).SetWallClockError(0s);
    source.world().Isolate(source.host("merge-1"), false);
    for (const std::string& name : restarted) ASSERT_TRUE(Succeeded(source.Start(name)));
    world.RunFor(10s);
  }
};
INSTANTIATE_TEST_SUITE_P(Shards, ArchiveErasWithNoConfirmation, testing::Values(1, 8),
                         testing::PrintToStringParamName());

TEST_P(ArchiveErasWithNoConfirmation, GoOnThoughSomeShardsMissedTheWrongTime) {
  ASSERT_NO_FATAL_FAILURE(StartAhead(some));
  LetTheTimeFall();
  SwitchOn(some);
  ExpectThatAllGoesOn();
  EXPECT_EQ(LatestEra(), 1);
}

TEST_P(ArchiveErasWithNoConfirmation, GoOnThoughTheTimeFallsOverARestart) {
  ASSERT_NO_FATAL_FAILURE(StartAhead(some));
  LetTheTimeFall({"write-3", "write-4", "merge-2", "backup-2", "backup-3"});
  SwitchOn(some);
  ExpectThatAllGoesOn();
}

TEST_P(ArchiveErasWithNoConfirmation, MixNoSecondThoughTheTimeFallsPastTheStartOfTheArchive) {
  ASSERT_TRUE(Succeeded(archive.Stop()));
  ASSERT_NO_FATAL_FAILURE(StartAhead({}));
  ASSERT_TRUE(Succeeded(archive.Start()));
  world.RunFor(10s);
  SwitchOff(some);
  LetTheTimeFall();
  ASSERT_THAT(Write("fallen"), Not(testing::IsEmpty()));
  world.RunFor(80s);
  ASSERT_THAT(archive.Times(), testing::SizeIs(2));
  EXPECT_THAT(ValuesAt(archive.Times().back().last), Each("old"));
  SwitchOn(some);
  ExpectThatAllGoesOn();
}

using ArchiveErasOfEqualSites = ArchiveEras;
INSTANTIATE_TEST_SUITE_P(Shards, ArchiveErasOfEqualSites, testing::Values(8));

TEST_P(ArchiveErasOfEqualSites, LetATakeOverEndThoughSomeShardsMissedTheStep) {
  world.RunFor(130s);  // So the archive is older than the step.
  ASSERT_NO_FATAL_FAILURE(SetClocksBackWhileSomeShardsAreDown(120s));
  world.RunFor(40s);
  ExpectATakeOverWithAllThatWasWritten();
}

TEST_P(ArchiveErasOfEqualSites, LeaveStatusWithTheLatestSecondOfAReaderAndItsAge) {
  ASSERT_NO_FATAL_FAILURE(SetClocksBackWhileSomeShardsAreDown(1h));
  world.RunFor(60s);
  ASSERT_THAT(archive.Times(), Not(testing::IsEmpty()));
  EXPECT_GT(Status().at("lag_ms"), 70'000);
  EXPECT_THAT(source.Status().value().at("troubles").dump(), HasSubstr("archive"));
  EXPECT_EQ(Status().at("latest"), FormatTime(archive.Times().back().last));
  ASSERT_TRUE(Succeeded(source.Start("control-1")));
  world.RunFor(30s);
  EXPECT_GT(Status().at("lag_ms"), 15'000);
  EXPECT_EQ(Status().at("latest"), FormatTime(archive.Times().back().last));
}

TEST_P(ArchiveErasOfEqualSites, DoNotBeginWithASmallStepOrOneAhead) {
  for (const Duration error : {60s, 57s}) {
    SetAndConfirmClocks(source, error);
    world.RunFor(10s);
  }
  EXPECT_EQ(archive.Times().size(), 1);
  ExpectThatAllGoesOn();
  EXPECT_THAT(follower->output(), Not(HasSubstr("load again")));
}

TEST_P(ArchiveErasOfEqualSites, DoNotBeginWhenOneMachineLeapsAheadAndReturnsToTheTimeOfMost) {
  for (const auto& [name, cut_off] : {std::pair{"write-1", false}, {"write-2", true}, {"backup-1", true}}) {
    sim::Host& host = source.host(name);
    source.world().Isolate(host, cut_off);
    host.Pause(true);
    host.LoseTime(-1h);
    host.SetWallClockError(1h);
    host.Pause(false);
    world.RunFor(30s);
    source.world().Isolate(host, false);
    world.RunFor(10s);
    SwitchOn({name});
    host.SetWallClockError(0s);
  }
  ExpectThatAllGoesOn();
  EXPECT_EQ(LatestEra(), 0);
}

TEST_P(ArchiveErasOfEqualSites, OutlastAPowerCutAndAreFollowedEvenIfEveryNodeLosesItsOwn) {
  SetAndConfirmClocks(source, -1h);
  for (const bool loses : {false, true}) {
    world.RunFor(20s);
    for (const std::string& name : source.Nodes()) {
      source.host(name).CutPower();
      SavedNumber era(source.host(name).Boot(), "time-era");
      ASSERT_EQ(era.saved(), 1) << name;
      ASSERT_TRUE(!loses || era.SaveNow(0));
    }
    SwitchOn(source.Nodes());
  }
  ExpectThatAllGoesOn();
}

TEST_P(ArchiveErasOfEqualSites, AreFollowedThoughTheLogsGoBackToAnEarlierOneAndForthAgain) {
  SetAndConfirmClocks(source, -30s);
  WriteAndNote("first");
  world.RunFor(20s);
  Names forgetful = source.Nodes();
  std::erase(forgetful, "merge-1");
  source.world().Isolate(source.host("merge-1"));
  for (const std::string& name : forgetful) {
    source.host(name).CutPower();
    ASSERT_TRUE(SavedNumber(source.host(name).Boot(), "time-era").SaveNow(0));
  }
  SwitchOn(forgetful);
  WriteAndNote("second");
  world.RunFor(20s);
  ASSERT_EQ(LatestEra(), 0);
  ASSERT_NO_FATAL_FAILURE(ExpectOnlyStatesThatTheSourceHad());
  source.world().Isolate(source.host("merge-1"), false);
  world.RunFor(10s);
  ASSERT_EQ(LatestEra(), 1);
  ASSERT_NO_FATAL_FAILURE(ExpectOnlyStatesThatTheSourceHad());
  ExpectThatAllGoesOn();
}

// The parameter is how old the nodes' saved time would be, in seconds, if they saved it no more often than without an
// archive.
class ArchiveErasAcrossAStop : public LaggingSource {
 protected:
  ArchiveErasAcrossAStop() : LaggingSource(kShards) {}

  ClockEra EraAfterAStop(Duration step) {
    world.RunFor(GetParam() * 1s);
    for (const std::string& name : source.Nodes()) {
      source.host(name).CutPower();
      source.host(name).SetWallClockError(step);
    }
    for (const std::string& name : source.Nodes()) EXPECT_TRUE(Succeeded(source.Start(name)));
    world.RunFor(5s);
    ConfirmTime(source);
    world.RunFor(30s);
    return archive.Find({.by_time = true}).value().era();
  }
};
INSTANTIATE_TEST_SUITE_P(Ages, ArchiveErasAcrossAStop, testing::Range(0U, 5U), testing::PrintToStringParamName());

TEST_P(ArchiveErasAcrossAStop, BeginWithASmallStep) { EXPECT_EQ(EraAfterAStop(-5s), 1); }
TEST_P(ArchiveErasAcrossAStop, DoNotBeginWithDrift) { EXPECT_EQ(EraAfterAStop(-1500ms), 0); }

// Both sites begin at the version before eras.
class ArchiveBeforeEras : public ArchiveEras {
 protected:
  ArchiveBeforeEras() : ArchiveEras(features::kEras.since - 1) {}

  static void Upgrade(Cluster& cluster) {
    cluster.edit_flags = [](NodeOptions&) {};
    for (const std::string& name : cluster.Nodes()) {
      ASSERT_TRUE(Succeeded(cluster.Start(name)));
      ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    }
    ASSERT_TRUE(Succeeded(cluster.Upgrade()));
  }
  size_t Reloads() const {
    size_t count = 0;
    for (size_t at = 0; (at = follower->output().find("load again", at + 1)) != std::string::npos;) ++count;
    return count;
  }
};
INSTANTIATE_TEST_SUITE_P(Shards, ArchiveBeforeEras, testing::Values(2, 8), testing::PrintToStringParamName());

TEST_P(ArchiveBeforeEras, IsFollowedThroughAStepBackAndThenThroughTheUpgradeWithNoReload) {
  world.RunFor(40s);
  WriteAndNote("before");
  source.host("backup-1").CutOffPlaces(true);  // So its shards get their new bases later.
  SetAndConfirmClocks(source, -30s);
  for (int i = 0; i < 8; ++i, world.RunFor(2s)) ASSERT_NO_FATAL_FAILURE(ExpectOnlyStatesThatTheSourceHad());
  source.host("backup-1").CutOffPlaces(false);
  world.RunFor(40s);
  const size_t reloads = Reloads();
  const uint64_t breaks = source.world().counter("archive.breaks");
  ASSERT_GT(reloads, 0);
  const std::vector<TimeSpan> before = archive.Times();

  ASSERT_NO_FATAL_FAILURE(Upgrade(target));
  ASSERT_NO_FATAL_FAILURE(Upgrade(source));
  world.RunFor(20s);
  EXPECT_EQ(archive.Times().size(), before.size());
  EXPECT_EQ(archive.Times().back().first, before.back().first);
  EXPECT_EQ(source.world().counter("archive.breaks"), breaks);
  EXPECT_EQ(Reloads(), reloads);

  SetAndConfirmClocks(source, -1h);
  world.RunFor(20s);
  ExpectThatAllGoesOn();
}

TEST_P(ArchiveBeforeEras, TakesAStepBackOnlyWhileEveryShardServes) {
  SwitchOff(some);
  SetAndConfirmClocks(source, 1h);
  world.RunFor(6s);
  for (const std::string& name : source.Nodes()) source.host(name).SetWallClockError(0s);
  world.RunFor(4s);
  EXPECT_THAT(ErrorOf(TryToConfirmTime(source)), HasSubstr("would mix two times"));
  SwitchOn(some);
  ConfirmTime(source);
  world.RunFor(20s);
  WriteAndNote("new");
  world.RunFor(20s);
  EXPECT_THAT(ValuesAt(std::nullopt), Each("new"));
}

TEST_P(ArchiveBeforeEras, TellsAStandbyToUpgradeBeforeItTakesASecondOfALaterOne) {
  ASSERT_NO_FATAL_FAILURE(Upgrade(source));
  SetAndConfirmClocks(source, -1h);
  EXPECT_THAT(ErrorOf(follower->Await()), HasSubstr("needs `tercet upgrade`"));
  EXPECT_EQ(Client(target).Insist(Get(source.TagIn(0))).found, Values{"old"});
  ASSERT_NO_FATAL_FAILURE(Upgrade(target));
  Follow(follower);
  ExpectThatAllGoesOn();
}

}  // namespace
}  // namespace tercet::whole::archive_era_test
