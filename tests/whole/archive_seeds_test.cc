// The archive under random faults of the cluster and of its place.

#include <nlohmann/json.hpp>

#include "base/calendar.h"
#include "cluster/cluster_clock.h"
#include "whole/harness/archive_script.h"
#include "whole/harness/expect.h"
#include "whole/harness/nemesis.h"

namespace tercet::whole::archive_seeds_test {
namespace {

// From this seed on, single backups also lose the place.
constexpr uint64_t kFirstWithCutOffs = 25;

sim::DiskFaults AnyFault(sim::Random& random, const sim::Drive& place) {
  return random.OneOf<sim::DiskFaults>({{},
                                        {},
                                        {.capacity_bytes = place.used_bytes() + 10 * kKiB},
                                        {.delay = 300ms},
                                        {.hung = true},
                                        {.sync_fails_one_in = 4, .write_fails_one_in = 8, .remove_fails_one_in = 4},
                                        {.read_fails_one_in = 4}});
}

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
    archive.drive().faults() = AnyFault(random, archive.drive());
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

INSTANTIATE_TEST_SUITE_P(Random, ArchiveSeeds, testing::Range<uint64_t>(1, kFirstWithCutOffs + 12));

}  // namespace
}  // namespace tercet::whole::archive_seeds_test
