// A gateway's clients beside each other, its logins, its ways to the nodes, and its restarts.

#include "whole/harness/gateway_script.h"

namespace tercet::whole::gateway_service_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

class GatewayService : public GatewayScript {
 protected:
  void RequirePasswords(const std::string& password = "all") {
    RestartWith([password](NodeOptions& options) {
      options.password = password;
      options.read_only_password = "reads";
    });
  }
};

TEST_F(GatewayService, ATransactionThatANodeWouldFindTooLargeIsRefusedWhereItPassesTheLimit) {
  const std::string value(kMaxRequestBytes / 4 - 44, 'v');
  app.Call({"MULTI"});
  for (int i = 0; i < 3; ++i) ASSERT_EQ(app.Call({"SET", "{t}1", value}), "QUEUED");
  EXPECT_EQ(app.Call({"SET", "{t}1", value}), "-ERR a transaction may be at most 64 MiB");
}

TEST_F(GatewayService, EachClientHasOnlyTheRightsOfItsOwnLogin) {
  RequirePasswords();
  PlainClient reader(cluster, gateway);
  PlainClient stranger(cluster, gateway);
  EXPECT_EQ(app.Call({"AUTH", "all"}), "OK");
  EXPECT_EQ(reader.Call({"AUTH", "default", "reads"}), "OK");
  EXPECT_THAT(stranger.Call({"AUTH", "guess"}), StartsWith("-WRONGPASS"));
  EXPECT_EQ(app.Call({"SET", "k", "v"}), "OK");
  EXPECT_EQ(reader.Call({"GET", "k"}), "v");
  EXPECT_THAT(reader.Call({"SET", "k", "w"}), StartsWith("-NOPERM"));
  EXPECT_THAT(stranger.Call({"GET", "k"}), StartsWith("-NOAUTH"));
  EXPECT_THAT(stranger.Call({"SCAN", "0"}), StartsWith("-NOAUTH"));
  EXPECT_THAT(app.Call({"AUTH", "guess"}), StartsWith("-WRONGPASS"));

  app.Send({"SET", "k", "x"});
  app.Send({"RESET"});
  app.Send({"SET", "k", "y"});
  EXPECT_EQ(app.Next(), "OK");
  EXPECT_EQ(app.Next(), "RESET");
  EXPECT_THAT(app.Next(), StartsWith("-NOAUTH"));
  EXPECT_EQ(reader.Call({"GET", "k"}), "x");
  EXPECT_EQ(gateway.thread().health().trouble, "");
}

TEST_F(GatewayService, APasswordThatHasBeenChangedIsOfNoMoreUse) {
  RequirePasswords();
  ASSERT_EQ(app.Call({"AUTH", "all"}), "OK");
  ASSERT_EQ(app.Call({"SET", "k", "v"}), "OK");
  RequirePasswords("new");
  EXPECT_EQ(app.Next(), "(closed)");
  PlainClient again(cluster, gateway);
  EXPECT_THAT(again.Call({"GET", "k"}), StartsWith("-NOAUTH"));
  EXPECT_THAT(again.Call({"AUTH", "all"}), StartsWith("-WRONGPASS"));
  EXPECT_EQ(again.Call({"AUTH", "new"}), "OK");
  EXPECT_EQ(again.Call({"GET", "k"}), "v");
}

TEST_F(GatewayService, ItGoesByWayOfAnotherNodeAndSaysSo) {
  ASSERT_EQ(app.Call({"SET", "k", "1"}), "OK");
  const std::string owner = cluster.OwnerOf("k");
  const Epoch epoch = cluster.PlacementOf("k").epoch;
  world.Partition(gateway.host(), cluster.host(owner));
  world.RunFor(2s);
  EXPECT_EQ(app.Call({"INCR", "k"}), ":2");
  world.RunFor(2s);
  EXPECT_THAT(gateway.thread().health().detours, ElementsAre(owner));
  EXPECT_EQ(cluster.PlacementOf("k").epoch, epoch);

  world.HealAll();
  for (int count = 3; count < 1000; ++count, world.RunFor(10ms)) {
    ASSERT_EQ(app.Call({"INCR", "k"}), ":" + std::to_string(count));
  }
  EXPECT_THAT(gateway.thread().health().detours, IsEmpty());
  for (const std::string& node : cluster.Nodes()) {
    if (node != owner) world.Partition(gateway.host(), cluster.host(node));
  }
  EXPECT_EQ(app.Call({"INCR", "k"}), ":1000");
}

