// What a join or a drain costs, with real controllers and stand-in nodes.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "control/rig.h"

namespace tercet::test::plan_test {
namespace {

// The parameters are the numbers of write nodes, shards and zones.
class OnePlan : public testing::TestWithParam<std::tuple<unsigned, uint32_t, unsigned>> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.AwaitHealthy());
    rig.stage.log_bytes = kMiB;
    rig.world.RunFor(2s);
  }

  // `change` returns how many shards had to move.
  void Measure(const std::string& what, const std::function<size_t()>& change) {
    const uint64_t before = rig.proposals();
    const Instant began = rig.world.Now();
    const size_t needed = change();
    const uint64_t epochs = rig.proposals() - before;
    const double seconds = Seconds(rig.world.Now() - began);
    size_t most = 0;
    size_t owners = 0;
    for (const auto& [name, seat] : rig.seats()) {
      most = std::max(most, rig.Owned(name));
      owners += rig.Owned(name) > 0 ? 1 : 0;
    }
    const size_t share = (shards + owners - 1) / owners;
    RecordProperty(what, fmt::format("{} epochs for {} shards in {:.1f} s; the fullest has {} for a share of {}",
                                     epochs, needed, seconds, most, share));
    // A merger that moves into a backup's zone makes that one move too, since holders change one at a time.
    EXPECT_LE(epochs, needed * (what.find("merge") == std::string::npos ? 5 : 6) / 2) << what;
    EXPECT_LE(most, share + share / 20 + (share < 10 ? 0 : 1)) << what;
  }

  void Join(const std::string& name) {
    Measure("join_" + name, [&] {
      rig.Add(name);
      rig.world.RunFor(10ms);
      EXPECT_TRUE(rig.AwaitHealthy(30s));
      return Duties(name);
    });
  }

  void Drain(const std::string& name) {
    Measure("drain_" + name, [&] {
      const size_t had = Duties(name);
      for (int tries = 0; tries < 300 && !rig.Remove(name).value().finished; ++tries) rig.world.RunFor(100ms);
      EXPECT_TRUE(rig.AwaitHealthy(30s));
      EXPECT_EQ(rig.Naming(name), 0);
      return had;
    });
  }

  size_t Duties(const std::string& name) const {
    return name.starts_with("write") ? rig.Owned(name) : rig.Naming(name);
  }

  const unsigned writers = std::get<0>(GetParam());
  const uint32_t shards = std::get<1>(GetParam());
  const unsigned holders = std::max(3U, writers / 9 * 3);
  Rig rig{{.write = writers, .merge = holders, .backup = holders, .shards = shards, .zones = std::get<2>(GetParam())}};
};

TEST_P(OnePlan, AJoinOrADrainTakesFewEpochsAndEndsEven) {
  Join(fmt::format("write-{}", writers + 1));
  Drain("write-1");
  Drain("write-2");
  Join(fmt::format("write-{}", writers + 2));
  for (const char* role : {"merge", "backup"}) {
    Join(fmt::format("{}-{}", role, holders + 1));
    Drain(fmt::format("{}-1", role));
  }
}

INSTANTIATE_TEST_SUITE_P(Fleets, OnePlan,
                         testing::Values(std::tuple(3, 256, 0), std::tuple(9, 256, 3), std::tuple(18, 256, 0),
                                         std::tuple(18, 256, 3), std::tuple(30, 256, 3), std::tuple(9, 1024, 3)));

// Logs are long in a surge, and commits slow down whether or not anything moves.
TEST(ASurge, ThatSlowsCommitsDoesNotHoldBackTheNodesThatAreAddedForIt) {
  Rig rig({.write = 4, .shards = 256});
  ASSERT_TRUE(rig.AwaitHealthy());
  const auto commits_take = [&rig](Duration p99) {
    for (const auto& [name, seat] : rig.seats()) seat.node->base.load.commit_p99_us = p99 / 1us;
  };
  rig.stage.log_bytes = 8 * kMiB;
  rig.stage.log_copy_time = 2s;
  commits_take(20ms);
  rig.world.RunFor(6s);
  const std::array added = {"write-5", "write-6", "write-7", "write-8"};
  for (const char* name : added) rig.Add(name);
  rig.world.RunFor(2s);
  commits_take(80ms);
  const Instant began = rig.world.Now();
  const auto carries = [&rig](const char* name) { return rig.Owned(name) >= 29; };
  while (!std::ranges::all_of(added, carries) && rig.world.Now() - began < 5min) rig.world.RunFor(1s);
  RecordProperty("seconds", static_cast<int>(Seconds(rig.world.Now() - began)));
  EXPECT_LT(Seconds(rig.world.Now() - began), 45);
}

