// The change feed against the acknowledged writes, under random faults of the cluster, the repository and the feeds.
// TERCET_FEED_SEEDS=N runs that many seeds.

#include <fmt/core.h>

#include <cstdlib>

#include "base/calendar.h"
#include "whole/harness/confirm_time.h"
#include "whole/harness/feed_script.h"
#include "whole/harness/nemesis.h"

namespace tercet::whole::feed_seeds_test {
namespace {

uint64_t SeedCount() {
  const char* given = std::getenv("TERCET_FEED_SEEDS");
  return given != nullptr ? std::stoull(given) : 16;
}

// One consumer moves between two feeds, of which one has almost no cache. Another has only some slots.
class FeedSeeds : public testing::TestWithParam<uint64_t> {
 protected:
  void Begin(const Shape& shape) {
    cluster.emplace(GetParam(), shape);
    ASSERT_TRUE(Succeeded(cluster->AwaitHealthy()));
    archive.emplace(*cluster);
    diary.emplace(*cluster);
    ASSERT_TRUE(Succeeded(archive->Start(24h, random.OneOf<Duration>({2s, 5s, 1h}))));
    began = archive->AwaitPresent().value();
    rows = archive->Export(began).value();
    const std::vector<Address> addresses{
        feeds.emplace_back(*cluster).address(),
        feeds.emplace_back(*cluster, feed::Server::Options{.cache_bytes = 200 * kKiB}).address()};
    mirrors.emplace_back(*cluster, addresses, rows, began);
    mirrors.emplace_back(*cluster, addresses, rows, began, Slots{100, static_cast<Slot>(random.Between(100, 16000))});
  }
  void CrashSome() {
    for (FeedHost& feed : feeds) {
      if (random.OneIn(4)) feed.KillAndStart();
    }
    for (Mirror& mirror : mirrors) {
      if (random.OneIn(2)) mirror.Crash();
    }
  }
  // So does a consumer that begins only now, at a new process.
  void ExpectEveryWriteOnceOrAGap(Duration clock_error) {
    mirrors.emplace_back(*cluster, std::vector{feeds.emplace_back(*cluster).address()}, rows, began);
    for (Mirror& mirror : mirrors) {
      mirror.clock_error = clock_error;
      ASSERT_TRUE(Succeeded(mirror.Check())) << Chains();
      EXPECT_TRUE(Succeeded(mirror.CheckAgainst(*diary, std::chrono::milliseconds(began) + 2s)));
    }
  }

  std::string Chains() {
    const auto repository =
        archive::Repository::Open(std::shared_ptr<ObjectStore>(std::shared_ptr<void>(), &archive->store()), "").value();
    std::string text;
    for (ShardId shard = 0; shard < cluster->shape().shards; ++shard) {
      uint64_t last = 0;
      for (const auto bases = repository->ReadBases(shard).value(); const archive::Base& base : bases) {
        const archive::Chain& chain = base.info.chain;
        if (std::exchange(last, chain.id) == chain.id) continue;
        text += fmt::format("shard {} has a chain in era {} from {}, after one up to {}\n", shard, chain.era,
                            FormatTime(chain.first), FormatTime(chain.previous_last));
      }
    }
    return text;
  }

  sim::Random random{~GetParam()};
  std::optional<Cluster> cluster;
  std::optional<ArchiveOperator> archive;
  std::optional<Diary> diary;
  UnixMs began = 0;
  ArchiveOperator::Rows rows;
  std::list<FeedHost> feeds;
  std::list<Mirror> mirrors;
};

TEST_P(FeedSeeds, EveryAcknowledgedWriteComesOnceOrHasAGap) {
  Shape shape = Shape::Random(random);
  shape.backups = std::max(shape.backups, 1U);
  ASSERT_NO_FATAL_FAILURE(Begin(shape));
  sim::World& world = cluster->world();
  std::vector<std::string> faults = Nemesis::FaultNames();
  std::erase_if(faults, [&](const std::string&) { return !random.OneIn(4); });
  Nemesis nemesis(*cluster, faults, {1s, 4s}, {});
  world.SetChaos(random.OneIn(2));
  for (int i = 0; i < 8; ++i) {
    archive->drive().faults() = AnyFaultOfARepository(random, archive->drive());
    for (const std::string& name : cluster->Nodes(Role::kBackup)) cluster->host(name).CutOffPlaces(random.OneIn(4));
    world.RunFor(random.Between(500ms, 4s));
    CrashSome();
  }
  archive->drive().faults() = {};
  for (const std::string& name : cluster->Nodes(Role::kBackup)) cluster->host(name).CutOffPlaces(false);
  world.SetChaos(false);
  nemesis.Heal();
  world.RunFor(3s);
  diary->Stop();
  ASSERT_TRUE(world.RunUntil([&] { return !nemesis.keeps_a_node_away() && !nemesis.removing(); }, 3min));
  if (cluster->Nodes(Role::kBackup).empty()) cluster->Add(Role::kBackup);
  ASSERT_TRUE(cluster->AwaitHealthy(90s) && archive->AwaitPresent());
  ASSERT_NO_FATAL_FAILURE(ExpectEveryWriteOnceOrAGap(0s));

  // While no chain breaks, there is no gap and every process gives the same ids.
  if (world.counter("archive.breaks") != 0 || archive->Times().size() != 1 || !mirrors.back().gaps().empty()) return;
  const std::vector<FeedEntry> live = mirrors.front().entries();
  ASSERT_TRUE(Succeeded(mirrors.back().CatchUp()));
  const auto [ours, theirs] = std::ranges::mismatch(live, mirrors.back().entries());
  EXPECT_TRUE(ours == live.end()) << ours->id << " has become " << theirs->id;
}

TEST_P(FeedSeeds, SoItDoesThoughTheClocksStepWhileShardsAreDown) {
  ASSERT_NO_FATAL_FAILURE(Begin({.shards = 8, .writes = 4, .backups = 3}));
  sim::World& world = cluster->world();
  std::vector<std::string> down;
  const auto bring_back = [&] {
    for (const std::string& name : std::exchange(down, {})) ASSERT_TRUE(Succeeded(cluster->Start(name)));
  };
  Duration error{};
  for (int i = 0; i < 3; ++i) {
    world.RunFor(random.Between(5s, 15s));
    if (down.empty() && !random.OneIn(3)) {
      const Placement placement = cluster->PlacementOf(cluster->TagIn(random.Between(0, 7)));
      for (const Process& member : placement.members)
        cluster->host(down.emplace_back(cluster->NameOf(member))).CutPower();
      world.RunFor(8s);
    }
    archive->drive().faults().delay = random.OneOf<Duration>({0ms, 100ms, 300ms});
    error += random.OneOf<Duration>({-3s, -6s, -15s, -45s, -1h, 20s, 1h});
    ASSERT_NO_FATAL_FAILURE(SetAndConfirmClocks(*cluster, error));
    CrashSome();
    world.RunFor(random.Between(1s, 25s));
    archive->drive().faults() = {};
    CrashSome();
    if (random.OneIn(2)) bring_back();
  }
  bring_back();
  ASSERT_TRUE(Succeeded(cluster->AwaitHealthy(90s)));
  world.RunFor(10s);
  diary->Stop();
  ExpectEveryWriteOnceOrAGap(error);
}

INSTANTIATE_TEST_SUITE_P(Random, FeedSeeds, testing::Range<uint64_t>(1, 1 + SeedCount()));

}  // namespace
}  // namespace tercet::whole::feed_seeds_test
