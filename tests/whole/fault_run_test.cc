#include "whole/harness/fault_run.h"

#include <gtest/gtest.h>

#include "whole/harness/expect.h"

namespace tercet::whole::fault_run_test {
namespace {

class FaultRun : public testing::TestWithParam<uint64_t> {};

TEST_P(FaultRun, KeepsEveryPromiseAndRecovers) {
  const RunResult result = RunWithFaults(GetParam(), {.through_gateways = false});
  EXPECT_EQ(result.failure, "") << result.details;
}

INSTANTIATE_TEST_SUITE_P(Seed, FaultRun, testing::Range<uint64_t>(1, 41), testing::PrintToStringParamName());

class GatewayFaultRun : public testing::TestWithParam<uint64_t> {};

TEST_P(GatewayFaultRun, KeepsEveryPromiseAndRecovers) {
  const RunResult result = RunWithFaults(GetParam(), {.through_gateways = true});
  EXPECT_EQ(result.failure, "") << result.details;
  EXPECT_TRUE(result.counters.contains("gateway.link_opened"));
}

INSTANTIATE_TEST_SUITE_P(Seed, GatewayFaultRun, testing::Range<uint64_t>(41, 61), testing::PrintToStringParamName());

class WideFaultRun : public testing::TestWithParam<uint64_t> {};

TEST_P(WideFaultRun, KeepsEveryPromiseAndRecovers) {
  const RunResult result = RunWithFaults(GetParam(), {.wide = true});
  EXPECT_EQ(result.failure, "") << result.details;
}

INSTANTIATE_TEST_SUITE_P(Seed, WideFaultRun, testing::Range<uint64_t>(1, 17), testing::PrintToStringParamName());

class DeposedOwnerRun : public testing::TestWithParam<uint64_t> {};

TEST_P(DeposedOwnerRun, GivesNoOldAnswer) {
  const RunResult result = RunWithFaults(GetParam(), {.faults = std::vector<std::string>{"depose"}});
  EXPECT_EQ(result.failure, "") << result.details;
}

INSTANTIATE_TEST_SUITE_P(Seed, DeposedOwnerRun, testing::Range<uint64_t>(61, 77), testing::PrintToStringParamName());

// The load is too light to be a stream, so its reads would hardly ever wait for a beat.
class UnhurriedRun : public testing::TestWithParam<uint64_t> {};

TEST_P(UnhurriedRun, GivesNoOldAnswer) {
  const RunResult result =
      RunWithFaults(GetParam(), {.faults = std::vector<std::string>{"depose", "pause"},
                                 .through_gateways = true,
                                 .forced = {"gateway.unhurried", "read.await_flush", "log.late_echo"}});
  EXPECT_EQ(result.failure, "") << result.details;
  EXPECT_TRUE(result.counters.contains("log.echo_waited"));
}

INSTANTIATE_TEST_SUITE_P(Seed, UnhurriedRun, testing::Range<uint64_t>(77, 85), testing::PrintToStringParamName());

class FarBeatRun : public testing::TestWithParam<uint64_t> {};

TEST_P(FarBeatRun, LosesAndRepeatsNoWrite) {
  const RunResult result = RunWithFaults(GetParam(), {.through_gateways = true, .forced = {"gateway.unhurried_write"}});
  EXPECT_EQ(result.failure, "") << result.details;
  EXPECT_TRUE(result.counters.contains("write.far_beats"));
}

INSTANTIATE_TEST_SUITE_P(Seed, FarBeatRun, testing::Range<uint64_t>(1, 7), testing::PrintToStringParamName());

class GatheredRun : public testing::TestWithParam<uint64_t> {};

TEST_P(GatheredRun, GivesNoOldAnswer) {
  const RunResult result =
      RunWithFaults(GetParam(), {.faults = std::vector<std::string>{"depose", "pause"},
                                 .through_gateways = true,
                                 .forced = {"gateway.unhurried", "gateway.unhurried_write", "read.await_flush"}});
  EXPECT_EQ(result.failure, "") << result.details;
  EXPECT_TRUE(result.counters.contains("read.joined_lookups"));
}

INSTANTIATE_TEST_SUITE_P(Seed, GatheredRun, testing::Range<uint64_t>(85, 89), testing::PrintToStringParamName());

TEST(Harness, ALoadWithNoAcknowledgedWriteProvesNothing) {
  Cluster cluster(1);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  for (const std::string& name : cluster.Nodes(Role::kWrite)) cluster.host(name).Kill();
  Workload workload(cluster);
  EXPECT_FALSE(workload.AwaitWrites());
  workload.Drain();
  for (const std::string& name : cluster.Nodes(Role::kWrite)) ASSERT_TRUE(Succeeded(cluster.Start(name)));
  EXPECT_FALSE(RecoversWithEveryAnswerRight(cluster, workload));
  workload.Resume();
  EXPECT_TRUE(Succeeded(workload.AwaitWrites()));
  EXPECT_TRUE(RecoversWithEveryAnswerRight(cluster, workload));
}

TEST(Replay, SeedGivesTheSameRunEveryTime) {
  uint64_t previous_hash = 0;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    const RunResult first = RunWithFaults(seed);
    const RunResult second = RunWithFaults(seed);
    EXPECT_EQ(first.trace_hash, second.trace_hash) << "seed " << seed;
    EXPECT_EQ(first.counters, second.counters) << "seed " << seed;
    EXPECT_NE(std::exchange(previous_hash, first.trace_hash), first.trace_hash);
  }
}

}  // namespace
}  // namespace tercet::whole::fault_run_test
