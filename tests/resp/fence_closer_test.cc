// When a connection whose fence obstructs it is closed.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/slot.h"
#include "resp/ordering.h"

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
    const Lines piece = {"SET", "other", std::string(60'000, 'v')};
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
  backend.Hold(SlotOf("k"));
  client.SendRaw("SET k 1\r\nSET k");
  world.RunFor(100ms);
  backend.FailWaiting(SlotOf("k"), {Code::kUnavailable, "no owner"});
  for (const Instant began = world.Now(); client.Next().text != "closed"; world.RunFor(100ms)) {
    ASSERT_LT(world.Now() - began, 32s);
    client.SendRaw(" 2\r\nSET k");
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

}  // namespace
}  // namespace tercet::resp::fence_closer_test
