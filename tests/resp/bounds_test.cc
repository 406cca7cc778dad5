#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/slot.h"
#include "resp/harness.h"
#include "resp/protocol/bounds.h"

namespace tercet::resp::bounds_test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class Bounds : public testing::Test, public Harness {
 protected:
  size_t Held(const std::string& name) {
    const std::string info = observer.Call("INFO clients");
    return std::stoul(info.substr(info.find(name) + name.size() + 1));
  }

  TestClient& client = Connect();
  TestClient& observer = Connect();
};

TEST_F(Bounds, TheLargestKeyAndValueFit) {
  const std::string key(kMaxKeyBytes, 'k');
  const std::string value(kMaxValueBytes, 'v');
  EXPECT_EQ(client.CallWords({"SET", key, value}), "+OK");
  EXPECT_TRUE(client.CallWords({"GET", key}) == value);
  EXPECT_THAT(client.CallWords({"MGET", key, key, key, key, key}), HasSubstr("64 MiB"));
  EXPECT_EQ(client.CallWords({"SET", key + "k", "v"}), "-ERR a key may be at most 4 KiB");
}

TEST_F(Bounds, AnOversizedValueIsRefusedAtOnceAndSkipped) {
  client.SendRaw(fmt::format("*4\r\n$3\r\nSET\r\n$1\r\nk\r\n${}\r\n", kMaxValueBytes + 1));
  EXPECT_EQ(client.Next().text, "-ERR a value may be at most 16 MiB");
  client.SendRaw(std::string(kMaxValueBytes, 'v'));
  world.RunFor(1s);
  EXPECT_EQ(Held("request_bytes"), 0);
  client.SendRaw("v\r\n$2\r\nNX\r\n");
  EXPECT_EQ(client.Call("GET k"), "nil");
}

TEST_F(Bounds, AnOversizedTransactionIsAborted) {
  client.Call("MULTI");
  Lines replies;
  while (replies.size() < 4) replies.push_back(client.CallWords({"SET", "k", std::string(kMaxValueBytes, 'v')}));
  EXPECT_EQ(replies.back(), "-ERR a transaction may be at most 64 MiB");
  EXPECT_THAT(client.Call("EXEC"), StartsWith("-EXECABORT"));
}

TEST_F(Bounds, BrokenInputGetsAnErrorAfterTheEarlierReplies) {
  client.SendRaw("SET k v\r\n*1\r\n:5\r\nPING\r\n");
  EXPECT_THAT(client.Next(3), ElementsAre("+OK", StartsWith("-ERR Protocol error"), "closed"));
}

TEST_F(Bounds, CommandsInFlight) {
  backend.Hold(SlotOf("k"));
  for (size_t i = 0; i < 3 * kMaxCommandsInFlight; ++i) client.Send("SET k v");
  world.RunFor(1s);
  EXPECT_EQ(backend.calls.size(), kMaxCommandsInFlight);
  backend.Release(SlotOf("k"));
  EXPECT_THAT(client.Next(3 * kMaxCommandsInFlight), Each("+OK"));
}

TEST_F(Bounds, AFullBackendStopsAConnectionAtItsNextWrite) {
  backend.SetAccepting(false);
  for (const char* line : {"GET k", "SET k v", "GET k"}) client.Send(line);
  EXPECT_THAT(client.Next(2), ElementsAre("nil", "silent"));
  EXPECT_EQ(observer.Call("GET k"), "nil");
  EXPECT_FALSE(server->idle());
  backend.SetAccepting(true);
  EXPECT_THAT(client.Next(2), ElementsAre("+OK", "v"));
}

