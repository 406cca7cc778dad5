// An empty backup fills as fast as its link allows, and makes no queue on it.

#include "deep/copy/link_window.h"
#include "whole/harness/disks.h"
#include "whole/harness/script.h"

namespace tercet::whole::fill_test {
namespace {

class Fill : public Script {
 protected:
  explicit Fill(const Shape& shape = {}) : Script(shape) {}

  void Load(size_t values, size_t bytes) {
    for (size_t i = 0; i < values; ++i)
      Put(cluster.TagIn(i % cluster.shape().shards) + std::to_string(i), Noise(bytes));
    HandOver();
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }

  size_t Files(const std::string& name) {
    size_t files = 0;
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) files += FilesOnDisk(cluster, name, shard).size();
    return files;
  }

  // Returns the time from its first byte to its last file.
  Duration Refill() {
    const size_t files = Files("backup-1");
    const uint64_t before = world.counter("deep.pulled_bytes");
    Wipe("backup-1");
    Start("backup-1");
    EXPECT_TRUE(world.RunUntil([&] { return world.counter("deep.pulled_bytes") > before; }, 10s));
    const Instant began = world.Now();
    for (; Files("backup-1") < files && world.Now() < began + 1min; world.RunFor(10ms))
      waits.push_back(world.UplinkWait(source));
    std::ranges::sort(waits);
    return world.Now() - began;
  }

  sim::Host& source = cluster.host("backup-2");
  std::vector<Duration> waits;  // In the queue of the source's link.
};

class FillOverALink : public Fill, public testing::WithParamInterface<int> {};

TEST_P(FillOverALink, TakesMostOfItAndLeavesItsQueueShort) {
  constexpr uint64_t kRate = 20'000'000;
  constexpr size_t kSeconds = 3;
  Load(100 * kSeconds, kRate / 100);
  const Duration round_trip = GetParam() * 1ms;
  world.SlowLink(source, cluster.host("backup-1"), {.delay = round_trip / 2});
  world.LimitUplink(source, kRate);
  EXPECT_LT(Seconds(Refill()), kSeconds / 0.7);
  EXPECT_LT(Seconds(waits.at(waits.size() * 99 / 100)), 0.01);
}

INSTANTIATE_TEST_SUITE_P(RoundTripMs, FillOverALink, testing::Values(0, 2));

// Four backups have one source.
class FillOfMany : public Fill {
 protected:
  static Shape WithOneCopy(Shape shape) {
    shape.settings.backup_copies = 1;
    return shape;
  }
  FillOfMany() : Fill(WithOneCopy({.merges = 1, .backups = 4})) {}
};

TEST_F(FillOfMany, DoNotTakeEachOthersQueueForCalm) {
  constexpr uint64_t kRate = 10'000'000;
  Load(250, kRate / 50);
  sim::Host& merger = cluster.host("merge-1");
  world.LimitUplink(merger, kRate);
  for (const std::string& name : cluster.Nodes(Role::kBackup)) {
    cluster.host(name).CutPower();
    sim::Drive& drive = cluster.host(name).drive();
    for (const std::string& path : drive.Files()) {
      if (path.starts_with("deep/")) std::ignore = drive.Remove(path);
    }
    Start(name);
  }
  for (; waits.size() < 500; world.RunFor(10ms)) waits.push_back(world.UplinkWait(merger));
  EXPECT_LT(Seconds(std::ranges::max(waits)), 5.0 * deep::LinkWindow::kSmallBytes / kRate);
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy(5s)));
}

class FillFromMany : public Script {
 protected:
  FillFromMany() : Script({.shards = 32, .backups = 6}) {}
};

TEST_F(FillFromMany, DoesNotTakeItsOwnQueueForANewSourcesDistance) {
  constexpr uint64_t kRate = 500 * kKiB;
  for (int i = 0; i < 2000; ++i, world.RunFor(2ms)) Put(std::to_string(i), Noise(16 * kKiB));
  HandOver();
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  for (const std::string& name : cluster.Nodes()) world.LimitUplink(cluster.host(name), kRate);
  Wipe("backup-1");
  Start("backup-1");
  Duration longest{};
  for (int i = 0; i < 300; ++i, world.RunFor(100ms)) {
    for (const std::string& name : cluster.Nodes(Role::kBackup))
      longest = std::max(longest, world.UplinkWait(cluster.host(name)));
  }
  EXPECT_LT(Seconds(longest), 2.0 * deep::LinkWindow::kSmallBytes / kRate);
  EXPECT_EQ(cluster.Status().value().at("shards").at("fully_copied"), 32);
}

class FillOfSmallFiles : public Fill {
 protected:
  FillOfSmallFiles() : Fill({.shards = 128}) {}
};

TEST_F(FillOfSmallFiles, TakesManyInEachRoundTrip) {
  constexpr Duration kRoundTrip = 40ms;
  Load(128, 500);
  world.SlowLink(source, cluster.host("backup-1"), {.delay = kRoundTrip / 2});
  const auto round_trips = static_cast<size_t>(Refill() / kRoundTrip);
  EXPECT_LT(round_trips, Files("backup-1") / 10);
}

}  // namespace
}  // namespace tercet::whole::fill_test
