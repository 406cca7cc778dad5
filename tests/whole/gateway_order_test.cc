// Through a gateway, a connection's writes to a slot are applied once and in order, whatever happens to the cluster.

#include <list>

#include "resp/protocol/bounds.h"
#include "whole/harness/gateway_script.h"

namespace tercet::whole::gateway_order_test {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

std::string Number(int number) { return ":" + std::to_string(number); }

class GatewayOrder : public GatewayScript {
 protected:
  using GatewayScript::GatewayScript;

  // Counts in every shard without waiting for replies, and reads each counter now and then.
  void CountDuring(Duration length) {
    std::deque<std::string> expected;
    for (const Instant end = world.Now() + length; world.Now() < end; world.RunFor(1ms)) {
      ++count_;
      for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
        app.Send({"INCR", cluster.TagIn(shard)});
        expected.push_back(Number(count_));
        if (count_ % 16 != 0) continue;
        app.Send({"GET", cluster.TagIn(shard)});
        expected.push_back(std::to_string(count_));
      }
    }
    for (const std::string& reply : expected) ASSERT_EQ(app.Next(), reply);
  }

 private:
  int count_ = 0;
};

TEST_F(GatewayOrder, APipelineSeesNothingOfAJoinOrOfAnOrderlyStop) {
  cluster.Add(Role::kWrite);
  cluster.Add(Role::kWrite);
  CountDuring(8s);
  cluster.Stop(cluster.OwnerOf(cluster.TagIn(0)));
  CountDuring(4s);
  EXPECT_GT(gateway.counter("gateway.turned_back"), 0);
}

TEST_F(GatewayOrder, AFailoverIsOnlyAPause) {
  CountDuring(10ms);
  cluster.host(cluster.OwnerOf(cluster.TagIn(0))).Kill();
  world.RunFor(1ms);
  CountDuring(2s);
}

TEST_F(GatewayOrder, AWriteWhoseOwnerDiesGetsItsReplyAndIsNotRunAgain) {
  ASSERT_EQ(app.Call({"INCR", "n"}), ":1");
  const std::string owner = cluster.OwnerOf("n");
  world.PartitionOneWay(cluster.host(owner), gateway.host());
  app.Send({"INCR", "n"});
  app.Send({"GET", "n"});
  world.RunFor(100ms);
  cluster.host(owner).CutPower();
  EXPECT_EQ(app.Next(), ":2");
  EXPECT_EQ(app.Next(), "2");
  EXPECT_EQ(app.Call({"INCR", "n"}), ":3");
}

TEST_F(GatewayOrder, ADelayedBatchIsFencedBeforeAnotherRouteIsUsed) {
  ASSERT_EQ(app.Call({"SET", "k", "first"}), "OK");
  world.Partition(gateway.host(), cluster.host(cluster.OwnerOf("k")));
  EXPECT_EQ(app.Call({"SET", "k", "delayed"}), "OK");
  EXPECT_EQ(app.Call({"SET", "k", "last"}), "OK");
  EXPECT_EQ(world.counter("resp.link.replaced"), 1);
  world.HealAll();
  world.RunFor(1s);
  EXPECT_EQ(app.Call({"GET", "k"}), "last");
}

TEST_F(GatewayOrder, ADelayedBatchIsRefusedThoughItsShardHasComeBack) {
  ASSERT_EQ(app.Call({"SET", "k", "first"}), "OK");
  const std::string owner = cluster.OwnerOf("k");
  world.Isolate(cluster.host(owner));
  EXPECT_EQ(app.Call({"SET", "k", "delayed"}), "OK");
  ASSERT_EQ(app.Call({"SET", "k", "last"}), "OK");

  // The gateway can't open a new link, which would end the old one.
  world.Isolate(gateway.host());
  world.Isolate(cluster.host(owner), false);
  world.RunFor(2s);
  if (cluster.OwnerOf("k") != owner) cluster.host(cluster.OwnerOf("k")).Kill();
  ASSERT_EQ(Read("k"), Values{"last"});
  ASSERT_EQ(cluster.OwnerOf("k"), owner);
  world.HealAll();
  world.RunFor(1s);
  EXPECT_EQ(world.counter("resp.link.write_of_old_epoch"), 1);
  EXPECT_EQ(app.Call({"GET", "k"}), "last");
}

