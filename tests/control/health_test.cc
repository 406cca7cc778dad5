// Status names why a cluster is not healthy.

#include <gmock/gmock.h>

#include "control/rig.h"

namespace tercet::test::health_test {
namespace {

using testing::Contains;
using testing::HasSubstr;

double FileCapacityOfAnEmptyBackupThatCopies(uint64_t bytes_per_second) {
  Rig rig({.backup = 3});
  auto& deep = rig["backup-1"].node->base.deep;
  deep.missing_bytes = kGiB;
  for (int second = 0; second < 25; ++second) {
    deep.copied_bytes += bytes_per_second;
    deep.deep_bytes += bytes_per_second;
    rig.world.RunFor(1s);
  }
  return rig.StatusOf("backup-1")["file_capacity"];
}

TEST(Health, ABackupThatGetsOnlyFilesOfOnePacketLosesItsShare) {
  EXPECT_EQ(FileCapacityOfAnEmptyBackupThatCopies(100), 0);
  EXPECT_EQ(FileCapacityOfAnEmptyBackupThatCopies(4 * kKiB), 1);
}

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
