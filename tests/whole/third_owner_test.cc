// A request that may be what stops its owners is not carried from one write node to the next.

#include "whole/harness/gateway_script.h"

namespace tercet::whole::third_owner_test {
namespace {

using testing::StartsWith;

class ThirdOwner : public GatewayScript {
 protected:
  ThirdOwner() : GatewayScript({.writes = 3}, {.deadline = 5min}) {}

  void SetUp() override {
    GatewayScript::SetUp();
    ASSERT_EQ(app.Call({"INCR", "{k}short"}), ":1");
  }
  // The second has been sent so many writes again, and has not got them.
  void LoseTwoOwners(uint64_t writes) {
    cluster.host(cluster.OwnerOf("k")).CutPower();
    const auto sent_again = [&] {
      return gateway.counter("gateway.write_in_doubt") == writes && gateway.thread().health().held_requests == 0;
    };
    ASSERT_TRUE(world.RunUntil(sent_again, 10s));
    cluster.host(cluster.OwnerOf("k")).CutPower();
    world.RunFor(5s);
    world.HealAll();
    for (const std::string& node : cluster.Nodes(Role::kWrite)) Start(node);
  }

  const std::string large = std::string(20 * kKiB, 'v');
};

TEST_F(ThirdOwner, GetsShortCommandsAndTransactions) {
  app.Call({"MULTI"});
  app.Call({"INCR", "k"});
  app.Send({"EXEC"});
  app.Send({"INCR", "{k}short"});
  LoseTwoOwners(2);
  EXPECT_EQ(app.Next(), "[:1]");
  EXPECT_EQ(app.Next(), ":2");
}

TEST_F(ThirdOwner, DoesNotGetALargeWriteButTellsThatItWasNotApplied) {
  PlainClient bystander(cluster, gateway);
  ASSERT_EQ(bystander.Call({"GET", "{k}short"}), "1");
  app.Send({"APPEND", "k", large});
  app.Send({"INCR", "{k}behind"});
  bystander.Send({"INCR", "{k}short"});
  LoseTwoOwners(3);
  EXPECT_THAT(app.Next(), StartsWith("-CLUSTERDOWN"));
  EXPECT_THAT(app.Next(), StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(bystander.Next(), ":2");
  EXPECT_EQ(bystander.Call({"EXISTS", "k", "{k}behind"}), ":0");
  EXPECT_EQ(gateway.counter("gateway.kept_from_third_owner"), 1);
}

TEST_F(ThirdOwner, TellsTheReplyOfALargeWriteThatTheFirstApplied) {
  world.PartitionOneWay(cluster.host(cluster.OwnerOf("k")), gateway.host());
  app.Send({"APPEND", "k", large});
  app.Send({"INCR", "{k}behind"});
  for (int i = 0; Read("{k}behind") != Values{"1"}; world.RunFor(5ms)) ASSERT_LT(++i, 200);
  LoseTwoOwners(2);
  EXPECT_EQ(app.Next(), ":" + std::to_string(large.size()));
  EXPECT_EQ(app.Next(), ":1");
}

}  // namespace
}  // namespace tercet::whole::third_owner_test
