// The change feed while the cluster's clocks are set back, with eras and before them.

#include <fmt/core.h>

#include "cluster/features.h"
#include "whole/harness/confirm_time.h"
#include "whole/harness/feed_fixture.h"
#include "whole/harness/two_sites.h"

namespace tercet::whole::feed_clock_test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class FeedClocks : public ChangeFeed {
 protected:
  FeedClocks() : ChangeFeed({.shards = 8, .writes = 4, .backups = 3}) {}

  void SetClocks(Duration to) { SetAndConfirmClocks(cluster, error = to); }
  UnixMs Now() const { return (world.TrueTime() + error) / 1ms; }
  // A reader that kept up, and one that comes now to another process, both end right and have had a gap.
  void ExpectGaps(Mirror& live, Diary& diary, const ArchiveOperator::Rows& first_rows) {
    const FeedHost other(cluster);
    Mirror late(cluster, {other.address()}, first_rows, began);
    for (Mirror* mirror : {&live, &late}) {
      mirror->clock_error = error;
      EXPECT_TRUE(Succeeded(Check(*mirror, diary)));
      EXPECT_THAT(mirror->gaps(), Not(IsEmpty()));
    }
  }

  Duration error{};
};

TEST_F(FeedClocks, AStepBackOfHoursIsAGapAndTheFeedGoesOnWithinSeconds) {
  Diary diary(cluster);
  Begin();
  const ArchiveOperator::Rows rows = archive.Export(began).value();
  Mirror mirror = MirrorFrom(began);
  SetClocks(-2h);
  mirror.clock_error = error;
  ASSERT_TRUE(Succeeded(mirror.CatchUp(12s)));
  ExpectGaps(mirror, diary, rows);

  PlainClient reader = Connect();
  const UnixMs time = Now();
  reader.Send({"XREAD", "BLOCK", "0", "STREAMS", "changes/key", "$"});
  EXPECT_THAT(reader.Next(3s), AllOf(HasSubstr("op, resolved"), Not(HasSubstr("gap"))));
  Put("key", "new");
  world.RunFor(3s);
  EXPECT_THAT(reader.Call(ReadFrom(time)), AllOf(HasSubstr("key, key, value, new"), Not(HasSubstr("gap"))));
}

// The consumer's export is of the first time round, and the feed can't know that.
TEST_F(FeedClocks, ATimeThatTheClocksShowedTwiceBeginsWithAGap) {
  Diary diary(cluster);
  Begin();
  world.RunFor(40s);
  const UnixMs time = began + 30 * kSecondMs;
  const ArchiveOperator::Rows rows = archive.Export(time).value();
  Put("between", "the two times");
  SetClocks(-40s);
  for (int i = 0; i < 2; ++i) {  // Before the clocks get there again, and after.
    world.RunFor(5s);
    diary.Stop();
    feed->KillAndStart();
    Mirror mirror(cluster, {feed->address()}, rows, time);
    mirror.clock_error = error;
    EXPECT_TRUE(Succeeded(mirror.Check(10s)));
    EXPECT_EQ(mirror.entries().at(0).op(), "gap");
    world.RunFor(30s);
  }
}

// The steps of journal/bugs/SA4.
TEST_F(FeedClocks, AStepBackWhileShardsAreDownIsAGapForThemToo) {
  Diary diary(cluster);
  Begin();
  const ArchiveOperator::Rows rows = archive.Export(began).value();
  Mirror mirror = MirrorFrom(began);
  Mirror part = MirrorFrom(began, {0, 100});
  world.RunFor(10s);
  StopMembersOf(0);
  SetClocks(-40s);
  world.RunFor(50s);
  StartAll(down);
  world.RunFor(20s);
  ExpectGaps(mirror, diary, rows);
  ExpectGaps(part, diary, rows);
}

// The steps of journal/bugs/ZA2.
TEST_F(FeedClocks, ALeapAheadAndBackWhileShardsAreDownDoesNotStopIt) {
  Diary diary(cluster);
  Begin();
  const ArchiveOperator::Rows rows = archive.Export(began).value();
  std::list<Mirror> mirrors;
  for (Slot slot = 0; slot < kSlotCount; slot += 2048)
    mirrors.emplace_back(cluster, std::vector{feed->address()}, rows, began,
                         Slots{slot, static_cast<Slot>(slot + 2047)});
  mirrors.emplace_back(cluster, std::vector{feed->address()}, rows, began);
  StopMembersOf(0);
  for (const Duration to : {1h, 0h}) {
    SetClocks(to);
    world.RunFor(6s);
  }
  StartAll(down);
  world.RunFor(20s);
  for (Mirror& mirror : mirrors) ExpectGaps(mirror, diary, rows);
}

