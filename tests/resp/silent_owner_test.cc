// ioredis is not redirected to an owner that seems dead while an heir may still come.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/slot.h"
#include "resp/harness.h"

namespace tercet::resp::silent_owner_test {
namespace {

using testing::Each;

class SilentOwner : public testing::Test, public Harness {
 protected:
  SilentOwner() : Harness({.suspected_for = [this](NodeId node) { return SilenceOf(node); }}) {
    map.nodes[NodeIdOf("write-3")] = {{NodeIdOf("write-3")}, "write-3",         "write-3",
                                      Role::kWrite,          {"write-3", 6380}, true};
    SetOwner(1, "write-2");
    client.Pipeline({"CLIENT SETINFO LIB-NAME ioredis", "CLIENT SETINFO LIB-VER 6.2.0"});
    backend.read_error = Error{Code::kMoved};
    Silence("write-2");
  }
  Duration SilenceOf(NodeId node) {
    const auto found = silent_since.find(node);
    return found == silent_since.end() ? Duration() : world.Now() - found->second;
  }
  void Silence(const std::string& name) {
    silent_since[NodeIdOf(name)] = world.Now();
    world.RunFor(1ms);
  }
  // Returns how many replies it has had after that time.
  size_t SendTwoReads(Duration time) {
    client.SendRaw("GET k\r\nGET k\r\n");
    world.RunFor(time);
    return client.replies_waiting();
  }

  static constexpr const char* kToSilent = "-MOVED 7629 write-2:6380";
  std::map<NodeId, Instant> silent_since;
  TestClient& client = Connect();
};

TEST_F(SilentOwner, APipelineIsRedirectedWholeToTheHeir) {
  EXPECT_EQ(SendTwoReads(2s), 0);
  SetOwner(1, "write-3");
  world.RunFor(50ms);
  EXPECT_EQ(client.replies_waiting(), 2);
  EXPECT_THAT(client.Next(2), Each("-MOVED 7629 write-3:6380"));
}

TEST_F(SilentOwner, TheHeirRunsWhatWaitedInItsOrder) {
  client.SendRaw("SET k old\r\nSET k new\r\n");
  world.RunFor(1s);
  EXPECT_EQ(backend.Get("k"), std::nullopt);
  SetOwner(1, "write-1");
  EXPECT_THAT(client.Next(2), Each("+OK"));
  EXPECT_EQ(backend.Get("k"), "new");
}

TEST_F(SilentOwner, OneThatKeepsItsSlotsIsWaitedForOnceInEachSilence) {
  for (int silence = 0; silence < 2; ++silence) {
    Silence("write-2");
    EXPECT_EQ(SendTwoReads(2s), 0);
    EXPECT_THAT(client.Next(2), Each(kToSilent));
    world.RunFor(1min);
    EXPECT_EQ(SendTwoReads(50ms), 2);
    client.Next(2);
    silent_since.clear();
    world.RunFor(2s);
  }
}

TEST_F(SilentOwner, TheWaitsForTwoDoNotAddUp) {
  SetOwner(0, "write-3");
  Silence("write-3");
  client.SendRaw("GET b\r\n");
  EXPECT_EQ(SendTwoReads(2900ms), 0);
  world.RunFor(200ms);
  EXPECT_EQ(client.replies_waiting(), 3);
}

TEST_F(SilentOwner, ALinkThatKeepsBreakingDoesNotPutOffTheEnd) {
  EXPECT_EQ(SendTwoReads(2s), 0);
  Silence("write-2");
  world.RunFor(1100ms);
  EXPECT_EQ(client.replies_waiting(), 2);
}

TEST_F(SilentOwner, NothingElseWaits) {
  EXPECT_EQ(client.Call("SET b 1"), "+OK");
  EXPECT_EQ(client.Pipeline({"MULTI", "GET k", "EXEC"}).back(), kToSilent);
  EXPECT_EQ(Connect().Call("GET k"), kToSilent);
  EXPECT_EQ(world.counter("resp.waited_for_heir"), 0);
}

}  // namespace
}  // namespace tercet::resp::silent_owner_test
