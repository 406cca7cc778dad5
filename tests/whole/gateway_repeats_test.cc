// A library that hangs up on a pipeline which an outage holds, and sends it again, applies no write twice.

#include "resp/protocol/bounds.h"
#include "whole/harness/gateway_script.h"

namespace tercet::whole::gateway_repeats_test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;
using Pipeline = std::vector<probe::Command>;

class GatewayRepeats : public GatewayScript {
 protected:
  GatewayRepeats() : GatewayScript({}, {.threads = 2}) {}

  // The owner of `held` dies, and no controller replaces it.
  void SetUp() override {
    GatewayScript::SetUp();
    healthy = KeyElsewhere(held);
    for (PlainClient* client : {&app, &other}) ASSERT_EQ(client->Call({"GET", held}), "(nil)");
    owner_ = cluster.OwnerOf(held);
    cluster.host(cluster.controllers().front()).Kill();
    cluster.host(owner_).Kill();
    world.RunFor(10ms);
  }
  void EndOutage() {
    Start(cluster.controllers().front());
    Start(owner_);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }

  static void Send(PlainClient& client, const Pipeline& pipeline) {
    for (const probe::Command& command : pipeline) client.Send(command);
  }
  static std::vector<std::string> Replies(PlainClient& client, size_t count) {
    std::vector<std::string> replies(count);
    for (std::string& reply : replies) reply = client.Next();
    return replies;
  }
  void NameLibrary(const std::string& name) { ASSERT_EQ(app.Call({"CLIENT", "SETINFO", "LIB-NAME", name}), "OK"); }
  void GiveUpOn(const Pipeline& pipeline) {
    Send(app, pipeline);
    world.RunFor(1s);
    app.Close();
  }

  const std::string held = "held";
  std::string healthy;
  PlainClient other{cluster, gateway};

 private:
  std::string owner_;
};

TEST_F(GatewayRepeats, AConditionDoesNotMakeATransactionHarmlessToRepeat) {
  const Pipeline pipeline = {{"MULTI"}, {"INCR", healthy}, {"EXEC", "IFNEWER", healthy, "1"}, {"GET", held}};
  GiveUpOn(pipeline);
  Send(other, pipeline);
  world.RunFor(1s);
  EndOutage();
  EXPECT_THAT(Replies(other, 4), ElementsAre("OK", "QUEUED", StartsWith("-UNCERTAIN"), "(nil)"));
  EXPECT_EQ(other.Call({"GET", healthy}), "1");
}

TEST_F(GatewayRepeats, APipelineThatIsSentAgainAfterATimeoutIsNotRunAgain) {
  const Pipeline pipeline = {{"INCR", healthy}, {"INCR", held}, {"INCR", healthy}, {"GET", healthy}};
  GiveUpOn(pipeline);
  Send(other, pipeline);
  world.RunFor(1s);
  EndOutage();
  const auto uncertain = StartsWith("-UNCERTAIN");
  EXPECT_THAT(Replies(other, 4), ElementsAre(uncertain, ":1", uncertain, "2"));

  world.RunFor(gateway::SenderQuarantine::kLength);
  Send(other, pipeline);
  EXPECT_THAT(Replies(other, 4), ElementsAre(":3", ":2", ":4", "4"));
}

TEST_F(GatewayRepeats, ItIsKnownThoughItOvertakesTheCloseAndComesInPieces) {
  Send(app, {{"INCR", held}, {"INCR", healthy}});
  world.RunFor(1s);
  other.Send({"INCR", held});
  world.RunFor(1ms);
  app.Close();
  world.RunFor(20ms);
  other.Send({"INCR", healthy});
  EXPECT_THAT(Replies(other, 2), ElementsAre(StartsWith("-CLUSTERDOWN"), StartsWith("-UNCERTAIN")));
  EXPECT_EQ(other.Call({"GET", healthy}), "1");
}

TEST_F(GatewayRepeats, APipelineOfWhichNothingWasSentJustWaitsAgain) {
  Send(app, {{"INCR", held}, {"GET", healthy}});
  world.RunFor(2s);
  app.Close();
  Send(other, {{"INCR", held}, {"GET", healthy}});
  world.RunFor(1s);
  EndOutage();
  EXPECT_THAT(Replies(other, 2), ElementsAre(":1", "(nil)"));
}

