#include "base/base64.h"
#include "base/codec.h"
#include "base/slot.h"
#include "resp/link/messages.h"
#include "whole/harness/archive_script.h"
#include "whole/harness/keyrings_fixture.h"

namespace tercet::whole::users_test {
namespace {

using namespace testing;

TEST_F(Keyrings, APasswordIsChangedWithNoErrorAndTheOldOneThenEnds) {
  Spread(users, "user app on >old >new ~* +@all", [this](auto&) { ExpectService(app); });
  PlainClient renewed(cluster, gateway);
  ASSERT_EQ(renewed.Call({"AUTH", "app", "new"}), "OK");
  Spread(users, "user app on >new ~* +@all", [&](auto&) { ExpectService(renewed); });
  EXPECT_TRUE(app.closed());
  EXPECT_THAT(renewed.Call({"AUTH", "app", "old"}), StartsWith("-WRONGPASS"));
}

TEST_F(Keyrings, OpenConnectionsGetNewRights) {
  ExpectService(app);
  Spread(users, "user app on >old %R~* +@all -info");
  for (const probe::Command& command : {probe::Command{"SET", "k", "v"}, {"INFO"}})
    EXPECT_THAT(app.Call(command), StartsWith("-NOPERM"));
  Spread(users, "user app on >old ~* +@all");
  ExpectService(app);
}

TEST_F(Keyrings, ConditionsNeedNoRightToWatchAndDoNotWidenVersionedOnly) {
  const auto exec = [this](const probe::Command& step, const probe::Command& last) {
    app.Call({"MULTI"});
    app.Call(step);
    return app.Call(last);
  };
  Spread(users, "user app on >old %W~{t}w* +@all -watch");
  EXPECT_EQ(exec({"SET", "{t}w", "v"}, {"EXEC", "NX", "{t}w"}), "[OK]");
  EXPECT_THAT(exec({"SET", "{t}w", "x"}, {"EXEC", "IFEQ", "{t}w", "v"}), HasSubstr("NOPERM"));
  Spread(users, "user app on >old ~* +@all versioned-only");
  EXPECT_THAT(exec({"SET", "{t}w", "x", "IFNEWER", "1"}, {"EXEC", "IFNEWER", "{t}w", "1"}), StartsWith("-EXECABORT"));
  EXPECT_EQ(exec({"GET", "{t}w"}, {"EXEC", "IFNEWER", "{t}w", "1"}), "[v]");
}

TEST_F(Keyrings, WaitingScansAreJudgedAgainWhenRightsNarrow) {
  Spread(users, "user app on >old ~{t}* +@all scan-rate=100kB");
  ASSERT_EQ(app.Call({"MSET", "{t}a", std::string(5000, 'v'), "{t}b", std::string(5000, 'v')}), "OK");
  for (int i = 0; i < 300; ++i) app.Send({"PREFIX", i % 2 == 0 ? "{t}a" : "{t}b"});
  for (auto& [name, file] : users) file = "user app on >old ~{t}a* +@all scan-rate=100kB";
  for (int i = 0; i < 300; ++i) {
    const std::string reply = app.Next().substr(0, 5);
    if (i % 2 == 0 || i > 100) {
      ASSERT_EQ(reply, i % 2 == 0 ? "[{t}a" : "-NOPE") << i;
    }
  }
}

// Only a few of a user's scans run at once, so they must not spend their turns waiting for a beat.
TEST_F(Keyrings, UnhurriedScansKeepUpWithAnAmpleRate) {
  constexpr int kScans = 400;
  ASSERT_EQ(app.Call({"SET", "{t}a", "v"}), "OK");
  Spread(users, "user app on >old ~* +@all scan-rate=20MB backups-only");
  world.ForceChaos("gateway.unhurried", true);
  for (int i = 0; i < kScans; ++i, world.RunFor(1ms)) app.Send({"PREFIX", "{t}"});
  const Instant sent = world.Now();
  for (int i = 0; i < kScans; ++i) ASSERT_EQ(app.Next(), "[{t}a, v]");
  EXPECT_LT(world.Now() - sent, 50ms);
}

TEST_F(Keyrings, ScansThatWaitForTheirRateSeeNothingOfAResize) {
  Spread(users, "user app on >old ~* +@all scan-rate=10kB");
  std::deque<PlainClient> readers;
  const auto tag = [](size_t number) { return "{m" + std::to_string(number) + "}"; };
  while (readers.size() < 60) {
    ASSERT_EQ(app.Call({"SET", tag(readers.size()), std::string(10'000, 'v')}), "OK");
    ASSERT_EQ(readers.emplace_back(cluster, gateway).Call({"AUTH", "app", "old"}), "OK");
  }
  for (size_t i = 0; i < readers.size(); ++i) readers[i].Send({"PREFIX", tag(i)});
  world.RunFor(12s);
  cluster.Stop("write-1");
  for (PlainClient& reader : readers) ASSERT_EQ(reader.Next(120s).substr(0, 3), "[{m");
}

class PacedScans : public Keyrings {
 protected:
  explicit PacedScans(const Shape& shape = {}) : Keyrings(shape) {}

  static constexpr int kTags = 12;
  static constexpr int kScans = 10 * kTags;

  static std::string Tag(int number) { return "{m" + std::to_string(number % kTags) + "}"; }
  void SetUp() override {
    Keyrings::SetUp();
    Spread(users, "user app on >old ~* +@all scan-rate=10kB");
    for (int i = 0; i < kTags; ++i) ASSERT_EQ(app.Call({"SET", Tag(i), std::string(10'000, 'v')}), "OK");
  }
};

TEST_F(PacedScans, APipelineOfSeveralTagsSeesNothingOfAResize) {
  // Not all of these replies have room at once.
  Spread(users, "user app on >old ~* +@all scan-rate=600kB");
  for (int i = 0; i < kTags; ++i) ASSERT_EQ(app.Call({"SET", Tag(i), std::string(600'000, 'v')}), "OK");
  for (int i = 0; i < kScans; ++i) app.Send({"PREFIX", Tag(i)});
  world.RunFor(2s);
  const std::string added = cluster.Add(Role::kWrite);
  cluster.programs[added] = cluster.programs.at("write-1");
  Start(added);
  for (int i = 0; i < kScans; ++i) ASSERT_THAT(app.Next(120s).substr(0, 80), StartsWith("[{m")) << i;
}

TEST_F(PacedScans, ThoseOfAClientThatHasLeftCostItsUserNothing) {
  for (const std::string prefix : {"{m0}", "{m"}) {
    PlainClient leaver(cluster, gateway);
    ASSERT_EQ(leaver.Call({"AUTH", "app", "old"}), "OK");
    for (int i = 0; i < kScans; ++i) leaver.Send({"PREFIX", prefix, "LIMIT", "1"});
    ASSERT_THAT(leaver.Next().substr(0, 80), StartsWith("[{m"));
    leaver.Close();
    world.RunFor(10s);
    const uint64_t paid = world.counter("resp.paced_scan_bytes");
    world.RunFor(10s);
    EXPECT_EQ(world.counter("resp.paced_scan_bytes"), paid) << prefix;
    const Instant began = world.Now();
    EXPECT_THAT(app.Call({"PREFIX", Tag(0)}).substr(0, 80), StartsWith("[{m")) << prefix;
    EXPECT_LT(world.Now() - began, 1s) << prefix;
  }
}

TEST_F(PacedScans, ThoseOfAClientThatStaysOutlastAnothersLeaving) {
  for (int i = 0; i < kTags; ++i) {
    app.Send({"PREFIX", Tag(0)});
    PlainClient leaver(cluster, gateway);
    ASSERT_EQ(leaver.Call({"AUTH", "app", "old"}), "OK");
    for (int j = 0; j < kTags; ++j) leaver.Send({"PREFIX", Tag(0)});
    ASSERT_THAT(leaver.Next().substr(0, 80), StartsWith("[{m")) << i;
    app.Send({"PREFIX", Tag(0)});
  }
  for (int i = 0; i < 2 * kTags; ++i) ASSERT_THAT(app.Next().substr(0, 80), StartsWith("[{m")) << i;
}

TEST_F(PacedScans, AClientThatTakesThePlaceOfOneThatHasLeftIsServed) {
  PlainClient leaver(cluster, gateway);
  ASSERT_EQ(leaver.Call({"AUTH", "app", "old"}), "OK");
  for (int i = 0; i < kScans; ++i) leaver.Send({"PREFIX", Tag(0)});
  ASSERT_THAT(leaver.Next().substr(0, 80), StartsWith("[{m"));
  leaver.Close();
  std::deque<PlainClient> later;
  for (int i = 0; i < 40; ++i) {
    ASSERT_EQ(later.emplace_back(cluster, gateway).Call({"AUTH", "app", "old"}), "OK");
    later.back().Send({"PREFIX", Tag(0)});
    world.RunFor(250ms);
  }
  for (PlainClient& one : later) ASSERT_THAT(one.Next().substr(0, 80), StartsWith("[{m"));
}

TEST_F(PacedScans, AtBackupsTheyDoNotOutwaitFrozenOwners) {
  Spread(users, "user app on >old ~* +@all scan-rate=10kB backups-only");
  for (const std::string& node : cluster.Nodes(Role::kWrite)) cluster.host(node).Pause(true);
  world.RunFor(3s);
  const Instant began = world.Now();
  for (int i = 0; i < kScans / 2; ++i) app.Send({"PREFIX", Tag(i)});
  for (int i = 0; i < kScans / 2; ++i) ASSERT_THAT(app.Next(60s).substr(0, 80), StartsWith("-CLUSTERDOWN")) << i;
  EXPECT_LT(world.Now() - began, 40s);
}

TEST_F(PacedScans, CommandsBehindThemSeeNothingOfAFailover) {
  for (int i = 0; i < kScans; ++i) {
    app.Send({"PREFIX", Tag(i)});
    app.Send({"GET", "g" + std::to_string(i)});
    app.Send({"INCR", "n" + std::to_string(i)});
  }
  world.RunFor(12s);
  cluster.host(cluster.OwnerOf(Tag(0))).Kill();
  for (int i = 0; i < kScans; ++i) {
    ASSERT_THAT(app.Next(120s).substr(0, 80), StartsWith("[{m")) << i;
    ASSERT_EQ(app.Next(120s), "(nil)") << i;
    ASSERT_EQ(app.Next(120s), ":1") << i;
  }
}

TEST_F(PacedScans, TheyDoNotOutwaitAnOutage) {
  const std::string owner = cluster.OwnerOf(Tag(0));
  for (const std::string& node : cluster.Nodes()) {
    if (node != owner) cluster.host(node).Kill();
  }
  world.RunFor(1s);
  const Instant began = world.Now();
  for (int i = 0; i < kScans; ++i) app.Send({"PREFIX", Tag(i)});
  app.Send({"INCR", Tag(0) + "n"});
  for (int i = 0; i <= kScans; ++i) ASSERT_THAT(app.Next(60s).substr(0, 80), StartsWith("-")) << i;
  EXPECT_LT(world.Now() - began, 30s);
}

// Not all of the replies have room at once.
class LargePacedScans : public PacedScans {
 protected:
  LargePacedScans() : PacedScans({.shards = 8, .writes = 3}) {}

  void SetUp() override {
    PacedScans::SetUp();
    Spread(users, "user app on >old ~* +@all scan-rate=100kB");
    for (int i = 0; i < kTags; ++i) ASSERT_EQ(app.Call({"SET", Tag(i), std::string(900'000, 'v')}), "OK");
  }
};

// At this rate, half a minute may pass in which no scan is served.
TEST_F(LargePacedScans, TheySeeNothingOfRestartsInTurn) {
  for (int i = 0; i < 6 * kTags; ++i) app.Send({"PREFIX", Tag(i)});
  world.RunFor(2s);
  for (const std::string& node : cluster.Nodes(Role::kWrite)) {
    cluster.Stop(node);
    ASSERT_TRUE(world.RunUntil([&] { return cluster.node(node) == nullptr; }, 60s));
    Start(node);
    world.RunFor(4s);
  }
  for (int i = 0; i < 6 * kTags; ++i) ASSERT_THAT(app.Next(20min).substr(0, 80), StartsWith("[{m")) << i;
}

TEST_F(LargePacedScans, TheyDoNotOutwaitAnOutage) {
  ASSERT_THAT(app.Call({"PREFIX", Tag(0)}).substr(0, 80), StartsWith("[{m"));
  world.RunFor(10s);
  const std::string owner = cluster.OwnerOf(Tag(0));
  for (const std::string& node : cluster.Nodes()) {
    if (node != owner) cluster.host(node).Kill();
  }
  world.RunFor(1s);
  const Instant began = world.Now();
  for (int i = 0; i < kScans; ++i) app.Send({"PREFIX", "{t" + std::to_string(i) + "}"});
  for (int i = 0; i < kScans; ++i) ASSERT_THAT(app.Next(60s).substr(0, 80), StartsWith("-")) << i;
  EXPECT_LT(world.Now() - began, 40s);
}

TEST_F(Keyrings, ANodeThatLacksAPasswordIsAnOutage) {
  const std::string stale = cluster.OwnerOf("k");
  for (auto& [name, file] : users) file = name == stale ? file : "user app on >old >new ~* +@all";
  world.RunFor(3s);
  for (int tries = 0; app.Call({"AUTH", "app", "new"}) != "OK"; ++tries) ASSERT_LT(tries, 50);
  ASSERT_EQ(app.Call({"INCR", KeyElsewhere("k")}), ":1");
  EXPECT_THAT(app.Call({"INCR", "k"}), StartsWith("-CLUSTERDOWN\t"));
}

TEST_F(Keyrings, AUserOfBackupsAloneReadsAgainAfterAnUncertainWrite) {
  Spread(users, "user app on >old ~* +@all backups-only");
  ASSERT_EQ(app.Call({"SET", "k", "v"}), "OK");
  world.Isolate(gateway.host());
  ASSERT_THAT(app.Call({"SET", "k", "v"}), StartsWith("-UNCERTAIN"));
  world.HealAll();
  world.RunFor(3s);
  EXPECT_EQ(app.Call({"GET", "k"}), "v");
}

TEST_F(Keyrings, ATakeOverKeepsEveryLoginHoweverManyThereAre) {
  std::string file = "user default on nopass ~* +@all";
  std::deque<PlainClient> clients;
  for (int i = 0; i < 300; ++i) file += "\nuser u" + std::to_string(i) + " on >p ~own +@all";
  Spread(users, file);
  for (int i = 0; i < 300; ++i)
    ASSERT_EQ(clients.emplace_back(cluster, gateway).Call({"AUTH", "u" + std::to_string(i), "p"}), "OK");
  gateway.Restart();
  world.RunFor(1s);
  for (PlainClient& one : clients) ASSERT_THAT(one.Call({"GET", "foreign"}), StartsWith("-NOPERM"));
}

TEST_F(Keyrings, OneUsersLoginsAreLimitedAndShutNoOtherOut) {
  Spread(users, "user app on >old >new ~* +@all\nuser open on nopass");
  std::deque<PlainClient> clients;
  for (int i = 0; i < 260; ++i) {
    ASSERT_THAT(clients.emplace_back(cluster, gateway).Call({"AUTH", "open", std::to_string(i)}),
                StartsWith(i < 256 ? "OK" : "-OVERLOADED"));
  }
  EXPECT_EQ(clients.back().Call({"AUTH", "app", "new"}), "OK");
}

TEST_F(Keyrings, WrongPasswordsDoNotShutOutARightOne) {
  Spread(users, "user app on >old >new ~* +@all");
  std::deque<PlainClient> crowd;
  for (int i = 0; i < 400; ++i) {
    crowd.emplace_back(cluster, gateway);
    for (int j = 0; j < 10; ++j) crowd.back().Send({"AUTH", "app", std::to_string(10 * i + j)});
  }
  world.RunUntil([this] { return world.counter("resp.wrong_password") > 0; }, 1s);
  EXPECT_EQ(app.Call({"AUTH", "app", "new"}), "OK");
  for (PlainClient& one : crowd) ASSERT_THAT(one.Next(), StartsWith("-WRONGPASS"));
}

TEST_F(Keyrings, ARightPasswordWaitsForFewOfACrowdsWrongOnes) {
  Spread(users, "user app on >old >new ~* +@all");
  std::deque<PlainClient> crowd;
  for (int i = 0; i < 400; ++i)
    ASSERT_THAT(crowd.emplace_back(cluster, gateway).Call({"AUTH", "app", "wrong"}), StartsWith("-WRONGPASS"));
  const uint64_t before = world.counter("resp.wrong_password");
  for (size_t i = 0; i < crowd.size(); ++i) crowd[i].Send({"AUTH", "app", std::to_string(i)});
  ASSERT_TRUE(world.RunUntil([&] { return world.counter("resp.wrong_password") > before; }, 5s));
  EXPECT_EQ(app.Call({"AUTH", "app", "new"}), "OK");
  EXPECT_LT(world.counter("resp.wrong_password") - before, crowd.size() / 2);
  for (PlainClient& one : crowd) ASSERT_THAT(one.Next(), StartsWith("-WRONGPASS"));
}

TEST_F(Keyrings, AnotherUsersWriteIsNoRepeat) {
  Spread(users, "user app on >old >new ~* +@all\nuser other on >own ~* +@all");
  PlainClient same(cluster, gateway);
  PlainClient other(cluster, gateway);
  ASSERT_EQ(same.Call({"AUTH", "app", "new"}), "OK");
  ASSERT_EQ(other.Call({"AUTH", "other", "own"}), "OK");
  const std::string healthy = KeyElsewhere("held");
  cluster.host("control-1").Kill();
  cluster.host(cluster.OwnerOf("held")).Kill();
  app.Send({"INCR", healthy});
  app.Send({"INCR", "held"});
  world.RunFor(1s);
  app.Close();
  EXPECT_THAT(same.Call({"INCR", healthy}), StartsWith("-UNCERTAIN"));
  EXPECT_EQ(other.Call({"INCR", healthy}), ":2");
}

TEST_F(Keyrings, AUserWithNoPasswordIsClosedToOtherMachines) {
  Spread(users, "user app on >old ~* +@all\nuser open on nopass ~* +@all");
  ASSERT_EQ(app.Call({"AUTH", "open", ""}), "OK");
  gateway.from_afar = true;
  PlainClient far(cluster, gateway);
  EXPECT_THAT(far.Call({"AUTH", "open", ""}), StartsWith("-DENIED"));
  EXPECT_THAT(far.Call({"HELLO", "2", "AUTH", "open", "any"}), StartsWith("-DENIED"));
  EXPECT_THAT(far.Call({"GET", "k"}), StartsWith("-NOAUTH"));
  ASSERT_EQ(far.Call({"AUTH", "app", "old"}), "OK");
  ExpectService(far);
  Spread(users, "user app on nopass ~* +@all");
  EXPECT_THAT(far.Call({"GET", "k"}), StartsWith("-DENIED"));
  EXPECT_EQ(far.Next(), "(closed)");
}

TEST_F(Keyrings, AWalkRepeatsOnlyItsShardAfterATakeOver) {
  ExpectService(app);
  const std::string page = app.Call({"SCAN", "0", "COUNT", "2"});
  ASSERT_THAT(page, HasSubstr(cluster.TagIn(0)));
  gateway.Restart();
  EXPECT_THAT(app.Call({"SCAN", page.substr(1, page.find(',') - 1)}),
              AllOf(Not(HasSubstr(cluster.TagIn(0))), HasSubstr(cluster.TagIn(2))));
}

TEST_F(Keyrings, ATakeOverDoesNotUndoAKill) {
  PlainClient killer(cluster, gateway);
  ASSERT_EQ(killer.Call({"AUTH", "app", "old"}), "OK");
  ASSERT_EQ(killer.Call({"CLIENT", "KILL", "USER", "app"}), ":1");
  gateway.Restart();
  EXPECT_EQ(app.Next(), "(closed)");
}

TEST_F(Keyrings, EveryThreadOfAnIdleGatewayFindsTheNodesThatReplacedThoseItKnew) {
  GatewayHost idle(cluster, {.cluster = {cluster.AddressOf("write-1")}, .threads = 2});
  ASSERT_EQ(PlainClient(cluster, idle).Call({"AUTH", "app", "old"}), "OK");
  world.RunFor(70s);
  cluster.edit_flags = [](NodeOptions& options) { options.password = "new"; };
  const std::string added = cluster.Add(Role::kWrite);
  world.RunFor(5s);
  for (const std::string& node : cluster.Nodes()) {
    if (node != added) cluster.host(node).Kill();
  }
  for (int thread = 0; thread < 2; ++thread) EXPECT_EQ(PlainClient(cluster, idle).Call({"AUTH", "new"}), "OK");
}

TEST_F(Keyrings, AWriteInDoubtGetsItsReplyThoughAPasswordIsAdded) {
  ASSERT_EQ(app.Call({"INCR", "k"}), ":1");
  sim::Host& owner = cluster.host(cluster.OwnerOf("k"));
  world.PartitionOneWay(owner, gateway.host());
  app.Send({"INCR", "k"});
  world.RunFor(100ms);
  world.Isolate(gateway.host());
  owner.CutPower();
  for (auto& [name, file] : users) file += " >new";
  world.RunFor(3s);
  world.HealAll();
  EXPECT_EQ(app.Next(), ":2");
}

TEST_F(Keyrings, AWriteWhoseDenialWasLostDoesNotRunAfterALaterOne) {
  ExpectService(app);
  const std::string owner = cluster.OwnerOf("k");
  users[owner] += " -append";
  world.RunFor(3s);
  // The gateway goes by the rights that it has heard last.
  for (auto& [name, file] : users) file += name == owner ? "" : " -info";
  world.RunFor(3s);
  world.PartitionOneWay(cluster.host(owner), gateway.host());
  app.Send({"APPEND", "k", "earlier"});
  app.Send({"SET", "k", "later"});
  world.RunFor(100ms);
  ASSERT_EQ(world.counter("resp.denied"), 1);
  cluster.host(owner).CutPower();
  EXPECT_EQ(app.Next(), ":7");
  EXPECT_EQ(app.Next(), "OK");
  EXPECT_EQ(app.Call({"GET", "k"}), "later");
}

TEST_F(Keyrings, AnotherLoginWithTheSameSenderNeitherReadsNorSettlesNorFencesAWrite) {
  using namespace resp::link;
  ASSERT_EQ(app.Call({"SET", "k", "hidden value"}), "OK");
  Spread(users, "user app on >old ~* +@all\nuser other on >old ~public +@all");
  const FirstSent first{cluster.PlacementOf("k").epoch.number};
  const auto frame = [](Header header, const std::string& body) {
    header.size = static_cast<uint32_t>(body.size());
    return std::string(RawBytes(header)) + body;
  };
  const std::string take = frame({.kind = Kind::kRequest,
                                  .flags = kWrites | kAgain,
                                  .room = kAmpleRoom,
                                  .slot = SlotOf("k"),
                                  .mark = first.epoch,
                                  .number = 5},
                                 CommandText(std::array<std::string_view, 2>{"GETDEL", "k"}).append(RawBytes(first)));
  const std::string ours = GreetingText({.sender = 7, .login = {"app", "old"}}) + take;
  const std::string theirs = GreetingText({.sender = 7, .generation = 9, .login = {"other", "old"}}) + take +
                             frame({.kind = Kind::kSettled}, Encode(Settled{100, 100}));
  ASSERT_THAT(Exchange(cluster.OwnerOf("k"), ours), HasSubstr("hidden value"));
  EXPECT_THAT(Exchange(cluster.OwnerOf("k"), theirs), AllOf(HasSubstr("-NOPERM"), Not(HasSubstr("hidden"))));
  EXPECT_THAT(Exchange(cluster.OwnerOf("k"), ours), HasSubstr("hidden value"));
}

TEST_F(Keyrings, ANodeDoesNotTakeAGatewaysWord) {
  ASSERT_EQ(app.Call({"SET", "private", "hidden value"}), "OK");
  Spread(users, "user app on >old ~public +@all");
  for (const std::vector<std::string_view>& command : {std::vector<std::string_view>{"GET", "private"},
                                                       {"tercet.watch", "private", "1"},
                                                       {"EXPORTFROM", "0", ""},
                                                       {"COUNTPREFIX", "p"},
                                                       {"tercet.ifeq", "private", "v"},
                                                       {"EXEC", "IFEQ", "private", "v"}}) {
    const std::string body = resp::link::CommandText(command);
    const resp::link::Header header{
        .kind = resp::link::Kind::kRequest, .room = resp::link::kAmpleRoom, .size = static_cast<uint32_t>(body.size())};
    EXPECT_THAT(Exchange(cluster.OwnerOf("private"),
                         resp::link::GreetingText({.login = {"app", "old"}}) + std::string(RawBytes(header)) + body),
                HasSubstr(command[0] == "EXEC" ? "because of: NOPERM" : "-NOPERM"));
  }
}

TEST_F(Keyrings, StatusNamesAFileThatIsBadOrDiffers) {
  const std::string good = users["write-1"];
  users["write-1"] += "\nuser other frobnicate";
  users["backup-2"] += "\nuser other";
  secrets["control-1"] += "\naccept another";
  world.RunFor(10s);
  EXPECT_THAT(Troubles(), UnorderedElementsAre(ContainsRegex("^write-1: the users file .* line 2, word 3"),
                                               StartsWith("backup-2 has other users"),
                                               ContainsRegex("^The controller at .* another secret file")));
  ExpectService(app);
  Spread(users, good);
  Spread(secrets, kSecret);
  EXPECT_THAT(Troubles(), IsEmpty());
}

TEST_F(Keyrings, AFileThatIsSeenHalfWrittenEndsNoConnection) {
  ExpectService(app);
  for (int i = 0; i < 10; ++i) {
    for (auto& [name, file] : users) file = "user first on >p";
    world.RunFor(300ms);
    for (auto& [name, file] : users) file += "\nuser app on >old ~* +@all";
    world.RunFor(1300ms);
  }
  ExpectService(app);
}

TEST_F(Keyrings, AUserWhoMayLookSeesAFaultThatHasJustStruck) {
  Spread(users, "user eye on >p +status");
  const std::string ask = "GET /status.json HTTP/1.1\r\nAuthorization: Basic " + ToBase64("eye:p") + "\r\n\r\n";
  ASSERT_THAT(Exchange("control-1", ask), HasSubstr("\"healthy\":true"));
  cluster.host("merge-1").CutPower();
  EXPECT_THAT(Exchange("control-1", ask), HasSubstr("\"healthy\":false"));
}

TEST_F(Keyrings, StatusNeedsAUserWhoMayLook) {
  Spread(users, "user app on >old ~* +@all -@admin\nuser eye on >p:q +status");
  const std::vector<std::pair<std::string, std::string>> pages = {{"control-1", "/"},
                                                                  {"control-1", "/status.json"},
                                                                  {"control-1", "/metrics"},
                                                                  {"write-1", "/metrics"},
                                                                  {"merge-1", "/metrics"}};
  for (const auto& [name, path] : pages) {
    EXPECT_EQ(HttpStatus(name, "/health"), "200");
    EXPECT_EQ(HttpStatus(name, path), "401");
    EXPECT_EQ(HttpStatus(name, path, "eye:p"), "401");
    EXPECT_EQ(HttpStatus(name, path, "app:old"), "403");
    EXPECT_EQ(HttpStatus(name, path, "eye:p:q"), "200");
  }
  for (const bool open : {true, false}) {
    ASSERT_TRUE(Succeeded(cluster.Configure("open_metrics", open)));
    world.RunFor(2s);
    for (const auto& [name, path] : pages)
      EXPECT_EQ(HttpStatus(name, path), open && path == "/metrics" ? "200" : "401");
  }
}

TEST_F(Keyrings, MetricsAreClosedWhileTheSettingCannotBeKnown) {
  ASSERT_TRUE(Succeeded(cluster.Configure("open_metrics", true)));
  world.RunFor(2s);
  Wipe("control-1");
  Start("control-1");
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  cluster.host("merge-1").Kill();
  world.RunFor(5s);
  ASSERT_TRUE(Succeeded(cluster.Configure("open_metrics", false)));
  cluster.etcd().SetDown(true);
  for (const char* name : {"control-1", "merge-1"}) {
    Start(name);
    EXPECT_EQ(HttpStatus(name, "/metrics"), "401") << name;
  }
}

TEST_F(Keyrings, AnOlderEtcdDoesNotOpenAControllersMetricsAgain) {
  ASSERT_TRUE(Succeeded(cluster.Configure("open_metrics", true)));
  world.RunFor(2s);
  ASSERT_EQ(HttpStatus("control-1", "/metrics"), "200");
  const sim::FakeEtcd::Image image = cluster.etcd().Snapshot();
  ASSERT_TRUE(Succeeded(cluster.Configure("open_metrics", false)));
  world.RunFor(2s);
  for (const std::string& name : Processes()) cluster.host(name).CutPower();
  cluster.etcd().RollBack(image);
  Start("control-1");
  world.RunFor(10s);
  EXPECT_EQ(HttpStatus("control-1", "/metrics"), "401");
}

class KeyringsOfTwoControllers : public Keyrings {
 protected:
  KeyringsOfTwoControllers() : Keyrings({.controllers = 2}) {}
};

TEST_F(KeyringsOfTwoControllers, OneThatMissedTheClosingOfMetricsKeepsThemClosedOnAnOlderEtcd) {
  ASSERT_TRUE(Succeeded(cluster.Configure("open_metrics", true)));
  world.RunFor(5s);
  ASSERT_EQ(HttpStatus("control-2", "/metrics"), "200");
  const sim::FakeEtcd::Image image = cluster.etcd().Snapshot();
  cluster.host("control-2").Kill();
  world.RunFor(30s);
  ASSERT_TRUE(Succeeded(cluster.Configure("open_metrics", false)));
  world.RunFor(5s);
  ASSERT_EQ(HttpStatus("control-1", "/metrics"), "401");
  for (const std::string& name : Processes()) cluster.host(name).CutPower();
  cluster.etcd().RollBack(image);
  Start("control-2");
  world.RunFor(30s);
  EXPECT_EQ(HttpStatus("control-2", "/metrics"), "401");

  for (const std::string& node : cluster.Nodes()) Start(node);
  world.RunFor(30s);
  EXPECT_EQ(HttpStatus("control-2", "/metrics"), "401");
  ASSERT_TRUE(Succeeded(cluster.Configure("open_metrics", true)));
  Start("control-1");
  world.RunFor(5s);
  for (const std::string& name : cluster.controllers()) EXPECT_EQ(HttpStatus(name, "/metrics"), "200") << name;
}

TEST_F(Keyrings, AStrangerLearnsOnlyTheCodeOfHealth) {
  Spread(users, "user app on >old +status");
  users["write-1"] += " frobnicate";
  world.RunFor(10s);
  EXPECT_THAT(Exchange("control-1", "GET /health HTTP/1.1\r\n\r\n"),
              AllOf(HasSubstr("503"), Not(HasSubstr("write-1"))));
  EXPECT_THAT(Exchange("control-1", "GET /health HTTP/1.1\r\nAuthorization: Basic " + ToBase64("app:old") + "\r\n\r\n"),
              HasSubstr("write-1: the users file"));
}

TEST_F(Keyrings, StatusListsOnlyGatewaysOfHostsThatHaveLoggedIn) {
  ExpectService(app);
  GatewayHost stranger(cluster);
  const auto stream = stranger.runtime().network().Connect(cluster.AddressOf("write-1"));
  stream->Write(NoteLine({.name = "forged"}));
  EXPECT_THAT(Exchange("write-1", NoteLine({.name = "true"})), StartsWith("+"));
  world.RunFor(5s);
  const nlohmann::json listed = cluster.Status().value().at("gateways");
  ASSERT_EQ(listed.size(), 1);
  EXPECT_EQ(listed[0].at("name"), "true");
}

TEST_F(Keyrings, RemovingASecretEndsOnlyTheLinksOfThoseWhoKnowNoOther) {
  const std::string old = kSecret;
  AdminClient leaver(gateway.runtime(), {cluster.AddressOf("control-1")}, old);
  const auto status = [&] { return cluster.Await<std::string>([&](auto done) { leaver.Status(done); }); };
  ExpectService(app);
  for (const std::string& text : {old + "\naccept new", "new\naccept " + old, std::string("new")}) {
    EXPECT_TRUE(status());
    EXPECT_EQ(world.counter("peer.secret_withdrawn"), 0);
    Spread(secrets, text, [this](auto&) { ExpectService(app); });
  }
  EXPECT_EQ(world.counter("peer.secret_withdrawn"), 3);  // The harness has two admin clients of its own.
  EXPECT_FALSE(status());
}

// Each process is restarted at each step, so that links must also open between any two steps.
TEST_F(Keyrings, TheSecretIsChangedWithNoStop) {
  ArchiveOperator archive(cluster);
  ASSERT_TRUE(Succeeded(archive.Start()));
  const std::string old = kSecret;
  for (const std::string& text : {old + "\naccept new", "new\naccept " + old, std::string("new")}) {
    Spread(secrets, text, [this](const std::string& name) {
      Start(name);
      world.RunFor(5s);
      ExpectService(app);
    });
  }
  // This controller has only etcd to go by.
  for (const std::string& name : cluster.Nodes()) cluster.host(name).Kill();
  Wipe("control-1");
  Start("control-1");
  world.RunFor(20s);
  const auto status_with = [this](const std::string& secret) {
    AdminClient admin(gateway.runtime(), {cluster.AddressOf("control-1")}, secret);
    return cluster.Await<std::string>([&admin](auto done) { admin.Status(done); });
  };
  EXPECT_THAT(status_with("new").value_or(""), HasSubstr("\"/archive\""));
  EXPECT_FALSE(status_with(old));
}

class BackupsOnly : public Keyrings {
 protected:
  BackupsOnly() : Keyrings({.shards = 16, .backups = 4}) {}

  // Those with which an owner lists a shard's tags are its own, and a change of epoch may bring one.
  uint64_t ReadsOfWriteNodes() {
    uint64_t reads = 0;
    for (const std::string& name : cluster.Nodes(Role::kWrite)) reads += cluster.node(name)->Report().load.reads;
    return reads - world.counter("scan.shard_listed");
  }
};

TEST_F(BackupsOnly, NoReadGoesToAWriteNode) {
  Spread(users, "user app on >old ~* +@all backups-only");
  ASSERT_EQ(app.Call({"SET", "{t}k", "v"}), "OK");
  EXPECT_EQ(app.Call({"PREFIX", "{"}), "[{t}k, v]");
  EXPECT_EQ(app.Call({"READWRITE"}), "OK");
  EXPECT_EQ(app.Call({"GET", "{t}k"}), "v");
  EXPECT_EQ(app.Call({"PREFIX", "{t}"}), "[{t}k, v]");
  EXPECT_EQ(app.Call({"DBSIZE"}), ":1");
  std::string pages;
  std::string cursor = "0";
  do {
    const std::string page = app.Call({"SCAN", cursor});
    ASSERT_THAT(page, StartsWith("["));
    cursor = page.substr(1, page.find(',') - 1);
    pages += page;
  } while (cursor != "0");
  EXPECT_THAT(pages, HasSubstr("{t}k"));
  EXPECT_THAT(Exchange(cluster.OwnerOf("{t}k"), "AUTH app old\r\nGET {t}k\r\n"), HasSubstr("-NOPERM"));

  for (const std::string& name : cluster.Nodes(Role::kBackup)) cluster.host(name).Kill();
  EXPECT_THAT(app.Call({"GET", "{t}k"}), StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(ReadsOfWriteNodes(), 0);
  for (const std::string& name : cluster.Nodes(Role::kBackup)) Start(name);
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(app.Call({"GET", "{t}k"}), "v");
}

TEST_F(BackupsOnly, AUserWhoAlsoWritesCanWatch) {
  Spread(users, "user app on >old ~* +@all backups-only");
  for (const bool changed : {false, true}) {
    ASSERT_EQ(app.Call({"WATCH", "k"}), "OK");
    ASSERT_EQ(app.Call({"SET", changed ? "k" : "other", "v"}), "OK");
    ASSERT_EQ(app.Call({"MULTI"}), "OK");
    ASSERT_EQ(app.Call({"SET", "k", "w"}), "QUEUED");
    EXPECT_EQ(app.Call({"EXEC"}), changed ? "(nil)" : "[OK]");
  }
}

TEST_F(BackupsOnly, AWalkGoesOnAtAnotherBackupWhenOneFails) {
  Spread(users, "user app on >old ~* +@all backups-only");
  ASSERT_EQ(app.Call({"SET", "k", "v"}), "OK");
  for (const std::string& name : cluster.Nodes(Role::kBackup)) {
    cluster.host(name).Kill();
    EXPECT_EQ(app.Call({"DBSIZE"}), ":1") << name;
    Start(name);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    world.RunFor(2s);
  }
}

}  // namespace
}  // namespace tercet::whole::users_test
