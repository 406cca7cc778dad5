#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <random>

#include "base/slot.h"
#include "resp/harness.h"

namespace tercet::resp {
namespace {

using testing::Each;
using testing::ElementsAre;

class Ordering : public testing::Test, public Harness {
 protected:
  void SendAll(const Strings& lines) {
    for (const std::string& line : lines) client.Send(line);
    world.RunFor(100ms);
  }

  // Its write is refused, and the slot can then be served again.
  void BeRefused(const Error& error = {Code::kMoved}) {
    backend.Hold(SlotOf("k"));
    SendAll({"SET k 1"});
    backend.FailWaiting(SlotOf("k"), error);
    ASSERT_THAT(client.Next().text, testing::StartsWith("-"));
  }

  static constexpr const char* kDown = "-CLUSTERDOWN\tno owner";
  static constexpr const char* kAsk = "-ASK 7629 write-1:6380";
  static constexpr const char* kMoved = "-MOVED 7629 write-1:6380";
  TestClient& client = Connect();
};

TEST_F(Ordering, AWaitingSlotHoldsUpNoOther) {
  backend.Hold(SlotOf("a"));
  SendAll({"SET a 1", "INCR a", "GET a", "SET a 9", "SET b 2", "GET b", "SET b 3"});
  EXPECT_THAT(backend.calls, ElementsAre("write", "update", "write", "read", "write"));
  EXPECT_EQ(backend.Get("b"), "3");
  EXPECT_EQ(client.replies_waiting(), 0);
  EXPECT_FALSE(server->idle());
  backend.Release(SlotOf("a"));
  EXPECT_THAT(client.Next(7), ElementsAre("+OK", ":2", "2", "+OK", "+OK", "2", "+OK"));
  EXPECT_TRUE(server->idle());
}

TEST_F(Ordering, AReadThatWentBackwardIsRepeatedBeforeTheNextWrite) {
  backend.Put("k", "old");
  backend.hold_reads = true;
  SendAll({"GET k", "GET k", "SET k mine"});
  ASSERT_EQ(backend.held_reads.size(), 2);
  backend.AnswerHeldRead(1);
  backend.Put("k", "new");
  backend.AnswerHeldRead(0);
  world.RunFor(100ms);
  backend.AnswerHeldRead(0);
  EXPECT_THAT(client.Next(3), ElementsAre("new", "new", "+OK"));
  EXPECT_EQ(world.counter("resp.read_repeated"), 1);
}

TEST_F(Ordering, AScanAcrossShardsIsOrderedAgainstEverything) {
  backend.Hold(SlotOf("a"));
  SendAll({"SET a 1", "PREFIX ''", "SET b 2"});
  EXPECT_THAT(backend.calls, ElementsAre("write"));
  backend.Release(SlotOf("a"));
  EXPECT_THAT(client.Next(3), ElementsAre("+OK", "[a 1]", "+OK"));
}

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
  SendAll(Strings(kWrites, "SET k later"));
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

TEST_F(Ordering, AFencedConnectionIsNotClosedWhileAPipelineTricklesIn) {
  BeRefused({Code::kUnavailable, "no owner"});
  client.SendRaw("INCR ");
  for (int piece = 0; piece < 40; ++piece) {
    world.RunFor(300ms);
    client.SendRaw(piece % 2 == 0 ? "n\r\n" : "INCR ");
  }
  EXPECT_EQ(client.Next(20).back(), ":20");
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

// ioredis has had an ASK open, and has answered others, for over a second.
class BusySlot : public Ordering {
 protected:
  BusySlot() {
    client.Call("CLIENT SETINFO LIB-NAME ioredis");
    BeRefused();
    EXPECT_THAT(client.Pipeline({"SET k 1", "SET k 2"}), Each(kAsk));
    EXPECT_THAT(client.Pipeline({"ASKING", "SET k 1"}), Each("+OK"));
    world.RunFor(950ms);
  }
};

TEST_F(BusySlot, NewCommandsWaitForTheRepeatsAndTheFenceLifts) {
  SendAll({"GET k", "INCR k", "SET other 1", "ASKING", "SET k 2", "INCR k"});
  EXPECT_THAT(client.Next(6), ElementsAre("2", ":3", "+OK", "+OK", "+OK", ":4"));
  EXPECT_THAT(client.Pipeline({"SET k 5", "GET k"}), ElementsAre("+OK", "5"));
}

TEST_F(BusySlot, AClientThatWaitsForItsRepliesFirstGetsAskAndKeepsItsConnection) {
  EXPECT_EQ(client.Call("INCR k"), kAsk);
  EXPECT_THAT(client.Pipeline({"ASKING", "SET k 2", "ASKING", "INCR k"}), ElementsAre("+OK", "+OK", "+OK", ":3"));
}

TEST_F(BusySlot, AClientThatStopsAnsweringIsClosed) {
  for (int i = 0; i < 30; ++i) SendAll({"INCR k"});
  EXPECT_EQ(world.counter("resp.closed_to_lift_fence"), 1);
  EXPECT_EQ(backend.Get("k"), "1");
}

TEST_F(BusySlot, NothingWaitsForRepeatsThatCanNotBeRead) {
  SendAll({"INCR k", "DBSIZE"});
  EXPECT_EQ(client.replies_waiting(), 2);
  EXPECT_EQ(client.Next().text, kAsk);
}

TEST_F(BusySlot, WhatWaitedIsNotAppliedOnceTheClientIsGone) {
  SendAll({"INCR k"});
  client.Close();
  world.RunFor(2s);
  EXPECT_TRUE(server->idle());
  EXPECT_EQ(backend.Get("k"), "1");
}

TEST_F(Ordering, RedisPyLiftsTheFenceWithOneAskingThoughItLeavesOthersUnanswered) {
  client.Call("CLIENT SETINFO LIB-NAME redis-py");
  BeRefused();
  EXPECT_THAT(client.Pipeline({"SET k 2", "SET k 3"}), Each(kAsk));
  world.RunFor(1min);
  EXPECT_EQ(client.Call("SET k 2"), kAsk);
  for (const char* line : {"ASKING", "SET k 2", "SET k 3"}) EXPECT_EQ(client.Call(line), "+OK");
  world.RunFor(1min);
  EXPECT_EQ(client.Call("GET k"), "3");
}

TEST_F(Ordering, RedisPyLiftsTheFenceWithARepeatWhoseAskingCameOnAnotherConnection) {
  TestClient& other = Connect();
  for (TestClient* pooled : {&client, &other}) pooled->Call("CLIENT SETINFO LIB-NAME redis-py");
  BeRefused();
  for (int piece = 0; piece < 3; ++piece) EXPECT_EQ(client.Call("INCR k"), kAsk);
  other.Call("ASKING");
  EXPECT_EQ(client.Call("SET k 2"), kAsk);
  other.Call("ASKING");
  EXPECT_EQ(client.Call("SET k 2"), "+OK");
  EXPECT_EQ(client.Call("INCR k"), ":3");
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

TEST_F(Ordering, AProgramOfNodeJsMayBeBusyForLongBeforeItAnswersAsk) {
  client.Call("CLIENT SETINFO LIB-NAME ioredis");
  BeRefused();
  EXPECT_EQ(client.Call("SET k 1"), kAsk);
  world.RunFor(1min);
  EXPECT_EQ(client.Call("SET other 1"), "+OK");
  world.RunFor(1min);
  EXPECT_THAT(client.Pipeline({"ASKING", "SET k 1", "INCR k"}), ElementsAre("+OK", "+OK", ":2"));
}

TEST_F(Ordering, IoredisKeepsItsConnectionIfItAnswersEveryAskAfterALongBurst) {
  client.Call("CLIENT SETINFO LIB-NAME ioredis");
  BeRefused();
  for (int i = 0; i < 25; ++i) SendAll(Strings(20, "SET k 1"));
  EXPECT_THAT(client.Next(500), Each(kAsk));
  for (int i = 0; i < 500; ++i) ASSERT_THAT(client.Pipeline({"ASKING", "SET k 1"}), Each("+OK"));
  world.RunFor(1min);
  EXPECT_EQ(client.Call("INCR k"), ":2");
}

TEST_F(Ordering, AnAskThatStandsBehindASlowCommandIsNotTakenForIgnored) {
  client.Call("CLIENT SETINFO LIB-NAME node-redis");
  BeRefused();
  backend.Hold(SlotOf("a"));
  SendAll({"SET a 1", "SET k 1"});
  for (int i = 0; i < 40; ++i) SendAll({"SET other 1"});
  backend.Release(SlotOf("a"));
  EXPECT_EQ(client.Next(42)[1], kAsk);
  EXPECT_THAT(client.Pipeline({"ASKING", "SET k 1"}), Each("+OK"));
}

TEST_F(Ordering, NodeRedisIsClosedIfItSeldomSendsAndNeverAnswersAsk) {
  client.Call("CLIENT SETINFO LIB-NAME node-redis");
  BeRefused();
  for (int calls = 0; client.Call("SET k 1") != "closed"; world.RunFor(10s)) ASSERT_LT(++calls, 5);
}

TEST_F(Ordering, AConnectionIsNotClosedSoonAfterAWriteOfAPipelineThatComesInWholeCommands) {
  for (const Code code : {Code::kMoved, Code::kUnavailable}) {
    TestClient& busy = Connect();
    backend.Hold(SlotOf("k"));
    busy.Send("SET k 1");
    world.RunFor(100ms);
    backend.FailWaiting(SlotOf("k"), {code, "no owner"});
    busy.Next();
    busy.Call("SET k 2");
    const Strings piece = {"SET", "other", std::string(60'000, 'v')};
    Instant applied = world.Now();
    int pieces = 0;
    for (std::string reply; reply != "closed"; world.RunFor(50ms)) {
      ASSERT_LT(++pieces, 200);
      reply = busy.CallWords(piece);
      if (reply == "+OK") applied = world.Now();
    }
    EXPECT_GT(world.Now() - applied, 1900ms);
  }
}

class RedisPyAfterAnOutage : public Ordering {
 protected:
  RedisPyAfterAnOutage() {
    client.Call("CLIENT SETINFO LIB-NAME redis-py");
    client.Call("SET other 1");
    BeRefused({Code::kUnavailable, "no owner"});
  }
  // Sends long writes until the connection is closed or the time is up, and returns the last reply.
  std::string KeepWriting(const std::string& key, Duration time) {
    std::string reply;
    for (const Instant end = world.Now() + time; reply != "closed" && world.Now() < end; world.RunFor(200ms)) {
      reply = client.CallWords({"SET", key, std::string(3000, 'v')});
    }
    return reply;
  }
};

TEST_F(RedisPyAfterAnOutage, ItIsClosedIfNothingThatItSendsCanBeAnsweredWithAsk) {
  EXPECT_EQ(KeepWriting("k", 2500ms), kDown);
  EXPECT_EQ(KeepWriting("k", 2500ms), "closed");
}

// Sends a piece every 200 ms without reading, as a slow redis-py does. Returns the replies, and what follows them.
Strings SendSlowPipeline(sim::World& world, TestClient& client, size_t pieces) {
  for (size_t piece = 0; piece < pieces; ++piece) {
    client.SendRaw(EncodeCommand({"SET", "k", std::string(6000, 'v')}));
    world.RunFor(200ms);
  }
  return client.Next(pieces + 1);
}

TEST_F(RedisPyAfterAnOutage, ItIsClosedOnlyAtTheEndOfAPipelineHoweverLongThatIs) {
  Strings expected(300, kDown);
  expected.emplace_back("closed");
  EXPECT_EQ(SendSlowPipeline(world, client, 300), expected);
}

TEST_F(RedisPyAfterAnOutage, NoReplyIsKeptBackThatTheNextCommandWaitsFor) {
  for (int piece = 0; piece < 50; ++piece) SendAll({"SET k " + std::string(3000, 'v'), "DBSIZE"});
  EXPECT_EQ(client.replies_waiting(), 100);
}

class IoredisAfterAnOutage : public Ordering {
 protected:
  IoredisAfterAnOutage() {
    client.Call("CLIENT SETINFO LIB-NAME ioredis");
    BeRefused({Code::kUnavailable, "no owner"});
  }
  // Sends a write each millisecond without reading.
  void SendBurst(size_t writes) {
    for (size_t i = 0; i < writes; ++i) {
      client.Send("SET k 2");
      world.RunFor(1ms);
    }
  }
};

TEST_F(IoredisAfterAnOutage, ItIsClosedAtTheEndOfABurstAndNotInside) {
  SendBurst(1250);
  world.RunFor(100ms);  // Its process may be kept waiting for a core.
  SendBurst(1250);
  world.RunFor(600ms);
  EXPECT_EQ(world.counter("resp.closed_to_lift_fence"), 1);
  EXPECT_THAT(client.Next(2500), Each(kDown));
  EXPECT_EQ(client.Next().text, "closed");
}

TEST_F(IoredisAfterAnOutage, IfItNeverRestsItIsClosedOnceItHasHadTimeToReadItsReplies) {
  SendBurst(4000);
  EXPECT_EQ(world.counter("resp.closed_to_lift_fence"), 1);
  EXPECT_EQ(server->connections(), 1);
  SendBurst(300);
  EXPECT_EQ(server->connections(), 0);
}

TEST_F(IoredisAfterAnOutage, ANodeThatHearsNoControllerRedirectsNoShortPieceOfALongBurst) {
  backend.Hold(SlotOf("k"));
  map.control = ControlState::kDown;
  client.Send("SET k " + std::string(3000, 'v'));
  SendBurst(200);
  EXPECT_THAT(client.Next(201), Each(kDown));
  Strings later;
  for (int i = 0; i < 3; ++i) {
    world.RunFor(300ms);
    later.push_back(client.Call("SET k 3"));
  }
  EXPECT_THAT(later, testing::Contains(kMoved));
}

TEST_F(RedisPyAfterAnOutage, ItIsNotClosedWhileItsPipelineIsAnsweredWithAsk) {
  EXPECT_THAT(KeepWriting("other", 1min), testing::StartsWith("-ASK"));
  for (const char* line : {"ASKING", "SET k 2"}) EXPECT_EQ(client.Call(line), "+OK");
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

TEST_F(Ordering, NoWriteIsAcceptedBehindARefusedRead) {
  backend.Put("k", "old");
  backend.read_error = Error{Code::kUnavailable, "no owner"};
  EXPECT_EQ(client.Call("GET k"), kDown);
  backend.read_error.reset();
  EXPECT_THAT(client.Pipeline({"GET k", "DEL k", "GET k"}), ElementsAre("old", kDown, kDown));
  EXPECT_EQ(backend.Get("k"), "old");
}

TEST(BackupOrdering, AReadThatWaitsBehindARefusedWriteFollowsItToTheOwner) {
  Harness harness({.role = Role::kBackup});
  TestClient& client = harness.Connect();
  harness.backend.Hold(SlotOf("k"));
  for (const char* line : {"READONLY", "SET k 1", "GET k"}) client.Send(line);
  harness.world.RunFor(100ms);
  harness.backend.FailWaiting(SlotOf("k"), {Code::kMoved});
  EXPECT_THAT(client.Next(3), ElementsAre("+OK", "-MOVED 7629 write-1:6380", "-MOVED 7629 write-1:6380"));
  EXPECT_EQ(client.Call("GET k"), "nil");
}

// Gives a backup's replies to a pipeline from this version of ioredis, and then to a read that follows them.
Strings MixedPipelineOnABackup(const std::string& version) {
  Harness harness({.role = Role::kBackup});
  TestClient& client = harness.Connect();
  client.Pipeline({"CLIENT SETINFO LIB-VER " + version, "CLIENT SETINFO LIB-NAME ioredis", "READONLY"});
  harness.backend.Hold(SlotOf("k"));
  client.SendRaw("GET k\r\nMSET {k}1 1 k new\r\nGET {k}2\r\nMGET {k}2 k\r\n");
  harness.world.RunFor(100ms);
  harness.backend.FailWaiting(SlotOf("k"), {Code::kMoved});
  Strings replies = client.Next(4);
  replies.push_back(client.Call("GET k"));
  for (std::string& reply : replies) reply = reply.substr(0, reply.find(' '));
  return replies;
}

TEST(BackupOrdering, AReadThatIoredisWouldRepeatAheadOfItsKeysWriteGetsAnError) {
  for (const char* version : {"6.1.0", "6.10.2", "10.0.0"}) {
    EXPECT_THAT(MixedPipelineOnABackup(version), ElementsAre("nil", "-MOVED", "-MOVED", "-ERR", "nil")) << version;
  }
}

TEST(BackupOrdering, AnIoredisThatRepeatsTheWholePipelineIsOnlyRedirected) {
  for (const char* version : {"5.11.1", "6.0.0", "unknown"}) {
    EXPECT_THAT(MixedPipelineOnABackup(version), ElementsAre("nil", "-MOVED", "-MOVED", "-MOVED", "nil")) << version;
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

TEST_F(Ordering, AClientThatAlwaysStandsInsideACommandIsNotRefusedForEver) {
  for (const auto& [library, limit] : {std::pair{"node-redis", 2s}, {"unknown", 32s}}) {
    TestClient& busy = Connect();
    busy.CallWords({"CLIENT", "SETINFO", "LIB-NAME", library});
    backend.Hold(SlotOf("k"));
    busy.SendRaw("SET k 1\r\nSET k");
    world.RunFor(100ms);
    backend.FailWaiting(SlotOf("k"), {Code::kUnavailable, "no owner"});
    for (const Instant began = world.Now(); busy.Next().text != "closed"; world.RunFor(100ms)) {
      ASSERT_LT(world.Now() - began, limit) << library;
      busy.SendRaw(" 2\r\nSET k");
    }
  }
}

TEST_F(Ordering, AClientThatNeverLetsUpIsNotRefusedForEver) {
  backend.Hold(SlotOf("k"));
  SendAll({"SET k 1"});
  backend.FailWaiting(SlotOf("k"), {Code::kUnavailable, "no owner"});
  for (int i = 0; i < 2000 && world.counter("resp.closed_to_lift_fence") == 0; ++i) {
    client.Send("SET k 2");
    world.RunFor(1ms);
  }
  EXPECT_EQ(world.counter("resp.closed_to_lift_fence"), 1);
  world.RunFor(100ms);
  EXPECT_THAT(client.Next(client.replies_waiting()), Each(kDown));
  EXPECT_EQ(client.Next().text, "closed");
  EXPECT_EQ(backend.Get("k"), std::nullopt);
  EXPECT_EQ(Connect().Call("SET k 1"), "+OK");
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

class CutOff : public testing::Test, public Harness {
 protected:
  CutOff() : Harness({.alone = [] { return true; }}) {
    library.Call("CLIENT SETINFO LIB-NAME ioredis");
    backend.read_error = Error{Code::kUnavailable, "no owner"};
  }
  void LoseControllers() {
    map.control = ControlState::kDown;
    world.RunFor(1100ms);
  }

  static constexpr const char* kDown = "-CLUSTERDOWN\tno owner";
  static constexpr const char* kAway = "-MOVED 7629 write-2:6380";
  TestClient& library = Connect();
};

TEST_F(CutOff, ALibraryIsSentToAnotherNodeForItsCommandsAndForTheMap) {
  LoseControllers();
  EXPECT_THAT(library.Call("CLUSTER SLOTS"), testing::StartsWith("[["));
  EXPECT_THAT(library.Pipeline({"GET k", "GET k"}), Each(kAway));
  EXPECT_THAT(library.Call("CLUSTER SLOTS"), testing::StartsWith("-CLUSTERDOWN"));
  world.RunFor(2s);
  EXPECT_THAT(library.Call("CLUSTER SLOTS"), testing::StartsWith("-CLUSTERDOWN"));
  TestClient& plain = Connect();
  EXPECT_EQ(plain.Call("GET k"), kDown);
  EXPECT_THAT(plain.Call("CLUSTER SLOTS"), testing::StartsWith("[["));
}

TEST_F(CutOff, NoCommandIsSentAwayThatCouldOvertakeOneThatWas) {
  LoseControllers();
  backend.Hold(SlotOf("k"));
  for (const char* line : {"SET k old", "SET k new", "GET k"}) library.Send(line);
  world.RunFor(100ms);
  backend.FailWaiting(SlotOf("k"), {Code::kUnavailable, "no owner"});
  EXPECT_THAT(library.Next(3), ElementsAre(kAway, kDown, kDown));
  EXPECT_EQ(library.Next().text, "closed");
}

TEST_F(CutOff, AWriteThatIsSentBackLearnsOfTheOutage) {
  LoseControllers();
  backend.Hold(SlotOf("k"));
  library.Send("SET k 1");
  world.RunFor(100ms);
  backend.FailWaiting(SlotOf("k"), {Code::kUnavailable, "no owner"});
  EXPECT_EQ(library.Next().text, kAway);
  EXPECT_THAT(library.Call("SET k 1"), testing::StartsWith("-CLUSTERDOWN"));
}

TEST_F(CutOff, RedisPyIsNotClosedInsideAPipelineThatHasHadAWriteApplied) {
  library.Call("CLIENT SETINFO LIB-NAME redis-py");
  EXPECT_EQ(library.Call("INCR n"), ":1");
  LoseControllers();
  backend.Hold(SlotOf("k"));
  library.Send("SET k 1");
  world.RunFor(100ms);
  backend.FailWaiting(SlotOf("k"), {Code::kUnavailable, "no owner"});
  EXPECT_EQ(library.Next().text, kAway);
  const Strings replies = SendSlowPipeline(world, library, 100);
  EXPECT_THAT(replies[99], testing::StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(replies[100], "closed");
}

TEST_F(CutOff, AReaderThatHasMetTheOutageIsSentAwayToo) {
  EXPECT_EQ(library.Call("GET k"), kDown);
  LoseControllers();
  EXPECT_EQ(library.Call("GET k"), kAway);
}

TEST_F(CutOff, ASlotIsNotAlwaysSentToTheSameNode) {
  map.nodes[NodeIdOf("write-3")] = {{NodeIdOf("write-3")}, "write-3", "write-3", Role::kWrite, {"write-3", 6380}, true};
  LoseControllers();
  EXPECT_THAT(library.Pipeline(Strings(40, "GET k")), testing::IsSupersetOf({kAway, "-MOVED 7629 write-3:6380"}));
}

TEST_F(CutOff, AConnectionThatHasMetTheOutageIsClosedAndNotRedirected) {
  backend.Hold(SlotOf("k"));
  library.Send("SET k 1");
  world.RunFor(100ms);
  backend.FailWaiting(SlotOf("k"), {Code::kUnavailable, "no owner"});
  backend.Hold(SlotOf("k"));
  EXPECT_EQ(library.Next().text, kDown);
  LoseControllers();
  EXPECT_EQ(library.Next().text, "closed");
}

Strings RandomCommands(uint64_t seed) {
  constexpr auto kForms = std::to_array<std::string_view>(
      {"SET {0} {2}", "SET {0} {2}", "GET {0}", "GET {0}", "MGET {0} {1}", "MSET {0} {2} {1} {2}", "DEL {0} {1}",
       "INCR {0}", "SET {0} {2} NX GET", "SET {0} {2} IFNEWER {2}", "EXISTS {0}", "PREFIX {0}", "PING"});
  std::mt19937_64 random(seed);
  Strings lines;
  while (lines.size() < 1500) {
    const uint64_t tag = random() % 5;
    const auto key = [&] { return fmt::format("{{{}}}{}", tag, random() % 3); };
    const bool multi = random() % 10 == 0;
    if (multi) lines.emplace_back("MULTI");
    for (int left = multi ? 3 : 1; left > 0; --left) {
      const std::string first = key();
      const std::string second = key();
      const uint64_t number = random() % 100;
      lines.push_back(fmt::format(fmt::runtime(kForms.at(random() % kForms.size())), first, second, number));
    }
    if (multi) lines.emplace_back("EXEC");
    if (random() % 100 == 0) lines.emplace_back("RANGE '' ''");
  }
  return lines;
}

TEST(RandomOrdering, APipelineGivesTheRepliesOfOneCommandAtATime) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const Strings lines = RandomCommands(seed);
    Harness serial({}, seed);
    TestClient& one_by_one = serial.Connect();
    Strings expected;
    for (const std::string& line : lines) expected.push_back(one_by_one.Call(line));

    Harness pipelined({}, seed);
    pipelined.world.SetChaos(true);
    pipelined.world.ForceChaos("resp.refuse_reply", false);
    ASSERT_EQ(pipelined.Connect().Pipeline(lines), expected) << "seed " << seed;
    EXPECT_THAT(pipelined.Connect().Call("INFO clients"), testing::HasSubstr("request_bytes:0\r\nreply_bytes:0\r\n"));
  }
}

TEST_F(Ordering, PipelinedReadsNeverGoBackwardUnderAnotherWriter) {
  TestClient& writer = Connect();
  writer.Call("SET n 0");
  for (int i = 0; i < 500; ++i) {
    writer.Send("INCR n");
    client.Send("GET n");
    world.RunFor(100us);
  }
  int last = 0;
  for (const std::string& reply : client.Next(500)) ASSERT_LE(std::exchange(last, std::stoi(reply)), std::stoi(reply));
  EXPECT_GT(world.counter("resp.read_repeated"), 0);
}

}  // namespace
}  // namespace tercet::resp
