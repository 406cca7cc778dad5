// CLIENT LIST, CLIENT KILL, SLOWLOG, and the figures of commands and keys, at a node.

#include <gmock/gmock.h>

#include <numeric>

#include "auth/users_file.h"
#include "base/slot.h"
#include "resp/commands/command_stats.h"
#include "resp/commands/privileges.h"
#include "resp/harness.h"

namespace tercet::resp::activity_test {
namespace {

using namespace testing;
using testing::Contains;

class Operator : public Test, public Harness {
 protected:
  Operator() {
    std::string file =
        "user admin on >p ~* +@all\nuser billing on >p %R~{m* +@all -@admin\n"
        "user support on >p %R~{m* %R~*) %W~{w* +@all\n";
    for (int i = 0; i < 100; ++i) file += "user u" + std::to_string(i) + " on >p +ping\n";
    server->SetUsers(std::make_shared<auth::Users>(auth::ParseUsers(file, {IsPrivilege}).value(), "", ""));
    admin = &As("admin");
  }

  TestClient& As(const std::string& user) {
    TestClient& client = Connect();
    EXPECT_EQ(client.Call("AUTH " + user + " p"), "+OK");
    return client;
  }

  // The oldest first.
  static Lines Logged(TestClient& reader) {
    Lines commands;
    for (const Received& entry : reader.Ask("SLOWLOG GET -1").items) {
      commands.insert(commands.begin(), entry.items.at(3).text);
    }
    return commands;
  }

  CommandFigures FiguresOf(std::string_view user, std::string_view command) {
    for (const CommandFigures& figures : server->command_figures()) {
      if (figures.user == user && figures.command == command) return figures;
    }
    return {};
  }

  static double Field(const std::string& info, const std::string& name) {
    return std::stod(info.substr(info.find(name) + name.size()));
  }