TEST_F(GatewayRepeats, WhatALongPipelineHadNotReachedIsNeverRun) {
  Pipeline pipeline(2 * resp::kMaxCommandsInFlight, {"INCR", healthy});
  pipeline.front() = {"INCR", held};
  GiveUpOn(pipeline);
  Send(other, pipeline);
  EndOutage();
  EXPECT_EQ(other.Next(), ":1");
  EXPECT_THAT(Replies(other, pipeline.size() - 1), Each(StartsWith("-UNCERTAIN")));
  world.RunFor(1s);
  EXPECT_LT(std::stoul(other.Call({"GET", healthy})), resp::kMaxCommandsInFlight);
}

TEST_F(GatewayRepeats, APieceThatWasAnsweredBeforeTheNextCameBelongsToThePipeline) {
  Pipeline pipeline(4000, {"INCR", healthy});
  pipeline.front() = {"SET", healthy, "0"};
  for (size_t i = 0; i < pipeline.size(); ++i) {
    app.Send(pipeline[i]);
    if (i % 200 == 199) world.RunFor(100ms);
  }
  GiveUpOn({{"INCR", held}});
  Send(other, pipeline);
  EXPECT_THAT(Replies(other, pipeline.size()), Each(StartsWith("-UNCERTAIN")));
}

