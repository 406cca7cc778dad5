// What a gateway waits out, for how long, and what it makes sure of when it stops waiting.

#include <list>

#include "base/slot.h"
#include "gateway/whole_call.h"
#include "whole/harness/gateway_script.h"

namespace tercet::whole::gateway_waits_test {
namespace {

using testing::EndsWith;
using testing::StartsWith;

using GatewayWaits = GatewayScript;

TEST_F(GatewayWaits, AnUncertainWriteDoesNotLandBehindOneOfAnotherLogin) {
  for (const probe::Command& change : std::vector<probe::Command>{{"AUTH", "default", "any"}, {"RESET"}}) {
    ASSERT_EQ(app.Call({"SET", "k", "first"}), "OK");
    world.Partition(gateway.host(), cluster.host(cluster.OwnerOf("k")));
    world.Isolate(gateway.host());
    ASSERT_THAT(app.Call({"SET", "k", "delayed"}), StartsWith("-UNCERTAIN"));
    world.RunFor(300ms);  // Until then the slot is barred.
    world.Isolate(gateway.host(), false);
    ASSERT_EQ(app.Call(change), change.size() == 1 ? "RESET" : "OK");
    ASSERT_EQ(app.Call({"SET", "k", "last"}), "OK");
    world.HealAll();
    world.RunFor(10s);
    EXPECT_EQ(app.Call({"GET", "k"}), "last") << change[0];
  }
}

class GatewayInDoubt : public GatewayScript {
 protected:
  // The owner takes the write and stays in touch, but can commit nothing.
  void SetUp() override {
    GatewayScript::SetUp();
    ASSERT_EQ(app.Call({"AUTH", "default", "any"}), "OK");
    ASSERT_EQ(app.Call({"SET", "k", "first"}), "OK");
    const std::string owner = cluster.OwnerOf("k");
    cluster.host("control-1").Pause(true);
    for (const std::string& node : cluster.Nodes()) cluster.host(node).Pause(node != owner);
    ASSERT_THAT(app.Call({"SET", "k", "delayed"}), StartsWith("-UNCERTAIN"));
  }
};

TEST_F(GatewayInDoubt, TheLoginDoesNotChange) {
  EXPECT_THAT(app.Call({"AUTH", "default", "other"}), testing::HasSubstr("is still uncertain"));
  EXPECT_EQ(app.Call({"PING"}), "PONG");
}

TEST_F(GatewayInDoubt, AResetEndsTheConnection) {
  EXPECT_EQ(app.Call({"RESET"}), "RESET");
  EXPECT_EQ(app.Call({"PING"}), "(closed)");
}

TEST_F(GatewayInDoubt, TheConnectionIsHandedOnOnlyOnceThatIsSettled) {
  gateway.Restart();
  world.RunFor(30s);
  EXPECT_EQ(gateway.thread().connections(), 0);
  EXPECT_EQ(app.Call({"PING"}), "PONG");
  for (const std::string& node : cluster.Nodes()) cluster.host(node).Pause(false);
  EXPECT_TRUE(world.RunUntil([this] { return gateway.thread().connections() == 1; }, 60s));
}

TEST_F(GatewayInDoubt, AClientThatClosesDuringTheProbesOfAHandOverIsOwedNothing) {
  gateway.Restart();
  ASSERT_TRUE(world.RunUntil([this] { return world.counter("gateway.doubts_probed") > 0; }, 10s));
  world.RunFor(500ms);
  app.Close();
  world.RunFor(30s);
  EXPECT_EQ(world.counter("gateway.sender_fenced"), 0);
}

TEST_F(GatewayWaits, ALoneReadDoesNotWaitForThePacketsOfAStream) {
  const auto time_reads = [this] {
    const Instant began = world.Now();
    for (int i = 0; i < 200; ++i) EXPECT_EQ(app.Call({"GET", "k"}), "(nil)");
    return (world.Now() - began) / 200;
  };
  const Duration alone = time_reads();
  world.ForceChaos("gateway.stream", true);
  EXPECT_LT(time_reads(), alone + 100us);
}

TEST_F(GatewayWaits, ANilWaitsForItsPipelineUnlessTheLibraryIsNamed) {
  const std::string absent = KeyElsewhere("k");
  PlainClient named(cluster, gateway);
  ASSERT_EQ(named.Call({"CLIENT", "SETINFO", "LIB-NAME", "any"}), "OK");
  cluster.host("control-1").Pause(true);
  cluster.host(cluster.OwnerOf("k")).Kill();
  for (PlainClient* each : {&app, &named}) each->stream().Write("GET " + absent + "\r\nGET k\r\n");
  EXPECT_EQ(named.Next(3s), "(nil)");
  EXPECT_EQ(app.Next(3s), "(no reply)");
  cluster.host("control-1").Pause(false);
  EXPECT_EQ(app.Next(), "(nil)");
}

std::string Times(int count, const std::string& text) {
  std::string all;
  while (count-- > 0) all += text;
  return all;
}

// A kernel gives a short write to its reader whole, but the simulator may cut it after a command, which is how a client
// that streams looks. So this gathers the first input of a connection before the gateway gets that.
struct WholeInput final : StreamHandler {
  size_t OnInput(const Bytes& input) override {
    bytes = input.size();
    return 0;
  }
  void OnClosed(const Error& /*why*/) override {}