  TestClient* admin;
};

TEST_F(Operator, SeesWhoSendsScans) {
  TestClient& billing = As("billing");
  billing.Pipeline({"CLIENT SETNAME nightly", "PREFIX {m1}", "PREFIX {m"});
  As("support").Pipeline({"MULTI", "GET {m1}", "GET {m1}"});
  world.RunFor(3500ms);
  EXPECT_THAT(admin->Call("CLIENT LIST USER billing"),
              MatchesRegex("id=2 addr=.* age=3 idle=2 name=nightly flags=N .* cmd=prefix user=billing .* "
                           "tot-cmds=4 tot-scans=2\n"));
  EXPECT_THAT(
      admin->Call("CLIENT LIST ID 1 3"),
      MatchesRegex("id=1 [^\n]* idle=0 [^\n]* cmd=client\\|list [^\n]*\nid=3 [^\n]* flags=x [^\n]* multi=2 [^\n]*\n"));
  EXPECT_EQ(admin->Call("CLIENT LIST TYPE pubsub"), "");
  EXPECT_THAT(billing.Pipeline({"CLIENT LIST", "CLIENT KILL ID 1", "SLOWLOG GET", "CONFIG SET slowlog-max-len 0"}),
              Each(StartsWith("-NOPERM")));
  billing.Close();
  world.RunFor(100ms);
  EXPECT_EQ(admin->Call("CLIENT LIST USER billing"), "");
}

TEST_F(Operator, KillsOnlyTheClientsThatMatch) {
  TestClient& idle = As("billing");
  TestClient& writer = As("admin");
  TestClient& stuck = As("admin");
  EXPECT_THAT(admin->Pipeline({"CLIENT KILL", "CLIENT KILL ID x", "CLIENT KILL ID 2 USER", "CLIENT KILL TYPE x",
                               "CLIENT KILL WHO x", "CLIENT KILL MAXAGE 0", "CLIENT KILL 1.2.3.4:5"}),
              Each(StartsWith("-ERR")));
  EXPECT_THAT(admin->Pipeline({"CLIENT KILL ID 2 USER admin", "CLIENT KILL MAXAGE 60", "CLIENT KILL ID 1"}),
              Each(":0"));
  backend.Hold(SlotOf("held"));
  stuck.Send("SET held 1");
  world.RunFor(10ms);
  EXPECT_THAT(admin->Pipeline({"CLIENT KILL USER admin", "CLIENT KILL USER admin"}), ElementsAre(":2", ":0"));
  EXPECT_EQ(writer.Call("SET k 1"), "closed");
  EXPECT_FALSE(backend.Get("k"));
  world.RunFor(2s);
  EXPECT_EQ(server->connections(), 2);
  EXPECT_EQ(idle.Call("PING"), "+PONG");
  EXPECT_THAT(admin->Pipeline({"CLIENT KILL TYPE normal SKIPME no", "PING"}), ElementsAre(":2", "closed"));
  EXPECT_EQ(idle.Next().text, "closed");
}

TEST_F(Operator, FindsWhatWasSlowInTheSlowLog) {
  TestClient& writer = As("admin");
  backend.Hold(SlotOf("slow"));
  writer.Send("SET slow " + std::string(200, 'v'));
  world.RunFor(300ms);
  backend.Release(SlotOf("slow"));
  EXPECT_EQ(writer.Next().text, "+OK");
  EXPECT_EQ(writer.Call("SET quick 1"), "+OK");
  const Received log = admin->Ask("SLOWLOG GET");
  ASSERT_THAT(log.items, SizeIs(1));
  const std::vector<Received>& entry = log.items[0].items;
  ASSERT_THAT(entry, SizeIs(6));
  EXPECT_NEAR(Field(entry[2].text, ":"), 300'000, 5000);
  EXPECT_EQ(entry[3].text, "[SET slow " + std::string(128, 'v') + "... (72 more bytes)]");
  EXPECT_THAT(admin->Call("CLIENT LIST ID 2"), HasSubstr(" addr=" + entry[4].text + " "));
  EXPECT_EQ(entry[5].text, "user admin");
  EXPECT_THAT(admin->Pipeline({"SLOWLOG LEN", "SLOWLOG RESET", "SLOWLOG LEN"}), ElementsAre(":1", "+OK", ":0"));
  EXPECT_THAT(admin->Pipeline({"SLOWLOG GET -2", "SLOWLOG GET x", "CONFIG SET slowlog-max-len 10001", "CONFIG SET save",
                               "CONFIG SET slowlog-max-len 5 maxmemory 1", "CONFIG SET slowlog-log-slower-than 1ms"}),
              Each(StartsWith("-ERR")));
  EXPECT_EQ(admin->Call("CONFIG GET slowlog*"), "[slowlog-log-slower-than 10000 slowlog-max-len 128]");
}

TEST_F(Operator, SeesNoPasswordInTheSlowLogAndOnlyKeysThatItMayRead) {
  admin->Call("CONFIG SET slowlog-log-slower-than 0");
  admin->Pipeline({"AUTH admin hunter2", "AUTH hunter2", "HELLO 2 AUTH admin hunter2", "ACL SETUSER x >hunter2",
                   "CONFIG SET requirepass hunter2", "hunter2", "AUHT hunter2", "ACL hunter2", "CLIENT hunter2"});
  const Lines hidden = {"GET {w}hidden",          "MSET {m}1 1 hidden{m} 2",           "PREFIX hidden",
                        "RANGE {m ~hidden",       "RANGE ~hidden hidden REV",          "DELPREFIX {hidden}",
                        "PREFIX {m AFTER hidden", "SCANFROM 0 hidden MATCH {m*",       "SCAN 0 MATCH hidden*",
                        "WATCH hidden",           "GET hidden" + std::string(200, 'x')};
  admin->Pipeline(hidden);
  admin->Pipeline({"SET {m1}:a 1", "PREFIX {m1}", "CLUSTER KEYSLOT hidden"});
  const Lines all = Logged(*admin);
  EXPECT_THAT(all, AllOf(Each(Not(HasSubstr("hunter2"))), Contains("[AUTH (redacted)]")));
  EXPECT_THAT(all, Contains(HasSubstr("hidden")).Times(hidden.size()));
  EXPECT_THAT(Logged(As("support")), AllOf(Each(Not(HasSubstr("hidden"))), Contains("[GET (redacted)]"),
                                           Contains("[SET {m1}:a 1]"), Contains("[PREFIX {m1}]")));
}

TEST_F(Operator, StillFindsAScanBehindTheWritesThatItDelayed) {
  admin->Call("CONFIG SET slowlog-log-slower-than 0 slowlog-max-len 8");
  As("billing").Call("PREFIX {m");
  admin->Pipeline(Lines(100, "SET k v"));
  EXPECT_THAT(Logged(*admin), AllOf(SizeIs(8), Contains("[PREFIX {m]")));
}

TEST_F(Operator, GetsExactCountsAndSampledLatenciesUnderLoad) {
  admin->Pipeline(Lines(20'000, "SET k v"));
  backend.Hold(SlotOf("k"));
  for (int i = 0; i < 2000; ++i) admin->Send("SET k v");
  world.RunFor(200ms);
  backend.Release(SlotOf("k"));
  admin->Next(2000);
  As("billing").Pipeline({"GET {m1}", "GET denied", "GET"});
  const CommandFigures sets = FiguresOf("admin", "set");
  EXPECT_EQ(sets.calls, 22'000);
  EXPECT_NEAR(std::reduce(sets.timed.begin(), sets.timed.end()), 22'000, 1009);
  const auto slow = std::ranges::lower_bound(kLatencyBounds, Duration(200ms)) - kLatencyBounds.begin();
  EXPECT_GE(std::reduce(sets.timed.begin() + slow, sets.timed.end()), 2000 - 1009);
  EXPECT_EQ(FiguresOf("billing", "get").calls, 1);
  EXPECT_THAT(admin->Call("INFO commandstats"), HasSubstr("cmdstat_set:calls=22000,usec="));
}

TEST_F(Operator, CountsAWriteOnceThoughItHadToWait) {
  backend.SetAccepting(false);
  admin->Send("SET k v");
  world.RunFor(100ms);
  backend.SetAccepting(true);
  EXPECT_EQ(admin->Next().text, "+OK");
  EXPECT_EQ(FiguresOf("admin", "set").calls, 1);
}

TEST_F(Operator, GetsBoundedLabels) {
  for (int i = 0; i < 100; ++i) As("u" + std::to_string(i)).Call("PING");
  EXPECT_THAT(server->command_figures(), SizeIs(CommandStats::kMostUsers + 1));
  EXPECT_EQ(FiguresOf(CommandStats::kOtherUsers, "ping").calls, 100 - (CommandStats::kMostUsers - 1));
}

TEST_F(Operator, WhoMayNotReadEveryKeyIsNotShownAnEmptyKeyspace) {
  backend.Put("{m1}", "v");
  TestClient& support = As("support");
  EXPECT_THAT(support.Call("INFO keyspace"), StartsWith("-NOPERM"));
  EXPECT_THAT(support.Call("INFO all"), HasSubstr("db0:keys=1,"));
}

TEST_F(Operator, CostsNoMoreReadsByAskingForTheKeysMoreOften) {
  for (int i = 0; i < 1000; ++i) backend.Put("k" + std::to_string(i), "v");
  backend.step_entries = 300;
  EXPECT_THAT(admin->Call("INFO"), Not(HasSubstr("db0")));
  EXPECT_THAT(backend.calls, IsEmpty());
  EXPECT_THAT(admin->Call("INFO all"), HasSubstr("db0:keys=1000,"));
  backend.calls.clear();
  backend.Put("another", "v");
  EXPECT_THAT(admin->Pipeline(Lines(50, "INFO keyspace")), Each(HasSubstr("db0:keys=1000,")));
  EXPECT_THAT(backend.calls, IsEmpty());
  world.RunFor(5s);
  EXPECT_THAT(admin->Call("INFO all"), AllOf(HasSubstr("db0:keys=1001,"), HasSubstr("keycount_standard_error:0\r")));
}

// A read that stops short costs as much as a whole page, so these keys cost what millions do.
TEST_F(Operator, GetsAnEstimateOfMoreKeysThanOneRoundMayCount) {
  for (int i = 0; i < 1000; ++i) backend.Put(std::to_string(runtime.Random()), "v");
  backend.step_entries = 4;
  const std::string first = admin->Call("INFO all");
  EXPECT_EQ(Field(first, "keycount_counted_shards:"), 2);
  EXPECT_NEAR(Field(first, "db0:keys="), 1000, 100);
  EXPECT_THAT(Field(first, "keycount_standard_error:"), AllOf(Gt(0), Lt(100)));
  world.RunFor(30s);
  const std::string second = admin->Call("INFO all");
  EXPECT_EQ(Field(second, "db0:keys="), 1000);
  EXPECT_GE(Field(second, "keycount_age_seconds:"), 30);
}

}  // namespace
}  // namespace tercet::resp::activity_test
