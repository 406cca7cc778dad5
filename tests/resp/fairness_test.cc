#include <gtest/gtest.h>

#include "resp/harness.h"

namespace tercet::resp {
namespace {

TEST(Fairness, ALongPipelineIsTakenOverSeveralTurns) {
  Harness harness;
  TestClient& client = harness.Connect();
  ASSERT_EQ(client.Call("PING"), "+PONG");
  std::string commands;
  for (int i = 0; i < 60; ++i) commands += EncodeCommand({"SET", "k", std::string(kKiB, 'v')});
  client.SendRaw(commands);
  EXPECT_EQ(client.Next(60), Strings(60, "+OK"));
  EXPECT_TRUE(harness.runtime.counters().contains("resp.input_paused"));
}

}  // namespace
}  // namespace tercet::resp
