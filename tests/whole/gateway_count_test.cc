// DBSIZE from many clients of one gateway.

#include <deque>

#include "whole/harness/gateway_script.h"

namespace tercet::whole::gateway_count_test {
namespace {

class GatewayCounts : public GatewayScript {
 protected:
  GatewayCounts() : GatewayScript({}, {.threads = 1}) {
    EXPECT_EQ(app.Call({"SET", "old", "v"}), "OK");
    for (int i = 0; i < 20; ++i) EXPECT_EQ(askers.emplace_back(cluster, gateway).Call({"GET", "old"}), "v");
    for (const std::string& node : cluster.Nodes()) world.SlowLink(gateway.host(), cluster.host(node), {5ms});
  }

  std::deque<PlainClient> askers;
};

TEST_F(GatewayCounts, ThoseWhoAskDuringACountShareTheNext) {
  app.Send({"DBSIZE"});
  world.RunFor(1ms);
  for (PlainClient& asker : askers) asker.Send({"DBSIZE"});
  EXPECT_EQ(app.Next(), ":1");
  for (PlainClient& asker : askers) EXPECT_EQ(asker.Next(), ":1");
  EXPECT_EQ(gateway.counter("gateway.keys_counted"), 2U);
}

TEST_F(GatewayCounts, ACountThatLosesItsClientBeginsAgainForTheOthers) {
  app.Send({"DBSIZE"});
  for (PlainClient& asker : askers) {
    world.RunFor(400us);
    asker.Send({"DBSIZE"});
  }
  ASSERT_TRUE(world.RunUntil([this] { return gateway.counter("gateway.keys_counted") == 2; }, 1s));
  askers.pop_front();
  for (PlainClient& asker : askers) EXPECT_EQ(asker.Next(), ":1");
}

}  // namespace
}  // namespace tercet::whole::gateway_count_test
