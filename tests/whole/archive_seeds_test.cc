// The archive under random faults of the cluster and of its place.

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/calendar.h"
#include "time/cluster_clock.h"
#include "whole/harness/archive_script.h"
#include "whole/harness/confirm_time.h"
#include "whole/harness/expect.h"
#include "whole/harness/nemesis.h"

namespace tercet::whole::archive_seeds_test {
namespace {

// From this seed on, single backups also lose the place.
constexpr uint64_t kFirstWithCutOffs = 25;

class ArchiveSeeds : public testing::TestWithParam<uint64_t> {};

TEST_P(ArchiveSeeds, EverySecondThatIsListedIsRightAndTheArchiveHeals) {
  sim::Random random(~GetParam());
  Shape shape = Shape::Random(random);
  shape.backups = std::max(shape.backups, 1U);
  Cluster cluster(GetParam(), shape);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ArchiveOperator archive(cluster);
  Diary diary(cluster);
  ASSERT_TRUE(Succeeded(archive.Start(random.OneOf<Duration>({10s, 24h}), random.OneOf<Duration>({2s, 5s, 1h}))));

  std::vector<std::string> faults = Nemesis::FaultNames();
  std::erase_if(faults, [&](const std::string&) { return !random.OneIn(4); });
  Nemesis nemesis(cluster, faults, {1s, 4s}, {});
  cluster.world().SetChaos(random.OneIn(2));
  const auto cut_off_backups = [&](const auto& chosen) {
    for (const std::string& name : cluster.Nodes(Role::kBackup)) cluster.host(name).CutOffPlaces(chosen());
  };
  for (int i = 0; i < 8; ++i) {
    archive.drive().faults() = AnyFaultOfARepository(random, archive.drive());
    if (GetParam() >= kFirstWithCutOffs) cut_off_backups([&] { return random.OneIn(3); });
    cluster.world().RunFor(random.Between(500ms, 4s));
    // Whatever status calls archived can be read, and has the writes of its time.
    const auto status = cluster.Status();
    if (!status || !status->at("archive").is_object() || status->at("archive").at("latest").is_null()) continue;
    archive.drive().faults() = {};
    const UnixMs latest = ParseTime(status->at("archive").at("latest").get<std::string>()).value();
    EXPECT_TRUE(Succeeded(archive.Export(latest).and_then(
        [&](const auto& rows) { return diary.Check(rows, latest, ClusterClock::kError); })));
  }
  archive.drive().faults() = {};
  cut_off_backups([] { return false; });
  cluster.world().SetChaos(false);
  nemesis.Heal();
  EXPECT_EQ(archive.Verify(), "");
  cluster.world().RunFor(3s);
  diary.Stop();
  ASSERT_TRUE(cluster.world().RunUntil([&] { return !nemesis.keeps_a_node_away() && !nemesis.removing(); }, 3min));
  if (cluster.Nodes(Role::kBackup).empty()) cluster.Add(Role::kBackup);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy(90s)));
  ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
  EXPECT_TRUE(Succeeded(diary.CheckAll(archive, 2, ClusterClock::kError)));
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

// The cluster went by clocks with this error for at most this stretch of true time.
struct ClockSetting {
  Duration error{};
  Duration from{};
  Duration until = Duration::max();
};

// A second is right if all its shards are of one instant at which the clocks showed it, or leapt over it.
Result<> CheckSecond(ArchiveOperator& archive, const Diary& diary, std::span<const ClockSetting> settings,
                     UnixMs time) {
  constexpr Duration kSlack = 3s;  // Nodes obey a confirmation within this of each other.
  const auto rows = archive.Export(time);
  if (!rows) return Fail(rows.error());
  Result<> right = Fail(Code::kCorrupt, "the clocks never showed " + FormatTime(time));
  for (size_t i = 0; i < settings.size() && !right; ++i) {
    const auto& [error, from, until] = settings[i];
    const Duration instant = std::chrono::milliseconds(time) - error;
    const Duration leapt = i > 0 ? std::max<Duration>(error - settings[i - 1].error, 0s) : 0s;
    if (instant >= from - leapt && instant <= until) right = diary.Check(*rows, std::max(instant, from) / 1ms, kSlack);
  }
  return right;
}

TEST_P(ArchiveSeeds, NoSecondMixesTwoTimesThoughTheClocksStepWhileShardsAreDown) {
  sim::Random random(~GetParam());
  Cluster cluster(GetParam(), {.shards = 8, .writes = 4, .backups = 3});
  sim::World& world = cluster.world();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  ArchiveOperator archive(cluster);
  Diary diary(cluster, 0);
  ASSERT_TRUE(Succeeded(archive.Start(24h, random.OneOf<Duration>({10s, 1h}))));
  std::vector<ClockSetting> settings(1);
  const auto expect_all_right = [&] {
    ASSERT_FALSE(archive.Times().empty());
    for (const TimeSpan& span : archive.Times()) {
      for (UnixMs next = span.first; next < span.last + 5 * kSecondMs; next += 5 * kSecondMs)
        ASSERT_TRUE(Succeeded(CheckSecond(archive, diary, settings, std::min(next, span.last))));
    }
  };
  std::vector<std::string> down;
  const auto bring_back = [&] {
    for (const std::string& name : std::exchange(down, {})) ASSERT_TRUE(Succeeded(cluster.Start(name)));
  };
  for (int i = 0; i < 3; ++i) {
    world.RunFor(random.Between(5s, 15s));
    if (down.empty() && !random.OneIn(4)) {
      const Placement placement = cluster.PlacementOf(cluster.TagIn(random.Between(0, 7)));
      for (const Process& member : placement.members)
        cluster.host(down.emplace_back(cluster.NameOf(member))).CutPower();
      world.RunFor(8s);
    }
    const Duration error = settings.back().error + random.OneOf<Duration>({-15s, -30s, -45s, -1h, 20s, 1h});
    const Duration from = world.TrueTime() + 4s;
    ASSERT_NO_FATAL_FAILURE(SetAndConfirmClocks(cluster, error));
    settings.back().until = world.TrueTime();
    settings.push_back({error, from});
    world.RunFor(random.Between(1s, 25s));
    ASSERT_NO_FATAL_FAILURE(expect_all_right());
    if (random.OneIn(2)) bring_back();
  }
  bring_back();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy(90s)));
  world.RunFor(10s);
  diary.Stop();
  const UnixMs now = (world.TrueTime() + settings.back().error) / 1ms;
  const Result<archive::ArchivedState> latest = archive.Find({.by_time = true});
  ASSERT_TRUE(Succeeded(latest));
  EXPECT_THAT(latest->time(), testing::AllOf(testing::Gt(now - 4 * kSecondMs), testing::Le(now)));
  EXPECT_TRUE(Succeeded(CheckSecond(archive, diary, std::span(settings).last(1), latest->time())));
  expect_all_right();
  EXPECT_EQ(archive.Verify(), "");
}

INSTANTIATE_TEST_SUITE_P(Random, ArchiveSeeds, testing::Range<uint64_t>(1, kFirstWithCutOffs + 12));

}  // namespace
}  // namespace tercet::whole::archive_seeds_test