TEST(BackupsThatReturn, WaitForNoPlaceAmongTheMovesForBalance) {
  Rig rig({.write = 5, .merge = 3, .backup = 3, .shards = 256});
  ASSERT_TRUE(rig.AwaitHealthy());
  rig.stage.log_bytes = kMiB;
  rig.stage.log_copy_time = 2s;
  const std::array backups = {"backup-1", "backup-2", "backup-3"};
  for (const char* name : backups) rig.Kill(name);
  rig.world.RunFor(8s);
  for (const char* name : backups) rig.Start(name);
  const auto runs = [&](const char* name, const Placement& placed) { return placed.HasBackup(rig[name].info.process); };
  const auto backed_up = [&](const Placement& placed) {
    return std::ranges::any_of(backups, [&](const char* name) { return runs(name, placed); });
  };
  const Instant began = rig.world.Now();
  while (rig.Count(backed_up) < 256 && rig.world.Now() - began < 2min) rig.world.RunFor(100ms);
  RecordProperty("ms", static_cast<int>((rig.world.Now() - began) / 1ms));
  EXPECT_LT(Seconds(rig.world.Now() - began), 6);
}

// The parameter is a seed.
class Upheaval : public testing::TestWithParam<unsigned> {};

TEST_P(Upheaval, JoinsDrainsKillsAndNewLeadersInTheMiddleOfPlansEndEvenAndAtRest) {
  std::mt19937 random(GetParam());
  const unsigned zones = GetParam() % 2 * 3;
  unsigned writers = std::array{6U, 9U, 18U}[GetParam() % 3];
  Rig rig({.write = writers, .merge = 3, .backup = 3, .shards = 128, .seed = GetParam(), .zones = zones});
  ASSERT_TRUE(rig.AwaitHealthy());
  rig.stage.log_bytes = 4 * kMiB;
  rig.stage.log_copy_time = 300ms;
  rig.world.RunFor(2s);

  std::vector<std::string> staying;
  std::vector<std::string> leaving;
  for (unsigned i = 1; i <= writers; ++i) staying.push_back(fmt::format("write-{}", i));
  bool killed = false;
  for (int event = 0; event < 8; ++event, rig.world.RunFor(1ms * (random() % 800))) {
    const std::string name = staying[random() % staying.size()];
    const auto kind = random() % 6;
    if (kind < 2) {
      rig.Add(staying.emplace_back(fmt::format("write-{}", ++writers)));
    } else if (kind < 4 && leaving.size() < 2) {
      std::erase(staying, name);
      leaving.push_back(name);
      std::ignore = rig.Remove(name);
    } else if (kind == 4 && !std::exchange(killed, true)) {
      rig.Kill(staying.back());
      rig.world.RunFor(1ms * (random() % 4000));
      rig.Start(staying.back());
    } else {
      rig.StartController(0);
      ASSERT_TRUE(rig.Await([&] { return rig.Leader().has_value(); }, 15s));
    }
  }
  for (const std::string& name : leaving) {
    const auto finished = [](const auto& removal) { return removal && removal->finished; };
    for (int tries = 0; tries < 60 && !finished(rig.Remove(name)); ++tries) rig.world.RunFor(500ms);
    EXPECT_EQ(rig.Naming(name), 0) << name;
  }
  rig.world.RunFor(40s);
  ASSERT_TRUE(rig.AwaitHealthy());
  const uint64_t settled = rig.proposals();
  rig.world.RunFor(10s);
  rig.StartController(0);
  rig.world.RunFor(20s);
  EXPECT_EQ(rig.proposals(), settled);
  EXPECT_EQ(rig.stage.forks, 0);
  const double share = 128.0 / static_cast<double>(staying.size());
  for (const std::string& name : staying)
    EXPECT_NEAR(static_cast<double>(rig.Owned(name)), share, 2 + share / 10) << name;
}

INSTANTIATE_TEST_SUITE_P(Seeds, Upheaval, testing::Range(0U, 6U));

}  // namespace
}  // namespace tercet::test::plan_test