  size_t bytes = 0;
  std::unique_ptr<Stream> stream;
};

TEST_F(GatewayWaits, ANilWaitsForACountAndForALongPipeline) {
  const std::string read = "GET " + KeyElsewhere("k") + "\r\n";
  WholeInput whole;
  const Address side{gateway.address().host, 6390};
  const auto listener = gateway.runtime().network().Listen(
      side, [&whole](std::unique_ptr<Stream> stream) { (whole.stream = std::move(stream))->SetHandler(&whole); });
  PlainClient counter(cluster, gateway.runtime(), side);
  ASSERT_EQ(app.Call({"GET", "k"}), "(nil)");
  cluster.host("control-1").Pause(true);
  cluster.host(cluster.OwnerOf("k")).Kill();
  const std::string count = read + "DBSIZE\r\n" + read;
  counter.stream().Write(count);
  ASSERT_TRUE(world.RunUntil([&] { return whole.bytes == count.size(); }, 1s));
  gateway.thread().Accept(std::move(whole.stream), gateway.address());
  constexpr int kReads = 50'000;
  app.stream().Write(Times(kReads, read) + "GET k\r\n");
  world.RunFor(5s);
  EXPECT_EQ(counter.replies_waiting(), 0);
  EXPECT_EQ(app.replies_waiting(), 0);
  cluster.host("control-1").Pause(false);
  for (const char* reply : {"(nil)", ":0", "(nil)"}) EXPECT_EQ(counter.Next(), reply);
  for (int i = 0; i <= kReads; ++i) ASSERT_EQ(app.Next(), "(nil)");
}

TEST_F(GatewayWaits, ANilNeitherSilencesNorEndsAPipelineThatIsOnlySlow) {
  ASSERT_EQ(app.Call({"GET", "{n}absent"}), "(nil)");
  world.SlowLink(gateway.host(), cluster.host(cluster.OwnerOf("n")), {.delay = 2ms});
  constexpr int kRounds = 2000;
  app.stream().Write("GET {n}absent\r\n" + Times(kRounds, "INCR n\r\nGET n\r\n"));
  EXPECT_EQ(app.Next(1s), "(nil)");
  for (int i = 1; i < 2 * kRounds; ++i) app.Next();
  EXPECT_EQ(app.Next(), std::to_string(kRounds));
}

TEST(WholeCall, AClientThatKeepsSendingWhileItIsOwedRepliesIsNotClosedForGoRedis) {
  for (const int pieces : {2, 4}) {
    gateway::WholeCall call;
    for (int i = 0; i < pieces; ++i) call.OnInput(std::string(2 * kKiB, '\n'), true, i > 0, Instant());
    call.Expose();
    EXPECT_EQ(call.MustClose(Instant(2700ms), Instant(2700ms)), pieces == 2);
  }
}

// Its input always ends inside a command, as that of a busy stream does, so no new pipeline ever begins.
TEST_F(GatewayWaits, AStreamGetsItsNilsAtOnce) {
  const std::string absent = KeyElsewhere("k");
  ASSERT_EQ(app.Call({"GET", absent}), "(nil)");
  world.SlowLink(gateway.host(), cluster.host(cluster.OwnerOf(absent)), {.delay = 2ms});
  app.Send({"GET", absent});
  world.RunFor(1ms);
  app.stream().Write("GET ");
  for (size_t sent = 1; sent < 200; ++sent, world.RunFor(1ms)) {
    ASSERT_LT(sent, app.replies_waiting() + 10);
    app.stream().Write(absent + "\r\nGET ");
  }
}

// Each packet of the call ends between two commands. go-redis takes the nil of SET NX for a plain false.
TEST_F(GatewayWaits, ANilWaitsInACallThatPassesForAStream) {
  const std::string absent = KeyElsewhere("k");
  const std::string present = absent + "present";
  ASSERT_EQ(app.Call({"SET", present, "v"}), "OK");
  ASSERT_EQ(app.Call({"GET", absent}), "(nil)");
  ASSERT_EQ(app.Call({"GET", "k"}), "(nil)");
  world.SlowLink(gateway.host(), cluster.host(cluster.OwnerOf(absent)), {.delay = 20ms});
  cluster.host("control-1").Pause(true);
  cluster.host(cluster.OwnerOf("k")).Kill();
  constexpr int kPackets = 5;
  constexpr int kWrites = 100;
  for (int i = 0; i < kPackets; ++i, world.RunFor(1ms))
    app.stream().Write(Times(kWrites, "SET " + present + " v NX\r\n"));
  app.stream().Write("GET " + absent + "\r\nGET k\r\n");
  world.RunFor(3s);
  EXPECT_EQ(app.replies_waiting(), kPackets * kWrites);
}

TEST_F(GatewayWaits, AStreamOfStaleWritesGetsItsNilsAtOnce) {
  const std::string write = "k v IFNEWER 1\r\n";
  ASSERT_EQ(app.Call({"SET", "k", "v", "IFNEWER", "2"}), "OK");
  world.SlowLink(gateway.host(), cluster.host(cluster.OwnerOf("k")), {.delay = 2ms});
  app.stream().Write("SET " + write);
  world.RunFor(1ms);
  app.stream().Write("SET ");
  for (size_t sent = 1; sent < 200; ++sent, world.RunFor(1ms)) {
    ASSERT_LT(sent, app.replies_waiting() + 30);
    app.stream().Write(write + "SET ");
  }
}

TEST_F(GatewayWaits, ANilWaitsAgainOnAConnectionThatOncePassedForAStream) {
  const std::string absent = KeyElsewhere("k");
  ASSERT_EQ(app.Call({"GET", "k"}), "(nil)");
  world.SlowLink(gateway.host(), cluster.host(cluster.OwnerOf("k")), {.delay = 5ms});
  for (int i = 0; i < 5; ++i, world.RunFor(1ms)) app.Send({"GET", "k"});
  for (int i = 0; i < 5; ++i) ASSERT_EQ(app.Next(), "(nil)");
  cluster.host("control-1").Pause(true);
  cluster.host(cluster.OwnerOf("k")).Kill();
  app.stream().Write("GET " + absent + "\r\nGET k\r\n");
  EXPECT_EQ(app.Next(3s), "(no reply)");
}

TEST_F(GatewayWaits, AMalformedWriteVouchesForNoBackup) {
  ASSERT_EQ(app.Call({"SET", "k", "v"}), "OK");
  ASSERT_EQ(app.Call({"READONLY", "LOCAL"}), "OK");
  const Instant since = gateway.runtime().Now();
  const ShardId shard = ShardOf(SlotOf("k"), cluster.shape().shards);
  ASSERT_THAT(app.Call({"SET", "k", "v", "nonsense"}), StartsWith("-ERR"));
  EXPECT_FALSE(gateway.shared().positions.Covers(shard, since));
  ASSERT_EQ(app.Call({"SET", "k", "v"}), "OK");
  EXPECT_TRUE(gateway.shared().positions.Covers(shard, since));
}

TEST_F(GatewayWaits, PipelinedScansMeetAnOutageOnce) {
  ASSERT_EQ(app.Call({"SET", "k", "v"}), "OK");
  for (const std::string& node : cluster.Nodes(Role::kWrite)) cluster.host(node).Kill();
  const Instant began = world.Now();
  constexpr int kScans = 8;
  for (int i = 0; i < kScans; ++i) app.Send({"PREFIX", "k"});
  for (int i = 0; i < kScans; ++i) ASSERT_THAT(app.Next(), StartsWith("-CLUSTERDOWN\t"));
  EXPECT_LT(world.Now() - began, 2 * gateway::Options().deadline);
  for (const std::string& node : cluster.Nodes(Role::kWrite)) Start(node);
  world.RunFor(1s);
  EXPECT_EQ(app.Call({"PREFIX", "k"}), "[k, v]");
}

TEST_F(GatewayWaits, PipelinedScansAndCountsMeetAnOwnerWithNoMembersOnce) {
  for (int i = 0; i < 20; ++i) ASSERT_EQ(app.Call({"SET", "k" + std::to_string(i), "v"}), "OK");
  for (const std::string& node : cluster.Nodes()) cluster.host(node).Pause(node != "write-1");
  const Instant began = world.Now();
  constexpr int kRounds = 4;
  for (int i = 0; i < kRounds; ++i) app.stream().Write("DBSIZE\r\nPREFIX k\r\nRANGE a z\r\n");
  for (int i = 0; i < 3 * kRounds; ++i) ASSERT_THAT(app.Next(), StartsWith("-CLUSTERDOWN\t"));
  EXPECT_LT(world.Now() - began, 2 * gateway::Options().deadline);
}

TEST_F(GatewayWaits, TheDeadlineCountsFromACommandsArrival) {
  ASSERT_EQ(app.Call({"SET", "k", "v"}), "OK");
  for (const std::string& node : cluster.Nodes(Role::kWrite)) cluster.host(node).Kill();
  world.RunFor(10ms);
  const Instant began = world.Now();
  constexpr int kRounds = 1000;  // More than are taken in at once.
  app.Send({"DBSIZE"});
  for (int i = 0; i < kRounds; ++i) {
    const std::string key = "m" + std::to_string(i);
    for (const probe::Command& each : {probe::Command{"WATCH", key}, {"MULTI"}, {"INCR", key}, {"EXEC"}})
      app.Send(each);
  }
  ASSERT_TRUE(world.RunUntil([this] { return app.replies_waiting() == 4 * kRounds + 1; }, 12s));
  EXPECT_GE(world.Now() - began, gateway::Options().deadline);
}

TEST_F(GatewayWaits, AWatchHoldsUpOnlyItsOwnSlot) {
  const std::string sound = KeyElsewhere("dead");
  PlainClient observer(cluster, gateway);
  ASSERT_EQ(observer.Call({"GET", sound}), "(nil)");
  cluster.host("control-1").Kill();
  cluster.host(cluster.OwnerOf("dead")).Kill();
  app.stream().Write("SET dead 1\r\nWATCH dead\r\nUNWATCH\r\nWATCH " + sound + "\r\nMULTI\r\nSET " + sound +
                     " new\r\nEXEC\r\n");
  world.RunFor(1s);
  EXPECT_EQ(observer.Call({"GET", sound}), "new");
}

TEST_F(GatewayWaits, ItsOwnFreezeDoesNotCountTowardTheDeadline) {
  ASSERT_EQ(app.Call({"INCR", "n"}), ":1");
  sim::Host& owner = cluster.host(cluster.OwnerOf("n"));
  owner.Pause(true);
  app.Send({"INCR", "n"});
  world.RunFor(10ms);
  gateway.host().Pause(true);
  owner.Kill();
  world.RunFor(12s);
  gateway.host().Pause(false);
  EXPECT_EQ(app.Next(), ":2");
}

TEST_F(GatewayWaits, ANodesLackOfMemoryForAReplyIsAPause) {
  ASSERT_EQ(app.Call({"INCR", "n"}), ":1");
  world.ForceChaos("resp.refuse_reply", true);
  app.Send({"INCR", "n"});
  app.Send({"SET", "n", "10"});
  world.RunFor(1s);
  world.ForceChaos("resp.refuse_reply", false);
  EXPECT_EQ(app.Next(), ":2");
  EXPECT_EQ(app.Next(), "OK");
  EXPECT_EQ(app.Call({"GET", "n"}), "10");
}

Shape WithLittleRoomForDebt() {
  Shape shape{.shards = 1};
  shape.settings.debt_limit_bytes = 256 * kKiB;
  return shape;
}

class GatewayWaitsInVain : public GatewayScript {
 protected:
  GatewayWaitsInVain() : GatewayScript(WithLittleRoomForDebt()) {}
};

TEST_F(GatewayWaitsInVain, AnOverloadBarsTheRestOfALongPipeline) {
  for (const std::string& node : cluster.Nodes(Role::kMerge)) cluster.host(node).Pause(true);
  PlainClient filler(cluster, gateway);
  for (int i = 0; filler.Call({"SET", std::to_string(i), Noise(1000)}) == "OK"; ++i) world.RunFor(10ms);
  app.Send({"SET", "k", "refused"});
  world.RunFor(1s);
  // These would pass the debt limit, and most are still in the connection at the deadline.
  constexpr int kDeletions = 20'000;
  const std::string key = "{k}" + std::string(200, 'x');
  for (int i = 0; i < kDeletions; ++i) app.Send({"DEL", key});
  for (int i = 0; i < kDeletions; ++i) ASSERT_THAT(app.Next(), StartsWith("-OVERLOADED")) << i;
  EXPECT_THAT(app.Next(), EndsWith("an earlier command of this connection and slot was refused"));
  world.RunFor(1s);
  EXPECT_EQ(app.Call({"DEL", key}), ":0");
}

class GatewayCrowd : public GatewayScript {
 protected:
  static constexpr size_t kMemoryBytes = 16 * kMiB;