TEST_F(GatewayRepeats, ARepeatThatStallsTooIsKnownTheThirdTime) {
  Pipeline pipeline(2 * resp::kMaxCommandsInFlight, {"INCR", held});
  pipeline.front() = {"INCR", healthy};
  GiveUpOn(pipeline);
  for (size_t i = 0; i < pipeline.size(); ++i) {
    other.Send(pipeline[i]);
    if (i % 256 == 255) world.RunFor(1ms);
  }
  world.RunFor(1s);
  other.Close();
  PlainClient third(cluster, gateway);
  Send(third, pipeline);
  EXPECT_THAT(third.Next(), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayRepeats, ARepeatThatStallsBeforeItsFirstWriteIsKnownTheThirdTime) {
  const Pipeline pipeline = {{"RANGE", "a", "b"}, {"INCR", healthy}, {"RANGE", "a", "b"}, {"GET", held}};
  Send(app, pipeline);
  ASSERT_THAT(Replies(app, 2), ElementsAre(StartsWith("-CLUSTERDOWN"), ":1"));
  app.Send(pipeline.back());
  world.RunFor(1s);
  app.Close();
  Send(other, pipeline);
  world.RunFor(1s);
  other.Close();
  PlainClient third(cluster, gateway);
  Send(third, pipeline);
  EndOutage();
  EXPECT_THAT(Replies(third, 2).back(), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayRepeats, AClientMayGiveUpJustAfterSomeRepliesHaveCome) {
  const Pipeline pipeline = {{"INCR", healthy}, {"GET", held}, {"RANGE", "a", "b"}};
  Send(app, pipeline);
  ASSERT_THAT(Replies(app, 2), ElementsAre(":1", StartsWith("-CLUSTERDOWN")));
  app.Close();
  Send(other, pipeline);
  EXPECT_THAT(other.Next(), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayRepeats, AClientThatHasPausedIsNoLongerRepeating) {
  Pipeline pipeline(400, {"INCR", healthy});
  pipeline.push_back({"INCR", held});
  GiveUpOn(pipeline);
  pipeline.resize(200);
  Send(other, pipeline);
  EXPECT_THAT(Replies(other, pipeline.size()), Each(StartsWith("-UNCERTAIN")));
  world.RunFor(gateway::SenderQuarantine::kLength);
  EXPECT_EQ(other.Call({"SET", healthy, "new"}), "OK");
}

TEST_F(GatewayRepeats, NorIsAPipelineThatWasAnsweredLongBeforeAPieceOfTheStalledOne) {
  const probe::Command large = {"SET", healthy, std::string(3 * kKiB, 'v')};
  ASSERT_EQ(app.Call(large), "OK");
  world.RunFor(6s);
  GiveUpOn({{"INCR", held}, {"GET", healthy}});
  EXPECT_EQ(other.Call(large), "OK");
}

TEST_F(GatewayRepeats, ACheckAndSetMayComeAgainWithOtherBytesAndMoreThanOnce) {
  const auto check_and_set = [&](const std::string& value) {
    return Pipeline{{"WATCH", healthy}, {"MULTI"}, {"SET", healthy + value, value}, {"EXEC"}};
  };
  Pipeline first = check_and_set("5");
  first.push_back({"GET", held});
  GiveUpOn(first);
  for (const char* value : {"10", "15"}) {
    PlainClient again(cluster, gateway);
    Send(again, check_and_set(value));
    EXPECT_THAT(Replies(again, 4).back(), StartsWith("-UNCERTAIN"));
  }
  EXPECT_EQ(other.Call({"MGET", healthy + "5", healthy + "10", healthy + "15"}), "[5, (nil), (nil)]");
}

TEST_F(GatewayRepeats, OnlyTheWritesOfTheUnfinishedCallAreFenced) {
  NameLibrary("redis-py");
  ASSERT_EQ(app.Call({"INCR", healthy + "earlier"}), ":1");
  const probe::Command lost = {"MSET", healthy + "a", "1", healthy + "b", "1"};
  GiveUpOn({lost, {"GET", healthy + "read"}, {"GET", held}});
  EXPECT_EQ(other.Call({"INCR", healthy + "earlier"}), ":2");
  EXPECT_EQ(other.Call({"INCR", healthy + "read"}), ":1");
  EXPECT_EQ(other.Call({"MSET", healthy + "a", "1", healthy + "b", "2"}), "OK");
  EXPECT_THAT(other.Call(lost), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayRepeats, AVersionedWriteIsFencedOnlyIfItsCallWentOnToClearTheVersion) {
  const auto versioned = [&](const char* key, const char* version = "7") {
    return probe::Command{"SET", healthy + key, "old", "IFNEWER", version};
  };
  GiveUpOn({versioned("a"), versioned("b"), {"SET", healthy + "a", "reset"}, {"GET", held}});
  EXPECT_EQ(other.Call(versioned("b")), "(nil)");
  EXPECT_THAT(other.Call(versioned("a")), StartsWith("-UNCERTAIN"));
  EXPECT_EQ(other.Call({"GET", healthy + "a"}), "reset");
  EXPECT_EQ(PlainClient(cluster, gateway).Call(versioned("a", "8")), "OK");
}

TEST_F(GatewayRepeats, TheEndOfATransactionThatNeverLeftDoesNotRunAlone) {
  const Pipeline transaction = {{"MULTI"}, {"INCR", "{held}a"}, {"INCR", "{held}b"}, {"EXEC"}};
  GiveUpOn(transaction);
  EXPECT_THAT(other.Call(transaction[2]), StartsWith("-UNCERTAIN"));
  PlainClient again(cluster, gateway);
  Send(again, transaction);
  EndOutage();
  EXPECT_EQ(Replies(again, 4).back(), "[:1, :1]");
}

TEST_F(GatewayRepeats, APipelineThatTakesHalfAMinuteToArriveIsKnownFromItsStartToItsEnd) {
  NameLibrary("redis-py");
  const auto trickle = [&](PlainClient& client) {
    for (int i = 0; i < 15'000; ++i) {
      client.Send({"INCR", healthy + std::to_string(i)});
      if (i % 100 == 99) world.RunFor(200ms);
    }
  };
  trickle(app);
  GiveUpOn({{"GET", held}});
  trickle(other);
  EXPECT_EQ(std::ranges::count_if(Replies(other, 15'000), testing::Matches(StartsWith("-UNCERTAIN"))), 15'000);
}

// The first repeat is cut off before it has got as far as the original.
TEST_F(GatewayRepeats, ALongRepeatThatIsLostTooIsKnownTheThirdTimeThoughAReloadComesBetween) {
  const auto trickle = [&](PlainClient& client, int count) {
    for (int i = 0; i < count; ++i) {
      client.Send({"INCR", healthy + std::to_string(i)});
      if (i % 100 == 99) world.RunFor(200ms);
    }
  };
  trickle(app, 8000);
  GiveUpOn({{"GET", held}});
  trickle(other, 7000);
  gateway.Restart();
  other.Send({"GET", held});
  world.RunFor(1s);
  other.Close();
  PlainClient third(cluster, gateway);
  trickle(third, 8000);
  EXPECT_EQ(std::ranges::count_if(Replies(third, 8000), testing::Matches(StartsWith("-UNCERTAIN"))), 8000);
}

TEST_F(GatewayRepeats, RepeatsThatAreAllLostKeepTheirFenceForAMinute) {
  const Pipeline pipeline(100, {"INCR", healthy});
  Send(app, pipeline);
  GiveUpOn({{"GET", held}});
  const Instant lost = world.Now();
  for (bool refused = true; refused; world.RunFor(2s)) {
    ASSERT_LT(world.Now() - lost, 64s);
    PlainClient again(cluster, gateway);
    Send(again, pipeline);
    refused = again.Next().starts_with("-UNCERTAIN");
    again.stream().Write("GET ");
    world.RunFor(200ms);
  }
  EXPECT_GT(world.Now() - lost, 60s);
}

TEST_F(GatewayRepeats, AClientThatNeverBacksOffIsRefusedForTenSeconds) {
  const Pipeline pipeline(100, {"INCR", healthy});
  Send(app, pipeline);
  GiveUpOn({{"GET", held}});
  const Instant lost = world.Now();
  do {
    Send(other, pipeline);
    world.RunFor(20ms);
    ASSERT_LT(world.Now() - lost, 11s);
  } while (Replies(other, pipeline.size()).back().starts_with('-'));
  EXPECT_GT(world.Now() - lost, 10s);
}

TEST_F(GatewayRepeats, ReloadsDoNotMakeAWriteYounger) {
  NameLibrary("Lettuce");
  ASSERT_EQ(app.Call({"INCR", healthy}), ":1");
  for (int second = 0; second < 8; ++second) {
    gateway.Restart();
    world.RunFor(1s);
    ASSERT_EQ(app.Call({"INCR", healthy + std::to_string(second)}), ":1");
  }
  world.ResetConnections(gateway.host(), gateway.host());
  world.RunFor(10ms);
  EXPECT_EQ(PlainClient(cluster, gateway).Call({"INCR", healthy}), ":2");
  EXPECT_THAT(PlainClient(cluster, gateway).Call({"INCR", healthy + "7"}), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayRepeats, ACallThatOnlyReadFencesNothing) {
  NameLibrary("go-redis(,go1.22)");
  ASSERT_EQ(app.Call({"INCR", healthy}), ":1");
  GiveUpOn({{"GET", held}});
  EXPECT_EQ(other.Call({"INCR", healthy}), ":2");
}

TEST_F(GatewayRepeats, SmallPiecesBetweenLargeOnesBelongToThePipelineOfALibraryThatBuffers) {
  NameLibrary("redis-py");
  for (const char* key : {"a", "b"}) {
    ASSERT_EQ(app.Call({"INCR", healthy + key}), ":1");
    ASSERT_EQ(app.Call({"SET", healthy, std::string(7 * kKiB, 'v')}), "OK");
  }
  GiveUpOn({{"GET", held}});
  for (const char* key : {"a", "b"})
    EXPECT_THAT(PlainClient(cluster, gateway).Call({"INCR", healthy + key}), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayRepeats, ManyWritesToAFewKeysDoNotFenceTheirSlot) {
  Pipeline pipeline;
  for (size_t i = 0; i < 1024; ++i) pipeline.push_back({"INCR", healthy + std::to_string(i % 100)});
  pipeline.push_back({"GET", held});
  GiveUpOn(pipeline);
  EXPECT_EQ(other.Call({"INCR", healthy + "other"}), ":1");
  EXPECT_THAT(other.Call(pipeline.front()), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayRepeats, ALongCallFencesNoOtherWriteOfItsSlot) {
  Pipeline pipeline;
  for (size_t i = 0; i < 20'000; ++i) pipeline.push_back({"INCR", healthy + std::to_string(i)});
  Send(app, pipeline);
  GiveUpOn({{"GET", held}});
  EXPECT_EQ(other.Call({"INCR", healthy + "other"}), ":1");
  for (const probe::Command& command : {pipeline.front(), pipeline.back()})
    EXPECT_THAT(PlainClient(cluster, gateway).Call(command), HasSubstr("may be a repeat"));
}

TEST_F(GatewayRepeats, TheSlotsAreFencedOfWritesThatAreTooManyToKeep) {
  GatewayHost small(cluster, {.memory_bytes = 2 * kMiB});
  PlainClient lost(cluster, small);
  Pipeline pipeline = {{"SET", healthy, "old", "IFNEWER", "7"}, {"SET", healthy, "reset"}};
  for (size_t i = 0; i < 20'000; ++i) pipeline.push_back({"INCR", healthy + std::to_string(i)});
  Send(lost, pipeline);
  ASSERT_EQ(Replies(lost, pipeline.size()).back(), ":1");
  lost.Send({"GET", held});
  world.RunFor(1s);
  EXPECT_LE(small.shared().mark_bytes, 2 * kMiB / 16);
  lost.Close();
  for (const probe::Command& command : {pipeline[0], pipeline[2], pipeline.back(), {"INCR", healthy + "other"}})
    EXPECT_THAT(PlainClient(cluster, small).Call(command), HasSubstr("may be a repeat"));
  EXPECT_EQ(small.shared().mark_bytes, 0U);
}

TEST_F(GatewayRepeats, AClientThatHangsUpAtOnceIsFencedOnlyInTheFirstCallOfAConnection) {
  ASSERT_EQ(other.Call({"INCR", healthy}), ":1");
  Send(app, {{"INCR", healthy}, {"GET", held}});
  world.RunFor(60ms);
  app.Close();
  world.RunFor(1ms);
  PlainClient again(cluster, gateway);
  ASSERT_EQ(again.Call({"CLIENT", "SETNAME", "again"}), "OK");
  EXPECT_THAT(again.Call({"INCR", healthy}), StartsWith("-UNCERTAIN"));
  EXPECT_EQ(other.Call({"INCR", healthy}), ":3");
  EXPECT_EQ(PlainClient(cluster, gateway).Call({"INCR", healthy + "other"}), ":1");
  world.RunFor(500ms);
  EXPECT_EQ(again.Call({"INCR", healthy}), ":4");
}

TEST_F(GatewayRepeats, AClientThatQuitsIsNotFenced) {
  GiveUpOn({{"INCR", healthy}, {"GET", held}, {"QUIT"}});
  EXPECT_EQ(other.Call({"INCR", healthy}), ":2");
}

TEST_F(GatewayRepeats, AClientThatHangsUpJustTooLateToHaveCancelledIsFenced) {
  ASSERT_EQ(other.Call({"INCR", healthy}), ":1");
  Send(app, {{"INCR", healthy}, {"GET", held}});
  world.RunFor(105ms);
  app.Close();
  world.RunFor(1ms);  // Only a stalled call is known to the gateway before its close arrives.
  EXPECT_THAT(other.Call({"INCR", healthy}), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayRepeats, OfALibraryThatSharesItsConnectionOnlyTheUnansweredCommandsAreFenced) {
  NameLibrary("ioredis");
  GiveUpOn({{"INCR", healthy + "answered"}, {"GET", held}, {"INCR", healthy}});
  EXPECT_EQ(other.Call({"INCR", healthy + "answered"}), ":2");
  EXPECT_THAT(other.Call({"INCR", healthy}), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayRepeats, NoWriteOfItsSlotPassesAFencedOne) {
  GiveUpOn({{"INCR", healthy}, {"GET", held}});
  Send(other, {{"INCR", healthy}, {"SET", healthy + "mark", "1", "IFNEWER", "1"}, {"GET", healthy + "mark"}});
  EXPECT_THAT(Replies(other, 3), ElementsAre(StartsWith("-UNCERTAIN"), HasSubstr("behind a fenced write"), "(nil)"));
  world.RunFor(kRest);
  EXPECT_EQ(other.Call({"SET", healthy + "mark", "1"}), "OK");
}

TEST_F(GatewayRepeats, OtherSlotsAndVersionedWritesPassTheFence) {
  GiveUpOn({{"SET", healthy, "1", "IFEQ", "ifnewer"}, {"INCR", held}});
  EXPECT_EQ(other.Call({"SET", healthy + "v", "1", "EX", "100", "IFNEWER", "7"}), "OK");
  EXPECT_EQ(other.Call({"DELIFNEWER", healthy + "v", "8"}), ":1");
  EXPECT_THAT(other.Call({"SET", healthy, "1", "IFEQ", "ifnewer"}), StartsWith("-UNCERTAIN"));
  other.Send({"INCR", "elsewhere"});
  EndOutage();
  EXPECT_EQ(other.Next(), ":1");
}

TEST_F(GatewayRepeats, TheFenceCoversWhatWasWrittenBeforeARestartAndOutlastsAnother) {
  ASSERT_EQ(app.Call({"INCR", healthy}), ":1");
  gateway.Restart();
  world.RunFor(500ms);
  GiveUpOn({{"INCR", held}});
  world.RunFor(1s);
  gateway.Restart();
  EXPECT_EQ(other.Call({"INCR", healthy + "other"}), ":1");
  EXPECT_THAT(other.Call({"INCR", healthy}), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayRepeats, ARepeatThatOutlastsTheFenceIsRefusedToItsEnd) {
  GiveUpOn({{"INCR", healthy}, {"GET", held}});
  world.RunFor(5s);
  Send(other, {{"RANGE", "a", "b"}, {"INCR", healthy}});
  EXPECT_THAT(Replies(other, 2), ElementsAre(StartsWith("-CLUSTERDOWN"), StartsWith("-UNCERTAIN")));
}

TEST_F(GatewayRepeats, TheFenceLastsWhileALibraryKeepsTimingOutBeforeItsRepeat) {
  GiveUpOn({{"INCR", healthy}, {"GET", held}});
  for (int attempt = 0; attempt < 4; ++attempt) {
    PlainClient again(cluster, gateway);
    again.Send({"WATCH", held});
    world.RunFor(5s);
  }
  EXPECT_THAT(other.Call({"INCR", healthy}), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayRepeats, NorIsTheSamePipelineWhileTheFirstIsStillAwaited) {
  Send(app, {{"INCR", healthy}, {"INCR", held}});
  world.RunFor(1s);
  Send(other, {{"INCR", healthy}, {"INCR", held}});
  EXPECT_EQ(other.Next(100ms), ":2");
  EndOutage();
  EXPECT_THAT(Replies(app, 2), Each(StartsWith(":")));
  EXPECT_THAT(other.Next(), StartsWith(":"));
}

TEST_F(GatewayRepeats, AStreamKeepsPaceBesideALongCallThatHasStalled) {
  Send(app, Pipeline(1000, {"INCR", healthy}));
  app.Send({"GET", held});
  world.RunFor(1s);
  for (int i = 0; i < 3000; ++i) {
    other.Send({"INCR", healthy});
    world.RunFor(100us);
  }
  EXPECT_GT(other.replies_waiting(), 2500U);
}

using FreshGatewayRepeats = Script;

TEST_F(FreshGatewayRepeats, AMultiBeforeItsFirstNodeOpensATransactionThatTheClientKnowsOf) {
  for (const std::string& node : cluster.Nodes()) cluster.host(node).Kill();
  GatewayHost gateway(cluster);
  PlainClient client(cluster, gateway);
  ASSERT_EQ(client.Call({"MULTI"}), "OK");
  EXPECT_THAT(client.Call({"INCR", "{k}a"}), StartsWith("-CLUSTERDOWN"));
  for (const std::string& node : cluster.Nodes()) Start(node);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  world.RunFor(2s);
  EXPECT_EQ(client.Call({"INCR", "{k}b"}), "QUEUED");
  EXPECT_THAT(client.Call({"EXEC"}), StartsWith("-EXECABORT"));
  EXPECT_EQ(client.Call({"GET", "{k}b"}), "(nil)");
}

TEST_F(FreshGatewayRepeats, BehindAMultiThatGotAnErrorNoCommandIsQueued) {
  GatewayHost gateway(cluster);
  PlainClient client(cluster, gateway);
  ASSERT_EQ(client.Call({"PING"}), "PONG");
  std::unique_ptr<Stream> stream;
  gateway::ConnectionState state;
  gateway.thread().Release([&](const Stream&) { return state.id == 0; },
                           [&](std::unique_ptr<Stream> own, gateway::ConnectionState known) {
                             stream = std::move(own);
                             state = std::move(known);
                           });
  world.RunFor(10ms);
  state.transaction = probe::EncodeCommand({"MULTI"});
  state.transaction_spoilt = state.multi_refused = true;
  gateway.thread().Adopt(std::move(stream), state);
  EXPECT_THAT(client.Call({"SET", "k", "v"}), HasSubstr("send DISCARD"));
  EXPECT_EQ(client.Call({"DISCARD"}), "OK");
  EXPECT_EQ(client.Call({"SET", "k", "v"}), "OK");
}

TEST_F(FreshGatewayRepeats, WritesThatWaitedForItsFirstNodeAreLeftToTheLastRepeat) {
  for (const std::string& node : cluster.Nodes()) cluster.host(node).Kill();
  GatewayHost gateway(cluster, {.threads = 2});
  for (int attempt = 0; attempt < 2; ++attempt) {
    PlainClient client(cluster, gateway);
    client.Send({"INCR", "n"});
    world.RunFor(1s);
    client.Close();
  }
  PlainClient last(cluster, gateway);
  last.Send({"INCR", "n"});
  for (const std::string& node : cluster.Nodes()) Start(node);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(last.Next(), ":1");
  world.RunFor(1s);
  EXPECT_EQ(last.Call({"GET", "n"}), "1");
}

}  // namespace
}  // namespace tercet::whole::gateway_repeats_test
