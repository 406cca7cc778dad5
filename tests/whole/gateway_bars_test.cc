// No write passes a refusal that it has crossed, and no client that has read its refusals is refused for ever.

#include "resp/protocol/bounds.h"
#include "whole/harness/gateway_script.h"

namespace tercet::whole::gateway_bars_test {
namespace {

using testing::StartsWith;

class GatewayBars : public GatewayScript {
 protected:
  static constexpr size_t kMemoryBytes = kMiB;

  GatewayBars() : GatewayScript({}, {.memory_bytes = kMemoryBytes}) {}

  static void RaiseBar(PlainClient& client) {
    ASSERT_EQ(client.Call({"GET", "k"}).find("OVERLOADED"), std::string::npos);
    ASSERT_THAT(client.Call({"SET", "k", std::string(4 * kMemoryBytes, 'x')}), StartsWith("-OVERLOADED"));
  }
};

TEST_F(GatewayBars, NoWritePassesARefusalThatItsClientReadsAMomentAfterSendingIt) {
  RaiseBar(app);
  app.stream().PauseInput(true);
  app.Send({"SET", "k", "refused"});
  world.RunFor(1s);
  app.Send({"SET", "k", "behind"});
  app.stream().PauseInput(false);
  EXPECT_THAT(app.Next(), StartsWith("-OVERLOADED"));
  EXPECT_THAT(app.Next(), StartsWith("-OVERLOADED"));
  world.RunFor(20ms);
  EXPECT_EQ(app.Call({"SET", "k", "after"}), "OK");
}

TEST_F(GatewayBars, AClientThatAnswersEachRefusalAtOnceIsServedAgain) {
  RaiseBar(app);
  const Instant began = world.Now();
  while (app.Call({"SET", "k", "v"}) != "OK") ASSERT_LT(world.Now() - began, 1s);
}

TEST_F(GatewayBars, NoWritePassesARefusalAtAnyPaceOfAClientThatReadsJustAfterItWrites) {
  for (Duration gap = 10ms; gap < 400ms; gap += 7ms) {
    PlainClient client(cluster, gateway);
    RaiseBar(client);
    int answered = 0;
    int sent_at_refusal = 0;
    std::string reply;
    for (int sent = 1; reply != "OK"; ++sent, world.RunFor(gap)) {
      ASSERT_LT((sent - 20) * gap, 1s);
      client.Send({"SET", "k", "v"});
      client.stream().PauseInput(false);
      world.RunFor(1us);
      client.stream().PauseInput(true);
      while (client.replies_waiting() > 0) {
        reply = client.Next();
        if (reply.starts_with("-OVERLOADED")) sent_at_refusal = sent;
        ASSERT_TRUE(++answered > sent_at_refusal || reply != "OK") << gap / 1ms;
      }
    }
  }
}

TEST_F(GatewayBars, ARestartDropsNoReplyThatIsKeptBack) {
  const std::string slow = KeyElsewhere("k");
  ASSERT_EQ(app.Call({"SET", slow, "v"}), "OK");
  world.SlowLink(gateway.host(), cluster.host(cluster.OwnerOf(slow)), {.delay = 50ms});
  // The network may cut the pipeline in two, and then nothing is kept back.
  for (int tries = 0;; app.Next()) {
    ASSERT_LT(++tries, 10);
    RaiseBar(app);
    app.stream().Write("SET k v\r\nGET " + slow + "\r\n");
    if (app.Next(20ms) == "(no reply)") break;
  }
  gateway.Restart();
  EXPECT_THAT(app.Next(), StartsWith("-OVERLOADED"));
  EXPECT_EQ(app.Next(), "v");
}

TEST_F(GatewayBars, NoWritePassesOneThatWasDroppedWhileItsClientReadNothing) {
  ASSERT_EQ(app.Call({"SET", "k", "first"}), "OK");
  app.stream().PauseInput(true);
  constexpr size_t kEchoes = 400;
  for (size_t i = 0; i < kEchoes; ++i) app.Send({"ECHO", std::string(10 * kKiB, 'e')});
  app.Send({"SET", "k", "dropped"});
  ASSERT_TRUE(world.RunUntil([this] { return gateway.counter("gateway.pipeline_cut_off") == 1; }, 30s));
  world.RunFor(1s);
  app.stream().PauseInput(false);
  size_t behind = 0;
  for (; app.replies_waiting() <= kEchoes; ++behind, world.RunFor(5us)) app.Send({"SET", "k", "behind"});
  for (size_t i = 0; i <= kEchoes + behind; ++i) ASSERT_NE(app.Next(), "OK");
  world.RunFor(1s);
  EXPECT_EQ(app.Call({"SET", "k", "last"}), "OK");
}

TEST_F(GatewayBars, AClientThatWritesByItsOwnClockIsServedAgain) {
  for (const Duration gap : {2ms, 30ms, 200ms}) {
    PlainClient client(cluster, gateway);
    RaiseBar(client);
    const int64_t writes = 1s / gap;
    for (int64_t i = 0; i < writes; ++i, world.RunFor(gap)) client.Send({"SET", "k", "v"});
    for (int64_t i = 1; i < writes; ++i) client.Next();
    EXPECT_EQ(client.Next(), "OK");
  }
}

TEST_F(GatewayBars, SoIsOneThatAlwaysHasARefusalOnItsWayAndNoWritePassesThat) {
  const std::string slow = KeyElsewhere("k");
  world.SlowLink(gateway.host(), cluster.host(cluster.OwnerOf(slow)), {.delay = 10ms});
  RaiseBar(app);
  int answered = 0;
  int sent_at_refusal = 0;
  std::string reply;
  for (int sent = 1; sent <= 2000; ++sent) {
    app.Send({"GET", slow});
    app.Send({"SET", "k", "v"});
    world.RunFor(2ms);
    while (app.replies_waiting() >= 2) {
      app.Next();
      reply = app.Next();
      if (reply.starts_with("-OVERLOADED")) sent_at_refusal = sent;
      ASSERT_TRUE(++answered > sent_at_refusal || reply != "OK");
    }
  }
  EXPECT_EQ(reply, "OK");
}

class GatewayInAStall : public GatewayScript {
 protected:
  GatewayInAStall() : GatewayScript({}, {.deadline = 30s}) {}
};

TEST_F(GatewayInAStall, APauseEndsABarThoughInputWaitsBehindASlowCommand) {
  const std::string held = "held";
  const std::string fenced = KeyElsewhere(held);
  PlainClient other(cluster, gateway);
  for (PlainClient* client : {&app, &other}) ASSERT_EQ(client->Call({"GET", held}), "(nil)");
  // A client with no name would get its pipeline's replies all at once.
  ASSERT_EQ(other.Call({"CLIENT", "SETINFO", "LIB-NAME", "ioredis"}), "OK");
  const std::string owner = cluster.OwnerOf(held);
  cluster.host(cluster.controllers().front()).Kill();
  cluster.host(owner).Kill();
  app.Send({"INCR", fenced});
  app.Send({"INCR", held});
  world.RunFor(1s);
  app.Close();

  // The first reads wait for the dead owner, and the rest for room at the gateway.
  std::vector<probe::Command> pipeline = {{"INCR", fenced}};
  pipeline.insert(pipeline.end(), 2 * resp::kMaxCommandsInFlight, {"GET", held});
  for (const probe::Command& command : pipeline) other.Send(command);
  ASSERT_THAT(other.Next(1s), StartsWith("-UNCERTAIN"));
  world.RunFor(3s);
  ASSERT_EQ(other.replies_waiting(), 0U);
  other.Send({"SET", fenced + "innocent", "v"});
  Start(cluster.controllers().front());
  Start(owner);
  for (size_t i = 1; i < pipeline.size(); ++i) other.Next();
  EXPECT_EQ(other.Next(), "OK");
}

TEST_F(GatewayInAStall, AClientThatClosesRightAfterItsLastReplyRestartsNoQuarantine) {
  const std::string held = "held";
  const std::string fenced = KeyElsewhere(held);
  PlainClient other(cluster, gateway);
  for (PlainClient* client : {&app, &other}) ASSERT_EQ(client->Call({"GET", held}), "(nil)");
  const std::string owner = cluster.OwnerOf(held);
  cluster.host(cluster.controllers().front()).Kill();
  cluster.host(owner).Pause(true);
  app.Send({"INCR", fenced});
  app.Send({"INCR", held});
  world.RunFor(1s);
  app.Close();
  cluster.host(owner).Pause(false);
  world.RunFor(7s);
  ASSERT_THAT(other.Call({"INCR", fenced}), StartsWith("-UNCERTAIN"));

  cluster.host(owner).Pause(true);
  other.Send({"SET", "{held}other", "v"});
  world.RunFor(1s);
  cluster.host(owner).Pause(false);
  ASSERT_EQ(other.Next(), "OK");
  other.Close();
  world.RunFor(5s);
  EXPECT_EQ(PlainClient(cluster, gateway).Call({"INCR", fenced}), ":2");
}

}  // namespace
}  // namespace tercet::whole::gateway_bars_test
