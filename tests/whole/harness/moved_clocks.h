#pragma once

// A fixture that moves a machine's boot clock along with its wall clock.

#include "whole/harness/expiry_script.h"

namespace tercet::whole {

class MovedClocks : public Expiry {
 protected:
  enum class Wall : uint8_t { kEndsRight, kEndsWrong };

  explicit MovedClocks(const Shape& shape) : Expiry(shape) {}

  void Move(const std::string& node, Duration by) {
    sim::Host& host = cluster.host(node);
    host.Pause(true);
    host.LoseTime(-by);
    host.SetWallClockError(errors[node] += by);
    host.Pause(false);
  }
  // At chrony's highest rate. Wall clocks that are to end right are set wrong first.
  void Slew(const std::vector<std::string>& nodes, Duration by, Wall wall = Wall::kEndsRight) {
    if (wall == Wall::kEndsRight) {
      for (const std::string& node : nodes) errors[node] = -by;
      SetClocks(nodes, -by);
    }
    for (int steps = 0; steps < 600; ++steps, world.RunFor(std::chrono::abs(by) / 50)) {
      for (const std::string& node : nodes) Move(node, by / 600);
    }
  }
  void ExpectTimelyExpiry() {
    ASSERT_EQ(Say("SET absolute v PXAT " + UnixMsIn(3s)), "OK");
    ASSERT_EQ(Say("SET relative v EX 3"), "OK");
    world.RunFor(2s);
    for (const char* key : {"absolute", "relative"}) ExpectValue(key, "v");
    world.RunFor(2s);
    for (const char* key : {"absolute", "relative"}) ExpectValue(key, std::nullopt);
    EXPECT_THAT(Troubles(), testing::Not(testing::HasSubstr("time-in-doubt")));
  }

  std::map<std::string, Duration> errors;
};

}  // namespace tercet::whole
