// The archive and a standby, when the source's clocks are set back.

#include "base/calendar.h"
#include "whole/harness/confirm_time.h"
#include "whole/harness/script.h"
#include "whole/harness/two_sites.h"

namespace tercet::whole::archive_clock_test {
namespace {

class ClocksSetBack : public testing::TestWithParam<uint32_t>, protected TwoSites {
 protected:
  ClocksSetBack() : TwoSites(1, {.shards = 4}, {.shards = GetParam(), .writes = 3}) {}

  void SetUp() override {
    Put("old");
    ASSERT_TRUE(Succeeded(archive.Start(20s, 5s)));
    CopyPlace();
    ASSERT_TRUE(Succeeded(Follow().AwaitOutput("Following")));
  }
  Tool& Follow() { return follower.emplace(target).Restore({{"", true}, restore::Stage::kFollowing}); }
  void Put(const std::string& value) { ASSERT_EQ(writer.Insist(Set("key", value)).error, ""); }
  void ExpectFollowed(const std::string& value, Duration within) {
    Put(value);
    world.RunFor(within);
    ASSERT_EQ(Client(target).Insist(Get("key")).found, Values{value}) << follower->output();
  }
  void ExpectSwitch() {
    ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
    ASSERT_TRUE(Succeeded(Tool(target).Promote().Await())) << follower->output();
    EXPECT_TRUE(ContentsOf(target).value() == ContentsOf(source).value());
  }

  sim::World& world = target.world();
  Client writer{source};
  Diary diary{source, 20};
  std::optional<Tool> follower;
};
INSTANTIATE_TEST_SUITE_P(Shards, ClocksSetBack, testing::Values(2, 4), testing::PrintToStringParamName());

TEST_P(ClocksSetBack, AndNotConfirmedChangeNothing) {
  const std::string first = archive.TakeSnapshot().value();
  for (const std::string& name : source.Nodes()) source.host(name).SetWallClockError(-2h);
  for (const char* value : {"soon", "later", "after all that is kept"}) ExpectFollowed(value, 15s);
  const std::string second = archive.TakeSnapshot().value();
  EXPECT_LT(first, second);
  ASSERT_TRUE(Succeeded(archive.DeleteSnapshot(first)));
  EXPECT_EQ(archive.ExportSnapshot(second).value().at("key").value.view(), "after all that is kept");
  ASSERT_TRUE(Succeeded(archive.AwaitPresent(5s)));
  EXPECT_EQ(archive.Times().size(), 1);
  EXPECT_GE(archive.Times().at(0).last - archive.Times().at(0).first, 20 * kSecondMs);
  EXPECT_TRUE(Succeeded(diary.CheckAll(archive, 2, 2s)));
  ExpectSwitch();
  EXPECT_THAT(follower->output(), testing::Not(testing::HasSubstr("load again")));
}

TEST_P(ClocksSetBack, AndConfirmedDoNotStallAStandby) {
  SetAndConfirmClocks(source, -1h);
  ASSERT_NO_FATAL_FAILURE(ExpectFollowed("loaded", 30s));
  ASSERT_EQ(writer.Insist(Expiring(Set("expiring", "v"), 10min)).error, "");
  ExpectFollowed("followed", 4s);
  for (const check::Source from : {check::Source::kOwner, check::Source::kBackup})
    EXPECT_EQ(Client(target, from).Insist(Get("expiring")).found, Values{"v"});
  for (const std::string& name : target.Nodes()) target.host(name).CutPower();
  for (const std::string& name : target.Nodes()) ASSERT_TRUE(Succeeded(target.Start(name)));
  Follow();
  ExpectFollowed("after a restart", 20s);
  EXPECT_THAT(follower->output(), testing::Not(testing::HasSubstr("load again")));
  ASSERT_EQ(writer.Insist(Del({"expiring"})).number, 1);  // By the standby's own clocks it is overdue.
  ExpectSwitch();
}

TEST_P(ClocksSetBack, AndConfirmedTwiceWhileTheFollowerIsAwayDoNotStallIt) {
  follower.reset();
  for (const Duration error : {-1h, -2h}) {
    SetAndConfirmClocks(source, error);
    world.RunFor(10s);
  }
  Follow();
  ASSERT_NO_FATAL_FAILURE(ExpectFollowed("after two", 30s));
  SetAndConfirmClocks(source, -3h);
  ASSERT_NO_FATAL_FAILURE(ExpectFollowed("after a third", 30s));
  ExpectSwitch();
}

TEST_P(ClocksSetBack, AndConfirmedAreFollowedUntilTheyPassTheStandbysTime) {
  SetAndConfirmClocks(source, -60s);
  ASSERT_NO_FATAL_FAILURE(ExpectFollowed("loaded", 30s));
  for (int i = 0; i < 10; ++i) ExpectFollowed(std::to_string(i), 4s);
  ExpectSwitch();
}

TEST_P(ClocksSetBack, AndConfirmedLeaveAStandbyItsOldDataUntilTheNewIsWhole) {
  ASSERT_EQ(writer.Insist(Expiring(Set("expired", "v"), 2s)).error, "");
  ExpectFollowed("before", 5s);
  follower->host().StallPool(Pool::kMerge, true);
  SetAndConfirmClocks(source, -1h);
  Put("after");
  ASSERT_TRUE(Succeeded(follower->AwaitOutput("load again")));
  world.RunFor(10s);
  follower.reset();
  const std::string hour = FormatTime(world.TrueTime() / 1ms).substr(0, 13);
  EXPECT_THAT(Tool(target).TakeOver(true).Await().value(), testing::HasSubstr("up to " + hour));
  EXPECT_EQ(Client(target).Insist(Get("key")).found, Values{"before"});
  EXPECT_EQ(Client(target).Insist(Get("expired")).found, Values{std::nullopt});
}

}  // namespace
}  // namespace tercet::whole::archive_clock_test
