#pragma once

// A fixture for tests of one cluster and its archive.

#include "whole/harness/archive_script.h"
#include "whole/harness/salvage_script.h"

namespace tercet::whole {

class Archive : public SalvageScript {
 protected:
  explicit Archive(const Shape& shape = {.writes = 3, .controllers = 2}) : SalvageScript(shape) {}

  nlohmann::json Status() { return cluster.Status().value().at("archive"); }
  std::vector<std::string> Objects(const std::string& prefix) {
    std::vector<std::string> paths = archive.drive().Files();
    std::erase_if(paths, [&](const std::string& path) { return !path.starts_with(prefix); });
    return paths;
  }
  void ExpectWhole(const Diary& diary, size_t spans = 1, uint64_t step = 3) {
    ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
    EXPECT_THAT(archive.Times(), testing::SizeIs(spans));
    EXPECT_TRUE(Succeeded(diary.CheckAll(archive, step)));
  }
  void RestartEverything(Duration clock_error) {
    CutPowerOf(cluster.Nodes());
    CutPowerOf(cluster.controllers());
    for (const std::string& name : cluster.Nodes()) cluster.host(name).SetWallClockError(clock_error);
    StartAll(cluster.controllers());
    StartAll(cluster.Nodes());
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }

  ArchiveOperator archive{cluster};
};

}  // namespace tercet::whole
