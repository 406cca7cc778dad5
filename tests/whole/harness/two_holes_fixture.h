#pragma once

// One shard is down for good, and its last second lies in the first of two holes of another.

#include "base/calendar.h"
#include "whole/harness/archive_script.h"
#include "whole/harness/script.h"

namespace tercet::whole {

class TwoHoles : public Script {
 protected:
  TwoHoles() : Script({.shards = 8, .writes = 6}) {}

  void SetUp() override {
    Script::SetUp();
    ASSERT_TRUE(Succeeded(archive.Start()));
    world.RunFor(3s);
    std::vector<std::string> paused = PauseWriteMembersOf(0);
    world.RunFor(8s);
    ShardId other = 1;
    while (Contains(paused, cluster.OwnerOf(cluster.TagIn(other)))) ++other;
    PauseWriteMembersOf(other);
    ResumeAfterAHole(paused);
    ResumeAfterAHole(PauseWriteMembersOf(0));
  }

  bool LatestOfStatusCanBeRead() {
    const nlohmann::json latest = cluster.Status().value().at("archive").at("latest");
    return latest.is_null() || archive.Export(ParseTime(latest.get<std::string>()).value()).has_value();
  }

  ArchiveOperator archive{cluster};

 private:
  std::vector<std::string> PauseWriteMembersOf(ShardId shard) {
    std::vector<std::string> names = Names(cluster.PlacementOf(cluster.TagIn(shard)).members);
    std::erase_if(names, [](const std::string& name) { return !name.starts_with("write"); });
    for (const std::string& name : names) cluster.host(name).Pause(true);
    return names;
  }
  void ResumeAfterAHole(const std::vector<std::string>& names) {
    world.RunFor(310s);
    for (const std::string& name : names) cluster.host(name).Pause(false);
    world.RunFor(30s);
  }
};

}  // namespace tercet::whole