// The steps of journal/bugs/JO5. A consumer that drops keys by their deadlines must see none come back.
TEST_F(FeedClocks, ARenewalComesBeforeTheSecondOfTheOldDeadline) {
  Begin();
  const UnixMs deadline = (world.TrueTime() + 4s) / 1s * 1000;
  PlainClient writer(cluster, gateway);
  constexpr int kKeys = 200;
  for (int i = 0; i < kKeys; ++i)
    ASSERT_EQ(writer.Call({"SET", fmt::format("k{}", i), "v", "PXAT", std::to_string(deadline)}), "OK");
  world.RunFor(std::chrono::milliseconds(deadline) - 20ms - world.TrueTime());
  for (int i = 0; i < kKeys; ++i, world.RunFor(200us)) writer.Send({"PERSIST", fmt::format("k{}", i)});
  int renewed = 0;
  for (int i = 0; i < kKeys; ++i) renewed += writer.Next() == ":1" ? 1 : 0;
  ASSERT_TRUE(renewed > 0 && renewed < kKeys) << renewed;
  Mirror mirror = MirrorFrom(began);
  ASSERT_TRUE(Succeeded(mirror.CatchUp()));
  EXPECT_EQ(renewed, std::ranges::count_if(mirror.entries(), [&](const FeedEntry& entry) {
              return entry.op() == "set" && !entry.fields.contains("expires_at_ms") && entry.numbers().first < deadline;
            }));
}

// Before `tercet upgrade` a step begins no era, so only the digest in an id tells the two times apart.
class FeedBeforeEras : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.AwaitHealthy() && sites.archive.Start());
    began = sites.archive.AwaitPresent().value();
    feed.emplace(cluster);
    mirror.emplace(cluster, std::vector{feed->address()}, ArchiveOperator::Rows(), began);
  }

  TwoSites sites{1, {.writes = 3}, {}, features::kEras.since - 1};
  Cluster& cluster = sites.source;
  UnixMs began = 0;
  std::optional<FeedHost> feed;
  std::optional<Mirror> mirror;
};

// With a slow repository, an object of the old chain is still being written when the chain breaks.
TEST_F(FeedBeforeEras, AStepBackPausesTheFeedAndIsAGap) {
  Diary diary(cluster);
  for (int step = 1; step <= 4; ++step) {
    sites.archive.drive().faults().delay = step * 100ms;
    cluster.world().RunFor(25s);
    SetAndConfirmClocks(cluster, mirror->clock_error = step * -20s);
    cluster.world().RunFor(6s);
    sites.archive.drive().faults() = {};
    const size_t gaps = mirror->gaps().size();
    ASSERT_TRUE(Succeeded(mirror->CatchUp()));
    cluster.world().RunFor(20s);
    EXPECT_GT(mirror->gaps().size(), gaps);
  }
  diary.Stop();
  EXPECT_TRUE(Succeeded(mirror->Check()));
  EXPECT_TRUE(Succeeded(mirror->CheckAgainst(diary, 0s)));
  EXPECT_LT(mirror->entries().back().numbers().first, feed::Id::kEraUnit);
}

TEST_F(FeedBeforeEras, AfterAStepOfHoursOldReadersAreToldAndNewOnesAreServed) {
  ASSERT_TRUE(Succeeded(mirror->CatchUp()));
  SetAndConfirmClocks(cluster, -2h);
  cluster.world().RunFor(15s);
  EXPECT_THAT(ErrorOf(mirror->CatchUp()), HasSubstr("clocks were set back"));
  Mirror newcomer(cluster, {feed->address()}, {}, (cluster.world().TrueTime() - 2h) / 1ms);
  newcomer.clock_error = -2h;
  ASSERT_EQ(Client(cluster).Insist(Set("key", "new")).error, "");
  EXPECT_TRUE(Succeeded(newcomer.Check()));
  EXPECT_THAT(newcomer.gaps(), IsEmpty());
}

}  // namespace
}  // namespace tercet::whole::feed_clock_test
