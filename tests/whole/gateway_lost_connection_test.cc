// A connection to a gateway ends in the middle of a call, a watch or a transaction, and no sequel of it runs alone.

#include "base/slot.h"
#include "gateway/stalls.h"
#include "whole/harness/gateway_script.h"

namespace tercet::whole::gateway_lost_connection_test {
namespace {

using testing::ElementsAre;
using testing::StartsWith;
using Pipeline = std::vector<probe::Command>;

class GatewayLosesAConnection : public GatewayScript {
 protected:
  std::string Transact(PlainClient& client, const std::string& key = "{k}") {
    world.RunFor(kRest);
    client.Call({"MULTI"});
    client.Call({"SET", key, "mine"});
    return client.Call({"EXEC"});
  }
  // The client times out in the middle of its next command.
  void Lose(PlainClient& client, const Pipeline& commands) {
    for (const probe::Command& command : commands) client.Call(command);
    client.stream().Write("*1\r\n");
    world.RunFor(500ms);
    client.Close();
    world.RunFor(10ms);
  }
  void Lose(const Pipeline& commands) { Lose(app, commands); }
  void LoseAnother(const Pipeline& commands) {
    PlainClient client(cluster, gateway);
    Lose(client, commands);
  }
  // Its replies are unread when the connection is reset.
  void Reset(Runtime& from, sim::Host& host, const Pipeline& call, Duration after) {
    PlainClient client(cluster, from, gateway.address());
    client.stream().PauseInput(true);
    for (const probe::Command& command : call) client.Send(command);
    world.RunFor(after);
    world.ResetConnections(host, gateway.host());
    world.RunFor(1ms);
  }
};

TEST_F(GatewayLosesAConnection, RefusedWritesNeverRenewAFence) {
  sim::Host& remote = world.AddHost("remote");
  Runtime& runtime = remote.Boot();
  for (const Instant end = world.Now() + 11s; world.Now() < end;) Reset(runtime, remote, {{"INCR", "n"}}, 300ms);
  EXPECT_LE(std::stoi(app.Call({"GET", "n"})), 2);
  EXPECT_EQ(gateway.counter("gateway.sender_fenced"), 2) << "the second write that ran came after the first fence";
}

// Each request raises two counters. As soon as one is refused, the other is cancelled with a reset if it is under way.
TEST_F(GatewayLosesAConnection, CancellationsThatRefusalsCauseDoNotKeepFencesAlive) {
  sim::Host& remote = world.AddHost("remote");
  Runtime& runtime = remote.Boot();
  Reset(runtime, remote, {{"INCR", "a"}}, 20ms);
  world.RunFor(5s);
  const auto served = [&] {
    PlainClient a(cluster, runtime, gateway.address());
    PlainClient b(cluster, runtime, gateway.address());
    a.Send({"INCR", "a"});
    b.Send({"INCR", "b"});
    world.RunUntil([&] { return a.replies_waiting() + b.replies_waiting() > 0; }, 5s);
    const auto [first, second] = a.replies_waiting() > 0 ? std::pair(&a, &b) : std::pair(&b, &a);
    const bool first_served = first->Next().starts_with(":");
    if (!first_served && second->replies_waiting() == 0) {
      first->Close();
      world.RunFor(1ms);
      world.ResetConnections(remote, gateway.host());
    }
    const bool both = first_served && second->Next().starts_with(":");
    world.RunFor(50ms);
    return both;
  };
  ASSERT_FALSE(served());
  for (const Instant end = world.Now() + 6s; !served();) ASSERT_LT(world.Now(), end);
}

// Each request counts its user and a total, in either order, and times out sooner than a late refusal comes.
TEST_F(GatewayLosesAConnection, TimeoutsThatLateRefusalsCauseDoNotKeepFencesAlive) {
  sim::Host& remote = world.AddHost("remote");
  Runtime& runtime = remote.Boot();
  Reset(runtime, remote, {{"INCR", "total"}}, 300ms);
  const Instant end = world.Now() + gateway::SenderQuarantine::kLength + 1s;
  for (int request = 0; world.Now() < end + 2s; ++request) {
    PlainClient client(cluster, runtime, gateway.address());
    const std::string user = probe::EncodeCommand({"INCR", "user" + std::to_string(request % 99)});
    const std::string total = probe::EncodeCommand({"INCR", "total"});
    client.stream().Write(request % 2 == 0 ? user + total : total + user);
    const bool served = world.RunUntil([&] { return client.replies_waiting() == 2; }, 150ms) &&
                        client.Next().starts_with(":") && client.Next().starts_with(":");
    ASSERT_TRUE(served || world.Now() < end);
    client.Close();
    world.RunFor(20ms);
  }
  EXPECT_EQ(gateway.counter("gateway.sender_fenced"), 1);
}

TEST_F(GatewayLosesAConnection, ARemoteIoredisMayLackTheRepliesOfAllThatItsBusyProgramSent) {
  sim::Host& remote = world.AddHost("remote");
  Runtime& runtime = remote.Boot();
  PlainClient busy(cluster, runtime, gateway.address());
  ASSERT_EQ(busy.Call({"CLIENT", "SETINFO", "LIB-NAME", "ioredis"}), "OK");
  for (int i = 0; i < 90; ++i, world.RunFor(100ms)) busy.Send({"INCR", "n" + std::to_string(i)});
  world.ResetConnections(remote, gateway.host());
  world.RunFor(10ms);
  EXPECT_THAT(PlainClient(cluster, runtime, gateway.address()).Call({"INCR", "n0"}), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayLosesAConnection, NoWriteOfARemoteLibrarysLongPipelinePassesARefusedOne) {
  sim::Host& remote = world.AddHost("remote");
  Runtime& runtime = remote.Boot();
  Reset(runtime, remote, {{"INCR", "{k}"}}, 300ms);
  PlainClient client(cluster, runtime, gateway.address());
  ASSERT_EQ(client.Call({"CLIENT", "SETINFO", "LIB-NAME", "redis-py"}), "OK");
  constexpr int kOthers = 100;
  constexpr size_t kPiece = 200'003;  // None ends with a command.
  std::string pipeline = probe::EncodeCommand({"INCR", "{k}"});
  for (int i = 0; i < kOthers; ++i) pipeline += probe::EncodeCommand({"SET", "other", std::string(100'000, 'v')});
  pipeline += probe::EncodeCommand({"INCR", "{k}last"});
  for (size_t at = 0; at < pipeline.size(); at += kPiece, world.RunFor(50ms))
    client.stream().Write(pipeline.substr(at, kPiece));
  EXPECT_THAT(client.Next(), StartsWith("-UNCERTAIN"));
  for (int i = 0; i < kOthers; ++i) ASSERT_EQ(client.Next(), "OK");
  EXPECT_THAT(client.Next(), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayLosesAConnection, CallsThatTimeOutWithNoOutageKeepAFenceForAMinuteAtMost) {
  gateway::SenderQuarantine& fences = *gateway.shared().fences;
  fences.Raise({}, {.slots = {SlotOf("n")}}, gateway.runtime().Now());
  for (int second = 0; second < 62; ++second, world.RunFor(1s)) {
    fences.Restart({.began = gateway.runtime().Now()}, gateway.runtime().Now());
    if (second != 50) continue;
    ASSERT_THAT(app.Call({"INCR", "n"}), StartsWith("-UNCERTAIN"));
  }
  EXPECT_EQ(app.Call({"INCR", "n"}), ":1");
}

TEST_F(GatewayLosesAConnection, AnOrderlyCloseFencesOnlyUnwatchedTransactionsThatWriteAWatchedKey) {
  ASSERT_EQ(app.Call({"WATCH", "{k}"}), "OK");
  ASSERT_EQ(app.Call({"MULTI"}), "OK");
  world.RunFor(1s);
  app.Close();
  world.RunFor(10ms);
  PlainClient next(cluster, gateway);
  EXPECT_EQ(Transact(next, "{k}other"), "[OK]");
  EXPECT_EQ(next.Call({"SET", "{k}", "plain"}), "OK");
  ASSERT_EQ(next.Call({"WATCH", "{k}"}), "OK");
  EXPECT_EQ(Transact(next), "[OK]");
  EXPECT_THAT(Transact(next), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayLosesAConnection, TheRestOfAMultiThatAProxyClosedInOrderDoesNotRunAlone) {
  app.Call({"MULTI"});
  ASSERT_EQ(app.Call({"DECRBY", "{k}from", "5"}), "QUEUED");
  world.RunFor(1s);
  app.Close();
  world.RunFor(10ms);
  PlainClient whole(cluster, gateway);
  EXPECT_EQ(Transact(whole), "[OK]");
  EXPECT_THAT(PlainClient(cluster, gateway).Call({"INCRBY", "{k}to", "5"}), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayLosesAConnection, ACrowdOfUnusedWatchesNeverWidensAFence) {
  PlainClient lasting(cluster, gateway);
  ASSERT_EQ(lasting.Call({"PING"}), "PONG");
  for (uint64_t i = 0; i < 2000; ++i, world.RunFor(20ms)) {
    gateway.shared().fences->Raise(
        {.sender = {.program = i + 1},
         .unfinished = {.watched_slot = SlotOf("k"), .watched = {gateway::HashOfKey("{k}a")}}},
        {}, gateway.runtime().Now(), gateway::SenderQuarantine::Ending::kLenient);
  }
  EXPECT_EQ(Transact(lasting), "[OK]");
}

TEST_F(GatewayLosesAConnection, EveryResetOfABusyConnectionRaisesAFence) {
  sim::Host& remote = world.AddHost("remote");
  Runtime& runtime = remote.Boot();
  ASSERT_EQ(app.Call({"INCR", "pooled"}), ":1");
  for (int reset = 0; reset < 6; ++reset, world.RunFor(6s)) {
    const auto count = [](int number) { return probe::Command{"INCR", std::to_string(number)}; };
    Reset(runtime, remote, {{"CLIENT", "SETINFO", "LIB-NAME", "ioredis"}, count(reset - 1), count(reset)}, 20ms);
    EXPECT_THAT(app.Call(count(reset)), StartsWith("-UNCERTAIN")) << reset;
  }
}

TEST_F(GatewayLosesAConnection, ALostWatchRefusesTransactionsOfItsSlotThoughTheyDoNotNameItsKey) {
  Lose({{"WATCH", "{k}lock"}});
  PlainClient next(cluster, gateway);
  EXPECT_EQ(Transact(next, "elsewhere"), "[OK]");
  EXPECT_THAT(Transact(next, "{k}data"), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayLosesAConnection, ATransactionOfOnlyConditionsHasTheirSlot) {
  Lose({{"WATCH", "{k}lock"}});
  PlainClient next(cluster, gateway);
  next.Call({"MULTI"});
  EXPECT_EQ(next.Call({"EXEC", "NX", "elsewhere"}), "[]");
  next.Call({"MULTI"});
  EXPECT_THAT(next.Call({"EXEC", "NX", "{k}data"}), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayLosesAConnection, AfterACrashTheRestOfAMultiDoesNotRunHoweverLateItsLibraryConnectsAgain) {
  app.Call({"MULTI"});
  ASSERT_EQ(app.Call({"INCR", "{k}a"}), "QUEUED");
  gateway.shared().fences->OnCrash(gateway.runtime().Now());
  world.RunFor(90s);
  EXPECT_EQ(PlainClient(cluster, gateway).Call({"INCR", "elsewhere"}), ":1");
  EXPECT_THAT(PlainClient(cluster, gateway).Call({"INCR", "{k}b"}), StartsWith("-UNCERTAIN"));
  EXPECT_EQ(PlainClient(cluster, gateway).Call({"INCR", "{k}b"}), ":1");
}

TEST_F(GatewayLosesAConnection, AClientThatHadItsRepliesIsNotFenced) {
  for (int i = 1; i <= 20; ++i) ASSERT_EQ(PlainClient(cluster, gateway).Call({"INCR", "n"}), ":" + std::to_string(i));
}

class GatewayLosesASlowCall : public GatewayLosesAConnection {
 protected:
  void SetUp() override {
    GatewayLosesAConnection::SetUp();
    ASSERT_EQ(app.Call({"INCR", "n"}), ":1");
    world.SlowLink(gateway.host(), cluster.host(cluster.OwnerOf("n")), {.delay = 300ms});
    app.Send({"INCR", "n"});
    world.RunFor(500ms);
    app.Close();
    lost = world.Now();
  }

  Instant lost;
};

TEST_F(GatewayLosesASlowCall, SlowCallsBehindAWatchLengthenItsFenceOnlyByTheTimeThatTheyTake) {
  PlainClient next(cluster, gateway);
  ASSERT_EQ(next.Call({"WATCH", "n"}), "OK");
  for (world.RunFor(1s); world.Now() - lost < 12s; world.RunFor(1s)) ASSERT_EQ(next.Call({"GET", "n"}), "2");
  EXPECT_THAT(next.Call({"INCR", "n"}), StartsWith("-UNCERTAIN"));
  world.RunFor(lost + 17s - world.Now());
  EXPECT_EQ(next.Call({"INCR", "n"}), ":3");
}

TEST_F(GatewayLosesASlowCall, OtherSlowCallsDoNotLengthenIt) {
  PlainClient next(cluster, gateway);
  PlainClient reader(cluster, gateway);
  for (world.RunFor(1s); next.Call({"INCR", "n"}).starts_with("-UNCERTAIN");) {
    ASSERT_LT(world.Now() - lost, 11s);
    reader.Send({"GET", "n"});
    ASSERT_EQ(next.Call({"GET", "n"}), "2");
  }
  EXPECT_GT(world.Now() - lost, 10s);
}

TEST_F(GatewayLosesAConnection, AResetFencesAClientWithNoNameHoweverSoonOrLateItComes) {
  sim::Host& remote = world.AddHost("remote");
  Runtime& runtime = remote.Boot();
  ASSERT_EQ(app.Call({"GET", "k"}), "(nil)");
  for (const Duration unread_for : {Duration(20ms), Duration(1min)}) {
    const probe::Command count{"INCR", std::to_string(unread_for / 1ms)};
    PlainClient first(cluster, runtime, gateway.address());
    first.stream().PauseInput(true);
    first.Send(count);
    world.RunFor(unread_for);
    ASSERT_EQ(app.Call({"GET", count[1]}), "1");
    world.ResetConnections(remote, gateway.host());
    world.RunFor(1ms);
    EXPECT_THAT(PlainClient(cluster, runtime, gateway.address()).Call(count), StartsWith("-UNCERTAIN")) << count[1];
  }
}

TEST_F(GatewayLosesAConnection, AStopFindsNothingToFenceOfOneThatHasRestedSinceItWrote) {
  PlainClient pinging(cluster, gateway);
  for (PlainClient* client : {&app, &pinging}) ASSERT_EQ(client->Call({"SET", "k", "v"}), "OK");
  world.RunFor(20s);
  ASSERT_EQ(pinging.Call({"PING"}), "PONG");
  std::vector<size_t> slots;
  gateway.thread().Release(
      [](const Stream&) { return true; },
      [&slots](auto, const gateway::ConnectionState& state) { slots.push_back(state.remains.written.size()); });
  world.RunFor(1s);
  EXPECT_THAT(slots, ElementsAre(0, 0));
}

TEST_F(GatewayLosesAConnection, ALostWatchIsRememberedThroughACrowdOfDoubtsAndAnotherSendersFences) {
  Lose({{"WATCH", "{k}"}});
  PlainClient next(cluster, gateway);
  gateway::SenderQuarantine& fences = *gateway.shared().fences;
  world.RunFor(12s);
  for (uint64_t client = 1000; client < 2000; ++client) fences.PostDoubt({.host = 2}, client, gateway.runtime().Now());
  for (int i = 0; i < 300; ++i, world.RunFor(1s))
    fences.Raise({.sender = {.host = 2}, .unfinished = {.watched_slot = 1, .multi_slot = 1}}, {},
                 gateway.runtime().Now());
  EXPECT_THAT(Transact(next), StartsWith("-UNCERTAIN"));
  EXPECT_EQ(next.Call({"GET", "{k}"}), "(nil)");
}

// The simulator's clients are all one program, so the others' fences are raised by hand.
TEST_F(GatewayLosesAConnection, ALostWatchIsRememberedHoweverManyProgramsLoseConnections) {
  Lose({{"WATCH", "{k}"}});
  PlainClient next(cluster, gateway);
  world.RunFor(12s);
  for (uint64_t program = 1; program <= 1200; ++program, world.RunFor(25ms)) {
    gateway.shared().fences->Raise({.sender = {.host = 2, .program = program}, .unfinished = {.watched_slot = 1}}, {},
                                   gateway.runtime().Now());
  }
  EXPECT_THAT(Transact(next), StartsWith("-UNCERTAIN"));
  EXPECT_EQ(next.Call({"GET", "{k}"}), "(nil)");
}

TEST_F(GatewayLosesAConnection, TheMemoryOfOneUsersManyProgramsRefusesNoOtherUser) {
  for (uint64_t program = 1; program <= 1200; ++program, world.RunFor(25ms)) {
    gateway.shared().fences->Raise(
        {.sender = {.user = 2, .program = program}, .unfinished = {.watched_slot = SlotOf("k")}}, {},
        gateway.runtime().Now());
  }
  EXPECT_THAT(Transact(app), StartsWith("["));
}

TEST_F(GatewayLosesAConnection, MoreProgramsThanTheFencesHavePlacesForShutOutOnlyTheirOwnUser) {
  gateway::SenderQuarantine& fences = *gateway.shared().fences;
  const auto burst = [&](const std::string& key, auto sender_of) {
    for (uint64_t i = 1; i <= 1000; ++i)
      fences.Raise({.sender = sender_of(i)}, {.slots = {SlotOf(key)}}, gateway.runtime().Now());
  };
  burst("a", [](uint64_t i) { return gateway::Sender{.user = 2, .program = i}; });
  EXPECT_EQ(app.Call({"INCR", "a"}), ":1");
  for (const char* key : {"b", "c"}) {
    world.RunFor(2min);
    burst(key, [](uint64_t i) { return gateway::Sender{.host = 2 * i}; });
  }
  EXPECT_EQ(app.Call({"INCR", "b"}), ":1");
}

TEST_F(GatewayLosesAConnection, ARestartDoesNotForgetThatACrashMayHaveTakenItsWatch) {
  gateway.shared().fences->refuse_writes_until = gateway.runtime().Now() + 10s;
  world.RunFor(20s);
  gateway.Restart();
  world.RunFor(1s);
  EXPECT_THAT(Transact(app), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayLosesAConnection, AfterACrashOnlyAFailedTransactionTellsThatAWatchIsLost) {
  gateway.shared().fences->refuse_writes_until = gateway.runtime().Now() + 10s;
  PlainClient partial(cluster, gateway);
  PlainClient told(cluster, gateway);
  ASSERT_THAT(app.Call({"INCR", "heartbeat"}), StartsWith("-UNCERTAIN"));
  ASSERT_THAT(Transact(told), StartsWith("-UNCERTAIN"));
  world.RunFor(20s);
  ASSERT_EQ(app.Call({"INCR", "heartbeat"}), ":1");
  EXPECT_THAT(Transact(app), StartsWith("-UNCERTAIN"));
  EXPECT_EQ(Transact(app), "[OK]");
  for (const char* reply : {"(nil)", "[OK]"}) {
    ASSERT_EQ(partial.Call({"WATCH", "{k}b"}), "OK");
    EXPECT_EQ(Transact(partial), reply);
  }
  EXPECT_EQ(Transact(told), "[OK]");
  PlainClient late(cluster, gateway);
  EXPECT_EQ(Transact(late), "[OK]");
}

TEST_F(GatewayLosesAConnection, AfterACrashTheRestOfATransactionDoesNotRunAloneThoughItComesLate) {
  ASSERT_EQ(app.Call({"MULTI"}), "OK");
  gateway.shared().fences->refuse_writes_until = gateway.runtime().Now() + 10s;
  PlainClient next(cluster, gateway);
  PlainClient told(cluster, gateway);
  ASSERT_THAT(told.Call({"INCR", "n"}), StartsWith("-UNCERTAIN"));
  world.RunFor(90s);
  EXPECT_THAT(next.Call({"INCRBY", "{k}to", "5"}), StartsWith("-UNCERTAIN"));
  world.RunFor(kRest);
  EXPECT_EQ(next.Call({"INCRBY", "{k}to", "5"}), ":5");
  EXPECT_THAT(Transact(next), StartsWith("-UNCERTAIN"));
  EXPECT_EQ(told.Call({"INCR", "n"}), ":1");
  EXPECT_EQ(PlainClient(cluster, gateway).Call({"INCR", "n"}), ":2");
}

TEST_F(GatewayLosesAConnection, AfterACrashALateWriteRunsIfNoClientHasPausedInATransaction) {
  ASSERT_EQ(app.Call({"INCR", "n"}), ":1");
  gateway.shared().fences->refuse_writes_until = gateway.runtime().Now() + 10s;
  PlainClient next(cluster, gateway);
  world.RunFor(11s);
  EXPECT_EQ(next.Call({"INCR", "n"}), ":2");
}

TEST_F(GatewayLosesAConnection, TheRestOfItsTransactionDoesNotRunAlone) {
  Lose({{"MULTI"}, {"DECRBY", "{k}from", "5"}});
  PlainClient next(cluster, gateway);
  EXPECT_THAT(next.Call({"INCRBY", "{k}to", "5"}), StartsWith("-UNCERTAIN"));
  EXPECT_THAT(next.Call({"SET", "{k}to", "5", "IFNEWER", "1"}), StartsWith("-UNCERTAIN"));
  EXPECT_EQ(next.Call({"INCR", "elsewhere"}), ":1");
}

TEST_F(GatewayLosesAConnection, NoTransactionRunsWithoutItsWatchThoughItsProgramThinksForMinutes) {
  Lose({{"WATCH", "{k}"}});
  PlainClient next(cluster, gateway);
  EXPECT_EQ(PlainClient(cluster, gateway).Call({"SET", "{k}", "theirs"}), "OK");
  world.RunFor(90s);
  EXPECT_THAT(Transact(next), StartsWith("-UNCERTAIN"));
  EXPECT_EQ(Transact(next), "[OK]");
  gateway.Restart();
  world.RunFor(1s);
  EXPECT_EQ(Transact(next), "[OK]");
}

TEST_F(GatewayLosesAConnection, AWatchThatWasCutOffIsMissedOnceHoweverLateItsLibraryConnectsAgain) {
  const std::string id = app.Call({"CLIENT", "ID"}).substr(1);
  ASSERT_EQ(app.Call({"WATCH", "{k}"}), "OK");
  ASSERT_EQ(PlainClient(cluster, gateway).Call({"CLIENT", "KILL", "ID", id}), ":1");
  world.RunFor(90s);
  PlainClient watching(cluster, gateway);
  ASSERT_EQ(watching.Call({"WATCH", "{k}other"}), "OK");
  EXPECT_EQ(Transact(watching), "[OK]");
  for (const char* reply : {"-UNCERTAIN", "[OK]"}) {
    PlainClient next(cluster, gateway);
    EXPECT_THAT(Transact(next), StartsWith(reply));
  }
}

TEST_F(GatewayLosesAConnection, ARefusedPlainWriteTellsOfALostMultiAndNotOfALostWatch) {
  LoseAnother({{"WATCH", "{k}"}});
  Lose({{"MULTI"}, {"INCR", "heartbeat"}});
  PlainClient next(cluster, gateway);
  ASSERT_THAT(next.Call({"INCR", "heartbeat"}), StartsWith("-UNCERTAIN"));
  world.RunFor(15s);
  gateway.Restart();
  world.RunFor(1s);
  EXPECT_EQ(next.Call({"INCR", "heartbeat"}), ":1");
  EXPECT_THAT(Transact(next), StartsWith("-UNCERTAIN"));
  EXPECT_EQ(Transact(next), "[OK]");
}

TEST_F(GatewayLosesAConnection, AWatchThatItsClientLeftCostsLaterConnectionsNothing) {
  Lose({{"WATCH", "{k}"}});
  world.RunFor(12s);
  PlainClient next(cluster, gateway);
  EXPECT_EQ(Transact(next), "[OK]");
}

TEST_F(GatewayLosesAConnection, ATransactionThatOnlyReadsIsRefusedForALostWatchAndNothingElse) {
  LoseAnother({{"WATCH", "watched"}});
  Lose({{"MULTI"}, {"INCR", "queued"}});
  gateway.shared().fences->refuse_writes_until = gateway.runtime().Now() + 10s;
  PlainClient next(cluster, gateway);
  for (const auto& [key, reply] : {std::pair("queued", "[(nil)]"), {"watched", "-UNCERTAIN"}}) {
    next.Call({"MULTI"});
    next.Call({"GET", key});
    EXPECT_THAT(next.Call({"EXEC"}), StartsWith(reply));
  }
}

TEST_F(GatewayLosesAConnection, ALoneFenceOfAnotherKindDoesNotMakeAFullTableFenceEverybody) {
  gateway::SenderQuarantine& fences = *gateway.shared().fences;
  fences.Raise({.sender = {.user = 4}, .unfinished = {.multi_slot = 1}}, {}, gateway.runtime().Now());
  for (uint64_t program = 1; program <= 600; ++program, world.RunFor(50ms)) {
    fences.Raise({.sender = {.user = 2, .program = program}, .unfinished = {.watched_slot = SlotOf("k")}}, {},
                 gateway.runtime().Now());
  }
  world.RunFor(12s);
  fences.Raise({.sender = {.user = 2, .program = 1000}, .unfinished = {.watched_slot = SlotOf("k")}}, {},
               gateway.runtime().Now());
  PlainClient next(cluster, gateway);
  EXPECT_EQ(Transact(next), "[OK]");
}

TEST_F(GatewayLosesAConnection, ARepeatDoesNotRunWhileTheFirstReplyIsLostOnTheWay) {
  sim::Host& remote = world.AddHost("remote");
  const std::unique_ptr<Stream> first = remote.Boot().network().Connect(gateway.address());
  world.RunFor(1s);
  world.PartitionOneWay(gateway.host(), remote);
  first->Write("INCR n\r\n");
  world.RunFor(15s);
  EXPECT_EQ(app.Call({"INCR", "elsewhere"}), ":1");
  EXPECT_THAT(app.Call({"INCR", "n"}), StartsWith("-UNCERTAIN"));
  world.HealAll();
  world.RunFor(kRest);
  EXPECT_EQ(app.Call({"INCR", "n"}), ":2");
}

TEST_F(GatewayLosesAConnection, AThreadThatIsSlowToLookAtAStalledClientOnlyDelaysAWrite) {
  gateway::SenderQuarantine& fences = *gateway.shared().fences;
  gateway::SenderQuarantine::Fence& doubt = *fences.PostDoubt({}, 1000, gateway.runtime().Now());
  doubt.has_input = true;
  doubt.answered = fences.Ask();
  app.Send({"INCR", "n"});
  EXPECT_EQ(app.Next(5s), "(no reply)");
  doubt.answered = fences.questions();
  EXPECT_EQ(app.Next(), ":1");
}

TEST_F(GatewayLosesAConnection, AThreadThatNeverLooksIsAnOverloadAndNoLostConnection) {
  gateway::SenderQuarantine& fences = *gateway.shared().fences;
  gateway::SenderQuarantine::Fence& doubt = *fences.PostDoubt({}, 1000, gateway.runtime().Now());
  doubt.has_input = true;
  doubt.answered = fences.Ask();
  app.Send({"INCR", "n"});
  for (int second = 0; second < 11; ++second, world.RunFor(1s)) fences.Renew(doubt, 1000, gateway.runtime().Now());
  EXPECT_THAT(app.Next(), StartsWith("-OVERLOADED"));
}

// A thread that has stood still runs no write of a client that has hung up meanwhile.
// No connection ever answers it.
class SilentKernel : public gateway::SocketInspector {
  std::optional<Pulse> PulseOf(uint64_t /*client*/) override { return Pulse{.silence = 1h}; }
};

TEST(RemoteCallers, AFirstWriteAwaitsOnlyAPipelineThatHadItInTheLastMinute) {
  const auto incr = [](std::string_view key) { return gateway::Mark::OfWrite(1, key, key, true); };
  gateway::RemoteCallers callers;
  SilentKernel kernel;
  const auto older = callers.Enter(1, 1, Instant());
  older->summary = UINT64_MAX;
  older->pipelines = true;
  const auto awaits = [&](std::string_view key, Duration rest) {
    const Instant now = Instant() + rest;
    const auto own = callers.Enter(1, 2, now);
    return !callers.Call(1, *own, {.slot = 1, .mark = incr(key), .pipelines = true}, kernel, now).empty();
  };
  EXPECT_TRUE(awaits("other", 8s));
  older->ShowMarks(std::vector{incr("same")});
  EXPECT_FALSE(awaits("other", 8s));
  EXPECT_TRUE(awaits("same", 8s));
  EXPECT_FALSE(awaits("same", 61s));
}

TEST(Marks, CommandsThatDifferInOneOrTwoDigitsHaveDifferentOnes) {
  for (const size_t size : {15, 16, 17, 32, 47, 150}) {
    std::set<uint64_t> identities;
    for (size_t one = 0; one < size; ++one) {
      for (size_t other = one; other < size; ++other) {
        std::string text(size, '0');
        text[one] = text[other] = '1';
        identities.insert(gateway::Mark::OfWrite(1, "key", text, true).identity());
      }
    }
    EXPECT_EQ(identities.size(), size * (size + 1) / 2) << size;
  }
}

TEST(GatewayStalls, AStutterAsAThreadWakesDoesNotHideHowLongItHadStoodStill) {
  gateway::Stalls stalls(Instant(1s));
  stalls.OnTick(Instant(6s));
  stalls.OnTick(Instant(6400ms));
  EXPECT_EQ(stalls.Latest(Instant(6450ms)), 5s);
  for (Instant now(6500ms); now <= Instant(7500ms); now += 100ms) stalls.OnTick(now);
  EXPECT_EQ(stalls.Latest(Instant(7500ms)), Duration());
}

TEST_F(GatewayLosesAConnection, ATransactionWithNoKeyIsRefusedOnceAndHidesNoLostWatch) {
  Lose({{"WATCH", "{k}"}});
  PlainClient empty(cluster, gateway);
  PlainClient pinging(cluster, gateway);
  world.RunFor(20s);
  for (const bool first : {true, false}) {
    empty.Call({"MULTI"});
    EXPECT_THAT(empty.Call({"EXEC"}), StartsWith(first ? "-UNCERTAIN" : "[]"));
    pinging.Call({"MULTI"});
    pinging.Call({"PING"});
    EXPECT_THAT(pinging.Call({"EXEC"}), StartsWith(first ? "-UNCERTAIN" : "[PONG]"));
  }
  EXPECT_THAT(Transact(pinging), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayLosesAConnection, AWatchThatWasCutOffCostsOneLateTransactionWithNoKey) {
  const std::string id = app.Call({"CLIENT", "ID"}).substr(1);
  app.Call({"WATCH", "{k}"});
  ASSERT_EQ(PlainClient(cluster, gateway).Call({"CLIENT", "KILL", "ID", id}), ":1");
  world.RunFor(20s);
  for (const char* expected : {"-UNCERTAIN", "[]", "[]"}) {
    PlainClient late(cluster, gateway);
    late.Call({"MULTI"});
    EXPECT_THAT(late.Call({"EXEC"}), StartsWith(expected));
  }
  PlainClient with_keys(cluster, gateway);
  EXPECT_THAT(Transact(with_keys), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayLosesAConnection, TheRestOfAMultiThatWasCutOffDoesNotRunHoweverLateItsLibraryConnectsAgain) {
  const std::string id = app.Call({"CLIENT", "ID"}).substr(1);
  app.Call({"MULTI"});
  ASSERT_EQ(app.Call({"INCR", "{k}a"}), "QUEUED");
  ASSERT_EQ(PlainClient(cluster, gateway).Call({"CLIENT", "KILL", "ID", id}), ":1");
  world.RunFor(90s);
  PlainClient next(cluster, gateway);
  EXPECT_EQ(next.Call({"INCR", "elsewhere"}), ":1");
  next.stream().Write("INCR {k}b\r\nINCR {k}c\r\n");
  for (int i = 0; i < 2; ++i) EXPECT_THAT(next.Next(), StartsWith("-UNCERTAIN"));
  world.RunFor(kRest);
  EXPECT_EQ(next.Call({"INCR", "{k}b"}), ":1");
  EXPECT_EQ(PlainClient(cluster, gateway).Call({"INCR", "{k}c"}), ":1");
}

TEST_F(GatewayLosesAConnection, NorWithOnlyAPartOfIt) {
  Lose({{"WATCH", "{k}a"}});
  PlainClient next(cluster, gateway);
  ASSERT_EQ(next.Call({"INCR", "heartbeat"}), ":1");
  ASSERT_EQ(next.Call({"WATCH", "{k}b"}), "OK");
  EXPECT_EQ(Transact(next), "(nil)");
  PlainClient anew(cluster, gateway);
  ASSERT_EQ(anew.Call({"WATCH", "{k}a"}), "OK");
  EXPECT_EQ(Transact(anew), "[OK]");
}

TEST_F(GatewayLosesAConnection, AnOlderConnectionCanNotBeItsSequel) {
  ASSERT_EQ(app.Call({"PING"}), "PONG");
  LoseAnother({{"WATCH", "{k}"}});
  EXPECT_EQ(Transact(app), "[OK]");
}

TEST_F(GatewayLosesAConnection, AnEmptyMultiFencesNobodyIfItsScriptEndsAtOnce) {
  ASSERT_EQ(PlainClient(cluster, gateway).Call({"MULTI"}), "OK");
  world.RunFor(1s);
  EXPECT_EQ(PlainClient(cluster, gateway).Call({"INCR", "n"}), ":1");
  Lose({{"MULTI"}});
  EXPECT_THAT(PlainClient(cluster, gateway).Call({"INCR", "n"}), StartsWith("-UNCERTAIN"));
}

TEST_F(GatewayLosesAConnection, APipelineThatAnOperatorCutsIsNotRunAgain) {
  const std::string id = app.Call({"CLIENT", "ID"}).substr(1);
  PlainClient other(cluster, gateway);
  app.Send({"INCR", "n"});
  world.RunFor(100ms);
  ASSERT_EQ(other.Call({"CLIENT", "KILL", "ID", id}), ":1");
  app.Send({"INCR", "n"});
  ASSERT_TRUE(world.RunUntil([this] { return app.closed(); }, 5s));
  EXPECT_THAT(other.Call({"INCR", "n"}), StartsWith("-UNCERTAIN"));
}

TEST(Fences, ACrashBeforeARebootRefusesNoWriteAfterIt) {
  gateway::Shared shared(1);
  shared.fences->refuse_writes_until = Instant(1h);
  shared.fences->KeepTime(Instant(2h), true);
  shared.fences->KeepTime(Instant(1min), false);
  EXPECT_FALSE(shared.RefusesWrites(Instant(1min)));
}

}  // namespace
}  // namespace tercet::whole::gateway_lost_connection_test
