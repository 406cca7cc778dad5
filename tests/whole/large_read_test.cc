// Reads and lookups of large values take their turns, and a disk that hangs costs a request only its deadline.

#include "whole/harness/script.h"

namespace tercet::whole::large_read_test {
namespace {

constexpr int kKeys = 6;
constexpr size_t kValueBytes = 2 * kMiB;

Shape WithRoomInMemory(uint32_t shards) {
  Shape shape{.shards = shards, .merges = 1, .backups = 1};
  shape.settings.memtable_bytes = shape.settings.top_bytes = 64 * kMiB;
  shape.settings.debt_limit_bytes = 256 * kMiB;
  return shape;
}

class LargeReads : public Script {
 protected:
  explicit LargeReads(uint32_t shards = 1) : Script(WithRoomInMemory(shards)) {}

  static std::string Key(int number) { return "{k}" + std::to_string(number % kKeys); }
  static std::string Value(int number) { return std::string(kValueBytes, static_cast<char>('a' + number % kKeys)); }
  void FillDeepLevels() {
    for (int i = 0; i < kKeys; ++i) ASSERT_EQ(client.Call(cluster.OwnerOf("k"), {"SET", Key(i), Value(i)}).text, "OK");
    HandOver();
  }
  void StallReads(const std::vector<std::string>& names, bool stalled) {
    for (const std::string& name : names) cluster.host(name).StallPool(Pool::kRead, stalled);
  }

  // Sends `count` commands over each of `connections`. Their replies, cut short, are counted in `replies`.
  void Pipeline(int connections, int count, const std::function<Command(int)>& command) {
    for (int c = 0; c < connections; ++c) {
      Connection& connection =
          links_.emplace_back(client.stage(), runtime_, cluster.OwnerOf("k"), check::Source::kOwner);
      for (int i = 0; i < count; ++i) {
        ++due_;
        connection.Send(command(i), [this, i](const probe::Reply& reply) {
          --due_;
          ++replies[reply.text == Value(i) ? "right" : reply.ToString().substr(0, 11)];
        });
      }
    }
  }
  bool AwaitReplies(Duration limit = 60s) {
    return world.RunUntil([this] { return due_ == 0; }, limit);
  }
  uint64_t reads() const { return world.counter("deep.blocking_reads"); }

  using Tally = std::map<std::string, int>;
  Tally replies;
  const std::vector<std::string> holders = {"merge-1", "backup-1"};

