#include <gmock/gmock.h>

#include "auth/users_file.h"
#include "resp/commands/command_table.h"
#include "resp/commands/privileges.h"
#include "resp/harness.h"

namespace tercet::resp::users_test {
namespace {

using namespace testing;

class Rights : public Test, public Harness {
 protected:
  void Give(const std::string& rules) {
    const auto listed = auth::ParseUsers("user admin on >a ~open* +@all\nuser u " + rules, {IsPrivilege});
    server->SetUsers(std::make_shared<auth::Users>(listed.value(), "", ""));
  }
  TestClient& LoggedIn(const std::string& rules) {
    Give("on >p " + rules);
    TestClient& client = Connect();
    EXPECT_EQ(client.Call("AUTH u p"), "+OK");
    return client;
  }
};

TEST_F(Rights, ARangeNeedsOnePatternThatCoversAllOfIt) {
  TestClient& client = LoggedIn("+@all ~{t}b* ~{t}c* ~{t}x?* %W~{t}w* %R~{t}r* ~{t}exact");
  EXPECT_THAT(
      client.Pipeline({"PREFIX {t}b", "PREFIX {t}bb", "RANGE {t}b {t}c", "DELRANGE {t}w1 {t}w2", "DELPREFIX {t}w",
                       "PREFIX {t}r", "SCANFROM 0 '' MATCH {t}b*", "EXPORTFROM 0 '' MATCH * MATCH {t}b?"}),
      Each(Not(StartsWith("-"))));
  backend.calls.clear();
  EXPECT_THAT(client.Pipeline({"PREFIX {t}", "PREFIX ''", "RANGE {t}b ''", "RANGE {t}b {t}c0", "RANGE {t}a {t}b1",
                               "PREFIX {t}x1", "PREFIX {t}exact", "DELPREFIX {t}exact", "PREFIX {t}w", "DELPREFIX {t}r",
                               "DELRANGE {t}b {t}z", "SCAN 0", "DBSIZE", "COUNTFROM 0 {t}b", "SCANFROM 0 {t}b",
                               "EXPORTFROM 0 '' MATCH {t}b* MATCH *", "EXPORTFROM 0 MATCH {t}b*",
                               "EXPORTFROM 0 '' TYPE MATCH {t}b* x", "EXPORTFROM 0 '' MATCH {t}[ab]*"}),
              Each(StartsWith("-NOPERM")));
  EXPECT_THAT(backend.calls, IsEmpty());
}

TEST_F(Rights, NoOptionLeadsOutOfTheRange) {
  for (const char* key : {"{t}a-hidden", "{t}b1", "{t}b2", "{t}c-hidden"}) backend.Put(key, "v");
  backend.step_entries = 1;
  TestClient& client = LoggedIn("+@all ~{t}b*");
  EXPECT_THAT(client.Pipeline({"PREFIX {t}b AFTER {t}", "PREFIX {t}b REV AFTER {t}z", "SCANFROM 0 {t} MATCH {t}b*",
                               "EXPORTFROM 3 {t}b2 MATCH {t}b* SLOTS 0-16383"}),
              Each(AllOf(StartsWith("["), Not(HasSubstr("hidden")))));
}

TEST_F(Rights, ATransactionDoesNotOutlastTheRightsThatItNeeds) {
  TestClient& client = LoggedIn("+@all -get ~a");
  client.Pipeline({"MULTI", "SET a 1"});
  Give("on >p >q +@all ~a ~b");
  EXPECT_THAT(client.Pipeline({"EXEC", "MULTI", "SET a 2"}), ElementsAre("[+OK]", "+OK", "+QUEUED"));
  Give("on >p +@all ~b");
  EXPECT_THAT(client.Call("EXEC"), StartsWith("-EXECABORT"));
  EXPECT_EQ(backend.Get("a"), "1");
}

TEST_F(Rights, AUserWhoIsVersionedOnlyHasNoOtherWrite) {
  TestClient& client = LoggedIn("+@all ~* versioned-only");
  for (const Command* command : AllCommands()) {
    if (command->group != Group::kWrite || command->name == "delifnewer") continue;
    Lines words(std::abs(command->arity), "1");
    words[0] = command->name;
    EXPECT_THAT(client.CallWords(words), StartsWith("-NOPERM User u is versioned-only")) << command->name;
  }
  EXPECT_THAT(client.Pipeline({"SET k v NX", "SET k ifnewer", "SET k v IFEQ ifnewer", "SET k v IFNEWER 1 GET",
                               "SET k v KEEPTTL IFNEWER 1"}),
              Each(StartsWith("-NOPERM")));
  EXPECT_THAT(client.Pipeline({"MULTI", "SET k v IFNEWER 1", "EXEC"}),
              ElementsAre("+OK", StartsWith("-NOPERM"), StartsWith("-EXECABORT")));
  EXPECT_THAT(backend.calls, IsEmpty());
  EXPECT_THAT(client.Pipeline({"set k v ifnewer 1", "MULTI", "GET k", "EXEC", "DELIFNEWER k 2"}),
              ElementsAre("+OK", "+OK", "+QUEUED", "[v]", ":1"));
}

// Each word is tried both as an option and as the operand of one.
TEST_F(Rights, NoSpellingOfSetGetsPastAVersionOrShowsAValue) {
  const Lines vocabulary{"ifnewer", "ifeq", "ex", "nx", "xx", "get", "keepttl", "99"};
  TestClient& client = LoggedIn("+@all %W~* versioned-only");
  ASSERT_EQ(client.Call("SET k kept IFNEWER 200"), "+OK");
  std::vector<Lines> commands{{"SET", "k", "v"}};
  for (size_t i = 0; i < commands.size(); ++i) {
    const Lines words = commands[i];
    ASSERT_THAT(client.CallWords(words), Not(HasSubstr("kept"))) << PrintToString(words);
    ASSERT_EQ(backend.Get("k"), "kept") << PrintToString(words);
    for (size_t next = 0; words.size() < 7 && next < vocabulary.size(); ++next) {
      commands.push_back(words);
      commands.back().push_back(vocabulary[next]);
    }
  }
  EXPECT_EQ(client.Call("SET k new EX get EX 99 IFNEWER 201"), "+OK");
}

TEST_F(Rights, NoTransactionWritesOnceItsUserHasBecomeVersionedOnly) {
  TestClient& client = LoggedIn("+@all ~*");
  client.Pipeline({"MULTI", "SET k v"});
  Give("on >p +@all ~* versioned-only");
  EXPECT_THAT(client.Call("EXEC"), StartsWith("-EXECABORT"));
  EXPECT_EQ(backend.Get("k"), std::nullopt);
}

TEST_F(Rights, AConnectionEndsWithItsLogin) {
  TestClient& anonymous = Connect();
  ASSERT_EQ(anonymous.Call("PING"), "+PONG");
  for (const char* rules : {"off >p +@all", "on >q +@all"}) {
    TestClient& client = LoggedIn(">q +@all");
    Give(rules);
    EXPECT_EQ(client.Next().text, "closed") << rules;
  }
  EXPECT_EQ(anonymous.Next().text, "closed");
}

TEST_F(Rights, WaitingCommandsDoNotOutlastTheRightsThatAllowedThem) {
  backend.Put("{t}k", std::string(10'000, 'v'));
  for (const char* rules : {"off >p +@all ~*", "on >p +@all ~other* scan-rate=100kB"}) {
    backend.Put("{t}new", "early");
    TestClient& client = LoggedIn("+@all ~* scan-rate=100kB");
    for (int i = 0; i < 100; ++i) client.Send("PREFIX {t}");
    client.Send("SET {t}new theirs");
    client.Next();
    Give(rules);
    world.RunFor(1100ms);
    backend.Put("{t}new", "later");
    world.RunFor(20s);
    for (size_t left = client.replies_waiting(); left > 0; --left)
      ASSERT_EQ(client.Next().text.find("later"), std::string::npos) << rules;
    EXPECT_EQ(backend.Get("{t}new"), "later") << rules;
  }
}

TEST_F(Rights, TheLogShowsOnlyKeysThatItsReaderMayRead) {
  LoggedIn("+@all").Pipeline({"GET open1", "GET private1", "PREFIX private2"});
  EXPECT_THAT(Connect().Pipeline({"AUTH admin a", "ACL LOG"}).back(),
              AllOf(HasSubstr("open1"), Not(HasSubstr("private"))));
}

TEST_F(Rights, AUsersConnectionsShareItsScanRate) {
  backend.Put("{t}k", std::string(10'000, 'v'));
  const std::array scanners = {&LoggedIn("+@all ~* scan-rate=100kB"), &LoggedIn("+@all ~* scan-rate=100kB")};
  const Instant began = runtime.Now();
  for (int i = 0; i < 25; ++i) {
    scanners[0]->Send("PREFIX {t}");
    scanners[1]->Send("PREFIX {");
  }
  EXPECT_THAT(Connect().Pipeline({"AUTH u p", "SET k v", "GET k", "AUTH admin a", "PREFIX open"}).back(), "[]");
  EXPECT_LT(runtime.Now() - began, 200ms);
  world.RunUntil([&] { return scanners[0]->replies_waiting() + scanners[1]->replies_waiting() == 50; }, 60s);
  EXPECT_THAT(runtime.Now() - began, AllOf(Gt(4500ms), Lt(5500ms)));
  for (TestClient* scanner : scanners) EXPECT_THAT(scanner->Next(25), Each(StartsWith("[{t}k v")));
}

TEST_F(Rights, ACountNeedsTheRightToReadItsRangeAndIsChargedForItsKeys) {
  for (int i = 0; i < 100; ++i) backend.Put("{t}r" + std::to_string(i) + std::string(1000, 'k'), "v");
  TestClient& client = LoggedIn("+@read %R~{t}r* %W~{t}w* scan-rate=100kB");
  EXPECT_THAT(client.Pipeline({"COUNTPREFIX {t}", "COUNTPREFIX {t}w GROUPBY :"}), Each(StartsWith("-NOPERM")));
  const Instant began = runtime.Now();
  for (int i = 0; i < 4; ++i) EXPECT_EQ(client.Call("COUNTPREFIX {t}r"), ":100");
  EXPECT_THAT(runtime.Now() - began, AllOf(Gt(2800ms), Lt(3200ms)));
}

TEST_F(Rights, AConditionNeedsItsKeyAndOneOnAValueTheRightToReadIt) {
  TestClient& client = LoggedIn("+set +multi +exec %W~{t}w* %R~{t}r*");
  const auto exec = [&client](const std::string& conditions) {
    return client.Pipeline({"MULTI", "SET {t}w1 v", "EXEC " + conditions}).back();
  };
  for (const char* denied : {"IFEQ {t}w v", "NX {t}w IFNE {t}w v", "NX {t}x", "XX {t}x", "IFNEWER {t}x 1"})
    EXPECT_THAT(exec(denied), StartsWith("-EXECABORT Transaction discarded because of: NOPERM")) << denied;
  EXPECT_EQ(backend.Get("{t}w1"), std::nullopt);
  EXPECT_EQ(exec("IFNE {t}r v NX {t}w IFNEWER {t}w 1"), "[+OK]");
}

TEST_F(Rights, TheScansOfAClientThatHasGoneCostItsUserNothing) {
  backend.Put("{t}k", std::string(10'000, 'v'));
  TestClient& impatient = LoggedIn("+@all ~* scan-rate=100kB");
  for (int i = 0; i < 200; ++i) impatient.Send("PREFIX {t}");
  impatient.Next();
  impatient.Close();
  const Instant began = runtime.Now();
  EXPECT_THAT(Connect().Pipeline({"AUTH u p", "PREFIX {t}"}).back(), StartsWith("[{t}k v"));
  EXPECT_LT(runtime.Now() - began, 2s);
}

}  // namespace
}  // namespace tercet::resp::users_test