  GatewayCrowd() : GatewayScript({}, {.memory_bytes = kMemoryBytes}) {}

  // They send their reads, and take no reply for now.
  void Gather(size_t clients, int reads) {
    while (crowd.size() < clients) {
      PlainClient& one = crowd.emplace_back(cluster, gateway);
      one.stream().PauseInput(true);
      for (int i = 0; i < reads; ++i) one.Send({"GET", "k"});
    }
  }
  void ExpectAllGet(const std::string& value, int reads) {
    for (PlainClient& one : crowd) one.stream().PauseInput(false);
    for (PlainClient& one : crowd) {
      for (int i = 0; i < reads; ++i) ASSERT_EQ(one.Next().substr(0, 80), value.substr(0, 80));
    }
  }

  std::list<PlainClient> crowd;
};

TEST_F(GatewayCrowd, ManySlowReadersGetEveryReplyAndLeaveRoomForOthers) {
  const std::string value(64 * kKiB, 'x');
  ASSERT_EQ(app.Call({"SET", "k", value}), "OK");
  Gather(16, 60);
  for (int i = 0; i < 20; ++i, world.RunFor(100ms)) {
    const Instant began = world.Now();
    ASSERT_EQ(app.Call({"GET", "k"}).substr(0, 80), value.substr(0, 80));
    ASSERT_LT(world.Now() - began, 200ms);
    ASSERT_LE(gateway.thread().health().reply_bytes, kMemoryBytes / 2);
  }
  ExpectAllGet(value, 60);
}

TEST_F(GatewayCrowd, NoWritePassesOneForWhichThereWasNoMemory) {
  ASSERT_EQ(app.Call({"SET", "k", "old"}), "OK");
  app.Send({"SET", "k", std::string(kMemoryBytes / 2 + 1, 'x')});
  app.Send({"DEL", "k"});
  EXPECT_THAT(app.Next(), StartsWith("-OVERLOADED"));
  EXPECT_THAT(app.Next(), StartsWith("-OVERLOADED"));
  world.RunFor(300ms);
  EXPECT_EQ(app.Call({"DEL", "k"}), ":1");
}

TEST_F(GatewayCrowd, APipelineThatStallsAfterItsNilHadToLeaveIsClosedBeforeATimeout) {
  const std::string sound = KeyElsewhere("k");
  ASSERT_EQ(app.Call({"SET", sound, std::string(64 * kKiB, 'x')}), "OK");
  const std::string pipeline = "GET " + sound + "absent\r\n" + Times(60, "GET " + sound + "\r\n") + "GET k\r\n";
  app.stream().Write(pipeline);
  world.RunFor(5s);
  ASSERT_EQ(app.replies_waiting(), 62);
  ASSERT_FALSE(app.closed());
  cluster.host("control-1").Pause(true);
  cluster.host(cluster.OwnerOf("k")).Kill();
  app.stream().Write(pipeline);
  world.RunFor(2900ms);
  EXPECT_TRUE(app.closed());
}

TEST_F(GatewayCrowd, RepliesThatFitOnlyOneAfterAnotherWaitTheirTurn) {
  const std::string value(3 * kMiB, 'x');
  Put("k", value);
  Gather(8, 1);
  world.RunFor(1s);
  EXPECT_GT(gateway.counter("gateway.reply_awaited_memory"), 0);
  ExpectAllGet(value, 1);
}

}  // namespace
}  // namespace tercet::whole::gateway_waits_test
