#include <gmock/gmock.h>

#include <algorithm>
#include <vector>

#include "sim/world.h"

namespace tercet::sim::process_test {
namespace {

class SimProcess : public testing::Test {
 protected:
  World world_{1};
  Host& host_ = world_.AddHost("a");
  Runtime& runtime_ = host_.Boot();
};

TEST_F(SimProcess, OnlyTheLogPoolKeepsOrder) {
  for (const Pool pool : {Pool::kLog, Pool::kFlush}) {
    std::vector<int> events;
    for (int i = 0; i < 50; ++i) {
      runtime_.Offload(
          pool, [&events, i] { events.push_back(2 * i); }, [&events, i] { events.push_back(2 * i + 1); });
    }
    world_.RunFor(1s);
    EXPECT_EQ(events.size(), 100);
    EXPECT_EQ(std::ranges::is_sorted(events), pool == Pool::kLog);
  }
}

TEST_F(SimProcess, KilledProcessRunsNothingAndItsDestructorsTouchNothing) {
  int runs = 0;
  const auto run = [&runs] { ++runs; };
  bool destroyed = false;
  host_.Own(std::shared_ptr<void>(nullptr, [&](void*) {
    destroyed = true;
    runtime_.Post(run);
    EXPECT_FALSE(runtime_.disk().Open("f", OpenMode::kWrite));
  }));
  runtime_.Post(run);
  runtime_.After(1ms, run);
  runtime_.Offload(Pool::kRead, run, run);
  host_.Kill();
  EXPECT_TRUE(destroyed);
  world_.RunFor(1s);
  EXPECT_EQ(runs, 0);
}

TEST_F(SimProcess, PauseHoldsTasksWhileTheClockRunsOn) {
  const Instant start = runtime_.Now();
  Duration waited{};
  runtime_.After(1ms, [&] { waited = runtime_.Now() - start; });
  host_.Pause(true);
  world_.RunFor(30s);
  host_.Pause(false);
  world_.RunFor(1ms);
  EXPECT_EQ(waited, 30s);
}

TEST_F(SimProcess, StalledPoolWaits) {
  bool done = false;
  host_.StallPool(Pool::kMerge, true);
  runtime_.Offload(
      Pool::kMerge, [] {}, [&done] { done = true; });
  EXPECT_FALSE(world_.RunUntil([&done] { return done; }, 1s));
  host_.StallPool(Pool::kMerge, false);
  EXPECT_TRUE(world_.RunUntil([&done] { return done; }, 1s));
}

TEST_F(SimProcess, HaltEndsTheProcessAndItsCountersRemain) {
  runtime_.Post([this] {
    runtime_.Count("test.event");
    runtime_.Halt("enough");
  });
  runtime_.Post([] { ADD_FAILURE(); });
  world_.RunFor(1ms);
  EXPECT_FALSE(host_.running());
  EXPECT_EQ(host_.halt_reason(), "enough");
  host_.Boot().Count("test.event", 2);
  EXPECT_EQ(world_.counter("test.event"), 3);
}

TEST_F(SimProcess, CrashCanLandBetweenAWriteAndItsSync) {
  host_.CrashAtDiskCall(Crash::kKill, 3);
  runtime_.Offload(
      Pool::kLog,
      [this] {
        const auto file = *runtime_.disk().Open("f", OpenMode::kWrite);
        EXPECT_TRUE(file->Write(0, "x"));
        EXPECT_FALSE(file->Sync());
      },
      [] { ADD_FAILURE(); });
  world_.RunFor(1s);
  EXPECT_FALSE(host_.running());
  EXPECT_EQ(host_.drive().Save().files.at("f"), "x");
}

TEST_F(SimProcess, ChaosFiresAtSomeSitesAndOnlyWhenOn) {
  const auto sites_that_fire = [this] {
    int sites = 0;
    for (int site = 0; site < 40; ++site) {
      bool fired = false;
      for (int i = 0; i < 1000; ++i) fired = runtime_.Chaos("site" + std::to_string(site)) || fired;
      sites += fired ? 1 : 0;
    }
    return sites;
  };
  EXPECT_EQ(sites_that_fire(), 0);
  world_.ForceChaos("site7", true);
  EXPECT_EQ(sites_that_fire(), 1);
  world_.SetChaos(true);
  EXPECT_THAT(sites_that_fire(), testing::AllOf(testing::Gt(5), testing::Lt(35)));
}

TEST(SimWorld, SeedDecidesTheTrace) {
  const auto trace = [](uint64_t seed) {
    World world(seed);
    world.AddHost("a").Boot().Offload(
        Pool::kCopy, [] {}, [] {});
    world.RunFor(1s);
    return world.trace_hash();
  };
  EXPECT_EQ(trace(1), trace(1));
  EXPECT_NE(trace(1), trace(2));
}

}  // namespace
}  // namespace tercet::sim::process_test
