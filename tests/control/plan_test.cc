// What a join or a drain costs, with real controllers and stand-in nodes.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>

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

}  // namespace
}  // namespace tercet::test::plan_test
