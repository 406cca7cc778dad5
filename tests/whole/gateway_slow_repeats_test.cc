// A remote client's pipeline comes in pieces, and its repeat takes longer than a quarantine lasts.

#include "whole/harness/gateway_script.h"

namespace tercet::whole::gateway_slow_repeats_test {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::StartsWith;

class GatewaySlowRepeats : public GatewayScript {
 protected:
  void Connect() { client_ = std::make_unique<PlainClient>(cluster, runtime_, gateway.address()); }

  // Sends pieces of `size` commands, five in a second, with the keys `name` and a number. Returns the replies.
  std::vector<std::string> Trickle(const std::string& verb, const std::string& name, Duration length, int size = 100) {
    std::vector<std::string> replies;
    for (int64_t piece = 0; piece < length / 200ms; ++piece) {
      std::string text;
      for (int i = 0; i < size; ++i) text += probe::EncodeCommand({verb, name + std::to_string(piece * size + i)});
      client_->stream().Write(text);
      world.RunFor(200ms);
      for (int i = 0; i < size; ++i) replies.push_back(client_->Next());
    }
    return replies;
  }

  void LoseAndConnect(std::string_view last = "GET ") {
    client_->stream().Write(last);
    world.RunFor(200ms);
    world.ResetConnections(host_, gateway.host());
    world.RunFor(200ms);
    Connect();
  }