TEST_F(Bounds, AClientThatDoesNotReadHoldsBoundedMemoryAndLosesNothing) {
  const std::string value(kMiB, 'v');
  backend.Put("k", value);
  client.StopReading(true);
  for (int i = 0; i < 200; ++i) client.Send("GET k");
  client.Send("SET k later");
  world.RunFor(1s);
  EXPECT_LE(Held("reply_bytes"), kMaxQueuedOutputBytes + kMaxHeldReplyBytes + 3 * kMiB);
  client.StopReading(false);
  for (int i = 0; i < 200; ++i) ASSERT_TRUE(client.Next().text == value) << i;
  EXPECT_EQ(client.Next().text, "+OK");
  EXPECT_GT(world.counter("resp.read_parked"), 0);
}

TEST_F(Bounds, RepliesThatWereCopiedToJobsStillCountAndAreFew) {
  const std::string value(kSmallBytes - 1, 'v');
  constexpr size_t kCount = 500;
  backend.Put("k", value);
  backend.Hold(SlotOf("slow"));
  client.Send("SET slow v");
  for (size_t i = 0; i < kCount; ++i) client.Send("GET k");
  world.RunFor(100ms);
  client.Send("SET k later");
  world.RunFor(100ms);
  EXPECT_GE(Held("reply_bytes"), kCount * value.size() + kMiB);
  EXPECT_LE(Held("reply_bytes"), kCount * value.size() + 2 * kMiB);
  backend.Release(SlotOf("slow"));
  EXPECT_EQ(client.Next().text, "+OK");
  for (size_t i = 0; i < kCount; ++i) ASSERT_TRUE(client.Next().text == value) << i;
  EXPECT_EQ(client.Next().text, "+OK");
  EXPECT_EQ(Held("reply_bytes"), 0);
}

TEST_F(Bounds, APipelineIsServedThoughItIsAllSentBeforeAnyReplyIsRead) {
  const std::string key(1000, 'k');
  const std::string value(4 * kKiB, 'v');
  constexpr size_t kCount = 20'000;
  backend.Put(key, value);
  client.StopReading(true);
  for (size_t i = 0; i < kCount; ++i) client.SendRaw(EncodeCommand({"GET", key}));
  ASSERT_TRUE(world.RunUntil([this] { return client.sent_all(); }, 5s));
  world.RunFor(2 * kStuckTimeout);
  client.StopReading(false);
  for (size_t i = 0; i < kCount; ++i) ASSERT_TRUE(client.Next().text == value) << i;
  EXPECT_EQ(client.Call("PING"), "+PONG");
  EXPECT_EQ(Held("request_bytes"), 0);
}

class TooLongPipeline : public Bounds {
 protected:
  static constexpr size_t kEchoes = (kMaxReadAheadBytes + 3 * kMaxQueuedOutputBytes) / kMiB;

  // Sends the echoes and then `last`, and only then reads the replies to the echoes.
  void Run(const Lines& last) {
    const std::string value(kMiB, 'v');
    client.StopReading(true);
    for (size_t i = 0; i < kEchoes; ++i) client.SendRaw(EncodeCommand({"ECHO", value}));
    for (const std::string& line : last) client.Send(line);
    ASSERT_TRUE(world.RunUntil([this] { return client.sent_all(); }, 2 * kStuckTimeout));
    world.RunFor(2 * kStuckTimeout);
    EXPECT_LT(Held("request_bytes"), kMiB);
    client.StopReading(false);
    size_t served = 1;
    while (client.Next().text == value) ++served;
    EXPECT_GT(served, kMaxQueuedOutputBytes / kMiB);
    EXPECT_THAT(client.Next(kEchoes - served + last.size()), Each(HasSubstr("without reading their replies")));
  }
};

