// The order in which one connection's commands take effect while none is refused.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <random>

#include "base/slot.h"
#include "resp/ordering.h"

namespace tercet::resp::ordering_test {
namespace {

using testing::ElementsAre;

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

TEST_F(Ordering, AGetThatWentBackwardIsRepeatedThoughManyOfOtherSlotsLieBetween) {
  backend.Put("k", "old");
  backend.hold_reads = true;
  constexpr size_t kOthers = 700;
  client.Send("GET k");
  for (size_t i = 0; i < kOthers; ++i) client.Send(fmt::format("GET other{}", i));
  SendAll({"GET k"});
  ASSERT_EQ(backend.held_reads.size(), kOthers + 2);
  while (backend.held_reads.size() > 1) backend.AnswerHeldRead(backend.held_reads.size() - 1);
  backend.Put("k", "new");
  backend.hold_reads = false;
  backend.AnswerHeldRead(0);
  const std::vector<std::string> replies = client.Next(kOthers + 2);
  EXPECT_EQ(replies.front(), "new");
  EXPECT_EQ(replies.back(), "new");
  EXPECT_EQ(world.counter("resp.read_repeated"), 1);
}

TEST_F(Ordering, AScanAcrossShardsIsOrderedAgainstEverything) {
  backend.Hold(SlotOf("a"));
  SendAll({"SET a 1", "PREFIX ''", "SET b 2"});
  EXPECT_THAT(backend.calls, ElementsAre("write"));
  backend.Release(SlotOf("a"));
  EXPECT_THAT(client.Next(3), ElementsAre("+OK", "[a 1]", "+OK"));
}

Lines RandomCommands(uint64_t seed) {
  constexpr auto kForms = std::to_array<std::string_view>(
      {"SET {0} {2}", "SET {0} {2}", "GET {0}", "GET {0}", "MGET {0} {1}", "MSET {0} {2} {1} {2}", "DEL {0} {1}",
       "INCR {0}", "SET {0} {2} NX GET", "SET {0} {2} IFNEWER {2}", "EXISTS {0}", "PREFIX {0}", "PING"});
  std::mt19937_64 random(seed);
  Lines lines;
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
    const Lines lines = RandomCommands(seed);
    Harness serial({}, seed);
    TestClient& one_by_one = serial.Connect();
    Lines expected;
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
}  // namespace tercet::resp::ordering_test