TEST_F(GatewayService, AnIdleLinkOutlastsAStallOfItsNode) {
  ASSERT_EQ(app.Call({"SET", "k", "1"}), "OK");
  world.RunFor(20s);
  const uint64_t opened = gateway.counter("gateway.link_opened");
  sim::Host& owner = cluster.host(cluster.OwnerOf("k"));
  owner.Pause(true);
  world.RunFor(3s);
  owner.Pause(false);
  world.RunFor(20s);
  EXPECT_EQ(app.Call({"INCR", "k"}), ":2");
  EXPECT_EQ(gateway.counter("gateway.link_opened"), opened);
}

TEST_F(GatewayService, OneClientsScanThatWaitsDelaysNoOther) {
  const std::string elsewhere = KeyElsewhere("k");
  PlainClient scanner(cluster, gateway);
  ASSERT_EQ(app.Call({"SET", "k", "v"}), "OK");
  world.SlowHost(cluster.host(cluster.OwnerOf(elsewhere)), {.delay = 40ms});
  world.RunFor(1s);
  for (int i = 0; i < 20; ++i) scanner.Send({"RANGE", "a", "z"});
  while (scanner.replies_waiting() < 20) {
    const Instant began = world.Now();
    ASSERT_EQ(app.Call({"GET", "k"}), "v");
    ASSERT_LT(world.Now() - began, 40ms);
    world.RunFor(5ms);
  }
  EXPECT_EQ(scanner.Next(), "[k, v]");
}

TEST_F(GatewayService, ARestartKeepsEachConnectionAsItWas) {
  RequirePasswords();
  ASSERT_EQ(app.Call({"AUTH", "all"}), "OK");
  ASSERT_EQ(app.Call({"CLIENT", "SETNAME", "meter"}), "OK");
  for (int i = 0; i < 100; ++i) app.Send({"INCR", "n"});
  app.Send({"MULTI"});
  app.Send({"INCR", "n"});
  app.stream().Write("*2\r\n$4\r\nINCR\r\n");
  world.RunUntil([this] { return !gateway.thread().idle(); }, 1s);
  gateway.Restart();
  for (int i = 1; i <= 100; ++i) ASSERT_EQ(app.Next(), ":" + std::to_string(i));
  world.RunFor(100ms);
  EXPECT_EQ(gateway.thread().connections(), 1);
  app.stream().Write("$1\r\nn\r\n");
  for (const char* reply : {"OK", "QUEUED", "QUEUED"}) EXPECT_EQ(app.Next(), reply);
  EXPECT_EQ(app.Call({"EXEC"}), "[:101, :102]");
  EXPECT_EQ(app.Call({"CLIENT", "GETNAME"}), "meter");
}

TEST_F(GatewayService, AfterACrashItSendsNoWriteForAWhile) {
  gateway.shared().fences->refuse_writes_until = gateway.runtime().Now() + 10s;
  EXPECT_THAT(app.Call({"SET", "k", "v"}), StartsWith("-UNCERTAIN"));
  EXPECT_EQ(app.Call({"GET", "k"}), "(nil)");
  world.RunFor(10s);
  EXPECT_EQ(app.Call({"SET", "k", "v"}), "OK");
}

