#include "archive/ship/stand_ins.h"

#include <gtest/gtest.h>

namespace tercet::archive::stand_ins_test {
namespace {

// How long after its own stall the second backup of a shard stands in for the first, if so many had stalled.
Duration WaitToStandIn(uint64_t stalled) {
  ClusterMap map;
  std::vector<NodeId> all;
  for (uint64_t id = 1; id <= stalled; ++id) {
    all.push_back(NodeId{id});
    map.nodes[all.back()] = {.process = {.node = all.back()}, .up = true};
  }
  const std::vector<Process> backups = {{.node = all[0]}, {.node = all[1]}};
  map.shards.push_back({.active = Placement{.backups = backups}});
  StandIns second(map, backups[1]);
  Instant now;
  for (second.Hear(all, true, now); !second.Ships(0, false);) second.Hear({all[0]}, false, now += 1s);
  return now - Instant();
}

TEST(StandIns, WaitLongerTheMoreBackupsHaveSharedTheTrouble) {
  EXPECT_EQ(WaitToStandIn(2), 4s);
  EXPECT_EQ(WaitToStandIn(40), 40s);
}

}  // namespace
}  // namespace tercet::archive::stand_ins_test