TEST_F(TooLongPipeline, GetsAnErrorForEachCommandThatWasNotRunAndKeepsItsConnection) {
  Run(Lines(20'000, "SET k v"));
  EXPECT_EQ(client.Call("GET k"), "nil");
}

TEST_F(TooLongPipeline, RunsNoPartOfATransactionWhoseStartWasDropped) {
  Run({"MULTI", "SET k 1"});
  EXPECT_THAT(client.Pipeline({"SET k 2", "EXEC", "GET k"}), ElementsAre("+QUEUED", StartsWith("-EXECABORT"), "nil"));
}

TEST_F(Bounds, AConnectionThatIsEndingWaitsForItsClientToRead) {
  const std::string value(kMaxValueBytes, 'v');
  backend.Put("k", value);
  client.StopReading(true);
  client.Send("GET k");
  client.Send("QUIT");
  world.RunFor(3 * kStuckTimeout);
  client.StopReading(false);
  EXPECT_TRUE(client.Next().text == value);
  EXPECT_THAT(client.Next(2), ElementsAre("+OK", "closed"));
}

Lines ManyKeys(const std::string& verb, size_t words) {
  Lines command{verb};
  while (command.size() <= words) command.push_back(fmt::format("{{m}}{}", command.size()));
  return command;
}

TEST_F(Bounds, KeysOfOneCommandOrTransaction) {
  const std::string refusal = fmt::format("-{}", kTooManyKeys);
  EXPECT_EQ(client.CallWords(ManyKeys("MSET", 2 * kMaxKeys)), "+OK");
  EXPECT_EQ(client.CallWords(ManyKeys("MSET", 2 * kMaxKeys + 2)), refusal);
  EXPECT_EQ(client.CallWords(ManyKeys("DEL", kMaxKeys + 1)), refusal);
  client.Call("MULTI");
  EXPECT_EQ(client.CallWords(ManyKeys("DEL", kMaxKeys)), "+QUEUED");
  EXPECT_THAT(client.Pipeline({"GET {m}", "EXEC"}), ElementsAre(refusal, StartsWith("-EXECABORT")));
  EXPECT_EQ(client.CallWords(ManyKeys("EXISTS", kMaxKeys)), fmt::format(":{}", kMaxKeys / 2));
}

TEST_F(Bounds, CommandsOfVeryManyKeysStartOneAfterAnother) {
  const std::string command = EncodeCommand(ManyKeys("EXISTS", kMaxKeys));
  for (int i = 0; i < 4; ++i) Connect().SendRaw(command);
  for (size_t started = 1; started <= 4; ++started) {
    ASSERT_TRUE(world.RunUntil([&] { return backend.calls.size() >= started; }, 1s));
    world.RunFor(100ms);
    EXPECT_EQ(backend.calls.size(), started);
  }
  EXPECT_EQ(clients.back().Next().text, ":0");
}

TEST_F(Bounds, HalfSentValuesFillTheNodeOnlyForAWhile) {
  for (size_t i = 0; i < kNodeRequestBytes / kMaxValueBytes; ++i) {
    Connect().SendRaw(fmt::format("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${}\r\n", kMaxValueBytes - kKiB));
  }
  world.RunFor(100ms);
  const Lines large = {"SET", "k", std::string(kMiB, 'v')};
  EXPECT_THAT(client.CallWords(large), StartsWith("-OVERLOADED"));
  EXPECT_EQ(client.Call("SET k small"), "+OK");
  world.RunFor(kStuckTimeout + 2s);
  EXPECT_EQ(client.CallWords(large), "+OK");
}

TEST_F(Bounds, RepliesThatWaitFillTheNodeAndLargeOnesAreThenRefused) {
  backend.Put("large", std::string(kMaxValueBytes - kKiB, 'v'));
  backend.Hold(SlotOf("k"));
  for (size_t i = 0; i < kNodeReplyBytes / kMaxValueBytes + 4; ++i) {
    TestClient& waiting = Connect();
    waiting.Send("SET k v");
    waiting.Send("GET large");
  }
  world.RunFor(100ms);
  EXPECT_LE(Held("reply_bytes"), kNodeReplyBytes);
  EXPECT_THAT(client.Call("GET large"), StartsWith("-OVERLOADED"));
  EXPECT_THAT(client.Call("SET large small GET"), StartsWith("-OVERLOADED"));
  EXPECT_EQ(client.Call("STRLEN large"), fmt::format(":{}", kMaxValueBytes - kKiB));
}

}  // namespace
}  // namespace tercet::resp::bounds_test
