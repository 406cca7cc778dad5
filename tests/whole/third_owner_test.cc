// A request that may be what stops its owners is not carried from one write node to the next.

#include "whole/harness/gateway_script.h"

namespace tercet::whole {
namespace {

class ThirdOwner : public GatewayScript {
 protected:
  ThirdOwner() : GatewayScript({.writes = 3}, {.deadline = 5min}) {}
};

TEST_F(ThirdOwner, GetsTheShortCommandsButNotTheTransactionThatOutlivedTwo) {
  PlainClient bystander(cluster, gateway);
  ASSERT_EQ(bystander.Call({"INCR", "{k}short"}), ":1");
  app.Call({"MULTI"});
  app.Call({"INCR", "k"});
  app.Send({"EXEC"});
  bystander.Send({"INCR", "{k}short"});
  cluster.host(cluster.OwnerOf("k")).CutPower();
  const auto sent_again = [this] {
    return gateway.counter("gateway.write_in_doubt") == 2 && gateway.thread().health().held_requests == 0;
  };
  ASSERT_TRUE(world.RunUntil(sent_again, 10s));
  cluster.host(cluster.OwnerOf("k")).CutPower();
  world.RunFor(5s);
  for (const std::string& node : cluster.Nodes(Role::kWrite)) Start(node);
  EXPECT_THAT(app.Next(), testing::StartsWith("-UNCERTAIN"));
  EXPECT_EQ(bystander.Next(), ":2");
  EXPECT_EQ(bystander.Call({"GET", "k"}), "(nil)");
  EXPECT_EQ(gateway.counter("gateway.kept_from_third_owner"), 1);
}

}  // namespace
}  // namespace tercet::whole
