#pragma once

// A fixture for tests of what the controller makes of the nodes' vitals.

#include <gmock/gmock.h>

#include "control/rig.h"

namespace tercet::test {

// A loop that is late, and never short of a core. Other vitals here lack that figure, as those of release 0.5.0 do.
inline Vitals Working(Duration late) {
  return {.loop_delay_us = static_cast<uint64_t>(late / 1us), .stall_wait_us = 0};
}

class Examination : public testing::Test {
 protected:
  explicit Examination(unsigned write_nodes = 4, unsigned per_machine = 1)
      : rig({.write = write_nodes, .merge = 2, .backup = 3, .write_per_machine = per_machine}) {}

  void SetUp() override {
    ASSERT_TRUE(rig.AwaitHealthy());
    for (const auto& [name, seat] : rig.seats()) VitalsOf(name) = kCalm;
    rig.world.RunFor(1s);
    settled = rig.proposals();
  }

  Vitals& VitalsOf(const std::string& name) { return rig[name].node->base.load.vitals; }
  void SetCommits(Duration p99) {
    for (const auto& [name, seat] : rig.seats()) rig[name].node->base.load.commit_p99_us = p99 / 1us;
  }

  void StartClients() {
    for (ShardId shard = 0; shard < 64; ++shard) rig.stage.writes_per_second[shard] = 100;
    SetCommits(10ms);
    rig.world.RunFor(2s);
  }
  // Its probes show the round trip, and so do its commits.
  void SlowLinkOf(const std::string& name, Duration round_trip) {
    VitalsOf(name).link_delay_us = rig[name].node->base.load.commit_p99_us = round_trip / 1us;
  }
  void ChangeLeader() {
    rig.StartController(0);
    ASSERT_TRUE(rig.Await([this] { return rig.Leader().has_value(); }, 15s));
    rig.world.RunFor(3s);
  }
  uint64_t cuts() const { return rig.world.counter("control.share_cut"); }

  const Vitals kCalm{.loop_delay_us = 300, .link_delay_us = 600, .disk_delay_us = 2000};
  Rig rig;
  uint64_t settled = 0;
};

}  // namespace tercet::test
