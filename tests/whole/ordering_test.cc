#include "base/slot.h"
#include "whole/harness/script.h"

namespace tercet::whole::ordering_test {
namespace {

class UnheardRefusal : public Script {
 protected:
  UnheardRefusal() : Script({.shards = 1, .writes = 2, .merges = 1, .backups = 1}) {}
};

// The owner stalls, and then finds in one turn of its loop that a lookup has failed and that the connection has sent
// more writes to the slot. They are so many that it works through its queues before it has read them all. A woken
// process takes its backlog in one turn only some of the time, hence the rounds.
TEST_F(UnheardRefusal, NoWriteIsAcceptedBehindItInTheSameTurn) {
  Put("{t}cold", "1");
  HandOver();
  Put("{t}other", "before");  // So that it can be read while the holders are silent.
  const std::string owner = cluster.OwnerOf("{t}");
  cluster.host("control-1").Kill();
  for (const char* holder : {"merge-1", "backup-1"}) cluster.host(holder).Pause(true);

  for (int round = 0; round < 16; ++round) {
    Client pipeline(cluster);
    const auto first = Begin(pipeline, Add("{t}cold", 1), owner);
    world.RunFor(cluster.shape().settings.request_timeout - 100ms);
    ASSERT_FALSE(*first);
    cluster.host(owner).Pause(true);
    world.RunFor(500ms);
    std::vector<std::shared_ptr<std::optional<check::Operation>>> later(300);
    for (auto& write : later) write = Begin(pipeline, Set("{t}other", "v"), owner);
    world.RunFor(10ms);
    cluster.host(owner).Pause(false);
    ASSERT_TRUE(world.RunUntil([&] { return *first && *later.back(); }, 5s));
    EXPECT_EQ((*first)->error, "CLUSTERDOWN");
    // The node may hang up before it has read them all, and then those get no reply. Either way none may have run.
    for (const auto& write : later)
      ASSERT_THAT(write->value().error, testing::AnyOf("CLUSTERDOWN", "UNCERTAIN")) << "round " << round;
    ASSERT_EQ(Client(cluster).Run(Get("{t}other"), owner).found, Values{"before"}) << "round " << round;
  }
  EXPECT_EQ(client.Run(Set("{t}other", "v"), owner).error, "");
}

// The other member can't sync. It confirms reads all along, as that needs no sync.
class InDoubt : public Script {
 protected:
  InDoubt() : Script({.shards = 2, .writes = 1, .merges = 1, .backups = 1}) {}

  void SetUp() override {
    Script::SetUp();
    Put(key, "1");
    cluster.host("control-1").Kill();
    StallLog(true);
    write = Begin(client, Set(key, "2"), owner);
  }
  void StallLog(bool stalled) { cluster.host("backup-1").StallPool(Pool::kLog, stalled); }
  void AwaitUncertainty() {
    ASSERT_TRUE(world.RunUntil([&] { return write->has_value(); }, 5s));
    ASSERT_EQ((*write)->error, "UNCERTAIN");
  }

  const std::string key = "{t}k";
  const std::string owner = "write-1";
  std::shared_ptr<std::optional<check::Operation>> write;
};

class UncertainWrite : public InDoubt, public testing::WithParamInterface<int> {};

TEST_P(UncertainWrite, AReadBehindItDoesNotPassIt) {
  const auto read = Begin(client, std::vector{Get(key), Prefix("{t}"), Prefix("{")}.at(GetParam()), owner);
  AwaitUncertainty();
  world.RunFor(200ms);
  StallLog(false);
  ASSERT_TRUE(world.RunUntil([&] { return read->has_value(); }, 5s));
  EXPECT_EQ((*read)->found, Values{"2"});
}

INSTANTIATE_TEST_SUITE_P(GetAndScans, UncertainWrite, testing::Range(0, 3));

TEST_F(InDoubt, EveryKindOfReadIsRefusedIfTheWriteNeverSettles) {
  AwaitUncertainty();
  for (const Command& read :
       {Command{"GET", key}, {"EXISTS", key}, {"PREFIX", "{t}"}, {"SCAN", "0"}, {"DBSIZE"}, {"INCR", key}}) {
    EXPECT_EQ(client.Call(owner, read).error_code(), "CLUSTERDOWN") << read.front();
  }
}

TEST_F(InDoubt, AnotherShardIsStillRead) {
  AwaitUncertainty();
  const ShardId other = 1 - ShardOf(SlotOf(key), 2);
  EXPECT_EQ(client.Run(Get(cluster.TagIn(other)), owner).error, "");
}

TEST_F(InDoubt, AReadThatWaitsIntoTheNextEpochSeesWhatThatKept) {
  const Epoch epoch = cluster.PlacementOf(key).epoch;
  AwaitUncertainty();
  Start("control-1");
  world.RunFor(5s);
  const auto read = Begin(client, Get(key), owner);
  world.RunFor(10ms);
  ASSERT_EQ(world.counter("write.read_behind_uncertain"), 1);
  Start("backup-1");
  StallLog(false);
  ASSERT_TRUE(world.RunUntil([&] { return read->has_value(); }, 5s));
  EXPECT_EQ((*read)->found, Values{"2"});
  EXPECT_NE(cluster.node(owner)->Report().shards.at(ShardOf(SlotOf(key), 2)).epoch, epoch);
}

class LargeWriteInDoubt : public Script {
 protected:
  // So that the owner gives up on both writes before the client does.
  static Shape Impatient() {
    Shape shape{.shards = 1, .writes = 1, .merges = 1, .backups = 1};
    shape.settings.request_timeout = 500ms;
    return shape;
  }
  LargeWriteInDoubt() : Script(Impatient()) {}
};

// The large record takes 2 s to the other member, which then can't sync it.
TEST_F(LargeWriteInDoubt, IsNotPassedByAReadThoughALaterWriteWasGivenUpFirst) {
  constexpr uint64_t kRate = kMiB;
  const std::string owner = "write-1";
  Put("large", "old");
  cluster.host("control-1").Kill();
  cluster.host("backup-1").StallPool(Pool::kLog, true);
  world.SlowLink(cluster.host(owner), cluster.host("backup-1"), {.bytes_per_second = kRate});
  const std::string value = Noise(2 * kRate);
  const auto large = Begin(client, Set("large", value), owner);
  world.RunFor(200ms);
  Client other(cluster);
  ASSERT_EQ(other.Run(Set("small", "v"), owner).error, "UNCERTAIN");
  ASSERT_FALSE(*large);
  ASSERT_TRUE(world.RunUntil([&] { return large->has_value(); }, 5s));
  ASSERT_EQ((*large)->error, "UNCERTAIN");
  ASSERT_EQ(world.counter("write.uncertain"), 2);

  const auto read = Begin(client, Get("large"), owner);
  world.RunFor(200ms);
  cluster.host("backup-1").StallPool(Pool::kLog, false);
  ASSERT_TRUE(world.RunUntil([&] { return read->has_value(); }, 5s));
  ASSERT_NE((*read)->found, Values{"old"});
  EXPECT_TRUE((*read)->found == Values{value}) << (*read)->error;
}

}  // namespace
}  // namespace tercet::whole::ordering_test
