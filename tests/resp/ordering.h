#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/slot.h"
#include "resp/harness.h"

namespace tercet::resp {

class Ordering : public testing::Test, public Harness {
 protected:
  void SendAll(const Lines& lines) {
    for (const std::string& line : lines) client.Send(line);
    world.RunFor(100ms);
  }

  // Its write is refused, and the slot can then be served again.
  void BeRefused(const Error& error = {Code::kMoved}) {
    backend.Hold(SlotOf("k"));
    SendAll({"SET k 1"});
    backend.FailWaiting(SlotOf("k"), error);
    ASSERT_THAT(client.Next().text, testing::StartsWith("-"));
  }

  static constexpr const char* kDown = "-CLUSTERDOWN\tno owner";
  static constexpr const char* kAsk = "-ASK 7629 write-1:6380";
  static constexpr const char* kMoved = "-MOVED 7629 write-1:6380";
  TestClient& client = Connect();
};

}  // namespace tercet::resp
