// Status names why a cluster is not healthy.

#include <gmock/gmock.h>

#include "control/rig.h"

namespace tercet::test::health_test {
namespace {

using testing::Contains;
using testing::HasSubstr;

TEST(Health, ANodeOnProbationIsNamedThoughEveryShardIsWell) {
  Rig rig({.write = 3});
  ASSERT_TRUE(rig.AwaitHealthy());
  for (int fall = 0; fall < 4; ++fall) {
    rig["write-1"].host->Pause(true);
    rig.world.RunFor(2300ms);  // A node with no shards is down after 2 s of silence and a failed probe.
    rig["write-1"].host->Pause(false);
    rig.world.RunFor(500ms);
  }
  const nlohmann::json status = rig.Status();
  EXPECT_EQ(status["healthy"], false);
  EXPECT_EQ(status["shards"]["fully_copied"], 64);
  EXPECT_THAT(status["not_healthy_because"].get<std::vector<std::string>>(),
              Contains(HasSubstr("write-1 was found down more than once")));
  ASSERT_TRUE(rig.AwaitHealthy(60s));
  EXPECT_EQ(rig.Status()["not_healthy_because"], nlohmann::json::array());
}

}  // namespace
}  // namespace tercet::test::health_test