TEST_F(GatewayOrder, ADelayedBatchIsFencedBeforeItsClientIsHandedToANewGateway) {
  ASSERT_EQ(app.Call({"SET", "k", "first"}), "OK");
  world.Isolate(gateway.host());
  EXPECT_THAT(app.Call({"SET", "k", "delayed"}), StartsWith("-UNCERTAIN"));
  gateway.Restart();
  world.RunFor(15s);
  EXPECT_EQ(app.Call({"PING"}), "PONG");
  world.Partition(gateway.host(), cluster.host(cluster.OwnerOf("k")));
  world.Isolate(gateway.host(), false);
  EXPECT_EQ(app.Call({"SET", "k", "last"}), "OK");
  world.HealAll();
  world.RunFor(1s);
  EXPECT_EQ(app.Call({"GET", "k"}), "last");
  EXPECT_EQ(gateway.thread().connections(), 1);
}

TEST_F(GatewayOrder, ATransactionWaitsForANodesMemoryAndNoWritePassesIt) {
  constexpr int kSteps = 4000;
  constexpr size_t kLeftByEach = 4 * kKiB;
  ASSERT_EQ(app.Call({"GET", "k"}), "(nil)");
  // The beginnings of large commands leave room for the transaction's text, but not for its steps.
  std::list<PlainClient> hoarders;
  while (hoarders.size() < resp::kNodeRequestBytes / kMaxValueBytes) {
    hoarders.emplace_back(cluster, gateway.runtime(), cluster.AddressOf(cluster.OwnerOf("k")))
        .stream()
        .Write("*2\r\n$4\r\nECHO\r\n$" + std::to_string(kMaxValueBytes - kLeftByEach) + "\r\n");
  }
  world.RunFor(100ms);
  app.Send({"MULTI"});
  for (int i = 0; i < kSteps; ++i) app.Send({"INCR", "k"});
  app.Send({"EXEC"});
  app.Send({"INCR", "k"});
  world.RunFor(500ms);
  EXPECT_GT(world.counter("resp.link.request_turned_back"), 0);
  hoarders.clear();
  for (int i = 0; i <= kSteps; ++i) ASSERT_EQ(app.Next(), i == 0 ? "OK" : "QUEUED");
  EXPECT_THAT(app.Next().substr(0, 80), StartsWith("[:1, :2, "));
  EXPECT_EQ(app.Next(), Number(kSteps + 1));
}

TEST_F(GatewayOrder, AScanAcrossShardsWaitsUntilAnUncertainWriteIsSettled) {
  ASSERT_EQ(app.Call({"SET", "k", "first"}), "OK");
  world.Partition(gateway.host(), cluster.host(cluster.OwnerOf("k")));
  world.Isolate(gateway.host());
  app.Send({"SET", "k", "delayed"});
  app.Send({"RANGE", "a", "z"});
  EXPECT_THAT(app.Next(), StartsWith("-UNCERTAIN"));
  world.Isolate(gateway.host(), false);
  EXPECT_EQ(app.Next(), "[k, first]");
  EXPECT_EQ(gateway.counter("gateway.doubts_probed"), 1);
  world.HealAll();
  world.RunFor(1s);
  EXPECT_EQ(app.Call({"GET", "k"}), "first");
}

