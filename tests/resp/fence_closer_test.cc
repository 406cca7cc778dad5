// When a connection whose fence obstructs it is closed.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/slot.h"
#include "resp/ordering.h"
#include "resp/protocol/bounds.h"

namespace tercet::resp::fence_closer_test {
namespace {

using testing::Each;

TEST_F(Ordering, AFencedConnectionIsNotClosedWhileAPipelineTricklesIn) {
  BeRefused({Code::kUnavailable, "no owner"});
  client.SendRaw("INCR ");
  for (int piece = 0; piece < 40; ++piece) {
    world.RunFor(300ms);
    client.SendRaw(piece % 2 == 0 ? "n\r\n" : "INCR ");
  }
  EXPECT_EQ(client.Next(20).back(), ":20");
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

class RedisPyAfterAnOutage : public Ordering {
 protected:
  RedisPyAfterAnOutage() {
    client.Call("CLIENT SETINFO LIB-NAME redis-py");
    client.Call("SET other 1");
    BeRefused({Code::kUnavailable, "no owner"});
  }
  // Repeats a call until the connection is closed or the time is up, and returns the last reply.
  std::string KeepCalling(const std::string& call, size_t commands, Duration time) {
    std::string reply;
    for (const Instant end = world.Now() + time; reply != "closed" && world.Now() < end; world.RunFor(200ms)) {
      client.SendRaw(call);
      reply = client.Next(commands).back();
    }
    return reply;
  }
  std::string KeepWriting(const std::string& key, Duration time) {
    return KeepCalling(EncodeCommand({"SET", key, std::string(3000, 'v')}), 1, time);
  }
};

TEST_F(RedisPyAfterAnOutage, ItIsClosedIfNothingThatItSendsCanBeAnsweredWithAsk) {
  EXPECT_EQ(KeepWriting("k", 2500ms), kDown);
  EXPECT_EQ(KeepWriting("k", 2500ms), "closed");
}

TEST_F(RedisPyAfterAnOutage, ItIsClosedOnlyAtTheEndOfAPipelineHoweverLongThatIs) {
  Strings expected(300, kDown);
  expected.emplace_back("closed");
  SendSlowPipeline(world, client, 300);
  EXPECT_EQ(client.Next(301), expected);
}

TEST_F(RedisPyAfterAnOutage, NoReplyIsKeptBackThatTheNextCommandWaitsFor) {
  for (size_t piece = 1; piece <= 50; ++piece) {
    SendAll({"SET k " + std::string(3000, 'v'), "DBSIZE"});
    ASSERT_GE(client.replies_waiting(), 2 * piece - 1);
  }
  EXPECT_THAT(client.Next(100), Each(kDown));
}

TEST_F(RedisPyAfterAnOutage, ItIsNotClosedWhileItsPipelineIsAnsweredWithAsk) {
  SendSlowPipeline(world, client, 300, "other");
  EXPECT_THAT(client.Next(300).back(), testing::StartsWith("-ASK"));
  EXPECT_THAT(client.CallWords({"SET", "other", std::string(6000, 'v')}), testing::StartsWith("-ASK"));
  EXPECT_EQ(world.counter("resp.closed_to_lift_fence"), 0);
  for (const char* line : {"ASKING", "SET k 2"}) EXPECT_EQ(client.Call(line), "+OK");
}

TEST_F(RedisPyAfterAnOutage, ItIsClosedIfAPoolTakesItsAsksElsewhere) { EXPECT_EQ(KeepWriting("other", 6s), "closed"); }

TEST_F(RedisPyAfterAnOutage, ItIsClosedThoughEachCallLeavesNoRoomForAnother) {
  const std::string large = EncodeCommand({"SET", "k", std::string(kMaxHeldRequestBytes, 'v')});
  EXPECT_EQ(KeepCalling(large, 1, 20s), "closed");
}

TEST_F(RedisPyAfterAnOutage, ItIsClosedThoughEachCallEndsInAScan) {
  EXPECT_EQ(KeepCalling(EncodeCommand({"SET", "k", std::string(3000, 'v')}) + "DBSIZE\r\n", 2, 6s), "closed");
}

TEST_F(RedisPyAfterAnOutage, APipelineThatHasHadAWriteAppliedIsNotMadeToTimeOut) {
  client.Send("INCR n");
  SendSlowPipeline(world, client, 20);
  world.RunFor(100ms);
  ASSERT_EQ(world.counter("resp.all_writes_fenced"), 1);
  EXPECT_EQ(client.replies_waiting(), 21);
}

TEST_F(RedisPyAfterAnOutage, NorIsOneWhoseWriteEndsLateAndInDoubt) {
  backend.Hold(SlotOf("n"));
  client.Send("INCR n");
  for (int stall = 0; stall < 3; ++stall) {
    SendSlowPipeline(world, client, 15);
    world.RunFor(100ms);
  }
  SendSlowPipeline(world, client, 1);
  backend.FailWaiting(SlotOf("n"), {Code::kUncertain});
  world.RunFor(100ms);
  EXPECT_EQ(client.replies_waiting(), 47);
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

}  // namespace
}  // namespace tercet::resp::fence_closer_test
