#include "api/watches.h"

#include <gmock/gmock.h>

#include "base/slot.h"
#include "resp/commands/watch_list.h"
#include "resp/harness.h"

namespace tercet::resp::watches_test {
namespace {

using testing::StartsWith;

TEST(Watches, AKeyThatASecondWatchNamedStaysGuardedWhenTheFirstFails) {
  size_t total = 0;
  WatchList list(total);
  list.Add("k", 1);
  ASSERT_TRUE(list.Repeat("k"));
  EXPECT_TRUE(list.OnFailed(1, "MOVED 1 elsewhere:1"));
  ASSERT_TRUE(list.keys().contains("k"));
  EXPECT_NE(list.keys().at("k"), 1);
}

TEST(Watches, OneThatIsRefusedAndThenUncertainIsNotAnsweredWithOk) {
  constexpr std::string_view kRefusal = "OVERLOADED this node's memory for replies is full";
  size_t total = 0;
  WatchList list(total);
  list.Add("k", 1);
  WatchJob job(KeyJob(Protocol::kResp2), list, 1);
  job.Refuse(kRefusal);
  job.Refuse("UNCERTAIN");
  EXPECT_TRUE(list.empty());
  Reply refusal(Protocol::kResp2);
  refusal.Error(kRefusal);
  EXPECT_EQ(job.reply.size(), refusal.size());
}

TEST(Watches, TheOldestEndWhenThereAreTooManyOrTheyAreTooOld) {
  Watches watches;
  for (uint64_t id = 0; id <= Watches::kMost; ++id) watches.Begin("k", id, true);
  EXPECT_FALSE(watches.End("k", 0, true));
  EXPECT_TRUE(watches.End("k", 1, true));
  watches.Tick(Instant() + Watches::kLongest);
  EXPECT_TRUE(watches.End("k", 2, true));
  watches.Tick(Instant() + Watches::kLongest + 1s);
  EXPECT_TRUE(watches.empty());
}

struct DirectWatch : testing::Test {
  std::string TrySet(const std::string& key) { return client.Pipeline({"MULTI", "SET " + key + " v", "EXEC"}).back(); }
  // Gives the last reply.
  std::string FailWith(const Error& error, const Lines& lines) {
    harness.backend.Hold(SlotOf("k"));
    for (const std::string& line : lines) client.Send(line);
    harness.world.RunFor(10ms);
    harness.backend.FailWaiting(SlotOf("k"), error);
    return client.Next(lines.size()).back();
  }

  Harness harness;
  TestClient& client = harness.Connect();
};

TEST_F(DirectWatch, OneThatIsRefusedDoesNotHauntThePooledConnection) {
  EXPECT_THAT(FailWith({Code::kUnavailable, "down"}, {"WATCH k"}), StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(TrySet("other"), "[+OK]");
}

TEST_F(DirectWatch, OneThatIsUncertainAbortsItsTransaction) {
  EXPECT_EQ(FailWith({Code::kUncertain, "slow"}, {"WATCH k"}), "+OK");
  EXPECT_EQ(TrySet("k"), "nil");
  EXPECT_EQ(TrySet("k"), "[+OK]");
}

TEST_F(DirectWatch, ItsTransactionIsNeverRedirected) {
  ASSERT_EQ(client.Call("WATCH k"), "+OK");
  for (ShardId shard = 0; shard < 4; ++shard) harness.SetOwner(shard, "write-2");
  EXPECT_EQ(FailWith({Code::kMoved}, {"MULTI", "SET k v", "EXEC"}), "nil");
}

TEST_F(DirectWatch, KeysShareASlotAndAreBounded) {
  EXPECT_THAT(client.Call("WATCH k other"), StartsWith("-CROSSSLOT"));
  EXPECT_THAT(client.Pipeline({"WATCH k", "WATCH other"}).back(), StartsWith("-CROSSSLOT"));
  EXPECT_THAT(TrySet("other"), StartsWith("-CROSSSLOT"));
  Lines words = {"WATCH"};
  for (int i = 0; i < 300; ++i) words.push_back("{t}" + std::to_string(i) + std::string(4000, 'k'));
  EXPECT_THAT(client.CallWords(words), StartsWith("-ERR a connection may watch at most"));
  EXPECT_EQ(client.Pipeline({"WATCH k", "RESET"}).back(), "+RESET");
  EXPECT_EQ(TrySet("other"), "[+OK]");
}

}  // namespace
}  // namespace tercet::resp::watches_test