TEST_F(GatewayOrder, AtTheDeadlineAllThatIsHeldForTheSlotIsRefused) {
  ASSERT_EQ(app.Call({"SET", "k", "before"}), "OK");
  for (const std::string& node : cluster.Nodes(Role::kWrite)) cluster.host(node).Kill();
  world.RunFor(10ms);
  const Instant began = world.Now();
  constexpr int kWrites = 10'000;  // More than are taken in at once.
  for (int i = 0; i < kWrites; ++i) app.Send({"SET", "k", "refused"});
  ASSERT_THAT(app.Next(), StartsWith("-CLUSTERDOWN\t"));
  EXPECT_GE(world.Now() - began, gateway::Options().deadline);
  for (const std::string& node : cluster.Nodes(Role::kWrite)) Start(node);
  for (int i = 2; i < kWrites; ++i) ASSERT_THAT(app.Next(), StartsWith("-CLUSTERDOWN\t"));
  EXPECT_THAT(app.Next(), EndsWith("an earlier command of this connection and slot was refused"));
  world.RunFor(1s);
  EXPECT_EQ(app.Call({"GET", "k"}), "before");
  EXPECT_EQ(app.Call({"SET", "k", "after"}), "OK");
}

TEST_F(GatewayOrder, ABarLastsForAsLongAsItsPipelineIsOnItsWay) {
  ASSERT_EQ(app.Call({"SET", "k", "before"}), "OK");
  for (const std::string& node : cluster.Nodes(Role::kWrite)) cluster.host(node).Kill();
  world.RunFor(10ms);
  app.stream().Write("SET k refused\r\nSET k");
  ASSERT_THAT(app.Next(), StartsWith("-CLUSTERDOWN\t"));
  for (const std::string& node : cluster.Nodes(Role::kWrite)) Start(node);
  for (int i = 0; i < 5; ++i) {
    world.RunFor(1s);
    app.stream().Write(i < 4 ? " behind\r\nSET k" : " behind\r\n");
    ASSERT_THAT(app.Next(), StartsWith("-CLUSTERDOWN\t"));
  }
  world.RunFor(1ms);  // A write that came at once might have crossed the refusal.
  EXPECT_EQ(app.Call({"SET", "k", "after"}), "OK");
}

TEST_F(GatewayOrder, AHeldWriteOfAClientThatHasGoneIsNeverSent) {
  ASSERT_EQ(app.Call({"SET", "k", "before"}), "OK");
  for (const std::string& node : cluster.Nodes(Role::kWrite)) cluster.host(node).Kill();
  world.RunFor(10ms);
  app.Send({"SET", "k", "given up"});
  world.RunFor(2s);
  app.Close();
  world.RunFor(10ms);
  for (const std::string& node : cluster.Nodes(Role::kWrite)) Start(node);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(Read("k"), Values{"before"});
  EXPECT_EQ(gateway.thread().connections(), 0);
}

TEST_F(GatewayOrder, NorIsOneThatWaitedBehindAWriteOnASilentLink) {
  ASSERT_EQ(app.Call({"SET", "k", "before"}), "OK");
  world.Partition(gateway.host(), cluster.host(cluster.OwnerOf("k")));
  world.Isolate(gateway.host());
  app.Send({"SET", "k", "lost"});
  world.RunFor(500ms);
  app.Send({"SET", "k", "given up"});
  world.RunFor(1500ms);
  app.Close();
  world.RunFor(10ms);
  world.Isolate(gateway.host(), false);
  world.RunFor(10s);
  EXPECT_EQ(Read("k"), Values{"before"});
}

