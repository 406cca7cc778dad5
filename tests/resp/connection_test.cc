#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "resp/harness.h"

namespace tercet::resp::connection_test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

TEST(Connection, EachReplyHasTheProtocolOfItsCommand) {
  Harness harness;
  TestClient& client = harness.Connect();
  for (const char* line : {"GET k", "HELLO 3", "GET k", "CONFIG GET SAVE", "INFO cluster", "RESET", "GET k"}) {
    client.Send(line);
  }
  EXPECT_EQ(client.Next().raw, "$-1\r\n");
  const Received hello = client.Next();
  EXPECT_THAT(hello.raw, StartsWith("%7\r\n"));
  EXPECT_EQ(hello.text, "[server tercet version 7.2.0 proto :3 id :1 mode cluster role master modules []]");
  EXPECT_EQ(client.Next().raw, "_\r\n");
  EXPECT_EQ(client.Next().raw, "%1\r\n$4\r\nsave\r\n$0\r\n\r\n");
  EXPECT_EQ(client.Next().raw, "=34\r\ntxt:# Cluster\r\ncluster_enabled:1\r\n\r\n");
  EXPECT_EQ(client.Next().raw, "+RESET\r\n");
  EXPECT_EQ(client.Next().raw, "$-1\r\n");
  EXPECT_THAT(client.Call("HELLO 4"), StartsWith("-NOPROTO"));
}

TEST(Connection, ResetForgetsItsNameButNotItsLibrary) {
  Harness harness;
  TestClient& client = harness.Connect();
  client.Pipeline({"CLIENT SETNAME me", "CLIENT SETINFO LIB-NAME x", "CLIENT SETINFO LIB-VER 6.1", "RESET"});
  EXPECT_EQ(client.Call("CLIENT GETNAME"), "nil");
  EXPECT_THAT(client.Call("CLIENT INFO"), HasSubstr("lib-name=x lib-ver=6.1"));
}

TEST(Connection, AnswersWhatClientsSendOnConnecting) {
  Harness harness;
  TestClient& client = harness.Connect();
  EXPECT_THAT(client.Pipeline({"SELECT 0", "ASKING", "CLIENT SETNAME me", "CLIENT SETINFO LIB-NAME x"}), Each("+OK"));
  EXPECT_THAT(client.Pipeline({"PING", "PING x", "ECHO y", "CLIENT GETNAME"}), ElementsAre("+PONG", "x", "y", "me"));
  EXPECT_THAT(client.Call("CLIENT INFO"), HasSubstr("lib-name=x"));
  EXPECT_THAT(client.Call("SELECT 1"), StartsWith("-ERR"));
  EXPECT_THAT(client.CallWords({"CLIENT", "SETNAME", "a\nb"}), StartsWith("-ERR"));
  EXPECT_THAT(client.Call("CLIENT MAINT_NOTIFICATIONS ON"), StartsWith("-ERR unknown subcommand 'MAINT_NOTIF"));
  EXPECT_EQ(client.Call("COMMAND INFO prefix nosuch"),
            "[[prefix :-2 [+readonly] :1 :1 :1 [+@read +@string +@slow] [] [] []] nil]");
  EXPECT_EQ(client.Call("COMMAND GETKEYS MSET a 1 b 2"), "[a b]");
  EXPECT_EQ(client.Call("COMMAND COUNT"), fmt::format(":{}", client.Ask("COMMAND").items.size()));
}

TEST(Connection, ReadModesReachTheBackend) {
  Harness harness({.role = Role::kBackup});
  harness.Connect().Pipeline({"READONLY", "GET k", "READONLY LOCAL", "GET k", "READWRITE", "GET k"});
  EXPECT_THAT(harness.backend.calls, ElementsAre("read backup", "read backup", "read"));
}

TEST(Connection, QuitWaitsForEarlierRepliesAndIgnoresTheRest) {
  Harness harness;
  EXPECT_THAT(harness.Connect().Pipeline({"SET a 1", "QUIT", "SET b 2"}), ElementsAre("+OK", "+OK", "closed"));
  EXPECT_EQ(harness.backend.Get("b"), std::nullopt);
  EXPECT_EQ(harness.server->connections(), 0);
}

TEST(Connection, AClosedOneDoesNotConfuseItsSuccessor) {
  Harness harness;
  TestClient& first = harness.Connect();
  harness.backend.Hold(7629);
  first.Send("SET k 1");
  harness.world.RunFor(10ms);
  first.Close();
  harness.world.RunFor(10ms);
  TestClient& second = harness.Connect();
  second.Send("INCR k");
  harness.world.RunFor(10ms);
  harness.backend.Release(7629);
  EXPECT_EQ(second.Next().text, ":2");
  harness.world.RunFor(10ms);
  EXPECT_EQ(harness.server->connections(), 1);
}

class Passwords : public testing::Test, public Harness {
 protected:
  Passwords() : Harness({.users = std::make_shared<auth::Users>(std::vector<auth::User>(), "full", "look")}) {}

  TestClient& client = Connect();
};

TEST_F(Passwords, NothingIsShownBeforeAuth) {
  EXPECT_THAT(client.Pipeline({"GET k", "SET k v", "CLUSTER SLOTS", "INFO", "MULTI", "SCAN 0", "HELLO 3"}),
              Each(StartsWith("-NOAUTH")));
  EXPECT_THAT(client.Pipeline({"AUTH ful", "AUTH ''", "AUTH admin full", "HELLO 3 AUTH default no"}),
              Each(StartsWith("-WRONGPASS")));
  EXPECT_THAT(client.Pipeline({"AUTH full", "SET k v", "RESET", "GET k"}),
              ElementsAre("+OK", "+OK", "+RESET", StartsWith("-NOAUTH")));
  EXPECT_THAT(client.Pipeline({"HELLO 3 AUTH default full SETNAME me", "GET k"}).back(), "v");
}

TEST_F(Passwords, TheReadOnlyOneAllowsNoWrite) {
  EXPECT_THAT(client.Pipeline({"AUTH default look", "GET k"}), ElementsAre("+OK", "nil"));
  EXPECT_THAT(client.Pipeline({"SET k v", "MSET k v", "DEL k", "INCR k"}), Each(StartsWith("-NOPERM")));
  EXPECT_THAT(client.Pipeline({"MULTI", "SET k v", "EXEC"}).back(), StartsWith("-EXECABORT"));
  EXPECT_THAT(backend.calls, ElementsAre("read"));
}

TEST_F(Passwords, AStrangerGetsLittleMemoryAndLittleTime) {
  client.SendRaw("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$100000\r\n");
  EXPECT_THAT(client.Next(2), ElementsAre(StartsWith("-NOAUTH"), "closed"));
  TestClient& idler = Connect();
  TestClient& user = Connect();
  user.Send("AUTH full");
  EXPECT_THAT(user.Pipeline({"SET k " + std::string(100'000, 'v')}), Each("+OK"));
  world.RunFor(2min);
  EXPECT_EQ(idler.Next().text, "closed");
  EXPECT_EQ(server->connections(), 1);
}

}  // namespace
}  // namespace tercet::resp::connection_test
