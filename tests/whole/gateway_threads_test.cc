// Pipelining connections share as few of a gateway's threads as keep up, and notice nothing when they move.

#include "whole/harness/gateway_script.h"

namespace tercet::whole::gateway_threads_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class GatewayThreads : public GatewayScript {
 protected:
  GatewayThreads() : GatewayScript({}, {.threads = 2}) {}

  // `app` is at home on the first thread, and `guest` on the second.
  void SetUp() override {
    GatewayScript::SetUp();
    ASSERT_EQ(app.Call({"GET", "k"}), "(nil)");
    guest.emplace(cluster, gateway);
    ASSERT_EQ(guest->Call({"GET", "k"}), "(nil)");
    ASSERT_THAT(Connections(), ElementsAre(1, 1));
  }

  std::vector<size_t> Connections() { return {gateway.thread(0).connections(), gateway.thread(1).connections()}; }
  uint64_t Moves() { return gateway.counter("gateway.connection_moved"); }

  // The guest increments one key five times a millisecond, and never waits for a reply.
  void Stream(Duration length) {
    for (const Instant end = world.Now() + length; world.Now() < end; world.RunFor(200us)) {
      guest->Send({"INCR", "count"});
      ++sent_;
    }
  }
  void ExpectEveryCountInOrder() {
    for (uint64_t count = 1; count <= sent_; ++count) ASSERT_EQ(guest->Next(), ":" + std::to_string(count));
  }
  void MoveEachOnce() {
    const uint64_t moves = Moves() + 2;
    world.ForceChaos("gateway.move", true);
    world.RunUntil([&] { return Moves() >= moves; }, 200ms);
    world.ForceChaos("gateway.move", false);
    world.RunFor(1ms);
  }

  std::optional<PlainClient> guest;

 private:
  uint64_t sent_ = 0;
};

TEST_F(GatewayThreads, AStreamIsPackedSlowlyAndGoesHomeAtOnce) {
  gateway.thread_load = 0.3;
  Stream(500ms);
  EXPECT_THAT(Connections(), ElementsAre(1, 1));
  Stream(1s);
  EXPECT_THAT(Connections(), ElementsAre(2, 0));
  gateway.thread_load = 1;
  Stream(60ms);
  EXPECT_THAT(Connections(), ElementsAre(1, 1));
  gateway.thread_load = 0.5;
  Stream(3s);
  EXPECT_EQ(Moves(), 2) << "two such loads don't fit in one thread";
  ExpectEveryCountInOrder();
}

TEST(ThreadPacker, PacksAThinLoadOnlyIfItsLinksAreManyAndFar) {
  for (const bool wide : {false, true}) {
    gateway::ThreadLoads loads;
    gateway::ThreadPacker::Sample sample{.now = Instant(1h), .wide = wide};
    gateway::ThreadPacker packer(loads, 1, sample);
    bool packs = false;
    for (int i = 0; i < 200; ++i) {
      sample.now += gateway::ThreadPacker::kSampleEvery;
      ++sample.pipelined;
      packs |= packer.Observe(sample).kind == gateway::ThreadPacker::Verdict::Kind::kPack;
    }
    EXPECT_EQ(packs, wide);
  }
}

TEST_F(GatewayThreads, ALoadThatKeepsFillingAThreadIsPackedEverMoreSeldom) {
  for (int second = 0; second < 16; ++second) {
    gateway.thread_load = 0.1;
    Stream(950ms);
    gateway.thread_load = 1;
    Stream(50ms);
  }
  EXPECT_THAT(Moves(), testing::AllOf(testing::Ge(4), testing::Le(8)));
  ExpectEveryCountInOrder();
}

TEST_F(GatewayThreads, ClientsThatWaitForEachReplyStayWhereTheyAre) {
  for (const Instant end = world.Now() + 3s; world.Now() < end;) ASSERT_EQ(guest->Call({"GET", "k"}), "(nil)");
  EXPECT_EQ(Moves(), 0);
}

TEST_F(GatewayThreads, AStreamThatMovesAllTheTimeKeepsItsOrder) {
  app.Close();  // Its moves would count too.
  world.ForceChaos("gateway.move", true);
  Stream(1s);
  EXPECT_GT(Moves(), 20);
  ExpectEveryCountInOrder();
}

TEST_F(GatewayThreads, AConnectionKeepsWhatItHasSaidAndDone) {
  ASSERT_EQ(guest->Call({"CLIENT", "SETNAME", "meters"}), "OK");
  const std::string id = guest->Call({"CLIENT", "ID"});
  MoveEachOnce();
  ASSERT_GE(Moves(), 2);
  EXPECT_EQ(guest->Call({"CLIENT", "GETNAME"}), "meters");
  EXPECT_THAT(app.Call({"CLIENT", "LIST"}), HasSubstr("cmd=client|getname"));
  EXPECT_EQ(app.Call({"CLIENT", "KILL", "ID", id.substr(1)}), ":1");
  EXPECT_EQ(guest->Next(), "(closed)");
}

TEST_F(GatewayThreads, AWatchHoldsWhileOthersMove) {
  ASSERT_EQ(guest->Call({"WATCH", "k"}), "OK");
  MoveEachOnce();
  ASSERT_EQ(app.Call({"SET", "k", "theirs"}), "OK");
  ASSERT_EQ(guest->Call({"MULTI"}), "OK");
  ASSERT_EQ(guest->Call({"SET", "k", "mine"}), "QUEUED");
  MoveEachOnce();
  guest->Call({"EXEC"});
  EXPECT_EQ(app.Call({"GET", "k"}), "theirs");
}

TEST_F(GatewayThreads, AConnectionStaysUntilItsWatchAndItsTransactionAreOver) {
  app.Close();
  world.RunFor(10ms);
  for (const auto& [begin, end] :
       {std::pair<std::vector<std::string>, std::string>{{"WATCH", "k"}, "UNWATCH"}, {{"MULTI"}, "DISCARD"}}) {
    const uint64_t moves = Moves();
    ASSERT_EQ(guest->Call(begin), "OK");
    MoveEachOnce();
    EXPECT_EQ(Moves(), moves);
    ASSERT_EQ(guest->Call({end}), "OK");
    world.RunFor(1ms);
    EXPECT_EQ(Moves(), moves + 1);
  }
}

TEST_F(GatewayThreads, APipelineThatAMoveHasCutIsKnownWhenItComesAgain) {
  const std::string healthy = KeyElsewhere("held");
  ASSERT_EQ(app.Call({"GET", "held"}), "(nil)");
  ASSERT_EQ(guest->Call({"INCR", healthy}), ":1");
  MoveEachOnce();
  ASSERT_GE(Moves(), 2);
  cluster.host(cluster.controllers().front()).Kill();
  cluster.host(cluster.OwnerOf("held")).Kill();
  guest->Send({"INCR", "held"});
  world.RunFor(1s);
  guest->Close();
  EXPECT_THAT(app.Call({"INCR", healthy}), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayThreads, ASlowOwnerHoldsUpOnlyRepliesAlsoWhenAMoveIsDue) {
  const std::string held = KeyElsewhere("count");
  Stream(100ms);
  cluster.host(cluster.controllers().front()).Pause(true);
  world.Partition(gateway.host(), cluster.host(cluster.OwnerOf(held)));
  guest->Send({"INCR", held});
  Stream(10ms);
  world.ForceChaos("gateway.move", true);
  Stream(400ms);
  EXPECT_LT(guest->replies_waiting(), 510);
  EXPECT_GT(std::stoul(app.Call({"GET", "count"})), 2500);
}

}  // namespace
}  // namespace tercet::whole::gateway_threads_test
