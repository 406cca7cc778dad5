// EXEC aborts if a watched key has changed, or if anything has lost track of the watch.

#include "whole/harness/gateway_script.h"

namespace tercet::whole::watch_test {
namespace {

class Watch : public GatewayScript {
 protected:
  static std::string TrySet(PlainClient& from) {
    from.Call({"MULTI"});
    from.Call({"SET", "k", "mine"});
    return from.Call({"EXEC"});
  }

  PlainClient other{cluster, gateway};
};

TEST_F(Watch, BelongsToOneClientAndOneKey) {
  ASSERT_EQ(app.Call({"WATCH", "k"}), "OK");
  ASSERT_EQ(other.Call({"WATCH", "k"}), "OK");
  ASSERT_EQ(other.Call({"UNWATCH"}), "OK");
  ASSERT_EQ(other.Call({"SET", "{k}2", "v"}), "OK");
  ASSERT_EQ(other.Call({"DEL", "k"}), ":0");
  world.RunFor(1min);
  EXPECT_EQ(TrySet(app), "[OK]");
}

TEST_F(Watch, SeesEveryKindOfWrite) {
  for (const Command& write : std::vector<Command>{{"SET", "{k}a", "v"},
                                                   {"MSET", "{k}b", "v", "{k}a", "v"},
                                                   {"SET", "{k}a", "v", "IFNEWER", "2"},
                                                   {"APPEND", "{k}a", ""},
                                                   {"DELPREFIX", "{k}"}}) {
    ASSERT_EQ(app.Call({"WATCH", "{k}a"}), "OK");
    other.Call(write);
    ASSERT_EQ(app.Call({"WATCH", "{k}a"}), "OK");
    EXPECT_EQ(TrySet(app), "(nil)") << write.front();
  }
  ASSERT_EQ(app.Call({"WATCH", "{k}a"}), "OK");
  ASSERT_EQ(other.Call({"SET", "{k}a", "late", "IFNEWER", "1"}), "(nil)");
  EXPECT_EQ(TrySet(app), "[OK]");
}

TEST_F(Watch, SeesAnExpiryButNotOneThatCameBefore) {
  for (const bool before : {false, true}) {
    ASSERT_EQ(other.Call({"SET", "k", "v", "PX", "500"}), "OK");
    world.RunFor(before ? 3s : 0s);
    ASSERT_EQ(app.Call({"WATCH", "k"}), "OK");
    world.RunFor(3s);
    EXPECT_EQ(TrySet(app), before ? "[OK]" : "(nil)");
  }
}

TEST_F(Watch, OutlastsARepeatOfATransactionWhoseReplyLackedRoom) {
  const std::string value(5000, 'v');
  Put("k", value);
  ASSERT_EQ(app.Call({"WATCH", "k"}), "OK");
  app.Call({"MULTI"});
  app.Call({"GETDEL", "k"});
  EXPECT_EQ(app.Call({"EXEC"}), "[" + value + "]");
  EXPECT_EQ(gateway.counter("gateway.reply_lacked_room"), 1);
}

TEST_F(Watch, OutlastsSuchARepeatThatComesSecondsLater) {
  const std::string value(5000, 'v');
  Put("k", value);
  ASSERT_EQ(app.Call({"WATCH", "k"}), "OK");
  app.Call({"MULTI"});
  app.Call({"GETDEL", "k"});
  for (const std::string& node : cluster.Nodes()) world.PartitionOneWay(cluster.host(node), gateway.host());
  app.Send({"EXEC"});
  world.RunFor(3s);
  world.HealAll();
  EXPECT_TRUE(app.Next() == "[" + value + "]");
}

TEST_F(Watch, ATransactionThatEndedItAndLostItsReplyIsNotSaidToHaveAborted) {
  const std::string value(5000, 'v');
  Put("k", value);
  ASSERT_EQ(app.Call({"WATCH", "k"}), "OK");
  app.Call({"MULTI"});
  app.Call({"GETDEL", "k"});
  sim::Host& owner = cluster.host(cluster.OwnerOf("k"));
  app.Send({"EXEC"});
  ASSERT_TRUE(world.RunUntil([this] { return gateway.counter("gateway.reply_lacked_room") == 1; }, 1s));
  world.PartitionOneWay(owner, gateway.host());
  world.RunFor(100ms);
  ASSERT_EQ(Read("k"), Values{std::nullopt});
  owner.Kill();
  EXPECT_TRUE(app.Next() == "[" + value + "]");
  EXPECT_EQ(world.counter("resp.link.answered_from_log"), 1);
}

TEST_F(Watch, ALocalReadBehindItShowsEveryWriteBeforeIt) {
  ASSERT_EQ(app.Call({"READONLY", "LOCAL"}), "OK");
  for (int round = 0; round < 2; ++round) {
    Put("k", "old");
    for (int reads = 0; reads < 30; ++reads, world.RunFor(100ms)) app.Call({"GET", "k"});
    ASSERT_EQ(app.Call({"GET", "k"}), "old");
    for (const std::string& backup : cluster.Nodes(Role::kBackup)) Cut(cluster.OwnerOf("k"), backup);
    Put("k", "new");
    ASSERT_EQ(app.Call({"GET", "k"}), "old");
    ASSERT_EQ(app.Call({"WATCH", "k"}), "OK");
    EXPECT_EQ(app.Call({"GET", "k"}), "new");
    ASSERT_EQ(app.Call({"UNWATCH"}), "OK");
    world.HealAll();
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
}

TEST_F(Watch, AFailoverAbortsOnce) {
  ASSERT_EQ(app.Call({"WATCH", "k"}), "OK");
  cluster.host(cluster.OwnerOf("k")).Kill();
  world.RunFor(10ms);
  EXPECT_EQ(TrySet(app), "(nil)");
  ASSERT_EQ(app.Call({"WATCH", "k"}), "OK");
  EXPECT_EQ(TrySet(app), "[OK]");
}

TEST_F(Watch, AnOwnerThatGetsTheSlotBackHasForgottenIt) {
  ASSERT_EQ(app.Call({"WATCH", "k"}), "OK");
  const std::string first = cluster.OwnerOf("k");
  CutFromCluster(first);
  ASSERT_TRUE(world.RunUntil([&] { return cluster.OwnerOf("k") != first; }, 1min));
  world.HealAll();
  Put("k", "theirs");
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  if (cluster.OwnerOf("k") != first) cluster.Stop(cluster.OwnerOf("k"));
  ASSERT_TRUE(world.RunUntil([&] { return cluster.OwnerOf("k") == first; }, 1min));
  EXPECT_EQ(TrySet(app), "(nil)");
}

TEST_F(Watch, OneWhoseReplyIsLostStandsFromItsPlaceInTheLog) {
  ASSERT_EQ(app.Call({"GET", "k"}), "(nil)");
  world.PartitionOneWay(cluster.host(cluster.OwnerOf("k")), gateway.host());
  app.Send({"WATCH", "k"});
  world.RunFor(100ms);
  Put("k", "theirs");
  EXPECT_EQ(app.Next(), "OK");
  world.HealAll();
  EXPECT_EQ(TrySet(app), "(nil)");
}

TEST_F(Watch, ADirectOneThatIsRefusedStaysSoWhenItsBatchEndsUncertain) {
  const std::string owner = cluster.OwnerOf("k");
  world.ForceChaos("resp.refuse_reply", true);
  CutFromCluster(owner);
  EXPECT_THAT(client.Call(owner, {"WATCH", "k"}).ToString(), testing::StartsWith("-OVERLOADED"));
  EXPECT_EQ(world.counter("write.uncertain"), 1);
}

TEST_F(Watch, OutlastsARestartOfTheGateway) {
  ASSERT_EQ(app.Call({"WATCH", "k"}), "OK");
  ASSERT_EQ(other.Call({"WATCH", "k"}), "OK");
  gateway.Restart();
  world.RunFor(1s);
  EXPECT_EQ(TrySet(app), "[OK]");
  EXPECT_EQ(TrySet(other), "(nil)");
}

}  // namespace
}  // namespace tercet::whole::watch_test
