#include <gtest/gtest.h>

#include <algorithm>

#include "resp/harness.h"

namespace tercet::resp::fairness_test {
namespace {

TEST(Fairness, ALongPipelineIsTakenOverSeveralTurns) {
  Harness harness;
  TestClient& client = harness.Connect();
  ASSERT_EQ(client.Call("PING"), "+PONG");
  std::string commands;
  for (int i = 0; i < 60; ++i) commands += EncodeCommand({"SET", "k", std::string(kKiB, 'v')});
  client.SendRaw(commands);
  EXPECT_EQ(client.Next(60), Lines(60, "+OK"));
  EXPECT_TRUE(harness.runtime.counters().contains("resp.input_paused"));
}

TEST(Fairness, StrangersBookNoTurnsForBigCommands) {
  Harness harness({.users = std::make_shared<auth::Users>(std::vector<auth::User>(), "secret", "")});
  std::string line = "a";
  for (int i = 0; i < 8000; ++i) line += " a";
  for (int i = 0; i < 200; ++i) harness.Connect().SendRaw(line + "\r\n");
  TestClient& client = harness.Connect();
  ASSERT_EQ(client.Call("AUTH secret"), "+OK");
  harness.world.RunFor(10ms);
  Lines words(5000, "k");
  words[0] = "EXISTS";
  const Instant began = harness.world.Now();
  EXPECT_EQ(client.CallWords(words), ":0");
  EXPECT_LT(harness.world.Now() - began, 100ms);
}

// A map of some 200 kB, on a link of 50 MB/s.
class MapStorm : public testing::Test {
 protected:
  MapStorm() {
    harness.map.shards.resize(2048);
    for (ShardId shard = 0; shard < 2048; ++shard) harness.SetOwner(shard, shard % 2 == 0 ? "write-1" : "write-2");
    map = bystander.Ask("CLUSTER SLOTS").raw;
    harness.world.LimitUplink(harness.server_host, 50'000'000);
    for (int i = 0; i < 100; ++i) askers.push_back(&harness.Connect());
  }

  Harness harness;
  TestClient& bystander = harness.Connect();
  std::string map;
  std::vector<TestClient*> askers;
};

TEST_F(MapStorm, HoldsUpNoOtherClientAndEveryAskerGetsItsRepliesInOrder) {
  for (TestClient* asker : askers) asker->SendRaw(EncodeCommand({"CLUSTER", "SLOTS"}) + EncodeCommand({"PING"}));
  harness.world.RunFor(10ms);
  ASSERT_EQ(bystander.Call("PING"), "+PONG");
  EXPECT_LT(std::ranges::count_if(askers, [](auto* asker) { return asker->replies_waiting() > 0; }), 30);
  for (TestClient* asker : askers) {
    ASSERT_EQ(asker->Next().raw, map);
    ASSERT_EQ(asker->Next().text, "+PONG");
  }
}

// The map is larger than any window.
TEST_F(MapStorm, ClientsThatDoNotReadTheirMapGiveTheirPlacesUpAtOnce) {
  harness.world.HealAll();
  harness.map.shards.resize(8192);
  for (ShardId shard = 0; shard < 8192; ++shard) harness.SetOwner(shard, shard % 2 == 0 ? "write-1" : "write-2");
  map = bystander.Ask("CLUSTER SLOTS").raw;
  for (TestClient* asker : askers) {
    asker->StopReading(true);
    asker->Send("CLUSTER SLOTS");
  }
  harness.world.RunFor(1ms);
  const Instant began = harness.world.Now();
  EXPECT_EQ(bystander.Ask("CLUSTER SLOTS").raw, map);
  EXPECT_LT(harness.world.Now() - began, 300ms);
}

TEST_F(MapStorm, IsNotStoppedByClientsThatLeaveOrDoNotRead) {
  for (TestClient* asker : askers) {
    asker->StopReading(true);
    asker->Send("CLUSTER SLOTS");
  }
  harness.world.RunFor(10ms);
  for (size_t i = 0; i < askers.size(); i += 2) askers[i]->Close();
  EXPECT_EQ(bystander.Ask("CLUSTER SLOTS").raw, map);
}

}  // namespace
}  // namespace tercet::resp::fairness_test