 private:
  sim::Host& host_ = world.AddHost("program");
  Runtime& runtime_ = host_.Boot();
  std::unique_ptr<PlainClient> client_;
};

constexpr std::string_view kInMulti = "MULTI\r\nINCR ";

TEST_F(GatewaySlowRepeats, WritesAreKnownBehindManyReadsAndAReload) {
  Connect();
  Trickle("GET", "a", 14s);
  ASSERT_THAT(Trickle("INCR", "a", 2s), Each(":1"));
  LoseAndConnect();
  Trickle("GET", "a", 12s);
  gateway.Restart();
  Trickle("GET", "a", 2s);
  EXPECT_THAT(Trickle("INCR", "a", 2s), Each(StartsWith("-UNCERTAIN")));
}

TEST_F(GatewaySlowRepeats, WritesAreKnownBehindManyThatWereRefusedTheFirstTime) {
  Connect();
  LoseAndConnect(kInMulti);
  ASSERT_THAT(Trickle("INCR", "a", 9s), Each(HasSubstr("the rest of")));
  Trickle("GET", "a", 3s);
  world.RunFor(1s);
  ASSERT_THAT(Trickle("INCR", "b", 2s), Each(":1"));
  gateway.Restart();
  LoseAndConnect();
  EXPECT_THAT(Trickle("INCR", "a", 9s), Each(":1"));
  Trickle("GET", "a", 3s);
  EXPECT_THAT(Trickle("INCR", "b", 2s), Each(StartsWith("-UNCERTAIN")));
}

TEST_F(GatewaySlowRepeats, RefusalsForALostMultiAreNotCountedAsRepeats) {
  Connect();
  LoseAndConnect(kInMulti);
  ASSERT_THAT(Trickle("INCR", "a", 9s), Each(HasSubstr("the rest of")));
  Trickle("GET", "a", 3s);
  world.RunFor(1s);
  ASSERT_THAT(Trickle("INCR", "b", 2s), Each(":1"));
  LoseAndConnect(kInMulti);
  EXPECT_THAT(Trickle("INCR", "a", 9s), Each(HasSubstr("the rest of")));
  Trickle("GET", "a", 3s);
  EXPECT_THAT(Trickle("INCR", "b", 2s), Each(StartsWith("-UNCERTAIN")));
}

TEST_F(GatewaySlowRepeats, WritesAreKnownBehindAFewSmallPieces) {
  Connect();
  for (const std::string reply : {":1", "-UNCERTAIN"}) {
    ASSERT_THAT(Trickle("INCR", "a", 11s), Each(StartsWith(reply)));
    ASSERT_THAT(Trickle("INCR", "b", 600ms, /*size=*/1), Each(StartsWith(reply)));
    ASSERT_THAT(Trickle("INCR", "c", 1s), Each(StartsWith(reply)));
    LoseAndConnect();
  }
}

TEST_F(GatewaySlowRepeats, AClientWhoseCallsAreMostlySmallIsFreeAfterTenSeconds) {
  Connect();
  ASSERT_THAT(Trickle("INCR", "a", 2s), Each(":1"));
  LoseAndConnect();
  ASSERT_THAT(Trickle("INCR", "a", 200ms), Each(StartsWith("-UNCERTAIN")));
  Trickle("GET", "a", 10s, /*size=*/1);
  EXPECT_THAT(Trickle("INCR", "a", 200ms), Each(":2"));
}

TEST_F(GatewaySlowRepeats, WritesAreKnownBehindManyThatAnOutageKeptFromLeaving) {
  const std::string down = cluster.TagIn(0);
  const std::string up = KeyElsewhere(down);
  const std::vector<std::string> killed = {cluster.controllers().front(), cluster.OwnerOf(down)};
  Connect();
  ASSERT_THAT(Trickle("GET", up, 200ms), Each("(nil)"));
  for (const std::string& name : killed) cluster.host(name).Kill();
  world.RunFor(10ms);
  ASSERT_THAT(Trickle("INCR", down, 200ms, /*size=*/6000), Each(StartsWith("-CLUSTERDOWN")));
  ASSERT_THAT(Trickle("INCR", up, 1s), Each(":1"));
  for (const std::string& name : killed) Start(name);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  LoseAndConnect();
  ASSERT_THAT(Trickle("INCR", down, 12s), Each(":1"));
  EXPECT_THAT(Trickle("INCR", up, 1s), Each(StartsWith("-UNCERTAIN")));
}

TEST_F(GatewaySlowRepeats, WritesAreKnownAmongMoreThatWereRefusedTheFirstTime) {
  Connect();
  LoseAndConnect("MULTI\r\nINCR {refused}\r\n");
  for (const std::string reply : {":1", "-UNCERTAIN"}) {
    for (int turn = 0; turn < 22; ++turn) {
      const std::string name = std::to_string(turn) + "-";
      ASSERT_THAT(Trickle("INCR", "{run}" + name, 200ms), Each(StartsWith(reply))) << turn;
      Trickle("INCR", "{refused}" + name, 400ms);
    }
    LoseAndConnect();
    world.RunFor(3s);
  }
}

TEST_F(GatewaySlowRepeats, AClientThatWritesOtherThingsIsFreeAfterTenSeconds) {
  Connect();
  ASSERT_THAT(Trickle("INCR", "a", 2s), Each(":1"));
  LoseAndConnect();
  EXPECT_THAT(Trickle("INCR", "b", 11s), Each(":1"));
  EXPECT_THAT(Trickle("INCR", "a", 2s), Each(":2"));
}

TEST_F(GatewaySlowRepeats, SoIsAReaderThatPauses) {
  Connect();
  ASSERT_THAT(Trickle("INCR", "a", 2s), Each(":1"));
  LoseAndConnect();
  Trickle("GET", "a", 11s);
  world.RunFor(500ms);
  EXPECT_THAT(Trickle("INCR", "a", 2s), Each(":2"));
}

TEST_F(GatewaySlowRepeats, AThirdAttemptIsKnownThoughALostMultiRefusedTheSecond) {
  Connect();
  ASSERT_THAT(Trickle("INCR", "a", 12s), Each(":1"));
  LoseAndConnect(kInMulti);
  ASSERT_THAT(Trickle("INCR", "a", 9s), Each(HasSubstr("the rest of")));
  Trickle("GET", "a", 3s);
  LoseAndConnect();
  EXPECT_THAT(Trickle("INCR", "a", 12s), Each(StartsWith("-UNCERTAIN")));
}

}  // namespace
}  // namespace tercet::whole::gateway_slow_repeats_test