TEST_F(GatewayService, AClientThatComesBeforeAnyNodeIsNotClosed) {
  for (const std::string& node : cluster.Nodes()) cluster.host(node).Kill();
  GatewayHost early(cluster);
  PlainClient first(cluster, early);
  EXPECT_THAT(first.Call({"SET", "k", std::string(100'000, 'x')}), StartsWith("-CLUSTERDOWN\tthe gateway can't reach"));
  EXPECT_THAT(early.thread().health().trouble, HasSubstr("can't reach"));
  PlainClient second(cluster, early);
  second.Send({"SET", "k", "v"});
  for (const std::string& node : cluster.Nodes()) Start(node);
  EXPECT_EQ(second.Next(), "OK");
  EXPECT_EQ(first.Call({"GET", "k"}), "v");
}

using GatewayLargeReads = GatewayScript;

TEST_F(GatewayLargeReads, ThatPassTheGuessOfTheirSizeAreTurnedBackUnread) {
  const std::string value(200 * kKiB, 'x');
  ASSERT_EQ(app.Call({"SET", "k", value}), "OK");
  constexpr int kReads = 300;
  for (int i = 0; i < kReads; ++i) app.Send({"GET", "k"});
  ASSERT_TRUE(world.RunUntil([this] { return world.counter("gateway.reply_lacked_room") > kReads / 2; }, 10s));
  EXPECT_EQ(world.counter("resp.read_lacked_room") + world.counter("resp.read_parked"), 0U);
  for (int i = 0; i < kReads; ++i) ASSERT_EQ(app.Next().substr(0, 80), value.substr(0, 80)) << i;
}

class GatewayMemory : public GatewayScript {
 protected:
  static constexpr size_t kMemoryBytes = 8 * kMiB;

  GatewayMemory() : GatewayScript({}, {.memory_bytes = kMemoryBytes}) {}
};

TEST_F(GatewayMemory, AClientThatDoesNotReadStaysWithinTheBoundAndHoldsUpNoOther) {
  const std::string value(256 * kKiB, 'x');
  ASSERT_EQ(app.Call({"SET", "k", value}), "OK");
  PlainClient hoarder(cluster, gateway);
  hoarder.stream().PauseInput(true);
  constexpr int kReads = 200;
  for (int i = 0; i < kReads; ++i) hoarder.Send({"GET", "k"});
  for (int i = 1; i <= 100; ++i, world.RunFor(10ms)) {
    ASSERT_EQ(app.Call({"INCR", "n"}), ":" + std::to_string(i));
    ASSERT_LE(gateway.thread().health().reply_bytes, kMemoryBytes / 2 + 2 * value.size());
  }
  hoarder.stream().PauseInput(false);
  for (int i = 0; i < kReads; ++i) ASSERT_EQ(hoarder.Next().substr(0, 80), value.substr(0, 80)) << i;
  world.RunFor(1s);
  EXPECT_EQ(gateway.thread().health().reply_bytes, 0);
  EXPECT_EQ(gateway.thread().health().request_bytes, 0);
}

TEST_F(GatewayMemory, AReplyThatDoesNotFitGetsAClearErrorAndItsUpdateIsLeftUndone) {
  Put("k", std::string(kMemoryBytes, 'x'));
  EXPECT_EQ(app.Call({"GET", "k"}), "-OVERLOADED this gateway's memory for replies is full");
  world.RunFor(300ms);  // Until then the slot is barred.
  EXPECT_EQ(app.Call({"SET", "k", "v", "GET"}), "-OVERLOADED this gateway's memory for replies is full");
  EXPECT_EQ(app.Call({"STRLEN", "k"}), ":" + std::to_string(kMemoryBytes));
}

TEST_F(GatewayMemory, ARequestThatDoesNotFitGetsAClearErrorAndTheConnectionGoesOn) {
  EXPECT_EQ(app.Call({"SET", "k", std::string(kMemoryBytes, 'x')}),
            "-OVERLOADED this gateway's memory for requests is full");
  world.RunFor(300ms);
  EXPECT_EQ(app.Call({"SET", "k", "v"}), "OK");
}

}  // namespace
}  // namespace tercet::whole::gateway_service_test
