// Beside a stream of writes, the reads of clients that don't wait for each reply share the packets of the log.

#include "whole/harness/gateway_script.h"

namespace tercet::whole::unhurried_reads_test {
namespace {

Shape Roomy(uint32_t merges) {
  Shape shape{.shards = 4, .writes = 2, .merges = merges, .backups = 2};
  shape.settings.memtable_bytes = 8 * kMiB;
  return shape;
}

class ReadsBesideAStream : public GatewayScript {
 protected:
  explicit ReadsBesideAStream(uint32_t merges = 1) : GatewayScript(Roomy(merges)) {}

  // Writes 100,000 keys a second, and runs `each` every half millisecond. The value of "k" counts those steps.
  void Stream(Duration length, const std::function<void()>& each) {
    for (const Instant end = world.Now() + length; world.Now() < end; world.RunFor(500us)) {
      for (int i = 1; i < kWritesInStep; ++i) app.Send({"SET", std::to_string(i), "v"});
      app.Send({"SET", "k", std::to_string(++steps)});
      each();
    }
  }

  // Keeps a stream of GETs going, checks their answers, and returns the longest wait for one.
  Duration ReadAlong(Duration length) {
    Duration longest{};
    Stream(length, [&] {
      reader.Send({"GET", "k"});
      asked.emplace_back(world.Now(), app.replies_waiting() / kWritesInStep);
      for (; reader.replies_waiting() > 0; asked.pop_front()) {
        const std::string value = reader.Next();
        EXPECT_GE(value == "(nil)" ? 0 : std::stoull(value), asked.front().second);
      }
      longest = std::max(longest, world.Now() - asked.front().first);
    });
    return longest;
  }

  static constexpr int kWritesInStep = 50;
  PlainClient reader{cluster, gateway};
  std::deque<std::pair<Instant, uint64_t>> asked;  // When, and what had been acknowledged.
  uint64_t steps = 0;
};

// It has 16 nodes.
class ReadsInAWideCluster : public ReadsBesideAStream {
 protected:
  ReadsInAWideCluster() : ReadsBesideAStream(12) {}
};

TEST_F(ReadsBesideAStream, OnAnOwnerTheyDoNotWaitForALongBeat) {
  ReadAlong(3s);
  const uint64_t long_beats = world.counter("write.long_beats");
  EXPECT_LT(ReadAlong(200ms), 10ms);
  EXPECT_GT(world.counter("write.long_beats"), long_beats);
}

TEST_F(ReadsBesideAStream, OnABackupTheyDoNotWaitForTheSlowBeat) {
  ASSERT_EQ(reader.Call({"READONLY"}), "OK");
  ReadAlong(200ms);
  const uint64_t reads = world.counter("read.unhurried");
  EXPECT_LT(ReadAlong(200ms), 10ms);
  EXPECT_GT(world.counter("read.unhurried") - reads, 380U);
  EXPECT_EQ(world.counter("gateway.read_left_to_owner"), 0U);
}

// With 5 nodes, and with 16.
class ReadsAtAnyWidth : public testing::WithParamInterface<uint32_t>, public ReadsBesideAStream {
 protected:
  ReadsAtAnyWidth() : ReadsBesideAStream(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Merges, ReadsAtAnyWidth, testing::Values(1, 12), testing::PrintToStringParamName());

TEST_P(ReadsAtAnyWidth, OnAnOwnerTheirEchoesGoWithTheRecordsAndTheirAcknowledgements) {
  ReadAlong(200ms);
  const uint64_t reads = world.counter("read.unhurried");
  const uint64_t echoes = world.counter("log.echo_waited");
  EXPECT_LT(ReadAlong(200ms), 25ms);
  EXPECT_GT(world.counter("read.unhurried") - reads, 380U);
  EXPECT_THAT(world.counter("log.echo_waited") - echoes, testing::AllOf(testing::Ge(15U), testing::Le(51U)));
}

TEST_F(ReadsInAWideCluster, OnABackupTheyWaitForOneSlowBeatAndNeedNoEcho) {
  ASSERT_EQ(reader.Call({"READONLY"}), "OK");
  ReadAlong(200ms);
  const uint64_t reads = world.counter("read.unhurried");
  EXPECT_THAT(ReadAlong(200ms), testing::AllOf(testing::Gt(10ms), testing::Lt(25ms)));
  EXPECT_GT(world.counter("read.unhurried") - reads, 380U);
  EXPECT_EQ(world.counter("gateway.read_left_to_owner"), 0U);
}

TEST_F(ReadsBesideAStream, TheyGoToTheBackupThatIsAMember) {
  ASSERT_EQ(reader.Call({"READONLY"}), "OK");
  for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
    const std::string key = cluster.TagIn(shard);
    const Placement placement = cluster.PlacementOf(key);
    const std::string member = NodeIdOf("backup-1") == placement.members.back().node ? "backup-1" : "backup-2";
    const auto count = [&] { return Counters(cluster.CountersOf(member))["read.unhurried"]; };
    const uint64_t before = count();
    Stream(200ms, [&] { reader.Send({"GET", key}); });
    EXPECT_GT(count() - before, 200U) << "shard " << shard;
  }
}

TEST_F(ReadsBesideAStream, TheyDoNotWaitForDisksThatHang) {
  ReadAlong(200ms);
  for (const std::string& name : cluster.Nodes()) cluster.host(name).drive().faults().hung = true;
  EXPECT_LT(ReadAlong(100ms), 50ms);
}

TEST_F(ReadsBesideAStream, AClientThatWaitsForEachReplyIsAnsweredAtOnce) {
  ReadAlong(200ms);
  PlainClient lone(cluster, gateway);
  int answered = 0;
  lone.Send({"GET", "k"});
  Stream(200ms, [&] {
    if (lone.replies_waiting() == 0) return;
    lone.Next();
    ++answered;
    lone.Send({"GET", "k"});
  });
  EXPECT_GT(answered, 100);
}

}  // namespace
}  // namespace tercet::whole::unhurried_reads_test
