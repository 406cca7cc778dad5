// What a refusal holds back, and what lifts its fence.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/slot.h"
#include "resp/ordering.h"

namespace tercet::resp::fence_test {
namespace {

using testing::Each;
using testing::ElementsAre;

TEST_F(Ordering, NoWriteIsAcceptedBehindARetriedRefusal) {
  backend.Hold(SlotOf("k"));
  SendAll({"SET k 1", "GET k", "SET k 2", "SET other 3"});
  backend.FailWaiting(SlotOf("k"), {Code::kUnavailable, "no owner"});
  EXPECT_THAT(client.Next(4), ElementsAre(kDown, kDown, kDown, "+OK"));
  EXPECT_EQ(client.Call("SET k 1"), kDown);
  EXPECT_EQ(client.Next().text, "closed");
  EXPECT_EQ(Connect().Call("SET k 1"), "+OK");
}

TEST_F(Ordering, ARefusalAlsoCoversWritesUnreadInAPausedSocket) {
  backend.Hold(SlotOf("k"));
  SendAll({"SET k first"});
  backend.SetAccepting(false);
  constexpr size_t kWrites = 50'000;  // More than the socket's buffers hold.
  SendAll(Lines(kWrites, "SET k later"));
  backend.FailWaiting(SlotOf("k"), {Code::kMoved, ""});
  world.RunFor(1s);
  backend.SetAccepting(true);
  EXPECT_THAT(client.Next(1 + kWrites), Each("-MOVED 7629 write-1:6380"));
  EXPECT_EQ(backend.Get("k"), std::nullopt);
}

TEST_F(Ordering, NoPauseLiftsTheFence) {
  for (const Code code : {Code::kMoved, Code::kUnavailable}) {
    TestClient& slow = Connect();
    backend.Hold(SlotOf("k"));
    slow.SendRaw("SET k 1\r\nSET k ");
    world.RunFor(100ms);
    backend.FailWaiting(SlotOf("k"), {code, "no owner"});
    world.RunFor(1min);
    slow.SendRaw("2\r\n");
    EXPECT_EQ(slow.Next(2).back(), code == Code::kMoved ? kAsk : kDown);
    EXPECT_EQ(slow.Next().text, "closed");
  }
  EXPECT_EQ(backend.Get("k"), std::nullopt);
}

TEST_F(Ordering, TheFenceLiftsWithTheLastCommandThatReturnsBehindAsking) {
  BeRefused();
  EXPECT_THAT(client.Pipeline({"SET k 2", "MULTI", "SET k 3", "EXEC"}), ElementsAre(kAsk, "+OK", "+QUEUED", kAsk));
  EXPECT_THAT(client.Pipeline({"ASKING", "SET k 2", "GET k"}), ElementsAre("+OK", "+OK", kAsk));
  EXPECT_THAT(client.Pipeline({"ASKING", "MULTI", "SET k 3", "EXEC", "ASKING", "GET k", "INCR k"}),
              ElementsAre("+OK", "+OK", "+QUEUED", "[+OK]", "+OK", "3", ":4"));
  world.RunFor(1min);
  EXPECT_EQ(client.Call("INCR k"), ":5");
}

TEST_F(Ordering, AClientThatAnswersEveryAskKeepsItsConnectionThoughOneIsAlwaysOpen) {
  BeRefused();
  EXPECT_EQ(client.Call("INCR k"), kAsk);
  for (int i = 1; i <= 100; ++i) {
    world.RunFor(100ms);
    ASSERT_THAT(client.Pipeline({"INCR k", "ASKING", "INCR k"}), ElementsAre(kAsk, "+OK", fmt::format(":{}", i)));
  }
}

TEST_F(Ordering, APipelineThatBeginsAfterTheSlotIsBackIsNotSentTwoWays) {
  BeRefused();
  EXPECT_EQ(client.CallWords({"SET", "k", std::string(3000, 'v')}), kAsk);
  EXPECT_EQ(client.Call("SET k new"), kAsk);
}

TEST_F(Ordering, NorIsOneThatFindsAnotherSlotsCommandUnderWay) {
  backend.Hold(SlotOf("a"));
  backend.Hold(SlotOf("k"));
  SendAll({"SET k 1", "SET a 1"});
  backend.FailWaiting(SlotOf("k"), {Code::kMoved});
  EXPECT_EQ(client.Next().text, kMoved);
  SendAll({"SET k old"});
  backend.Release(SlotOf("a"));
  EXPECT_THAT(client.Next(2), ElementsAre("+OK", kAsk));
  EXPECT_EQ(client.Call("SET k new"), kAsk);
}

TEST_F(Ordering, AnAskThatIsIgnoredBehindOneThatWasAnsweredKeepsNoRedirectForGood) {
  BeRefused();
  EXPECT_THAT(client.Pipeline({"SET k 1", "SET k 2"}), Each(kAsk));
  backend.Hold(SlotOf("k"));
  SendAll({"ASKING", "SET k 1"});
  backend.FailWaiting(SlotOf("k"), {Code::kMoved});
  EXPECT_THAT(client.Next(2), ElementsAre("+OK", kMoved));
  for (int calls = 0; client.Call("SET k 3") != "closed"; world.RunFor(500ms)) ASSERT_LT(++calls, 6);
}

TEST_F(Ordering, AskingProvesNothingAboutALaterRefusal) {
  BeRefused();
  EXPECT_THAT(client.Pipeline({"ASKING", "SET k 2", "SET k 3"}), ElementsAre("+OK", kAsk, kAsk));
  backend.Hold(SlotOf("k"));
  SendAll({"ASKING", "SET k 2"});
  backend.FailWaiting(SlotOf("k"), {Code::kMoved});
  EXPECT_THAT(client.Next(2), ElementsAre("+OK", "-MOVED 7629 write-1:6380"));
  EXPECT_THAT(client.Pipeline({"ASKING", "SET k 3"}), ElementsAre("+OK", kMoved));
  EXPECT_EQ(backend.Get("k"), std::nullopt);
}

TEST_F(Ordering, ALaterCommandIsNotAskedHomeAheadOfOneWhoseAskHasBecomeVoid) {
  BeRefused();
  EXPECT_THAT(client.Pipeline({"SET k 2", "SET k 3"}), Each(kAsk));
  backend.Hold(SlotOf("k"));
  SendAll({"ASKING", "SET k 2"});
  backend.FailWaiting(SlotOf("k"), {Code::kMoved});
  EXPECT_THAT(client.Next(2), ElementsAre("+OK", kMoved));
  EXPECT_EQ(client.Call("SET k 4"), kMoved);
  EXPECT_THAT(client.Pipeline({"ASKING", "SET k 3"}), ElementsAre("+OK", kMoved));
  EXPECT_EQ(client.Call("SET k 2"), kAsk);
  EXPECT_THAT(client.Pipeline({"ASKING", "SET k 2", "SET k 3", "SET k 4"}), Each("+OK"));
}

TEST_F(Ordering, NoCommandIsRedirectedPastAnOutage) {
  BeRefused({Code::kUnavailable, "no owner"});
  backend.Hold(SlotOf("k"));
  EXPECT_EQ(client.Call("SET k 2"), kDown);
  SetOwner(1, "write-2");
  EXPECT_EQ(client.Call("SET k 2"), kDown);
  SetOwner(1, "write-1");
  EXPECT_EQ(client.Call("SET k 2"), kDown);
  world.RunFor(5s);
  EXPECT_EQ(client.Call("PING"), "+PONG");
  SetOwner(1, "write-2");
  world.RunFor(1100ms);
  EXPECT_EQ(world.counter("resp.closed_to_lift_fence"), 1);
  EXPECT_EQ(client.Next().text, "closed");
}

TEST_F(Ordering, ARedirectedReadDoesNotMakeAnOutageForgotten) {
  backend.read_error = Error{Code::kUnavailable, "no owner"};
  EXPECT_EQ(client.Call("GET k"), kDown);
  backend.read_error = Error{Code::kMoved};
  EXPECT_EQ(client.Call("GET k"), kMoved);
  EXPECT_EQ(client.Call("DEL k"), kDown);
}

TEST_F(Ordering, NoScanPassesAWriteThatAnOutageRefused) {
  backend.Hold(SlotOf("k"));
  SendAll({"SET k 1", "PREFIX ''", "SCAN 0", "DBSIZE", "SET other 2"});
  backend.FailWaiting(SlotOf("k"), {Code::kUnavailable, "no owner"});
  EXPECT_THAT(client.Next(5), ElementsAre(kDown, kDown, kDown, kDown, "+OK"));
  EXPECT_EQ(Connect().Call("PREFIX ''"), "[other 2]");
}

TEST_F(Ordering, ScansOfTwoKindsThatWaitTogetherMeetAnOutageOnceForEachKind) {
  backend.hold_reads = true;
  backend.read_error = Error{Code::kUnavailable, "no owner"};
  SendAll({"RANGE a b", "SCAN 0", "RANGE a b", "SCAN 0"});
  for (int kind = 0; kind < 2; ++kind) {
    world.RunFor(6s);
    backend.AnswerHeldRead(0);
  }
  EXPECT_THAT(client.Next(4), Each(kDown));
}

TEST_F(Ordering, ScansMeetAnOutageOnceThoughAReadBetweenThemWaitsForItToo) {
  backend.hold_reads = true;
  backend.read_error = Error{Code::kUnavailable, "no owner"};
  SendAll({"RANGE a b", "GET k", "RANGE a b"});
  for (const Duration wait : {6s, 1s}) {
    world.RunFor(wait);
    backend.AnswerHeldRead(0);
  }
  EXPECT_THAT(client.Next(3), Each(kDown));
}

TEST_F(Ordering, NoWriteIsAcceptedBehindARefusedRead) {
  backend.Put("k", "old");
  backend.read_error = Error{Code::kUnavailable, "no owner"};
  EXPECT_EQ(client.Call("GET k"), kDown);
  backend.read_error.reset();
  EXPECT_THAT(client.Pipeline({"GET k", "DEL k", "GET k"}), ElementsAre("old", kDown, kDown));
  EXPECT_EQ(backend.Get("k"), "old");
}

TEST_F(Ordering, NorBehindOneThatWasRefusedBeforeTheFirstMap) {
  backend.Put("{k}", "unread");
  for (const char* read : {"GET {k}", "MGET {k}", "PREFIX {k}"}) {
    TestClient& early = Connect();
    const auto shards = std::exchange(map.shards, {});
    EXPECT_THAT(early.Pipeline({read, "SCAN 0", "DBSIZE", "RANGE a z"}), Each(testing::StartsWith("-CLUSTERDOWN")));
    map.shards = shards;
    EXPECT_THAT(early.Call("DEL {k}"), testing::StartsWith("-CLUSTERDOWN")) << read;
  }
}

TEST_F(Ordering, ANodeThatHearsNoControllerSendsAStuckClientToFetchTheMap) {
  backend.read_error = Error{Code::kUnavailable, "no owner"};
  for (int i = 0; i < 6; ++i) EXPECT_EQ(client.Call("GET k"), kDown);
  map.control = ControlState::kDown;
  for (int i = 0; i < 2; ++i) EXPECT_EQ(client.Call("GET k"), kDown);
  EXPECT_EQ(client.Call("GET k"), "-MOVED 7629 write-1:6380");
}

TEST_F(Ordering, ANodeThatHearsNoControllerRedirectsNoLaterPieceOfARefusedPipeline) {
  BeRefused({Code::kUnavailable, "no owner"});
  backend.Hold(SlotOf("k"));
  map.control = ControlState::kDown;
  for (int piece = 0; piece < 20; ++piece) EXPECT_EQ(client.CallWords({"SET", "k", std::string(6000, 'v')}), kDown);
}

TEST_F(Ordering, AClientThatRetriesAtOnceLosesOnlyOneTry) {
  BeRefused();
  EXPECT_EQ(client.Call("SET k 1"), kAsk);
  EXPECT_THAT(client.Pipeline({"ASKING", "SET k 1"}), Each("+OK"));
  EXPECT_EQ(client.Call("SET k 2"), "+OK");
}

TEST_F(Ordering, ARefusalThatNobodyRetriesFencesNothing) {
  backend.Hold(SlotOf("k"));
  SendAll({"SET k 1", "GET k", "SET k 2"});
  backend.FailWaiting(SlotOf("k"), {Code::kOverloaded, "debt"});
  EXPECT_THAT(client.Next(3), ElementsAre("-OVERLOADED debt", "nil", "+OK"));
}

}  // namespace
}  // namespace tercet::resp::fence_test