TEST_F(GatewayOrder, AnUpdateWithALargeReplyKeepsItsPlace) {
  const std::string large(100'000, 'x');
  ASSERT_EQ(app.Call({"SET", "k", large}), "OK");
  app.Send({"SET", "k", "1", "GET"});
  app.Send({"INCR", "k"});
  app.Send({"SET", "k", "3", "GET"});
  EXPECT_EQ(app.Next(), large);
  EXPECT_EQ(app.Next(), ":2");
  EXPECT_EQ(app.Next(), "2");
  EXPECT_EQ(gateway.counter("gateway.reply_lacked_room"), 1);
}

TEST_F(GatewayOrder, ATransactionIsCheckedAsItIsQueuedAndRunsAsOneStep) {
  for (const probe::Command& command : std::vector<probe::Command>{
           {"MULTI"}, {"SET", "{a}1", "5"}, {"PING"}, {"INCR", "{a}1"}, {"GET", "{a}2"}, {"EXEC"}}) {
    app.Send(command);
  }
  for (const char* reply : {"OK", "QUEUED", "QUEUED", "QUEUED", "QUEUED", "[OK, PONG, :6, (nil)]"}) {
    EXPECT_EQ(app.Next(), reply);
  }
  app.Call({"MULTI"});
  app.Call({"SET", "{a}1", "7"});
  EXPECT_THAT(app.Call({"SET", "{a}1"}), HasSubstr("wrong number of arguments"));
  EXPECT_THAT(app.Call({"EXEC"}), StartsWith("-EXECABORT"));
  app.Call({"MULTI"});
  app.Call({"SET", "{a}1", "7"});
  app.Call({"SET", "{b}1", "7"});
  EXPECT_THAT(app.Call({"EXEC"}), StartsWith("-CROSSSLOT"));
  app.stream().Write("GET {a}1\r\n");
  EXPECT_EQ(app.Next(), "6");
}

Shape WithLittleRoomForDebt() {
  Shape shape{.shards = 1};
  shape.settings.debt_limit_bytes = 256 * kKiB;
  return shape;
}

class GatewayUnderOverload : public GatewayScript {
 protected:
  GatewayUnderOverload() : GatewayScript(WithLittleRoomForDebt()) {}
};

TEST_F(GatewayUnderOverload, RefusalsAreWaitedOutAndNoWritePassesOne) {
  for (const std::string& node : cluster.Nodes(Role::kMerge)) cluster.host(node).Pause(true);
  constexpr int kRounds = 600;
  for (int i = 1; i <= kRounds; ++i) {
    app.Send({"SET", "{a}" + std::to_string(i), Noise(1000)});
    app.Send({"INCR", "{a}"});
    app.Send({"DEL", "{a}" + std::to_string(i - 1)});  // It would pass the debt limit.
    world.RunFor(10ms);
  }
  EXPECT_GT(gateway.counter("gateway.turned_back"), 0);
  for (const std::string& node : cluster.Nodes(Role::kMerge)) cluster.host(node).Pause(false);
  for (int i = 1; i <= kRounds; ++i) {
    ASSERT_EQ(app.Next(), "OK");
    ASSERT_EQ(app.Next(), Number(i));
    ASSERT_EQ(app.Next(), Number(i == 1 ? 0 : 1));
  }
}

TEST_F(GatewayUnderOverload, OnceItHasWaitedInVainItSendsWritesAgainForAFifthAsLong) {
  for (const std::string& node : cluster.Nodes(Role::kMerge)) cluster.host(node).Pause(true);
  const auto write = [this] {
    return app.Call({"SET", "{a}" + std::to_string(cluster.NextNumber()), Noise(200 * kKiB)});
  };
  while (write() == "OK") continue;
  world.RunFor(1s);
  const Instant sent = world.Now();
  EXPECT_THAT(write(), testing::StartsWith("-OVERLOADED"));
  EXPECT_GT(world.Now() - sent, 2s);
  EXPECT_LT(world.Now() - sent, 4s);
}

TEST_F(GatewayUnderOverload, WritesThatANodeCannotHoldLeaveTheLinkOpenForReads) {
  ASSERT_EQ(app.Call({"SET", "k", "v"}), "OK");
  for (const std::string& node : cluster.Nodes(Role::kMerge)) cluster.host(node).Pause(true);
  const std::string value = Noise(kMiB);
  std::list<PlainClient> writers;
  while (writers.size() < 16) {
    PlainClient& writer = writers.emplace_back(cluster, gateway);
    for (int i = 0; i < 8; ++i) writer.Send({"SET", "large" + std::to_string(i), value});
  }
  ASSERT_TRUE(world.RunUntil([this] { return world.counter("resp.link.request_turned_back") > 0; }, 5s));
  const Instant began = world.Now();
  EXPECT_EQ(app.Call({"GET", "k"}), "v");
  EXPECT_LT(world.Now() - began, 50ms);
}

}  // namespace
}  // namespace tercet::whole::gateway_order_test
