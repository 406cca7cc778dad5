// What status says of a cluster's size.

#include <gmock/gmock.h>

#include "control/rig.h"

namespace tercet::test::sizing_test {
namespace {

using testing::HasSubstr;

class SizingAdvice : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(rig.AwaitHealthy()); }

  nlohmann::json SizingAt(uint64_t writes_of_each_shard, uint64_t busy_percent) {
    for (ShardId shard = 0; shard < 64; ++shard) rig.stage.writes_per_second[shard] = writes_of_each_shard;
    for (const auto& [name, seat] : rig.seats()) rig[name].node->base.load.vitals.loop_busy_percent = busy_percent;
    rig.world.RunFor(5s);
    return rig.Status()["sizing"];
  }

  Rig rig{{.write = 8, .merge = 2, .backup = 3}};
};

TEST_F(SizingAdvice, ItAsksForTheFewestWriteNodesThatCarryTheLoadAndOneFailure) {
  auto sizing = SizingAt(1000, 25);
  EXPECT_EQ(sizing["write_nodes_needed"], 4);
  EXPECT_THAT(sizing["advice"].dump(), HasSubstr("4 of the 8 write nodes would carry"));

  sizing = SizingAt(1000, 60);
  EXPECT_EQ(sizing["write_nodes_needed"], 8);
  EXPECT_EQ(sizing["advice"].size(), 0U);

  sizing = SizingAt(1000, 65);
  EXPECT_THAT(sizing["advice"].dump(), HasSubstr("Run 10 write nodes, in place of 8"));
}

TEST_F(SizingAdvice, AnIdleClusterIsNotToldToShrink) {
  const auto sizing = SizingAt(10, 3);
  EXPECT_TRUE(sizing["write_nodes_needed"].is_null());
  EXPECT_EQ(sizing["advice"].size(), 0U);
}

TEST_F(SizingAdvice, ItSaysWhereTopsSpillAndWhetherMemoryWouldHelp) {
  rig["write-2"].node->base.load.top_bytes = 200 * kMiB;
  EXPECT_EQ(SizingAt(0, 0)["tops_spill_on"].size(), 0U);
  rig["write-2"].node->base.load.top_bytes = 400 * kMiB;
  EXPECT_THAT(SizingAt(0, 0)["advice"].dump(),
              HasSubstr("on write-2, which costs CPU and disk writes. Raise --memory"));
  rig["write-2"].node->base.load.top_bytes = 2 * kGiB;
  EXPECT_THAT(SizingAt(0, 0)["advice"].dump(), HasSubstr("Hand-offs are behind"));
}

}  // namespace
}  // namespace tercet::test::sizing_test