 private:
  Runtime& runtime_ = world.AddHost("pipelines").Boot();
  std::deque<Connection> links_;
  int due_ = 0;
};

Command CompareAndSet(const std::string& key) { return {"SET", key, "new", "IFEQ", "other"}; }

TEST_F(LargeReads, APipelineOfConditionalWritesReadsEachValueOnceAndOneAtATime) {
  FillDeepLevels();
  StallReads(holders, true);
  Pipeline(1, 60, [](int i) { return CompareAndSet(Key(i)); });
  world.RunFor(500ms);
  EXPECT_LE(reads(), holders.size());
  StallReads(holders, false);
  ASSERT_TRUE(AwaitReplies());
  EXPECT_EQ(replies, (Tally{{"(nil)", 60}}));
  EXPECT_LE(reads(), 60 + holders.size());
}

TEST_F(LargeReads, ManyConnectionsShareOneBudgetAndAreRefusedInTime) {
  FillDeepLevels();
  StallReads(holders, true);
  Pipeline(100, 1, [](int i) { return CompareAndSet(Key(i)); });
  ASSERT_TRUE(AwaitReplies(3 * cluster.shape().settings.request_timeout));
  EXPECT_LE(reads(), holders.size() * 64 * kMiB / kValueBytes);
  EXPECT_EQ(replies, (Tally{{"-OVERLOADED", 100}}));
}

// All of them together take the link several times as long as a request may wait.
TEST_F(LargeReads, APipelineOfGetsIsServedWholeOverASlowLink) {
  FillDeepLevels();
  for (const std::string& name : holders) world.SlowHost(cluster.host(name), {.bytes_per_second = 40 * kMiB});
  Pipeline(1, 150, [](int i) { return Command{"GET", Key(i)}; });
  ASSERT_TRUE(AwaitReplies());
  EXPECT_EQ(replies, (Tally{{"right", 150}}));
}

TEST_F(LargeReads, DeletingAndCountingReadNoValues) {
  FillDeepLevels();
  const std::string owner = cluster.OwnerOf("k");
  EXPECT_EQ(client.Call(owner, {"EXISTS", Key(0), Key(1), Key(2)}).integer(), 3);
  EXPECT_EQ(client.Call(owner, {"DEL", Key(0), Key(1), Key(2)}).integer(), 3);
  EXPECT_EQ(reads(), 0U);
}

TEST_F(LargeReads, WritesThatEachCompareOneUncommittedValueAreSpreadOverTurns) {
  Pipeline(1, 61, [](int i) { return i == 0 ? Command{"SET", Key(0), Value(0)} : CompareAndSet(Key(0)); });
  ASSERT_TRUE(AwaitReplies());
  EXPECT_EQ(replies, (Tally{{"OK", 1}, {"(nil)", 60}}));
  EXPECT_GT(world.counter("loop.work_put_off"), 0U);
}

TEST_F(LargeReads, ABackupWhoseDiskHangsAsksAnotherHolder) {
  FillDeepLevels();
  Client reader(cluster, check::Source::kBackup);
  StallReads({"backup-1"}, true);
  const Instant began = world.Now();
  EXPECT_TRUE(reader.Call("backup-1", {"GET", Key(0)}).text == Value(0));
  EXPECT_LT(world.Now() - began, 500ms);
}

TEST_F(LargeReads, ABackupRedirectsInTimeWhenEveryDiskHangs) {
  FillDeepLevels();
  Client reader(cluster, check::Source::kBackup);
  StallReads(holders, true);
  const Instant began = world.Now();
  EXPECT_EQ(reader.Call("backup-1", {"GET", Key(0)}).error_code(), "MOVED");
  EXPECT_LT(world.Now() - began, 800ms);
}

TEST_F(LargeReads, AnOwnerWhoseDiskHangsRefusesReadsOfItsTopInTime) {
  const std::string owner = cluster.OwnerOf("k");
  ASSERT_EQ(client.Call(owner, {"SET", Key(0), Value(0)}).text, "OK");
  StallReads({owner}, true);
  Pipeline(1, 1, [](int i) { return Command{"GET", Key(i)}; });
  ASSERT_TRUE(AwaitReplies(2 * cluster.shape().settings.request_timeout));
  EXPECT_EQ(replies, (Tally{{"-OVERLOADED", 1}}));
}

class LargeReadsOfOneShard : public LargeReads {
 protected:
  static constexpr uint32_t kShards = 4;

  LargeReadsOfOneShard() : LargeReads(kShards) {}
};

TEST_F(LargeReadsOfOneShard, StarveNoOtherShardOfItsOwner) {
  FillDeepLevels();
  StallReads(holders, true);
  Pipeline(100, 1, [](int i) { return Command{"GET", Key(i)}; });
  world.RunFor(100ms);
  const std::string owner = cluster.OwnerOf("k");
  int others = 0;
  for (ShardId shard = 0; shard < kShards; ++shard) {
    const std::string tag = cluster.TagIn(shard);
    if (cluster.OwnerOf(tag) != owner || shard == ShardOf(SlotOf("k"), kShards)) continue;
    ++others;
    Command get(1000, tag);
    get.front() = "MGET";
    const Instant began = world.Now();
    EXPECT_EQ(client.Call(owner, get).error_code(), "");
    EXPECT_LT(world.Now() - began, 100ms);
  }
  EXPECT_GT(others, 0);
}

}  // namespace
}  // namespace tercet::whole::large_read_test
